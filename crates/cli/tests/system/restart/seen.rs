//! A restart keeps every confirmation that it can see (Z10), and no loss of a batch leaves it impossible.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use larkspur_client::{MemberStatus, Outcome, Source};
use larkspur_harness::{Topology, cluster::Options, faults::Action};
use larkspur_proof::{MemberId, Preconfirmation};
use tokio::{net::TcpSocket, process::Command};

use super::drill::{Drill, own};
use crate::{
    damage::{flip, harm, logs},
    stage::{BINARY, http_get, larkspur, until, within},
};

/// Settles a payment, and then lets no more batches be posted.
pub async fn start_and_cut(options: Options) -> Drill {
    let drill = Drill::start(options).await;
    drill.stage.client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();
    drill.cut_from_ledger(true);
    drill
}

pub async fn lose_every_disk(drill: &mut Drill) {
    drill.hit(Action::Kill, 0..4).await;
    (0..4).for_each(|member| fs::remove_dir_all(drill.data(member)).unwrap());
    drill.cut_from_ledger(false);
    drill.make_new_members().await;
}

/// Waits until each member has certified so many batches after that of `paid`, and has written `paid`.
async fn until_all_store(drill: &Drill, paid: &Preconfirmation, later: u64) {
    let (height, bytes) =
        (paid.header().height.plus(later), paid.transaction.as_ref().unwrap().bytes());
    for member in 0..4 {
        let is_past =
            |it: &MemberStatus| it.certified.as_ref().is_some_and(|it| it.header.height >= height);
        drill.stage.status_once(MemberId(member), "certifies it", is_past).await;
        let has_it =
            |log: &PathBuf| fs::read(log).unwrap().windows(bytes.len()).any(|it| it == bytes);
        until("it is written", async || logs(&drill.data(member)).iter().any(has_it)).await;
    }
}

/// Kills the members once each has certified so many batches after a payment's, and harms that on each disk.
async fn lose_a_batch(drill: &mut Drill, later: u64, how: fn(&Path, u64)) -> Preconfirmation {
    let lost = drill.stage.till.confirm(1).await.remove(0);
    until_all_store(drill, &lost, later).await;
    drill.hit(Action::Kill, 0..4).await;
    (0..4).for_each(|it| harm(&drill.data(it), lost.transaction.as_ref().unwrap().bytes(), how));
    drill.cut_from_ledger(false);
    lost
}

pub async fn present(drill: &Drill, directory: &str, held: &[Preconfirmation]) {
    drill.save(directory, held);
    drill.ok(&format!("restart present {directory}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmations_with_only_early_certificates_are_kept_from_the_disks() {
    let topology = Topology::named("continent").unwrap();
    let mut drill = start_and_cut(Options { topology, ..Drill::options(4) }).await;
    let lost = lose_a_batch(&mut drill, 3, flip).await;
    drill.hit(Action::Restart, 0..4).await;
    let (load, mut held) = (drill.load(), drill.stage.till.confirm(10).await);
    // A stream's transactions name earlier ones, which must be found in the log to derive their batches.
    held.extend(stream(&drill, 10).await);
    drill.hit(Action::Kill, 0..4).await;
    held.extend(load.stop().await);
    let withdrawal = drill.force_withdrawal().await;

    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 4);
    present(&drill, "paid", std::slice::from_ref(&lost)).await;
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(&[held, vec![lost]].concat(), &withdrawal).await;
}

/// Sends transactions through one stream, each once the one before is confirmed.
async fn stream(drill: &Drill, count: usize) -> Vec<Preconfirmation> {
    let ((mut stream, mut answers), mut held) =
        (drill.stage.client.stream(Duration::from_secs(10)), Vec::new());
    for _ in 0..count {
        let transaction = stream.sign(b"in order", &drill.stage.till.key);
        stream.send(vec![transaction.clone()]).await;
        let answer = within("it is confirmed", answers.next()).await.unwrap().remove(0);
        let Outcome::Confirmed(confirmed) = answer.outcome else { panic!("{answer:?}") };
        drill.stage.till.note(confirmed.position(), confirmed.id);
        held.push(Preconfirmation { transaction: Some(transaction), ..confirmed });
    }
    held
}

#[tokio::test(flavor = "multi_thread")]
async fn what_members_confirm_after_the_window_gets_a_window_of_its_own() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let lost = lose_a_batch(&mut drill, 3, flip).await;
    drill.make_new_members().await;
    drill.announce().await;
    present(&drill, "paid", std::slice::from_ref(&lost)).await;
    drill.until_the_window_has_ended().await;

    drill.hit(Action::Restart, 0..4).await;
    let later = drill.stage.till.confirm(3).await;
    until_all_store(&drill, &later[0], 2).await;
    drill.hit(Action::Kill, 0..4).await;
    drill.refused(&drill.sign(0, "--lost --abandon"), "your member has run since").await;
    drill.write_plan("").await;
    drill.refused(&drill.approve(0), "neither the ledger nor the plan").await;

    let withdrawal = drill.force_withdrawal().await;
    drill.announce().await;
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(&[later, vec![lost]].concat(), &withdrawal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_holder_gets_a_second_window_and_cannot_block_the_restart() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let mut held = drill.stage.till.confirm(2).await;
    let too_late = drill.unnoted_payment().await;
    lose_every_disk(&mut drill).await;
    let withdrawal = drill.force_withdrawal().await;
    drill.announce().await;
    drill.until_the_window_has_ended().await;
    fs::copy(drill.dir.join("restart.lkrp"), drill.dir.join("first.lkrp")).unwrap();
    let first = |drill: &Drill, member| {
        drill.sign(member, "--lost --abandon").replace("restart.lkrp", "first.lkrp")
    };
    drill.ok(&first(&drill, 3)).await;

    // One that is presented late stops those who have not signed, and nobody who has.
    drill.save("late", &held[..1]);
    drill.refused("restart present late", "its window ended").await;
    drill.refused(&first(&drill, 0), "drops 1 confirmed transactions").await;
    drill.ok(&first(&drill, 3)).await;

    drill.write_plan("").await;
    drill.refused(&drill.approve(3), "which can still settle").await;
    drill.approve_and_announce(&[0, 1, 2]).await;
    drill.refused(&first(&drill, 0), "was announced later").await;
    present(&drill, "second", &held.split_off(1)).await;
    drill.until_the_window_has_ended().await;
    drill.refused(&drill.sign(0, "--lost --abandon"), "was announced first").await;
    drill.ok(&drill.sign(0, "--lost --abandon --skip-earlier-plan")).await;

    drill.save("too-late", std::slice::from_ref(&too_late));
    drill.refused("restart present too-late", "its window ended").await;
    for member in [1, 2] {
        let sign = drill.sign(member, "--lost --abandon --skip-earlier-plan");
        drill.refused(&sign, "drops 1 confirmed transactions").await;
        drill.ok(&format!("{sign} --drop-confirmations")).await;
    }
    fs::remove_file(drill.dir.join("3.lkrs")).unwrap();
    drill.carry_out(&[], &[]).await;
    drill.finish(&held, &withdrawal).await;
    drill.ok("settle second").await;
    super::assert_dropped_with_evidence(&drill.stage.client, &too_late).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_is_not_seated_with_batches_that_the_ledger_lacks() {
    let mut drill = Drill::start(Drill::options(4)).await;
    let ports = [(); 3].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    });
    let [peer, api, admin] = ports.each_ref().map(|it| it.local_addr().unwrap());
    let (committee, url) = (drill.stage.cluster.committee().clone(), format!("http://{api}"));
    drill
        .ok(&format!("setup member --dir spare --name spare --peer-address {peer} --url {url}"))
        .await;
    let first = format!("--committee committee.json --fingerprint {}", committee.fingerprint());
    let listen = format!("--peer-listen {peer} --api-listen {api} --admin-listen {admin}");
    drill.ok(&format!("setup join --dir spare {first} --standby {listen}")).await;
    // It reaches the ledger as the members do, so the cut keeps it from posting.
    let path = drill.dir.join("spare/member.toml");
    let ledger_url = drill.stage.config(MemberId(0)).ledger_url;
    let config =
        larkspur_member::Config { ledger_url, ..larkspur_member::Config::load(&path).unwrap() };
    fs::write(path, config.to_toml().unwrap()).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["member", "--config", "spare/member.toml"]).current_dir(&drill.dir);
    let mut spare =
        command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let has = async |held: &Preconfirmation| {
        let (source, height) = (Source::member(&url).unwrap(), held.header().height);
        source.certified_at(height, &committee).await.is_ok_and(|it| it.header.height >= height)
    };
    let settled = drill.unnoted_payment().await;
    drill.stage.client.wait_honoured(&settled).await.unwrap();
    until("the spare follows", async || has(&settled).await).await;
    drill.cut_from_ledger(true);
    let held = drill.unnoted_payment().await;
    until("the spare has it", async || has(&held).await).await;
    spare.kill().await.unwrap();
    lose_every_disk(&mut drill).await;

    drill.write_plan("spare/entry.json").await;
    let approve = "restart approve restart.lkrp --new-config spare/member.toml";
    for flag in ["", "--drop-confirmations"] {
        drill.refused(&format!("{approve} {flag}"), "which the ledger lacks").await;
    }
    let gathered = drill.ok("restart gather --config spare/member.toml").await;
    assert!(gathered["posted_height"].as_u64() >= Some(held.header().height.0), "{gathered}");
    drill.refused(approve, "nothing was approved").await;
}

/// What a disk that loses its last writes leaves.
fn zero_the_rest(path: &Path, at: u64) {
    let file = fs::File::options().write(true).open(path).unwrap();
    let start = at / 4096 * 4096;
    file.write_all_at(&vec![0; (file.metadata().unwrap().len() - start) as usize], start).unwrap();
}

async fn restart_after_losing_the_newest_batch(how: fn(&Path, u64)) {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let lost = lose_a_batch(&mut drill, 0, how).await;
    // A start drops the damaged records, and must not drop the evidence of them.
    drill.hit(Action::Restart, 0..4).await;
    for member in 0..4 {
        let admin = drill.stage.config(MemberId(member)).admin_listen;
        let is_open =
            async || http_get(admin, "/readyz").await.is_some_and(|it| !it.contains("starting"));
        until("it has opened its store", is_open).await;
    }
    drill.hit(Action::Kill, 0..4).await;
    let withdrawal = drill.force_withdrawal().await;

    drill.make_new_members().await;
    let lost_by = drill.gather().await;
    assert!(lost_by.len() > 1, "{lost_by:?}");
    drill.announce().await;
    present(&drill, "paid", std::slice::from_ref(&lost)).await;
    let others = Vec::from_iter((0..4).filter(|it| !lost_by.contains(it)));
    drill.carry_out(&lost_by, &others).await;
    drill.finish(&[lost], &withdrawal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_whose_newest_batch_has_rotted_is_restarted() {
    restart_after_losing_the_newest_batch(flip).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_whose_disks_have_lost_their_last_writes_is_restarted() {
    restart_after_losing_the_newest_batch(zero_the_rest).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_for_the_last_of_a_stream_presents_its_predecessors() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let in_sdk = stream(&drill, 3).await;
    // These are another client's, so only their files can keep them.
    let other = drill.stage.cluster.client().unwrap();
    let client = std::mem::replace(&mut drill.stage.client, other);
    let mut in_files = Vec::new();
    for directory in ["status", "settle", "present"] {
        in_files.push(stream(&drill, 3).await);
        drill.save(directory, in_files.last().unwrap());
    }
    let orphan = stream(&drill, 2).await.remove(1);
    drill.stage.till = crate::till::Till::new(client.clone());
    drill.stage.client = client.clone();
    lose_every_disk(&mut drill).await;
    let withdrawal = drill.force_withdrawal().await;

    let (dir, last) = (drill.dir.clone(), in_sdk[2].clone());
    let waits = tokio::spawn(async move {
        let command = async |it| larkspur(&dir, it).await;
        let (status, settle) = ("status status/2.lkpc --wait", "settle settle/2.lkpc --wait");
        tokio::join!(client.wait_honoured(&last), command(status), command(settle))
    });
    drill.announce().await;
    assert_eq!(drill.ok("restart present present/2.lkpc").await["presented"], 3);
    present(&drill, "orphan", std::slice::from_ref(&orphan)).await;
    drill.until_the_window_has_ended().await;
    let (_, said) = drill.run(&format!("restart sign restart.lkrp {}", own(0))).await;
    assert_eq!(said[0]["without_predecessor"], serde_json::json!([(orphan.position(), orphan.id)]));
    drill.carry_out(&[0, 1, 2], &[]).await;

    let (proof, status, settle) = within("the waits end", waits).await.unwrap();
    assert!(proof.is_ok() && (status.0, settle.0) == (0, 0), "{proof:?} {status:?} {settle:?}");
    drill.finish(&[in_sdk, in_files.concat(), vec![orphan]].concat(), &withdrawal).await;
}
