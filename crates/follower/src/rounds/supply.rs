//! Getting a final round. An Ethereum node may drop a round's events, and an archive may lose the round,
//! but the contract keeps its digest. So any copy will do, and the log itself can yield one (U2).

use std::sync::Arc;

use futures::StreamExt;
use larkspur_chain::Checkpoint;
use larkspur_proof::{Batch, Entries, Header, Height, Inbox, Round, RoundHeader, codec::Codec};
use tokio::time::sleep;

use crate::{archiving::supply, catch_up::STALL, shared::Shared};

impl Shared {
    /// A final round, as soon as anybody supplies it.
    pub(crate) async fn inbox(self: &Arc<Self>, round: Round) -> Inbox {
        let unaided = async {
            loop {
                sleep(STALL).await;
                if let Some(inbox) = self.unaided_inbox(round).await {
                    return inbox;
                }
            }
        };
        let mut rounds = self.ledger.rounds(round);
        tokio::select! {
            inbox = rounds.next() => inbox.expect("the stream never ends"),
            inbox = unaided => inbox,
        }
    }

    /// The follower's own copy, or one that is rebuilt from batches, if the contract has its digest. The
    /// stand-in keeps every round itself.
    async fn unaided_inbox(self: &Arc<Self>, round: Round) -> Option<Inbox> {
        let digest = self.config.ethereum.as_ref()?.digest(round).await.ok()??;
        if let Some(own) = self.own_rounds.get()
            && let Ok(own) = own.private_round(round).await
            && own.header().digest() == digest
        {
            return Some(own.inbox);
        }
        self.rebuilt_inbox(round).await.filter(|it| it.round.header.digest() == digest)
    }

    /// The first batch of a round's segment has its transactions, its close and its settled height. The
    /// other fields are in the header before that batch, and in those where the settled log ends.
    async fn rebuilt_inbox(self: &Arc<Self>, round: Round) -> Option<Inbox> {
        let height = self.start_of_segment(round).await?;
        let mut first = self.any_batch(height).await?;
        let state = Checkpoint::read(&mut first.checkpoint).ok()?.state;
        let forced = first.header().forced;
        let transactions = first.entries.transactions().get(..forced as usize)?.to_vec();
        let entries = Entries::new(transactions, Vec::new());
        let settled = self.any_header(state.settled_height).await?;
        let header = RoundHeader {
            network: first.header().network,
            round,
            closed_ms: state.closed_ms,
            parent: self.any_header(Height(height.0 - 1)).await?.inbox,
            forced,
            forced_root: entries.tree().root(),
            forced_signatures: entries.signatures(forced),
            settled_height: settled.height,
            settled_head: settled.end(),
            settled_root: self.any_header(settled.height.next()).await?.history_root,
            settled_digest: settled.digest(),
            settled_log_time_ms: settled.log_time_ms,
        };
        Some(Inbox { round: header.unsigned(), entries: Arc::new(entries) })
    }

    /// It goes back from the log's oldest batch in doubling steps, and then bisects.
    async fn start_of_segment(self: &Arc<Self>, round: Round) -> Option<Height> {
        let tip = Some(self.tip.borrow().clone()).filter(|tip| tip.round() >= round)?;
        let oldest = self.reader.heights()?.start().0;
        let is_reached =
            |height| async move { Some(self.any_header(Height(height)).await?.round() >= round) };
        let (mut low, mut high, mut step) = (oldest, tip.height.0, 1);
        while low > 0 && is_reached(low).await? {
            (low, high, step) = (low.saturating_sub(step), low, step * 2);
        }
        while high - low > 1 {
            let middle = low.midpoint(high);
            if is_reached(middle).await? { high = middle } else { low = middle }
        }
        Some(Height(high))
    }

    /// **It need not be of this chain**, so the caller checks what it makes of it.
    async fn any_header(self: &Arc<Self>, height: Height) -> Option<Header> {
        if height == Height(0) {
            return Some(Header::genesis(&self.config.committee));
        }
        if let Ok(Some(own)) = self.off_thread(move |it| Ok(it.reader.header(height)?)).await {
            return Some(own);
        }
        if let Some(archive) = &self.config.archive
            && let Ok(archived) = archive.header(height).await
        {
            return Some(archived.header.clone());
        }
        Some(self.any_batch(height).await?.header().clone())
    }

    async fn any_batch(self: &Arc<Self>, height: Height) -> Option<Batch> {
        match self.off_thread(move |it| Ok(it.reader.batch(height)?)).await {
            Ok(Some(own)) => Some(own),
            _ => supply::batches(self, height, 1).await.ok()?.pop(),
        }
    }
}
