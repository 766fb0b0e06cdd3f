//! A dead mount, played by a library that is preloaded into a second run of the test.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::{
    env, fs,
    io::{BufRead, BufReader},
    process::{self, Command, Stdio},
    time::Duration,
};

use larkspur_archive::{Access, Location};
use tokio::time::timeout;

use crate::stage::eventually;

const SHIM: &str = r#"
#include <unistd.h>
char *realpath(const char *path, char *resolved) {
    write(2, "hangs\n", 6);
    for (;;) pause();
}
ssize_t readlink(const char *path, char *target, size_t length) { return !realpath(path, 0); }
void *opendir(const char *path) { return realpath(path, 0); }
int mkdir(const char *path, unsigned mode) { return !realpath(path, 0); }
"#;
/// Only the second run has this variable.
const ARCHIVE: &str = "LARKSPUR_TEST_DEAD_ARCHIVE";

/// Nodes open their archives in these ways before they serve.
#[tokio::test]
async fn a_dead_mount_under_an_archive_blocks_no_start() {
    if let Some(path) = env::var_os(ARCHIVE) {
        for access in [Access::Await, Access::Read, Access::Write] {
            Location::Directory(path.clone().into()).open(access, |_| None).unwrap();
        }
        Location::require_distinct(&[path.into_string().unwrap(), "s3://other".into()]).unwrap();
        process::exit(0);
    }
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [source, shim] = ["shim.c", "shim.so"].map(|it| dir.path().join(it));
    fs::write(&source, SHIM).unwrap();
    let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&shim, &source]).status();
    assert!(built.unwrap().success());

    let mut node = Command::new(env::current_exe().unwrap());
    node.arg("a_dead_mount_under_an_archive").env(ARCHIVE, dir.path()).env("LD_PRELOAD", shim);
    let mut node = node.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // This ends when the shim is reached, or the process exits.
    _ = BufReader::new(node.stderr.as_mut().unwrap()).lines().any(|it| it.unwrap() == "hangs");
    let ended =
        timeout(Duration::from_secs(60), eventually("it ends", async || node.try_wait().unwrap()))
            .await;
    node.kill().unwrap();
    node.wait().unwrap();
    assert!(ended.expect("the start waits for the mount").success());
}
