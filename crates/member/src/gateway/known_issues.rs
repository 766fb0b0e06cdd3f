//! Open bugs of a member that a fork has halted. `docs/known-issues.md` describes each.

use std::{net::TcpStream, thread, time::Duration};

use larkspur_proof::fixtures::Fixture;
use larkspur_store::Store;
use tokio::net::TcpSocket;
use tokio_util::sync::CancellationToken;

use super::serve_forensics;
use crate::Config;

/// A port that no other test is given, and that refuses connections until the member listens on it.
fn reserve() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

#[test]
#[should_panic(expected = "a liveness probe would restart the halted member")]
fn known_issue_a_member_that_a_fork_has_halted_fails_its_liveness_probe() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), [(); 3].map(|()| reserve()));
    let [peers, api, admin] = ports.each_ref().map(|it| it.local_addr().unwrap());
    let config = Config::new(peers, api, admin);
    let store = Store::open(dir.path(), Fixture::new(4).committee, Default::default()).unwrap();
    let (log, stop) = ((store.reader.clone(), store.ids.clone()), CancellationToken::new());
    let is_alive = thread::scope(|scope| {
        let halted = scope.spawn(|| serve_forensics(&config, log, Default::default(), &stop));
        while TcpStream::connect(api).is_err() {
            assert!(!halted.is_finished(), "it serves no evidence");
            thread::sleep(Duration::from_millis(5));
        }
        thread::sleep(Duration::from_millis(500));
        let is_alive = TcpStream::connect(admin).is_ok();
        stop.cancel();
        is_alive
    });
    assert!(is_alive, "a liveness probe would restart the halted member");
}
