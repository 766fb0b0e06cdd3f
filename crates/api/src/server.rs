//! The server's end of the transport: gRPC and HTTP/JSON on one port.
//!
//! One rule holds for whatever router it is given: **time and memory are charged to their source
//! before they are spent, and a source that sends garbage loses its connection.** What is charged
//! is divided among clients by the [fair-share policy](crate::fair_share).
//!
//! | what | how it is charged |
//! |---|---|
//! | Time on the network threads | A connection and all its calls are one task, which runs only in its party's turns (`session`). |
//! | Time to accept a connection | It has no source yet, so it is spent on a thread of its own ([`Listening`]). |
//! | Time on other threads | [`Connection::work`] |
//! | Unread input, and what the HTTP libraries keep | They are given input only in forms that leave little behind (`socket`, `http2`), and the rest is in a `tally`. |
//! | Requests, their decoded forms, and responses | `bodies` |
//! | Whatever else a handler keeps | [`Connection::buffer`] |

mod backlog;
mod bodies;
mod calls;
mod connection;
pub mod epochs;
mod fast_origins;
mod feeds;
mod frames;
mod hpack;
mod http2;
mod idle;
mod listening;
mod request_body;
mod session;
mod sizes;
mod socket;
mod standard;
mod surplus;
mod tally;
mod task;
mod tls;

use std::{io, net::SocketAddr, pin::pin, sync::Arc, thread, time::Duration};

use axum::Router;
use larkspur_proof::{Committee, Committees};
use tokio::{
    net::TcpListener,
    runtime,
    sync::{mpsc, oneshot},
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

pub use self::{
    connection::{Buffered, Connection, Limits, MAX_PARTY_THREADS},
    feeds::Feeds,
    listening::{Callers, Listening},
    standard::{awaited_health_and_reflection, health_and_reflection, with_fallbacks},
    task::in_own_task,
    tls::{Tls, TlsError},
};
use self::{
    connection::{CONNECTION_BYTES, Endings, Pools},
    session::{Arrival, Session, Shared},
};
use crate::{MAX_SUBMIT_BYTES, fair_share::Pool, tasks::Tasks};

/// The most connections that a server keeps beyond its limit, in order to refuse them explicitly.
pub const OVERFLOW_CONNECTIONS: usize = 256;
/// The headers of an HTTP feed. Without the second, nginx holds its lines back until a buffer is full.
pub const FEED_HEADERS: [(&str, &str); 2] =
    [("content-type", "application/x-ndjson"), ("x-accel-buffering", "no")];
/// The longest HTTP/2 frame, and the longest head of a request as it is encoded.
const FRAME_BYTES: u32 = 32 << 10;
/// New connections on their way to the network threads. Others wait on the listener's thread.
const WAITING_ARRIVALS: usize = 64;
/// How long calls in progress may take to finish once the server is told to stop.
const GRACE: Duration = Duration::from_secs(1);

/// What a server allows its clients.
#[derive(Clone, Debug)]
pub struct Options {
    /// For all anonymous clients together.
    pub limits: Limits,
    /// Separate capacity for members that authenticate.
    pub members: Option<Reserved>,
    /// For each path, the largest HTTP body or gRPC message.
    pub max_request_bytes: fn(&str) -> usize,
    /// The most calls at once on one connection. HTTP/2 makes further ones wait at the client.
    pub max_streams: u32,
    /// The most unread bytes that one connection may have sent.
    pub window_bytes: u32,
    /// A connection on which no byte moves for this long is closed.
    pub idle_timeout: Duration,
    /// When connections run out, an anonymous one that has had a call and has none in progress is
    /// closed before a newcomer is refused.
    // Gains room for callers past any number of web pages, which cannot close their connections. Off
    // because a request that crosses the closing gets no answer, where a member promises a refusal.
    // The ledger turns it on, as pages poll it (journal 631).
    pub idle_gives_way: bool,
    /// Serve TLS, and nothing else.
    pub tls: Option<Tls>,
}

/// Capacity that only requests with a [member's token](crate::member_token) can use.
#[derive(Clone, Debug)]
pub struct Reserved {
    /// Only the newest one's tokens are accepted.
    pub committees: tokio::sync::watch::Receiver<Arc<Committees>>,
    /// For all members of a committee together. The reserve grows to fit the newest.
    pub limits: fn(&Committee) -> Limits,
}

impl Reserved {
    /// The limits for the newest committee.
    pub fn current(&self) -> Limits {
        (self.limits)(self.committees.borrow().newest())
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            limits: Limits::default(),
            members: None,
            max_request_bytes: |_| MAX_SUBMIT_BYTES,
            max_streams: 256,
            window_bytes: 2 << 20,
            idle_timeout: Duration::from_secs(60),
            idle_gives_way: false,
            tls: None,
        }
    }
}

impl Options {
    /// Every connection that can have a lease. One that has lost its lease ends when it is next polled.
    fn max_sessions(&self) -> usize {
        let reserved = self.members.as_ref().map_or(0, |it| it.current().connections);
        self.limits.connections.saturating_add(reserved + OVERFLOW_CONNECTIONS)
    }

    /// Half of the connection's, so that one stream that is not read leaves room for the others.
    fn stream_window_bytes(&self) -> u32 {
        self.window_bytes / 2
    }
}

/// What a server's anonymous clients hold, to compare with its [`Limits`].
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// Open connections.
    pub connections: usize,
    /// Memory that is charged to them, beyond the fixed charge for each connection.
    pub buffered_bytes: usize,
}

/// A server, which can report its usage while it runs. Clones share its limits, on whichever ports they serve.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

impl Server {
    /// A server that has no connections yet.
    pub fn new(options: Options) -> Self {
        Self::with_pools(Pools::new(options.limits, options.idle_gives_way), options)
    }

    fn with_pools(public: Pools, options: Options) -> Self {
        Self(Arc::new(Shared {
            public,
            members: options.members.as_ref().map(|it| Pools::new(it.current(), false)),
            overflow: Pool::transient(OVERFLOW_CONNECTIONS),
            stopping: CancellationToken::new(),
            options,
        }))
    }

    /// How much of [`Options::limits`] is in use.
    pub fn usage(&self) -> Usage {
        let Pools { connections, buffers, .. } = &self.0.public;
        let connections = connections.used();
        let buffered_bytes = buffers.used().saturating_sub(connections * CONNECTION_BYTES);
        Usage { connections, buffered_bytes }
    }

    /// A connection that has no socket, for tests of handlers. `None` if the server is full.
    pub fn detached_connection(&self, id: u64, address: SocketAddr) -> Option<Connection> {
        Some(self.0.public.admit(id, address, address.into(), &Endings::default())?.1)
    }

    /// Serves `router` until `stop` resolves, and then for at most a second more.
    ///
    /// Every request carries its [`Connection`] as an extension.
    pub async fn serve(
        self,
        listener: TcpListener,
        router: Router,
        stop: impl Future<Output = ()>,
    ) {
        if let Ok(address) = listener.local_addr() {
            tracing::info!(%address, paths = paths(&router).join(" "), "serving");
        }
        let (shared, (sender, mut arrivals)) = (self.0.clone(), mpsc::channel(WAITING_ARRIVALS));
        let listening = Listening::start(listener, |it| accept(it, shared, router, sender));
        let (mut stop, mut tasks) = (pin!(stop), Tasks::new(self.0.options.max_sessions()));
        let tls = self.0.options.tls.clone();
        let _expiry = tls.map(|tls| AbortOnDropHandle::new(tokio::spawn(tls.watch_expiry())));
        loop {
            tasks.grow_to(self.0.options.max_sessions());
            tokio::select! {
                () = &mut stop => break,
                Some(_) = tasks.join_next() => {}
                Some(arrival) = arrivals.recv(), if tasks.room() > 0 => {
                    tasks.try_spawn(Session::run(arrival));
                }
            }
        }
        drop((listening, arrivals));
        self.0.stopping.cancel();
        _ = timeout(GRACE, async { while tasks.join_next().await.is_some() {} }).await;
    }
}

async fn accept(
    callers: Callers,
    shared: Arc<Shared>,
    router: Router,
    arrivals: mpsc::Sender<Arrival>,
) {
    for id in 0.. {
        let (socket, address) = callers.next().await;
        let session = Session::new(shared.clone(), router.clone(), id, address);
        tokio::spawn(session.arrive(socket, arrivals.clone()));
    }
}

/// Runs a new [`Server`].
pub async fn serve(
    listener: TcpListener,
    router: Router,
    options: Options,
    stop: impl Future<Output = ()>,
) {
    Server::new(options).serve(listener, router, stop).await;
}

/// Serves an operator's private port on a thread of its own, so that no load from clients delays a
/// health check. The thread stops when the returned future is dropped, or soon after `stop`.
pub async fn serve_admin(listener: TcpListener, router: Router, stop: impl Future<Output = ()>) {
    if let Err(error) = serve_on_thread(listener, router, stop).await {
        tracing::error!(%error, "cannot serve the admin port");
    }
}

async fn serve_on_thread(
    listener: TcpListener,
    router: Router,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let limits = Limits { connections: 32, buffered_bytes: 16 << 20, ..Limits::default() };
    // Calls here are brief, so the oldest connection gives way, even if it has not spoken yet.
    let mut pools = Pools::new(limits, false);
    pools.connections = Pool::transient(limits.connections);
    let server = Server::with_pools(pools, Options { limits, ..Options::default() });
    let listener = listener.into_std()?;
    let (stopping, (finished, outcome)) = (CancellationToken::new(), oneshot::channel());
    let (stopped, guard) = (stopping.clone().cancelled_owned(), stopping.drop_guard());
    let run = move || {
        runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            server.serve(TcpListener::from_std(listener)?, router, stopped).await;
            Ok(())
        })
    };
    thread::Builder::new().name("admin".into()).spawn(move || finished.send(run()))?;
    let mut outcome = pin!(async { outcome.await.map_err(io::Error::other)? });
    tokio::select! {
        failed = &mut outcome => return failed,
        () = stop => drop(guard),
    }
    outcome.await
}

/// The paths that `router` serves. `axum` shows them only in its `Debug` form, as `(id): "path"`.
fn paths(router: &Router) -> Vec<String> {
    let text = format!("{router:?}");
    let routes = text.split("fallback_router").next().unwrap_or_default();
    let quoted = routes.split("): \"").skip(1).filter_map(|rest| rest.split('"').next());
    let mut paths = Vec::from_iter(quoted.map(String::from));
    paths.sort();
    paths.dedup();
    paths
}
