//! Delays, drops and rate-limits single packets, so that the kernel's own TCP is part of the test.
//!
//! Each route has an address, which the kernel reaches through a TUN device. A packet to that address
//! comes back with its source and destination swapped, so the server sees a caller at the route's
//! address, and answers along the same route. The swap leaves every checksum valid.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    os::fd::AsRawFd,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rustix::thread::UnshareFlags;
use serde::Serialize;
use tappers::Tun;

use super::{
    IDLE_TICK, MAX_THREADS, Route, TICK,
    bandwidth::{Path, QUEUE_TIME},
};
use crate::{Error, cluster::run, error::Doing};

const MTU: usize = 1_500;
/// What a device holds while its thread waits for a core. More would be lost, and not counted.
const DEVICE_QUEUE_PACKETS: usize = 16_384;
/// After this many packets have been read, those that are due are sent.
const PACKETS_A_TURN: usize = 256;

/// A network namespace that has no other use, and the loss between members in it.
#[derive(Clone, Copy, Debug)]
pub struct Packets {
    pub(crate) loss: f64,
}

impl Packets {
    /// Where all servers listen. The kernel accepts no packet for 127.0.0.1 from a device.
    pub(crate) const HOST: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

    /// Moves this thread into a new network namespace, with all the threads and processes that it
    /// starts from now on. So call it before starting a runtime. The namespace ends with them.
    pub fn in_new_namespace(loss_percent: f64) -> Result<Self, Error> {
        if !(0.0..100.0).contains(&loss_percent) {
            return Err(Error::Input("the loss must be at least 0 and under 100 percent".into()));
        }
        let enter = || {
            #[expect(deprecated, reason = "it is unsound only with the flag `FILES`")]
            rustix::thread::unshare(UnshareFlags::NEWNET).doing("make a network namespace")?;
            Tun::new().doing("make a TUN device")?;
            ip("link set lo up")?;
            ip(&format!("address add {}/32 dev lo", Self::HOST))
        };
        enter().map_err(|error| Error::NoNamespace(error.to_string()))?;
        Ok(Self { loss: loss_percent / 100.0 })
    }
}

/// What became of the packets of a run.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PacketCounts {
    /// Those that arrived.
    pub delivered: u64,
    /// Those that were lost at random between members.
    pub lost: u64,
    /// Those that met a partition, or the full queue of a capped link.
    pub dropped: u64,
}

/// As [`PacketCounts`], while they rise.
#[derive(Default)]
pub(super) struct Counters {
    delivered: AtomicU64,
    lost: AtomicU64,
    dropped: AtomicU64,
}

impl Counters {
    pub(super) fn read(&self) -> PacketCounts {
        let [delivered, lost, dropped] =
            [&self.delivered, &self.lost, &self.dropped].map(|it| it.load(Relaxed));
        PacketCounts { delivered, lost, dropped }
    }
}

/// Routes are dealt out to the subnets 10.1.0.0/16 and up, and those to threads.
pub(super) fn address_of(route: usize, to: SocketAddr) -> SocketAddr {
    let [high, low] = ((route / MAX_THREADS) as u16).to_be_bytes();
    ([10, (route % MAX_THREADS) as u8 + 1, high, low], to.port()).into()
}

fn route_at([_, subnet, high, low]: [u8; 4]) -> Option<usize> {
    Some(
        usize::from(u16::from_be_bytes([high, low])) * MAX_THREADS
            + usize::from(subnet.checked_sub(1)?),
    )
}

/// One thread's device, and the packets that it holds back.
pub(super) struct Switch {
    device: Tun,
    poll: Poll,
    routes: Vec<(Route, [Path; 2])>,
    /// By when they are due, and then in the order in which they came.
    held: BTreeMap<(Instant, u64), Vec<u8>>,
    received: u64,
    counters: Arc<Counters>,
}

impl Switch {
    /// The one that serves the `nth` share of the subnets, of `switches` shares.
    pub(super) fn new(
        routes: &[Route],
        nth: usize,
        switches: usize,
        counters: Arc<Counters>,
    ) -> Result<Self, Error> {
        let open = || {
            let (mut device, poll) = (Tun::new()?, Poll::new()?);
            device.set_nonblocking(true)?;
            let source = &mut SourceFd(&device.as_raw_fd());
            poll.registry().register(source, Token(0), Interest::READABLE)?;
            io::Result::Ok((device.name()?.name(), device, poll))
        };
        let (name, device, poll) = open().doing("make a TUN device")?;
        let (name, host) = (name.display(), Packets::HOST);
        ip(&format!("link set {name} mtu {MTU} txqueuelen {DEVICE_QUEUE_PACKETS} up"))?;
        for subnet in (nth + 1..=MAX_THREADS).step_by(switches) {
            ip(&format!("route add 10.{subnet}.0.0/16 dev {name} src {host}"))?;
        }
        let routes = routes.iter().map(|it| (it.clone(), Path::both_ways(&it.links))).collect();
        Ok(Self { device, poll, routes, held: BTreeMap::new(), received: 0, counters })
    }

    pub(super) fn run(mut self, stop: &AtomicBool) {
        let (mut events, mut buffer) = (Events::with_capacity(1), [0; MTU]);
        while !stop.load(Relaxed) {
            let mut read = 0;
            while read < PACKETS_A_TURN
                && let Ok(length) = self.device.recv(&mut buffer)
            {
                self.take(&mut buffer[..length]);
                read += 1;
            }
            let sent = self.send_due();
            if read + sent > 0 {
                // A server may have acknowledged what was sent, and more may be waiting.
            } else if self.held.is_empty() {
                _ = self.poll.poll(&mut events, Some(IDLE_TICK));
            } else {
                thread::sleep(TICK);
            }
        }
    }

    fn take(&mut self, packet: &mut [u8]) {
        // The kernel also sends IPv6's own messages to every device.
        let Some((address, port)) = turn_around(packet) else { return };
        let Some((route, paths)) = route_at(address).and_then(|it| self.routes.get(it)) else {
            return;
        };
        let direction = usize::from(port != route.to.port());
        let carry = || paths[direction].carry(Instant::now(), packet.len(), QUEUE_TIME);
        let Some(carried_at) = (!route.cut.is_set()).then(carry).flatten() else {
            self.counters.dropped.fetch_add(1, Relaxed);
            return;
        };
        if rand::random_bool(route.loss) {
            self.counters.lost.fetch_add(1, Relaxed);
            return;
        }
        self.received += 1;
        self.held.insert((carried_at + route.delays[direction], self.received), packet.to_vec());
    }

    fn send_due(&mut self) -> usize {
        let (now, mut sent) = (Instant::now(), 0);
        while let Some(first) = self.held.first_entry().filter(|it| it.key().0 <= now) {
            sent += usize::from(self.device.send(&first.remove()).is_ok());
        }
        self.counters.delivered.fetch_add(sent as u64, Relaxed);
        sent
    }
}

/// Swaps the addresses of a TCP packet over IPv4, and returns the address and port that it was for.
fn turn_around(packet: &mut [u8]) -> Option<([u8; 4], u16)> {
    const TCP: u8 = 6;
    let header = packet.first_chunk_mut::<20>().filter(|it| it[0] >> 4 == 4 && it[9] == TCP)?;
    let (address, tcp_at) = (*header.last_chunk()?, usize::from(header[0] & 0xf) * 4);
    header[12..].rotate_left(4);
    Some((address, u16::from_be_bytes(*packet.get(tcp_at + 2..)?.first_chunk()?)))
}

fn ip(arguments: &str) -> Result<(), Error> {
    run(Command::new("ip").args(arguments.split(' ')))
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        time::Duration,
    };

    use super::*;
    use crate::proxy::{Proxy, Routes};

    /// Two ends of a connection over the last of 40 routes. `None` without the privilege.
    fn connect(change: impl Fn(Route) -> Route) -> Option<(Proxy, TcpStream, TcpStream)> {
        let entered = Packets::in_new_namespace(0.0);
        let packets = entered.inspect_err(|why| eprintln!("this host plays no packets: {why}"));
        let mut routes = Routes::new(Some(packets.ok()?));
        let server = TcpListener::bind((Packets::HOST, 0)).unwrap();
        let route = change(Route::new(server.local_addr().unwrap(), [Duration::ZERO; 2]));
        let entrance = (0..40).map(|_| routes.add(route.clone()).unwrap()).last().unwrap();
        let proxy = routes.serve(0).unwrap();
        Some((proxy, TcpStream::connect(entrance).unwrap(), server.accept().unwrap().0))
    }

    fn transfer(mut from: &TcpStream, mut to: &TcpStream, bytes: usize) -> Duration {
        let sent = Vec::from_iter((0..251).cycle().take(bytes));
        let (mut received, began) = (vec![0; bytes], Instant::now());
        thread::scope(|scope| {
            scope.spawn(|| from.write_all(&sent).unwrap());
            to.read_exact(&mut received).unwrap();
        });
        assert!(received == sent);
        began.elapsed()
    }

    #[test]
    fn each_direction_has_its_delay() {
        let delays = [5, 20].map(Duration::from_millis);
        let Some((_proxy, near, far)) = connect(|it| Route { delays, ..it }) else { return };
        assert!(transfer(&near, &far, 1) >= delays[0] && transfer(&far, &near, 1) >= delays[1]);
    }

    #[test]
    fn small_packets_are_lost_and_tcp_sends_them_again() {
        let Some((proxy, near, far)) = connect(|it| Route { loss: 0.02, ..it }) else { return };
        transfer(&near, &far, 3_000 * MTU);
        let PacketCounts { delivered, lost, dropped } = proxy.packet_counts().unwrap();
        assert!(delivered > 3_000 && (1..delivered / 20).contains(&lost), "{lost} of {delivered}");
        assert_eq!(dropped, 0);
    }

    #[test]
    fn a_capped_link_carries_no_more_in_either_direction() {
        let capped = |route: Route| {
            route.links[1].set(8);
            route
        };
        let Some((_proxy, near, far)) = connect(capped) else { return };
        for (from, to) in [(&near, &far), (&far, &near)] {
            assert!(transfer(from, to, 200_000) >= Duration::from_millis(200));
        }
    }
}
