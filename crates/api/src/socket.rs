//! How every TCP socket is set up, between members as well as for clients.

use std::io;

use tokio::net::TcpStream;

/// Has the kernel take output only while less than `bytes` are unsent. Otherwise it holds megabytes
/// for a peer that does not read. What is in flight does not count, so a long route is no slower.
pub fn limit_unsent(socket: &TcpStream, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(bytes)?;
    Ok(())
}

/// Makes a socket send each small burst at once.
///
/// That takes more than turning off Nagle's algorithm. Where BBR is the system's default, it paces
/// a connection at about the rate that it has seen so far. Ours are mostly idle and send in
/// bursts, so every message would wait for its turn, and a rise in load for several round trips.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        // Anyone may choose Reno; CUBIC only where the system allows it.
        let socket = socket2::SockRef::from(socket);
        _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
    socket.set_nodelay(true)
}
