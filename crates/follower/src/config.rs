//! How a follower is set up.

use std::{path::PathBuf, sync::Arc, time::Duration};

use larkspur_api::server;
use larkspur_archive::Archive;
use larkspur_proof::Committee;

/// How a follower is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whose log it follows. Everything is verified against this.
    pub committee: Arc<Committee>,
    /// Its directory, made if missing.
    pub data: PathBuf,
    /// Whether it also acts as a watcher.
    pub role: Role,
    /// Where it reads the log.
    pub upstream: Upstream,
    /// Where an empty directory begins.
    pub begin: Begin,
    /// How long to keep batches, or `None` to keep all. Those that are not settled are kept regardless.
    pub retention: Option<Duration>,
    /// With less free disk than this, its log waits. Below twice this, its retention yields.
    pub min_free_disk_bytes: u64,
    /// Where it writes the whole log. It then prunes only what it has read back from there.
    pub archive: Option<Archive>,
    /// An archive that it reads before its upstream, and again whenever that has nothing for it.
    /// Its batches need not be settled, so leave this out with [`Upstream::Ledger`].
    pub read_archive: Option<Archive>,
    /// On a network that settles on Ethereum, the node that it trusts. Its backend must be the same.
    pub ethereum: Option<Arc<dyn larkspur_client::EthereumNode>>,
    /// How often it asks each source, and the ledger, for its newest header.
    pub poll_interval: Duration,
    /// The most feeds that it serves at once.
    pub max_feeds: usize,
    /// The limits on its clients' connections, and its TLS certificate.
    pub server: server::Options,
}

impl Config {
    /// The default for [`Self::max_feeds`].
    pub const MAX_FEEDS: usize = 4_096;

    /// The default for [`Self::min_free_disk_bytes`], in MiB. It is kept for the indexes and the rounds.
    pub const MIN_FREE_DISK_MIB: u32 = 128;

    /// A watcher's default for [`Self::retention`].
    pub const WATCHER_RETENTION: Duration = Duration::from_secs(3_600);

    /// A follower of the members, from the first batch, that keeps the whole log.
    pub fn new(committee: Arc<Committee>, data: PathBuf) -> Self {
        Self {
            committee,
            data,
            role: Role::Follower,
            upstream: Upstream::Members,
            begin: Begin::First,
            retention: None,
            min_free_disk_bytes: u64::from(Self::MIN_FREE_DISK_MIB) << 20,
            archive: None,
            read_archive: None,
            ethereum: None,
            poll_interval: Duration::from_secs(1),
            max_feeds: Self::MAX_FEEDS,
            server: server::Options::default(),
        }
    }

    /// A watcher needs only what may still have to be posted, so it begins at the settled head,
    /// and prunes.
    pub fn watcher(committee: Arc<Committee>, data: PathBuf) -> Self {
        let retention = Some(Self::WATCHER_RETENTION);
        Self { role: Role::Watcher, begin: Begin::Settled, retention, ..Self::new(committee, data) }
    }
}

/// What a follower is run for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It only reads.
    Follower,
    /// It also posts certified batches to the ledger when no member does.
    Watcher,
}

impl Role {
    /// Its name in the status and in the names of metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Follower => "follower",
            Self::Watcher => "watcher",
        }
    }
}

/// Where a follower reads the log. The ledger supplies whatever the others have pruned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Upstream {
    /// Any member of the committee.
    Members,
    /// Any of these followers or members. There must be at least one.
    Servers(Vec<String>),
    /// The ledger alone, so that the follower holds only what is settled.
    Ledger,
}

/// Where the log begins in an empty directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Begin {
    /// At height 1.
    First,
    /// At the last batch that the ledger has settled.
    Settled,
}
