//! A member that is started in the middle of an upgrade, with either binary (N13). The data is what
//! release 0.2.0 left, in an epoch that names protocol 10.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Stdio,
};

use larkspur_member::{Config, protocol};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use crate::stage::{BINARY, within};

const RELEASED: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released/4e01fe61.tar.xz");
const CONFIG: &str = "member-0/member.toml";

async fn unpack() -> TempDir {
    let dir = TempDir::new().unwrap();
    let tar = Command::new("tar").args(["-xf", RELEASED]).current_dir(&dir).status();
    assert!(tar.await.unwrap().success());
    dir
}

/// It has a network of its own, as the files name fixed ports that others may be using.
fn member(binary: &Path, dir: &TempDir) -> Command {
    let mut command = Command::new("unshare");
    command
        .arg("-rn")
        .arg(binary)
        .args(["member", "--config", CONFIG])
        .current_dir(dir)
        .kill_on_drop(true);
    command
}

/// A stand-in for a release that speaks this protocol. As a member, it only prints its arguments.
fn write_release(path: &Path, protocol: u32) {
    let script = format!("#!/bin/sh\nif [ $1 = epoch ]; then echo {protocol}; else echo $@; fi\n");
    fs::write(path, script).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

async fn assert_hands_over(binary: &Path, dir: &TempDir) {
    let output = within("it hands over", member(binary, dir).output()).await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.stdout, format!("member --config {CONFIG}\n").as_bytes(), "{said}");
}

fn files(dir: &TempDir) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths =
        fs::read_dir(dir.path().join("member-0/data")).unwrap().map(|it| it.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap_or_default())).collect()
}

#[tokio::test]
async fn a_binary_that_is_started_too_early_changes_nothing() {
    let dir = unpack().await;
    let before = files(&dir);
    let mut running = member(BINARY.as_ref(), &dir).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(running.stderr.take().unwrap()).lines();
    within("it says that it is too new", async {
        while !lines.next_line().await.unwrap().expect("it runs").contains("too new") {}
    })
    .await;
    running.kill().await.unwrap();
    assert!(files(&dir) == before, "it has changed the data");
}

#[tokio::test]
async fn a_binary_that_is_installed_before_the_upgrade_starts_the_previous_one() {
    let dir = unpack().await;
    let (before, installed) = (files(&dir), dir.path().join("larkspur"));
    fs::copy(BINARY, &installed).unwrap();
    write_release(&dir.path().join("larkspur.previous"), 10);
    assert_hands_over(&installed, &dir).await;
    assert!(files(&dir) == before, "it has changed the data");
}

#[tokio::test]
async fn a_binary_whose_successor_has_written_the_data_starts_that_again() {
    let dir = unpack().await;
    let (path, next) = (dir.path().join(CONFIG), dir.path().join("next"));
    let config = Config { next_binary: Some(next.clone()), ..Config::load(&path).unwrap() };
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    larkspur_store::fixtures::set_later_version(&config.data).unwrap();

    // It must not start itself for ever.
    write_release(&next, protocol());
    let output = within("it gives up", member(BINARY.as_ref(), &dir).output()).await.unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("format version"), "{output:?}");
    write_release(&next, protocol() + 1);
    assert_hands_over(BINARY.as_ref(), &dir).await;
}

#[tokio::test]
async fn a_member_that_loses_its_disk_before_the_upgrade_starts_the_previous_binary() {
    let dir = unpack().await;
    let (path, installed) = (dir.path().join(CONFIG), dir.path().join("larkspur"));
    let config = Config { next_binary: Some(installed.clone()), ..Config::load(&path).unwrap() };
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    fs::remove_dir_all(&config.data).unwrap();
    fs::create_dir(&config.data).unwrap();
    fs::copy(BINARY, &installed).unwrap();
    write_release(&dir.path().join("larkspur.previous"), 10);
    assert_hands_over(&installed, &dir).await;
    assert!(!config.data.join("manifest").exists(), "it has made a store");
}
