//! A TCP proxy that delays traffic and cuts it, so that members need no code for either.
//!
//! A few threads each own some routes. While any of a thread's data is being held back, it works
//! in short ticks instead of waking for every message: one system call then moves all that has
//! gathered on a connection, and senders do not pay for waking it.

mod link;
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

use link::Link;
use mio::{Events, Interest, Poll, Token, net::TcpListener};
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
/// Listeners' tokens start here. Below it, link `n` has the tokens `2n` and `2n + 1`.
const FIRST_LISTENER: usize = usize::MAX / 2;

/// Enough for 200 MB/s on one connection with a delay of 40 ms.
pub(crate) const MAX_HELD_BYTES: usize = 8 << 20;

/// Delays connections to `to` by `round_trip`, and returns the address to connect to instead.
///
/// TCP itself sees only loopback. So the proxy stands in for its window: each connection carries
/// about `window_bytes` in a round trip, each way.
pub fn distant(
    to: SocketAddr,
    round_trip: Duration,
    window_bytes: usize,
) -> Result<(SocketAddr, Proxy), Error> {
    let (mut routes, delays) = (Routes::default(), [round_trip / 2; 2]);
    let route = Route { to, delays, max_held_bytes: window_bytes / 2, cut: Cut::default() };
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
}

/// Routes that are listening and not yet served.
#[derive(Default)]
pub(crate) struct Routes(Vec<(TcpListener, Route)>);

impl Routes {
    /// Returns the address to connect to instead of `route.to`.
    pub(crate) fn add(&mut self, route: Route) -> Result<SocketAddr, Error> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0).into());
        let listener = listener.doing("open a port for the proxy")?;
        let address = listener.local_addr().doing("open a port for the proxy")?;
        self.0.push((listener, route));
        Ok(address)
    }

    /// `bytes_per_s` is about what all routes together will carry.
    pub(crate) fn serve(mut self, bytes_per_s: u64) -> Result<Proxy, Error> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let wanted =
            self.0.len().div_ceil(32).max(bytes_per_s.div_ceil(THREAD_BYTES_PER_S) as usize);
        let threads = cores.div_ceil(2).min(MAX_THREADS).min(wanted);
        let mut proxy = Proxy { stop: Arc::default(), threads: Vec::new() };
        for left in (1..=threads).rev() {
            // Dealt out like cards, since busy routes tend to be neighbours.
            let mut place = 0..;
            let routes = self.0.extract_if(.., |_| place.next().is_some_and(|n| n % left == 0));
            let worker = Worker::new(routes.collect()).doing("start the proxy")?;
            let stop = proxy.stop.clone();
            let thread =
                thread::Builder::new().name("proxy".into()).spawn(move || worker.run(&stop));
            proxy.threads.push(thread.doing("start the proxy")?);
        }
        Ok(proxy)
    }
}

/// Serves its routes until it is dropped.
pub struct Proxy {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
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
