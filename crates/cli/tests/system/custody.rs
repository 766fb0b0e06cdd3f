//! What members and the stand-in keep while an archive is dead, replaced or damaged (X10, X13, X15).

use std::{fs, net::SocketAddr, path::PathBuf};

use futures::TryStreamExt;
use larkspur_api::v1;
use larkspur_archive::{Access, Archive, Chunk, Location, Object};
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_proof::{Height, MemberId};
use rustix::{
    fs::{CWD, FileType, Mode, mknodat},
    process::{Pid, Signal, kill_process},
};
use tokio::process::{Child, Command};

use crate::{
    archives::{start_archiver, until_pruned},
    followers::start_follower,
    old_ledger::ledger_with,
    settlement::{fill_files, forgetful, released_at_ms, settle_past},
    stage::{BINARY, Stage, larkspur, until},
};

const WRITER: &str = "--data follower --archive archive";
const WIPED: MemberId = MemberId(0);

fn options() -> Options {
    let mut options = forgetful(10_000);
    options.settings.push(Setting::new("archives", vec!["../archive"]));
    // So that chunks fill without a load.
    options.settings.push(Setting::new("tuning.idle_ms", 100));
    options
}

fn path(stage: &Stage, name: &str) -> PathBuf {
    stage.cluster.layout().dir().join(name)
}

/// The operator marks the archive first.
async fn start_writer(stage: &Stage) -> Child {
    start_archiver(stage, "archive").await
}

async fn restart_ledger_with_archive(stage: &mut Stage) -> Child {
    stage.cluster.kill_ledger().await;
    let archive = path(stage, "archive").display().to_string();
    let mut ledger = ledger_with(stage, &["--archive", &archive, "--retention-seconds", "1"]);
    let ledger = ledger.stderr(fs::File::create(path(stage, "pruning.log")).unwrap()).spawn();
    until("the ledger answers", async || stage.client.ledger_status().await.is_ok()).await;
    ledger.unwrap()
}

/// Whether the ledger serves this batch, from its directories or an archive.
async fn ledger_serves(stage: &Stage, height: Height) -> bool {
    let url = &stage.cluster.committee().file().ledger.url;
    let request = v1::ReadRequest { from_height: height.0, count: 1 };
    match larkspur_api::ledger_client(url).unwrap().read(request).await {
        Ok(batches) => matches!(batches.into_inner().message().await, Ok(Some(_))),
        Err(_) => false,
    }
}

async fn until_archived(stage: &Stage, height: Height) {
    let (dir, verify) = (path(stage, ""), format!("archive verify archive --to {height}"));
    until("the archive is whole", async || larkspur(&dir, &verify).await.0 == 0).await;
}

/// Gives the height of a batch that an empty log does not need for itself.
async fn old_batch(stage: &Stage) -> Height {
    let old = stage.till.confirm(1).await[0].header().height;
    settle_past(stage, released_at_ms(stage).await).await;
    // The last settled batch must itself show that much to be settled.
    settle_past(stage, stage.round().await.closed_ms).await;
    old
}

/// Gives the height at which its new log begins.
async fn wipe_until_it_votes(stage: &mut Stage) -> Height {
    stage.hit(Action::Wipe, WIPED).await;
    stage.cluster.wait_until_ready().await.unwrap();
    stage.status_once(WIPED, "votes", |it| it.voting).await.oldest_height
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_stand_in_an_empty_log_skips_nothing_that_the_archives_lack() {
    let mut options = forgetful(10_000);
    options.settings.push(Setting::new("archives", vec!["../nowhere"]));
    let mut stage = Stage::start(options).await;
    let old = old_batch(&stage).await;
    let start = wipe_until_it_votes(&mut stage).await;
    assert!(start <= old, "it has skipped a batch that no archive has");
}

#[tokio::test(flavor = "multi_thread")]
async fn beside_a_dead_archive_an_empty_log_begins_where_those_of_its_peers_do() {
    let mut stage = Stage::start(options()).await;
    let mut follower = start_writer(&stage).await;
    let first = fill_files(&stage).await;
    until_pruned(&stage, 0..4, first).await;
    follower.kill().await.unwrap();
    fs::remove_dir_all(path(&stage, "archive")).unwrap();
    let unarchived = old_batch(&stage).await;
    let start = wipe_until_it_votes(&mut stage).await;
    assert!(start <= unarchived, "it has skipped a batch that no archive has");
    assert!(start > first, "it replays the history");
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_member_votes_though_neither_its_archive_nor_its_peers_urls_answer() {
    let mut stage = Stage::start(options()).await;
    let old = old_batch(&stage).await;
    for peer in (1..4).map(MemberId) {
        stage.hit(Action::Kill, peer).await;
        stage.configure(peer, |it| it.api_listen = SocketAddr::new(it.api_listen.ip(), 0));
        stage.hit(Action::Restart, peer).await;
    }
    stage.hit(Action::Wipe, WIPED).await;
    let start = stage.status_once(WIPED, "votes", |it| it.voting).await.oldest_height;
    assert!(start >= old, "it replays the history");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_keeps_what_filling_members_prune_until_the_archive_has_taken_it() {
    let everyone = (0..4).map(MemberId);
    let mut stage =
        Stage::start(Options { may_lose_power: everyone.clone().collect(), ..options() }).await;
    let _ledger = restart_ledger_with_archive(&mut stage).await;
    let mut follower = start_writer(&stage).await;
    until_archived(&stage, Chunk(0).last()).await;
    follower.kill().await.unwrap();
    let [archive, away] = ["archive", "away"].map(|it| path(&stage, it));
    fs::rename(&archive, &away).unwrap();
    for member in everyone {
        let disk = rustix::fs::statvfs(stage.cluster.layout().member(member)).unwrap();
        let free_mib = (disk.f_bavail * disk.f_frsize) >> 20;
        stage.hit(Action::Kill, member).await;
        stage.configure(member, |config| config.min_free_disk_mib = free_mib * 2 / 3);
        stage.hit(Action::Restart, member).await;
        stage.cluster.wait_until_ready().await.unwrap();
    }
    let unarchived = fill_files(&stage).await;
    until_pruned(&stage, 0..4, unarchived).await;
    let log = || fs::read_to_string(path(&stage, "pruning.log")).unwrap();
    until("the ledger waits", async || log().contains("lacks what is due for pruning")).await;
    let newest = old_batch(&stage).await;
    assert!(ledger_serves(&stage, unarchived).await, "the last copy is pruned");

    fs::rename(away, archive).unwrap();
    let _follower = start_follower(&stage, WRITER).await;
    let headers = path(&stage, &format!("archive/{}", Object::Headers(Chunk::of(newest))));
    until("the archive catches up", async || headers.exists()).await;
    until_archived(&stage, newest).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_prunes_by_an_archive_that_a_wiped_follower_has_begun_under_a_mount_point() {
    const WARNING: &str = "it is not marked";
    let mut stage = Stage::start(options()).await;
    let mut ledger = restart_ledger_with_archive(&mut stage).await;
    let mut follower = start_writer(&stage).await;
    until_archived(&stage, Chunk(0).last()).await;
    old_batch(&stage).await;

    // No process that has seen the volume is left.
    follower.kill().await.unwrap();
    ledger.kill().await.unwrap();
    stage.hit_all(Action::Kill).await;
    let [archive, volume, hidden] = ["archive", "volume", "hidden"].map(|it| path(&stage, it));
    fs::remove_dir_all(path(&stage, "follower")).unwrap();
    fs::rename(&archive, &volume).and_then(|()| fs::create_dir(&archive)).unwrap();
    let _ledger = restart_ledger_with_archive(&mut stage).await;
    stage.hit_all(Action::Restart).await;
    stage.cluster.wait_until_ready().await.unwrap();
    (follower, _) = start_follower(&stage, WRITER).await;

    let unarchived = fill_files(&stage).await;
    let newest = old_batch(&stage).await;
    until_archived(&stage, newest).await;
    for member in stage.everyone().iter() {
        let has_pruned = async || stage.status(member).await.oldest_height > unarchived;
        until("it decides", async || has_pruned().await || stage.log(member).contains(WARNING))
            .await;
        assert!(!has_pruned().await, "it prunes by what the volume will hide");
    }
    let log = || fs::read_to_string(path(&stage, "pruning.log")).unwrap();
    until("the ledger warns", async || log().contains(WARNING)).await;
    follower.kill().await.unwrap();
    fs::rename(&archive, &hidden).and_then(|()| fs::rename(&volume, &archive)).unwrap();
    assert!(ledger_serves(&stage, unarchived).await, "the ledger has pruned it");

    // Had the volume been lost for good, its operator would have accepted the new archive.
    fs::rename(&archive, volume).and_then(|()| fs::rename(hidden, &archive)).unwrap();
    let _follower = start_writer(&stage).await;
    until_pruned(&stage, 0..4, unarchived).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_does_not_prune_a_backup_by_an_archive_that_is_not_marked() {
    let mut stage = Stage::start(options()).await;
    let mut ledger = restart_ledger_with_archive(&mut stage).await;
    let (mut follower, _) = start_follower(&stage, WRITER).await;
    let (layout, archive) = (stage.cluster.layout(), path(&stage, "archive"));
    let files = |dir: PathBuf| fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    fill_files(&stage).await;
    old_batch(&stage).await;
    let pid = Pid::from_raw(ledger.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    ledger.wait().await.unwrap();

    // A restore prunes only while it runs. This one waits for a chunk that its backup lacks.
    let lacked = Chunk::of(stage.till.confirm(1).await[0].header().height).next();
    until_archived(&stage, lacked.last()).await;
    follower.kill().await.unwrap();
    let pipe = archive.join(Object::Batches(lacked).to_string());
    fs::remove_file(&pipe).unwrap();
    mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let store = files(layout.ledger_data().join("batches"));
    let oldest = store.filter(|it| it.extension().is_some_and(|it| it == "log")).min().unwrap();
    let mut restore = Command::new(BINARY);
    restore.args("ledger restore --archive-copies 1 --retention-seconds 1".split(' '));
    restore.arg("--committee").arg(layout.committee()).arg("--key").arg(layout.ledger_key());
    restore.arg("--data").arg(layout.ledger_data()).arg("--mirror").arg(layout.ledger_mirror());
    let log = path(&stage, "restore.log");
    restore.arg("--archive").arg(archive).stderr(fs::File::create(&log).unwrap());
    let _restore = restore.kill_on_drop(true).spawn().unwrap();
    let warns = || fs::read_to_string(&log).unwrap().contains("it is not marked");
    until("it decides", async || !oldest.exists() || warns()).await;
    assert!(oldest.exists(), "it prunes by what a volume may hide");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_prune_on_by_a_new_archive_once_it_has_all_that_they_held() {
    let (mut stage, member) = (Stage::start(options()).await, MemberId(0));
    let _ledger = restart_ledger_with_archive(&mut stage).await;
    let mut follower = start_writer(&stage).await;
    let first = fill_files(&stage).await;
    until_pruned(&stage, 0..4, first).await;
    old_batch(&stage).await;

    follower.kill().await.unwrap();
    for lost in ["archive", "follower"] {
        fs::remove_dir_all(path(&stage, lost)).unwrap();
    }
    stage.hit(Action::Kill, member).await;
    stage.hit(Action::Restart, member).await;
    stage.cluster.wait_until_ready().await.unwrap();
    let oldest = stage.status(member).await.oldest_height;
    larkspur_archive::mark(&path(&stage, "archive")).unwrap();
    let _follower = start_follower(&stage, &format!("{WRITER} --skip-history")).await;
    fill_files(&stage).await;
    until_pruned(&stage, 0..4, oldest).await;

    let location = Location::Directory(path(&stage, "archive"));
    let committee = stage.cluster.committee().clone();
    let archive = Archive::open(&location, Access::Read, committee, |_| None).unwrap();
    let pruned = stage.status(member).await.oldest_height.0 - oldest.0;
    let read = archive.batches(oldest, pruned as u32).try_for_each(async |_| Ok(())).await;
    read.expect("it has pruned a batch that the archive lacks");
}
