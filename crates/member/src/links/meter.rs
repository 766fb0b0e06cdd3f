//! Bounds what a peer can make TLS read, beyond the frames that its token bucket pays for (F1).
//!
//! A record costs about as much to decrypt whether it holds one byte or a thousand, and some hold
//! none. So bytes are counted as they leave the socket, and only frames earn the right to more.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader, ReadBuf},
    net::TcpStream,
};

/// rustls alone would read 4 KiB at a time.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// How far TLS may read ahead of the frames. It needs room for one piece, and two records of 16 KiB.
const MAX_CREDIT_BYTES: usize = 128 << 10;
/// What a piece or a signal earns beside its contents. Its header takes 4 bytes, and a record of its own 22.
const HEADER_BYTES: usize = 64;
/// Contents earn one byte more for this many. A member's full records need one for 744.
const CONTENTS_PER_EXTRA_BYTE: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("its TLS records carry too little")]
pub struct Wasteful;

/// How many more bytes TLS may read from one socket.
#[derive(Clone)]
pub struct Meter(Arc<AtomicUsize>);

impl Default for Meter {
    fn default() -> Self {
        Self(Arc::new(MAX_CREDIT_BYTES.into()))
    }
}

impl Meter {
    pub fn on_header(&self) {
        self.credit(HEADER_BYTES);
    }

    pub fn on_contents(&self, bytes: usize) {
        self.credit(bytes + bytes / CONTENTS_PER_EXTRA_BYTE);
    }

    fn credit(&self, bytes: usize) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |it| Some(MAX_CREDIT_BYTES.min(it + bytes)));
    }

    fn debit(&self, bytes: usize) -> io::Result<()> {
        let debited = self.0.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes));
        debited.map(drop).map_err(|_| io::Error::other(Wasteful))
    }
}

/// A socket whose reads fail with [`Wasteful`] once its meter has run out.
pub struct MeteredSocket {
    socket: BufReader<TcpStream>,
    meter: Meter,
}

impl MeteredSocket {
    pub fn new(socket: TcpStream) -> Self {
        let meter = Meter::default();
        Self { socket: BufReader::with_capacity(READ_BUFFER_BYTES, socket), meter }
    }

    pub fn meter(&self) -> Meter {
        self.meter.clone()
    }

    pub fn socket(&self) -> &TcpStream {
        self.socket.get_ref()
    }

    pub fn socket_mut(&mut self) -> &mut TcpStream {
        self.socket.get_mut()
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        Poll::Ready(self.meter.debit(buffer.filled().len() - before))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
