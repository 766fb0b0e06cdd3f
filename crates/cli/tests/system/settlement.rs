//! The ledger never contradicts a certificate, and a forced transaction needs no member.

use larkspur_chain::HistoryBound;
use larkspur_client::{Code, Forced, Inclusion, Key, Outcome, Route};
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_proof::{Height, MemberId, MemberSet, Parameters, Position, Transaction};

use crate::stage::{Stage, committee_of, until, within};

#[tokio::test]
async fn forcing_contradicts_nothing_while_the_committee_is_dead() {
    force_past_a_committee(Some(Action::Kill)).await;
}

#[tokio::test]
async fn forcing_contradicts_nothing_while_the_committee_is_frozen() {
    force_past_a_committee(Some(Action::Pause)).await;
}

#[tokio::test]
async fn forcing_contradicts_nothing_while_the_committee_certifies_out_of_the_ledgers_sight() {
    force_past_a_committee(None).await;
}

async fn force_past_a_committee(silence: Option<Action>) {
    let mut stage = Stage::start(Options { cuttable: true, ..committee_of(4) }).await;
    let (till, client) = (stage.till.clone(), stage.client.clone());
    let settled = till.confirm(1).await.remove(0);
    within("it settles", client.wait_honoured(&settled)).await.unwrap();

    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    let unseen = till.confirm(200).await;
    if let Some(action) = silence {
        stage.hit_all(action).await;
    }
    let _load = till.keep_paying();
    for certified in &unseen {
        assert_eq!(client.ledger_inclusion(Key::Id(certified.id)).await, Ok(None));
    }

    let again = client.force(settled.transaction.as_ref().unwrap()).await.unwrap();
    assert!(matches!(&again, Forced::Settled(proof) if proof.position() == settled.position()));
    let void_slot = force(&stage, unseen[100].transaction.as_ref().unwrap()).await;
    let fresh = till.sign(3, 100);
    for transaction in &fresh[..2] {
        till.note(force(&stage, transaction).await, *transaction.id());
    }
    let last_slot = force(&stage, &fresh[2]).await;
    if silence.is_none() {
        // Knowing nothing of the slot, the committee gives it a position, which comes first.
        let outcome = till.insist(&fresh[2], Route::Nearest).await;
        assert!(matches!(outcome, Outcome::Confirmed(it) if it.position() < last_slot));
    } else {
        till.note(last_slot, *fresh[2].id());
    }
    let first_unseen = unseen.iter().map(|certified| certified.position()).min().unwrap();
    assert!(stage.round().await.settled_head <= first_unseen, "the tail is still unposted");

    stage.cluster.heal_all().await.unwrap();
    stage.round_once("the head passes the slots", |round| round.settled_head > last_slot).await;
    let in_slot = client.ledger_inclusion(Key::Position(void_slot)).await;
    assert_eq!(in_slot.unwrap_err().code(), Some(Code::Void));
    for transaction in fresh.iter().chain(&unseen[100].transaction) {
        // The audit fails if this is a second position.
        assert!(matches!(till.insist(transaction, Route::Nearest).await, Outcome::Confirmed(_)));
    }
    stage.finish().await;
}

/// Forces a transaction, sees it final within two rounds and ahead of the head, and gives its slot.
async fn force(stage: &Stage, transaction: &Transaction) -> Position {
    let forced = stage.client.force(transaction).await.unwrap();
    let due = stage.round().await.round.plus(2);
    let inclusion =
        within("it is final", stage.client.wait_final(Key::Id(*transaction.id()))).await;
    let Ok(Inclusion::SettledAhead(proof)) = inclusion else { panic!("{inclusion:?}") };
    assert!(proof.position() == forced.position() && proof.round.header.round <= due);
    proof.position()
}

#[tokio::test]
async fn a_full_segment_is_refused_until_the_next_round_opens_another() {
    let (max_segment_length, max_forced_per_round) = (500, 100);
    let parameters = Parameters { max_segment_length, max_forced_per_round, ..Default::default() };
    let mut stage = Stage::start(Options { parameters, ..committee_of(4) }).await;
    stage.hit_all(Action::LedgerStall).await;

    // A round that closed just before the stall may yet open one more segment.
    let (mut confirmed, mut refused) = (Vec::new(), Vec::new());
    within("the segment is full", async {
        while refused.is_empty() {
            let sent = stage.till.sign(333, 100);
            for (outcome, sent) in stage.till.submit(&sent, Route::Nearest).await.iter().zip(sent) {
                match outcome {
                    Outcome::Confirmed(it) => confirmed.push(it.position()),
                    Outcome::Refused(it) if it.code == Code::SegmentFull => refused.push(sent),
                    other => assert!(!matches!(other, Outcome::Unknown { .. }), "no answer"),
                }
            }
        }
    })
    .await;
    assert_eq!(confirmed.iter().map(|it| it.offset).max(), Some(max_segment_length - 1));
    for member in stage.everyone().iter() {
        stage.until_refusing(member, Some(Code::SegmentFull)).await;
    }
    let forced = stage.till.sign(1, 100).remove(0);
    stage.till.note(stage.client.force(&forced).await.unwrap().position(), *forced.id());

    stage.hit_all(Action::LedgerResume).await;
    assert!(matches!(stage.till.insist(&refused[0], Route::Nearest).await, Outcome::Confirmed(_)));
    stage.finish().await;
}

/// Ids soon expire, and members keep nothing longer than they must.
pub fn forgetful(max_lifetime_ms: u32) -> Options {
    let parameters = Parameters { max_lifetime_ms, ..Default::default() };
    Options { parameters, settings: vec![Setting::new("retention_seconds", 1)], ..committee_of(4) }
}

/// The earliest close of a round by which the history bound (R18) is past all that exists now.
pub async fn released_at_ms(stage: &Stage) -> u64 {
    let newest = stage.till.confirm(1).await.remove(0);
    HistoryBound::released_at_ms(stage.cluster.committee(), newest.certified.header())
}

/// Waits until a settled batch has absorbed a round that closed at `ms` or later.
pub async fn settle_past(stage: &Stage, ms: u64) {
    let closed = stage.round_once("a round closes after that", |it| it.closed_ms >= ms).await;
    stage.round_once("a batch with it settles", |it| it.settled_head.round >= closed.round).await;
}

/// Logs are pruned by whole files. This fills more than two, and gives the first height it used.
pub async fn fill_files(stage: &Stage) -> Height {
    let first = stage.till.confirm(1).await[0].certified.header().height;
    for _ in 0..12 {
        stage.till.confirm_by(100, 60_000, Route::Nearest).await;
    }
    first
}

#[tokio::test]
async fn members_prune_only_what_is_final_on_the_ledger() {
    let mut stage = Stage::start(Options { cuttable: true, ..forgetful(10_000) }).await;
    let (client, everyone) = (stage.client.clone(), stage.everyone());

    for member in everyone.iter() {
        stage
            .status_once(member, "has had a round to prune by", |it| it.final_round.is_some())
            .await;
    }
    // The ledger checks and stores these, but does not make them final.
    stage.hit_all(Action::LedgerStall).await;
    let unsettled = fill_files(&stage).await;
    let expired_ms = released_at_ms(&stage).await;
    for member in everyone.iter() {
        // Members look for something to prune once a second.
        let status = stage.status_once(member, "is well past every expiry", |status| {
            status.certified.as_ref().is_some_and(|it| it.header.log_time_ms > expired_ms + 4_000)
        });
        assert!(status.await.oldest_height <= unsettled);
    }
    assert!(client.ledger_status().await.unwrap().posted_height >= unsettled);

    // A member that is cut off from the ledger knows that they are final only from its peers.
    let (blind, seeing) = (MemberId(0), [1, 2, 3].map(MemberId));
    stage.cluster.cut_from_ledger(MemberSet::from_iter([blind])).unwrap();
    stage.hit_all(Action::LedgerResume).await;
    for member in seeing {
        let status = stage.status_once(member, "prunes", |it| it.oldest_height > unsettled).await;
        assert!(status.oldest_height <= stage.round().await.settled_height.next());
    }
    let oldest =
        stage.status_once(blind, "prunes", |it| it.oldest_height > unsettled).await.oldest_height;
    assert!(oldest <= stage.status(blind).await.final_round.unwrap().header.settled_height.next());
    stage.finish().await;
}

#[tokio::test]
async fn a_ledger_that_is_killed_under_load_keeps_its_rounds_and_its_receipts() {
    let mut stage = Stage::start(committee_of(4)).await;
    let _load = stage.till.keep_paying();
    for _ in 0..3 {
        let confirmed = stage.till.confirm(1).await[0].position();
        let before = stage.round_once("it settles", |round| round.settled_head > confirmed).await;
        let forced = stage.till.sign(1, 100).remove(0);
        let slot = stage.client.force(&forced).await.unwrap().position();
        stage.till.note(slot, *forced.id());

        stage.cluster.kill_ledger().await;
        stage.till.confirm(100).await;
        stage.cluster.heal_all().await.unwrap();
        let mut rounds = stage.client.rounds(before.round);
        let again = within("it serves its rounds", futures::StreamExt::next(&mut rounds)).await;
        assert_eq!(again.unwrap().round.header, before);
    }
    stage.finish().await;
}

#[tokio::test]
async fn retention_yields_to_a_filling_disk_also_on_a_member_that_alone_cannot_reach_the_ledger() {
    let [cut_off, filling, roomy] = [0, 1, 2].map(MemberId);
    // Where the host allows, these get file systems of their own, whose free space no other writer changes.
    let may_lose_power = MemberSet::from_iter([cut_off, filling]);
    let options =
        Options { cuttable: true, may_lose_power, settings: Vec::new(), ..forgetful(10_000) };
    let mut stage = Stage::start(options).await;
    for member in [cut_off, filling] {
        let disk = rustix::fs::statvfs(stage.cluster.layout().member(member)).unwrap();
        let free_mib = (disk.f_bavail * disk.f_frsize) >> 20;
        stage.hit(Action::Kill, member).await;
        stage.configure(member, |config| config.min_free_disk_mib = free_mib * 3 / 4);
        stage.hit(Action::Restart, member).await;
        stage.cluster.wait_until_ready().await.unwrap();
    }
    stage.cluster.cut_from_ledger(MemberSet::from_iter([cut_off])).unwrap();
    let first = fill_files(&stage).await;
    until("it warns", async || stage.log(cut_off).contains("cannot reach the ledger")).await;
    for member in [filling, cut_off] {
        let status = stage.status_once(member, "prunes", |it| it.oldest_height > first).await;
        assert!(status.oldest_height <= stage.round().await.settled_height);
    }
    assert!(stage.status(roomy).await.oldest_height <= first);
    stage.finish().await;
}

/// It has no archive, and its disk has room.
#[tokio::test]
async fn a_member_that_alone_cannot_reach_the_ledger_prunes() {
    let stage = Stage::start(Options { cuttable: true, ..forgetful(10_000) }).await;
    let cut_off = MemberId(0);
    stage.cluster.cut_from_ledger(MemberSet::from_iter([cut_off])).unwrap();
    let first = fill_files(&stage).await;
    until("it warns", async || stage.log(cut_off).contains("cannot reach the ledger")).await;
    stage.status_once(MemberId(1), "prunes", |it| it.oldest_height > first).await;
    stage.status_once(cut_off, "prunes too", |it| it.oldest_height > first).await;
}
