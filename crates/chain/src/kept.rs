//! Letting a batch go (X13): a settled batch need not be kept by the ledger that settled it.

use larkspur_proof::{Committee, Height};

/// Which batches are known to be kept outside the committee. A node prunes no other, leaves with no
/// other, and begins an empty log after no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept {
    /// All that are settled, as the ledger stores what it settles.
    Settled,
    /// The node has yet to find out.
    Unknown,
    /// The settled ones up to this height.
    UpTo(Height),
}

impl Kept {
    /// What the kind of ledger alone shows. A contract sees only headers.
    pub fn at_start(committee: &Committee) -> Self {
        if committee.file().ledger.contract().is_some() { Self::Unknown } else { Self::Settled }
    }

    /// The last batch that may go, of those up to `settled`.
    pub fn of_settled(self, settled: Height) -> Height {
        match self {
            Self::Settled => settled,
            Self::Unknown => Height(0),
            Self::UpTo(last) => settled.min(last),
        }
    }

    /// Where an empty log begins, if the batches before `latest` are settled and the node needs none
    /// of them. `None` means that it must wait, or it might fetch the whole history for nothing.
    pub fn start(self, latest: Height) -> Option<Height> {
        (self != Self::Unknown || latest <= Height(1))
            .then(|| latest.min(self.of_settled(latest).next()))
    }
}
