//! How every TCP socket is set up, between members as well as for clients.

use std::{io, os::fd::AsFd};

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;

/// Makes a socket send each small burst at once.
///
/// That takes more than turning off Nagle's algorithm. Where BBR is the system's default, it paces
/// a connection at about the rate that it has seen so far. Ours are mostly idle and send in
/// bursts, so every message would wait for its turn, and a rise in load for several round trips.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        // Anyone may choose Reno; CUBIC only where the system allows it.
        let socket = SockRef::from(socket);
        _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
    socket.set_nodelay(true)
}

/// A second of one lane at several times the peak.
const RECEIVE_BYTES: usize = 4 << 20;

/// Gives a socket that is not yet connected, or all that a listener accepts, a wide window at once.
///
/// The system would start it narrow, and widen it over several round trips of a rising load. A
/// size that is set is never widened, so none is set where the system allows only less.
pub fn widen(socket: &impl AsFd) -> io::Result<()> {
    let trial = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    trial.set_recv_buffer_size(RECEIVE_BYTES)?;
    if trial.recv_buffer_size()? >= RECEIVE_BYTES {
        SockRef::from(socket).set_recv_buffer_size(RECEIVE_BYTES)?;
    }
    Ok(())
}
