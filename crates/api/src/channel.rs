//! The client's end of the transport.

use std::time::Duration;

use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tokio::net::TcpStream;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tower::ServiceExt;

use crate::{
    MAX_MESSAGE_BYTES,
    v1::{ledger_client::LedgerClient, member_client::MemberClient},
};

/// Lets a feed carry over 100 MB/s across a continent.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Several streams' worth, so that a feed that nobody reads does not hold up answers.
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;

/// A URL that cannot be dialled.
#[derive(Debug, thiserror::Error)]
pub enum ChannelError {
    /// It is not an `http` or `https` URL.
    #[error("{0:?} is not a URL like http://host:port or https://host:port")]
    Url(String),
    /// TLS cannot be set up, as when the system has no trusted roots.
    #[error("cannot set up TLS")]
    Tls(#[from] tonic::transport::Error),
}

/// A channel that connects on first use, and again whenever it has broken. It notices a frozen
/// server within ten seconds. `https` trusts the system's roots, or those in `SSL_CERT_FILE`.
///
/// It must be called inside a tokio runtime.
pub fn channel(url: &str) -> Result<Channel, ChannelError> {
    let bad_url = || ChannelError::Url(url.to_owned());
    let endpoint = Endpoint::from_shared(url.to_owned()).map_err(|_| bad_url())?;
    let endpoint = match endpoint.uri().scheme_str() {
        Some("http") => endpoint,
        Some("https") => endpoint.tls_config(ClientTlsConfig::new().with_native_roots())?,
        _ => return Err(bad_url()),
    };
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    // Tuning fails only for a socket that is already broken, which its first use will show.
    let connector = connector.map_response(|socket: TokioIo<TcpStream>| {
        _ = crate::socket::tune(socket.inner());
        socket
    });
    Ok(endpoint
        .connect_timeout(Duration::from_secs(3))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(crate::server::FRAME_BYTES)
        .http2_keep_alive_interval(Duration::from_secs(5))
        .keep_alive_timeout(Duration::from_secs(5))
        .keep_alive_while_idle(true)
        .connect_with_connector_lazy(connector))
}

/// A member's API over a new [`channel`], able to read the largest batch.
pub fn member_client(url: &str) -> Result<MemberClient<Channel>, ChannelError> {
    Ok(MemberClient::new(channel(url)?).max_decoding_message_size(MAX_MESSAGE_BYTES))
}

/// The ledger's API over a new [`channel`], able to read the largest batch.
pub fn ledger_client(url: &str) -> Result<LedgerClient<Channel>, ChannelError> {
    Ok(LedgerClient::new(channel(url)?).max_decoding_message_size(MAX_MESSAGE_BYTES))
}
