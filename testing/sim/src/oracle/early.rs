//! Every early certificate that could be made, and every early share that an honest member took back.
//!
//! The promises about positions are checked on the final log. An early certificate inherits them by
//! being for the same header, so that is what is checked here.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_proof::{Digest, Header, Height, MemberId, MemberSet, Tc, codec::Codec};
use larkspur_protocol::{Rank, Timeout, UncertifiedBatch, View};

use super::{Promise, Verdict, ensure};

#[derive(Default)]
pub struct EarlyShares {
    /// The honest members who signed each header early.
    signers: BTreeMap<Height, BTreeMap<(Rank, Digest), MemberSet>>,
    /// The headers that could have an early certificate.
    certified: BTreeMap<Height, (Rank, Digest)>,
    /// The timeouts of members that had lost their disks: the view, and the rank that each names.
    timeouts_after_loss: BTreeSet<(MemberId, View, Rank)>,
}

impl EarlyShares {
    /// The highest header that could have an early certificate.
    pub fn highest(&self) -> Rank {
        self.certified.last_key_value().map(|(_, (rank, _))| *rank).unwrap_or_default()
    }

    /// Those above `height`.
    pub fn certified_after(&self, height: Height) -> impl Iterator<Item = &(Rank, Digest)> {
        self.certified.range(height.next()..).map(|(_, header)| header)
    }

    /// Whether `member` has signed any header above `height` early.
    pub fn has_signed_above(&self, member: MemberId, height: Height) -> bool {
        let mut above = self.signers.range(height.next()..).flat_map(|(_, it)| it.values());
        above.any(|signers| signers.contains(member))
    }

    /// P1, among early certificates, which take `enough` honest shares.
    pub fn on_share(
        &mut self,
        member: MemberId,
        header @ (rank, _): (Rank, Digest),
        enough: usize,
    ) -> Verdict {
        let signers = self.signers.entry(rank.height).or_default().entry(header).or_default();
        signers.insert(member);
        if signers.len() >= enough {
            let first = *self.certified.entry(rank.height).or_insert(header);
            ensure!(first == header, Promise::Unique, "two early certificates at {}", rank.height);
            self.check_not_dropped(header)?;
        }
        Ok(())
    }

    /// Takes a timeout of a member that may have forgotten early shares (R16).
    pub fn on_timeout_after_loss(&mut self, member: MemberId, timeout: &Timeout) -> Verdict {
        self.timeouts_after_loss.insert((member, timeout.view, timeout.high));
        self.certified.values().try_for_each(|&header| self.check_not_dropped(header))
    }

    /// Evidence (A2) would name a signer of this certificate for a timeout that drops it.
    fn check_not_dropped(&self, header @ (rank, _): (Rank, Digest)) -> Verdict {
        for &(member, view, high) in &self.timeouts_after_loss {
            let has_signed = self.signers[&rank.height][&header].contains(member);
            let drops = has_signed && view >= rank.view && high < rank;
            ensure!(!drops, Promise::Blameless, "{member} hid its early share at {rank:?}");
        }
        Ok(())
    }

    /// P1, between the two kinds: a header that is or will be final has no early rival.
    pub fn agrees_with(&self, height: Height, digest: Digest) -> Verdict {
        let is_same = self.certified.get(&height).is_none_or(|(_, early)| *early == digest);
        ensure!(is_same, Promise::Unique, "the early certificate at {height} was broken");
        Ok(())
    }

    /// Whether the honest shares that have left make this an early certificate.
    pub fn includes(&self, header: &Header) -> bool {
        self.certified.get(&header.height) == Some(&(header.rank(), header.digest()))
    }

    /// The ranks of the rivals of `header` that `member` has signed early.
    pub fn abandoned_for(&self, member: MemberId, header: &Header) -> Vec<Rank> {
        let (digest, all) = (header.digest(), self.signers.get(&header.height));
        let own = all.into_iter().flatten().filter(|(_, signers)| signers.contains(member));
        own.filter(|((_, signed), _)| *signed != digest).map(|((rank, _), _)| *rank).collect()
    }
}

/// Evidence (A1, A3) would name a member that signed a header of this `rank` early, and then the
/// first of `rival_chain`, unless that chain left the view by a TC that drops the rank. The chain
/// goes from the newest batch to the oldest.
pub fn check_excused<'a>(
    member: MemberId,
    rank: Rank,
    rival_chain: impl Iterator<Item = &'a UncertifiedBatch>,
) -> Verdict {
    let opening = rival_chain.take_while(|batch| batch.header.view > rank.view).last();
    let tc = opening.and_then(|batch| Option::<Tc>::read(&mut batch.checkpoint.clone()).ok()?);
    let is_excused = tc.is_some_and(|tc| tc.drops(rank));
    ensure!(is_excused, Promise::Blameless, "{member} took back its early share at {rank:?}");
    Ok(())
}
