//! How every TCP socket is set up, between members as well as for clients.

use std::{io, net::SocketAddr, os::fd::AsFd};

use tokio::net::{TcpSocket, TcpStream};

/// An algorithm for TCP's congestion control. Only Linux lets a socket choose one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CongestionControl {
    /// Sends a burst at once. But it slows down at every lost packet, and starts slowly after idling.
    Cubic,
    /// Keeps its rate through both. But it paces a connection at about the rate that it has seen so
    /// far, so each message waits for its turn.
    Bbr,
}

impl CongestionControl {
    /// Chooses it for a socket, or for those that a listener will accept. It fails if the kernel lacks
    /// it. BBR's pacing outlasts a change to CUBIC, so choose that before connecting or listening.
    pub fn apply(self, socket: &impl AsFd) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        {
            let choose = |name: &[u8]| socket2::SockRef::from(socket).set_tcp_congestion(name);
            match self {
                // Anyone may choose Reno; CUBIC only where the system allows it.
                Self::Cubic => choose(b"cubic").or_else(|_| choose(b"reno"))?,
                Self::Bbr => choose(b"bbr")?,
            }
        }
        Ok(())
    }
}

/// Makes a socket that is not connected yet send each small burst at once, whatever the system's
/// defaults. A listener passes that on to the connections that it accepts.
pub fn tune(socket: &impl AsFd) -> io::Result<()> {
    // A kernel that refuses still has a congestion control, which only costs time.
    _ = CongestionControl::Cubic.apply(socket);
    socket2::SockRef::from(socket).set_tcp_nodelay(true)
}

/// Connects a socket that has been [tuned](tune).
pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    tune(&socket)?;
    socket.connect(address).await
}

/// Has the kernel take output only while less than `bytes` are unsent. Otherwise it holds megabytes
/// for a peer that does not read. What is in flight does not count, so a long route is no slower.
pub fn limit_unsent(socket: &TcpStream, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(bytes)?;
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockRef;
    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::*;
    use crate::server::Listening;

    #[tokio::test]
    async fn both_ends_of_a_connection_are_tuned_from_its_first_packet() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // Where the kernel has BBR, this plays a system whose default it is.
        _ = CongestionControl::Bbr.apply(&listener);
        let (address, (accepted, caller)) =
            (listener.local_addr().unwrap(), tokio::sync::oneshot::channel());
        let _port = Listening::start(listener, |callers| async move {
            accepted.send(callers.next().await.0).unwrap();
        });
        let mut near = connect(address).await.unwrap();
        near.write_u8(0).await.unwrap();
        for socket in [SockRef::from(&near), SockRef::from(&caller.await.unwrap())] {
            let name = socket.tcp_congestion().unwrap();
            assert!(name.starts_with(b"cubic") || name.starts_with(b"reno"), "{name:?}");
            assert!(socket.tcp_nodelay().unwrap());
        }
    }
}
