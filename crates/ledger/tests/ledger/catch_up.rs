//! Old copies of both directories catch up (G22f) from members' backups (G22e) and logs.

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::select_all, stream::FuturesUnordered};
use larkspur_api::{Code, v1};
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_ledger::{
    poster::{self, Role},
    witness::{MEMBER_PAUSE, Memory, Witness},
};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use larkspur_store::Store;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::{
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{assert_stops, call, seen},
};

/// What a ledger has signed since the copy `old` was taken, in the middle of round 1.
struct Past {
    old: Snapshot,
    /// Rounds 1 to 4. The batches absorb the first two, and round 4 is empty.
    inboxes: Vec<Inbox>,
    batches: Vec<Batch>,
    /// With their slots. The last two are in the open round.
    forced: Vec<(Transaction, Position)>,
    /// What a member was told after each of those.
    told: Vec<v1::WitnessResponse>,
}

impl Past {
    async fn of(ledger: &TestLedger) -> Self {
        let mut past = Self {
            old: Snapshot::of(ledger),
            inboxes: Vec::new(),
            batches: Vec::new(),
            forced: Vec::new(),
            told: Vec::new(),
        };
        let mut log = ledger.fixture.log();
        past.force(ledger).await;
        past.old = Snapshot::of(ledger);
        for round in 1..=2 {
            past.force(ledger).await;
            past.post(ledger, log.append(2 * round - 1, ledger.transactions::<2>().into())).await;
            let inbox = ledger.close().await;
            past.post(ledger, log.absorb(2 * round, &inbox, Vec::new())).await;
            past.inboxes.push(inbox);
        }
        past.force(ledger).await;
        past.inboxes.extend([ledger.close().await, ledger.close().await]);
        for _ in 0..2 {
            past.force(ledger).await;
        }
        past
    }

    async fn force(&mut self, ledger: &TestLedger) {
        let [transaction] = ledger.transactions();
        let Ok(Receipt(slot)) = ledger.force(&transaction).await else { panic!("no receipt") };
        self.forced.push((transaction, slot));
        let wanted = v1::Wanted { round: 1, slot: Some(at(slot.round.0, 0).into()) };
        let request = v1::WitnessRequest { wanted: Some(wanted), ..Default::default() };
        self.told.push(call(ledger, 3, request).await.unwrap());
    }

    async fn post(&mut self, ledger: &TestLedger, batch: Batch) {
        ledger.post(&[&batch]).await.unwrap();
        self.batches.push(batch);
    }

    /// What a member shows that has heard everything.
    fn newest(&self) -> v1::WitnessRequest {
        v1::WitnessRequest { seen: self.told.last().unwrap().newest.clone(), ..Default::default() }
    }

    /// Every round and every run of slots, each alone.
    fn excerpts(&self) -> Vec<v1::Excerpt> {
        let all = self.told.iter().map(|told| told.excerpt.clone().unwrap());
        let slots = all.flat_map(|it| it.signed_slots);
        let slots = slots.map(|it| v1::Excerpt { signed_slots: vec![it], ..Default::default() });
        let rounds = self.inboxes.iter().map(|it| vec![it.round.to_bytes().into()]);
        rounds
            .map(|it| v1::Excerpt { final_rounds: it, ..Default::default() })
            .chain(slots)
            .collect()
    }

    /// It keeps every promise of the past, and gives the next slot to a new transaction.
    async fn assert_restored(&self, ledger: &TestLedger) {
        eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
        for inbox in &self.inboxes {
            assert_eq!(ledger.inbox(inbox.round.header.round).await, *inbox);
        }
        for (transaction, slot) in &self.forced {
            let found = ledger.inclusion(transaction).await.unwrap();
            assert!([Settled(*slot), SettledAhead(*slot), Receipt(*slot)].contains(&found));
        }
        let [new] = ledger.transactions();
        let Ok(Receipt(slot)) = ledger.force(&new).await else { panic!("no receipt") };
        assert!(slot > self.forced.last().unwrap().1);
        assert!(ledger.copies("catching-up").iter().all(|file| !file.exists()));
    }
}

/// It signs nothing, and denies nothing.
async fn assert_is_catching_up(ledger: &TestLedger) {
    let [new] = ledger.transactions();
    let absence = v1::AbsenceRequest { transaction: new.bytes().clone() };
    let mut answers = FuturesUnordered::from_iter([
        async { _ = ledger.force(&new).await }.boxed_local(),
        async { _ = ledger.inclusion(&new).await }.boxed_local(),
        async { drop(ledger.base().status().await) }.boxed_local(),
        async { drop(ledger.client().prove_absence(absence).await) }.boxed_local(),
    ]);
    assert!(timeout(Duration::from_millis(200), answers.next()).await.is_err(), "it has answered");
    assert_eq!(ledger.metric("catching_up").await, 1);
}

/// The same, and a restart does not end that, though nobody shows anything again. Nor does it
/// close a round that is due.
pub async fn assert_stays_catching_up(ledger: &mut TestLedger) {
    assert_is_catching_up(ledger).await;
    let (round, times) =
        (ledger.metric("round").await, (ledger.round_length, ledger.signing_delay));
    (ledger.round_length, ledger.signing_delay) = (Duration::from_millis(1), Duration::ZERO);
    ledger.restart();
    assert_is_catching_up(ledger).await;
    assert_eq!(ledger.metric("round").await, round);
    (ledger.round_length, ledger.signing_delay) = times;
    ledger.restart();
}

/// Anyone may offer.
async fn offer(ledger: &TestLedger, excerpt: v1::Excerpt) -> Result<(), Code> {
    let request = v1::WitnessRequest { excerpt: Some(excerpt), ..Default::default() };
    ledger.client().witness(request).await.map(drop).map_err(code)
}

async fn vouch(ledger: &TestLedger, members: &[u8], request: &v1::WitnessRequest) {
    for &member in members {
        call(ledger, member, request.clone()).await.unwrap();
    }
}

fn store_with(ledger: &TestLedger, dir: &Path, batches: &[Batch]) -> Store {
    let mut store = Store::open(dir, ledger.fixture.committee.clone(), Default::default()).unwrap();
    for batch in batches {
        store.ids.add(batch.header(), &batch.entries);
        let own = Record::Batch(UncertifiedBatch::of(batch), Source::Inline);
        let records = vec![own, Record::Certificate(batch.certified.clone())];
        store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    }
    store
}

/// Runs three members' witnesses and posters on their directories in `dir`, with `batches` as their
/// log, until `work` is done. They start with nothing but their disks.
async fn with_members<T>(
    ledger: &TestLedger,
    dir: &Path,
    batches: &[Batch],
    work: impl Future<Output = T>,
) -> T {
    let (log_dir, committee) = (tempfile::tempdir().unwrap(), ledger.fixture.committee.clone());
    let store = store_with(ledger, log_dir.path(), batches);
    let members = (0..3).map(|member| {
        let (own, id) = (dir.join(member.to_string()), MemberId(member));
        if fs::create_dir(&own).is_ok() {
            Memory::create(&own, &committee);
        }
        let key = SecretKey::from_seed(&Fixture::seed(member));
        let base = ledger.base().remembering(&own).authenticated(id, key);
        let witness = Witness {
            ledger: base.clone(),
            log: store.reader.clone(),
            peers: Vec::new(),
            pause: MEMBER_PAUSE,
            finding: Default::default(),
            posted: Default::default(),
        };
        let poster = poster::run(base, store.reader.clone(), Role::Member(id));
        Box::pin(async { futures::join!(witness.run(), poster) })
    });
    tokio::select! {
        (never, ..) = select_all(members) => match never.0 {},
        done = work => done,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_copies_of_both_directories_catch_up_from_members_that_have_restarted() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let holds = |slot: Position| {
        let id = Position::to_bytes(&slot);
        let file = |member: u8| fs::read(dir.path().join(format!("{member}/ledger-seen")));
        (0..3).all(|member| file(member).unwrap().windows(id.len()).any(|it| it == id))
    };
    // A witness that has been away for two rounds has missed the slots of the first, so it starts early.
    let work = async {
        eventually("they start", async || dir.path().join("2/ledger-seen").exists()).await;
        let past = Past::of(&ledger).await;
        eventually("they have heard all", async || holds(past.forced.last().unwrap().1)).await;
        past
    };
    let past = with_members(&ledger, dir.path(), &[], work).await;

    past.old.put_back(&mut ledger);
    ledger.signing_delay = BY_HAND;
    ledger.start().unwrap();
    let work = async {
        eventually("it has every round", async || ledger.metric("round").await == 4).await;
        past.assert_restored(&ledger).await;
    };
    with_members(&ledger, dir.path(), &past.batches, work).await;
}

/// No batch has absorbed anything, and neither the rounds nor the slots fit in one call.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_copies_take_back_hundreds_of_rounds_and_megabytes_of_slots() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let old = Snapshot::of(&ledger);
    ledger.round_length = Duration::from_millis(1);
    ledger.restart();
    eventually("rounds close", async || ledger.metric("round").await > 300).await;
    ledger.round_length = BY_HAND;
    ledger.restart();
    let (last, mut forced) = (ledger.close().await, Vec::new());
    for _ in 0..24 {
        let large = ledger.draft(&[0; 64 << 10]).sign(&ledger.fixture.sender);
        forced.push((ledger.force(&large).await, large));
    }
    let holds_all = |member: u8| {
        let file = fs::metadata(dir.path().join(format!("{member}/ledger-backup")));
        file.is_ok_and(|file| file.len() > 24 * (64 << 10) + 300 * 280)
    };
    let backed_up = eventually("they have all", async || (0..3).all(holds_all));
    with_members(&ledger, dir.path(), &[], backed_up).await;

    old.put_back(&mut ledger);
    ledger.signing_delay = BY_HAND;
    ledger.start().unwrap();
    let work = async {
        eventually("it has every round", async || ledger.metric("round").await > 300).await;
        eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
        assert_eq!(ledger.inbox(last.round.header.round).await, last);
        for (receipt, transaction) in forced.iter().rev() {
            assert_eq!(ledger.inclusion(transaction).await, *receipt);
        }
    };
    with_members(&ledger, dir.path(), &[], work).await;
}

/// The pieces come from strangers, in any order, and again and again. After each piece that changes
/// anything the ledger restarts, and one directory may have missed the change.
#[tokio::test]
async fn a_catch_up_survives_a_crash_at_each_step_whatever_the_order_of_the_pieces() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    for missing_in in [None, Some(DIRS[0]), Some(DIRS[1])] {
        past.old.put_back(&mut ledger);
        ledger.start().unwrap();
        let mut wanted = ledger.client().witness(past.newest()).await.unwrap().into_inner().wanted;
        let batches = past.batches.iter().map(Err);
        let mut pieces = Vec::from_iter(past.excerpts().into_iter().map(Ok).chain(batches));
        let end = Some(past.forced.last().unwrap().1.plus(1).into());
        while wanted.unwrap().slot != end {
            pieces.shuffle(&mut rand::rng());
            for piece in &pieces {
                let before = Snapshot::of(&ledger);
                match piece {
                    Ok(excerpt) => offer(&ledger, excerpt.clone()).await.unwrap(),
                    Err(batch)
                        if batch.header().height.0 > ledger.metric("posted_height").await + 1 => {}
                    Err(batch) => _ = ledger.post(&[batch]).await,
                }
                if Snapshot::of(&ledger) != before {
                    missing_in.iter().for_each(|dir| before.put_back_only(&mut ledger, dir));
                    ledger.restart();
                    assert_is_catching_up(&ledger).await;
                }
            }
            wanted = call(&ledger, 3, Default::default()).await.unwrap().wanted;
        }
        vouch(&ledger, &[0, 1, 2], &past.newest()).await;
        past.assert_restored(&ledger).await;
        ledger.restart();
        past.assert_restored(&ledger).await;
    }
}

/// Gives back everything, in the right order, and without the slots that the batches have.
async fn give_back(ledger: &TestLedger, past: &Past) {
    let (rounds, slots): (Vec<_>, _) =
        past.excerpts().into_iter().partition(|it| it.signed_slots.is_empty());
    for excerpt in rounds {
        offer(ledger, excerpt).await.unwrap();
    }
    ledger.post(&Vec::from_iter(&past.batches)).await.unwrap();
    for excerpt in slots {
        offer(ledger, excerpt).await.unwrap();
    }
}

#[tokio::test]
async fn a_member_that_shows_too_little_does_not_end_a_catch_up() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    past.old.put_back(&mut ledger);
    ledger.start().unwrap();
    // The bounded wait is over at once. Member 0 lies, and member 1 has been away.
    vouch(&ledger, &[0, 1], &seen(&past.inboxes[0].round)).await;
    give_back(&ledger, &past).await;
    assert_eq!(ledger.metric("round").await, 4);
    assert_is_catching_up(&ledger).await;
    vouch(&ledger, &[2], &past.newest()).await;
    assert_is_catching_up(&ledger).await;
    give_back(&ledger, &past).await;
    past.assert_restored(&ledger).await;
}

#[tokio::test]
async fn no_change_to_an_excerpt_is_taken_or_stops_the_ledger() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    past.old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0, 1, 2], &past.newest()).await;
    let (before, next) = (Snapshot::of(&ledger), past.told[1].excerpt.clone().unwrap());
    for at in 0..next.signed_slots[0].len() {
        let mut bytes = next.signed_slots[0].to_vec();
        bytes[at] ^= 1;
        let forged = v1::Excerpt { signed_slots: vec![Bytes::from(bytes)], ..Default::default() };
        assert!(offer(&ledger, forged).await.is_err(), "byte {at}");
    }
    let forged = past.inboxes[0].round.header.clone().sign(&ledger.fixture.sender);
    let forged = v1::Excerpt { final_rounds: vec![forged.to_bytes().into()], ..Default::default() };
    assert_eq!(offer(&ledger, forged).await, Err(Code::BadCertificate));

    // Nor can a Byzantine quorum put other transactions into a round that is being restored.
    let mut log = ledger.fixture.log();
    let first = &past.batches[0];
    log.append(1, first.entries.transactions().to_vec());
    let rival = log.round(Round(1), 1, Digest::ZERO, ledger.transactions::<2>().into());
    assert!(Snapshot::of(&ledger) == before);
    offer(&ledger, past.excerpts().remove(0)).await.unwrap();
    assert_eq!(
        ledger.post(&[first, &log.absorb(2, &rival, Vec::new())]).await,
        Err(Code::CatchingUp)
    );

    give_back(&ledger, &past).await;
    past.assert_restored(&ledger).await;
    give_back(&ledger, &past).await;
    past.assert_restored(&ledger).await;
}

#[tokio::test]
async fn an_old_copy_that_has_given_a_slot_again_takes_no_later_slot_and_stops() {
    for from in [0, 1] {
        let mut ledger = TestLedger::new();
        let (old, [first, second, rival]) = (Snapshot::of(&ledger), ledger.transactions());
        for transaction in [&first, &second] {
            ledger.force(transaction).await.unwrap();
        }
        let wanted = Some(v1::Wanted { round: 1, slot: Some(at(1, from).into()) });
        let told = call(&ledger, 0, v1::WitnessRequest { wanted, ..Default::default() }).await;
        let v1::WitnessResponse { newest: seen, excerpt, .. } = told.unwrap();
        old.put_back(&mut ledger);
        ledger.start().unwrap();
        ledger.force(&rival).await.unwrap();
        let request = v1::WitnessRequest { seen, excerpt, ..Default::default() };
        assert!(call(&ledger, 0, request).await.is_err());
        assert_stops(&mut ledger).await;
    }
}

#[tokio::test]
async fn a_receipt_whose_transaction_is_gone_holds_the_ledger_until_the_operator_disowns_it() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    past.old.put_back(&mut ledger);
    ledger.start().unwrap();
    // A client shows it once, and no member knows of the open round.
    ledger.client().witness(past.newest()).await.unwrap();
    fs::write(&ledger.copies("catching-up")[0], "damaged").unwrap();
    ledger.restart();
    vouch(&ledger, &[0, 1, 2], &seen(&past.inboxes[3].round)).await;
    let told = past.told[..past.told.len() - 2].to_vec();
    give_back(&ledger, &Past { told, ..past }).await;
    assert_eq!(ledger.metric("round").await, 4);
    assert_is_catching_up(&ledger).await;

    ledger.disowned_through = Round(5);
    ledger.restart();
    let [new] = ledger.transactions();
    assert_eq!(ledger.force(&new).await, Ok(Receipt(at(5, 0))));
}

#[tokio::test]
async fn a_start_that_never_serves_has_disowned_nothing() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    past.old.put_back(&mut ledger);
    ledger.start().unwrap();
    ledger.client().witness(past.newest()).await.unwrap();
    ledger.stop();

    ledger.disowned_through = Round(5);
    drop(ledger.open().unwrap());
    assert!(ledger.copies("catching-up").iter().all(|file| file.exists()), "it has disowned");
    ledger.disowned_through = Round(0);
    ledger.start().unwrap();
    assert_is_catching_up(&ledger).await;
}

#[tokio::test]
async fn the_target_of_a_catch_up_that_has_ended_does_not_come_back_with_one_old_directory() {
    let mut ledger = TestLedger::new();
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0], &seen(&round)).await;
    let during = Snapshot::of(&ledger);
    vouch(&ledger, &[1, 2], &seen(&round)).await;
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    ledger.close().await;
    during.put_back_only(&mut ledger, DIRS[0]);
    ledger.start().unwrap();
    let [new] = ledger.transactions();
    assert_eq!(ledger.force(&new).await, Ok(Receipt(at(3, 0))));
}

#[tokio::test]
async fn a_stranger_gets_no_transactions_and_no_receipt_that_still_waits_for_members() {
    let ledger = TestLedger::new();
    let [transaction] = ledger.transactions();
    let wanted = Some(v1::Wanted { round: 1, slot: Some(at(1, 0).into()) });
    let request = v1::WitnessRequest { wanted, ..Default::default() };
    call(&ledger, 0, request.clone()).await.unwrap();
    let began = tokio::time::Instant::now();
    let watch = async {
        let request = v1::WitnessRequest { wait: true, ..request };
        loop {
            let told = ledger.client().witness(request.clone()).await.unwrap().into_inner();
            assert_eq!(told.excerpt, Some(v1::Excerpt::default()));
            if !told.newest.unwrap().receipt.is_empty() {
                return began.elapsed();
            }
        }
    };
    let both =
        timeout(Duration::from_secs(45), async { tokio::join!(ledger.force(&transaction), watch) });
    assert!(both.await.unwrap().1 >= Duration::from_millis(500));
}

/// To the copy and to the members, the ledger stopped when they last heard of it.
#[tokio::test]
#[should_panic(expected = "one slot has two receipts")]
async fn known_issue_an_old_copy_catches_up_only_as_far_as_its_witnesses_saw() {
    let mut ledger = TestLedger::new();
    let (old, [unseen, second]) = (Snapshot::of(&ledger), ledger.transactions());
    let round = ledger.close().await.round;
    let given = ledger.force(&unseen).await.unwrap();
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0, 1, 2], &seen(&round)).await;
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    assert_ne!(ledger.force(&second).await, Ok(given), "one slot has two receipts");
}

#[tokio::test]
#[should_panic(expected = "it has not caught up")]
async fn known_issue_an_old_copy_does_not_catch_up_without_a_transaction_that_nobody_kept() {
    let mut ledger = TestLedger::new();
    let (old, [gone, second]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.force(&gone).await.unwrap();
    let round = ledger.close().await.round;
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0, 1, 2], &seen(&round)).await;
    assert_ne!(ledger.force(&second).await, Err(Code::CatchingUp), "it has not caught up");
}

#[tokio::test]
async fn members_that_have_lost_their_memories_end_a_catch_up_after_the_bounded_wait() {
    let mut ledger = TestLedger::new();
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0], &seen(&round)).await;
    vouch(&ledger, &[1], &Default::default()).await;
    assert_is_catching_up(&ledger).await;
    vouch(&ledger, &[2], &Default::default()).await;
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
}

#[tokio::test]
async fn a_copy_at_its_target_still_waits_for_a_quorum_after_one_directory_is_replaced() {
    for replaced in DIRS {
        let mut ledger = TestLedger::new();
        let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
        let wanted = Some(v1::Wanted { round: 1, slot: Some(at(1, 0).into()) });
        let told = call(&ledger, 0, v1::WitnessRequest { wanted, ..Default::default() }).await;
        let excerpt = told.unwrap().excerpt;
        old.put_back(&mut ledger);
        ledger.start().unwrap();
        vouch(&ledger, &[0], &v1::WitnessRequest { excerpt, ..seen(&round) }).await;
        eventually("it reaches its target", async || ledger.metric("round").await == 1).await;
        ledger.stop();
        fs::remove_dir_all(ledger.file(replaced)).unwrap();
        ledger.start().unwrap();
        assert_is_catching_up(&ledger).await;
    }
}

#[tokio::test]
async fn a_copy_at_its_target_still_waits_for_a_quorum_after_one_directory_has_lost_that_file() {
    for dir in DIRS {
        let mut ledger = TestLedger::new();
        let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
        old.put_back(&mut ledger);
        ledger.start().unwrap();
        vouch(&ledger, &[0], &seen(&round)).await;
        eventually("it reaches its target", async || ledger.metric("round").await == 1).await;
        ledger.stop();
        fs::remove_file(ledger.file(dir).join("catching-up")).unwrap();
        ledger.start().unwrap();
        assert_is_catching_up(&ledger).await;
    }
}

#[tokio::test]
async fn the_true_directory_does_not_take_the_target_of_an_old_mirror() {
    let mut ledger = TestLedger::new();
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    let current = Snapshot::of(&ledger);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0], &seen(&round)).await;
    current.put_back_only(&mut ledger, DIRS[0]);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_give_back_rounds_that_they_have_had_only_from_blocks() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let (old, own) = (Snapshot::of(&ledger), dir.path().join("0"));
    fs::create_dir(&own).unwrap();
    for _ in 0..3 {
        ledger.base().remembering(&own).memory().keep_round(ledger.close().await.round).unwrap();
    }
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    let restored = eventually("it has every round", async || ledger.metric("round").await == 3);
    with_members(&ledger, dir.path(), &[], restored).await;
}

/// A catch-up syncs at other times than the ledger first did.
#[tokio::test]
async fn a_directory_that_has_caught_up_can_be_paired_with_the_true_one() {
    let mut ledger = TestLedger::new();
    let old = Snapshot::of(&ledger);
    for transaction in &ledger.transactions::<2>() {
        ledger.force(transaction).await.unwrap();
    }
    ledger.close().await;
    let wanted = Some(v1::Wanted { round: 1, slot: Some(at(1, 0).into()) });
    let told = call(&ledger, 0, v1::WitnessRequest { wanted, ..Default::default() }).await;
    let v1::WitnessResponse { newest: seen, excerpt, .. } = told.unwrap();
    let current = Snapshot::of(&ledger);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0], &v1::WitnessRequest { seen, excerpt, ..Default::default() }).await;
    current.put_back_only(&mut ledger, DIRS[0]);
    assert!(ledger.start().is_ok(), "they hold the same, and are called diverged");
}

/// Each takes three slots in two syncs: the first in one and two, and the second in two and one.
#[tokio::test]
async fn directories_that_have_synced_equally_often_and_at_other_slots_can_be_paired() {
    let mut ledger = TestLedger::new();
    let (old, mut excerpts) = (Snapshot::of(&ledger), Vec::new());
    for transaction in &ledger.transactions::<3>() {
        ledger.force(transaction).await.unwrap();
        let wanted = Some(v1::Wanted { round: 1, slot: Some(at(1, 0).into()) });
        let told = call(&ledger, 0, v1::WitnessRequest { wanted, ..Default::default() }).await;
        excerpts.push(told.unwrap().excerpt.unwrap());
    }
    let (inbox, mut caught_up) = (ledger.close().await, Vec::new());
    for first in &excerpts[..2] {
        old.put_back(&mut ledger);
        ledger.start().unwrap();
        vouch(&ledger, &[0, 1, 2], &seen(&inbox.round)).await;
        for excerpt in [first, &excerpts[2]] {
            offer(&ledger, excerpt.clone()).await.unwrap();
        }
        eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
        ledger.stop();
        caught_up.push(Snapshot::of(&ledger));
    }
    caught_up[0].put_back_only(&mut ledger, DIRS[0]);
    ledger.start().unwrap();
    assert_eq!(ledger.inbox(Round(1)).await, inbox);
}

#[tokio::test]
async fn a_catch_up_waits_for_batches_that_were_posted_and_not_settled() {
    let mut ledger = TestLedger::new();
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    let batch = ledger.fixture.log().append(1, Vec::new());
    ledger.post(&[&batch]).await.unwrap();
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    let certified_header = batch.certified.to_bytes().into();
    vouch(&ledger, &[0, 1, 2], &v1::WitnessRequest { certified_header, ..seen(&round) }).await;
    assert_is_catching_up(&ledger).await;
    ledger.post(&[&batch]).await.unwrap();
    assert_eq!(ledger.status().await.posted_height, 1);
}

/// As a member is, whose keys are of a later epoch than the old copy.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poster_that_an_old_copy_does_not_know_posts_while_the_public_still_waits() {
    let mut ledger = TestLedger::new();
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    let (dir, batch) = (tempfile::tempdir().unwrap(), ledger.fixture.log().append(1, Vec::new()));
    let store = store_with(&ledger, dir.path(), &[batch]);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    vouch(&ledger, &[0], &seen(&round)).await;
    assert_is_catching_up(&ledger).await;
    // Posters poll by the length of a round.
    ledger.round_length = Duration::from_secs(1);
    ledger.restart();
    let public = ledger.base();
    let is_posted = async || public.post(Vec::new()).await.unwrap().status.posted_height.0 == 1;
    tokio::select! {
        _ = poster::run(ledger.base(), store.reader.clone(), Role::Member(MemberId(0))) => unreachable!(),
        _ = public.status() => panic!("the poster has waited as long as the public"),
        () = eventually("it posts", is_posted) => {}
    }
}
