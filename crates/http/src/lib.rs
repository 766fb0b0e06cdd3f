//! The HTTP client for Ethereum nodes and object stores. Clippy forbids making one anywhere else.

use std::{net::SocketAddr, time::Duration};

pub use reqwest::{Client, Error};
use reqwest::{
    dns::{Addrs, Name, Resolve, Resolving},
    redirect,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A client for URLs with this scheme, `http` or `https`. `timeout` is for a whole request.
///
/// It follows no redirect and uses no proxy, so it reaches only the server that an operator has named.
#[expect(clippy::disallowed_methods, reason = "this is the one place")]
pub fn client(scheme: &str, timeout: Duration) -> Result<Client, Error> {
    let builder = Client::builder()
        .user_agent(concat!("larkspur/", env!("CARGO_PKG_VERSION")))
        .timeout(timeout)
        .connect_timeout(CONNECT_TIMEOUT)
        .redirect(redirect::Policy::none())
        .no_proxy()
        // In HTTP/2 a timeout ends only its own stream, and a stalled connection stays in use.
        .http1_only()
        .dns_resolver(Names);
    // Plain HTTP must work on a system that has no trusted roots.
    if scheme == "http" { builder.tls_certs_only([]) } else { builder.https_only(true) }.build()
}

/// The library's own look-ups would block threads that a node's disk and peers need.
struct Names;

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses = larkspur_api::dial::addresses(name.as_str()).await?;
            // The library puts the URL's port in the place of 0.
            Ok(Box::new(addresses.into_iter().map(|ip| SocketAddr::new(ip, 0))) as Addrs)
        })
    }
}
