//! The server's end of the transport: gRPC and HTTP/JSON on one port, with bounded connections.

mod connections;
mod tls;

use std::{io, pin::pin, time::Duration};

use axum::{Router, http::Request};
use hyper::body::Incoming;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tower::ServiceExt;

use self::connections::{Connections, Watched};
pub use self::{
    connections::{Connection, origin},
    tls::{Tls, TlsError},
};

/// Large frames cost fewer system calls a byte.
pub(crate) const FRAME_BYTES: u32 = 256 << 10;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// How long calls in progress may take to finish once the server is told to stop.
const GRACE: Duration = Duration::from_secs(1);

/// What a server allows its clients.
#[derive(Clone, Debug)]
pub struct Options {
    /// At this many, a new connection displaces the quietest one of the address that has most.
    pub max_connections: usize,
    /// The most calls at once on one connection. HTTP/2 makes further ones wait at the client.
    pub max_streams: u32,
    /// The most unread bytes that one connection may have sent.
    pub window_bytes: u32,
    /// A connection on which no byte moves for this long is closed.
    pub idle_timeout: Duration,
    /// Serve TLS, and nothing else.
    pub tls: Option<Tls>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            max_connections: 512,
            max_streams: 256,
            window_bytes: 16 << 20,
            idle_timeout: Duration::from_secs(60),
            tls: None,
        }
    }
}

/// Serves `router` until `stop` resolves, and then for at most a second more.
///
/// Add a gRPC service with `tonic::service::Routes::new(service).into_axum_router()`. Every
/// request carries its [`Connection`] as an extension.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    options: Options,
    stop: impl Future<Output = ()>,
) {
    let (stopping, stopped) = watch::channel(false);
    let server = Server { http: http(&options), router, options, stopped };
    let (mut open, mut tasks) = (Connections::default(), JoinSet::new());
    let mut sweep = tokio::time::interval(server.options.idle_timeout / 4);
    let mut stop = pin!(stop);
    loop {
        tokio::select! {
            () = &mut stop => break,
            _ = sweep.tick() => open.close_idle(server.options.idle_timeout),
            Some(ended) = tasks.join_next_with_id() => {
                open.forget(ended.map_or_else(|error| error.id(), |(task, _)| task));
            }
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    open.make_room(server.options.max_connections);
                    open.add(socket, address, |socket, connection| {
                        tasks.spawn(server.clone().accept(socket, connection))
                    });
                }
                Err(error) => {
                    // Most likely out of file descriptors, which trying again at once cannot cure.
                    tracing::warn!(%error, "cannot accept a connection");
                    open.close_quietest();
                    sleep(Duration::from_millis(20)).await;
                }
            },
        }
    }
    drop(listener);
    stopping.send_replace(true);
    _ = timeout(GRACE, async { while tasks.join_next().await.is_some() {} }).await;
}

fn http(options: &Options) -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(options.idle_timeout)
        .max_buf_size(FRAME_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(options.max_streams)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_frame_size(FRAME_BYTES)
        // Half, so that one stream that is not being read leaves room for the others.
        .initial_stream_window_size(options.window_bytes / 2)
        .initial_connection_window_size(options.window_bytes);
    builder
}

#[derive(Clone)]
struct Server {
    http: Builder<TokioExecutor>,
    router: Router,
    options: Options,
    stopped: watch::Receiver<bool>,
}

impl Server {
    async fn accept(self, socket: Watched<TcpStream>, connection: Connection) {
        let Connection { address, closed, .. } = connection.clone();
        let served = async {
            crate::socket::tune(socket.get_ref())?;
            match self.options.tls.clone() {
                Some(tls) => {
                    self.speak_http(tls.acceptor().accept(socket).await?, connection).await
                }
                None => self.speak_http(socket, connection).await,
            }
        };
        if let Some(Err(error)) = closed.run_until_cancelled(served).await {
            tracing::debug!(%address, %error, "a connection failed");
        }
    }

    async fn speak_http(
        mut self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        connection: Connection,
    ) -> io::Result<()> {
        let service = self.router.map_request(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(connection.clone());
            request
        });
        let service = TowerToHyperService::new(service);
        let mut serving = pin!(self.http.serve_connection(TokioIo::new(socket), service));
        tokio::select! {
            result = &mut serving => return result.map_err(io::Error::other),
            _ = self.stopped.wait_for(|&stopped| stopped) => serving.as_mut().graceful_shutdown(),
        }
        serving.await.map_err(io::Error::other)
    }
}
