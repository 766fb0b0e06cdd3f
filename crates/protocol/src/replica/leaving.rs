//! The end of a replica's epoch (N5), and what it hands to the next epoch's replica.

use larkspur_chain::{Halt, Recovered};
use larkspur_proof::ClosingProof;
use larkspur_safety::SyncKind;

use super::Replica;
use crate::{Actions, OldLane, Recipient, message::NonVoting};

/// How far a replica is with leaving its epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Leaving {
    NotYet,
    /// It has told its peers, and waits for its disk.
    Syncing,
    /// It has told its process.
    Done,
}

/// What is left of a replica whose epoch has closed.
pub struct Departure {
    /// What its store holds, for the next [`crate::Setup`].
    pub recovered: Recovered,
    /// Its own transactions that are not in its log, for [`Replica::inherit`].
    pub lane: OldLane,
}

impl Replica {
    /// Takes the replica apart. It panics unless the replica has given [`crate::Action::Closed`].
    pub fn leave(self) -> Departure {
        assert!(self.leaving == Leaving::Done, "a replica leaves only an epoch that has closed");
        let recovered = self.safety.disk_at_rest().expect("it has written nothing since");
        let mut lane = self.mempool.into_old_lane(&self.cx);
        lane.clock = self.time.wall_clocks.belief(self.cx.clock.now());
        Departure { recovered, lane }
    }

    /// Has a new replica submit what is left of the member's lane of an earlier epoch, in order and
    /// ahead of anything else. Call it before the first event.
    pub fn inherit(&mut self, lane: OldLane) {
        if let Some(belief) = lane.clock {
            self.time.wall_clocks.inherit(belief, self.cx.clock.now_ms);
        }
        self.mempool.inherit(&self.safety, lane);
    }

    /// Leaving (N5): a step of a replica that has the closing proof. It sends the proof whole, so
    /// that a slower peer needs nothing more of this epoch's replicas.
    pub(super) fn wind_down(&mut self, proof: ClosingProof) -> Result<Actions, Halt> {
        if self.leaving == Leaving::NotYet {
            self.cx.outbox.send(Recipient::All, NonVoting::Closed(proof.clone()));
            self.leaving = Leaving::Syncing;
        }
        if self.leaving == Leaving::Syncing {
            // The index must not be left with the ids of a batch that the log lacks.
            while let Some(appended) = self.safety.sequence()? {
                self.on_appended(&appended);
            }
            let Self { cx, safety, certification, .. } = self;
            certification.certify(cx, safety)?;
            if safety.writes().is_log_ready() {
                cx.outbox.sync(safety.begin_sync(SyncKind::Log));
            }
            if safety.disk_at_rest().is_some() {
                cx.outbox.closed(proof);
                self.leaving = Leaving::Done;
            }
        }
        Ok(self.cx.outbox.take())
    }
}
