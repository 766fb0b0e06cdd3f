//! A watcher that has the sample's chain, and can reach no member.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use larkspur_follower::{Alarm, Config, Error, Follower};
use larkspur_proof::{Claim, Committee, MemberId, Preconfirmation, codec::Codec};
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Runtime, task::JoinHandle};

use super::{NOWHERE, ask};
use crate::{
    Target,
    files::{Snapshot, append, open_store},
    sample::{SAMPLE, committee},
};

const TAKE_IN: &[u8] = b"POST /v1/preconfirmations\n";

pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).enable_all().build().expect("it can start")
});

/// A watcher's directory, with nothing but the chain in it.
pub(super) static CHAIN: LazyLock<Snapshot> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("there is a temporary directory");
    let mut store = open_store(&dir.path().join("log")).expect("it is empty");
    SAMPLE.batches.iter().for_each(|batch| append(&mut store, batch));
    drop(store);
    Snapshot::of(dir.path())
});

pub(super) static UNREACHABLE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let mut file = committee().file().clone();
    file.members.iter_mut().for_each(|member| member.url = NOWHERE.into());
    file.ledger.url = NOWHERE.into();
    Arc::new(Committee::new(file).expect("only its URLs differ"))
});

fn start(data: &Path) -> Result<(SocketAddr, JoinHandle<Error>), Error> {
    RUNTIME.block_on(async {
        let (committee, long) = (UNREACHABLE.clone(), Duration::from_secs(3_600));
        let config = Config {
            retention: Some(long),
            poll_interval: long,
            ..Config::watcher(committee, data.into())
        };
        let watcher = Follower::open(config, &larkspur_ledger::StandInBackend)?;
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
        let address = listener.local_addr().expect("it is bound");
        let run = async {
            let Err(error) = watcher.run(listener).await;
            error
        };
        Ok((address, tokio::spawn(run)))
    })
}

fn rival() -> Preconfirmation {
    SAMPLE.fork.preconfirmation(0).expect("it has an entry")
}

/// No client may stop it. It calls only the chain consistent, and only the fork a conflict. After an
/// alarm it vouches for nothing, as it cannot reach the ledger.
pub const WATCHER_API: Target = Target {
    name: "watcher_api",
    seeds: || {
        let posts = SAMPLE.preconfirmations().map(|proof| [TAKE_IN, &proof.to_bytes()].concat());
        let gets = ["v1/status", "v1/alarms/001.lkev", "metrics", "livez"];
        posts.chain(gets.map(|path| format!("GET /{path}\n").into())).collect()
    },
    run: |input| {
        type Watcher = LazyLock<((SocketAddr, JoinHandle<Error>), TempDir)>;
        static WATCHER: Watcher = LazyLock::new(|| {
            let dir = CHAIN.restore_with(&[]);
            let started = start(dir.path()).expect("its files are sound");
            assert_eq!(ask(started.0, &[TAKE_IN, &rival().to_bytes()].concat()), Some(409));
            (started, dir)
        });
        static UNALARMED: Watcher = LazyLock::new(|| {
            let dir = CHAIN.restore_with(&[]);
            (start(dir.path()).expect("its files are sound"), dir)
        });
        let ((address, task), _) = &*WATCHER;
        let mut answer = Vec::new();
        let status = super::ask_for_body(*address, input, &mut answer);
        assert!(status != Some(500) && !task.is_finished());
        let is_judged = matches!(status, Some(200 | 202 | 409));
        if let Some(body) = input.strip_prefix(TAKE_IN).filter(|_| is_judged) {
            let proof = Preconfirmation::from_bytes(body.to_vec()).expect("it was judged");
            SAMPLE.assert_placed(&proof.id, proof.position());
            assert_eq!(status, Some(409));
            // A conflict and a refusal have the same status.
            let is_fork = proof.header() == SAMPLE.fork.header();
            let has = |field| String::from_utf8_lossy(&answer).contains(field);
            assert_eq!((has("\"culprits\""), has("\"advice\"")), (is_fork, !is_fork));
            if !is_fork {
                assert_eq!(ask(UNALARMED.0.0, input), Some(200));
            }
        }
        is_judged
    },
};

/// An alarm or a held claim, neither of which has a checksum. The watcher may stop with an error,
/// but must accuse nobody on the word of a damaged claim.
pub const WATCHER_FILES: Target = Target {
    name: "watcher_files",
    seeds: || {
        let (kind, summary) = ("height".into(), "two headers".into());
        let files = vec!["001.lkev".into()];
        let alarm =
            Alarm { kind, summary, culprits: vec![MemberId(1)], files, fork_in_epoch: Some(1) };
        let claims = [SAMPLE.batches[1].preconfirmation(0).expect("it has an entry"), rival()];
        let claims = claims.map(|proof| Claim::from(proof).to_bytes());
        claims.into_iter().chain(serde_json::to_vec(&alarm)).collect()
    },
    run: |input| {
        let dir = CHAIN.restore_with(&[]);
        let is_alarm = input.starts_with(b"{");
        let path = dir.path().join(if is_alarm { "alarms/001.json" } else { "held/2-2.claim" });
        fs::create_dir(path.parent().expect("it is inside")).expect("it is writable");
        fs::write(&path, input).expect("it has room");
        let Ok((address, task)) = start(dir.path()) else { return false };
        let paths = ["v1/status", "metrics", "v1/status"];
        let statuses = paths.map(|path| ask(address, format!("GET /{path}\n").as_bytes()));
        task.abort();
        _ = RUNTIME.block_on(task);
        if !is_alarm && dir.path().join("alarms/001.json").exists() {
            let claim = Claim::from_bytes(input.to_vec()).expect("it was read");
            assert_eq!(claim.certified, SAMPLE.fork.certified.clone().into());
        }
        statuses == [Some(200); 3]
    },
};
