//! Faults in what a node has around it: name servers, the reader of its logs, signals and settings.

use std::{
    fs::{self, File, Permissions},
    io::{ErrorKind, Write},
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Stdio,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::dial::NameServer;
use larkspur_client::Route;
use larkspur_harness::faults::Action;
use larkspur_member::TlsFiles;
use larkspur_proof::MemberId;
use rustix::{
    fs::{CWD, Mode, OFlags, mkfifoat},
    process::{Pid, Signal, kill_process},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    process::Command,
};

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
            stage.configure(member, |config| {
                _ = config.dial.insert(peer.to_string(), address.clone())
            });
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

fn hang_up(pid: Pid) {
    kill_process(pid, Signal::HUP).unwrap();
}

/// Its first file is a pipe, so the signal comes while it is reading that.
#[tokio::test]
async fn sighup_does_not_kill_a_node_that_is_still_reading_its_settings() {
    for arguments in [
        "member --config pipe",
        "ledger --committee pipe --key pipe --data a --mirror b --listen 127.0.0.1:0",
        "follower --committee pipe --data a --listen 127.0.0.1:0",
        "watch --committee pipe --data a --listen 127.0.0.1:0",
    ] {
        let (dir, mut node) = (tempfile::tempdir().unwrap(), Command::new(BINARY));
        let (path, mut pipe) = (dir.path().join("pipe"), None);
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        node.args(arguments.split(' ')).current_dir(&dir).stderr(Stdio::null());
        let mut node = node.kill_on_drop(true).spawn().unwrap();
        until("it opens the pipe", async || {
            pipe = rustix::fs::open(&path, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()).ok();
            pipe.is_some()
        })
        .await;
        hang_up(Pid::from_raw(node.id().unwrap() as i32).unwrap());
        drop(pipe);
        let ended = within("it refuses the empty file", node.wait()).await.unwrap();
        assert!(ended.code().is_some(), "{arguments}: {ended}");
    }
}

async fn until_logged(stage: &Stage, member: MemberId, words: &[&str]) {
    let has_words = |line: &str| words.iter().all(|word| line.contains(word));
    until(&format!("it logs {words:?}"), async || stage.log(member).lines().any(has_words)).await;
}

#[tokio::test]
async fn a_member_says_why_it_cannot_dial_and_takes_a_new_address_on_sighup() {
    let (mut stage, member) = (Stage::start(committee_of(4)).await, MemberId(0));
    let right = stage.config(member);
    let nowhere = format!("127.0.99.1:{}", peer_port(&stage, MemberId(3)));
    stage.configure(member, |config| {
        config.dial.insert("3".into(), nowhere.clone());
        config.ledger_url = Some(format!("http://{nowhere}"));
    });
    stage.hit(Action::Kill, member).await;
    stage.hit(Action::Restart, member).await;
    for what in ["cannot reach a member", "cannot reach the ledger"] {
        until_logged(&stage, member, &["WARN", what, &nowhere, "Connection refused"]).await;
    }

    let (pid, path) = (stage.pid(member), stage.cluster.layout().config(member));
    fs::write(&path, "dial = ").unwrap();
    hang_up(pid);
    until_logged(&stage, member, &["nothing was reloaded", "line 1"]).await;

    fs::write(&path, right.to_toml().unwrap()).unwrap();
    hang_up(pid);
    until_logged(&stage, member, &["the other changes take a restart"]).await;
    stage.status_once(member, "has all its links", |it| it.connected.len() == 3).await;
    assert_eq!(stage.pid(member), pid);
    stage.finish().await;
}

#[tokio::test]
async fn a_member_warns_of_a_dial_entry_that_names_nobody() {
    let (mut stage, member) = (Stage::start(committee_of(4)).await, MemberId(0));
    let address = format!("127.0.0.1:{}", peer_port(&stage, MemberId(3)));
    let entries = ["3", "4", "member-3", "membre-3"].map(|key| (key.into(), address.clone()));
    stage.configure(member, |config| config.dial.extend(entries));
    hang_up(stage.pid(member));
    until_logged(&stage, member, &["WARN", "no member", r#"["4", "membre-3"]"#]).await;
    stage.hit(Action::Kill, member).await;
}

/// Writes a certificate for 127.0.0.1 that expires in `year` to `cert`, with its `key`, and adds it to
/// `roots`.
fn write_certificate(dir: &Path, year: i32) {
    let mut wanted = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    wanted.not_after = rcgen::date_time_ymd(year, 1, 1);
    wanted.distinguished_name.push(rcgen::DnType::CommonName, year.to_string());
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = wanted.self_signed(&key).unwrap().pem();
    fs::write(dir.join("key"), key.serialize_pem()).unwrap();
    fs::write(dir.join("cert"), &certificate).unwrap();
    let mut roots = File::options().append(true).create(true).open(dir.join("roots")).unwrap();
    roots.write_all(certificate.as_bytes()).unwrap();
}

/// What `larkspur status` says of member 0, if that is at `address` and speaks TLS.
async fn status_over_tls(stage: &Stage, dir: &Path, address: &str) -> String {
    let mut file = stage.cluster.committee().file().clone();
    file.members[0].url = format!("https://{address}");
    fs::write(dir.join("committee.json"), serde_json::to_string(&file).unwrap()).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["status", "--committee", "committee.json"]).current_dir(dir);
    let output = command.env("SSL_CERT_FILE", dir.join("roots")).output().await.unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    said.lines().find(|line| line.starts_with("  0 ")).expect(&said).to_owned()
}

#[tokio::test]
async fn an_expired_certificate_is_reported_and_sighup_replaces_it() {
    let (mut stage, member) = (Stage::start(committee_of(4)).await, MemberId(0));
    let folder = tempfile::tempdir().unwrap();
    let (dir, plain) = (folder.path(), stage.config(member));
    write_certificate(dir, 2001);
    let files = TlsFiles { certificate: dir.join("cert"), key: dir.join("key") };
    stage.configure(member, |config| config.tls = Some(files));
    hang_up(stage.pid(member));
    until_logged(&stage, member, &["nothing was reloaded", "TLS on or off takes a restart"]).await;
    stage.hit(Action::Kill, member).await;
    stage.hit(Action::Restart, member).await;
    until_logged(&stage, member, &["ERROR", "the TLS certificate has expired", "2001"]).await;

    let mut follower = Command::new(BINARY);
    follower.args(
        "--json follower --listen 127.0.0.1:0 --tls-certificate cert --tls-key key".split(' '),
    );
    follower.env("LARKSPUR_COMMITTEE", stage.cluster.layout().committee()).current_dir(dir);
    let mut follower = follower.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let started = BufReader::new(follower.stdout.take().unwrap()).lines().next_line().await;
    let started: Value = serde_json::from_str(&started.unwrap().unwrap()).unwrap();
    let nodes = [
        (stage.pid(member), format!("127.0.0.1:{}", plain.api_listen.port())),
        (
            Pid::from_raw(follower.id().unwrap() as i32).unwrap(),
            started["url"].as_str().unwrap().replace("https://", ""),
        ),
    ];
    for (_, address) in &nodes {
        let said = status_over_tls(&stage, dir, address).await;
        assert!(said.contains("unreachable") && said.contains("expired"), "{said}");
    }

    // A renewer may signal when it has written only one of the files.
    fs::write(dir.join("key"), rcgen::KeyPair::generate().unwrap().serialize_pem()).unwrap();
    hang_up(stage.pid(member));
    until_logged(&stage, member, &["nothing was reloaded", "cannot be used together"]).await;
    assert!(status_over_tls(&stage, dir, &nodes[0].1).await.contains("expired"));

    write_certificate(dir, 4001);
    for (pid, address) in &nodes {
        hang_up(*pid);
        until("it answers", async || status_over_tls(&stage, dir, address).await.contains("batch"))
            .await;
    }
    stage.configure(member, |config| *config = plain);
    stage.hit(Action::Kill, member).await;
    stage.finish().await;
}

#[tokio::test]
async fn one_key_that_runs_twice_raises_an_alarm_and_restarts_do_not() {
    let (mut stage, member, peer) = (Stage::start(committee_of(4)).await, MemberId(0), MemberId(1));
    let alarm = "a member's key runs in two processes at once";
    for _ in 0..5 {
        stage.hit(Action::Kill, member).await;
        stage.hit(Action::Restart, member).await;
        stage.status_once(member, "has all its links", |it| it.connected.len() == 3).await;
    }
    let admin = stage.config(peer).admin_listen;
    assert!(get(admin, "/metrics").await.contains("larkspur_twin_links_total 0\n"));

    let (dir, any) = (tempfile::tempdir().unwrap(), "127.0.0.1:0".parse().unwrap());
    let mut config = stage.config(member);
    (config.peer_listen, config.api_listen, config.admin_listen) = (any, any, any);
    (config.data, config.mirror) = (dir.path().join("data"), None);
    fs::write(dir.path().join("member.toml"), config.to_toml().unwrap()).unwrap();
    let mut twin = Command::new(BINARY);
    twin.args(["member", "--config", "member.toml"]).current_dir(&dir).stderr(Stdio::null());
    let _twin = twin.kill_on_drop(true).spawn().unwrap();
    until_logged(&stage, peer, &["ERROR", alarm, "peer=0"]).await;
    assert!(!get(admin, "/metrics").await.contains("larkspur_twin_links_total 0\n"));
    stage.till.confirm_by(20, 100, Route::Pinned(peer)).await;
    stage.till.audit().await;
}

#[tokio::test]
async fn a_second_copy_of_the_last_member_raises_the_alarm_too() {
    let (stage, last) = (Stage::start(committee_of(4)).await, MemberId(3));
    let (dir, any) = (tempfile::tempdir().unwrap(), "127.0.0.1:0".parse().unwrap());
    let (mut config, log) = (stage.config(last), dir.path().join("log"));
    (config.peer_listen, config.api_listen, config.admin_listen) = (any, any, any);
    (config.data, config.mirror) = (dir.path().join("data"), None);
    fs::write(dir.path().join("member.toml"), config.to_toml().unwrap()).unwrap();
    let mut twin = Command::new(BINARY);
    twin.args(["member", "--config", "member.toml"]).current_dir(&dir);
    let mut twin = twin.stderr(File::create(&log).unwrap()).kill_on_drop(true).spawn().unwrap();
    until("it starts", async || fs::read_to_string(&log).unwrap().contains("no safety state"))
        .await;
    until_logged(&stage, MemberId(0), &["ERROR", "runs in two processes at once", "peer=3"]).await;
    stage.till.confirm(20).await;
    assert!(twin.try_wait().unwrap().is_none());
}

async fn ask(address: SocketAddr, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

/// Sends a request and closes the sending half, as `nc -N` does.
async fn ask_and_close(address: SocketAddr, request: &str) -> String {
    let mut socket = ask(address, request).await;
    socket.shutdown().await.unwrap();
    answer(socket).await
}

async fn answer(mut socket: TcpStream) -> String {
    let mut answer = String::new();
    within("it answers", socket.read_to_string(&mut answer)).await.unwrap();
    answer
}

async fn get(address: SocketAddr, path: &str) -> String {
    answer(ask(address, &format!("GET {path} HTTP/1.0\r\n\r\n")).await).await
}

#[tokio::test]
async fn a_request_is_answered_if_its_sender_closes_its_half() {
    let stage = Stage::start(committee_of(4)).await;
    let config = stage.config(MemberId(0));
    for _ in 0..100 {
        let answer = ask_and_close(config.admin_listen, "GET /livez HTTP/1.0\r\n\r\n").await;
        assert!(answer.starts_with("HTTP/1.0 200"), "no answer after a half-close: {answer}");
    }
    for transaction in stage.till.sign(5, 10) {
        let body =
            json!({ "transaction": BASE64_STANDARD.encode(transaction.bytes()) }).to_string();
        let post = format!(
            "POST /v1/transactions HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        let answer = ask_and_close(config.api_listen, &post).await;
        assert!(answer.contains("preconfirmation"), "no answer after a half-close: {answer}");
    }
}

#[tokio::test]
async fn feeds_tell_proxies_not_to_hold_them_back() {
    let stage = Stage::start(committee_of(4)).await;
    let file = stage.cluster.committee().file();
    for url in [&file.members[0].url, &file.ledger.url] {
        let address = url.trim_start_matches("http://").parse().unwrap();
        let feed = ask(address, "GET /v1/feed HTTP/1.1\r\nhost: x\r\n\r\n").await;
        let (mut lines, mut head) = (BufReader::new(feed).lines(), Vec::new());
        while let Some(line) = lines.next_line().await.unwrap().filter(|it| !it.is_empty()) {
            head.push(line);
        }
        assert!(head.contains(&"x-accel-buffering: no".into()), "{head:?}");
    }
}

/// The admin port keeps 32 connections, and all of these come from the prober's own address.
#[tokio::test]
async fn idle_connections_do_not_block_a_health_check() {
    let stage = Stage::start(committee_of(4)).await;
    let admin = stage.config(MemberId(0)).admin_listen;
    for request in ["", "GET /livez HTTP/1.1\r\nhost: x\r\n\r\n"] {
        let mut idle = Vec::new();
        for _ in 0..100 {
            let mut socket = TcpStream::connect(admin).await.unwrap();
            if !request.is_empty() {
                socket.write_all(request.as_bytes()).await.unwrap();
                socket.read_u8().await.unwrap();
            }
            idle.push(socket);
        }
        for _ in 0..10 {
            let answer = get(admin, "/readyz").await;
            assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
        }
    }
}
