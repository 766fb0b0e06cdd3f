//! Asks the kernel what a TCP connection has sent and lost. Only Linux says so, by `sock_diag(7)`.

use std::{io, net::TcpStream};

/// Totals since the connection was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub sent_bytes: u64,
    /// Packets that were sent again and have arrived, less those that turned out to arrive twice. So a
    /// peer that is only slow to acknowledge loses none.
    pub lost_packets: u32,
}

#[cfg(not(target_os = "linux"))]
pub fn totals(_: &TcpStream) -> io::Result<Totals> {
    Err(io::ErrorKind::Unsupported.into())
}

/// This never waits, as the kernel answers within the call that asks.
#[cfg(target_os = "linux")]
pub fn totals(connection: &TcpStream) -> io::Result<Totals> {
    use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
    use netlink_packet_sock_diag::{
        AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage,
        inet::{ExtensionFlags, InetRequest, SocketId, StateFlags, nlas::Nla},
    };
    use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

    const ANY_COOKIE: [u8; 8] = [0xff; 8];

    let (near, far) = (connection.local_addr()?, connection.peer_addr()?);
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if near.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::INFO,
        states: StateFlags::all(),
        socket_id: SocketId {
            source_address: near.ip(),
            source_port: near.port(),
            destination_address: far.ip(),
            destination_port: far.port(),
            interface_id: 0,
            cookie: ANY_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);

    let (flags, protocol) = (SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, netlink::SOCK_DIAG);
    let kernel =
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(protocol))?;
    rustix::net::send(&kernel, &bytes, SendFlags::empty())?;
    let mut answer = [0; 4_096];
    let (length, _) = rustix::net::recv(&kernel, &mut answer, RecvFlags::empty())?;
    let answer = NetlinkMessage::deserialize(&answer[..length]).map_err(io::Error::other)?;
    let attributes = match answer.payload {
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => response.nlas,
        NetlinkPayload::Error(error) => return Err(error.to_io()),
        _ => return Err(io::ErrorKind::InvalidData.into()),
    };
    let totals = attributes.into_iter().find_map(|attribute| {
        let Nla::TcpInfo(info) = attribute else { return None };
        let arrived = info.total_retrans.saturating_sub(info.retrans);
        let lost_packets = arrived.saturating_sub(info.dsack_dups);
        Some(Totals { sent_bytes: info.bytes_sent, lost_packets })
    });
    // A connection that has just closed has no such attribute.
    totals.ok_or_else(|| io::ErrorKind::NotConnected.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        io::{Read, Write},
        net::TcpListener,
        time::Duration,
    };

    use socket2::{SockFilter, SockRef};

    use super::*;

    fn connection() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (near, listener.accept().unwrap().0)
    }

    /// Reads a byte at `far`, and answers it, so that `near` has the acknowledgement.
    fn answer(near: &mut TcpStream, far: &mut TcpStream) {
        far.read_exact(&mut [0]).unwrap();
        far.write_all(&[0; 5]).unwrap();
        near.read_exact(&mut [0; 5]).unwrap();
    }

    #[test]
    fn a_clean_connection_loses_nothing() {
        let (mut near, mut far) = connection();
        assert_eq!(totals(&near).unwrap(), Totals::default());
        near.write_all(&[7]).unwrap();
        answer(&mut near, &mut far);
        let Totals { sent_bytes, lost_packets } = totals(&near).unwrap();
        assert!(sent_bytes > 0 && lost_packets == 0);
    }

    #[test]
    fn a_dropped_packet_counts_at_its_sender_alone() {
        let (mut near, mut far) = connection();
        // A filter of one instruction, `ret #0`, keeps no packet.
        SockRef::from(&far).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
        near.write_all(&[7]).unwrap();
        far.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        far.read_exact(&mut [0]).unwrap_err();
        far.set_read_timeout(None).unwrap();
        SockRef::from(&far).detach_filter().unwrap();
        answer(&mut near, &mut far);
        assert!(totals(&near).unwrap().lost_packets > 0);
        assert_eq!(totals(&far).unwrap().lost_packets, 0);
    }
}
