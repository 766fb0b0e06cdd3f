//! Settlement proofs in bulk. The server sends one path for each batch, and the client joins that to
//! the batch's pre-confirmations.

use std::collections::BTreeMap;

use larkspur_api::{Code, MAX_SETTLE_HEIGHTS, v1};
use larkspur_proof::{
    FinalRound, Header, Height, Preconfirmation, SettlementProof, codec::Codec, merkle::Path,
};

use crate::{Client, Contradiction, Error, inclusion::settled};

impl Client {
    /// The verified settlement proof of each pre-confirmation, or `None` if it is not settled yet.
    ///
    /// It asks the ledger, or the follower at [`Options::ledger_url`](crate::Options::ledger_url). If
    /// the settled log contradicts one of them, it fails as [`Self::check`] does. While a restart's
    /// [window is open](Self::open_window), it logs a warning.
    pub async fn settle(
        &self,
        held: &[Preconfirmation],
    ) -> Result<Vec<Option<SettlementProof>>, Error> {
        let mut proofs = Vec::new();
        self.settle_each(held, &mut proofs, |_, error| Err(error)).await.map(|()| proofs)
    }

    /// As [`Self::settle`], but `proofs` keeps what was verified before any failure. The failure then
    /// applies to each `None`: a follower that cannot reach the ledger, for one, still proves what it
    /// has, and fails as `stalled` because it cannot tell whether the rest is settled. It goes on past
    /// those that the settled log contradicts, and then fails with the first contradiction.
    pub async fn settle_into(
        &self,
        held: &[Preconfirmation],
        proofs: &mut Vec<Option<SettlementProof>>,
    ) -> Result<(), Error> {
        let mut first = None;
        let note = |_, error| {
            first.get_or_insert(error);
            Ok(())
        };
        let outcome = self.settle_each(held, proofs, note).await;
        first.map_or(outcome, Err)
    }

    /// As [`Self::settle_into`], but `on_contradiction` gets the index of each pre-confirmation that the
    /// settled log contradicts, with the error. It goes on unless that fails.
    pub async fn settle_each(
        &self,
        held: &[Preconfirmation],
        proofs: &mut Vec<Option<SettlementProof>>,
        mut on_contradiction: impl FnMut(usize, Error) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut unless_contradicted = |number, proof: Result<_, Error>| match proof {
            Err(error) if is_about_one(&error) => on_contradiction(number, error).map(|()| None),
            proof => proof,
        };
        let mut by_height = BTreeMap::<Height, Vec<usize>>::new();
        for (number, preconfirmation) in held.iter().enumerate() {
            by_height.entry(preconfirmation.header().height).or_default().push(number);
        }
        *proofs = vec![None; held.len()];
        let mut newest = None;
        while let Some(&first) = by_height.keys().next() {
            let heights = by_height.keys().take(MAX_SETTLE_HEIGHTS).map(|it| it.0).collect();
            let Some((round, paths)) = self.header_paths(heights).await? else {
                if newest.is_none() {
                    newest = self.ledger_status().await?.final_round;
                    // Only a round below that height shows what a restart has kept above it.
                    if newest.as_ref().is_some_and(|it| it.header.settled_height >= first) {
                        continue;
                    }
                }
                break;
            };
            for header_path in paths {
                let (_, numbers) = by_height.pop_first().ok_or(Error::UNRELATED_PROOF)?;
                let mut proved: Option<&Header> = None;
                for number in numbers {
                    let Preconfirmation { id, entry, ref path, .. } = held[number];
                    let header = held[number].header();
                    if proved != Some(header) {
                        if !self.is_header_settled(header, &round, &header_path).await? {
                            let proof = self.under_another_header(&held[number]).await;
                            proofs[number] = unless_contradicted(number, proof.map(Some))?;
                            continue;
                        }
                        proved = Some(header);
                    }
                    header.check_entry(&id, entry, path)?;
                    let (round, header) = (round.clone(), header.clone());
                    let (header_path, path) = (header_path.clone(), path.clone());
                    proofs[number] =
                        Some(SettlementProof { round, header, header_path, id, entry, path });
                    tokio::task::consume_budget().await;
                }
            }
        }
        // A false one may be at a height that the settled log never reaches.
        if let Some(round) = newest.filter(|_| !by_height.is_empty()) {
            let closed = self.closed_if_stalled(&round.header).await;
            for number in Vec::from_iter(by_height.into_values().flatten()) {
                let header = held[number].header();
                if round.header.rules_out(header) || closed >= Some(header.epoch) {
                    let proof = self.check(&held[number]).await.map(settled);
                    proofs[number] = unless_contradicted(number, proof)?;
                }
            }
            self.look_for_a_window(&round.header).await;
        }
        Ok(())
    }

    /// A verified round, and at least one path that is not. `None` if the first height is not settled.
    pub(crate) async fn header_paths(
        &self,
        heights: Vec<u64>,
    ) -> Result<Option<(FinalRound, Vec<Path>)>, Error> {
        let (asked, request) = (heights.len(), v1::SettleRequest { heights });
        let response =
            self.call_ledger(request, |mut it, request| async move { it.settle(request).await });
        let response = match response.await {
            Err(error) if error.code() == Some(Code::NotFound) => return Ok(None),
            response => response?,
        };
        let round = self.verified_round(response.final_round).await?;
        let round = round.filter(|_| (1..=asked).contains(&response.header_paths.len()));
        let round = round.ok_or(Error::UNRELATED_PROOF)?;
        let paths = response.header_paths.into_iter().map(Path::from_bytes);
        Ok(Some((round, paths.collect::<Result<_, _>>()?)))
    }

    pub(crate) async fn is_header_settled(
        &self,
        header: &Header,
        round: &FinalRound,
        path: &Path,
    ) -> Result<bool, Error> {
        if !header.is_in_history(path, round.header.settled_height.0, &round.header.settled_root) {
            return Ok(false);
        }
        self.catch_up_with_ledger(header).await?;
        header.check_settled(&self.network.certificates.nearest(header))?;
        Ok(true)
    }

    /// The server's path does not fit the header of `held`. Either a restart has kept its position
    /// under another (Z8), or the server has lied, or the committee has.
    async fn under_another_header(&self, held: &Preconfirmation) -> Result<SettlementProof, Error> {
        let proof = settled(self.check(held).await?);
        proof.filter(|it| it.header != *held.header()).ok_or(Error::UNRELATED_PROOF)
    }
}

/// Whether `error` contradicts one pre-confirmation, and says nothing of the others.
fn is_about_one(error: &Error) -> bool {
    let Error::Contradiction(found) = error else { return false };
    matches!(**found, Contradiction::Refuted { .. } | Contradiction::Displaced { .. })
}
