//! Gathering the bare parts of one batch from the members that have them (W29).
//!
//! Parts do not name their holders, so everyone is asked which it has. Those that answer first are near
//! and have room, and each is then asked for some of what is missing. A part is asked for again only if
//! its holder is late, so it usually crosses the network once.
//!
//! Faulty holders can be the first to answer, and fail one after another. So once a batch is overdue, every
//! holder is kept busy, as in BitTorrent's endgame. The delay then does not grow with their number.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::{self, BoxStream, SelectAll},
};
use larkspur_api::{Code, Refusal};
use larkspur_chain::{Load, PartialBatch, WholePart};
use larkspur_proof::{Batch, Height};
use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout},
};

/// How long a holder has for a request at first, and how much longer for each MiB that it has delivered.
const ANSWER_TIME: Duration = Duration::from_millis(400);
const TIME_PER_MIB: Duration = Duration::from_millis(100);
/// From then on, a batch that a holder has failed is asked of all the others at once.
const HEDGE_AFTER: Duration = ANSWER_TIME.saturating_mul(2);
/// How long it has to say which parts it has. It may first have to store the batch itself.
const QUERY_TIME: Duration = Duration::from_secs(2);
/// For this long, a holder that was late or false is asked only once a batch has waited [`ANSWER_TIME`].
const DEMOTION: Duration = Duration::from_secs(30);
/// One request is for at most one in this many of the parts that were missing at first. That spreads a
/// batch over several uplinks.
const SHARES: usize = 4;
/// This many parts are checked in one job.
const PARTS_PER_JOB: usize = 16;

/// A member that may have parts. It is not trusted.
pub trait Holder: Send + Sync {
    /// The same for every batch.
    fn name(&self) -> String;

    /// The numbers of the parts that it says it has whole.
    fn held(&self, height: Height) -> BoxFuture<'static, Vec<u32>>;

    /// Those parts, each at most once.
    fn parts(&self, height: Height, numbers: Vec<u32>) -> BoxStream<'static, WholePart>;
}

pub type Members = Vec<Arc<dyn Holder>>;

/// When each holder was last late or false, by its name.
#[derive(Default)]
pub struct Demotions(Mutex<BTreeMap<String, Instant>>);

impl Demotions {
    fn add(&self, holder: &dyn Holder) {
        let mut demoted = self.0.lock();
        demoted.retain(|_, at| at.elapsed() < DEMOTION);
        demoted.insert(holder.name(), Instant::now());
    }

    fn has(&self, holder: &dyn Holder) -> bool {
        self.0.lock().get(&holder.name()).is_some_and(|at| at.elapsed() < DEMOTION)
    }
}

/// Each has the place of its holder in [`Gathering::holders`].
enum Answer {
    Held(usize, Vec<u32>),
    Part(usize, WholePart),
}

/// What one holder says it has, of the parts that are missing.
struct Offer {
    holder: usize,
    numbers: BTreeSet<u32>,
    /// Those that it has been asked for, and until when they are awaited.
    asked: BTreeSet<u32>,
    deadline: Instant,
    was_late: bool,
}

struct Gathering<'a> {
    height: Height,
    holders: Members,
    demotions: &'a Demotions,
    missing: BTreeSet<u32>,
    parts_per_request: usize,
    /// How long the next holder has. It grows whenever one is late, as this member's own link may be full.
    patience: Duration,
    /// Whether a holder has been late, or false.
    has_failed: bool,
    /// In the order in which they came, but a holder that is late goes last.
    offers: Vec<Offer>,
    open_queries: usize,
    answers: SelectAll<BoxStream<'static, Answer>>,
}

/// Fills in `batch`. The `others` are asked only if the `linked` holders do not soon offer every part.
pub async fn gather(
    mut batch: PartialBatch,
    (linked, mut others): (Members, Members),
    demotions: &Demotions,
) -> Result<Batch, Refusal> {
    let missing = BTreeSet::from_iter(batch.bare_parts());
    let mut gathering = Gathering {
        height: batch.header().height,
        holders: Vec::new(),
        demotions,
        parts_per_request: missing.len().div_ceil(SHARES),
        missing,
        patience: ANSWER_TIME,
        has_failed: false,
        offers: Vec::new(),
        open_queries: 0,
        answers: SelectAll::new(),
    };
    gathering.query(linked);
    let [slow_at, hedge_at] = [ANSWER_TIME, HEDGE_AFTER].map(|it| Instant::now() + it);
    while !gathering.missing.is_empty() {
        let now = Instant::now();
        gathering.pass_over_the_late();
        let (is_slow, is_hedging) = (now >= slow_at, now >= hedge_at && gathering.has_failed);
        if is_hedging {
            gathering.query(std::mem::take(&mut others));
        }
        if (is_slow || gathering.open_queries == 0) && !gathering.is_all_offered(|it| !it.was_late)
        {
            gathering.query(std::mem::take(&mut others));
            if gathering.open_queries == 0 && !gathering.is_all_offered(|_| true) {
                return Err(Refusal::new(Code::NotFound, "no member offers one of its parts"));
            }
        }
        gathering.ask(is_slow);
        if is_hedging {
            gathering.hedge();
        }
        let deadlines = gathering.awaited().map(|it| it.deadline);
        let wake_at = deadlines.chain([slow_at, hedge_at].into_iter().filter(|&it| it > now)).min();
        let parts = gathering.next_parts(wake_at).await;
        if !parts.is_empty() {
            batch = gathering.fill(batch, parts).await?;
        }
    }
    Ok(batch.to_batch().expect("no part is missing"))
}

impl Gathering<'_> {
    fn query(&mut self, holders: Members) {
        for holder in holders {
            let (place, held) = (self.holders.len(), timeout(QUERY_TIME, holder.held(self.height)));
            let answer = held.map(move |numbers| Answer::Held(place, numbers.unwrap_or_default()));
            self.answers.push(stream::once(answer).boxed());
            self.holders.push(holder);
            self.open_queries += 1;
        }
    }

    fn is_all_offered(&self, counts: fn(&Offer) -> bool) -> bool {
        let is_offered =
            |number| self.offers.iter().any(|it| counts(it) && it.numbers.contains(number));
        self.missing.iter().all(is_offered)
    }

    fn awaited(&self) -> impl Iterator<Item = &Offer> {
        self.offers.iter().filter(|it| !it.asked.is_empty())
    }

    /// A request may have been dropped, so a late holder is asked again, but after all others.
    fn pass_over_the_late(&mut self) {
        let is_late = |it: &mut Offer| !it.asked.is_empty() && it.deadline <= Instant::now();
        for offer in Vec::from_iter(self.offers.extract_if(.., is_late)) {
            self.patience += ANSWER_TIME / SHARES as u32;
            self.has_failed = true;
            self.demotions.add(&*self.holders[offer.holder]);
            self.offers.push(Offer { asked: BTreeSet::new(), was_late: true, ..offer });
        }
    }

    /// Gives each holder that has no request open some of the parts that nobody has been asked for.
    fn ask(&mut self, is_slow: bool) {
        let mut unasked = self.missing.clone();
        self.awaited().flat_map(|it| &it.asked).for_each(|number| _ = unasked.remove(number));
        let is_demoted = |&at: &usize| self.demotions.has(&*self.holders[self.offers[at].holder]);
        let (demoted, prompt): (Vec<_>, Vec<_>) = self.idle().partition(is_demoted);
        for at in prompt.into_iter().chain(demoted.into_iter().filter(|_| is_slow)) {
            let numbers = self.offers[at].numbers.intersection(&unasked);
            let numbers = Vec::from_iter(numbers.take(self.parts_per_request).copied());
            numbers.iter().for_each(|number| _ = unasked.remove(number));
            self.request(at, numbers);
        }
    }

    /// Gives each holder that is still idle, and has not been late, the part that fewest are asked for.
    /// One part at a time adds little to a link that is merely full.
    fn hedge(&mut self) {
        let mut requests = BTreeMap::<u32, usize>::new();
        self.awaited()
            .flat_map(|it| &it.asked)
            .for_each(|&it| *requests.entry(it).or_default() += 1);
        for at in Vec::from_iter(self.idle().filter(|&at| !self.offers[at].was_late)) {
            // From the end, which a holder that is only slow sends last.
            let numbers =
                self.offers[at].numbers.iter().rev().filter(|it| self.missing.contains(it));
            if let Some(&number) = numbers.min_by_key(|it| requests.get(it)) {
                *requests.entry(number).or_default() += 1;
                self.request(at, vec![number]);
            }
        }
    }

    /// The places of the offers that have no request open.
    fn idle(&self) -> impl Iterator<Item = usize> {
        (0..self.offers.len()).filter(|&at| self.offers[at].asked.is_empty())
    }

    fn request(&mut self, at: usize, numbers: Vec<u32>) {
        if numbers.is_empty() {
            return;
        }
        let (offer, deadline) = (&mut self.offers[at], Instant::now() + self.patience);
        (offer.asked, offer.deadline) = (numbers.iter().copied().collect(), deadline);
        let (place, parts) = (offer.holder, self.holders[offer.holder].parts(self.height, numbers));
        self.answers.push(parts.map(move |part| Answer::Part(place, part)).boxed());
    }

    /// Waits for an answer, or until `wake_at`. Notes the offers that have come, and returns the parts.
    async fn next_parts(&mut self, wake_at: Option<Instant>) -> Vec<(usize, WholePart)> {
        let mut next = tokio::select! {
            Some(answer) = self.answers.next() => Some(answer),
            Some(()) = OptionFuture::from(wake_at.map(sleep_until)) => None,
            else => None,
        };
        let mut parts = Vec::new();
        while let Some(answer) = next {
            match answer {
                Answer::Held(holder, numbers) => {
                    let numbers = numbers.into_iter().filter(|it| self.missing.contains(it));
                    let (numbers, deadline) = (numbers.collect(), Instant::now());
                    self.offers.push(Offer {
                        holder,
                        numbers,
                        asked: BTreeSet::new(),
                        deadline,
                        was_late: false,
                    });
                    self.open_queries -= 1;
                }
                Answer::Part(holder, part) if self.missing.contains(&part.number) => {
                    parts.push((holder, part));
                }
                Answer::Part(holder, copy) => self.note_delivery(holder, &copy),
            }
            let has_room = parts.len() < PARTS_PER_JOB;
            next = has_room.then(|| self.answers.next().now_or_never()).flatten().flatten();
        }
        parts
    }

    /// A request stays open until its own holder has answered, so that copies cannot pile up on the link.
    fn note_delivery(&mut self, holder: usize, part: &WholePart) {
        if let Some(offer) = self.offers.iter_mut().find(|it| it.holder == holder)
            && offer.asked.remove(&part.number)
        {
            let bytes = part.transactions.len().min(Load::BUNDLE_LIMIT.bytes);
            offer.deadline += TIME_PER_MIB.mul_f64(bytes as f64 / f64::from(1 << 20));
        }
    }

    /// A holder that sends a false part is not asked again for this batch.
    async fn fill(
        &mut self,
        mut batch: PartialBatch,
        parts: Vec<(usize, WholePart)>,
    ) -> Result<PartialBatch, Refusal> {
        let began = Instant::now();
        let check = move || {
            let are_true = Vec::from_iter(parts.iter().map(|(_, part)| batch.fill(part).is_ok()));
            (batch, parts.into_iter().zip(are_true))
        };
        let (batch, checked) = spawn_blocking(check).await.map_err(|_| Code::ShuttingDown)?;
        // No holder is late because this member was busy.
        self.offers.iter_mut().for_each(|offer| offer.deadline += began.elapsed());
        for ((holder, part), is_true) in checked {
            if !is_true {
                self.has_failed = true;
                self.demotions.add(&*self.holders[holder]);
                self.offers.retain(|offer| offer.holder != holder);
            } else {
                self.missing.remove(&part.number);
                self.note_delivery(holder, &part);
            }
        }
        Ok(batch)
    }
}

#[cfg(test)]
mod tests;
