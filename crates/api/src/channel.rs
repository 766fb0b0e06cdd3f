//! The client's end of the transport.

mod unsent;

use std::{
    future::ready,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::{TryFutureExt, future::BoxFuture};
use http_body_util::BodyExt;
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;
use tonic::{
    Status,
    body::Body,
    transport::{self, ClientTlsConfig, Endpoint},
};
use tower::{Service, service_fn};

use self::unsent::Unsent;
use crate::{
    Code, MAX_MESSAGE_BYTES, Refusal, dial,
    v1::{ledger_client::LedgerClient, member_client::MemberClient},
};

/// Large frames cost fewer system calls per byte.
const FRAME_BYTES: u32 = 256 << 10;
/// Lets a feed carry over 100 MB/s across a continent.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Several streams' worth, so that a feed that nobody reads does not hold up answers.
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
/// No call is begun with more than this unsent. It is a poster's whole window.
const MAX_UNSENT_BYTES: usize = 32 << 20;

/// A connection to a server that is not trusted.
#[derive(Clone, Debug)]
pub struct Channel {
    transport: transport::Channel,
    unsent: Unsent,
}

impl From<transport::Channel> for Channel {
    fn from(transport: transport::Channel) -> Self {
        Self { transport, unsent: Unsent::default() }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.transport.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        if self.unsent.bytes() > MAX_UNSENT_BYTES {
            let refusal = Refusal::new(Code::Unreachable, "it has not read earlier requests");
            return Box::pin(ready(Ok(Status::from(refusal).into_http())));
        }
        let request = request.map(|body| self.unsent.count(body));
        Box::pin(self.transport.call(request).map_ok(without_details))
    }
}

/// A URL that cannot be dialled.
#[derive(Debug, thiserror::Error)]
pub enum ChannelError {
    /// It is not an `http` or `https` URL.
    #[error("{0:?} is not a URL like http://host:port or https://host:port")]
    Url(String),
    /// TLS cannot be set up, as when the system has no trusted roots.
    #[error("cannot set up TLS")]
    Tls(#[from] transport::Error),
}

/// Counts the bytes that arrive on some channels, whether or not they complete a message.
#[derive(Clone, Default)]
pub struct Meter(Arc<AtomicU64>);

impl Meter {
    /// How many have arrived so far.
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// A channel that connects on first use, and again whenever it has broken. It notices a frozen
/// server within ten seconds. `https` trusts the system's roots, or those in `SSL_CERT_FILE`.
///
/// It must be called inside a tokio runtime.
pub fn channel(url: &str) -> Result<Channel, ChannelError> {
    metered_channel(url, Meter::default())
}

/// A [`channel`] that adds what it receives to `meter`.
pub fn metered_channel(url: &str, meter: Meter) -> Result<Channel, ChannelError> {
    let endpoint = endpoint(url, ClientTlsConfig::new().with_native_roots())?;
    let mut turns = 0..;
    let connector = service_fn(move |uri| {
        let Meter(total) = meter.clone();
        let count = move |read: &[u8]| _ = total.fetch_add(read.len() as u64, Relaxed);
        connect(uri, turns.next().unwrap_or_default())
            .map_ok(|socket| TokioIo::new(InspectReader::new(socket, count)))
    });
    let channel = endpoint
        .connect_timeout(Duration::from_secs(3))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_keep_alive_interval(Duration::from_secs(5))
        .keep_alive_timeout(Duration::from_secs(5))
        .keep_alive_while_idle(true)
        .connect_with_connector_lazy(connector);
    Ok(channel.into())
}

async fn connect(uri: Uri, turn: usize) -> io::Result<TcpStream> {
    let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
    let address = format!("{}:{port}", uri.host().unwrap_or_default());
    dial::first_to_connect(&address, turn, crate::socket::connect).await
}

/// Whether [`channel`] accepts `url`, given a system with trusted roots.
pub fn is_valid_url(url: &str) -> bool {
    endpoint(url, ClientTlsConfig::new()).is_ok()
}

fn endpoint(url: &str, tls: ClientTlsConfig) -> Result<Endpoint, ChannelError> {
    let bad_url = || ChannelError::Url(url.to_owned());
    let endpoint = Endpoint::from_shared(url.to_owned()).map_err(|_| bad_url())?;
    match endpoint.uri().scheme_str() {
        Some("http") => Ok(endpoint),
        Some("https") => Ok(endpoint.tls_config(tls)?),
        _ => Err(bad_url()),
    }
}

/// `tonic` panics if a status's details are not base64, so any server could stop its clients. We
/// never read them.
fn without_details(mut response: Response<Body>) -> Response<Body> {
    response.headers_mut().remove(Status::GRPC_STATUS_DETAILS);
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                trailers.remove(Status::GRPC_STATUS_DETAILS);
            }
            frame
        }))
    })
}

/// A member's API over a new [`channel`], able to read the largest batch.
pub fn member_client(url: &str) -> Result<MemberClient<Channel>, ChannelError> {
    Ok(MemberClient::new(channel(url)?).max_decoding_message_size(MAX_MESSAGE_BYTES))
}

/// The ledger's API over a new [`channel`], able to read the largest batch.
pub fn ledger_client(url: &str) -> Result<LedgerClient<Channel>, ChannelError> {
    Ok(LedgerClient::new(channel(url)?).max_decoding_message_size(MAX_MESSAGE_BYTES))
}
