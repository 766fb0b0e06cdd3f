//! Open-loop load: every row is sent when it is due, whatever became of those before it.
//!
//! Three stages run side by side. The `signer` works ahead of the clock, the `pacer` hands rows to
//! the SDK as they fall due, and the `recorder` writes how each ended to the history. Each of the
//! trace's clients has its own signer, pacer and SDK instances, so that a client that floods cannot
//! delay another inside the load generator.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

mod accounts;
mod pacer;
mod recorder;
mod signer;
mod trace;
mod traffic;

use std::{
    fmt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use futures::future::{join_all, try_join_all};
use larkspur_api::token::{Claims, Issuer};
use larkspur_client::{Certificates, Client, Token};
use larkspur_proof::Committee;
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use tokio_util::sync::CancellationToken;
pub use trace::{Kind, MAX_CLIENTS, Trace};
pub use traffic::{Burst, Traffic};

use self::{
    accounts::Accounts,
    pacer::{Dispatcher, Pacer},
    recorder::Recorder,
    signer::{Ahead, Signer},
};
use crate::{Error, blocking, history::Run};

const LIFETIME: Duration = Duration::from_secs(60);
/// The least that a network must allow for [`lifetime`] to be that long.
pub(crate) const GREATEST_LIFETIME_MS: u32 = 2 * LIFETIME.as_millis() as u32;
/// Just within what members allow, in case their clocks are behind.
const TOKEN_LIFETIME: Duration = Duration::from_secs(23 * 3_600);
/// The SDK ends every submission within its deadline. This long after that, a row is unanswered.
const GRACE: Duration = Duration::from_secs(15);
/// Beyond this many in flight from one share the pacer waits, which shows as lateness.
const MAX_IN_FLIGHT: u32 = 1 << 22;
/// Messages to the recorder. At the bound the pacer waits too.
const RECORDER_QUEUE: usize = 1 << 14;

/// A part of a trace: the rows of one region's accounts, or one of several equal parts of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Account `a` is in region `a` modulo the number of regions.
    pub region: u32,
    /// Which of the region's parts, from 0.
    pub part: u32,
    /// How many parts the region has.
    pub parts: u32,
}

impl Share {
    /// All the rows of one region.
    pub fn all_of(region: u32) -> Self {
        Self { region, part: 0, parts: 1 }
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "part {}/{} of region {}", self.part, self.parts, self.region)
    }
}

/// What to play.
pub struct Options {
    /// The rows.
    pub trace: Trace,
    /// Fixes the accounts' keys and the payloads.
    pub seed: u64,
    /// How many regions there are.
    pub regions: u32,
    /// The shares to play. In each, every client has an SDK instance with these options.
    pub shares: Vec<(Share, larkspur_client::Options)>,
    /// Expiries are signed before the start is known, so they count from this.
    pub latest_start: SystemTime,
    /// The most memory for transactions that are signed and not yet due.
    pub ahead_mib: usize,
    /// Signs a token for each of the trace's clients. Without it, they are all anonymous.
    pub issuer: Option<Issuer>,
}

/// How many `submit` rows are sent and not yet answered. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct InFlight(Arc<AtomicU64>);

impl InFlight {
    /// The count now.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// A load that is being signed, and has not started.
pub struct Load {
    run: Run,
    shares: Vec<Share>,
    senders: Vec<Sender>,
    /// The longest of the clients' deadlines.
    deadline: Duration,
    in_flight: InFlight,
}

/// One of the trace's clients.
struct Sender {
    /// One for each share.
    instances: Vec<Client>,
    ahead: Ahead,
}

impl Load {
    /// Starts signing, and connects the clients.
    pub async fn prepare(committee: Arc<Committee>, options: Options) -> Result<Self, Error> {
        let Options { trace, seed, regions, shares, latest_start, ahead_mib, issuer } = options;
        let (shares, client_options): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
        if let Some(bad) = shares.iter().find(|it| it.region >= regions || it.part >= it.parts) {
            return Err(Error::Input(format!("there is no {bad}: both count from 0")));
        }
        let deadline = client_options.iter().map(|it| it.deadline).max().unwrap_or_default();
        let mut instances = Vec::new();
        for client in trace.clients.keys() {
            let claims = Claims::new(format!("client-{client}"), TOKEN_LIFETIME);
            let token =
                issuer.as_ref().map(|it| Token::new(it.issue(committee.network(), &claims)));
            instances.push(connect(&committee, &client_options, token)?);
        }
        // Round trips are measured before signing takes the cores.
        join_all(instances.iter().flatten().map(Client::ready)).await;

        let (fingerprint, start_unix_us) = (committee.fingerprint(), unix_us(latest_start));
        let run = Run { fingerprint, start_unix_us, duration_us: trace.duration_us, seed };
        if !run.has_duration_in_range() {
            return Err(Error::Input("a load lasts a day at most".into()));
        }
        let (mut senders, accounts) = (Vec::new(), Arc::new(Accounts::new(seed)));
        for (&client, instances) in trace.clients.keys().zip(instances) {
            let (committee, accounts, shares) =
                (committee.clone(), accounts.clone(), shares.clone());
            let signer = Signer { committee, accounts, run, regions, shares, client };
            senders.push(Sender { instances, ahead: signer.start(&trace, ahead_mib)? });
        }
        Ok(Self { run, shares, senders, deadline, in_flight: InFlight::default() })
    }

    /// Waits until everything is signed, or as much as may be held.
    pub async fn signed_ahead(&self) {
        for sender in &self.senders {
            sender.ahead.filled.cancelled().await;
        }
    }

    /// Follows the count while the load plays.
    pub fn in_flight(&self) -> InFlight {
        self.in_flight.clone()
    }

    /// Plays the rows from `start`, and returns when the history holds the end of every one.
    pub async fn play(self, start: SystemTime, history: &Path) -> Result<(), Error> {
        let Self { run, shares, senders, deadline, in_flight } = self;
        let run = Run { start_unix_us: unix_us(start), ..run };
        let start = instant_of(start);
        let recorder = Recorder::create(history, run, shares, start, in_flight.clone())?;
        let (events, incoming) = mpsc::channel(RECORDER_QUEUE);
        let recording = blocking(move || recorder.run(incoming));

        let (mut listeners, stop) = (JoinSet::new(), CancellationToken::new());
        let _stop_if_dropped = stop.clone().drop_guard();
        let pace = |Sender { instances, ahead }| {
            let dispatcher =
                |instance| Dispatcher::open(instance, deadline, &events, &mut listeners);
            let dispatchers = instances.into_iter().map(dispatcher).collect();
            let (events, in_flight, stop) = (events.clone(), in_flight.clone(), stop.clone());
            blocking(move || Pacer { start, dispatchers, events, in_flight, stop }.run(ahead))
        };
        try_join_all(senders.into_iter().map(pace)).await?;
        drop(events);

        // Whatever is still open when the listeners go is recorded as unanswered.
        let _ = timeout(deadline + GRACE, listeners.join_all()).await;
        recording.await
    }
}

/// One client's SDK instances. They share verified certificates with each other only.
fn connect(
    committee: &Arc<Committee>,
    shares: &[larkspur_client::Options],
    token: Option<Token>,
) -> Result<Vec<Client>, Error> {
    let certificates = Certificates::new(committee.clone());
    let instance = |options: &larkspur_client::Options| {
        let options = larkspur_client::Options {
            certificates: Some(certificates.clone()),
            max_in_flight: MAX_IN_FLIGHT,
            send_invalid: true,
            token: token.clone(),
            ..options.clone()
        };
        Client::new(committee.clone(), options).map_err(|error| Error::Input(error.to_string()))
    };
    shares.iter().map(instance).collect()
}

/// How long after it is due a transaction expires. Half the network's limit leaves room for an
/// early start, and for clocks that differ.
pub(crate) fn lifetime(committee: &Committee) -> Duration {
    LIFETIME.min(Duration::from_millis(committee.parameters().max_lifetime_ms.into()) / 2)
}

/// Machines agree on a start by their wall clocks. From then on, a step in one changes nothing.
pub(crate) fn instant_of(time: SystemTime) -> Instant {
    match time.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now() - behind.duration(),
    }
}

fn unix_us(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
