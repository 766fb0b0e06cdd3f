//! From `host:port` to a TCP connection. Nothing here blocks a thread, because whoever owns a name
//! decides how long it takes to look up.

#[cfg(feature = "fixtures")]
mod fixture;
mod names;

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

#[cfg(feature = "fixtures")]
pub use self::fixture::NameServer;
pub use self::names::{addresses, addresses_within, set_name_servers};

/// The next address is tried after this long, or as soon as an attempt fails (RFC 8305).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The host and the port, if `address` is like `host:port`.
pub fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name = !host.is_empty() && !host.contains(['/', '[', ' ', ':']);
    (is_name || address.parse::<SocketAddr>().is_ok()).then_some((host, port.parse().ok()?))
}

/// Races `connect` over the addresses of `host:port`, and returns the first success. The caller sets
/// the deadline, and counts its calls in `turn`. Each turn begins at another address, so one that
/// accepts connections and is no use does not hide the rest.
pub async fn first_to_connect<T, F: Future<Output = io::Result<T>>>(
    address: &str,
    turn: usize,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut addresses = resolve(address).await?;
    let first = turn % addresses.len();
    addresses.rotate_left(first);
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failures = Vec::new();
    loop {
        attempts.extend(untried.next().map(|address| {
            let attempt = connect(address);
            async move { (address, attempt.await) }
        }));
        tokio::select! {
            ended = attempts.next() => match ended {
                Some((_, Ok(connected))) => return Ok(connected),
                Some((address, Err(error))) => failures.push(format!("{address}: {error}")),
                None => return Err(io::Error::other(failures.join("; "))),
            },
            () = sleep(ATTEMPT_DELAY), if untried.len() > 0 => {}
        }
    }
}

/// At least one address.
async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let malformed = || io::Error::other(format!("{address:?} is not like host:port"));
    let (host, port) = split(address).ok_or_else(malformed)?;
    Ok(names::addresses(host).await?.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}
