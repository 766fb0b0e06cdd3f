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
    tuned_for(address)?.connect(address).await
}

/// As [`connect`], with [a wide window](widen_window).
pub async fn connect_wide(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = tuned_for(address)?;
    widen_window(&socket)?;
    socket.connect(address).await
}

fn tuned_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    tune(&socket).map(|()| socket)
}

/// As much as Linux lets a sender have in flight, by default.
const WIDE_WINDOW_BYTES: usize = 4 << 20;

/// Gives a socket that is not connected yet, or a listener's connections, a wide receive window from the
/// start. The kernel begins with 64 KiB, and with large packets takes up to a second to follow a sudden
/// load (journal 2864). Says whether the system allows it.
pub fn widen_window(socket: &impl AsFd) -> io::Result<bool> {
    // A buffer that has been set grows no more, so none is set unless all of it would be granted.
    let trial = TcpSocket::new_v4().or_else(|_| TcpSocket::new_v6())?;
    // Linux grants twice what is asked, for its own records.
    let is_granted = trial.set_recv_buffer_size(WIDE_WINDOW_BYTES as u32).is_ok()
        && trial.recv_buffer_size()? as usize >= 2 * WIDE_WINDOW_BYTES;
    if is_granted {
        socket2::SockRef::from(socket).set_recv_buffer_size(WIDE_WINDOW_BYTES)?;
    }
    Ok(is_granted)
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
    async fn a_window_is_wide_at_both_ends_or_else_is_left_to_the_kernel() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (is_wide, address) = (widen_window(&listener).unwrap(), listener.local_addr().unwrap());
        let (near, far) =
            (connect_wide(address).await.unwrap(), listener.accept().await.unwrap().0);
        let bytes = |socket: &TcpStream| SockRef::from(socket).recv_buffer_size().unwrap();
        let ordinary = bytes(&connect(address).await.unwrap());
        let expected = if is_wide { 2 * WIDE_WINDOW_BYTES } else { ordinary };
        assert_eq!([bytes(&near), bytes(&far)], [expected; 2]);
    }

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
