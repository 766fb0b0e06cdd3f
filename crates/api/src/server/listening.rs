//! A thread for a listener. A connection has no source until it is accepted, so that time cannot be
//! charged, and must not be taken from connections that are already open.

use std::{
    io::{self, ErrorKind},
    net::{self, SocketAddr},
    os::fd::OwnedFd,
    thread,
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    runtime,
    task::coop::consume_budget,
    time::sleep,
};
use tokio_util::sync::CancellationToken;

/// Connections that the kernel may hold before they are accepted.
const BACKLOG: i32 = 4_096;

/// Dropping it stops the thread and its tasks, and waits until the port is free.
pub struct Listening {
    stop: CancellationToken,
    thread: Option<thread::JoinHandle<()>>,
}

impl Listening {
    /// Runs `accept` on a new thread, with a runtime of its own. A failure to start is logged, and
    /// closes the port.
    pub fn start<F: Future<Output = ()> + Send + 'static>(
        listener: TcpListener,
        accept: impl FnOnce(Callers) -> F + Send + 'static,
    ) -> Self {
        let (stop, listener) = (CancellationToken::new(), listener.into_std());
        let stopped = stop.clone();
        let run = move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                let listener = TcpStream::from_std(OwnedFd::from(listener?).into())?;
                _ = SockRef::from(&listener).listen(BACKLOG);
                // As a task, it takes turns with those that close connections, and cannot outrun them.
                tokio::spawn(accept(Callers(listener)));
                stopped.cancelled().await;
                Ok(())
            })
        };
        let log = |error: io::Error| tracing::error!(%error, "cannot accept connections");
        let thread = thread::Builder::new().name("listener".into());
        let thread = thread.spawn(move || run().unwrap_or_else(log)).map_err(log).ok();
        Self { stop, thread }
    }
}

/// The connections that come to a port.
///
/// The listener is watched as a stream, because `tokio`'s own would also watch each connection that
/// it accepts, and undoing that costs about as much as accepting it.
pub struct Callers(TcpStream);

impl Callers {
    /// The next connection that is still open. Its socket does not block, and no runtime watches it.
    pub async fn next(&self) -> (net::TcpStream, SocketAddr) {
        loop {
            consume_budget().await;
            match self.0.async_io(Interest::READABLE, || SockRef::from(&self.0).accept()).await {
                Ok((socket, address)) => {
                    let socket = net::TcpStream::from(socket);
                    if socket.set_nonblocking(true).is_ok()
                        && is_open(&socket)
                        && let Some(address) = address.as_socket()
                    {
                        return (socket, address);
                    }
                }
                Err(error) => {
                    // Most likely no file descriptor is left, so wait before retrying.
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(20)).await;
                }
            }
        }
    }
}

fn is_open(socket: &net::TcpStream) -> bool {
    socket.peek(&mut [0]).map_or_else(|it| it.kind() == ErrorKind::WouldBlock, |bytes| bytes > 0)
}

impl Drop for Listening {
    fn drop(&mut self) {
        self.stop.cancel();
        if let Some(thread) = self.thread.take() {
            // A panic there has already been reported.
            _ = thread.join();
        }
    }
}
