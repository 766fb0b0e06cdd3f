//! Keeping addresses that connect fast out of the kernel's queue for everyone else.
//!
//! The kernel drops all new connections while a listener's queue is full. But Linux lets a second
//! listener share the port, and runs a small program of ours to choose between the two. An address
//! that is sent to the second is refused nothing: it only waits with the others that were as fast.

use std::{
    collections::{HashMap, VecDeque},
    io,
    net::IpAddr,
};

use socket2::{Domain, SockRef, Socket, Type};

use super::listening::BACKLOG;

/// The newest so many fast origins are remembered. While no more than that fill a queue, one of them
/// has made [`FAST_CONNECTIONS`] of its connections.
const MAX_FAST_ORIGINS: usize = 16;
const FAST_CONNECTIONS: usize = BACKLOG / MAX_FAST_ORIGINS;

/// Finds the [origins](crate::fair_share::origin) that fill the first queue.
#[derive(Default)]
pub(super) struct FastOrigins {
    /// Oldest first.
    listed: VecDeque<IpAddr>,
    /// The connections taken since the queue was empty, up to as many as it holds.
    taken: HashMap<IpAddr, usize>,
    total_taken: usize,
}

impl FastOrigins {
    pub(super) fn note_empty(&mut self) {
        self.taken.clear();
        self.total_taken = 0;
    }

    /// Counts a connection from the queue of `first`, and sends its origin elsewhere if that is fast.
    pub(super) fn note_taken(&mut self, origin: IpAddr, first: &SockRef<'_>) {
        if self.total_taken == BACKLOG {
            self.note_empty();
        }
        self.total_taken += 1;
        let taken = self.taken.entry(origin).or_default();
        *taken += 1;
        if *taken == FAST_CONNECTIONS && !self.listed.contains(&origin) {
            if self.listed.len() == MAX_FAST_ORIGINS {
                self.listed.pop_front();
            }
            self.listed.push_back(origin);
            // If it fails then the old program stays. `second_listener` has warned of a lasting cause.
            _ = steer(first, self.listed.make_contiguous());
        }
    }
}

/// Another listener on the port of `first`, which gets no connections until an origin is fast.
pub(super) fn second_listener(first: &Socket) -> io::Result<Socket> {
    // `first` was bound without this option, so it has made sure that the port is ours alone.
    first.set_reuse_port(true)?;
    let address = first.local_addr()?;
    let second = Socket::new(address.domain(), Type::STREAM, None)?;
    if address.domain() == Domain::IPV6 {
        second.set_only_v6(first.only_v6()?)?;
    }
    crate::socket::tune(&second)?;
    second.set_nonblocking(true)?;
    second.set_reuse_address(true)?;
    second.set_reuse_port(true)?;
    second.bind(&address)?;
    second.listen(BACKLOG as i32)?;
    // It may have connections by now, so it is served in any case.
    if let Err(error) = steer(&first.into(), &[]) {
        tracing::warn!(%error, "cannot keep addresses that connect fast apart from others");
    }
    Ok(second)
}

/// Gives the port a program in classic BPF, which returns 1 for a packet from any of `origins`, and
/// otherwise 0. Listeners are numbered in the order in which they began to listen.
#[cfg(target_os = "linux")]
fn steer(listener: &SockRef<'_>, origins: &[IpAddr]) -> io::Result<()> {
    use nix::{
        libc::{self, BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog},
        sys::socket::{setsockopt, sockopt::AttachReusePortCbpf},
    };
    const PROTOCOL: i32 = libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL;
    const IP_HEADER: i32 = libc::SKF_NET_OFF;

    let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let mut program = Vec::new();
    for origin in origins {
        // Where the packet must have which 32 bits.
        let words = match origin {
            IpAddr::V4(ip) => {
                vec![(PROTOCOL, libc::ETH_P_IP as u32), (IP_HEADER + 12, ip.to_bits())]
            }
            IpAddr::V6(ip) => vec![
                (PROTOCOL, libc::ETH_P_IPV6 as u32),
                (IP_HEADER + 8, (ip.to_bits() >> 96) as u32),
                (IP_HEADER + 12, (ip.to_bits() >> 64) as u32),
            ],
        };
        for (&(offset, word), words_after) in words.iter().zip((0..words.len() as u8).rev()) {
            program.push(step(BPF_LD | BPF_ABS, offset.cast_unsigned()));
            // A difference skips the rest of this origin's steps.
            program.push(sock_filter { jf: 2 * words_after + 1, ..step(BPF_JMP | BPF_JEQ, word) });
        }
        program.push(step(BPF_RET, 1));
    }
    program.push(step(BPF_RET, 0));
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(&**listener, AttachReusePortCbpf, &program)?)
}

#[cfg(not(target_os = "linux"))]
fn steer(_: &SockRef<'_>, _: &[IpAddr]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
