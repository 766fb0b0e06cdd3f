//! Handing writes to the disk, and releasing the messages that waited for them.

use larkspur_chain::{BlockId, Record};
use larkspur_proof::Height;

use super::{Safety, WRITE_BATCHES};
use crate::{Durable, PendingSync, SyncKind, Synced};

impl Safety {
    /// Hands over a write for the disk. It panics unless the [`crate::WriteBuffer`] is ready for one of
    /// this kind.
    pub fn begin_sync(&mut self, kind: SyncKind) -> PendingSync {
        if self.phase.halt().is_none() {
            self.assert_parts_agree();
        }
        // The log has one sync at a time, so all its batches are on disk but those that wait (A5).
        if let (SyncKind::Log, waiting @ 1..) = (kind, self.writes.waiting_batches()) {
            self.signer
                .forget_ancestors_below(Height(self.log.last().height.0.saturating_sub(waiting)));
        }
        self.writes.begin_sync(kind, self.signer.safety_state())
    }

    /// Every signed message waits for a sync, so this runs before any of them can leave.
    fn assert_parts_agree(&self) {
        let (height, committed) = (self.log.last().height, self.committed());
        assert!(self.tree.height() == height, "the tree grows from the end of the log");
        assert!(self.log.certified_height() <= height, "only a batch in the log is certified");
        assert!(self.view() >= self.signer.high_qc().view_after(), "a QC moves the view on (T1)");
        assert!(
            self.has_joined() || self.derived_ahead().is_empty(),
            "it derives once it has joined (R5)"
        );
        assert!(
            committed.iter().zip(1..).all(|(block, nth)| block.height == height.plus(nth)),
            "the committed blocks follow the log with no gap (V8)"
        );
    }

    /// Releases the messages that waited for a sync (D1). It releases none after a halt, or for a
    /// sync that began before a restart. With fewer copies, votes may wait for [`Self::release_votes`].
    pub fn finish_sync(&mut self, synced: Synced) -> Vec<Durable> {
        let released = self.writes.finish_sync(synced);
        if self.phase.halt().is_none() { self.withhold_votes(released) } else { Vec::new() }
    }

    pub(super) fn write_body(&mut self, id: BlockId) {
        if let Some(body) = self.tree.take_unwritten(id) {
            self.writes.write(Record::Body(body));
        }
    }

    pub(super) fn has_room_to_write(&self) -> bool {
        self.writes.waiting_batches() < WRITE_BATCHES
    }
}
