//! Compares the contract with a member's log (U3), and shows the member the last posted header (R5).

use std::{
    convert::Infallible,
    mem::discriminant,
    time::{Duration, SystemTime},
};

use larkspur_base::{Finding, LastPosted, Monitor};
use larkspur_proof::{CertifiedHeader, FinalRound, Header, Round, RoundHeader, codec::Codec};
use larkspur_store::Reader;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    Error, Ethereum,
    contract::Settlement,
    rounds::{false_answer, lost_event},
};

/// A failure that ends sooner, such as a node's restart or a lost race, is not worth a warning.
const NOTABLE_FAILURE: Duration = Duration::from_secs(5);

pub async fn run(
    node: Ethereum,
    monitor: Monitor,
    kept: watch::Sender<Option<FinalRound>>,
) -> Infallible {
    let (mut comparing, mut reading) = (Trouble::default(), Trouble::default());
    let started = Instant::now();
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
            let known = monitor.posted.borrow().header.clone();
            if let Some(posted) =
                reading.note("read the last post", last_posted(&node, known, started).await)
            {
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

/// It proves itself, so it may come from a block that is not final. Only a block that was made after the
/// monitor `started` shows that the node has every earlier post, and is not itself on an old disk.
async fn last_posted(
    node: &Ethereum,
    known: Option<CertifiedHeader>,
    started: Instant,
) -> Result<LastPosted, Error> {
    let latest = node.latest().await?;
    // Counted back, so that it follows a clock that is corrected meanwhile.
    let started =
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(started.elapsed());
    let is_current = latest.unix_seconds > started.as_secs();
    let tip = node.call(latest, Settlement::postedCall).await?;
    if tip.height == 0 || known.as_ref().is_some_and(|it| it.header.digest().0 == tip.digest.0) {
        return Ok(LastPosted { header: known, is_current });
    }
    let blocks = (tip.postedInBlock, tip.postedInBlock);
    let event = node.events::<Settlement::Posted>(tip.height, blocks).await?.pop();
    let header =
        Codec::from_bytes(event.ok_or_else(lost_event)?.certified.0).map_err(false_answer)?;
    Ok(LastPosted { header: Some(header), is_current })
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
