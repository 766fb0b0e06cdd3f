//! Proving old entries again under the ledger's present key. A round covers every earlier header by
//! hashes alone, so no signature of the old proof is needed, or checked.

use std::collections::BTreeMap;

use larkspur_api::MAX_SETTLE_HEIGHTS;
use larkspur_proof::{Header, Height, Preconfirmation, SettlementProof, TxId, merkle::Path};

use crate::{Client, Error};

/// The claim that a transaction has a place in a batch: an old proof without its signatures.
#[derive(Clone, Debug)]
pub struct OldProof {
    header: Header,
    id: TxId,
    entry: u32,
    path: Path,
}

impl From<&Preconfirmation> for OldProof {
    fn from(old: &Preconfirmation) -> Self {
        Self { header: old.header().clone(), id: old.id, entry: old.entry, path: old.path.clone() }
    }
}

impl From<&SettlementProof> for OldProof {
    fn from(old: &SettlementProof) -> Self {
        Self { header: old.header.clone(), id: old.id, entry: old.entry, path: old.path.clone() }
    }
}

impl Client {
    /// A settlement proof under the ledger's present key, for each old settlement proof or
    /// pre-confirmation. It is `None` for one that the ledger does not prove: a forged one, or one
    /// that has not settled yet. The old proofs need not verify against the pinned file.
    pub async fn reanchor(&self, old: &[OldProof]) -> Result<Vec<Option<SettlementProof>>, Error> {
        let mut by_height = BTreeMap::<Height, Vec<usize>>::new();
        for (number, it) in old.iter().enumerate().filter(|(_, it)| it.header.height > Height(0)) {
            by_height.entry(it.header.height).or_default().push(number);
        }
        // A follower may still serve a retired key's rounds, which only the newest committee shows.
        self.refresh_committees().await?;
        let mut proofs = vec![None; old.len()];
        while !by_height.is_empty() {
            let heights = by_height.keys().take(MAX_SETTLE_HEIGHTS).map(|it| it.0).collect();
            let Some((round, paths)) = self.header_paths(heights).await? else { break };
            for header_path in paths {
                let (_, numbers) = by_height.pop_first().ok_or(Error::UNRELATED_PROOF)?;
                for number in numbers {
                    let OldProof { header, id, entry, path } = old[number].clone();
                    let holds = self.is_header_settled(&header, &round, &header_path).await?
                        && header.check_entry(&id, entry, &path).is_ok();
                    let (round, header_path) = (round.clone(), header_path.clone());
                    proofs[number] = holds.then_some(SettlementProof {
                        round,
                        header,
                        header_path,
                        id,
                        entry,
                        path,
                    });
                    tokio::task::consume_budget().await;
                }
            }
        }
        // A restart may have kept its position under another header (Z9).
        for (OldProof { header, id, entry, path }, proof) in old.iter().zip(&mut proofs) {
            if proof.is_none() && header.check_entry(id, *entry, path).is_ok() {
                *proof = self.settled_in_place(header, (id, header.first.plus(*entry))).await?;
            }
        }
        Ok(proofs)
    }
}
