use std::{
    io::{ErrorKind, Read, Write},
    net::{TcpListener, TcpStream},
    time::Instant,
};

use super::*;

struct Setup {
    _proxy: Proxy,
    server: TcpListener,
    entrance: SocketAddr,
    cut: Cut,
    servers_link: Bandwidth,
}

impl Setup {
    fn new(delays_ms: [u64; 2]) -> Self {
        let (server, cut) = (TcpListener::bind("127.0.0.1:0").unwrap(), Cut::default());
        let (to, delays) = (server.local_addr().unwrap(), delays_ms.map(Duration::from_millis));
        let mut routes = Routes::new(None);
        let route = Route { cut: cut.clone(), ..Route::new(to, delays) };
        let (servers_link, entrance) = (route.links[1].clone(), routes.add(route).unwrap());
        Self { _proxy: routes.serve(0).unwrap(), server, entrance, cut, servers_link }
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        (TcpStream::connect(self.entrance).unwrap(), self.server.accept().unwrap().0)
    }
}

fn time_one_byte(from: &mut TcpStream, to: &mut TcpStream) -> Duration {
    let sent = Instant::now();
    from.write_all(&[1]).unwrap();
    to.read_exact(&mut [0]).unwrap();
    sent.elapsed()
}

#[test]
fn nothing_arrives_sooner_than_its_directions_delay() {
    let setup = Setup::new([5, 20]);
    let (mut near, mut far) = setup.connect();
    for _ in 0..20 {
        assert!(time_one_byte(&mut near, &mut far) >= Duration::from_millis(5));
        assert!(time_one_byte(&mut far, &mut near) >= Duration::from_millis(20));
    }
}

#[test]
fn a_slow_reader_holds_the_sender_back_and_then_gets_every_byte_and_the_end() {
    let setup = Setup::new([2, 2]);
    let (mut near, mut far) = setup.connect();
    let pattern: Vec<u8> = (0..251).cycle().take(251 * 4096).collect();
    near.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
    let mut sent = 0;
    while let Ok(written) = near.write(&pattern[sent % 251..]) {
        sent += written;
        assert!(sent < 256 << 20, "the proxy holds whatever it is sent");
    }
    drop(near);
    let mut received = Vec::new();
    far.read_to_end(&mut received).unwrap();
    assert!(received.into_iter().eq((0..251).cycle().take(sent)));
}

#[test]
fn connections_share_the_cap_of_a_link() {
    let setup = Setup::new([0, 0]);
    let (connections, began) = ([setup.connect(), setup.connect()], Instant::now());
    setup.servers_link.set(8);
    thread::scope(|scope| {
        for (mut near, mut far) in connections {
            scope.spawn(move || near.write_all(&[7; 100_000]).unwrap());
            scope.spawn(move || far.read_exact(&mut [0; 100_000]).unwrap());
        }
    });
    assert!(began.elapsed() >= Duration::from_millis(200));
}

#[test]
fn a_cut_is_silent_and_a_heal_delivers_what_was_sent() {
    let setup = Setup::new([0, 0]);
    let (mut near, mut far) = setup.connect();
    setup.cut.set(true);
    near.write_all(b"late").unwrap();
    drop(near);
    let _caller = TcpStream::connect(setup.entrance).unwrap();

    far.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert_eq!(far.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    setup.server.set_nonblocking(true).unwrap();
    assert_eq!(setup.server.accept().unwrap_err().kind(), ErrorKind::WouldBlock);

    setup.cut.set(false);
    far.set_read_timeout(None).unwrap();
    assert_eq!(std::io::read_to_string(far).unwrap(), "late");
    setup.server.set_nonblocking(false).unwrap();
    setup.server.accept().unwrap();
}

#[test]
fn a_caller_learns_that_nobody_listens() {
    let Setup { _proxy, server, entrance, .. } = Setup::new([1, 1]);
    drop(server);
    let mut near = TcpStream::connect(entrance).unwrap();
    assert_eq!(near.read(&mut [0]).unwrap_or(0), 0);
}
