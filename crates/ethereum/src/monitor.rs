//! Compares the contract with a member's log (U3), and shows the member the last posted header (R5).

use std::{
    convert::Infallible,
    mem::discriminant,
    sync::Arc,
    time::{Duration, SystemTime},
};

use larkspur_base::{Finding, LastPosted, Monitor};
use larkspur_proof::{
    CertifiedHeader, FinalRound, Header, Height, Round, RoundHeader, codec::Codec,
};
use larkspur_store::Reader;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    Error, Ethereum,
    contract::Settlement,
    follower::Follower,
    node::Block,
    rounds::{false_answer, lost_event},
};

/// A failure that ends sooner, such as a node's restart or a lost race, is not worth a warning.
const NOTABLE_FAILURE: Duration = Duration::from_secs(5);
/// How much sooner after its time one block may appear than the one before. A slot has 12 s.
const JITTER: Duration = Duration::from_secs(3);
/// A block whose time is further ahead shows that this machine's clock is slow.
const MAX_AHEAD: Duration = Duration::from_secs(12);

pub async fn run(
    node: Ethereum,
    follower: Follower,
    monitor: Monitor,
    kept: watch::Sender<Option<FinalRound>>,
) -> Infallible {
    let (mut comparing, mut reading) = (Trouble::default(), Trouble::default());
    let mut start = Start { at: Instant::now(), newest: None };
    let mut known = None;
    loop {
        let (before, compared) = (*monitor.finding.borrow(), compare(&node, &monitor.log));
        let compared = compared.await;
        let now = match &compared {
            Ok(_) => Finding { is_reached: true, is_mismatched: false },
            Err(Error::Mismatch(_)) => Finding { is_reached: true, is_mismatched: true },
            Err(_) => Finding { is_reached: false, ..before },
        };
        if let Some(newest) = comparing.note("follow the contract", compared) {
            let newest = newest.map(RoundHeader::unsigned);
            kept.send_if_modified(|kept| std::mem::replace(kept, newest.clone()) != newest);
        }
        // A node that has no finalized state may still show the last post.
        if !now.is_mismatched {
            if let Some(posted) = reading.note(
                "read the last post",
                last_posted(&node, (&monitor.log, &follower), &mut known, &mut start).await,
            ) {
                monitor.posted.send_replace(posted);
            }
        }
        monitor.finding.send_if_modified(|finding| std::mem::replace(finding, now) != now);
        sleep(node.pause().max(monitor.pause)).await;
    }
}

/// The newest final round, unless the contract can never settle this log. A node that has yet to
/// finalize the log's round is only behind.
async fn compare(node: &Ethereum, log: &Reader) -> Result<Option<RoundHeader>, Error> {
    let at = node.finalized().await?;
    let newest = node.newest_at(at).await?;
    let Some((last, header)) = newest.as_ref().zip(newest_header(log.clone()).await) else {
        return Ok(newest);
    };
    let absorbed = header.round();
    let digest = if absorbed > Round(0) { node.digest_at(at, absorbed).await? } else { None };
    if digest.is_some_and(|digest| digest != header.inbox) {
        let why =
            format!("the Ethereum node has another round {absorbed} than the log has absorbed");
        return Err(Error::Mismatch(why));
    }
    if last.rules_out(&header) {
        let why = format!("the Ethereum node's round {} settles another log", last.round);
        return Err(Error::Mismatch(why));
    }
    Ok(newest)
}

/// `None` if the log is empty, or its newest batch awaits repair.
async fn newest_header(log: Reader) -> Option<Header> {
    spawn_blocking(move || log.header(*log.heights()?.end()).ok()?).await.ok()?
}

/// It proves itself, so it may come from a block that is not final. `known` saves reading it again. It
/// never takes the follower's copy, whose certificate may be false.
async fn last_posted(
    node: &Ethereum,
    (log, follower): (&Reader, &Follower),
    known: &mut Option<CertifiedHeader>,
    start: &mut Start,
) -> Result<LastPosted, Error> {
    let latest = node.latest().await?;
    let is_current = start.is_before(
        latest,
        Instant::now(),
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    );
    let tip = node.call(latest, Settlement::postedCall).await?;
    if tip.height == 0 || known.as_ref().is_some_and(|it| it.header.digest().0 == tip.digest.0) {
        return Ok(LastPosted { header: known.clone(), is_current, clock_ms: None });
    }
    let blocks = (tip.postedInBlock, tip.postedInBlock);
    let event = node.events::<Settlement::Posted>(tip.height, blocks).await;
    let header = match event.and_then(|mut events| events.pop().ok_or_else(lost_event)) {
        Ok(event) => {
            known.insert(Codec::from_bytes(event.certified.0).map_err(false_answer)?).clone()
        }
        // After a long outage, the node may have dropped the event.
        Err(error) => {
            let (log, height) = (log.clone(), Height(tip.height));
            let if_posted = |found: Option<Arc<CertifiedHeader>>| {
                found.filter(|it| it.header.digest().0 == tip.digest.0).map(Arc::unwrap_or_clone)
            };
            let own = spawn_blocking(move || log.certified_header(height).ok()?).await;
            match if_posted(own.ok().flatten()) {
                Some(own) => known.insert(own).clone(),
                None => if_posted(follower.header(height).await).ok_or(error)?,
            }
        }
    };
    Ok(LastPosted { header: Some(header), is_current, clock_ms: None })
}

/// When the monitor started. Only a block that was made later shows that the node has every earlier
/// post, and is not itself on an old disk.
struct Start {
    at: Instant,
    /// The newest block that the node has shown, and when it appeared unless it was the first.
    newest: Option<(Block, Option<Instant>)>,
}

impl Start {
    /// By a slow clock, an old block can seem to be made after the start. So the node must also get
    /// its blocks at the pace of the chain, which one that stands still or is syncing does not.
    fn is_before(&mut self, block: Block, now: Instant, wall_time: Duration) -> bool {
        let (last, appeared) = *self.newest.get_or_insert((block, None));
        if block.number <= last.number {
            return false;
        }
        self.newest = Some((block, Some(now)));
        let [last_made, made] = [last, block].map(|it| Duration::from_secs(it.unix_seconds));
        // Counted back, so that it follows a clock that is corrected meanwhile.
        let started = wall_time.saturating_sub(now - self.at);
        appeared.is_some_and(|at| made.saturating_sub(last_made) <= now - at + JITTER)
            && started < made
            && made <= wall_time + MAX_AHEAD
    }
}

/// Logs a lasting failure of a repeated step once, and its end.
#[derive(Default)]
pub struct Trouble {
    since: Option<Instant>,
    logged: Option<Error>,
}

impl Trouble {
    pub fn note<T>(&mut self, doing: &str, outcome: Result<T, Error>) -> Option<T> {
        let Err(error) = outcome else {
            if std::mem::take(self).logged.is_some() {
                tracing::info!("can {doing} again");
            }
            return outcome.ok();
        };
        let is_new = self.logged.as_ref().map(discriminant) != Some(discriminant(&error));
        let is_notable = matches!(error, Error::Mismatch(_))
            || self.since.get_or_insert_with(Instant::now).elapsed() >= NOTABLE_FAILURE;
        if is_new && is_notable {
            tracing::warn!(%error, "cannot {doing}");
            self.logged = Some(error);
        } else {
            tracing::debug!(%error, "cannot {doing}");
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Block `n` is made at `12 * n` seconds. A member starts when its clock shows `clock_seconds`, and
    /// sees one of these blocks every `gap_seconds`.
    fn is_informed_by(numbers: &[u64], clock_seconds: u64, gap_seconds: u64) -> bool {
        let (at, hash) = (Instant::now(), Default::default());
        let mut start = Start { at, newest: None };
        (0..).zip(numbers).any(|(nth, &number)| {
            let block = Block { hash, number, unix_seconds: 12 * number, base_fee_wei: 0 };
            let passed = Duration::from_secs(nth * gap_seconds);
            start.is_before(block, at + passed, Duration::from_secs(clock_seconds) + passed)
        })
    }

    #[test]
    fn a_node_is_current_once_it_has_shown_two_new_blocks_on_time() {
        assert!(is_informed_by(&[100, 101, 102], 1_202, 12));
        assert!(!is_informed_by(&[100, 101, 102], 1_302, 12));
    }

    #[test]
    fn a_slow_clock_does_not_make_a_node_that_stands_still_current() {
        assert!((0..1_300).all(|clock_seconds| !is_informed_by(&[100; 9], clock_seconds, 12)));
    }

    #[test]
    fn a_slow_clock_does_not_make_a_node_that_is_syncing_current() {
        for (step, gap_seconds) in [(1, 1), (1, 8), (10, 1)] {
            let numbers = Vec::from_iter((100..200).step_by(step));
            let is_informed = |clock_seconds| is_informed_by(&numbers, clock_seconds, gap_seconds);
            assert!(!(0..2_400).any(is_informed), "an old block has informed it");
        }
        assert!(!is_informed_by(&[100, 101, 102], 0, 12), "an old block has informed it");
    }
}
