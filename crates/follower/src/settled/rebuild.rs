//! Making a stored round again, from the ledger's round and the follower's own headers.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::StreamExt;
use larkspur_api::{Code, Refusal};
use larkspur_archive::SettlingRound;
use larkspur_chain::Checkpoint;
use larkspur_proof::{Height, Inbox, Round, codec::Codec, merkle::History};
use tokio::{sync::Mutex, time::timeout};

use crate::{error::Error, shared::Shared};

/// For a turn and the ledger's answer. A client is waiting.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Rebuilder {
    pub(super) shared: Arc<Shared>,
    /// Clients cause one call to the ledger at a time.
    turn: Mutex<()>,
    /// The rounds up to this one settle nothing that the log has.
    before_log: AtomicU64,
}

impl Rebuilder {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, turn: Mutex::default(), before_log: AtomicU64::default() }
    }

    /// `None` for a round that the follower does not keep, as it is from before the log.
    pub async fn round(&self, number: Round) -> Result<Option<SettlingRound>, Refusal> {
        if number.0 <= self.before_log.load(Relaxed)
            || self.shared.off_thread(move |it| it.is_before_log(number)).await?
        {
            return Ok(None);
        }
        let fetch = async {
            let _turn = self.turn.lock().await;
            let mut rounds = self.shared.ledger.rounds(Round(number.0 - 1).max(Round(1)));
            let mut settled_before = Height(0);
            loop {
                let inbox = rounds.next().await.expect("the stream never ends");
                if inbox.round.header.round == number {
                    return (inbox, settled_before);
                }
                settled_before = inbox.round.header.settled_height;
            }
        };
        let (inbox, settled_before) = timeout(TIMEOUT, fetch).await.map_err(|_| {
            tracing::warn!(round = number.0, "a stored round is lost, and the ledger is silent");
            Code::Internal
        })?;
        let round = self.shared.off_thread(move |it| it.rebuild(inbox, settled_before)).await?;
        match round {
            None => _ = self.before_log.fetch_max(number.0, Relaxed),
            Some((_, false)) => return Err(Code::Internal.into()),
            Some(_) => {}
        }
        Ok(round.map(|(round, _)| round))
    }
}

impl Shared {
    /// Whether the log shows that by itself: the batches of a round's segment record what it settles.
    fn is_before_log(&self, number: Round) -> Result<bool, Error> {
        let Some(kept) = self.reader.heights() else { return Ok(true) };
        if number <= self.oldest_segment()? {
            return Ok(true);
        }
        let batch = self.first_batch_of(number)?;
        let checkpoint = batch.and_then(|mut it| Checkpoint::read(&mut it.checkpoint).ok());
        let oldest = *kept.start();
        Ok(oldest > Height(1) && checkpoint.is_none_or(|it| it.state.settled_height < oldest))
    }

    /// The round, and whether it settles this log.
    fn rebuild(
        &self,
        inbox: Inbox,
        settled_before: Height,
    ) -> Result<Option<(SettlingRound, bool)>, Error> {
        let header = inbox.round.header.clone();
        let oldest = self.reader.heights().map_or(Height(1), |kept| *kept.start());
        let start = if oldest == Height(1) { settled_before } else { settled_before.max(oldest) };
        let before = match start {
            Height(0) => Some(History::default()),
            _ if start > header.settled_height => None,
            _ => self.reader.batch(start)?.and_then(|mut batch| {
                let checkpoint = Checkpoint::read(&mut batch.checkpoint).ok()?;
                Some(checkpoint.chain(batch.header().clone()).history().clone())
            }),
        };
        let Some(before) = before else { return Ok(None) };
        Ok(self.extend(before.clone(), header.settled_height)?.map(|(after, digests)| {
            (SettlingRound { inbox, before, digests }, after.root() == header.settled_root)
        }))
    }
}
