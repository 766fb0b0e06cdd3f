//! Nothing signed leaves before a quorum has synced its draft (G22h), and old copies take drafts back (G22f).

use std::{fs, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::v1;
use larkspur_ledger::{
    StandIn, Waits,
    witness::{MEMBER_PAUSE, Memory, Witness},
};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use larkspur_store::Store;
use tokio::time::timeout;

use crate::{
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{call, seen},
};

/// Time for an answer that must not come.
pub const A_WHILE: Duration = Duration::from_secs(1);

/// A member that makes one call at a time, so that a test decides exactly what it has heard.
#[derive(Clone)]
pub struct Member {
    pub number: u8,
    pub seen: v1::Signed,
    pub draft: Bytes,
    pub backup: v1::Excerpt,
}

impl Member {
    /// Calls once, and keeps the answer. If it `offers`, an old copy gets its whole backup.
    pub async fn exchange(&mut self, ledger: &TestLedger, offers: bool) -> v1::WitnessResponse {
        let request = v1::WitnessRequest {
            wanted: Some(v1::Wanted { round: 1, slot: Some(at(1, 0).into()) }),
            excerpt: offers.then(|| self.backup.clone()),
            ..self.request()
        };
        let answer = call(ledger, self.number, request).await.expect("the ledger has stopped");
        if let Some(newest) = answer.newest.clone() {
            self.seen = v1::Signed { complete: true, ..newest };
            (self.draft, self.backup) = (answer.draft.clone(), answer.excerpt.clone().unwrap());
        }
        answer
    }

    /// Says that it has synced its last answer, and loses the next.
    pub async fn acknowledge(&self, ledger: &TestLedger) {
        call(ledger, self.number, self.request()).await.unwrap();
    }

    pub fn request(&self) -> v1::WitnessRequest {
        let (seen, draft) = (Some(self.seen.clone()), self.draft.clone());
        v1::WitnessRequest { seen, draft, keeps_drafts: true, ..Default::default() }
    }
}

/// A ledger that never tires of waiting for a quorum, a copy of it, and four members that have called.
pub async fn attended() -> (TestLedger, Snapshot, [Member; 4]) {
    let mut ledger = TestLedger::new();
    ledger.waits.release = BY_HAND;
    ledger.restart();
    let mut members = [0, 1, 2, 3].map(|number| {
        let (seen, draft, backup) = Default::default();
        Member { number, seen, draft, backup }
    });
    sync(&ledger, &mut members).await;
    let old = Snapshot::of(&ledger);
    (ledger, old, members)
}

pub async fn exchange(ledger: &TestLedger, members: &mut [Member]) {
    for member in members {
        member.exchange(ledger, true).await;
    }
}

/// Each syncs the number of this start, which the first calls may raise, and says so. None keeps anything else.
async fn sync_start_number(ledger: &TestLedger, members: &mut [Member]) {
    for _ in 0..3 {
        for member in members.iter_mut() {
            let request = v1::WitnessRequest { draft: Bytes::new(), ..member.request() };
            if let Some(newest) = call(ledger, member.number, request).await.unwrap().newest {
                member.seen.start_number = newest.start_number;
            }
        }
    }
}

/// Each syncs the draft and says so. None learns that it was released.
pub async fn sync(ledger: &TestLedger, members: &mut [Member]) {
    sync_start_number(ledger, members).await;
    exchange(ledger, members).await;
    for member in members {
        member.acknowledge(ledger).await;
    }
}

/// Gives it a slot, for a sender who leaves before the receipt.
pub async fn write_slot(ledger: &TestLedger, transaction: &Transaction) {
    let before = ledger.metric("forced_transactions_total").await;
    let is_written = async || ledger.metric("forced_transactions_total").await > before;
    tokio::select! {
        answer = ledger.force(transaction) => panic!("it has left: {answer:?}"),
        () = eventually("it gets a slot", is_written) => {}
    }
}

pub async fn write_round(ledger: &TestLedger) {
    ledger.admin("POST /stall").await;
    ledger.admin("POST /resume").await;
}

pub fn start_on(ledger: &mut TestLedger, old: &Snapshot) {
    old.put_back(ledger);
    ledger.start().unwrap();
}

pub async fn catch_up(ledger: &TestLedger, members: &mut [Member]) {
    eventually("it catches up", async || {
        exchange(ledger, members).await;
        ledger.metric("catching_up").await == 0
    })
    .await;
}

#[tokio::test]
async fn no_answer_holds_a_round_or_a_receipt_before_a_quorum_has_synced_its_draft() {
    let (ledger, _, mut members) = attended().await;
    let ([paid, forced, open], dead) = (ledger.transactions(), ledger.fixture.transaction(0, 1));
    ledger.post(&[&ledger.fixture.log().append(2, vec![paid.clone()])]).await.unwrap();
    write_slot(&ledger, &forced).await;
    write_round(&ledger).await;
    write_slot(&ledger, &open).await;

    let get = async |path| assert!(http(ledger.address(), path, "").await.contains("200 OK"));
    let absence = v1::AbsenceRequest { transaction: dead.bytes().clone() };
    let settle = v1::SettleRequest { heights: vec![1] };
    let follow = async {
        let feed = ledger.client().follow(v1::FollowRequest::default()).await.unwrap();
        feed.into_inner().message().await.unwrap().unwrap();
    };
    let mut answers = FuturesUnordered::from_iter([
        async { assert_eq!(ledger.force(&open).await, Ok(Receipt(at(2, 0)))) }.boxed_local(),
        async { assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(1, 0)))) }.boxed_local(),
        async { assert_eq!(ledger.force(&paid).await, Ok(Settled(at(0, 0)))) }.boxed_local(),
        async { _ = ledger.inclusion(&open).await.unwrap() }.boxed_local(),
        async { _ = ledger.inclusion(&forced).await.unwrap() }.boxed_local(),
        async { _ = ledger.inclusion(&paid).await.unwrap() }.boxed_local(),
        async { _ = ledger.inclusion_at(at(0, 0)).await.unwrap() }.boxed_local(),
        async { _ = ledger.inclusion_at(at(1, 0)).await.unwrap() }.boxed_local(),
        async { drop(ledger.inbox(Round(1)).await) }.boxed_local(),
        async { drop(ledger.status().await) }.boxed_local(),
        async { drop(ledger.client().prove_absence(absence).await.unwrap()) }.boxed_local(),
        async { drop(ledger.client().settle(settle).await.unwrap()) }.boxed_local(),
        get("GET /v1/status").boxed_local(),
        get("GET /v1/rounds/1").boxed_local(),
        follow.boxed_local(),
    ]);
    sync(&ledger, &mut members[..2]).await;
    assert!(timeout(A_WHILE, answers.next()).await.is_err(), "an answer came too soon");
    assert_eq!(ledger.base().post(Vec::new()).await.unwrap().status.final_round, None);
    // A stranger, a member, and a member that claims to be of version 0.2.0.
    for answer in [
        ledger.client().witness(members[3].request()).await.unwrap().into_inner(),
        members[0].exchange(&ledger, false).await,
        call(&ledger, 3, Default::default()).await.unwrap(),
    ] {
        let (newest, excerpt) = (answer.newest.unwrap(), answer.excerpt.unwrap());
        assert!(newest.final_round.is_empty() && newest.receipt.is_empty());
        assert!(excerpt.final_rounds.is_empty());
    }

    sync(&ledger, &mut members[..3]).await;
    assert_eq!(timeout(Duration::from_secs(45), answers.count()).await, Ok(15));
}

#[tokio::test]
async fn an_old_copy_signs_what_had_left_in_the_same_way_though_members_hold_only_drafts() {
    // A client may show the second round, whose parent nobody has with its signature.
    for client_calls in [false, true] {
        let (mut ledger, old, mut members) = attended().await;
        let [first, second, third] = ledger.transactions();
        write_slot(&ledger, &first).await;
        write_round(&ledger).await;
        write_round(&ledger).await;
        write_slot(&ledger, &second).await;
        sync(&ledger, &mut members[..3]).await;
        let left = [ledger.inbox(Round(1)).await, ledger.inbox(Round(2)).await];
        assert_eq!(ledger.force(&second).await, Ok(Receipt(at(3, 0))));

        start_on(&mut ledger, &old);
        if client_calls {
            ledger.client().witness(seen(&left[1].round)).await.unwrap();
        }
        catch_up(&ledger, &mut members[1..]).await;
        write_slot(&ledger, &third).await;
        sync(&ledger, &mut members[1..]).await;
        assert_eq!([ledger.inbox(Round(1)).await, ledger.inbox(Round(2)).await], left);
        assert_eq!(ledger.force(&second).await, Ok(Receipt(at(3, 0))));
    }
}

/// Only member 3 has heard of a slot and a round. An old copy has gone on without them, and has given
/// that slot to the transaction that is returned.
async fn after_a_loss() -> (TestLedger, Snapshot, [Member; 4], Transaction) {
    let (mut ledger, old, mut members) = attended().await;
    let [lost, rival] = ledger.transactions();
    write_slot(&ledger, &lost).await;
    write_round(&ledger).await;
    sync(&ledger, &mut members[3..]).await;

    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members[..3]).await;
    write_slot(&ledger, &rival).await;
    sync(&ledger, &mut members[..3]).await;
    assert_eq!(ledger.force(&rival).await, Ok(Receipt(at(1, 0))));
    (ledger, old, members, rival)
}

#[tokio::test]
async fn a_late_member_that_alone_had_heard_of_a_slot_and_a_round_does_not_stop_the_ledger() {
    let (mut ledger, _, mut members, rival) = after_a_loss().await;
    assert!(members[3].exchange(&ledger, true).await.disowned);
    ledger.restart();
    sync(&ledger, &mut members).await;
    assert_eq!(ledger.force(&rival).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn after_a_second_loss_the_draft_of_the_later_start_wins_whoever_calls_first() {
    let (mut ledger, old, mut members, rival) = after_a_loss().await;
    start_on(&mut ledger, &old);
    members.reverse();
    catch_up(&ledger, &mut members[..3]).await;
    exchange(&ledger, &mut members).await;
    sync(&ledger, &mut members).await;
    assert_eq!(ledger.inclusion(&rival).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn a_draft_whose_transaction_is_withheld_is_given_up_only_once_a_quorum_is_without_it() {
    let (mut ledger, old, mut members) = attended().await;
    write_slot(&ledger, &ledger.transactions::<1>()[0]).await;
    sync(&ledger, &mut members[3..]).await;
    start_on(&mut ledger, &old);
    members[3].exchange(&ledger, false).await;
    assert!(timeout(3 * A_WHILE, catch_up(&ledger, &mut members[..2])).await.is_err());
    catch_up(&ledger, &mut members[..3]).await;
}

#[tokio::test]
async fn an_old_copy_that_knows_it_waits_for_the_one_member_that_was_in_reach() {
    let (mut ledger, old, mut members) = attended().await;
    let [forced] = ledger.transactions();
    write_round(&ledger).await;
    sync(&ledger, &mut members).await;
    exchange(&ledger, &mut members).await;
    ledger.restart();
    exchange(&ledger, &mut members[3..]).await;
    write_slot(&ledger, &forced).await;
    sync(&ledger, &mut members[3..]).await;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));

    ledger.waits.all_members = BY_HAND;
    start_on(&mut ledger, &old);
    assert!(timeout(A_WHILE, catch_up(&ledger, &mut members[..3])).await.is_err());
    catch_up(&ledger, &mut members).await;
    sync(&ledger, &mut members).await;
    assert_eq!(ledger.inclusion(&forced).await, Ok(Receipt(at(2, 0))));
}

#[tokio::test]
async fn a_receipt_waits_for_a_member_that_shows_its_draft_and_lacks_its_transaction() {
    let (ledger, _, mut members) = attended().await;
    let [forced] = ledger.transactions();
    write_slot(&ledger, &forced).await;
    sync(&ledger, &mut members[..2]).await;
    members[2].exchange(&ledger, false).await;
    let wanted = Some(v1::Wanted { round: 1, slot: Some(at(1, 0).into()) });
    call(&ledger, 2, v1::WitnessRequest { wanted, ..members[2].request() }).await.unwrap();
    assert!(timeout(A_WHILE, ledger.force(&forced)).await.is_err());
    members[2].acknowledge(&ledger).await;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn after_a_change_of_committee_a_receipt_waits_for_members_that_have_not_called_yet() {
    let (mut ledger, _, mut members) = attended().await;
    ledger.signing_delay = BY_HAND;
    ledger.restart();
    exchange(&ledger, &mut members).await;
    let (successor, [forced]) = (ledger.fixture.successor(0..4, |_| ()), ledger.transactions());
    ledger.post(&[&ledger.fixture.log().close(1, &successor)]).await.unwrap();
    // As a member does that is still in its old seat.
    ledger.client().witness(members[0].request()).await.unwrap();
    write_slot(&ledger, &forced).await;
    sync(&ledger, &mut members[..2]).await;
    assert!(timeout(A_WHILE, ledger.force(&forced)).await.is_err());
    sync(&ledger, &mut members[..3]).await;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn one_members_draft_of_a_later_start_does_not_outrank_that_of_a_quorum() {
    let (mut ledger, old, mut members) = attended().await;
    let [forced, lost] = ledger.transactions();
    write_slot(&ledger, &forced).await;
    sync(&ledger, &mut members[..3]).await;
    ledger.restart();
    members[3].acknowledge(&ledger).await;
    write_slot(&ledger, &lost).await;
    members[3].exchange(&ledger, false).await;
    // It has lost all but the draft.
    (members[3].seen, members[3].backup) = Default::default();

    ledger.waits.all_members = BY_HAND;
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members).await;
    sync(&ledger, &mut members).await;
    assert_eq!(ledger.inclusion(&forced).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn members_that_call_and_sync_nothing_cannot_stop_forcing() {
    let (mut ledger, _, members) = attended().await;
    ledger.waits.release = A_WHILE;
    ledger.restart();
    let [forced] = ledger.transactions();
    let call_all = async || {
        for member in &members {
            member.acknowledge(&ledger).await;
        }
        false
    };
    call_all().await;
    let force = async {
        ledger.force(&forced).await.unwrap();
        ledger.close().await;
        ledger.inclusion(&forced).await
    };
    tokio::select! {
        () = eventually("it is forced", call_all) => unreachable!(),
        found = force => assert_eq!(found, Ok(SettledAhead(at(1, 0)))),
    }
}

/// The last member's real witness syncs as long a draft as there is, and restarts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_draft_and_its_transactions_outlast_a_restart_of_its_member() {
    let (mut ledger, old, mut members) = attended().await;
    let (dir, committee) = (tempfile::tempdir().unwrap(), ledger.fixture.committee.clone());
    let store = Store::open(dir.path().join("log"), committee.clone(), Default::default()).unwrap();
    Memory::create(dir.path(), &committee);
    let witness = |ledger: &TestLedger| {
        let key = SecretKey::from_seed(&Fixture::seed(3));
        let ledger = ledger.base().remembering(dir.path()).authenticated(MemberId(3), key);
        let (peers, finding, posted) = Default::default();
        Witness { ledger, log: store.reader.clone(), peers, pause: MEMBER_PAUSE, finding, posted }
    };
    let [forced] = ledger.transactions();
    write_slot(&ledger, &forced).await;
    for _ in 0..9 {
        write_round(&ledger).await;
    }
    let first = witness(&ledger);
    let mut finding = first.finding.subscribe();
    tokio::select! {
        never = first.run() => match never {},
        _ = finding.wait_for(|it| it.is_reached) => {}
    }

    ledger.waits = Waits { release: BY_HAND, all_members: BY_HAND };
    start_on(&mut ledger, &old);
    exchange(&ledger, &mut members[..3]).await;
    tokio::select! {
        never = witness(&ledger).run() => match never {},
        () = eventually("it has the rounds", async || ledger.metric("round").await == 8) => {}
    }
}

#[tokio::test]
async fn a_witness_reads_the_file_of_version_0_2() {
    let (ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let round = ledger.close().await.round;
    let mut slot = [vec![1], 7u64.to_bytes(), Some(round.clone()).to_bytes(), vec![0, 1]].concat();
    slot.resize(4092, 0);
    let file = [crc32fast::hash(&slot).to_bytes(), slot].concat().repeat(2);
    fs::write(dir.path().join("ledger-seen"), file).unwrap();
    assert_eq!(ledger.base().remembering(dir.path()).memory().round(), Some(round));
}

/// No member calls, and the wait after the start would last for an hour.
#[tokio::test]
async fn a_transaction_is_forced_though_a_start_outlasts_its_lifetime_and_its_senders_patience() {
    let mut ledger = TestLedger::new();
    ledger.signing_delay = BY_HAND;
    ledger.restart();
    let forced = ledger.fixture.transaction(0, now_ms() + 30_000);
    assert!(timeout(10 * A_WHILE, ledger.force(&forced)).await.is_err());
    eventually("it has a slot", async || ledger.inclusion(&forced).await == Ok(Receipt(at(1, 0))))
        .await;
}

#[tokio::test]
async fn a_transaction_that_a_starting_ledger_has_no_room_to_keep_is_forced_while_its_sender_waits()
{
    let mut ledger = TestLedger::new();
    ledger.signing_delay = BY_HAND;
    ledger.restart();
    let large = ledger.draft(&[0; 64 << 10]).sign(&ledger.fixture.sender);
    let copies = FuturesUnordered::from_iter((0..100).map(|_| ledger.force(&large)));
    let answers = timeout(Duration::from_secs(55), copies.collect::<Vec<_>>()).await;
    assert_eq!(answers, Ok(vec![Ok(Receipt(at(1, 0))); 100]));
}

/// Member 3's draft is signed afresh, as by a first start whose clock was ahead of the second's.
#[tokio::test]
async fn after_two_losses_a_clock_that_was_set_back_does_not_let_a_stale_draft_win() {
    let (mut ledger, old, mut members, rival) = after_a_loss().await;
    let stale = &members[3].draft;
    let fields = [&u64::MAX.to_bytes(), &stale[8..stale.len() - 64]].concat();
    let message = [&ledger.fixture.committee.network().0[..], &fields].concat();
    let signature = ledger.fixture.ledger.sign(Domain::new("larkspur/ledger-draft/v1"), &message);
    members[3].draft = [fields, signature.to_bytes()].concat().into();

    ledger.waits.release = A_WHILE;
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members[1..]).await;
    let found = ledger.inclusion(&rival).await;
    assert_eq!(found, Ok(Receipt(at(1, 0))), "a stale draft has taken the receipt's slot");
}

/// The first two members are sent the draft before the third has shown the number.
#[tokio::test]
async fn a_draft_from_before_a_quorum_had_the_starts_number_releases_nothing() {
    let (mut ledger, _, mut members) = attended().await;
    let [forced] = ledger.transactions();
    ledger.restart();
    exchange(&ledger, &mut members[..3]).await;
    write_slot(&ledger, &forced).await;
    exchange(&ledger, &mut members[..3]).await;
    for member in &members[..3] {
        member.acknowledge(&ledger).await;
    }
    assert!(timeout(A_WHILE, ledger.force(&forced)).await.is_err());
    sync(&ledger, &mut members[..2]).await;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn a_draft_that_a_closed_round_rules_out_begins_no_catch_up() {
    let (mut ledger, old, mut members) = attended().await;
    write_slot(&ledger, &ledger.transactions::<1>()[0]).await;
    for _ in 0..3 {
        write_round(&ledger).await;
    }
    sync(&ledger, &mut members[3..]).await;
    start_on(&mut ledger, &old);
    ledger.close().await;
    ledger.restart();
    assert!(members[3].exchange(&ledger, true).await.disowned);
    assert_eq!(ledger.metric("catching_up").await, 0);
}

#[tokio::test]
async fn after_a_start_members_are_sent_the_transactions_of_every_unreleased_round() {
    let (mut ledger, old, mut members) = attended().await;
    let [forced] = ledger.transactions();
    write_slot(&ledger, &forced).await;
    for _ in 0..3 {
        write_round(&ledger).await;
    }
    ledger.signing_delay = BY_HAND;
    ledger.restart();
    sync(&ledger, &mut members).await;
    assert!(!members[0].backup.signed_slots.is_empty(), "a round has left without its backup");
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members).await;
    sync(&ledger, &mut members).await;
    assert_eq!(ledger.inclusion(&forced).await, Ok(SettledAhead(at(1, 0))));
}

/// The second call has no token, as if the member's clock were ten minutes wrong.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_is_served_as_the_public_keeps_its_draft() {
    let (mut ledger, old, _) = attended().await;
    let (dir, committee) = (tempfile::tempdir().unwrap(), ledger.fixture.committee.clone());
    let store = Store::open(dir.path().join("log"), committee, Default::default()).unwrap();
    let witness = |ledger: StandIn| {
        let (ledger, (peers, finding, posted)) =
            (ledger.remembering(dir.path()), Default::default());
        Witness { ledger, log: store.reader.clone(), peers, pause: MEMBER_PAUSE, finding, posted }
    };
    write_slot(&ledger, &ledger.transactions::<1>()[0]).await;
    let key = SecretKey::from_seed(&Fixture::seed(3));
    for witness in
        [ledger.base().authenticated(MemberId(3), key), ledger.base()].into_iter().map(witness)
    {
        let mut finding = witness.finding.subscribe();
        tokio::select! {
            never = witness.run() => match never {},
            _ = finding.wait_for(|it| it.is_reached) => {}
        }
    }
    ledger.waits.all_members = BY_HAND;
    start_on(&mut ledger, &old);
    let knows = async || ledger.metric("catching_up").await == 1;
    tokio::select! {
        never = witness(ledger.base()).run() => match never {},
        () = eventually("it is shown the draft", knows) => {}
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_draft_that_the_last_run_went_on_without_begins_no_catch_up() {
    let (mut ledger, old, mut members) = attended().await;
    write_round(&ledger).await;
    sync(&ledger, &mut members).await;
    write_slot(&ledger, &ledger.transactions::<1>()[0]).await;
    sync(&ledger, &mut members[3..]).await;
    ledger.keeps_run_note = true;
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members[..3]).await;
    for _ in 0..3 {
        let note = || fs::read(ledger.file("run-note")).unwrap();
        let before = note();
        eventually("it writes its note", async || note() != before).await;
    }
    ledger.restart();
    exchange(&ledger, &mut members[3..]).await;
    assert_eq!(ledger.metric("catching_up").await, 0);
}

/// The ledger moves to another machine, gives a receipt there, and falls back to the first.
#[tokio::test]
async fn an_old_run_note_does_not_pass_over_the_draft_of_a_later_run() {
    let (mut ledger, _, mut members) = attended().await;
    let [first, second] = ledger.transactions();
    ledger.keeps_run_note = true;
    ledger.restart();
    for _ in 0..3 {
        sync(&ledger, &mut members).await;
        let note = || fs::read(ledger.file("run-note")).unwrap();
        let before = note();
        eventually("it writes its note", async || note() != before).await;
    }
    ledger.stop();
    let old = Snapshot::of(&ledger);
    ledger.keeps_run_note = false;
    ledger.start().unwrap();
    sync(&ledger, &mut members).await;
    write_slot(&ledger, &first).await;
    sync(&ledger, &mut members).await;
    assert_eq!(ledger.force(&first).await, Ok(Receipt(at(1, 0))));

    (ledger.keeps_run_note, ledger.waits.release) = (true, A_WHILE);
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members).await;
    assert_eq!(ledger.force(&second).await, Ok(Receipt(at(1, 1))));
}

/// The stale draft has another transaction in the receipt's slot, or closes the round before it.
#[tokio::test]
async fn a_stale_draft_does_not_replace_a_receipt_that_only_the_run_note_knows() {
    for has_slot in [true, false] {
        let (mut ledger, old, mut members) = attended().await;
        let [lost, promised] = ledger.transactions();
        if has_slot {
            write_slot(&ledger, &lost).await
        } else {
            write_round(&ledger).await
        }
        sync(&ledger, &mut members[3..]).await;
        ledger.keeps_run_note = true;
        start_on(&mut ledger, &old);
        assert_eq!(ledger.force(&promised).await, Ok(Receipt(at(1, 0))));
        start_on(&mut ledger, &old);
        let caught_up = timeout(3 * A_WHILE, catch_up(&ledger, &mut members)).await;
        assert!(caught_up.is_err(), "it has gone on without the receipt");
    }
}
