//! The ledger comes back while its witnesses are late, or have pruned what it needs (G22b, G22f, G29).

use std::{fs, time::Duration};

use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
    layout::{Layout, Setting},
};
use larkspur_proof::SecretKey;
use tokio::{
    net::{TcpSocket, TcpStream},
    process::Command,
    time::timeout,
};

use crate::{
    archives::start_archiver,
    old_ledger::{ledger_with, restore, save, start_ledger},
    settlement::{fill_files, forgetful},
    stage::{BINARY, Stage, committee_of, larkspur, until, within},
};

#[tokio::test]
async fn a_ledger_says_which_batch_members_have_pruned_and_takes_it_from_the_archive() {
    let mut options = forgetful(10_000);
    options.settings.push(Setting::new("archives", vec!["../archive"]));
    let mut stage = Stage::start(options).await;
    let _follower = start_archiver(&stage, "archive").await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let first = fill_files(&stage).await;
    let _load = stage.till.keep_paying();
    for member in stage.everyone().iter() {
        stage.status_once(member, "prunes", |it| it.oldest_height > first).await;
    }
    let before = stage.round().await;

    restore(&mut stage, "old").await;
    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    let dir = stage.cluster.layout().dir().to_owned();
    let says_why = |line: &str| line.contains("lacks batch") && line.contains("no --archive");
    let log = || fs::read_to_string(dir.join("logs/ledger.log")).unwrap();
    until("it says what it lacks", async || log().lines().any(says_why)).await;
    stage.cluster.kill_ledger().await;

    let archive = dir.join("archive").display().to_string();
    let _ledger = ledger_with(&stage, &["--archive", &archive]).spawn().unwrap();
    stage.round_once("it settles more", |it| it.settled_height > before.settled_height).await;
    stage.till.audit().await;
}

#[tokio::test]
async fn an_old_copy_waits_for_late_members_as_long_as_its_rounds_allow() {
    let round = Duration::from_secs(3_600);
    let mut stage = Stage::start(Options { round, ..committee_of(4) }).await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let [first, second] = [1, 2].map(|seed| {
        let key = SecretKey::from_seed(&[seed; 32]);
        stage.client.draft(b"", Duration::from_secs(280)).sign(&key)
    });
    let receipt = stage.client.force(&first).await.unwrap();
    stage.hit_all(Action::Kill).await;
    restore(&mut stage, "old").await;
    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    let client = stage.client.clone();
    let force = || until("it is forced", async || client.force(&second).await.is_ok());
    assert!(timeout(Duration::from_secs(25), force()).await.is_err(), "it has signed again");
    stage.hit_all(Action::Restart).await;
    force().await;
    assert_eq!(client.force(&first).await.unwrap(), receipt);
}

/// No member runs, so the ledger's wait after its start is longer than a client's for one answer.
#[tokio::test]
async fn force_waits_for_a_ledger_that_starts_without_members() {
    let (temporary, port) = (tempfile::tempdir().unwrap(), TcpSocket::new_v4().unwrap());
    // It stays bound, so that nobody but the ledger gets it.
    port.set_reuseaddr(true).and_then(|()| port.bind(([127, 0, 0, 1], 0).into())).unwrap();
    let (address, layout) = (port.local_addr().unwrap(), Layout::at(&temporary.path().join("net")));
    let init = format!("init --dir net --base-port {}", address.port());
    assert_eq!(larkspur(temporary.path(), &init).await.0, 0);
    let mut ledger = Command::new(BINARY);
    ledger.args(["ledger", "--round-seconds", "43", "--listen", &address.to_string()]);
    ledger.arg("--committee").arg(layout.committee()).arg("--key").arg(layout.ledger_key());
    ledger.arg("--data").arg(layout.ledger_data()).arg("--mirror").arg(layout.ledger_mirror());
    let _ledger = ledger.kill_on_drop(true).spawn().unwrap();
    until("it listens", async || TcpStream::connect(address).await.is_ok()).await;
    let forced =
        within("it is final", larkspur(layout.dir(), "force pay --ledger-only --wait")).await;
    assert_eq!(forced.0, 0, "{forced:?}");
}
