//! `larkspur follower --archive` and `larkspur archive verify`, as processes beside a real committee.

use std::{
    fs,
    path::Path,
    process::Stdio,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use larkspur_archive::{Access, Archive, Chunk, EncodedChunk, Head, Location, Object};
use larkspur_harness::cluster::{Cluster, Options};
use larkspur_proof::{
    Committee, Round, SecretKey, TransactionDraft, Via, codec::Codec, fixtures::Fixture,
};
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::{sleep, timeout},
};

const BINARY: &str = env!("CARGO_BIN_EXE_larkspur");

/// An archive, and all the environment that a process gets.
struct Place {
    url: String,
    variables: Vec<(String, String)>,
}

impl Place {
    fn command(&self, committee: &Path, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.env_clear().envs(self.variables.clone()).env("LARKSPUR_COMMITTEE", committee);
        command.arg("--json").args(arguments.split_whitespace()).arg(&self.url);
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    fn follower(&self, committee: &Path, data: &Path) -> Command {
        let mut command =
            self.command(committee, "follower --listen 127.0.0.1:0 --max-connections 9 --archive");
        command.arg("--data").arg(data);
        command
    }

    async fn mark(&self, committee: &Path) {
        assert!(self.command(committee, "archive mark").status().await.unwrap().success());
    }

    /// The exit code, and the lines of stdout.
    async fn verify(&self, committee: &Path, range: &str) -> (i32, Vec<Value>) {
        let output = self.command(committee, &format!("archive verify {range}")).output().await;
        let output = output.unwrap();
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        (output.status.code().unwrap(), lines.map(Result::unwrap).collect())
    }

    /// Waits until the head has moved beyond `height`, and some of the log is settled.
    async fn until_valid_beyond(&self, committee: &Path, height: u64, follower: &mut Child) -> u64 {
        let wait = async {
            loop {
                assert_eq!(follower.try_wait().unwrap(), None);
                if let (0, lines) = self.verify(committee, "").await
                    && let Some(last) = lines[0]["last_height"].as_u64().filter(|&it| it > height)
                    && lines[0]["settled_height"].as_u64() > Some(0)
                {
                    return last;
                }
                sleep(Duration::from_millis(200)).await;
            }
        };
        timeout(Duration::from_secs(120), wait).await.expect("the archive verifies")
    }

    fn store(&self) -> Arc<dyn ObjectStore> {
        let variable =
            |name: &str| self.variables.iter().find(|it| it.0 == name).map(|it| it.1.clone());
        self.url.parse::<Location>().unwrap().open(Access::Write, variable).unwrap()
    }
}

/// The exit code and stderr of a command that must end by itself.
async fn failure(mut command: Command) -> (i32, String) {
    let output = timeout(Duration::from_secs(120), command.output()).await.unwrap().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

/// Its stderr must be piped.
async fn until_logged(process: &mut Child, words: &str) {
    let mut lines = BufReader::new(process.stderr.as_mut().unwrap()).lines();
    let logged = async { while !lines.next_line().await.unwrap().unwrap().contains(words) {} };
    timeout(Duration::from_secs(120), logged).await.expect(words);
}

fn write_committee(dir: &Path, committee: &Committee) -> std::path::PathBuf {
    let mut file = committee.file().clone();
    // No test may dial a port that another program could have.
    file.ledger.url = "http://127.0.0.1:0".into();
    file.members.iter_mut().for_each(|member| member.url.clone_from(&file.ledger.url));
    fs::write(dir.join("committee.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    dir.join("committee.json")
}

/// With the task that submits to it.
async fn busy_cluster() -> (Cluster, tokio::task::JoinHandle<()>) {
    let options = Options { round: Duration::from_millis(500), ..Options::new(BINARY, 4) };
    let cluster = Cluster::start(&options).await.unwrap();
    let (client, network) = (cluster.client().unwrap(), cluster.committee().network());
    let load = tokio::spawn(async move {
        for salt in 0.. {
            let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
            let (expiry_ms, payload) = (now_ms + 60_000, &[7; 2_000]);
            let draft = TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload };
            client.submit(draft.sign(&SecretKey::from_seed(&[1; 32]))).await;
        }
    });
    (cluster, load)
}

async fn from_submission_to_repair(place: &Place) {
    let (dir, (cluster, load)) = (tempfile::tempdir().unwrap(), busy_cluster().await);
    let committee = &cluster.layout().committee();
    let start = |name| place.follower(committee, &dir.path().join(name)).spawn().unwrap();

    // Whenever a writer is killed, the archive is whole, and the next goes on, also from an empty disk.
    let mut height = 0;
    for data in ["first", "first", "second"] {
        let mut follower = start(data);
        height = place.until_valid_beyond(committee, height, &mut follower).await;
        follower.kill().await.unwrap();
        assert_eq!(place.verify(committee, "").await.0, 0);
    }

    let (store, damaged, lost) =
        (place.store(), Object::Batches(Chunk(1)), Object::Round(Round(1)));
    store.put(&damaged.path(), "not a chunk".into()).await.unwrap();
    store.delete(&lost.path()).await.unwrap();
    let (code, lines) = place.verify(committee, "").await;
    let faults = lines.iter().filter_map(|it| it["object"].as_str().zip(it["fault"].as_str()));
    let expected = [("rounds/00000000/0001", "missing"), ("batches/00000000/0001", "damaged")];
    assert_eq!((code, Vec::from_iter(faults)), (3, expected.to_vec()));
    assert_eq!(place.verify(committee, "--from 100000000 --to 100000001").await.0, 3);

    let (code, error) = failure(place.follower(
        &write_committee(dir.path(), &Fixture::new(4).committee),
        &dir.path().join("other"),
    ))
    .await;
    assert!(code == 1 && error.contains("was written for network"), "{error}");

    store.delete(&Object::Head.path()).await.unwrap();
    let height = place.until_valid_beyond(committee, height, &mut start("second")).await;
    assert!(!load.is_finished());

    // With the members and the ledger out of reach, an empty follower rebuilds the log, as its own
    // archive shows.
    let (alone, copy) = (write_committee(dir.path(), cluster.committee()), dir.path().join("copy"));
    let mut follower =
        place.command(&alone, "follower --listen 127.0.0.1:0 --max-connections 9 --read-archive");
    follower.arg("--archive").arg(&copy).arg("--data").arg(dir.path().join("third"));
    let (_follower, copy) = (
        follower.spawn().unwrap(),
        Place { url: copy.display().to_string(), variables: Vec::new() },
    );
    let range = format!("--to {height}");
    let copied = async {
        while copy.verify(&alone, &range).await.0 != 0 {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(120), copied).await.expect("the follower reads the archive");
}

#[tokio::test]
async fn a_directory_outlasts_killed_writers_and_is_repaired() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("{}/new/an archive", dir.path().display());
    from_submission_to_repair(&Place { url, variables: Vec::new() }).await;
}

#[tokio::test]
#[ignore = "it needs an S3 server, which crates/archive/test-s3.sh starts"]
async fn s3_outlasts_killed_writers_and_is_repaired() {
    let variable = |name: &str| (name.to_owned(), std::env::var(name).expect(name));
    let names = ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    let mut place =
        Place { url: "s3://archive/a/prefix".into(), variables: names.map(variable).into() };
    assert!(place.variables[0].1.starts_with("http://127.0.0.1:"), "only for a local server");
    from_submission_to_repair(&place).await;

    place.variables[0].1 = place.variables[0].1.replace("127.0.0.1", "localhost");
    // The server is found by name too. Keys that it refuses say nothing of the archive.
    let dir = tempfile::tempdir().unwrap();
    place.variables[2].1 = "wrong".into();
    let (code, error) = failure(
        place.command(&write_committee(dir.path(), &Fixture::new(4).committee), "archive verify"),
    )
    .await;
    assert!(code == 1 && error.contains("403"), "{error}");
}

#[tokio::test]
async fn a_directory_whose_volume_is_not_mounted_is_not_made_anew() {
    let (dir, (cluster, _load)) = (tempfile::tempdir().unwrap(), busy_cluster().await);
    let [volume, away, data] = ["volume", "away", "data"].map(|it| dir.path().join(it));
    let committee = &cluster.layout().committee();
    let place = Place { url: format!("{}/archive", volume.display()), variables: Vec::new() };
    place.mark(committee).await;
    let mut follower = place.follower(committee, &data).spawn().unwrap();
    place.until_valid_beyond(committee, 0, &mut follower).await;
    follower.kill().await.unwrap();
    let height = place.verify(committee, "").await.1[0]["last_height"].as_u64().unwrap();

    fs::rename(&volume, &away).unwrap();
    fs::create_dir(&volume).unwrap();
    let mut follower = place.follower(committee, &data).stderr(Stdio::piped()).spawn().unwrap();
    until_logged(&mut follower, "Mount its volume").await;
    assert_eq!(fs::read_dir(&place.url).unwrap().count(), 0);

    fs::remove_dir_all(&volume).unwrap();
    fs::rename(&away, &volume).unwrap();
    place.until_valid_beyond(committee, height, &mut follower).await;
}

#[tokio::test]
async fn a_follower_looks_for_its_volume_where_it_writes_though_a_link_has_changed() {
    let (dir, (cluster, _load)) = (tempfile::tempdir().unwrap(), busy_cluster().await);
    let [link, old, new] = ["link", "old", "new"].map(|it| dir.path().join(it));
    let committee = &cluster.layout().committee();
    fs::create_dir(&old).and_then(|()| std::os::unix::fs::symlink(&old, &link)).unwrap();
    let place = Place { url: link.display().to_string(), variables: Vec::new() };
    place.mark(committee).await;
    let mut follower = place.follower(committee, &dir.path().join("data"));
    let mut follower = follower.stderr(Stdio::piped()).spawn().unwrap();
    place.until_valid_beyond(committee, 0, &mut follower).await;

    fs::create_dir(&new).and_then(|()| fs::copy(old.join("mounted"), new.join("mounted"))).unwrap();
    let next = dir.path().join("next");
    std::os::unix::fs::symlink(&new, &next).and_then(|()| fs::rename(next, link)).unwrap();
    fs::rename(old, dir.path().join("unmounted")).unwrap();
    until_logged(&mut follower, "old/mounted is missing").await;
}

#[tokio::test]
async fn a_new_follower_serves_an_archive_whose_first_chunk_has_been_deleted() {
    let (dir, (cluster, _load)) = (tempfile::tempdir().unwrap(), busy_cluster().await);
    let committee = &cluster.layout().committee();
    let place = Place { url: format!("{}/archive", dir.path().display()), variables: Vec::new() };
    let mut writer = place.follower(committee, &dir.path().join("writer")).spawn().unwrap();
    let mut height = 0;
    while place.verify(committee, "").await.1.last().and_then(|it| it["settled_height"].as_u64())
        <= Some(64)
    {
        height = place.until_valid_beyond(committee, height, &mut writer).await;
    }
    writer.kill().await.unwrap();
    place.store().delete(&Object::Batches(Chunk(0)).path()).await.unwrap();

    let flags = "follower --listen 127.0.0.1:0 --ledger-listen 127.0.0.1:0 --max-connections 99 \
                 --skip-history --read-archive";
    let mut reader = place.command(committee, flags);
    reader.arg("--data").arg(dir.path().join("reader")).stdout(Stdio::piped());
    let mut reader = reader.spawn().unwrap();
    let line = BufReader::new(reader.stdout.as_mut().unwrap()).lines().next_line().await.unwrap();
    let urls: Value = serde_json::from_str(&line.expect("it starts")).unwrap();
    let mut client = larkspur_api::ledger_client(urls["ledger_url"].as_str().unwrap()).unwrap();
    let mut read = async || {
        let request = larkspur_api::v1::ReadRequest { from_height: 33, count: 1 };
        client.read(request).await.ok()?.into_inner().message().await.ok()?
    };
    let served = async {
        while read().await.is_none() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(120), served).await.expect("it serves a batch that it skipped");
}

#[tokio::test]
async fn a_follower_that_nobody_gives_its_next_batch_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let committee = write_committee(dir.path(), &Fixture::new(4).committee);
    let place = Place { url: format!("{}/archive", dir.path().display()), variables: Vec::new() };
    let mut follower = place.follower(&committee, &dir.path().join("data"));
    let mut follower = follower.stderr(Stdio::piped()).spawn().unwrap();
    until_logged(&mut follower, "the log stands still").await;
}

#[tokio::test]
async fn only_a_first_start_fails_for_an_archives_directory_that_cannot_be_used() {
    for (node, flag) in
        [("follower", "archive"), ("follower", "read-archive"), ("watch", "archive")]
    {
        let dir = tempfile::tempdir().unwrap();
        let (committee, volume) =
            (write_committee(dir.path(), &Fixture::new(4).committee), dir.path().join("volume"));
        let place = Place { url: format!("{}/archive", volume.display()), variables: Vec::new() };
        let command = |data| {
            let mut command =
                place.command(&committee, &format!("{node} --listen 127.0.0.1:0 --{flag}"));
            command.arg("--data").arg(dir.path().join(data)).stderr(Stdio::piped());
            command
        };
        fs::create_dir_all(&place.url).unwrap();
        let mut first = command("old").spawn().unwrap();
        until_logged(&mut first, "serving").await;
        first.kill().await.unwrap();

        fs::remove_dir_all(&volume).and_then(|()| fs::write(&volume, "")).unwrap();
        if flag == "read-archive" {
            until_logged(&mut command("new").spawn().unwrap(), "cannot use this directory").await;
            until_logged(&mut command("wiped").spawn().unwrap(), "serving").await;
        } else {
            let (code, error) = failure(command("new")).await;
            assert!(code == 1 && error.contains("cannot use the directory"), "{error}");
        }
        until_logged(&mut command("old").spawn().unwrap(), "serving").await;
    }
}

#[tokio::test]
async fn without_keys_s3_is_refused_before_any_request() {
    let (dir, server) =
        (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (committee, data) =
        (write_committee(dir.path(), &Fixture::new(4).committee), dir.path().join("data"));
    // Even a build that had lost the check could then reach only this listener.
    let url = format!("http://{}", server.local_addr().unwrap());
    let variables = ["AWS_ENDPOINT_URL", "AWS_METADATA_ENDPOINT", "ALL_PROXY"];
    let place = Place {
        url: "s3://archive".into(),
        variables: variables.map(|it| (it.into(), url.clone())).into(),
    };
    for command in [place.follower(&committee, &data), place.command(&committee, "archive verify")]
    {
        let (code, error) = failure(command).await;
        assert!(code == 1 && error.contains("AWS_SECRET_ACCESS_KEY"), "{error}");
    }
    server.set_nonblocking(true).unwrap();
    assert_eq!(server.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    assert!(!data.exists());
}

#[tokio::test]
async fn verify_names_a_missing_directory_or_a_wrong_range_and_makes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (committee, missing) =
        (write_committee(dir.path(), &Fixture::new(4).committee), dir.path().join("missing"));
    let place = Place { url: missing.display().to_string(), variables: Vec::new() };
    let (code, error) = failure(place.command(&committee, "archive verify")).await;
    assert!(code == 1 && error.contains(&place.url) && !missing.exists(), "{error}");
    fs::create_dir(missing).unwrap();
    for (range, code) in [("", 3), ("--from 0", 2), ("--from 9 --to 8", 2)] {
        assert_eq!(place.verify(&committee, range).await.0, code, "{range}");
    }
}

#[tokio::test]
async fn without_an_end_verify_passes_only_an_archive_that_reaches_the_present() {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
    let (committee, mut log) = (write_committee(dir.path(), &fixture.committee), fixture.log());
    let place = Place { url: format!("{}/archive", dir.path().display()), variables: Vec::new() };
    let archive = Archive::new(place.store(), fixture.committee.clone());
    // At first it is a copy that lacks the last hour.
    for (chunk, time_ms, code) in [(Chunk(0), now_ms - 3_600_000, 5), (Chunk(1), now_ms, 0)] {
        let batch = |row| log.append(time_ms + row, Vec::new()).to_bytes().into();
        let encoded = EncodedChunk::new(chunk, (0..Chunk::LEN).map(batch).collect()).unwrap();
        archive.write_chunk(&encoded).await.unwrap();
        let head = Head { certified: encoded.last().clone(), round: Round(0) };
        archive.write_head(&head).await.unwrap();
        let (found, lines) = place.verify(&committee, "").await;
        assert_eq!((found, lines[0]["whole"].as_bool()), (code, Some(code == 0)));
        assert_eq!(place.verify(&committee, "--to 32").await.0, 0);
    }
}

/// Opening a named pipe blocks, as any call does to a mount whose server is down.
#[test]
fn a_directory_that_hangs_takes_none_of_the_nodes_blocking_threads() {
    let dir = tempfile::tempdir().unwrap();
    let made = std::process::Command::new("mkfifo").arg(dir.path().join("head")).status();
    assert!(made.unwrap().success());
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().max_blocking_threads(1).build().unwrap();
    let other_work = runtime.block_on(async {
        for access in [Access::Read, Access::Await, Access::Write] {
            let store = Location::Directory(dir.path().into()).open(access, |_| None).unwrap();
            assert!(futures::FutureExt::now_or_never(store.get(&Object::Head.path())).is_none());
        }
        timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await
    });
    runtime.shutdown_background();
    other_work.expect("the node's own work gets a thread").unwrap();
}
