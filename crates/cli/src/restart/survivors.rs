//! The surviving batches (Z1): which of those on operators' disks a plan keeps, and which it has left out.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, ensure};
use larkspur_chain::PartialBatch;
use larkspur_member::restart::Stopped;
use larkspur_proof::{
    ClosingProof, Committee, Digest, Height, MemberSet, TxId,
    codec::Codec,
    restart::{Attestation, RestartPlan, Survivors},
};

use super::{Ledger, Own, closed_already, invalid, read};
use crate::common::{Advise, Result};

/// Batches, each with all the parts that any of its copies had. After a fork, a height has several.
#[derive(Default)]
pub struct Gathered {
    batches: BTreeMap<(Height, Digest), PartialBatch>,
    attestations: Vec<Attestation>,
}

/// A batch that has no certificate on any disk is saved with one that has no signers.
fn is_certified(batch: &PartialBatch) -> bool {
    !batch.certified().certificate.signers.is_empty()
}

/// The plan's surviving batches, verified. The certified ones come first, and so win a conflict.
pub fn survivors(plan: &RestartPlan, current: &Committee) -> Result<Vec<PartialBatch>> {
    let decode = || {
        let all = plan.survivors.iter().cloned().map(PartialBatch::from_bytes);
        let mut all = all.collect::<std::result::Result<Vec<_>, _>>()?;
        all.sort_by_key(|batch| !is_certified(batch));
        let proven = proven(&Vec::from_iter(&all), &plan.attestations, current)?;
        for batch in &all {
            if is_certified(batch) {
                batch.certified().verify(current)?;
            }
            ensure!(proven.contains(&batch.header().digest()), "too few members have signed it");
        }
        Ok(all)
    };
    let all = decode().context("a surviving batch of the plan does not verify").map_err(invalid)?;
    match all.iter().any(|batch| batch.header().closes_epoch()) {
        true => Err(closed_already(current.epoch())),
        false => Ok(all),
    }
}

/// The digests of those batches that an honest member has signed: the certified ones, those of this
/// epoch that f+1 members attest to, and the parents of either.
fn proven(
    batches: &[&PartialBatch],
    attestations: &[Attestation],
    current: &Committee,
) -> anyhow::Result<BTreeSet<Digest>> {
    let mut signers = BTreeMap::<Digest, MemberSet>::new();
    for attestation in attestations {
        let Some(member) = attestation.signer_in(current)? else { continue };
        attestation
            .headers
            .iter()
            .for_each(|it| _ = signers.entry(*it).or_default().insert(member));
    }
    let (mut batches, mut parents, mut proven) =
        (batches.to_vec(), BTreeSet::new(), BTreeSet::new());
    batches.sort_by_key(|batch| batch.header().height);
    for batch in batches.into_iter().rev() {
        let (header, digest) = (batch.header(), batch.header().digest());
        let is_signed = parents.contains(&digest)
            || signers.get(&digest).is_some_and(|it| it.len() > current.max_faulty());
        // Only a final certificate closes an epoch, and a closing block has no bundles.
        let is_ours = header.epoch == current.epoch() && !header.closes_epoch();
        if is_certified(batch) || (is_signed && is_ours) {
            parents.insert(header.parent);
            proven.insert(digest);
        }
    }
    Ok(proven)
}

/// The slots of a batch that a sender's own transaction has, if it is here. Forced ones are final anyway.
fn own_slots(batch: &PartialBatch) -> impl Iterator<Item = u32> {
    (batch.header().forced..batch.header().count).filter(|&entry| batch.slot(entry).is_some())
}

/// What one member's disks have beyond the ledger and a plan.
#[derive(Default)]
pub struct LeftOut {
    /// The batches of which a plan with its file would have more transactions.
    pub batches: Vec<PartialBatch>,
    /// How many more.
    pub transactions: usize,
    /// The log time of the last header that it has signed or stored, or 0.
    pub latest_ms: u64,
    /// The transactions of blocks that it has signed and nobody can derive, as an earlier block is lost.
    /// No plan can keep them, but their holders can present them.
    pub stranded: BTreeSet<TxId>,
}

impl LeftOut {
    /// `height` is that of the ledger's last batch.
    pub fn of(
        plan: &RestartPlan,
        current: &Arc<Committee>,
        (own, stopped): (&Own, &Stopped),
        height: Height,
    ) -> Result<Self> {
        let listed = survivors(plan, current)?;
        let mut all = Gathered { attestations: plan.attestations.clone(), ..Gathered::default() };
        listed.iter().try_for_each(|batch| all.add(batch.clone()))?;
        stopped.batches_after(height).try_for_each(|batch| Result::Ok(all.add(batch?)?))?;
        all.add_uncertified((own, stopped), current, height)?;

        // Others may have signed what this member has, and the plan may lack their files too.
        let attested = |digest: &Digest| {
            let mut own = plan.attestations.iter().filter(|it| own.has_key(&it.key, current));
            own.any(|it| it.headers.contains(digest))
        };
        let (signed, kept) = (stopped.signed_headers(), all.kept(current)?);
        let listed = BTreeMap::from_iter(listed.iter().map(|it| (it.header().digest(), it)));
        let is_lost = |at, digest| at > height && !all.batches.contains_key(&(at, digest));
        let mut left_out = Self { stranded: stopped.stranded(is_lost), ..Self::default() };
        for ((_, digest), batch) in all.batches.into_iter().filter(|((it, _), _)| *it > height) {
            let is_signed = signed.contains(&digest);
            if is_signed || kept.contains(&digest) {
                left_out.latest_ms = left_out.latest_ms.max(batch.header().log_time_ms);
            }
            let lacks =
                |&entry: &u32| listed.get(&digest).is_none_or(|it| it.slot(entry).is_none());
            let count = own_slots(&batch).filter(lacks).count();
            if count > 0 && (kept.contains(&digest) || (is_signed && !attested(&digest))) {
                left_out.transactions += count;
                left_out.batches.push(batch);
            }
        }
        left_out.batches.sort_by_key(|batch| !is_certified(batch));
        Ok(left_out)
    }
}

impl Gathered {
    /// Reads files of `gather`, and verifies the certificates after the last posted batch.
    pub async fn from_files(paths: &[PathBuf], ledger: &Ledger) -> Result<Self> {
        let (mut all, posted) = (Self::default(), ledger.status().await?.1);
        let mut known = ledger.client.committees();
        for path in paths {
            let Survivors { batches, attestations } = read(path, "lkrb")?;
            let add = || {
                for bytes in batches {
                    let batch = PartialBatch::from_bytes(bytes)?;
                    if batch.header().height <= posted {
                        continue;
                    }
                    if is_certified(&batch) {
                        batch.certified().verify(known.nearest(batch.header().epoch))?;
                        let closing = batch.to_batch().and_then(|it| ClosingProof::of(&it));
                        closing.map(|it| known.learn(&it)).transpose()?;
                    }
                    all.add(batch)?;
                }
                for attestation in attestations {
                    attestation.signer_in(known.newest())?;
                    all.attest(attestation);
                }
                anyhow::Ok(())
            };
            (add().with_context(|| format!("cannot use {}", path.display())).map_err(invalid))
                .advise("have its operator run `larkspur restart gather --overwrite` again")?;
        }
        Ok(all)
    }

    /// Adds a batch, or else what this copy has beyond the one that is here.
    pub fn add(&mut self, mut copy: PartialBatch) -> anyhow::Result<()> {
        match self.batches.entry((copy.header().height, copy.header().digest())) {
            Entry::Vacant(place) => _ = place.insert(copy),
            Entry::Occupied(mut place) => {
                let batch = place.get_mut();
                if !is_certified(batch) {
                    std::mem::swap(batch, &mut copy);
                }
                let lacking = Vec::from_iter(batch.bare_parts());
                if !lacking.is_empty() {
                    let mut parts = copy.whole_parts().filter(|it| lacking.contains(&it.number));
                    parts.try_for_each(|part| batch.fill(&part))?;
                }
            }
        }
        Ok(())
    }

    /// Adds a member's batches after `height` that have no certificate, and its attestation.
    pub fn add_uncertified(
        &mut self,
        (own, stopped): (&Own, &Stopped),
        current: &Arc<Committee>,
        height: Height,
    ) -> Result {
        let batches = stopped.uncertified_batches(current)?.into_iter();
        batches.filter(|it| it.header().height > height).try_for_each(|it| self.add(it))?;
        let (seat, signed) = (own.keys.seat_in(current), stopped.signed_headers());
        if let Some(seat) = seat.filter(|_| !signed.is_empty()) {
            self.attest(Attestation::new(signed, &seat.keys.identity()));
        }
        Ok(())
    }

    fn attest(&mut self, attestation: Attestation) {
        if !self.attestations.contains(&attestation) {
            self.attestations.push(attestation);
        }
    }

    /// The digests of the batches that a plan is to have. Those are the proven ones, less each uncertified
    /// one that members have abandoned (C9): a later view has a batch that is no higher.
    fn kept(&self, current: &Committee) -> anyhow::Result<BTreeSet<Digest>> {
        let mut kept = proven(&Vec::from_iter(self.batches.values()), &self.attestations, current)?;
        let mut newest_first =
            Vec::from_iter(self.batches.iter().filter(|it| kept.contains(&it.0.1)));
        newest_first
            .sort_by_key(|((height, _), it)| (std::cmp::Reverse(it.header().view), *height));
        let mut lowest = None;
        for (&(height, digest), batch) in newest_first {
            let view = batch.header().view;
            match lowest {
                Some((lower, later)) if lower <= height => {
                    if later > view && !is_certified(batch) {
                        kept.remove(&digest);
                    }
                }
                _ => lowest = Some((height, view)),
            }
        }
        Ok(kept)
    }

    /// Drops the batches that a plan is not to have.
    pub fn keep_proven(&mut self, current: &Committee) -> Result {
        if self.batches.values().any(|it| is_certified(it) && it.header().epoch > current.epoch()) {
            return Err(closed_already(current.epoch()));
        }
        let kept = self.kept(current)?;
        self.batches.retain(|(_, digest), _| kept.contains(digest));
        Ok(())
    }

    /// Posts those that are certified and whole, and go on from the ledger's log. It keeps only the later
    /// ones, and returns the height that the ledger then has.
    pub async fn post(&mut self, ledger: &Ledger) -> Result<Height> {
        let whole_at = |height: Height| {
            let all = self.batches.range((height, Digest::ZERO)..(height.next(), Digest::ZERO));
            all.map(|(_, it)| it).filter(|it| is_certified(it)).filter_map(PartialBatch::to_batch)
        };
        for first in whole_at(ledger.status().await?.1.next()) {
            let chain = Vec::from_iter(std::iter::successors(Some(first), |last| {
                whole_at(last.header().height.next()).find(|it| it.header().follows(last.header()))
            }));
            if ledger.post_unless_forked(&chain).await? {
                break;
            }
        }
        let posted = ledger.status().await?.1;
        self.batches.retain(|(height, _), _| *height > posted);
        Ok(posted)
    }

    pub fn into_file(self) -> Survivors {
        let batches = self.batches.into_values().map(|batch| batch.to_bytes().into()).collect();
        Survivors { batches, attestations: self.attestations }
    }
}
