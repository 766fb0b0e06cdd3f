//! Bit rot, zeroed blocks, truncation and lost files on several members at once. Nothing is lost
//! while each record survives somewhere, and only a lost safety state counts toward f.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use larkspur_client::{Code, Outcome, Route};
use larkspur_harness::{cluster::Options, faults::Action};
use larkspur_proof::{MemberId, MemberSet, Preconfirmation};
use tokio::time::timeout;

use crate::{
    disks::{DAMAGE, RECOVERING, REPAIRED},
    stage::{Stage, committee_of, until, within},
};

const BLOCK_BYTES: u64 = 4096;
const MEMBERS: [MemberId; 4] = [MemberId(0), MemberId(1), MemberId(2), MemberId(3)];
/// Many times what a working committee needs to confirm a payment.
const LONG_ENOUGH_TO_CONFIRM: Duration = Duration::from_secs(4);

/// The log files that hold anything, oldest first.
pub fn logs(data: &Path) -> Vec<PathBuf> {
    let is_used = |path: &PathBuf| {
        let mut first = [0; 16];
        File::open(path).unwrap().read_exact_at(&mut first, 0).is_ok() && first != [0; 16]
    };
    let files = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    let mut logs: Vec<_> = files.filter(|it| it.extension() == Some("log".as_ref())).collect();
    logs.retain(is_used);
    logs.sort();
    logs
}

/// Where the last frame of a log file starts.
fn last_frame(path: &Path) -> u64 {
    let bytes = fs::read(path).unwrap();
    let starts_a_frame = |block: &[u8]| {
        let offset = block.as_ptr().addr() - bytes.as_ptr().addr();
        block.starts_with(&bytes[..16]) && block[24..32] == (offset as u64).to_be_bytes()
    };
    bytes.chunks_exact(BLOCK_BYTES as usize).rposition(starts_a_frame).unwrap() as u64 * BLOCK_BYTES
}

fn open(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

pub fn flip(path: &Path, at: u64) {
    let (file, mut byte) = (open(path), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

fn zero_block(path: &Path, at: u64) {
    open(path).write_all_at(&[0; BLOCK_BYTES as usize], at / BLOCK_BYTES * BLOCK_BYTES).unwrap();
}

fn truncate(path: &Path, at: u64) {
    open(path).set_len(at).unwrap();
}

fn delete(path: &Path, _: u64) {
    fs::remove_file(path).unwrap();
}

/// Harms every place where the log has these bytes.
pub fn harm(data: &Path, bytes: &[u8], harm: fn(&Path, u64)) {
    let mut places = Vec::new();
    for path in logs(data) {
        let file = fs::read(&path).unwrap();
        let found = file.windows(bytes.len()).enumerate().filter(|(_, window)| *window == bytes);
        places.extend(found.map(|(at, _)| (path.clone(), at as u64)));
    }
    assert!(!places.is_empty());
    places.iter().for_each(|(path, at)| harm(path, *at));
}

fn payload(paid: &Preconfirmation) -> &[u8] {
    paid.transaction.as_ref().unwrap().bytes()
}

/// Waits until every member has certified the batch of `paid`, and stored it.
async fn everyone_stores(stage: &Stage, paid: &Preconfirmation) {
    for member in MEMBERS {
        assert_proves(stage, member, paid).await;
        // A member signs the second of these in a later write than the one with that certificate.
        for _ in 0..2 {
            stage.till.confirm_by(1, 100, Route::Pinned(member)).await;
        }
    }
}

async fn assert_proves(stage: &Stage, member: MemberId, paid: &Preconfirmation) {
    let again = stage.till.insist(paid.transaction.as_ref().unwrap(), Route::Pinned(member)).await;
    let is_same = matches!(&again, Outcome::Confirmed(it) if it.position() == paid.position());
    assert!(is_same, "member {member}: {again:?}");
}

/// Every member can prove each of these payments, and none has lost its safety state.
async fn assert_nothing_is_lost(stage: Stage, paid: &[Preconfirmation]) {
    for member in MEMBERS {
        for paid in paid {
            assert_proves(&stage, member, paid).await;
        }
        assert!(!stage.log(member).contains(RECOVERING), "member {member}");
    }
    stage.finish().await;
}

/// The ledger never sees these batches, so the members have only each other to repair from.
#[tokio::test]
async fn a_flipped_bit_on_every_member_is_repaired_from_the_others() {
    let mut stage = Stage::start(Options { cuttable: true, ..committee_of(4) }).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    let (_load, mut paid) = (stage.till.keep_paying(), Vec::new());
    for _ in 0..3 {
        paid.push(stage.till.confirm(1).await.remove(0));
        everyone_stores(&stage, paid.last().unwrap()).await;
    }
    stage.hit_all(Action::Kill).await;
    let data = MEMBERS.map(|member| stage.config(member).data);
    // The first payment survives only on member 3, and the second only on member 0.
    data[..3].iter().for_each(|data| harm(data, payload(&paid[0]), flip));
    data[1..].iter().for_each(|data| harm(data, payload(&paid[1]), flip));
    // Two members cannot tell duplicates until they have this batch again.
    data[..2].iter().for_each(|data| harm(data, &paid[2].id.hash().0[..16], flip));
    stage.hit_all(Action::Restart).await;
    stage.go_on_without_ledger().await;

    stage.till.confirm(100).await;
    for member in MEMBERS {
        until("the scrubber has it repaired", async || stage.log(member).contains(REPAIRED)).await;
    }
    assert_nothing_is_lost(stage, &paid).await;
}

#[tokio::test]
async fn every_kind_of_damage_on_every_member_at_once_loses_nothing() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (_load, mut paid) = (stage.till.keep_paying(), Vec::new());
    // Each start begins a new log file.
    for start in 0..4 {
        if start > 0 {
            stage.hit_all(Action::Restart).await;
        }
        paid.push(stage.till.confirm(1).await.remove(0));
        everyone_stores(&stage, &paid[start]).await;
        within("it settles", stage.client.wait_honoured(&paid[start])).await.unwrap();
        stage.till.confirm(200).await;
        stage.hit_all(Action::Kill).await;
    }
    let data = MEMBERS.map(|member| stage.config(member).data);
    let files = data.each_ref().map(|data| logs(data));
    for (member, (data, files)) in data.iter().zip(&files).enumerate() {
        // Only the ledger still has the first payment.
        harm(data, payload(&paid[0]), [flip, zero_block][member % 2]);
        zero_block(&files[1 + member % 3], 0);
        let (first, second) = (["safety.0", "safety.1"], ["manifest", "manifest.copy"]);
        // A kill between the two writes leaves one current copy, and to damage that loses the state (W2).
        fs::copy(data.join(first[1 - member % 2]), data.join(first[member % 2])).unwrap();
        for path in [first[member % 2], second[member / 2]].map(|name| data.join(name)) {
            [flip, zero_block, truncate, delete][member](&path, 40);
        }
    }
    // Three members hold each block that has a QC, so two may lose the end of their logs.
    fs::remove_file(&files[0][3]).unwrap();
    truncate(&files[1][3], last_frame(&files[1][3]) / 2);
    fs::remove_file(&files[2][1]).unwrap();
    truncate(&files[3][2], last_frame(&files[3][2]) / 3);
    stage.hit_all(Action::Restart).await;

    stage.till.confirm(100).await;
    assert!(MEMBERS.into_iter().all(|member| stage.log(member).contains(DAMAGE)));
    assert_nothing_is_lost(stage, &paid).await;
}

/// A quorum whose logs end before a payment, and which forgot that it had certified the payment,
/// would give its position to another.
#[tokio::test]
async fn three_members_whose_logs_are_cut_short_certify_no_position_twice() {
    let mut stage = Stage::start(Options { cuttable: true, ..committee_of(4) }).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    stage.till.confirm(1).await;
    let last_frame_of = |stage: &Stage, member| {
        let path = logs(&stage.config(member).data).pop().unwrap();
        (last_frame(&path), path)
    };
    // Losing only a frame that was still being written is a crash, and is not reported as damage.
    let first_cut = last_frame_of(&stage, MEMBERS[0]);
    until("a later frame begins", async || last_frame_of(&stage, MEMBERS[0]).0 > first_cut.0).await;
    // From here on no QC can do without member 3, so its disk holds every block that matters.
    stage.hit(Action::Kill, MEMBERS[0]).await;
    stage.till.confirm_by(1, 100, Route::Pinned(MEMBERS[3])).await;
    let cuts = [first_cut, last_frame_of(&stage, MEMBERS[1]), last_frame_of(&stage, MEMBERS[2])];
    let paid = stage.till.confirm_by(50, 100, Route::Pinned(MEMBERS[3])).await;
    stage.hit_all(Action::Kill).await;
    cuts.iter().for_each(|(at, path)| truncate(path, *at));

    for member in &MEMBERS[..3] {
        stage.hit(Action::Restart, *member).await;
    }
    stage.go_on_without_ledger().await;
    for member in &MEMBERS[..3] {
        // It has joined, and may sign. It lacks blocks, so it does not say that it votes.
        stage.until_refusing(*member, Some(Code::Stalled)).await;
        stage.status_once(*member, "says that it does not vote", |status| !status.voting).await;
    }
    // Each answer is checked against the earlier ones.
    let confirmed = timeout(LONG_ENOUGH_TO_CONFIRM, stage.till.confirm(50)).await;
    assert!(confirmed.is_err(), "they went on without the blocks that they had committed");
    assert!(MEMBERS[..3].iter().all(|&member| stage.log(member).contains("but ends sooner")));

    stage.hit(Action::Restart, MEMBERS[3]).await;
    stage.till.confirm(50).await;
    assert_nothing_is_lost(stage, &paid[..1]).await;
}

#[tokio::test]
async fn two_members_that_lose_their_whole_logs_keep_their_votes() {
    let mut stage = Stage::start(committee_of(4)).await;
    let _load = stage.till.keep_paying();
    let paid = stage.till.confirm(1).await;
    everyone_stores(&stage, &paid[0]).await;
    stage.hit_all(Action::Kill).await;
    let data = MEMBERS.map(|member| stage.config(member).data);
    logs(&data[0]).iter().for_each(|path| fs::remove_file(path).unwrap());
    ["manifest", "manifest.copy"].into_iter().for_each(|name| flip(&data[1].join(name), 40));
    stage.hit_all(Action::Restart).await;
    stage.till.confirm(100).await;
    assert_nothing_is_lost(stage, &paid).await;
}

async fn lose_safety_state(stage: &mut Stage, members: &[MemberId]) {
    stage.hit_all(Action::Kill).await;
    for &member in members {
        let data = stage.config(member).data;
        fs::remove_file(data.join("safety.0")).unwrap();
        zero_block(&data.join("safety.1"), 0);
    }
    let losses = |stage: &Stage, member| stage.log(member).matches(RECOVERING).count();
    let earlier = Vec::from_iter(members.iter().map(|&member| (member, losses(stage, member))));
    stage.hit_all(Action::Restart).await;
    for (member, earlier) in earlier {
        until("it knows that it may not sign", async || losses(stage, member) > earlier).await;
    }
}

#[tokio::test]
async fn the_committee_outlives_2f_lost_safety_states_and_stops_safely_beyond() {
    let mut stage = Stage::start(committee_of(4)).await;
    let _load = stage.till.keep_paying();
    stage.till.confirm(100).await;
    lose_safety_state(&mut stage, &MEMBERS[3..]).await;
    stage.prove_that_it_signs(MEMBERS[3]).await;
    lose_safety_state(&mut stage, &MEMBERS[..2]).await;
    stage.prove_that_it_signs(MEMBERS[0]).await;
    drop(_load);

    let paid = stage.till.confirm(1).await.remove(0);
    everyone_stores(&stage, &paid).await;
    let last = stage.till.confirm(1).await.remove(0);
    within("it settles", stage.client.wait_honoured(&last)).await.unwrap();
    let lost = MemberSet::from_iter([MEMBERS[0], MEMBERS[1], MEMBERS[2]]);
    lose_safety_state(&mut stage, &Vec::from_iter(lost.iter())).await;
    assert!(timeout(LONG_ENOUGH_TO_CONFIRM, stage.till.confirm(1)).await.is_err());
    for member in lost.iter() {
        let status = stage.status(member).await;
        assert!(!status.voting && status.oldest_height <= paid.certified.header().height);
    }
    stage.till.audit().await;
    assert_eq!(stage.cluster.take_exits(), [""; 0]);
}

#[tokio::test]
async fn the_ledger_outlives_a_flipped_bit_in_a_batch_that_members_hold() {
    let mut stage = Stage::start(committee_of(4)).await;
    let _load = stage.till.keep_paying();
    let paid = stage.till.confirm(1).await;
    within("it settles", stage.client.wait_honoured(&paid[0])).await.unwrap();
    stage.cluster.kill_ledger().await;
    harm(&stage.cluster.layout().ledger().join("data/batches"), payload(&paid[0]), flip);
    stage.cluster.heal_all().await.unwrap();
    within("it is proven settled again", stage.client.wait_honoured(&paid[0])).await.unwrap();
    assert_nothing_is_lost(stage, &paid).await;
}
