//! Restoring (G29): giving a torn backup's last transactions their slots again, as its catch-up learns
//! where the rounds ended. If the committee was silent, nobody else has them.

use larkspur_chain::slots::is_inbox_of;
use larkspur_proof::{Position, Round, RoundHeader, Transaction, TxId, codec::length};

use super::Writer;
use crate::Forced;

impl Writer {
    /// The backup's transactions, from the open round's first slot on.
    fn unplaced(&mut self) -> &[Transaction] {
        let last = Round(self.state.open_round().0 - 1);
        self.unplaced.as_mut().map_or(&[], |it| it.after(last, self.disk.rounds()))
    }

    /// Takes the open round's transactions from the backup, if they are those with which it `closed`.
    pub(super) fn restore_inbox_from_backup(&mut self, closed: &RoundHeader) {
        let inbox = self.unplaced().get(..closed.forced as usize);
        let inbox = inbox.filter(|it| is_inbox_of(closed, it)).unwrap_or_default().to_vec();
        let lacking = inbox.strip_prefix(self.state.open()).unwrap_or_default();
        lacking.iter().for_each(|transaction| self.restore_slot(transaction));
    }

    /// Call it once nobody knows of a later round, so that what is left is of the open one. It does nothing
    /// unless that reaches `end`, and agrees with the `known` slots. Returns whether it has used them up.
    pub(super) fn restore_open_slots_from_backup(
        &mut self,
        end: Position,
        known: &[(Position, TxId)],
    ) -> bool {
        let (round, settled) = (self.state.open_round(), self.tip.borrow().settled_height());
        let left = self.unplaced();
        let agrees = |(slot, id): &(Position, TxId)| {
            slot.round < round || left.get(slot.offset as usize).map(Transaction::id) == Some(id)
        };
        let reach = Position { round, offset: length(left.len()) };
        if left.is_empty() || reach < end || !known.iter().all(agrees) {
            return false;
        }
        let left = left.to_vec();
        self.unplaced = None;
        for transaction in left.strip_prefix(self.state.open()).unwrap_or_default() {
            // A round that nobody saw may lie among them, so they must keep to G8, G9 and G10 again.
            let (transaction, time_ms) = (transaction.detached(), transaction.id().expiry_ms());
            // None was settled when it got its slot, so a batch that awaits repair cannot hold it.
            let index_of =
                |id: &TxId| self.disk.batches.index_for_forcing(id, settled).or(Ok(None));
            match self.state.force_if(true, &transaction, time_ms, index_of) {
                Ok(Forced::New(_)) => self.write_slot(transaction),
                _ => {
                    tracing::error!(slot = %self.state.next_slot(), "the backup's forced transactions from here on get no slot");
                    break;
                }
            }
        }
        true
    }
}
