//! The one policy by which a server divides a limited resource: **when the resource runs short,
//! the party that holds the most gives way.**
//!
//! A [`Pool`] applies it to what can be taken back, such as connections, feeds and buffers. This is
//! max-min fairness by push-out ("longest queue drop"): a party that is alone may use everything,
//! and each of k competing parties can always get a k-th.
//!
//! A [`Quota`] applies it to what cannot be taken back, such as a slot in the ledger's inbox. There
//! the largest holders must give way in advance, so each party's limit falls as the resource fills.
//!
//! [`time`] applies it to threads: the party that has just had its turn waits for the others.

mod pool;
mod quota;
pub mod time;

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use larkspur_proof::MemberId;

pub use self::{
    pool::{Lease, Marker, Pool},
    quota::Quota,
};

/// Who is entitled to one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    /// An anonymous client, known by its [`origin`].
    Address(IpAddr),
    /// A member of the committee that has authenticated.
    Member(MemberId),
}

impl From<SocketAddr> for Party {
    fn from(address: SocketAddr) -> Self {
        Self::Address(origin(address))
    }
}

/// The part of an address that identifies one client: all of an IPv4 address, or the /64 of an
/// IPv6 address, since a whole /64 is as easy to obtain.
pub fn origin(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[cfg(test)]
fn host(number: u32) -> Party {
    Party::Address(std::net::Ipv4Addr::from_bits(number).into())
}
