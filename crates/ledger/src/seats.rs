//! Who a node is to the ledger, from one epoch to the next. The ledger knows only the members of the
//! newest committee that has been posted (G26), so a member signs as it was seated in that one.

use std::sync::Arc;

use larkspur_proof::{Committee, MemberId, SecretKey};

/// One epoch's committee, and the node's number and identity key if it is a member.
#[derive(Clone)]
pub(crate) struct Seat {
    pub committee: Arc<Committee>,
    pub member: Option<(MemberId, Arc<SecretKey>)>,
}

pub(crate) struct Seats {
    /// One for each epoch, from the first.
    all: Vec<Seat>,
    /// The ledger's epoch, as it was last found.
    pub ledger_epoch: u64,
    /// What the ledger's signatures are verified against. It may be later than any of `all`.
    pub newest: Arc<Committee>,
}

impl Seats {
    pub fn new(first: Seat) -> Self {
        Self {
            ledger_epoch: first.committee.epoch(),
            newest: first.committee.clone(),
            all: vec![first],
        }
    }

    pub fn push(&mut self, next: Seat) {
        self.all.push(next);
    }

    /// The seat in `epoch`, or in the nearest one that is known.
    pub fn nearest(&self, epoch: u64) -> Seat {
        self.all.iter().rfind(|it| it.committee.epoch() <= epoch).unwrap_or(&self.all[0]).clone()
    }

    pub fn at_the_ledger(&self) -> Seat {
        self.nearest(self.ledger_epoch)
    }
}
