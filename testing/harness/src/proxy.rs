//! A TCP proxy that delays, caps and cuts traffic, so that members need no code for that. With
//! [`Packets`], the same routes carry single packets instead, and can lose them.
//!
//! A few threads each own some routes. While any of a thread's data is being held back, it works
//! in short ticks instead of waking for every message: one system call then moves all that has
//! gathered on a connection, and senders do not pay for waking it.

mod bandwidth;
mod link;
mod packets;
#[cfg(test)]
mod tests;

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

pub(crate) use bandwidth::{Bandwidth, QUEUE_TIME};
use link::Link;
use mio::{Events, Interest, Poll, Token, net::TcpListener};
pub use packets::{PacketCounts, Packets};
use slab::Slab;

use crate::{Error, error::Doing};

/// A byte waits up to one tick to be read and up to one to be written, on top of its delay.
const TICK: Duration = Duration::from_micros(250);
/// How soon an idle thread notices a heal, or that it should stop.
const IDLE_TICK: Duration = Duration::from_millis(10);
/// On a busy machine a thread gets only its share of a core. One with more work than that delays
/// its routes beyond what was asked, so there are enough threads for each to be mostly idle.
const MAX_THREADS: usize = 16;
const THREAD_BYTES_PER_S: u64 = 200 << 20;
/// Each packet costs two system calls.
const THREAD_PACKET_BYTES_PER_S: u64 = 40 << 20;
/// Listeners' tokens start here. Below it, link `n` has the tokens `2n` and `2n + 1`.
const FIRST_LISTENER: usize = usize::MAX / 2;

/// Enough for 200 MB/s on one connection with a delay of 40 ms.
const MAX_HELD_BYTES: usize = 8 << 20;

/// Delays connections to `to` by `round_trip`, and returns the address to connect to instead.
///
/// TCP itself sees only loopback. So the proxy stands in for its window: each connection carries
/// about `window_bytes` in a round trip, each way.
pub fn distant(
    to: SocketAddr,
    round_trip: Duration,
    window_bytes: usize,
) -> Result<(SocketAddr, Proxy), Error> {
    let (mut routes, delays) = (Routes::new(None), [round_trip / 2; 2]);
    let route = Route { max_held_bytes: window_bytes / 2, ..Route::new(to, delays) };
    Ok((routes.add(route)?, routes.serve(0)?))
}

/// Cuts one route. A cut is silent: nothing is reset, and what was sent arrives after the heal.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cut(Arc<AtomicBool>);

impl Cut {
    pub(crate) fn set(&self, cut: bool) {
        self.0.store(cut, Relaxed);
    }

    fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// Where one listener's connections lead.
#[derive(Clone, Debug)]
pub(crate) struct Route {
    pub to: SocketAddr,
    /// Towards `to`, and back.
    pub delays: [Duration; 2],
    /// A flow that holds this much stops reading, so the sender feels TCP's own backpressure.
    pub max_held_bytes: usize,
    pub cut: Cut,
    /// The caller's, and that of `to`.
    pub links: [Bandwidth; 2],
    /// The share of packets that is lost, each way. A stream loses nothing.
    pub loss: f64,
}

impl Route {
    pub(crate) fn new(to: SocketAddr, delays: [Duration; 2]) -> Self {
        let (cut, links) = Default::default();
        Self { to, delays, max_held_bytes: MAX_HELD_BYTES, cut, links, loss: 0.0 }
    }
}

/// Routes that have their addresses and are not yet served.
pub(crate) enum Routes {
    Streams(Vec<(TcpListener, Route)>),
    Packets(Vec<Route>),
}

impl Routes {
    pub(crate) fn new(packets: Option<Packets>) -> Self {
        packets.map_or(Self::Streams(Vec::new()), |_| Self::Packets(Vec::new()))
    }

    /// Returns the address to connect to instead of `route.to`.
    pub(crate) fn add(&mut self, route: Route) -> Result<SocketAddr, Error> {
        match self {
            Self::Streams(routes) => {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0).into());
                let listener = listener.doing("open a port for the proxy")?;
                let address = listener.local_addr().doing("open a port for the proxy")?;
                routes.push((listener, route));
                Ok(address)
            }
            Self::Packets(routes) => {
                let address = packets::address_of(routes.len(), route.to);
                routes.push(route);
                Ok(address)
            }
        }
    }

    /// `bytes_per_s` is about what all routes together will carry.
    pub(crate) fn serve(self, bytes_per_s: u64) -> Result<Proxy, Error> {
        let threads_for = |routes: usize, thread_bytes_per_s| {
            let cores = thread::available_parallelism().map_or(1, usize::from);
            let wanted = routes.div_ceil(32).max(bytes_per_s.div_ceil(thread_bytes_per_s) as usize);
            cores.div_ceil(2).min(MAX_THREADS).min(wanted)
        };
        let mut proxy = Proxy { stop: Arc::default(), threads: Vec::new(), counters: None };
        match self {
            Self::Streams(mut all) => {
                for left in (1..=threads_for(all.len(), THREAD_BYTES_PER_S)).rev() {
                    // Dealt out like cards, since busy routes tend to be neighbours.
                    let mut place = 0..;
                    let routes =
                        all.extract_if(.., |_| place.next().is_some_and(|n| n % left == 0));
                    let worker = Worker::new(routes.collect()).doing("start the proxy")?;
                    proxy.spawn(|stop| worker.run(stop))?;
                }
            }
            Self::Packets(routes) => {
                let threads = threads_for(routes.len(), THREAD_PACKET_BYTES_PER_S);
                for nth in 0..threads {
                    let counters = proxy.counters.get_or_insert_default().clone();
                    let switch = packets::Switch::new(&routes, nth, threads, counters)?;
                    proxy.spawn(|stop| switch.run(stop))?;
                }
            }
        }
        Ok(proxy)
    }
}

/// Serves its routes until it is dropped.
pub struct Proxy {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    counters: Option<Arc<packets::Counters>>,
}

impl Proxy {
    fn spawn(&mut self, work: impl FnOnce(&AtomicBool) + Send + 'static) -> Result<(), Error> {
        let stop = self.stop.clone();
        let thread = thread::Builder::new().name("proxy".into()).spawn(move || work(&stop));
        self.threads.push(thread.doing("start the proxy")?);
        Ok(())
    }

    /// `None` if it carries streams.
    pub(crate) fn packet_counts(&self) -> Option<PacketCounts> {
        self.counters.as_ref().map(|it| it.read())
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

struct Worker {
    poll: Poll,
    routes: Vec<(TcpListener, Route)>,
    links: Slab<Link>,
}

impl Worker {
    fn new(mut routes: Vec<(TcpListener, Route)>) -> io::Result<Self> {
        let poll = Poll::new()?;
        for ((listener, _), token) in routes.iter_mut().zip(FIRST_LISTENER..) {
            poll.registry().register(listener, Token(token), Interest::READABLE)?;
        }
        Ok(Self { poll, routes, links: Slab::new() })
    }

    fn run(mut self, stop: &AtomicBool) {
        let (mut events, mut buffer) = (Events::with_capacity(4096), vec![0; 256 << 10]);
        let mut busy = false;
        while !stop.load(Relaxed) {
            if busy {
                thread::sleep(TICK);
            }
            // The only failure of a valid poll is an interruption, which leaves no events.
            let _ =
                self.poll.poll(&mut events, Some(if busy { Duration::ZERO } else { IDLE_TICK }));
            for event in &events {
                let Token(token) = event.token();
                if let Some(route) = token.checked_sub(FIRST_LISTENER) {
                    self.accept(route);
                } else if let Some(link) = self.links.get_mut(token / 2) {
                    link.notice(token % 2, event);
                }
            }
            busy = false;
            let now = std::time::Instant::now();
            self.links.retain(|key, link| {
                let open = link.work(now, &mut buffer, self.poll.registry(), Token(2 * key + 1));
                busy |= open && link.is_busy();
                open
            });
        }
    }

    fn accept(&mut self, route: usize) {
        let (listener, route) = &self.routes[route];
        while let Ok((stream, _)) = listener.accept() {
            let entry = self.links.vacant_entry();
            match Link::new(stream, route.clone(), self.poll.registry(), Token(2 * entry.key())) {
                Ok(link) => drop(entry.insert(link)),
                Err(error) => tracing::warn!(%error, "the proxy dropped a new connection"),
            }
        }
    }
}
