//! Bundles that wait for their members' signatures to be verified in one batch (Q3), which is
//! several times cheaper than one by one. Until then a bundle is neither held nor acknowledged.

use larkspur_chain::Load;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Authenticator;

use super::received::Received;

/// At either bound they are verified at once. A larger batch would be hardly any cheaper, and with
/// more bytes the leader could run out of optimism before they are acknowledged (L8).
const MOST_BUNDLES: usize = 128;
const MOST_BYTES: usize = Load::BASE_BLOCK.bytes / 4;

pub struct Arrival {
    pub from: MemberId,
    pub bundle: Received,
    pub at_ms: u64,
}

#[derive(Default)]
pub struct Unverified {
    /// Oldest first.
    arrivals: Vec<Arrival>,
    bytes: usize,
}

impl Unverified {
    pub fn push(&mut self, arrival: Arrival) {
        self.bytes += arrival.bundle.name().load.bytes;
        self.arrivals.push(arrival);
    }

    pub fn is_full(&self) -> bool {
        self.arrivals.len() >= MOST_BUNDLES || self.bytes > MOST_BYTES
    }

    /// When the oldest came.
    pub fn since_ms(&self) -> Option<u64> {
        self.arrivals.first().map(|oldest| oldest.at_ms)
    }

    /// Returns the well signed bundles in order, and who sent others. One bad signature has all
    /// verified singly, but for the rest of its sender's, who can do that only once in each ban (F5).
    pub fn verify(&mut self, authenticator: &mut Authenticator) -> (Vec<Arrival>, MemberSet) {
        let (mut arrivals, mut forgers) = (std::mem::take(self).arrivals, MemberSet::default());
        if !authenticator.all_signed(arrivals.iter().map(|it| it.bundle.manifest().authorship())) {
            arrivals.retain(|Arrival { from, bundle, .. }| {
                if !forgers.contains(*from)
                    && !authenticator.all_signed([bundle.manifest().authorship()])
                {
                    forgers.insert(*from);
                }
                !forgers.contains(*from)
            });
        }
        (arrivals, forgers)
    }
}
