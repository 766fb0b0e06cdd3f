//! Plain HTTP/2 from a chosen address. Linux gives every address in 127/8 to the loopback device.

use std::{convert::Infallible, io, net::SocketAddr};

use axum::body::{Body, Bytes};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::{
    HeaderMap, Response,
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::net::TcpSocket;
use tokio_util::task::AbortOnDropHandle;

/// A request, which can be sent any number of times.
#[derive(Clone, Default)]
pub struct Request {
    pub path: String,
    /// With none, it is a GET.
    pub body: Option<Bytes>,
    /// The body is sent again and again, in one call.
    pub is_endless: bool,
    pub authorization: Option<String>,
}

impl Request {
    pub fn get(path: impl Into<String>) -> Self {
        Self { path: path.into(), ..Self::default() }
    }

    pub fn post(path: &str, body: impl Into<Bytes>) -> Self {
        Self { body: Some(body.into()), ..Self::get(path) }
    }

    pub fn grpc(path: &str, message: &impl Message) -> Self {
        Self::raw_grpc(path, &message.encode_to_vec())
    }

    pub fn raw_grpc(path: &str, message: &[u8]) -> Self {
        Self::post(path, [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat())
    }

    pub fn endless(self) -> Self {
        Self { is_endless: true, ..self }
    }
}

#[derive(Clone)]
pub struct Link(SendRequest<Body>);

impl Link {
    /// The task ends when the server closes the connection.
    pub async fn open(from: [u8; 4], to: SocketAddr) -> io::Result<(Self, AbortOnDropHandle<()>)> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let socket = socket.connect(to).await?;
        larkspur_api::socket::tune(&socket)?;
        let mut builder = Builder::new(TokioExecutor::new());
        builder.initial_stream_window_size(1 << 20).initial_connection_window_size(16 << 20);
        let (sender, connection) =
            builder.handshake(TokioIo::new(socket)).await.map_err(io::Error::other)?;
        Ok((Self(sender), AbortOnDropHandle::new(tokio::spawn(async { _ = connection.await }))))
    }

    pub async fn send(&mut self, request: &Request) -> hyper::Result<Response<Incoming>> {
        let Request { path, body, is_endless, authorization } = request.clone();
        let mut head = hyper::Request::builder().uri(format!("http://server{path}"));
        if path.starts_with("/larkspur.") || path.starts_with("/grpc.") {
            head = head.header("content-type", "application/grpc");
        }
        if let Some(authorization) = authorization {
            head = head.header("authorization", authorization);
        }
        let request = match body {
            None => head.body(Body::empty()),
            Some(body) if is_endless => {
                let parts = stream::repeat(body).map(Ok::<_, Infallible>);
                head.method("POST").body(Body::from_stream(parts))
            }
            Some(body) => head.method("POST").body(body.into()),
        };
        self.0.send_request(request.unwrap()).await
    }

    /// The whole body of a successful answer, or else what went wrong.
    pub async fn ask(&mut self, request: &Request) -> Result<Bytes, String> {
        let (head, body) = self.send(request).await.map_err(|it| it.to_string())?.into_parts();
        let body = body.collect().await.map_err(|it| it.to_string())?;
        let failure = failure(&head.headers).or(body.trailers().and_then(failure));
        match (failure, body.to_bytes()) {
            (None, body) if head.status.is_success() => Ok(body),
            (failure, body) => Err(failure.unwrap_or_else(|| format!("{body:?}"))),
        }
    }
}

/// The message of a gRPC answer that has just one.
pub fn message<M: Message + Default>(body: Bytes) -> M {
    M::decode(body.slice(5..)).unwrap()
}

/// The code of a failed gRPC call.
pub fn failure(headers: &HeaderMap) -> Option<String> {
    let status = headers.get("grpc-status").filter(|status| *status != "0")?;
    Some(headers.get("larkspur-code").unwrap_or(status).to_str().unwrap().to_owned())
}
