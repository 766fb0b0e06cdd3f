//! The HTTP client for Ethereum nodes, object stores and signers. Clippy forbids making one anywhere else.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use reqwest::{
    Certificate, ClientBuilder, Identity,
    dns::{Addrs, Name, Resolve, Resolving},
    redirect, tls,
};
pub use reqwest::{Client, Error};

/// Enough for a lost query to be sent again.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(8);
/// It includes the look-up.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A client for URLs with this scheme, `http` or `https`. `timeout` is for a whole request.
///
/// It follows no redirect and uses no proxy, so it reaches only the server that an operator has named.
pub fn client(scheme: &str, timeout: Duration) -> Result<Client, Error> {
    let builder = builder(timeout);
    // Plain HTTP must work on a system that has no trusted roots.
    if scheme == "http" { builder.tls_certs_only([]) } else { builder.https_only(true) }.build()
}

/// The same for mutual TLS 1.3. It trusts only `authorities`, and `identity` is its own certificates and
/// key. Both are in PEM.
pub fn mutual_client(
    authorities: &[u8],
    identity: &[u8],
    timeout: Duration,
) -> Result<Client, Error> {
    builder(timeout)
        .https_only(true)
        .tls_version_min(tls::Version::TLS_1_3)
        .tls_certs_only(Certificate::from_pem_bundle(authorities)?)
        .identity(Identity::from_pem(identity)?)
        .build()
}

#[expect(clippy::disallowed_methods, reason = "this is the one place")]
fn builder(timeout: Duration) -> ClientBuilder {
    Client::builder()
        .user_agent(concat!("larkspur/", env!("CARGO_PKG_VERSION")))
        .timeout(timeout)
        .connect_timeout(CONNECT_TIMEOUT)
        .redirect(redirect::Policy::none())
        .no_proxy()
        // In HTTP/2 a timeout ends only its own stream, and a stalled connection stays in use.
        .http1_only()
        .dns_resolver(Names { made_at: Instant::now(), timeout })
}

/// The library's own look-ups would block threads that a node's disk and peers need.
struct Names {
    made_at: Instant,
    timeout: Duration,
}

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        // So a call that follows a timeout begins at another address than the one that may hang.
        let turn = self.made_at.elapsed().div_duration_f64(self.timeout) as usize;
        Box::pin(async move {
            let mut addresses =
                larkspur_api::dial::addresses_within(name.as_str(), LOOK_UP_TIMEOUT).await?;
            let first = turn % addresses.len();
            addresses.rotate_left(first);
            // The library puts the URL's port in the place of 0.
            Ok(Box::new(addresses.into_iter().map(|ip| SocketAddr::new(ip, 0))) as Addrs)
        })
    }
}
