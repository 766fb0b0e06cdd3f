//! Forced proofs from final rounds whose batches the follower still lacks. A silent committee may
//! never give it those, and a forced proof needs none.

use larkspur_api::{Code, Refusal};
use larkspur_logserver::ledger::{Inclusion, Key};
use larkspur_proof::Round;

use super::{Settled, proofs::in_inbox};

/// How many such look-ups may ask the Ethereum node at once. Others are refused as `overloaded`.
pub const READS_AT_ONCE: usize = 4;

impl Settled {
    /// `None` if there is none, or the node does not say. The stand-in gives its own.
    pub(super) async fn forced_in_unchecked_round(
        &self,
        key: Key,
    ) -> Result<Option<Inclusion>, Refusal> {
        let shown = self.newest_round().map_or(Round(0), |it| it.header.round);
        let newest = self.shared.final_round.read().clone().filter(|it| it.header.round > shown);
        let Some((node, newest)) = self.shared.config.ethereum.as_ref().zip(newest) else {
            return Ok(None);
        };
        let _turn = self.unchecked_reads.try_acquire().map_err(|_| Code::Overloaded)?;
        let prove = async {
            let slot = match key {
                Key::Id(id) => node.slot(id).await.ok()?.position,
                Key::Position(position) => Some(position),
            };
            let slot = slot.filter(|it| it.round > shown)?;
            let inbox = node.inbox(slot.round).await.ok()??;
            // Behind the settled head, only the log shows whether the slot is void.
            let is_exact = inbox.entries.slot(slot.offset)?.is_ledger_only();
            in_inbox(&inbox, slot.offset).filter(|_| is_exact || newest.header.settled_head <= slot)
        };
        Ok(prove.await)
    }
}
