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

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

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

impl Party {
    /// All that one customer of a provider may have: the /48 of an IPv6 address. Any other party is its own site.
    #[must_use]
    pub fn site(self) -> Self {
        self.prefix(32, 48)
    }

    /// All that one provider usually has: the /32 of an IPv6 address, or the /16 of an IPv4 one.
    #[must_use]
    pub fn provider(self) -> Self {
        self.prefix(16, 32)
    }

    fn prefix(self, v4_bits: u32, v6_bits: u32) -> Self {
        Self::Address(match self {
            Self::Address(IpAddr::V4(ip)) => {
                (ip & Ipv4Addr::from_bits(!0 << (32 - v4_bits))).into()
            }
            Self::Address(IpAddr::V6(ip)) => {
                (ip & Ipv6Addr::from_bits(!0 << (128 - v6_bits))).into()
            }
            Self::Member(_) => return self,
        })
    }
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
    Party::Address(Ipv4Addr::from_bits(number).into())
}
