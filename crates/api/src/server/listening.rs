//! A thread for a listener. A connection has no source until it is accepted, so that time cannot be
//! charged, and must not be taken from connections that are already open. The thread takes in
//! turn from two of the kernel's queues: one for addresses that connect fast, and one for the rest.

use std::{
    future::poll_fn,
    io::{self, ErrorKind},
    net::{self, SocketAddr},
    task::{Context, Poll},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use socket2::{SockAddr, SockRef, Socket};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    runtime,
    task::coop::consume_budget,
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use super::fast_origins::{FastOrigins, second_listener};
use crate::fair_share::origin;

/// Connections that the kernel may hold in one queue before they are accepted.
pub(super) const BACKLOG: usize = 4_096;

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
        // Not on the new thread: until both listen as they should, connections could change places.
        let listeners = listener.into_std().map(|first| listen_twice(first.into()));
        let stop = CancellationToken::new();
        let stopped = stop.clone();
        let run = move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                let callers = Callers::at(listeners?)?;
                // As a task, it takes turns with those that close connections, and cannot outrun them.
                tokio::spawn(accept(callers));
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

fn listen_twice(first: Socket) -> Vec<Socket> {
    _ = crate::socket::tune(&first);
    _ = first.listen(BACKLOG as i32);
    let second = second_listener(&first)
        .inspect_err(|error| tracing::warn!(%error, "cannot listen twice on one port"));
    [first].into_iter().chain(second).collect()
}

/// The connections that come to a port.
///
/// A listener is watched as a stream, because `tokio`'s own would also watch each connection that
/// it accepts, and undoing that costs about as much as accepting it.
pub struct Callers {
    /// The first is for everyone who has not connected fast.
    listeners: Vec<TcpStream>,
    /// The listener whose turn it is, and who has been sent away from the first.
    state: Mutex<(usize, FastOrigins)>,
}

impl Callers {
    fn at(listeners: Vec<Socket>) -> io::Result<Self> {
        let listeners = listeners.into_iter().map(|it| TcpStream::from_std(it.into()));
        Ok(Self { listeners: listeners.collect::<io::Result<_>>()?, state: Mutex::default() })
    }

    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Socket, SockAddr)>> {
        let (turn, fast) = &mut *self.state.lock();
        for at in (*turn..self.listeners.len()).chain(0..*turn) {
            let (listener, socket) = (&self.listeners[at], SockRef::from(&self.listeners[at]));
            while listener.poll_read_ready(context)?.is_ready() {
                match listener.try_io(Interest::READABLE, || socket.accept()) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock && at == 0 => {
                        fast.note_empty()
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    accepted => {
                        *turn = at + 1;
                        let (accepted, address) = accepted?;
                        if let Some(address) = address.as_socket().filter(|_| at == 0) {
                            fast.note_taken(origin(address), &socket);
                        }
                        return Poll::Ready(Ok((accepted, address)));
                    }
                }
            }
        }
        Poll::Pending
    }

    /// The next connection that is still open. Its socket does not block, and no runtime watches it.
    pub async fn next(&self) -> (net::TcpStream, SocketAddr) {
        loop {
            consume_budget().await;
            match poll_fn(|context| self.poll_accept(context)).await {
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
