//! What members and followers need from a base ledger. They use it only through these traits, and
//! the program that runs them chooses the [`Backend`].
//!
//! `docs/spec/ledger.md` numbers the rules that the comments cite.

pub mod fetch;
pub mod handover;
pub mod peers;
pub mod refetch;
pub mod stall;
mod whole;

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use futures::{future::BoxFuture, stream::BoxStream};
use larkspur_api::{ChannelError, Refusal};
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, FinalRound, Height, Inbox, MemberId, Round, SecretKey,
};
use larkspur_store::{Error as StoreError, Reader};
use tokio::sync::watch;

pub use self::whole::{Holders, WholeBatches, until_stored};

/// A kind of base ledger. It owns the files in which a node keeps what it has seen of the ledger.
pub trait Backend: Sync {
    /// Makes those files in `dir` for a member that has never run, and so has forgotten nothing.
    fn create(&self, dir: &Path, committee: &Committee);

    /// Records that the files in `dir` may be an old copy (G22b). Call it before [`Self::connect`].
    fn distrust(&self, dir: &Path, committee: &Committee) -> Result<(), StoreError>;

    /// Reads the node's files. It dials on first use, and again after a break. Call it inside the
    /// tokio runtime that is to drive the connections.
    fn connect(&self, node: Node<'_>) -> Result<Base, ChannelError>;
}

/// The member or follower that connects.
pub struct Node<'a> {
    /// The first committee of the log that it keeps.
    pub committee: &'a Arc<Committee>,
    /// Its data directory.
    pub dir: &'a Path,
    /// Where it reaches the ledger.
    pub url: &'a str,
    /// A member's number and identity key. A follower has none.
    pub member: Option<(MemberId, SecretKey)>,
    /// What limits its posts, where those could fill its uplink.
    pub budget: larkspur_api::budget::Budget,
}

/// A node's handles. They are separate, because a ledger need not store the batches that it settles.
#[derive(Clone)]
pub struct Base {
    /// The ledger.
    pub ledger: Arc<dyn BaseLedger>,
    /// Where to read the batches that peers have pruned.
    pub batches: Arc<dyn Batches>,
}

/// A base ledger. Every round that it returns is final, and has been verified.
pub trait BaseLedger: Send + Sync {
    /// Every round from `from` on, in order. It never ends: it retries after any failure.
    fn rounds(&self, from: Round) -> BoxStream<'static, Inbox>;

    /// Asks the ledger for its newest round, in one attempt.
    fn newest_round(&self) -> BoxFuture<'_, Result<Option<FinalRound>, Refusal>>;

    /// Whether whoever answers for the ledger shows its present state. Only one that is asked through
    /// a node of its own can be behind it.
    fn is_current(&self) -> BoxFuture<'_, Result<bool, Refusal>> {
        Box::pin(async { Ok(true) })
    }

    /// Keeps a verified round, and blocks until that is synced. If it fails, the member must not
    /// vote for a block that absorbs the round (G22a).
    fn keep(&self, round: FinalRound) -> Result<(), StoreError>;

    /// The newest round on this node's disk. It is known while the ledger is down too.
    fn kept_round(&self) -> Option<FinalRound>;

    /// [`Self::kept_round`], as soon as that differs from `known`.
    fn kept_round_other_than(&self, known: Option<FinalRound>)
    -> BoxFuture<'_, Option<FinalRound>>;

    /// Compares the ledger with the node's log, keeps its newest round, and reports what it finds.
    /// It outlasts any failure of the ledger.
    fn run_monitor(&self, monitor: Monitor) -> BoxFuture<'static, Infallible>;

    /// Takes the next epoch's committee, with the node's number and identity key in it. The monitor and
    /// the poster are then started again. A ledger that does not know members by their keys needs neither.
    fn add_epoch(&self, _committee: Arc<Committee>, _member: Option<(MemberId, SecretKey)>) {}

    /// Takes the newest committee that the node knows, which says what keys the ledger has retired.
    fn note_newest(&self, _committee: Arc<Committee>) {}

    /// Does this role's part in getting `log` settled. It outlasts any failure of the ledger.
    fn run_poster(&self, log: WholeBatches, role: Role) -> BoxFuture<'static, Infallible>;

    /// Whoever serves [`Base::batches`], if it also gives certified batches that are not posted yet. It
    /// may have the last copy of those.
    fn certified_batches(&self) -> Option<Arc<dyn Batches>> {
        None
    }

    /// Metrics that only this kind of ledger has.
    fn gauges(&self) -> Vec<Gauge> {
        Vec::new()
    }
}

/// A store of batches outside the committee.
pub trait Batches: Send + Sync {
    /// Up to `count` consecutive batches from `from` on. Their data is checked against their headers.
    /// **Their certificates are not checked**: the caller does that, whoever brings a batch.
    fn read(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Refusal>>;
}

/// What [`BaseLedger::run_monitor`] is given.
pub struct Monitor {
    /// The node's own log.
    pub log: Reader,
    /// The URLs of members or followers, which may be asked for a round that the ledger does not supply.
    pub peers: Vec<String>,
    /// The least time between an answer of the ledger and the next call.
    pub pause: Duration,
    /// Is sent each change in the finding.
    pub finding: watch::Sender<Finding>,
    /// Is sent the last posted header with every answer of the ledger (R5).
    pub posted: watch::Sender<LastPosted>,
}

/// How far the ledger says that the log is posted.
#[derive(Clone, Debug, Default)]
pub struct LastPosted {
    /// It is not verified. `None` if nothing is posted.
    pub header: Option<CertifiedHeader>,
    /// False while the ledger may lack some of what was posted before the monitor started (R19).
    pub is_current: bool,
    /// The Unix time by the ledger's clock, if it tells that (T5).
    pub clock_ms: Option<u64>,
}

/// Between a member's calls. It bounds the syncs that anyone can cause by forcing transactions.
pub const MEMBER_PAUSE: Duration = Duration::from_millis(25);

/// What a node last found of the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Finding {
    /// Whether the last call was answered.
    pub is_reached: bool,
    /// The ledger that last answered can never settle this log (G22d).
    pub is_mismatched: bool,
}

/// Who is posting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A member, which takes turns with the others.
    Member(MemberId),
    /// Anyone else, who takes over only when no member does.
    NonMember,
}

/// One metric, without its process's prefix.
pub struct Gauge {
    /// Its name.
    pub name: &'static str,
    /// What it means.
    pub help: &'static str,
    /// Its value now.
    pub value: u64,
}
