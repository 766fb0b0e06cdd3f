//! Verifies sums of members' shares on the pool (C3). Each takes a pairing, and two for each block were
//! two fifths of the replica's work at a low load (journal 2662).

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    task::Poll,
};

use larkspur_proof::{
    Certificate, Committee, Digest, MemberId, MemberSet, MultiSignature, Share, Signature,
};
use larkspur_protocol::{Verifier, Verify};
use tokio::sync::Notify;

use crate::pool::{Pool, Work};

/// Further sums wait until one of these has ended.
const MAX_UNDER_WAY: usize = 4;
/// More than both kinds for every batch that can be uncertified (E2). One that is forgotten is done again.
const MAX_REMEMBERED: usize = 128;

/// Set once the sum has been verified, to `None` if it is bad.
type Outcome = Arc<OnceLock<Option<Certificate>>>;

/// A [`Verifier`] that does all else on the caller's thread.
pub struct PooledSums {
    verifier: Verifier,
    committee: Arc<Committee>,
    pool: Pool,
    /// By the message that is signed, newest first.
    outcomes: VecDeque<(Digest, Outcome)>,
    summed: Arc<Notify>,
}

impl PooledSums {
    pub fn new(committee: Arc<Committee>, pool: Pool) -> Self {
        let verifier = Verifier::new(committee.clone(), rand::random());
        Self { verifier, committee, pool, outcomes: VecDeque::new(), summed: Arc::default() }
    }

    /// Is notified whenever a sum has been verified.
    pub fn summed(&self) -> Arc<Notify> {
        self.summed.clone()
    }
}

impl Verify for PooledSums {
    fn signatures(&mut self, signed: &[(MemberId, Digest, Signature)]) -> bool {
        self.verifier.signatures(signed)
    }

    fn sum(&mut self, shares: &[Share]) -> Option<MultiSignature> {
        self.verifier.sum(shares)
    }

    fn signed(&mut self, signers: MemberSet, header: &Digest, sum: &MultiSignature) -> bool {
        self.verifier.signed(signers, header, sum)
    }

    fn sum_elsewhere(
        &mut self,
        signers: MemberSet,
        &message: &Digest,
        shares: &[Share],
    ) -> Poll<Option<Certificate>> {
        if let Some((_, outcome)) = self.outcomes.iter().find(|it| it.0 == message) {
            return outcome.get().map_or(Poll::Pending, |it| Poll::Ready(it.clone()));
        }
        if self.outcomes.iter().filter(|it| it.1.get().is_none()).count() < MAX_UNDER_WAY {
            let (outcome, shares) = (Outcome::default(), shares.to_vec());
            self.outcomes.truncate(MAX_REMEMBERED - 1);
            self.outcomes.push_front((message, outcome.clone()));
            let (committee, summed) = (self.committee.clone(), self.summed.clone());
            self.pool.spawn(Work::Certify, move || {
                let sum = MultiSignature::sum(&shares);
                let good = sum.filter(|sum| committee.signed(signers, &message, sum));
                _ = outcome.set(good.map(|signature| Certificate { signers, signature }));
                summed.notify_one();
            });
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// Asks as the replica does: for every message at each step, and for a step only when it is notified.
    #[tokio::test]
    async fn every_good_sum_becomes_a_certificate_and_no_bad_one_does() {
        let fixture = Fixture::new(4);
        let mut sums = PooledSums::new(fixture.committee.clone(), crate::pool::tests::pool(4));
        let signers: MemberSet = (0..3).map(MemberId).collect();
        let (messages, is_bad) =
            ((0..20).map(|it| Digest([it; _])), |it: &Digest| it.0[0] % 3 == 1);
        let shares_of = |message: &Digest| {
            let keys = if is_bad(message) { [0, 1, 3] } else { [0, 1, 2] };
            keys.map(|it| fixture.certifiers[it].share(message))
        };
        let mut waiting = Vec::from_iter(messages.map(|it| (it, shares_of(&it))));
        loop {
            waiting.retain(|(message, shares)| {
                let Poll::Ready(found) = sums.sum_elsewhere(signers, message, shares) else {
                    return true;
                };
                assert_eq!(found.is_none(), is_bad(message));
                let verifies =
                    |it: Certificate| fixture.committee.signed(it.signers, message, &it.signature);
                assert!(found.is_none_or(verifies));
                false
            });
            if waiting.is_empty() {
                break;
            }
            sums.summed().notified().await;
        }
    }
}
