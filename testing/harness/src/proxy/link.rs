//! One connection through the proxy: two sockets, and the bytes on their way between them.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice, Read, Write},
    net::Shutdown,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use mio::{Interest, Registry, Token, event::Event, net::TcpStream};

use super::{Route, TICK, bandwidth::Path};

const MAX_CHUNKS_A_WRITE: usize = 32;
/// On a capped link, flows take turns of one tick's bytes, and at least this many.
const MIN_TURN_BYTES: usize = 1_500;
/// A flow queues its next turn this long before its last one ends, so that the link does not idle.
const TURN_LEAD: Duration = Duration::from_millis(2);

pub(super) struct Link {
    route: Route,
    near: End,
    /// Dialled only while the route is not cut.
    far: Option<End>,
    /// From the near end to the far one, and back.
    flows: [Flow; 2],
}

impl Link {
    pub(super) fn new(
        stream: TcpStream,
        route: Route,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let (near, [out, back]) =
            (End::new(stream, registry, token)?, Path::both_ways(&route.links));
        let flows = [Flow::new(route.delays[0], out), Flow::new(route.delays[1], back)];
        Ok(Self { route, near, far: None, flows })
    }

    /// Records what the near (0) or far (1) socket has become ready for.
    pub(super) fn notice(&mut self, side: usize, event: &Event) {
        if let Some(end) = if side == 0 { Some(&mut self.near) } else { self.far.as_mut() } {
            end.closing |= event.is_read_closed() || event.is_error();
            end.readable |= event.is_readable() || end.closing;
            end.writable |= event.is_writable() || event.is_write_closed() || event.is_error();
        }
    }

    /// Moves what can be moved, and says whether the link is still open.
    pub(super) fn work(
        &mut self,
        now: Instant,
        buffer: &mut [u8],
        registry: &Registry,
        far_token: Token,
    ) -> bool {
        if self.route.cut.is_set() {
            // A caller that gave up during a cut never reached the other side.
            return self.far.is_some() || !self.near.closing;
        }
        if self.far.is_none() {
            let dialled = TcpStream::connect(self.route.to);
            self.far = dialled.and_then(|stream| End::new(stream, registry, far_token)).ok();
        }
        let (Some(far), [out, back]) = (&mut self.far, &mut self.flows) else { return false };
        out.write(now, far);
        back.write(now, &mut self.near);
        out.read(&mut self.near, buffer, self.route.max_held_bytes);
        back.read(far, buffer, self.route.max_held_bytes);
        !(out.finished && back.finished)
    }

    /// Whether it will have work to do without a socket saying so.
    pub(super) fn is_busy(&self) -> bool {
        !self.route.cut.is_set() && self.flows.iter().any(|flow| !flow.held.is_empty())
    }
}

struct End {
    stream: TcpStream,
    readable: bool,
    writable: bool,
    closing: bool,
}

impl End {
    fn new(mut stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, readable: false, writable: false, closing: false })
    }
}

/// One direction of a link.
struct Flow {
    delay: Duration,
    path: Path,
    /// Chunks, each with when it is due. An empty chunk is the end of the stream.
    held: VecDeque<(Instant, Bytes)>,
    held_bytes: usize,
    read_to_end: bool,
    finished: bool,
}

impl Flow {
    fn new(delay: Duration, path: Path) -> Self {
        Self {
            delay,
            path,
            held: VecDeque::new(),
            held_bytes: 0,
            read_to_end: false,
            finished: false,
        }
    }

    fn read(&mut self, from: &mut End, buffer: &mut [u8], max_held_bytes: usize) {
        while from.readable && !self.read_to_end && self.held_bytes < max_held_bytes {
            let turn_bytes = self.path.bytes_in(TICK);
            let is_queued =
                |(due, _): &(Instant, _)| *due > Instant::now() + self.delay + TURN_LEAD;
            if turn_bytes.is_some() && self.held.back().is_some_and(is_queued) {
                return;
            }
            let room = turn_bytes.map_or(buffer.len(), |it| it.clamp(MIN_TURN_BYTES, buffer.len()));
            let buffer = &mut buffer[..room];
            let len = match from.stream.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    from.readable = false;
                    return;
                }
                result => result.unwrap_or(0),
            };
            // A short read has drained the socket, which saves the call that would say so.
            from.readable = len == buffer.len() || from.closing;
            self.read_to_end = len == 0;
            self.held_bytes += len;
            // The clock is read after the bytes, so that no delay is ever too short.
            let carried_at = self.path.carry(Instant::now(), len, Duration::MAX);
            let due = carried_at.expect("nothing waits for ever") + self.delay;
            self.held.push_back((due, Bytes::copy_from_slice(&buffer[..len])));
        }
    }

    fn write(&mut self, now: Instant, to: &mut End) {
        while to.writable && self.held.front().is_some_and(|(due, _)| *due <= now) {
            let due = self.held.iter().take_while(|(due, chunk)| *due <= now && !chunk.is_empty());
            let slices: Vec<_> =
                due.take(MAX_CHUNKS_A_WRITE).map(|(_, chunk)| IoSlice::new(chunk)).collect();
            if slices.is_empty() {
                return self.finish(to);
            }
            match to.stream.write_vectored(&slices) {
                Ok(written) => self.consume(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => to.writable = false,
                Err(_) => self.finish(to),
            }
        }
    }

    fn consume(&mut self, mut written: usize) {
        self.held_bytes -= written;
        while let Some((_, chunk)) = self.held.front_mut().filter(|_| written > 0) {
            let step = written.min(chunk.len());
            chunk.advance(step);
            written -= step;
            if chunk.is_empty() {
                self.held.pop_front();
            }
        }
    }

    fn finish(&mut self, to: &End) {
        // This fails only if the other side has gone already.
        let _ = to.stream.shutdown(Shutdown::Write);
        *self =
            Self { read_to_end: true, finished: true, ..Self::new(self.delay, self.path.clone()) };
    }
}
