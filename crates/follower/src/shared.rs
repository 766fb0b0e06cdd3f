//! The state that a follower's tasks share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64},
    },
};

use larkspur_api::{server::Feeds, uptime::Uptime};
use larkspur_archive::{Archive, PruningGate};
use larkspur_base::{Backend, Base, BaseLedger, Batches, Node, fetch::Fetcher};
use larkspur_client::{Certificates, Client, Source};
use larkspur_logserver::log::Log;
use larkspur_proof::{Claim, Committees, FinalRound, Header};
use larkspur_store::{Ids, Reader};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::{
    alarms::Alarms,
    archiving::Archiving,
    config::{Config, Upstream},
    epochs::Sources,
    error::Error,
    held::{Held, MAX_HELD},
    senders::{Keeper, PageReaders},
};

pub struct Shared {
    pub config: Config,
    pub client: Client,
    /// The client's.
    pub certificates: Certificates,
    pub ledger: Arc<dyn BaseLedger>,
    pub batches: Arc<dyn Batches>,
    pub fetcher: Fetcher,
    /// The ledger keeps every settled header, and so stands in for what has been pruned here.
    pub archive: Source,
    pub sources: RwLock<Arc<Sources>>,
    /// The directory has the closing proofs that lead to this epoch.
    pub saved_epoch: Mutex<u64>,
    /// The log on disk.
    pub reader: Reader,
    /// The log that readers see, which may be a sync ahead of the disk.
    pub log: Arc<Log>,
    pub feeds: Feeds,
    pub senders: Keeper,
    pub page_readers: PageReaders,
    /// The newest header on disk, or the genesis.
    pub tip: watch::Sender<Header>,
    pub started: Uptime,
    /// When the last batch was published.
    pub published_at: Mutex<Option<Uptime>>,
    /// Whether the next batch waits for the repair of an earlier one.
    pub is_held_up: AtomicBool,
    /// Whether the next write of the log waits for room on the disk.
    pub lacks_room: AtomicBool,
    /// Ids that expire before this may be in batches from before the oldest one here.
    pub unseen_ids_before_ms: OnceLock<u64>,
    pub final_round: RwLock<Option<FinalRound>>,
    /// The rounds that it keeps to serve the settled log, if it does that.
    pub own_rounds: OnceLock<Archive>,
    pub archiving: Option<Arc<Archiving>>,
    pub pruning: PruningGate,
    pub alarms: Alarms,
    pub held: Held,
    /// The newest header that each source has shown, by its index into [`Sources::urls`].
    pub shown: Mutex<BTreeMap<usize, Claim>>,
    /// The sources whose last answer came and verified, as indexes into [`Sources::urls`].
    pub answering: Mutex<BTreeSet<usize>>,
    /// The last round that the chain has absorbed and been checked against.
    pub checked_round: AtomicU64,
    /// When that round closed.
    pub checked_closed_ms: AtomicU64,
    /// The absorbed round that it is reading from the ledger, or 0.
    pub awaited_round: AtomicU64,
    /// What it has been waiting for without progress, and whom it has asked.
    pub stall: Mutex<Option<String>>,
}

impl Shared {
    pub fn new(
        mut config: Config,
        known: Committees,
        backend: &dyn Backend,
        reader: Reader,
        ids: Ids,
        tip: Header,
    ) -> Result<Self, Error> {
        if let (Some(own), Some(other)) = (&mut config.archive, &mut config.read_archive) {
            let shared = Archive::sharing_headers(&[own.clone(), other.clone()]);
            (*own, *other) = (shared[0].clone(), shared[1].clone());
        }
        let (committee, data) = (&config.committee, &config.data);
        let (newest, certificates) = (known.newest().clone(), Certificates::new(known.clone()));
        let mut options = larkspur_client::Options {
            certificates: Some(certificates.clone()),
            ..Default::default()
        };
        options.ethereum.clone_from(&config.ethereum);
        if let Upstream::Servers(urls) = &config.upstream {
            options.follower_urls.clone_from(urls);
        }
        let node = Node {
            committee,
            dir: data,
            url: &committee.file().ledger.url,
            member: None,
            budget: Default::default(),
        };
        let Base { ledger, batches } = backend.connect(node)?;
        ledger.note_newest(newest.clone());
        Ok(Self {
            pruning: PruningGate::new([reader.clone()]),
            client: Client::new(committee.clone(), options)?,
            certificates,
            ledger,
            batches,
            fetcher: Fetcher::default(),
            archive: Source::ledger(committee)?,
            sources: RwLock::new(Arc::new(Sources::new(&config.upstream, &newest))),
            saved_epoch: Mutex::new(newest.epoch()),
            log: Arc::new(Log::new(reader.clone(), ids).map_err(Error::Read)?),
            reader,
            feeds: Feeds::new(config.max_feeds),
            senders: Keeper::default(),
            page_readers: PageReaders::default(),
            tip: watch::Sender::new(tip),
            started: Uptime::now(),
            published_at: Mutex::default(),
            is_held_up: AtomicBool::default(),
            lacks_room: AtomicBool::default(),
            unseen_ids_before_ms: OnceLock::new(),
            final_round: RwLock::default(),
            own_rounds: OnceLock::new(),
            archiving: config.archive.clone().map(|it| Arc::new(Archiving::new(it))),
            alarms: Alarms::open(data.join("alarms"))?,
            held: Held::open(data.join("held"), &known, MAX_HELD)?,
            shown: Mutex::default(),
            answering: Mutex::default(),
            checked_round: AtomicU64::default(),
            checked_closed_ms: AtomicU64::default(),
            awaited_round: AtomicU64::default(),
            stall: Mutex::default(),
            config,
        })
    }

    /// Keeps a verified round, if it is the newest so far.
    pub fn note_round(&self, round: &FinalRound) {
        let mut known = self.final_round.write();
        if known.as_ref().is_none_or(|known| known.header.round < round.header.round) {
            *known = Some(round.clone());
        }
    }

    /// The log time from which batches and their ids are kept, with `newest` at the tip.
    pub fn retained_from_ms(&self, newest: &Header) -> u64 {
        let retention_ms = self.config.retention.and_then(|it| it.as_millis().try_into().ok());
        newest.log_time_ms.saturating_sub(retention_ms.unwrap_or(u64::MAX))
    }

    /// Runs work that reads or writes the disk where it holds up no other task.
    pub async fn off_thread<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let shared = self.clone();
        tokio::task::spawn_blocking(move || work(&shared)).await?
    }

    /// Waits until the newest header on disk is `far_enough`.
    pub async fn tip_when(&self, far_enough: impl FnMut(&Header) -> bool) {
        // It fails only without a sender, and `self` has that.
        _ = self.tip.subscribe().wait_for(far_enough).await;
    }
}
