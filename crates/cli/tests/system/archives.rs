//! Members and the ledger prune by an archive, read from it, and are restored from it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use larkspur_archive::{Chunk, Object};
use larkspur_client::{Code, Fate, Inclusion, Key};
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_proof::{Height, MemberId, MemberSet, Preconfirmation, SecretKey, TransactionDraft};

use crate::{
    followers::start_follower,
    old_ledger::{ledger_with, restore, save, start_ledger},
    settlement::{fill_files, forgetful},
    stage::{Stage, http_get, larkspur, metric, until, within},
};

/// Members that keep nothing longer than they must, and whose archive does not exist yet.
async fn with_archive() -> Stage {
    let mut options = Options { cuttable: true, ..forgetful(10_000) };
    options.settings.push(Setting::new("archives", vec!["../nowhere", "../archive"]));
    Stage::start(options).await
}

/// Marks a directory, and starts a follower that writes its archive there.
pub async fn start_archiver(stage: &Stage, name: &str) -> tokio::process::Child {
    let marked = larkspur(stage.cluster.layout().dir(), &format!("archive mark {name}")).await;
    assert_eq!(marked.0, 0);
    start_follower(stage, &format!("--data follower --archive {name}")).await.0
}

pub async fn until_pruned(stage: &Stage, members: impl IntoIterator<Item = u8>, height: Height) {
    for member in members {
        stage.status_once(MemberId(member), "prunes", |it| it.oldest_height > height).await;
    }
}

/// Makes `view`, which shows the archive `written` but for one object. Its writer cannot repair that.
fn view_without_first_batches(dir: &Path) -> PathBuf {
    let view = dir.join("view");
    fs::create_dir_all(view.join("batches/00000000")).unwrap();
    let batches = (1..10_000).map(|it| Object::Batches(Chunk(it)).to_string());
    for name in batches.chain(["mounted", "head", "headers", "rounds"].map(String::from)) {
        std::os::unix::fs::symlink(dir.join("written").join(&name), view.join(name)).unwrap();
    }
    view
}

#[tokio::test]
async fn members_prune_only_what_the_archive_has_and_catch_up_from_it_without_the_ledger() {
    let mut stage = with_archive().await;
    let (dir, away) = (stage.cluster.layout().dir().to_owned(), MemberId(3));
    let _follower = start_archiver(&stage, "written").await;
    stage.hit(Action::Kill, away).await;
    stage.cluster.cut_from_ledger(MemberSet::from_iter([MemberId(2), away])).unwrap();
    let first = fill_files(&stage).await;
    let _load = stage.till.keep_paying();
    until("the first chunk is archived", async || dir.join("written/head").exists()).await;
    let name = Object::Batches(Chunk(0)).to_string();
    let good = fs::read(dir.join("written").join(&name)).unwrap();
    let object = view_without_first_batches(&dir).join(name);

    let refuses = async |member: u8, fault: &str| {
        let (member, fault) = (MemberId(member), &format!("/00000000/0000 {fault}"));
        let lacks = |line: &str| line.contains("archive=1") && line.contains(fault);
        let seen = stage.log(member).lines().count();
        until(fault, async || stage.log(member).lines().skip(seen).any(lacks)).await;
        let waits = async || {
            metric(stage.config(member).admin_listen, "larkspur_waits_for_archives").await
                == Some(1)
        };
        until("it says that it waits", waits).await;
        let url = &stage.cluster.committee().member(member).unwrap().url;
        let names_it = async || {
            let request = larkspur_api::v1::StatusRequest {};
            let status = larkspur_api::member_client(url).unwrap().status(request).await;
            status.is_ok_and(|it| it.get_ref().awaited_height == Chunk(0).last().0)
        };
        until("it names the chunk", names_it).await;
        assert_eq!(stage.status(member).await.oldest_height, Height(1));
    };
    std::os::unix::fs::symlink("view", dir.join("archive")).unwrap();
    refuses(1, "is missing").await;
    fs::write(&object, &good[1..]).unwrap();
    refuses(1, "is damaged: its length").await;
    fs::write(&object, vec![0; good.len()]).unwrap();
    for member in 0..3 {
        refuses(member, "is damaged: its checksum").await;
    }
    fs::write(&object, good).unwrap();
    until_pruned(&stage, 0..3, first).await;

    let reached = stage.till.confirm(1).await[0].header().height;
    stage.hit(Action::Restart, away).await;
    let has_caught_up = |it: &larkspur_client::MemberStatus| {
        it.certified.as_ref().is_some_and(|it| it.header.height >= reached)
    };
    stage.status_once(away, "catches up", has_caught_up).await;
    stage.finish().await;
}

#[tokio::test]
async fn a_dead_archive_does_not_fill_a_members_disk_with_what_the_stand_in_has() {
    let [filling, roomy] = [0, 1].map(MemberId);
    let mut options =
        Options { may_lose_power: MemberSet::from_iter([filling]), ..forgetful(10_000) };
    options.settings.push(Setting::new("archives", vec!["../nowhere"]));
    let mut stage = Stage::start(options).await;
    let disk = rustix::fs::statvfs(stage.cluster.layout().member(filling)).unwrap();
    let free_mib = (disk.f_bavail * disk.f_frsize) >> 20;
    stage.hit(Action::Kill, filling).await;
    stage.configure(filling, |config| config.min_free_disk_mib = free_mib * 3 / 4);
    stage.hit(Action::Restart, filling).await;
    stage.cluster.wait_until_ready().await.unwrap();
    let first = fill_files(&stage).await;
    let status = stage.status_once(filling, "prunes", |it| it.oldest_height > first).await;
    assert!(status.oldest_height <= stage.round().await.settled_height);
    assert_eq!(stage.status(roomy).await.oldest_height, Height(1));
    stage.finish().await;
}

#[tokio::test]
async fn a_member_that_cannot_catch_up_says_what_it_lacks_and_whom_it_has_asked() {
    let (mut stage, member) = (with_archive().await, MemberId(0));
    stage.till.confirm(1).await;
    for member in stage.everyone().iter() {
        stage.hit(Action::Kill, member).await;
    }
    stage.hit(Action::Restart, member).await;
    let admin = stage.config(member).admin_listen;
    let parts = ["catching_up\n", "lacks batch", "the ledger (", "archive 1 ("];
    let says = |text: String| parts.iter().all(|part| text.contains(part));
    until("it says so", async || http_get(admin, "/readyz").await.is_some_and(says)).await;
    until("it alerts", async || metric(admin, "larkspur_waits_for_history").await == Some(1)).await;
    until("it logs", async || stage.log(member).contains("lacks batch")).await;
}

/// The ledger still proves it by its position, and never says that it is absent.
async fn assert_pruned_and_not_denied(stage: &Stage, old: &Preconfirmation) {
    let (client, transaction) = (&stage.client, old.transaction.as_ref().unwrap());
    until("the ledger has pruned", async || {
        let found = client.ledger_inclusion(Key::Id(old.id)).await;
        assert_ne!(found, Ok(None));
        found.is_err_and(|it| it.code() == Some(Code::Pruned))
    })
    .await;
    let mut ledger =
        larkspur_api::ledger_client(&stage.cluster.committee().file().ledger.url).unwrap();
    let request = larkspur_api::v1::AbsenceRequest { transaction: transaction.bytes().clone() };
    let refusal = larkspur_api::Refusal::from(ledger.prove_absence(request).await.unwrap_err());
    assert_eq!(refusal.code, Code::Pruned);
    let fate = within("the wait ends", client.wait_fate(transaction)).await;
    assert!(matches!(&fate, Ok(Fate::Settled(it)) if it.position() == old.position()), "{fate:?}");
    let draft = client.draft(b"never sent", Duration::ZERO);
    let unsent = TransactionDraft { expiry_ms: old.id.expiry_ms(), ..draft }.sign(&stage.till.key);
    let fate = within("the wait ends", client.wait_fate(&unsent)).await;
    assert!(matches!(fate, Ok(Fate::Dead(_))), "{fate:?}");
    assert_eq!(client.force(transaction).await.unwrap_err().code(), Some(Code::Pruned));
    let found = client.ledger_inclusion(Key::Position(old.position())).await;
    assert!(matches!(&found, Ok(Some(Inclusion::Settled(it))) if it.id == old.id), "{found:?}");
    assert_eq!(client.wait_honoured(old).await.unwrap().id, old.id);

    let dir = stage.cluster.layout().dir();
    fs::write(dir.join("old.lktx"), transaction.bytes()).unwrap();
    let (exit, lines) = within("it ends", larkspur(dir, "receipt old.lktx --out old.json")).await;
    assert_eq!(exit, 0, "{lines:?}");
    fs::remove_file(dir.join("old.json")).unwrap();
    let (exit, lines) = within("it ends", larkspur(dir, "status old.lktx")).await;
    assert!(exit == 0 && lines[0]["standing"] == "settled", "{lines:?}");
    fs::write(dir.join("unsent.lktx"), unsent.bytes()).unwrap();
    let (exit, lines) = within("it ends", larkspur(dir, "receipt unsent.lktx --wait")).await;
    assert_eq!(exit, 7, "{lines:?}");
}

#[tokio::test]
async fn the_ledger_prunes_by_the_archive_and_is_restored_from_it_with_any_backup_or_none() {
    let mut stage = with_archive().await;
    let layout = stage.cluster.layout();
    let (dir, directories) =
        (layout.dir().to_owned(), [layout.ledger_data(), layout.ledger_mirror()]);
    let [key, data, mirror] = [&layout.ledger_key(), &directories[0], &directories[1]]
        .map(|it| it.strip_prefix(&dir).unwrap().display().to_string());
    let command =
        format!("ledger restore --archive archive --key {key} --data {data} --mirror {mirror}");
    let _follower = start_archiver(&stage, "archive").await;
    let old = stage.till.confirm(1).await.remove(0);
    within("it settles", stage.client.wait_honoured(&old)).await.unwrap();
    save(&mut stage, "backup").await;
    let archive = dir.join("archive").display().to_string();
    let start_pruning = |stage: &Stage| {
        ledger_with(stage, &["--archive", &archive, "--retention-seconds", "1"]).spawn().unwrap()
    };

    let mut ledger = start_pruning(&stage);
    let first = fill_files(&stage).await;
    let _load = stage.till.keep_paying();
    // Forcing is tried only once, and the ledger may still be starting.
    stage.round_once("the ledger settles again", |it| it.settled_height > first).await;
    let forced = stage.till.sign(1, 100).remove(0);
    stage.till.note(stage.client.force(&forced).await.unwrap().position(), *forced.id());
    assert_pruned_and_not_denied(&stage, &old).await;
    let unsent = stage.client.draft(b"", Duration::ZERO).sign(&SecretKey::from_seed(&[1; 32]));
    assert!(matches!(
        within("it is dead", stage.client.wait_fate(&unsent)).await,
        Ok(Fate::Dead(_))
    ));
    assert_eq!(larkspur(&dir, &command).await.0, 1, "the ledger runs");
    for directory in &directories {
        ledger.kill().await.unwrap();
        fs::remove_dir_all(directory).unwrap();
        ledger = start_pruning(&stage);
        assert_pruned_and_not_denied(&stage, &old).await;
    }
    let reader = larkspur_ledger::StandIn::new(
        &stage.cluster.committee().file().ledger.url,
        stage.cluster.committee().clone(),
    )
    .unwrap();
    assert!(reader.status().await.unwrap().damaged.is_empty());
    let mut feed = stage.client.follow_settled(larkspur_client::Start::Height(Height(1)));
    while !matches!(within("it is served", feed.next()).await.unwrap(), larkspur_client::Update::Batch(it) if it.header() == old.header())
    {
    }
    until_pruned(&stage, 0..4, first).await;
    let mut before = stage.round().await;
    ledger.kill().await.unwrap();

    restore(&mut stage, "backup").await;
    for has_backup in [true, false] {
        if !has_backup {
            stage.cluster.kill_ledger().await;
            directories.iter().for_each(|it| fs::remove_dir_all(it).unwrap());
        }
        let (code, lines) = larkspur(&dir, &command).await;
        assert!(code == 0 && lines[0]["height"].as_u64() > Some(first.0), "{lines:?}");
        assert!(directories.iter().all(|it| it.join("catching-up").exists()));
        start_ledger(&mut stage).await;
        let mut rounds = stage.client.rounds(before.round);
        let again = within("it serves its rounds", futures::StreamExt::next(&mut rounds)).await;
        assert_eq!(again.unwrap().round.header, before);
        before = stage
            .round_once("it settles more", |it| it.settled_height > before.settled_height)
            .await;
    }
    stage.finish().await;
}
