//! Taking each round from the ledger, checking it against the log, and storing it.

use std::convert::Infallible;

use futures::{StreamExt, future};
use larkspur_archive::SettlingRound;
use larkspur_chain::Checkpoint;
use larkspur_proof::{Digest, Height, Inbox, Round, RoundHeader, merkle::History};
use tokio::time::sleep;

use super::{Newest, Settled};
use crate::{error::Error, shared::Shared};

/// Where the next round must go on from.
struct Progress {
    next: Round,
    /// The round before, unless the follower's log begins after what that settled.
    last: Option<RoundHeader>,
    /// The headers that have been checked, and the segment of the last of them.
    history: History,
    segment: Round,
}

impl Settled {
    pub(super) async fn keep_rounds(&self) -> Result<Infallible, Error> {
        let mut newest = self.newest_kept().await;
        loop {
            if let Some(progress) = self.resume(newest).await? {
                newest = self.follow(progress).await?;
            }
            sleep(self.shared.config.poll_interval).await;
        }
    }

    /// No later round than this was stored, as far as the directory shows.
    async fn newest_kept(&self) -> Round {
        let (mut number, mut digest) = {
            let tip = self.shared.tip.borrow();
            (tip.round(), tip.inbox)
        };
        while let Some(next) = self.rounds.kept(number.next()).await
            && next.header().parent == digest
        {
            (number, digest) = (number.next(), next.header().digest());
        }
        number
    }

    /// Goes on from the last stored round up to `newest`, or else from the start of the log. It passes
    /// over rounds that settle more than the log has, as after the loss of the log's end.
    async fn resume(&self, newest: Round) -> Result<Option<Progress>, Error> {
        let oldest = self.shared.until_repaired(Shared::oldest_segment).await?;
        for number in (oldest.0.max(1)..=newest.0).rev().map(Round) {
            let Some(kept) = self.rounds.kept(number).await else { continue };
            if kept.header().settled_height > self.shared.tip.borrow().height {
                continue;
            }
            let (last, mut history) = (kept.header().clone(), kept.before);
            kept.digests.iter().for_each(|digest| history.push(digest));
            self.newest.send_replace(None);
            self.show(&kept.inbox).await;
            let segment = last.settled_head.round;
            return Ok(Some(Progress { next: number.next(), last: Some(last), history, segment }));
        }
        self.shared.until_repaired(Shared::start_of_log).await
    }

    /// Stores rounds until one does not fit. Returns the last that may still be good.
    async fn follow(&self, mut progress: Progress) -> Result<Round, Error> {
        let mut rounds = self.shared.ledger.rounds(progress.next);
        loop {
            let inbox = rounds.next().await.expect("the stream never ends");
            let (header, before) = (inbox.round.header.clone(), progress.history.clone());
            if progress.last.as_ref().is_some_and(|last| last.digest() != header.parent) {
                // The ledger has disowned the last one (G22c).
                return Ok(Round(header.round.0.saturating_sub(2)));
            }
            if header.settled_height.0 < before.count() {
                continue;
            }
            self.shared.tip_when(|tip| tip.height >= header.settled_height).await;
            let (history, settled) = (before.clone(), header.settled_height);
            let extend = move |shared: &Shared| shared.extend(history.clone(), settled);
            let Some((history, digests)) = self.shared.until_repaired(extend).await? else {
                return Ok(Round(0));
            };
            self.check(&inbox, &history, progress.segment).await?;
            let round = SettlingRound { inbox, before, digests };
            self.shared.with_room(|| self.rounds.keep(&round)).await?;
            self.show(&round.inbox).await;
            self.rounds.prune(self.shared.until_repaired(Shared::oldest_segment).await?).await;
            let (next, segment) = (header.round.next(), header.settled_head.round);
            progress = Progress { next, last: Some(header), history, segment };
        }
    }

    /// Returns only if the round settles `history`, and no alarm casts doubt on it. Each batch was
    /// checked as it came, but for the way in which the segments after `checked` begin (G4).
    async fn check(&self, inbox: &Inbox, history: &History, checked: Round) -> Result<(), Error> {
        let round = inbox.round.clone();
        let (last_segment, is_ours) =
            (round.header.settled_head.round, history.root() == round.header.settled_root);
        if !is_ours {
            let report = move |shared: &Shared| {
                let ours = shared.reader.certified_header(round.header.settled_height)?;
                ours.iter().for_each(|ours| shared.report_settlement(&round, ours));
                Ok(())
            };
            self.shared.until_repaired(report).await?;
            return future::pending().await;
        }
        for segment in (checked.0 + 1..=last_segment.0).map(Round) {
            let opener = self.inbox(segment).await;
            self.shared.until_repaired(move |shared| shared.check_inbox(&opener)).await?;
        }
        self.shared.alarms.until_decided().await;
        Ok(())
    }

    async fn inbox(&self, number: Round) -> Inbox {
        match self.rounds.kept(number).await {
            Some(kept) => kept.inbox,
            None => self.shared.ledger.rounds(number).next().await.expect("the stream never ends"),
        }
    }

    /// The figures are only reported, so a round that cannot be read counts as empty.
    async fn show(&self, Inbox { round, .. }: &Inbox) {
        let (header, shown) = (&round.header, self.newest.borrow().clone());
        let forced_in = async |after: Round, last: Round| {
            let mut forced = 0;
            for number in (after.0 + 1..=last.0).map(Round) {
                forced += self.rounds.kept(number).await.map_or(0, |it| it.header().forced.into());
            }
            forced
        };
        let segment = header.settled_head.round;
        let settled_ahead = match shown {
            Some(shown) if shown.round.header.round.next() == header.round => {
                let reached = forced_in(shown.round.header.settled_head.round, segment).await;
                (shown.settled_ahead + u64::from(header.forced)).saturating_sub(reached)
            }
            _ => forced_in(segment, header.round).await,
        };
        let before = self.rounds.kept(Round(header.round.0 - 1)).await;
        let round_ms =
            before.map_or(0, |it| header.closed_ms.saturating_sub(it.header().closed_ms));
        self.newest.send_replace(Some(Newest { round: round.clone(), settled_ahead, round_ms }));
    }
}

impl Shared {
    pub(super) fn oldest_segment(&self) -> Result<Round, Error> {
        let oldest = self.reader.heights().map(|kept| self.reader.header(*kept.start()));
        Ok(oldest.transpose()?.flatten().map_or(Round(0), |header| header.round()))
    }

    /// A log that begins midway takes the earlier history from a checkpoint. A closing header's
    /// cannot be read, so the batch after it is tried too.
    fn start_of_log(&self) -> Result<Option<Progress>, Error> {
        let oldest = self.reader.heights().map_or(Height(1), |kept| *kept.start());
        if oldest == Height(1) {
            let (history, segment) = (History::default(), Round(0));
            return Ok(Some(Progress { next: Round(1), last: None, history, segment }));
        }
        for height in [oldest, oldest.next()] {
            let Some(batch) = self.reader.batch(height)? else { break };
            let (header, known) = (batch.header(), self.known());
            if let Some(it) = Checkpoint::of(known.nearest(header.epoch), header, &batch.checkpoint)
            {
                let (history, segment) =
                    (it.chain(header.clone()).history().clone(), header.round());
                return Ok(Some(Progress { next: segment.next(), last: None, history, segment }));
            }
        }
        Ok(None)
    }

    /// `history` with the log's headers up to `last`, and their digests. `None` if any is pruned.
    pub(super) fn extend(
        &self,
        mut history: History,
        last: Height,
    ) -> Result<Option<(History, Vec<Digest>)>, Error> {
        let mut digests = Vec::new();
        for height in (history.count() + 1..=last.0).map(Height) {
            let Some(header) = self.reader.header(height)? else { return Ok(None) };
            digests.push(header.digest());
        }
        digests.iter().for_each(|digest| history.push(digest));
        Ok(Some((history, digests)))
    }
}
