//! Keeping up with changes of committee.
//!
//! A server that shows an unknown epoch or committee is itself asked for the closing proofs, so a
//! false claim costs only its author. The ledger is asked unprompted, as retired members may stay
//! silent about their successors, or be gone.

mod refresh;
mod schedule;

use std::{
    collections::BTreeSet,
    ptr,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{
    Channel, Code, MAX_CLOSINGS_BYTES, Refusal,
    v1::{self, epochs_client::EpochsClient},
};
use larkspur_proof::{
    ClosingProof, Committee, Committees, Digest, Error as Flaw, FinalRound, LedgerSignature,
};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::refresh::Freshness;
use self::schedule::Schedule;
use crate::{
    Client, Contradiction, Error, certificates::off_thread, error::answer, network::Network,
    roster::Server,
};

/// For one page of closing proofs.
const TIMEOUT: Duration = Duration::from_secs(3);
/// How long a new client waits for the ledger's closing proofs, before it relies on its pinned members.
const HEAD_START: Duration = Duration::from_secs(1);
/// Between two searches for a ledger that does not answer.
const SEARCH_PAUSE: Duration = Duration::from_secs(10);

/// The task that asks the ledger. It starts when the client first turns to a member.
#[derive(Default)]
pub(crate) struct LedgerWatch {
    task: OnceLock<AbortOnDropHandle<()>>,
    head_start_ends: OnceLock<Instant>,
    schedule: Schedule,
    /// When the members were last asked where the ledger is. It is locked while they are.
    searched: Mutex<Option<Instant>>,
    /// When a merchant's check must next ask for closing proofs. It is locked while one does.
    refresh_due: Arc<Mutex<refresh::Due>>,
}

impl Client {
    /// The pinned committee, and all that it has learnt since.
    pub fn committees(&self) -> Committees {
        self.network.certificates.committees()
    }

    /// As [`Committees::learn`], for a closing proof that came some other way, such as from an archive.
    pub async fn learn(&self, proof: ClosingProof) -> Result<bool, larkspur_proof::Error> {
        self.network.certificates.learn(proof).await
    }

    /// Asks the ledger and every member for closing proofs now, and returns all that is then known.
    /// It fails if none of them answers, or at [rival ones](Contradiction::RivalClosings).
    pub async fn refresh_committees(&self) -> Result<Committees, Error> {
        self.network.ask_everyone(|_| false).await.map(|_| self.committees())
    }

    /// Waits until the ledger has been asked for closing proofs, for a second at most. Until then, the
    /// client may not know that the pinned keys have been retired.
    pub async fn give_the_ledger_a_head_start(&self) {
        self.network.give_the_ledger_a_head_start().await;
    }

    /// Whether the ledger has retired the key that signed `round`. That key may have leaked, and can
    /// still sign any round that is dated before then, so the round proves nothing against a log (H16).
    pub fn is_by_retired_key(&self, round: &FinalRound) -> bool {
        round.signature.is_by_retired_key(&self.network.certificates.newest())
    }

    /// For a verified answer from the ledger's URL. The true ledger gives none under a retired key (H6),
    /// and a follower only until it has caught up, so that is no answer (H16).
    pub(crate) fn require_present_key(&self, signature: &LedgerSignature) -> Result<(), Error> {
        if signature.is_by_retired_key(&self.network.certificates.newest()) {
            let why = "the server's answer is signed by a key that the ledger has retired";
            return Err(Refusal::new(Code::CatchingUp, why).into());
        }
        Ok(())
    }

    /// Fetches the closing proofs that a proof of `epoch` needs. Once this has succeeded, a proof that
    /// still names an unknown epoch is false: a quorum has said that its own epoch is open. Until one
    /// of the two is so, it fails with [`Code::Unreachable`].
    pub async fn learn_epoch(&self, epoch: u64) -> Result<(), Error> {
        self.network.catch_up_from_anyone(epoch).await
    }
}

impl Network {
    /// Starts to ask the ledger for closing proofs: now, and then hourly.
    pub fn watch_ledger(self: &Arc<Self>) {
        self.ledger_watch.task.get_or_init(|| {
            let schedule = self.ledger_watch.schedule.clone();
            let watching = watch_ledger(Arc::downgrade(self), schedule, self.pinned.epoch());
            AbortOnDropHandle::new(self.runtime.spawn(watching))
        });
    }

    /// Has the ledger asked soon, because the members may all have moved.
    pub fn suspect_a_change(&self) {
        self.ledger_watch.schedule.ask_soon();
    }

    /// Whether the members' closing proofs lead away from `url`, where the ledger does not answer.
    pub async fn has_ledger_left(&self, url: &str) -> bool {
        if self.options.ledger_url.is_some() {
            return false;
        }
        let has_left = || self.roster().ledger_url != url;
        let mut searched = self.ledger_watch.searched.lock().await;
        if searched.is_none_or(|at| at.elapsed() >= SEARCH_PAUSE) {
            let roster = self.roster();
            let servers = Vec::from_iter(roster.servers().flat_map(Server::channel));
            let ask = |server| self.ask(server, roster.committee.epoch());
            let mut answers: FuturesUnordered<_> = servers.into_iter().map(ask).collect();
            while !has_left() && answers.next().await.is_some() {}
            *searched = Some(Instant::now());
        }
        has_left()
    }

    /// Waits until the ledger has answered once, or has failed to.
    pub async fn first_asking(&self) {
        self.ledger_watch.schedule.first_asking().await;
    }

    /// The pinned members may have retired, and their keys leaked. So nothing is asked of them until the
    /// ledger has first answered or failed, or a second has passed: a silent one must stop no payment.
    pub async fn give_the_ledger_a_head_start(self: &Arc<Self>) {
        self.watch_ledger();
        let ends = self.ledger_watch.head_start_ends.get_or_init(|| Instant::now() + HEAD_START);
        if Instant::now() < *ends {
            _ = timeout_at(*ends, self.first_asking()).await;
        }
    }

    /// Fails once two closing proofs for one epoch have stopped this client.
    pub fn check_running(&self) -> Result<(), Error> {
        let rivals = self.certificates.read(|known| known.rivals().cloned().map(Box::new));
        rivals.map_or(Ok(()), |evidence| Err(Contradiction::RivalClosings { evidence }.into()))
    }

    /// Asks whoever has shown a header of `epoch` for closing proofs, if that is not known yet.
    /// It fails if they do not come, as that says nothing of the header.
    pub async fn catch_up(&self, epoch: u64, source: Channel) -> Result<(), Error> {
        let newest = self.certificates.newest().epoch();
        if epoch <= newest {
            return Ok(());
        }
        self.unless_unanswered(epoch, self.ask(source, newest).await.map(drop))
    }

    /// The same for a header that the caller has brought.
    pub async fn catch_up_from_anyone(&self, epoch: u64) -> Result<(), Error> {
        if epoch <= self.certificates.newest().epoch() {
            return Ok(());
        }
        self.unless_unanswered(epoch, self.ask_a_quorum(|it| it.epoch() >= epoch).await)
    }

    /// Verifies what the ledger has signed. A signature carries only the latest successions, so its
    /// key may need closing proofs (H15). Without a quorum's word that there are none, it is not false.
    pub async fn with_ledger_keys<T: Send>(
        &self,
        verify: impl Fn(&Committees) -> Result<T, Flaw> + Sync,
    ) -> Result<T, Error> {
        let verify = || verify(&self.certificates.committees());
        let is_unknown = |it: &Result<T, Flaw>| matches!(it, Err(Flaw::UnknownLedgerKey));
        let first = verify();
        if !is_unknown(&first) {
            return Ok(first?);
        }
        match (self.ask_a_quorum(|_| !is_unknown(&verify())).await, verify()) {
            (Err(error), again) if is_unknown(&again) => {
                self.check_running()?;
                let why = format!("cannot get the closing proofs for the ledger's key ({error})");
                Err(Refusal::new(Code::Unreachable, why).into())
            }
            (_, again) => Ok(again?),
        }
    }

    /// [`Self::ask_everyone`], which fails unless a quorum has shown that its epoch is open.
    async fn ask_a_quorum(&self, is_enough: impl Fn(&Committee) -> bool) -> Result<(), Error> {
        let why = "too few members have answered to show that there are none";
        let is_newest_open = self.ask_everyone(is_enough).await?;
        is_newest_open.then_some(()).ok_or(Refusal::new(Code::Unreachable, why).into())
    }

    /// The server's own code is not passed on, as a caller would take it to be about its transaction.
    fn unless_unanswered(&self, epoch: u64, asked: Result<(), Error>) -> Result<(), Error> {
        match asked {
            Err(error)
                if epoch > self.certificates.newest().epoch() && self.check_running().is_ok() =>
            {
                let why = format!("cannot get the closing proofs for epoch {epoch} ({error})");
                Err(Refusal::new(Code::Unreachable, why).into())
            }
            _ => Ok(()),
        }
    }

    /// Whether a server that names this fingerprint runs with the pinned committee or a later one.
    pub async fn recognises(&self, fingerprint: &[u8], server: &Server) -> bool {
        let Ok(fingerprint) = fingerprint.try_into().map(Digest) else { return false };
        let is_known = || self.certificates.read(|known| known.has_fingerprint(&fingerprint));
        if !is_known()
            && let Ok(channel) = server.channel()
        {
            _ = self.ask(channel, self.certificates.newest().epoch()).await;
        }
        is_known()
    }

    /// Ends early once the newest committee is enough. Each server is asked from the pinned epoch on,
    /// since only that shows a rival of a closing proof that is already held.
    ///
    /// Says whether a quorum of the newest committee has answered, and so has not closed its epoch.
    pub async fn ask_everyone(
        &self,
        is_enough: impl Fn(&Committee) -> bool,
    ) -> Result<bool, Error> {
        let (pinned, mut outcome) = (self.pinned.epoch(), Err(Error::timed_out()));
        loop {
            let roster = self.roster();
            let ask = |is_member, server: &Server| {
                let asking = self.ask(server.channel().ok()?, pinned);
                Some(asking.map(move |answer| (is_member, answer)).boxed())
            };
            let is_member = |it: &Server| roster.members.iter().any(|member| ptr::eq(member, it));
            let servers = roster.servers().filter_map(|it| ask(is_member(it), it));
            let ledgers = (self.ledger_urls().into_iter())
                .map(|url| self.ask_ledger(url, pinned).map(|answer| (false, answer)).boxed());
            let mut answers: FuturesUnordered<_> = servers.chain(ledgers).collect();
            let mut members = 0;
            while !is_enough(&self.certificates.newest())
                && let Some((is_member, answer)) = answers.next().await
            {
                members += usize::from(is_member && answer.is_ok());
                outcome = outcome.or(answer);
            }
            self.check_running()?;
            // Members that have only now become known may know of their own successors.
            let newest = self.certificates.newest();
            if is_enough(&newest) || newest.epoch() == roster.committee.epoch() {
                return outcome.map(|_| members >= roster.committee.quorum());
            }
        }
    }

    /// Every address that the ledger has had, as a false closing proof may lead away from the true one.
    fn ledger_urls(&self) -> BTreeSet<String> {
        let given = self.options.ledger_url.as_ref();
        let url = |it: &Arc<Committee>| given.unwrap_or(&it.file().ledger.url).clone();
        self.certificates.read(|known| known.all().iter().map(url).collect())
    }

    /// Asks on a connection of its own, which is then closed: others need the ledger's for forcing.
    async fn ask_ledger(&self, url: String, after: u64) -> Result<u64, Error> {
        // For `https`, this reads the system's roots from disk.
        let ledger = off_thread(move || larkspur_api::channel(&url)).await;
        let ledger = ledger.map_err(|error| Refusal::new(Code::Unreachable, error.to_string()))?;
        self.ask(ledger, after).await
    }

    /// Learns all that `source` has from epoch `after` on, and returns the epoch that this leads to.
    async fn ask(&self, source: Channel, mut after: u64) -> Result<u64, Error> {
        let mut source =
            EpochsClient::new(source).max_decoding_message_size(2 * MAX_CLOSINGS_BYTES);
        loop {
            let page = match answer(TIMEOUT, source.closings(v1::ClosingsRequest { after })).await {
                // A release that does not serve them knows of no later epoch.
                Err(error) if error.code() == Some(Code::UnknownPath) => return Ok(after),
                page => ClosingProof::all_from_bytes(page?.closing_proofs)?,
            };
            if page.is_empty() {
                return Ok(after);
            }
            for proof in page {
                // Otherwise a server could have us check old proofs without end.
                if proof.header().epoch != after {
                    return Err(Error::UNRELATED_PROOF);
                }
                self.certificates.learn(proof).await?;
                after += 1;
            }
        }
    }
}

async fn watch_ledger(network: Weak<Network>, schedule: Schedule, pinned: u64) {
    let urls = || network.upgrade().map(|it| it.ledger_urls()).unwrap_or_default();
    let ask = |url, after| {
        let network = network.upgrade();
        async move { network?.ask_ledger(url, after).await.ok() }
    };
    schedule.run(pinned, urls, ask).await;
}
