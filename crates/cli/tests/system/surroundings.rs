//! Faults in what a node has around it: name servers, the reader of its logs, signals and settings.

use std::{
    fs::{self, File, Permissions},
    io::{ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use larkspur_api::dial::NameServer;
use larkspur_client::Route;
use larkspur_harness::faults::Action;
use larkspur_proof::MemberId;
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use tokio::process::Command;

use crate::stage::{BINARY, Stage, committee_of, until, within};

/// A script that runs the binary with its own arguments, and then `more`.
fn wrapper(dir: &Path, more: &str) -> PathBuf {
    let path = dir.join("larkspur");
    fs::write(&path, format!("#!/bin/sh\nexec {BINARY} \"$@\" {more}\n")).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
    path
}

fn peer_port(stage: &Stage, member: MemberId) -> u16 {
    stage.config(member).peer_listen.port()
}

/// Each name's first address has nobody listening.
#[tokio::test]
async fn a_member_that_goes_down_with_its_name_servers_is_only_one_fault() {
    let (names, dir) = (NameServer::start().await, tempfile::tempdir().unwrap());
    let mut options = committee_of(4);
    options.binary = wrapper(dir.path(), &format!("--name-servers {}", names.address));
    let mut stage = Stage::start(options).await;
    let name = |member| format!("m{member}.test");
    for peer in stage.everyone().iter() {
        let ip = stage.config(peer).peer_listen.ip().to_string();
        names.set(&name(peer), &["127.0.99.1", &ip]);
        let address = format!("{}:{}", name(peer), peer_port(&stage, peer));
        for member in stage.everyone().iter() {
            stage.configure(member, |config| _ = config.dial.insert(peer.0, address.clone()));
        }
    }
    stage.hit_all(Action::Kill).await;
    stage.hit_all(Action::Restart).await;
    stage.cluster.wait_until_ready().await.unwrap();

    let dead = MemberId(3);
    names.silence(&name(dead));
    stage.hit(Action::Kill, dead).await;
    until("its name is asked for in vain", async || names.ignored(&name(dead)) >= 6).await;
    for member in (0..3).map(MemberId) {
        stage.till.confirm_by(20, 100, Route::Pinned(member)).await;
    }
    // Only the last good answer can bring it back.
    stage.hit(Action::Restart, dead).await;
    stage.status_once(dead, "has all its links", |it| it.connected.len() == 3).await;
    stage.finish().await;
}

#[tokio::test]
async fn nodes_go_on_though_the_reader_of_their_logs_has_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("stderr");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let pipe = rustix::fs::open(&path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap();
    let mut pipe = File::from(pipe);
    let full = std::iter::repeat_with(|| pipe.write(b".")).find_map(Result::err).unwrap();
    assert_eq!(full.kind(), ErrorKind::WouldBlock);

    // Every node logs as it starts.
    let mut options = committee_of(4);
    options.binary = wrapper(dir.path(), &format!("2> {}", path.display()));
    let mut stage = Stage::start(options.clone()).await;
    stage.till.confirm(20).await;
    stage.prove_that_it_signs(MemberId(3)).await;
    stage.finish().await;

    let mut failing = Command::new(options.binary);
    let ended = failing.args(["member", "--config", "missing.toml"]).kill_on_drop(true).status();
    assert_eq!(within("a failed start ends", ended).await.unwrap().code(), Some(1));
}

#[tokio::test]
async fn a_misspelt_log_level_is_refused() {
    let mut command = Command::new(BINARY);
    command.args(["member", "--config", "missing.toml"]).env("LARKSPUR_LOG", "warning");
    let output = command.output().await.unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(said.contains("LARKSPUR_LOG=warning") && said.contains("warn, info"), "{said}");
}
