//! Which connections are open, how long each has been quiet, and which to close first.

use std::{
    cmp::Reverse,
    collections::HashMap,
    io::{self, IoSlice},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::{self, AbortHandle},
};
use tokio_util::sync::CancellationToken;

/// The connection that a request came on.
#[derive(Clone, Debug)]
pub struct Connection {
    /// Never used twice by one server.
    pub id: u64,
    /// The other end.
    pub address: SocketAddr,
    /// Cancel it to close the connection at once.
    pub closed: CancellationToken,
}

impl Connection {
    /// The [`origin`] of the other end.
    pub fn origin(&self) -> IpAddr {
        origin(self.address)
    }
}

/// Who is taken to be one party: an IPv4 address, or an IPv6 /64, which is as easy to get.
pub fn origin(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[derive(Default)]
pub(super) struct Connections {
    open: HashMap<task::Id, Open>,
    next_id: u64,
}

struct Open {
    origin: IpAddr,
    activity: Arc<Activity>,
    task: AbortHandle,
}

impl Connections {
    pub(super) fn add<S>(
        &mut self,
        socket: S,
        address: SocketAddr,
        spawn: impl FnOnce(Watched<S>, Connection) -> AbortHandle,
    ) {
        let connection = Connection { id: self.next_id, address, closed: CancellationToken::new() };
        let origin = connection.origin();
        self.next_id += 1;
        let activity = Arc::new(Activity { opened: Instant::now(), last_us: AtomicU64::new(0) });
        let task = spawn(Watched { socket, activity: activity.clone() }, connection);
        self.open.insert(task.id(), Open { origin, activity, task });
    }

    pub(super) fn forget(&mut self, task: task::Id) {
        self.open.remove(&task);
    }

    pub(super) fn close_idle(&mut self, timeout: Duration) {
        let idle = self.open.extract_if(|_, open| open.activity.last().elapsed() >= timeout);
        idle.for_each(|(_, open)| open.task.abort());
    }

    /// Turning newcomers away instead would let whoever came first keep everyone else out.
    pub(super) fn make_room(&mut self, max_connections: usize) {
        if self.open.len() >= max_connections {
            self.close_quietest();
        }
    }

    /// Closes the quietest connection of the origin that has most.
    pub(super) fn close_quietest(&mut self) {
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.open.values().for_each(|open| *counts.entry(open.origin).or_default() += 1);
        let rank = |open: &&Open| (counts[&open.origin], Reverse(open.activity.last()));
        if let Some(task) = self.open.values().max_by_key(rank).map(|open| open.task.clone()) {
            task.abort();
            self.forget(task.id());
        }
    }
}

struct Activity {
    opened: Instant,
    /// When a byte last moved, counted from `opened`.
    last_us: AtomicU64,
}

impl Activity {
    fn last(&self) -> Instant {
        self.opened + Duration::from_micros(self.last_us.load(Relaxed))
    }
}

/// A socket that notes when a byte last moved.
pub(super) struct Watched<S> {
    socket: S,
    activity: Arc<Activity>,
}

impl<S> Watched<S> {
    pub(super) fn get_ref(&self) -> &S {
        &self.socket
    }

    fn note<T>(&self, poll: Poll<T>) -> Poll<T> {
        if poll.is_ready() {
            self.activity.last_us.store(self.activity.opened.elapsed().as_micros() as u64, Relaxed);
        }
        poll
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.note(poll)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.note(poll)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
