//! A client's connection, and its shares of the server's connections, memory and threads.

use std::{
    collections::HashMap,
    fmt,
    net::SocketAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::poll;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
    task::spawn_blocking,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::{backlog::Backlog, in_own_task, task::dispatch};
use crate::{
    Code, Refusal,
    fair_share::{Lease, Marker, Party, Pool, time::Account},
};

/// The charge for a connection itself, with its first call. Those take about 64 KiB, in allocations of
/// fixed sizes. A client chooses the sizes of all else, and can make that take four times its charge in
/// partly empty pages. So this is a quarter, and connections take no more than buffers could.
pub(super) const CONNECTION_BYTES: usize = 16 << 10;
/// About what the libraries allocate for one call. The first is part of [`CONNECTION_BYTES`].
pub(super) const CALL_BYTES: usize = 32 << 10;
/// A lease changes in steps of this size, so that most charges do not take the pool's lock.
const LEASE_STEP_BYTES: usize = 4 << 10;
/// About as many new connections as can begin in one turn.
const PARTY_ARRIVALS: usize = 16;
/// The most threads that one party can keep busy, however many its class has.
pub const MAX_PARTY_THREADS: usize = 4;

/// How much a class of clients may use of a server, all together.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open connections.
    pub connections: usize,
    /// Memory for connections, requests being received or handled, and unread responses.
    pub buffered_bytes: usize,
    /// Threads for [`Connection::work`]. One party can keep at most half of them busy.
    pub threads: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { connections: 512, buffered_bytes: 256 << 20, threads: 2 }
    }
}

impl Limits {
    /// The defaults, with more memory if that many connections with one idle call each would fill it.
    pub fn for_connections(connections: usize) -> Self {
        let needed_bytes = connections.saturating_mul(CONNECTION_BYTES * 4 / 3);
        let buffered_bytes = Self::default().buffered_bytes.max(needed_bytes);
        Self { connections, buffered_bytes, ..Self::default() }
    }
}

/// The pools that enforce [`Limits`].
pub(super) struct Pools {
    pub(super) connections: Pool,
    pub(super) buffers: Pool,
    threads: Arc<Semaphore>,
    backlog: Arc<Backlog>,
    /// How many permits `threads` has, taken or not.
    thread_count: AtomicUsize,
    party_threads: usize,
    idle_gives_way: bool,
    shares: Mutex<HashMap<Party, Weak<Share>>>,
}

/// What all of one party's connections share.
pub(super) struct Share {
    pub(super) time: Account,
    /// One for each connection that has left the listener's thread, and has not had a turn yet.
    pub(super) arrivals: Arc<Semaphore>,
    threads: Arc<Semaphore>,
    backlog: Backlog,
}

/// The two ways in which a connection is ended.
#[derive(Clone, Default)]
pub(super) struct Endings {
    /// At once.
    pub(super) closed: CancellationToken,
    /// Once its calls in progress are answered, or after a few seconds.
    pub(super) dismissed: CancellationToken,
}

impl Pools {
    pub(super) fn new(
        Limits { connections, buffered_bytes, threads }: Limits,
        idle_gives_way: bool,
    ) -> Self {
        Self {
            idle_gives_way,
            thread_count: threads.into(),
            connections: Pool::new(connections),
            buffers: Pool::new(buffered_bytes),
            threads: Arc::new(Semaphore::new(threads)),
            backlog: Arc::default(),
            party_threads: (threads / 2).clamp(1, MAX_PARTY_THREADS),
            shares: Mutex::default(),
        }
    }

    /// Raises each limit that is lower. None shrinks, as that would end calls in progress.
    pub(super) fn grow_to(&self, Limits { connections, buffered_bytes, threads }: Limits) {
        self.connections.grow_to(connections);
        self.buffers.grow_to(buffered_bytes);
        let before = self.thread_count.fetch_max(threads, Relaxed);
        self.threads.add_permits(threads.saturating_sub(before));
    }

    /// Dead entries are swept out whenever the map would otherwise grow.
    pub(super) fn share(&self, party: Party) -> Arc<Share> {
        let mut shares = self.shares.lock();
        shares.get(&party).and_then(Weak::upgrade).unwrap_or_else(|| {
            if shares.len() == shares.capacity() {
                shares.retain(|_, share| share.strong_count() > 0);
            }
            let threads = Arc::new(Semaphore::new(self.party_threads));
            let arrivals = Arc::new(Semaphore::new(PARTY_ARRIVALS));
            let (time, backlog) = Default::default();
            let share = Arc::new(Share { time, arrivals, threads, backlog });
            shares.insert(party, Arc::downgrade(&share));
            share
        })
    }

    /// Whether the memory has no room for one more connection.
    pub(super) fn is_out_of_memory(&self) -> bool {
        self.buffers.room() < CONNECTION_BYTES
    }

    /// Admits a connection for `party`. Losing either lease closes it.
    pub(super) fn admit(
        &self,
        id: u64,
        address: SocketAddr,
        party: Party,
        endings: &Endings,
    ) -> Option<(Lease, Connection)> {
        let slot = self.connections.lease(party, 1, cancel(&endings.closed))?;
        let charges = Arc::new(Charges {
            lease: self.buffers.lease(party, CONNECTION_BYTES, cancel(&endings.closed))?,
            slot: self.idle_gives_way.then(|| slot.marker()),
            bytes: Mutex::default(),
            share: self.share(party),
            own_threads: Arc::new(Semaphore::new(self.party_threads)),
            all_threads: self.threads.clone(),
            all_backlog: self.backlog.clone(),
            dismissed: endings.dismissed.clone(),
        });
        Some((slot, Connection { id, address, party, charges }))
    }
}

pub(super) fn cancel(token: &CancellationToken) -> impl FnOnce() + Send + use<> {
    let token = token.clone();
    move || token.cancel()
}

/// The connection that a request came on.
#[derive(Clone)]
pub struct Connection {
    /// Never used twice by one server.
    pub id: u64,
    /// The other end.
    pub address: SocketAddr,
    /// Whose share the request counts against.
    pub party: Party,
    charges: Arc<Charges>,
}

struct Charges {
    lease: Lease,
    /// Told when the last call ends and the next begins, if idle connections give way.
    slot: Option<Marker>,
    bytes: Mutex<ChargedBytes>,
    share: Arc<Share>,
    own_threads: Arc<Semaphore>,
    all_threads: Arc<Semaphore>,
    all_backlog: Arc<Backlog>,
    dismissed: CancellationToken,
}

#[derive(Default)]
struct ChargedBytes {
    for_calls: usize,
    other: usize,
}

impl ChargedBytes {
    fn leased(&self) -> usize {
        (CONNECTION_BYTES + self.for_calls.saturating_sub(CALL_BYTES) + self.other)
            & !(LEASE_STEP_BYTES - 1)
    }
}

impl Connection {
    /// The connection of a gRPC request. An HTTP handler extracts it as an `Extension`.
    pub fn of<T>(request: &tonic::Request<T>) -> Result<Self, Code> {
        request.extensions().get().cloned().ok_or(Code::Internal)
    }

    /// The [`origin`](crate::fair_share::origin) of the other end.
    pub fn origin(&self) -> std::net::IpAddr {
        crate::fair_share::origin(self.address)
    }

    /// Charges the connection for `bytes` of memory until the result is dropped. If the server is
    /// then over its limit, it closes the largest connection of the party that buffers the most.
    pub fn buffer(&self, bytes: usize) -> Buffered {
        let mut buffered = Buffered { charges: self.charges.clone(), bytes: 0, is_call: false };
        buffered.resize(bytes);
        buffered
    }

    /// The charge for a new call. It may grow, and never falls below [`CALL_BYTES`].
    pub(super) fn buffer_call(&self) -> Buffered {
        let mut buffered = Buffered { charges: self.charges.clone(), bytes: 0, is_call: true };
        buffered.resize(CALL_BYTES);
        buffered
    }

    /// Charges the connection for `bytes` until the last clone or slice of the result is dropped.
    pub fn hold(&self, bytes: Bytes) -> Bytes {
        let charge = self.buffer(bytes.len());
        Held::bytes(bytes, charge)
    }

    /// Runs a job that reads the disk or computes for long, off the network threads.
    ///
    /// The semaphores are fair, so threads go round the parties, and a party's go round its
    /// connections. The job keeps its thread's permits even if the client hangs up. A large result
    /// must be charged inside the job, as the client decides when it is collected.
    pub async fn work<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let charges = self.charges.clone();
        in_own_task(async move {
            let own = charges.own_threads.clone().acquire_owned().await;
            let party = charges.share.threads.clone().acquire_owned().await;
            let thread = charges.all_threads.clone().acquire_owned().await;
            let done = spawn_blocking(move || (job(), thread, party, own, charges).0).await;
            done.map_err(|_| Code::ShuttingDown)?
        })
        .await
    }

    /// As [`Self::work`], for a request that its client can repeat or take elsewhere. It is refused as
    /// `overloaded` at once if such jobs of its party, or of all parties, are already waiting too long.
    /// Only the wait is limited, so no work that has been done is thrown away.
    pub async fn work_or_refuse<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let charges = self.charges.clone();
        if charges.share.backlog.is_long() || charges.all_backlog.is_long() {
            return Err(Code::Overloaded.into());
        }
        let (runtime, (done, mut result)) = (Handle::current(), oneshot::channel());
        let mut start = Box::pin(async move {
            let permits = {
                let _in_party = charges.share.backlog.join();
                let own = charges.own_threads.clone().acquire_owned().await;
                let party = charges.share.threads.clone().acquire_owned().await;
                let _among_all = charges.all_backlog.join();
                (charges.all_threads.clone().acquire_owned().await, party, own)
            };
            runtime.spawn_blocking(move || done.send((job(), permits, charges).0).is_ok());
        });
        if poll!(&mut start).is_pending() {
            let waiting = dispatch(start);
            match timeout(Backlog::MAX_WAIT, &mut result).await {
                Ok(result) => return result.map_err(|_| Code::ShuttingDown)?,
                Err(_) if !waiting.is_finished() => return Err(Code::Overloaded.into()),
                Err(_) => {}
            }
        }
        result.await.map_err(|_| Code::ShuttingDown)?
    }

    /// Ends the connection of a client that has sent [garbage](Code::is_garbage), after a moment in
    /// which it can read why. The server does this itself if a whole call is refused as garbage.
    pub fn dismiss(&self) {
        self.charges.dismissed.cancel();
    }

    pub(super) fn share(&self) -> &Arc<Share> {
        &self.charges.share
    }
}

/// Bytes that keep a guard alive.
pub(super) struct Held<G> {
    bytes: Bytes,
    _guard: G,
}

impl<G: Send + 'static> Held<G> {
    /// `guard` is dropped with the last clone or slice of the result.
    pub(super) fn bytes(bytes: Bytes, guard: G) -> Bytes {
        Bytes::from_owner(Self { bytes, _guard: guard })
    }
}

impl<G> AsRef<[u8]> for Held<G> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "connection {} from {}", self.id, self.address)
    }
}

/// Memory that is charged to a [`Connection`].
pub struct Buffered {
    charges: Arc<Charges>,
    bytes: usize,
    is_call: bool,
}

impl Buffered {
    /// How much is charged.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Changes how much is charged.
    pub fn resize(&mut self, bytes: usize) {
        let mut charged = self.charges.bytes.lock();
        let (before, was_idle) = (charged.leased(), charged.for_calls == 0);
        let total = if self.is_call { &mut charged.for_calls } else { &mut charged.other };
        *total = *total - self.bytes + bytes;
        self.bytes = bytes;
        let after = charged.leased();
        if after != before {
            self.charges.lease.resize(after);
        }
        if let Some(slot) = &self.charges.slot
            && was_idle != (charged.for_calls == 0)
        {
            slot.set_idle(!was_idle);
        }
    }
}

impl Drop for Buffered {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc::sync_channel, time::Duration};

    use super::*;

    /// It may have one thread.
    fn connection() -> (Lease, Connection) {
        let address = SocketAddr::from(([192, 0, 2, 1], 1));
        let pools = Pools::new(Limits::default(), false);
        pools.admit(0, address, address.into(), &Endings::default()).unwrap()
    }

    #[tokio::test]
    async fn jobs_that_wait_get_their_threads_while_the_network_thread_is_busy() {
        let ((_lease, connection), (ran, runs)) = (connection(), sync_channel(0));
        let job = |number| {
            let ran = ran.clone();
            Box::pin(connection.work_or_refuse(move || Ok(ran.send(number).is_ok())))
        };
        let mut jobs = Vec::from_iter((0..10).map(job));
        for job in &mut jobs {
            assert!(poll!(job).is_pending());
        }
        // This blocks the only thread of the runtime.
        for number in 0..10 {
            assert_eq!(runs.recv_timeout(Duration::from_secs(30)), Ok(number));
        }
    }

    #[tokio::test]
    async fn behind_a_stuck_job_one_is_refused_in_time_and_later_ones_at_once() {
        let ((_lease, connection), (release, released)) = (connection(), sync_channel(1));
        let mut stuck = Box::pin(connection.work_or_refuse(move || Ok(released.recv().is_ok())));
        let mut waiting = Box::pin(connection.work_or_refuse(|| Ok(())));
        assert!(poll!(&mut stuck).is_pending() && poll!(&mut waiting).is_pending());
        tokio::time::sleep(Backlog::MAX_WAIT / 2).await;
        let late = poll!(Box::pin(connection.work_or_refuse(|| Ok(()))));
        assert_eq!(late, Err(Code::Overloaded.into()).into());
        assert_eq!(waiting.await, Err(Code::Overloaded.into()));
        release.send(()).unwrap();
        assert_eq!(stuck.await, Ok(true));
    }
}
