//! Finds a transaction's fate in the settled log itself, where no server's word will do (U7).

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use larkspur_api::{
    Code, Refusal,
    v1::{self, follow_request, follow_response::Item},
};
use larkspur_proof::{
    AbsenceProof, Batch, CertifiedHeader, FinalRound, Header, Height, Position, PublicKey, Round,
    RoundHeader, Transaction, TxId, codec::Codec,
};
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::{Instant, timeout},
};
use tonic::Streaming;

use crate::{
    Client, Error, Fate, Key, certificates::off_thread, error::answer, ledger::LEDGER_TIMEOUT,
};

/// One search serves all of a sender's transactions that expire in the same such interval.
const INTERVAL_MS: u64 = 60_000;
/// Beyond it, a search takes the place of one that is over or abandoned, or else lasts for one call.
const MAX_SEARCHES: usize = 16;
const ABANDONED_AFTER: Duration = Duration::from_secs(3_600);

/// The transactions that a search looks for.
#[derive(Clone, PartialEq)]
struct Subject {
    sender: PublicKey,
    expiries_ms: Range<u64>,
}

impl Subject {
    fn around(transaction: &Transaction) -> Self {
        let from_ms = transaction.id().expiry_ms() / INTERVAL_MS * INTERVAL_MS;
        let expiries_ms = from_ms..from_ms.saturating_add(INTERVAL_MS);
        Self { sender: transaction.sender(), expiries_ms }
    }

    fn covers(&self, transaction: &Transaction) -> bool {
        self.expiries_ms.contains(&transaction.id().expiry_ms())
            && transaction.sender() == self.sender
    }
}

/// They outlast their calls, so that one which takes longer than a call's deadline still ends.
#[derive(Default)]
pub(crate) struct Searches(std::sync::Mutex<Vec<Kept>>);

struct Kept {
    subject: Subject,
    search: Arc<Mutex<Search>>,
    used_at: Instant,
    reached: Arc<AtomicU64>,
}

#[derive(Default)]
struct Search {
    /// The last batch that was read. Each names the one before, so its proof covers them all.
    last: Option<Header>,
    is_proved: bool,
    /// Its last call got an answer, or left nothing to go on from.
    is_over: bool,
    /// The last round whose forced transactions were read.
    round: Option<RoundHeader>,
    found: HashMap<TxId, Position>,
    /// The greatest height that it has ever read, for those who do not hold its lock.
    reached: Arc<AtomicU64>,
}

impl Search {
    fn add(&mut self, at: Position, it: &Transaction) {
        // An earlier call may have read its forced slot, which an earlier position makes void.
        self.found.entry(*it.id()).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }
}

impl Searches {
    fn of(&self, subject: Subject) -> Arc<Mutex<Search>> {
        let mut all = self.0.lock().expect("nothing panics under this lock");
        if let Some(kept) = all.iter_mut().find(|it| it.subject == subject) {
            kept.used_at = Instant::now();
            return kept.search.clone();
        }
        let is_spare = |it: &Kept| {
            it.used_at.elapsed() >= ABANDONED_AFTER
                || it.search.try_lock().is_ok_and(|it| it.is_over)
        };
        if all.len() == MAX_SEARCHES {
            let Some(spare) = all.iter().position(is_spare) else { return Arc::default() };
            all.remove(spare);
        }
        let reached = Arc::<AtomicU64>::default();
        let search = Arc::new(Mutex::new(Search { reached: reached.clone(), ..Search::default() }));
        all.push(Kept { subject, search: search.clone(), used_at: Instant::now(), reached });
        search
    }

    /// How far a search that outlasts its call has read for this transaction.
    pub(crate) fn reached(&self, transaction: &Transaction) -> Option<Height> {
        let all = self.0.lock().expect("nothing panics under this lock");
        let kept = all.iter().find(|it| it.subject.covers(transaction))?;
        Some(Height(kept.reached.load(Relaxed)))
    }
}

impl Client {
    /// Reads every batch and round that could hold `transaction`. `round` has been verified.
    pub(crate) async fn fate_in_log(
        &self,
        transaction: &Transaction,
        round: FinalRound,
    ) -> Result<Fate, Error> {
        let (id, subject) = (transaction.id(), Subject::around(transaction));
        let Some(search) = self.search(subject, id.expiry_ms(), &round.header).await? else {
            return Ok(Fate::Unknown);
        };
        let Some(&position) = search.found.get(id) else {
            let (signature, transaction) = (FinalRound::NO_SIGNATURE, transaction.clone());
            return Ok(Fate::Dead(AbsenceProof { round, signature, transaction }.into()));
        };
        drop(search);
        let proved = self.ledger_inclusion(Key::Position(position)).await?;
        let proved = proved.filter(|it| it.id() == id && it.is_final());
        Ok(proved.map_or(Fate::Unknown, |it| Fate::Settled(it.into())))
    }

    /// A search that has read as far as `until_ms`, or `None` if `round` has not settled that far.
    async fn search(
        &self,
        subject: Subject,
        until_ms: u64,
        round: &RoundHeader,
    ) -> Result<Option<OwnedMutexGuard<Search>>, Error> {
        if round.closed_ms.min(round.settled_log_time_ms) < until_ms {
            return Ok(None);
        }
        let mut search = self.network.searches.of(subject.clone()).lock_owned().await;
        search.is_over = false;
        let ended = self.extend(&mut search, &subject, until_ms, round).await;
        // A liar may have led it to a height that the true server has pruned.
        if let Err(error) = &ended
            && error.code().is_none_or(|code| code == Code::Pruned && !search.is_proved)
        {
            *search = Search { reached: search.reached.clone(), ..Search::default() };
        }
        search.is_over = ended.is_ok() || search.last.is_none();
        ended.map(|()| Some(search))
    }

    async fn extend(
        &self,
        search: &mut Search,
        subject: &Subject,
        until_ms: u64,
        round: &RoundHeader,
    ) -> Result<(), Error> {
        let mut last = match search.last.clone() {
            Some(last) => last,
            None => self.last_too_early(subject.expiries_ms.start, round).await?,
        };
        let mut feed = None;
        while search.last.is_none() || last.log_time_ms < until_ms {
            let feed = match &mut feed {
                Some(feed) => feed,
                none => none.insert(self.unverified_feed(last.height.next(), false).await?),
            };
            let batch: Batch = next(feed).await?;
            let header = batch.header();
            if header.height != last.height.next()
                || header.height > round.settled_height
                || (last.height > Height(0) && header.parent != last.digest())
            {
                return Err(Error::UNRELATED_PROOF);
            }
            let own = Vec::from_iter(batch.positions().filter(|(_, it)| subject.covers(it)));
            // The batches may be forged, so they are proved whenever the finds double.
            let before = search.found.len();
            if (before + own.len()).checked_ilog2() > before.checked_ilog2() {
                self.prove_settled(header).await?;
            }
            own.into_iter().for_each(|(position, it)| search.add(position, it));
            last = header.clone();
            search.reached.fetch_max(last.height.0, Relaxed);
            (search.last, search.is_proved) = (Some(last.clone()), false);
        }
        drop(feed);
        if !search.is_proved {
            self.prove_settled(&last).await?;
            search.is_proved = true;
        }
        // The log may absorb a round long after the expiry of what that forced.
        while search.round.as_ref().is_none_or(|it| it.closed_ms < until_ms) {
            let next = search.round.as_ref().map_or(Round(1), |it| it.round.next());
            let round = next.max(last.round());
            let read = timeout(LEDGER_TIMEOUT, self.served_round(round, None)).await;
            let (inbox, _) = read.map_err(|_| Error::timed_out())??;
            for (offset, it) in inbox.entries.live().filter(|(_, it)| subject.covers(it)) {
                search.add(Position { round, offset }, it);
            }
            search.round = Some(inbox.round.header);
        }
        Ok(())
    }

    async fn prove_settled(&self, header: &Header) -> Result<(), Error> {
        let answer = self.header_paths(vec![header.height.0]).await?;
        let (FinalRound { header: by, .. }, paths) = answer.ok_or(Error::UNRELATED_PROOF)?;
        let is_settled = header.is_in_history(&paths[0], by.settled_height.0, &by.settled_root);
        is_settled.then_some(()).ok_or(Error::UNRELATED_PROOF)
    }

    /// The last header, unverified, whose batch is too early for anything that expires from `expiry_ms` on.
    async fn last_too_early(&self, expiry_ms: u64, round: &RoundHeader) -> Result<Header, Error> {
        // The greatest lifetime never falls, so that of the settled head holds for all before it.
        let head = &self.settled_header(round.settled_height).await?.header;
        if head.digest() != round.settled_digest {
            return Err(Error::UNRELATED_PROOF);
        }
        let lifetime_ms = self.network.certificates.nearest(head).parameters().max_lifetime_ms;
        let from_ms = expiry_ms.saturating_sub(lifetime_ms.into());
        let (mut early, mut late) = (0, head.height.0);
        let mut found = Ok(Header::genesis(self.committee()));
        while late - early > 1 {
            let middle = early.midpoint(late);
            let read = async { next(&mut self.unverified_feed(Height(middle), true).await?).await };
            match read.await.map(|it: CertifiedHeader| it.header) {
                Ok(header) if header.log_time_ms >= from_ms => late = middle,
                Err(error) if error.code() != Some(Code::Pruned) => return Err(error),
                read => (early, found) = (middle, read),
            }
        }
        found
    }

    async fn unverified_feed(
        &self,
        from: Height,
        headers_only: bool,
    ) -> Result<Streaming<v1::FollowResponse>, Error> {
        let from = Some(follow_request::From::Height(from.0));
        let request = v1::FollowRequest::of(from, headers_only);
        answer(LEDGER_TIMEOUT, self.network.ledger().follow(request)).await
    }
}

async fn next<T: Codec + Send + 'static>(
    feed: &mut Streaming<v1::FollowResponse>,
) -> Result<T, Error> {
    let read = async {
        loop {
            let message = feed.message().await.map_err(Refusal::from)?;
            if let Some(Item::Batch(bytes) | Item::CertifiedHeader(bytes)) =
                message.ok_or_else(Error::stream_ended)?.item
            {
                return Ok(off_thread(|| T::from_bytes(bytes)).await?);
            }
        }
    };
    timeout(LEDGER_TIMEOUT, read).await.map_err(|_| Error::timed_out())?
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn a_position_in_the_log_displaces_a_forced_slot_that_was_read_before() {
        let (transaction, mut search) = (Fixture::new(4).transaction(0, 1), Search::default());
        let [true_one, void] = [1, 2].map(|round| Position { round: Round(round), offset: 0 });
        for at in [void, true_one, void] {
            search.add(at, &transaction);
        }
        assert_eq!(search.found[transaction.id()], true_one);
    }

    #[tokio::test(start_paused = true)]
    async fn searches_that_take_turns_do_not_evict_each_other_until_they_are_abandoned() {
        let (fixture, searches) = (Fixture::new(4), Searches::default());
        let of = |it| searches.of(Subject::around(&fixture.transaction(0, it * INTERVAL_MS)));
        let first = Vec::from_iter((0..=MAX_SEARCHES as u64).map(of));
        let kept = first.iter().zip(0..).filter(|(search, it)| Arc::ptr_eq(search, &of(*it)));
        assert_eq!(kept.count(), MAX_SEARCHES);
        tokio::time::advance(ABANDONED_AFTER).await;
        assert!(Arc::ptr_eq(&of(99), &of(99)));
    }
}
