//! The two feeds: final rounds, and the settled log. Each reads the disk only as fast as its
//! follower reads it, so a slow follower holds one piece and no more.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use larkspur_api::{Code, Refusal};
use larkspur_proof::{FinalRound, Height, Inbox, Position, Round, codec::Codec};

use super::{Ledger, clerk::Tip};

/// Batches are read in pieces of about this size, to spare hand-offs between threads.
const PIECE_BYTES: usize = 1 << 20;

/// Where the settled feed starts.
#[derive(Clone, Copy)]
pub(super) enum Start {
    Height(Height),
    /// The batch that holds this position, or else the first one after it.
    Position(Position),
}

/// An item of the settled feed. Batches and headers stay in their encodings.
pub(super) enum Item {
    Round(Box<FinalRound>),
    Batch(Bytes),
    Header(Bytes),
}

struct Follower {
    next: Start,
    /// The newest round that it has been sent.
    round: Round,
    headers_only: bool,
}

impl Ledger {
    /// Every final round from `from` on.
    pub(super) fn inboxes(
        self: &Arc<Self>,
        from: Round,
    ) -> impl Stream<Item = Result<Inbox, Refusal>> + use<> {
        stream::try_unfold((self.clone(), from.max(Round(1))), |(ledger, round)| async move {
            ledger.tip_when(|tip| tip.round() >= round).await?;
            let read = move |ledger: &Self| Ok(ledger.rounds.inbox(round)?);
            let inbox = ledger.blocking(&ledger.feeders, read).await?;
            Ok(Some((inbox, (ledger, round.next()))))
        })
    }

    /// The settled log. Each batch comes after a round that settles it.
    pub(super) fn follow(
        self: &Arc<Self>,
        start: Start,
        headers_only: bool,
    ) -> impl Stream<Item = Result<Item, Refusal>> + use<> {
        let next = match start {
            Start::Height(height) => Start::Height(height.max(Height(1))),
            start => start,
        };
        let follower = Follower { next, round: Round(0), headers_only };
        let pieces =
            stream::try_unfold((self.clone(), follower), |(ledger, follower)| async move {
                let tip = ledger.tip_when(|tip| follower.has_news(tip)).await?;
                let read = move |ledger: &Self| follower.read_piece(ledger, tip);
                let (piece, follower) = ledger.blocking(&ledger.feeders, read).await?;
                Ok::<_, Refusal>(Some((
                    stream::iter(piece.into_iter().map(Ok)),
                    (ledger, follower),
                )))
            });
        pieces.try_flatten()
    }

    async fn tip_when(&self, ready: impl FnMut(&Tip) -> bool) -> Result<Tip, Refusal> {
        Ok(self.tip.clone().wait_for(ready).await.map_err(|_| Code::ShuttingDown)?.clone())
    }
}

impl Follower {
    fn has_news(&self, tip: &Tip) -> bool {
        let has_batch = matches!(self.next, Start::Height(next) if next <= tip.settled_height());
        has_batch || tip.round() > self.round
    }

    fn read_piece(mut self, ledger: &Ledger, tip: Tip) -> Result<(Vec<Item>, Self), Refusal> {
        let (last, mut piece, mut bytes) = (tip.settled_height(), Vec::new(), 0);
        if let Start::Position(position) = self.next
            && position < tip.settled_head()
        {
            self.next = Start::Height(ledger.batches.first_past(position, last)?);
        }
        if tip.round() > self.round {
            self.round = tip.round();
            piece.extend(tip.final_round.map(Box::new).map(Item::Round));
        }
        while let Start::Height(height) = self.next
            && height <= last
            && bytes < PIECE_BYTES
        {
            let encoding = match self.headers_only {
                true => ledger.batches.certified_header(height)?.to_bytes().into(),
                false => ledger.batches.batch_bytes(height)?,
            };
            bytes += encoding.len();
            piece.push(if self.headers_only {
                Item::Header(encoding)
            } else {
                Item::Batch(encoding)
            });
            self.next = Start::Height(height.next());
        }
        Ok((piece, self))
    }
}
