//! The stand-in ledger, on a thread of its own.

use std::{
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::LazyLock,
    thread::{self, JoinHandle},
    time::Duration,
};

use larkspur_api::v1;
use larkspur_ledger::{Config, Directories, Service, ServiceError};
use larkspur_proof::codec::Codec;
use tempfile::TempDir;
use tokio::{runtime, sync::oneshot};

use super::{ask, grpc, is_served, post_json, reads, unexpired};
use crate::{
    Target,
    sample::{SAMPLE, committee},
};

pub const LEDGER_API: Target = Target {
    name: "ledger_api",
    seeds: || {
        let batches = [&SAMPLE.batches[0], &SAMPLE.fork].map(|it| it.to_bytes().into()).into();
        let own = vec![
            grpc("Ledger/Post", &v1::PostRequest { batches, ..Default::default() }),
            grpc("Ledger/Force", &v1::ForceRequest { transaction: unexpired(8).bytes().clone() }),
            grpc("Ledger/Rounds", &v1::RoundsRequest { from_round: 1 }),
            grpc("Ledger/Read", &v1::ReadRequest { from_height: 1, count: 2 }),
            post_json("/v1/forced", &unexpired(9)),
            b"GET /v1/rounds/1\n".into(),
        ];
        [reads("Ledger"), own].concat()
    },
    run: |input| is_served(LEDGER.0.api, input),
};

pub static LEDGER: LazyLock<(Ledger, TempDir)> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("there is a temporary directory");
    let ledger = Ledger::create(dir.path());
    ledger.fill();
    (ledger, dir)
});

/// It closes a round only when told to, and stops when it is dropped.
pub struct Ledger {
    pub api: SocketAddr,
    pub admin: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Ledger {
    pub fn create(dir: &Path) -> Self {
        let key = SAMPLE.fixture.ledger.public();
        larkspur_ledger::create_directories(&Directories::under(dir), &key).expect("it is empty");
        Self::start(dir).expect("it is new")
    }

    pub fn start(dir: &Path) -> Result<Self, ServiceError> {
        let service = Service::open(Config {
            committee: committee().clone(),
            key: SAMPLE.fixture.ledger.clone().into(),
            dirs: Directories::under(dir),
            round_length: Duration::from_secs(86_400),
            signing_delay: Duration::ZERO,
            disowned_through: Default::default(),
            min_free_disk_bytes: 0,
            tls: None,
        })?;
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").expect("a port is free"));
        let [api, admin] = listeners.each_ref().map(|it| it.local_addr().expect("it is bound"));
        let (stop, stopped) = oneshot::channel();
        let serve = async move {
            let [api, admin] = listeners.map(|listener| {
                listener.set_nonblocking(true).expect("it is a socket");
                tokio::net::TcpListener::from_std(listener).expect("there is a runtime")
            });
            // Stopping is the right answer to damage.
            _ = service
                .with_test_controls(true)
                .serve(api, Some(admin), async { _ = stopped.await })
                .await;
        };
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        let thread = thread::spawn(move || runtime.expect("it can start").block_on(serve));
        Ok(Self { api, admin, running: Some((stop, thread)) })
    }

    /// Settles the sample's first batch, and forces a transaction in each of three rounds. The
    /// last stays open.
    pub fn fill(&self) {
        let batches = vec![SAMPLE.batches[0].to_bytes().into()];
        ask(self.api, &grpc("Ledger/Post", &v1::PostRequest { batches, ..Default::default() }));
        let force = |salt| is_served(self.api, &post_json("/v1/forced", &unexpired(salt)));
        assert!(force(1) && self.close_round() && force(2) && self.close_round() && force(3));
    }

    pub fn close_round(&self) -> bool {
        ["stall", "resume"]
            .iter()
            .all(|verb| ask(self.admin, format!("POST /{verb}\n").as_bytes()) == Some(200))
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().expect("the ledger does not panic");
        }
    }
}
