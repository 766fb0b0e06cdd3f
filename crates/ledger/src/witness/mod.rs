//! Members and followers as witnesses of the ledger (G22a). Each keeps the newest round and receipt
//! on its disk, and shows them to the ledger, which so learns that its directory is an old copy. Members
//! also keep a backup, from which that copy catches up (G22e, G22f).

mod backup;
mod challenge;
mod disowning;
mod memory;

use std::{cmp::Ordering, collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use larkspur_api::{Code, Refusal, member_client, v1};
use larkspur_base::LastPosted;
pub use larkspur_base::{Finding, MEMBER_PAUSE};
use larkspur_proof::{CertifiedHeader, Digest, FinalRound, Header, Height, Round};
use larkspur_store::Reader;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

pub(crate) use self::disowning::Disowning;
pub(crate) use self::{
    challenge::Caller,
    memory::{Kept, Seen, optional},
};
pub use self::{challenge::Challenge, memory::Memory};
use crate::{
    StandIn,
    draft::{Draft, StartNumber},
    excerpt::Excerpt,
    stand_in::{Witnessed, off_thread},
};

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A shorter outage of the ledger, such as its restart, is not logged.
const NOTABLE_OUTAGE: Duration = Duration::from_secs(5);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// A member or follower, as a witness.
pub struct Witness {
    /// The ledger, with this witness's [`Memory`].
    pub ledger: StandIn,
    /// Its own log.
    pub log: Reader,
    /// The URLs of members or followers, which it asks for a round that the ledger does not supply.
    pub peers: Vec<String>,
    /// How long it waits after each answer.
    pub pause: Duration,
    /// Where it reports.
    pub finding: watch::Sender<Finding>,
    /// Is sent the last posted header, unverified, with every answer of the ledger (R5).
    pub posted: watch::Sender<LastPosted>,
}

impl Witness {
    /// Runs until it is dropped, and outlasts any failure of the ledger.
    pub async fn run(self) -> Infallible {
        tokio::select! {
            never = self.call_ledger() => never,
            never = self.ask_peers() => never,
            never = self.follow_epoch() => never,
        }
    }

    /// A ledger that was not reached may come back as an old copy, with an earlier committee.
    async fn follow_epoch(&self) -> Infallible {
        let (mut finding, mut is_sure) = (self.finding.subscribe(), false);
        loop {
            let (newest, found) =
                (self.ledger.committee().epoch(), self.ledger.seats().ledger_epoch);
            is_sure &= finding.has_changed().is_ok_and(|has_changed| !has_changed);
            is_sure &= finding.borrow_and_update().is_reached && found == newest;
            is_sure = is_sure || self.ledger.find_epoch().await.is_ok();
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn call_ledger(&self) -> Infallible {
        let (mut fetched, mut offer) = (None, Excerpt::default());
        let (mut failing_since, mut has_warned) = (None, false);
        loop {
            let before = *self.finding.borrow();
            let now = match self.exchange(before.is_reached, &mut fetched, &mut offer).await {
                Ok(matches) => {
                    if has_warned {
                        tracing::info!("the ledger answers again");
                    }
                    (failing_since, has_warned) = (None, false);
                    Finding { is_reached: true, is_mismatched: !matches }
                }
                Err(refusal) => {
                    let outage = failing_since.get_or_insert_with(Instant::now).elapsed();
                    if outage >= NOTABLE_OUTAGE && !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%refusal, "cannot reach the ledger");
                    } else {
                        tracing::debug!(%refusal, "cannot reach the ledger");
                    }
                    // Another directory may answer next.
                    fetched = None;
                    self.ledger.forget_sent();
                    Finding { is_reached: false, ..before }
                }
            };
            if now.is_mismatched && !before.is_mismatched {
                tracing::error!("the ledger contradicts this log, so it cannot settle");
            }
            self.finding.send_if_modified(|finding| std::mem::replace(finding, now) != now);
            let is_well = now.is_reached && !now.is_mismatched;
            sleep(if is_well || !offer.is_empty() { self.pause } else { RETRY_PAUSE }).await;
        }
    }

    /// Shows what it has, and keeps the answer if the ledger matches the log. Says whether it does.
    /// A ledger that is catching up counts as down, and is sent the new `offer` with the next call.
    async fn exchange(
        &self,
        wait: bool,
        fetched: &mut Option<(Round, Digest)>,
        offer: &mut Excerpt,
    ) -> Result<bool, Refusal> {
        // Read before the call, so that any round that it has absorbed is older than the answer.
        let newest = self.newest_header().await;
        let last_posted = self.posted.borrow().header.clone().filter(|_| wait);
        let answer = self
            .ledger
            .witness(newest.as_deref(), &std::mem::take(offer), wait, last_posted)
            .await?;
        let Witnessed { newest: answer, draft, start_number, disowned, posted, excerpt, clock_ms } =
            answer.map_err(|wanted| {
                *offer = self.ledger.memory().backup().excerpt(wanted);
                Code::CatchingUp
            })?;
        let matches = match &newest {
            Some(newest) => self.matches(answer.round.as_ref(), &newest.header, fetched).await?,
            None => true,
        };
        // Until its wait after a start is over, the ledger may yet turn out to be an old copy (R19).
        let is_current = matches && answer.is_complete;
        self.posted.send_replace(LastPosted { header: posted.clone(), is_current, clock_ms });
        // Anyone can give an answer that is only behind, so that erases nothing which the log lacks.
        let absorbed = newest.as_ref().map_or(Round(0), |it| it.header.round());
        let (is_behind, kept) = (answer.number() < absorbed, self.ledger.memory().kept());
        if is_behind && kept.end().round > absorbed {
            return Ok(false);
        }
        // The backup first: a draft is released once members show it, and they must hold its transactions.
        let memory = self.ledger.memory().clone();
        off_thread(move || {
            if matches && !disowned {
                memory.backup().add(excerpt)
            } else if !is_behind {
                memory.backup().clear()
            }
            Ok(())
        })
        .await?;
        let change = move |kept: Kept| {
            let (seen, draft) = match (matches, disowned) {
                (true, false) => {
                    let seen = kept.seen.merge(answer);
                    // A member whose token is refused gets no draft, and may have been counted for its last.
                    let unreleased = kept.draft.filter(|it| it.end > seen.next_slot());
                    let is_replay = |it: &Draft| {
                        unreleased
                            .as_ref()
                            .is_some_and(|last| it.end < last.end || it.rank < last.rank)
                    };
                    (seen, draft.filter(|it| !is_replay(it)).or(unreleased))
                }
                (true, true) => (answer, draft),
                // What this ledger has signed must not be shown to the true one (G22c).
                (false, _) => {
                    let is_true = |round: &FinalRound| {
                        newest
                            .as_ref()
                            .is_some_and(|it| agrees_with(round, &it.header) == Some(true))
                    };
                    (Seen { round: kept.seen.round.filter(is_true), ..Seen::default() }, None)
                }
            };
            Kept { seen, draft, start_number: StartNumber::higher(kept.start_number, start_number) }
        };
        self.update(change).await?;
        Ok(matches && !self.is_rival(posted).await?)
    }

    /// Mismatch (G22d): whether the log has another header at the height of this posted one.
    async fn is_rival(&self, posted: Option<CertifiedHeader>) -> Result<bool, Refusal> {
        let Some(posted) = posted else { return Ok(false) };
        let log = self.log.clone();
        let committee = self.ledger.seats().nearest(posted.header.epoch).committee;
        off_thread(move || {
            let own = log.certified_header(posted.header.height).ok().flatten();
            Ok(own.is_some_and(|own| own.header != posted.header)
                && posted.verify(&committee).is_ok())
        })
        .await
    }

    /// Mismatch (G22d): whether a ledger whose newest round is `last` can settle `header`.
    async fn matches(
        &self,
        last: Option<&FinalRound>,
        header: &Header,
        fetched: &mut Option<(Round, Digest)>,
    ) -> Result<bool, Refusal> {
        let absorbed = header.round();
        let Some(last) = last else { return Ok(absorbed == Round(0)) };
        if last.header.round < absorbed || last.header.rules_out(header) {
            return Ok(false);
        }
        if let Some(matches) = agrees_with(last, header).or((absorbed == Round(0)).then_some(true))
        {
            return Ok(matches);
        }
        if self.ledger.has_sent(&header.inbox) {
            return Ok(true);
        }
        if fetched.is_none_or(|(round, _)| round != absorbed) {
            *fetched = Some((absorbed, self.ledger.round(absorbed).await?.header.digest()));
        }
        Ok(*fetched == Some((absorbed, header.inbox)))
    }

    /// Batches that were fetched bring no signed round. Without one the log could not be shown to
    /// the ledger, nor served to readers while the ledger is down.
    async fn ask_peers(&self) -> Infallible {
        let (mut peers, mut offers) = (self.peers.iter().cycle(), BTreeMap::new());
        loop {
            sleep(RETRY_PAUSE).await;
            let absorbed = self.log.newest_position().unwrap_or_default().round;
            if self.ledger.memory().seen().number() >= absorbed {
                offers.clear();
            } else if let Some(peer) = peers.next()
                && let Ok(Err(refusal)) =
                    timeout(PEER_TIMEOUT, self.ask_peer(peer, &mut offers)).await
            {
                tracing::debug!(peer, %refusal, "cannot get a round from a peer");
            }
        }
    }

    /// A peer offers only its newest round, which may be too far ahead of the log to be compared with
    /// it, and so may be of an abandoned copy (G22c). It is kept once it is among the `offers` of f+1
    /// peers, as an honest witness then shows it anyway. A follower with fewer sources needs them all.
    async fn ask_peer<'a>(
        &self,
        url: &'a str,
        offers: &mut BTreeMap<&'a str, Digest>,
    ) -> Result<(), Refusal> {
        let mut peer = member_client(url).map_err(|_| Code::Unreachable)?;
        let status = peer.status(v1::StatusRequest::default()).await?.into_inner();
        let round = optional::<FinalRound>(status.final_round)?.ok_or(Code::NotFound)?;
        round.signed_by(&self.ledger.verifier()).require_present()?;
        let newest = self.newest_header().await.ok_or(Code::NotFound)?;
        let digest = round.header.digest();
        offers.insert(url, digest);
        let enough = self.peers.len().min(self.ledger.committee().max_faulty() + 1);
        let is_vouched_for = offers.values().filter(|&it| *it == digest).count() >= enough
            && round.header.round > newest.header.round()
            && !round.header.rules_out(&newest.header);
        if !agrees_with(&round, &newest.header).unwrap_or(is_vouched_for) {
            return Err(Refusal::new(Code::NotFound, "its round is not the one of this log"));
        }
        let memory = self.ledger.memory().clone();
        off_thread(move || Ok(memory.keep_round(round).map_err(|_| Code::Internal)?)).await
    }

    async fn update(
        &self,
        change: impl FnOnce(Kept) -> Kept + Send + 'static,
    ) -> Result<(), Refusal> {
        let memory = self.ledger.memory().clone();
        off_thread(move || {
            // After a failure it shows what it showed before, and so is told the same again.
            _ = memory.update(change);
            Ok(())
        })
        .await
    }

    /// `None` if the log is empty, or its newest batch awaits repair.
    async fn newest_header(&self) -> Option<Arc<CertifiedHeader>> {
        let log = self.log.clone();
        let newest = log.heights().map_or(Height(0), |heights| *heights.end());
        off_thread(move || Ok(log.certified_header(newest).ok().flatten())).await.ok()?
    }
}

/// Whether `round` is the one that opened the segment of `header`, or its child. `None` if its
/// number is neither, so that it cannot tell.
fn agrees_with(round: &FinalRound, header: &Header) -> Option<bool> {
    let round = &round.header;
    match round.round.cmp(&header.round()) {
        Ordering::Equal => Some(round.digest() == header.inbox),
        _ if round.round == header.round().next() => Some(round.parent == header.inbox),
        _ => None,
    }
}
