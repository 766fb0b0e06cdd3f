//! What one run of the ledger tells the next on the same machine (G22j).

use std::{fs, time::Duration};

use larkspur_proof::{Inbox, Parameters, Round, codec::Codec};
use tokio::time::{sleep, timeout};

use crate::{
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{call, seen},
};

/// Time for an answer that must not come.
const A_WHILE: Duration = Duration::from_secs(1);

fn noting() -> TestLedger {
    let mut ledger = TestLedger::new();
    ledger.keeps_run_note = true;
    ledger.restart();
    ledger
}

async fn call_as_a_quorum(ledger: &TestLedger) {
    for member in 0..3 {
        call(ledger, member, Default::default()).await.unwrap();
    }
}

/// A round is overdue in each of its runs, but none lasts for the usual wait.
#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_ledger_that_keeps_restarting_closes_rounds() {
    // With a wait of 5 s, no run before has finished its wait, as after a boot.
    for (wait_s, has_run) in [(3_600, true), (5, false)] {
        let mut ledger = if has_run { noting() } else { TestLedger::new() };
        ledger.close().await;
        (ledger.round_length, ledger.signing_delay) = (A_WHILE / 4, wait_s * A_WHILE);
        ledger.keeps_run_note = true;
        eventually("no round has closed", async || {
            ledger.restart();
            sleep(2 * ledger.round_length).await;
            ledger.metric("round").await > 1
        })
        .await;
    }
}

#[tokio::test]
async fn old_copies_give_no_slot_again_though_no_witness_has_seen_its_receipt() {
    let mut ledger = noting();
    let (old, [first, second]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.force(&first).await.unwrap();
    let current = Snapshot::of(&ledger);
    old.put_back(&mut ledger);
    for _ in 0..2 {
        ledger.restart();
        assert!(timeout(A_WHILE, ledger.force(&second)).await.is_err(), "with no witness");
        call_as_a_quorum(&ledger).await;
        assert!(timeout(A_WHILE, ledger.force(&second)).await.is_err(), "with a quorum");
    }
    current.put_back(&mut ledger);
    ledger.start().unwrap();
    assert_eq!(ledger.force(&second).await, Ok(Receipt(at(1, 1))));

    old.put_back(&mut ledger);
    ledger.disowned_through = Round(1);
    ledger.start().unwrap();
    assert_eq!(ledger.force(&second).await, Ok(Receipt(at(1, 0))));
}

#[tokio::test]
async fn old_copies_that_lack_only_rounds_wait_for_a_quorum_and_no_operator() {
    let mut ledger = noting();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    let first = ledger.close().await;
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    assert!(timeout(A_WHILE, ledger.force(&forced)).await.is_err());
    call_as_a_quorum(&ledger).await;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
    assert!(ledger.inbox(Round(1)).await == first);
}

#[tokio::test]
async fn old_copies_take_rounds_back_from_the_note_once_their_batches_are_posted_again() {
    let mut ledger = noting();
    let (old, batch) = (Snapshot::of(&ledger), ledger.fixture.log().append(1, Vec::new()));
    ledger.post(&[&batch]).await.unwrap();
    let rounds = [ledger.close().await, ledger.close().await];
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    call_as_a_quorum(&ledger).await;
    ledger.post(&[&batch]).await.unwrap();
    eventually("it goes on", async || ledger.metric("catching_up").await == 0).await;
    assert_eq!(ledger.close().await.round.header.parent, rounds[1].round.header.digest());
}

#[tokio::test]
async fn the_note_is_disowned_only_as_far_as_the_operator_says_and_by_a_start_that_serves() {
    let mut ledger = noting();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.close().await;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
    old.put_back(&mut ledger);
    ledger.disowned_through = Round(1);
    let refusal = ledger.open().err().expect("it has disowned a later receipt");
    assert!(refusal.to_string().contains("round 2"), "{refusal}");
    ledger.disowned_through = Round(2);
    drop(ledger.open().unwrap());
    ledger.disowned_through = Round(0);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 1);
}

#[tokio::test]
async fn a_second_ledger_with_the_same_note_does_not_start() {
    let (first, mut second) = (noting(), TestLedger::new());
    second.stop();
    let opened = second.open().unwrap().with_run_note(&first.file("run-note"));
    assert!(opened.err().expect("two ledgers run").to_string().contains("is running"));
}

/// Only a client has seen the first round, which settles a batch.
#[tokio::test]
async fn with_its_run_note_an_old_copy_signs_a_round_without_slots_twice() {
    let mut ledger = noting();
    let old = Snapshot::of(&ledger);
    ledger.post(&[&ledger.fixture.log().append(1, Vec::new())]).await.unwrap();
    let first = ledger.close().await;
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    call_as_a_quorum(&ledger).await;
    let goes_on = eventually("it goes on", async || ledger.metric("catching_up").await == 0);
    if timeout(30 * A_WHILE, goes_on).await.is_ok() {
        ledger.close().await;
        assert!(ledger.inbox(Round(1)).await == first, "it has signed the round twice");
    }
}

#[tokio::test]
async fn a_damaged_note_stops_nothing_and_a_link_stops_the_start_and_is_not_followed() {
    let mut ledger = noting();
    let [note, other] = ["run-note", "other"].map(|name| ledger.file(name));
    ledger.stop();
    fs::write(&note, [1; 200]).unwrap();
    ledger.start().unwrap();
    ledger.close().await;
    ledger.stop();
    fs::remove_file(&note).and_then(|()| fs::write(&other, "kept")).unwrap();
    std::os::unix::fs::symlink(&other, note).unwrap();
    let refusal = ledger.open().err().expect("it starts without a note").to_string();
    assert!(refusal.contains("cannot keep the run note"), "{refusal}");
    assert_eq!(fs::read(other).unwrap(), b"kept");
}

#[tokio::test]
async fn a_ledger_that_can_no_longer_keep_its_note_stops_and_releases_nothing() {
    let mut ledger = noting();
    std::os::unix::fs::symlink("nowhere", ledger.file("link")).unwrap();
    fs::rename(ledger.file("link"), ledger.file("run-note")).unwrap();
    // The port stays open, so a call that comes after the end is never answered.
    let answer = timeout(3 * A_WHILE, ledger.force(&ledger.transactions::<1>()[0])).await;
    assert!(!matches!(answer, Ok(Ok(_))), "it signs without a note");
    let failure = ledger.failure().await.to_string();
    assert!(failure.contains("cannot keep the run note"), "{failure}");
}

/// A stopped ledger that has closed two rounds, a copy from between them, and the second.
async fn with_an_old_copy() -> (TestLedger, Snapshot, Inbox) {
    let mut ledger = noting();
    ledger.close().await;
    ledger.stop();
    let old = Snapshot::of(&ledger);
    ledger.start().unwrap();
    let second = ledger.close().await;
    ledger.stop();
    (ledger, old, second)
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn copies_whose_note_is_lost_on_the_same_machine_wait_for_a_quorum() {
    for is_deleted in [true, false] {
        let (mut ledger, old, second) = with_an_old_copy().await;
        let note = ledger.file("run-note");
        let lose = || if is_deleted { fs::remove_file(&note) } else { fs::write(&note, [1; 600]) };
        lose().unwrap();
        old.put_back(&mut ledger);
        for _ in 0..2 {
            ledger.restart();
            let answer = timeout(A_WHILE, ledger.force(&ledger.transactions::<1>()[0])).await;
            assert!(answer.is_err(), "it gives a slot in a round that has closed");
        }
        call(&ledger, 0, seen(&second.round)).await.unwrap();
        call_as_a_quorum(&ledger).await;
        assert_eq!(ledger.force(&ledger.transactions::<1>()[0]).await, Ok(Receipt(at(3, 0))));

        // They are the current directories now, and need nobody.
        ledger.stop();
        lose().unwrap();
        ledger.start().unwrap();
        assert_eq!(ledger.force(&ledger.transactions::<1>()[0]).await, Ok(Receipt(at(3, 1))));
    }
}

/// Starts on directories that lack the `second` round, which only a member knows.
#[cfg(target_os = "linux")]
async fn assert_waits_for(second: &Inbox, ledger: &mut TestLedger) {
    for _ in 0..2 {
        ledger.restart();
        assert_eq!(ledger.metric("catching_up").await, 1, "it takes old directories for current");
    }
    call(ledger, 0, seen(&second.round)).await.unwrap();
    call_as_a_quorum(ledger).await;
    assert_eq!(ledger.force(&ledger.transactions::<1>()[0]).await, Ok(Receipt(at(3, 0))));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn directories_that_a_move_has_retired_wait_for_a_quorum_if_the_note_is_lost() {
    for retired in [&DIRS[..1], &DIRS[1..], &DIRS] {
        let mut ledger = noting();
        ledger.close().await;
        for dir in retired {
            ledger.stop();
            fs::rename(ledger.file(dir), ledger.file(&format!("old-{dir}"))).unwrap();
            ledger.start().unwrap();
        }
        let second = ledger.close().await;
        ledger.stop();
        fs::remove_file(ledger.file("run-note")).unwrap();
        DIRS.iter().for_each(|dir| fs::remove_dir_all(ledger.file(dir)).unwrap());
        for dir in retired {
            fs::rename(ledger.file(&format!("old-{dir}")), ledger.file(dir)).unwrap();
        }
        assert_waits_for(&second, &mut ledger).await;
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn copies_whose_note_is_lost_go_on_waiting_while_both_are_replaced_in_turn() {
    let (mut ledger, old, second) = with_an_old_copy().await;
    fs::remove_file(ledger.file("run-note")).unwrap();
    old.put_back(&mut ledger);
    for dir in DIRS {
        fs::remove_dir_all(ledger.file(dir)).unwrap();
        ledger.start().unwrap();
        ledger.stop();
    }
    assert_waits_for(&second, &mut ledger).await;
}

/// A stopped ledger on copies of its directories and of its note, all from before the round that it returns.
#[cfg(target_os = "linux")]
async fn with_an_old_note(put_back: &[&str]) -> (TestLedger, Inbox) {
    let mut ledger = noting();
    ledger.close().await;
    ledger.stop();
    let (old, [note, saved]) =
        (Snapshot::of(&ledger), ["run-note", "saved"].map(|it| ledger.file(it)));
    fs::copy(&note, &saved).unwrap();
    ledger.start().unwrap();
    let second = ledger.close().await;
    old.put_back(&mut ledger);
    let copied = std::process::Command::new("cp").args(put_back).args([saved, note]).status();
    assert!(copied.unwrap().success());
    (ledger, second)
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_note_that_is_put_back_with_old_copies_counts_as_lost() {
    for put_back in ["--remove-destination", "--preserve"] {
        let (mut ledger, second) = with_an_old_note(&[put_back]).await;
        assert_waits_for(&second, &mut ledger).await;

        // It is the current note now, so a move needs nobody.
        ledger.stop();
        fs::remove_dir_all(ledger.file(DIRS[0])).unwrap();
        ledger.start().unwrap();
        assert_eq!(ledger.metric("catching_up").await, 0);
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "it takes old directories for current")]
async fn known_issue_an_old_note_that_is_written_over_the_current_one_passes_for_it() {
    let (mut ledger, second) = with_an_old_note(&[]).await;
    assert_waits_for(&second, &mut ledger).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn the_note_of_a_run_that_signed_nothing_vouches_for_no_copy() {
    let mut ledger = noting();
    let note = ledger.file("run-note");
    eventually("it keeps a note", async || fs::read(&note).unwrap().iter().any(|&it| it != 0))
        .await;
    ledger.stop();
    let of_nothing = fs::read(&note).unwrap();
    ledger.start().unwrap();
    ledger.close().await;
    ledger.stop();
    let old = Snapshot::of(&ledger);
    ledger.start().unwrap();
    let second = ledger.close().await;
    old.put_back(&mut ledger);
    fs::write(note, of_nothing).unwrap();
    assert_waits_for(&second, &mut ledger).await;
}

#[tokio::test]
async fn a_move_before_the_first_release_needs_nobody() {
    let mut ledger = noting();
    let is_noted = || fs::read(ledger.file("run-note")).unwrap().iter().any(|&it| it != 0);
    eventually("it keeps a note", async || is_noted()).await;
    ledger.stop();
    fs::remove_dir_all(ledger.file(DIRS[0])).unwrap();
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 0);
}

#[tokio::test]
async fn a_note_may_have_a_second_hard_link_but_no_other_file_is_taken_for_it() {
    let (mut ledger, old, _) = with_an_old_copy().await;
    let [note, backup, other] = ["run-note", "backup", "other"].map(|name| ledger.file(name));
    fs::hard_link(&note, backup).unwrap();
    ledger.start().unwrap();
    assert_eq!(ledger.force(&ledger.transactions::<1>()[0]).await, Ok(Receipt(at(3, 0))));
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 1);

    ledger.stop();
    fs::remove_file(&note).and_then(|()| fs::write(&other, "kept")).unwrap();
    fs::hard_link(&other, note).unwrap();
    let refusal = ledger.open().err().expect("it writes to another file").to_string();
    assert!(refusal.contains("cannot keep the run note"), "{refusal}");
    assert_eq!(fs::read(other).unwrap(), b"kept");
}

#[tokio::test]
async fn copies_without_a_note_go_on_if_the_operator_says_so_or_the_machine_is_new() {
    for is_new_machine in [false, true] {
        let (mut ledger, ..) = with_an_old_copy().await;
        fs::remove_file(ledger.file("run-note")).unwrap();
        Snapshot::of(&ledger).put_back(&mut ledger);
        match is_new_machine {
            true => _ = ledger.copies("noted-on").map(|it| fs::write(it, "machine 0\n").unwrap()),
            false => ledger.disowned_through = Round(1),
        }
        ledger.start().unwrap();
        assert_eq!(ledger.force(&ledger.transactions::<1>()[0]).await, Ok(Receipt(at(3, 0))));
    }
}

#[tokio::test]
#[should_panic(expected = "it gives a slot in a round that has closed")]
async fn known_issue_old_files_in_the_same_directories_sign_again_if_the_note_is_lost() {
    let (mut ledger, old, _) = with_an_old_copy().await;
    fs::remove_file(ledger.file("run-note")).unwrap();
    Snapshot::of(&ledger).0.keys().for_each(|name| fs::remove_file(ledger.file(name)).unwrap());
    DIRS.iter().for_each(|dir| old.write_into(&ledger, dir));
    ledger.start().unwrap();
    let answer = ledger.force(&ledger.transactions::<1>()[0]).await;
    assert_ne!(answer, Ok(Receipt(at(2, 0))), "it gives a slot in a round that has closed");
}

#[tokio::test]
async fn one_true_directory_is_enough_after_the_note_has_stopped_old_copies() {
    let mut ledger = noting();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.force(&forced).await.unwrap();
    let current = Snapshot::of(&ledger);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    current.put_back_only(&mut ledger, DIRS[1]);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 0);
}

#[tokio::test]
async fn a_note_that_is_deleted_under_a_running_ledger_is_made_again() {
    let mut ledger = noting();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    fs::remove_file(ledger.file("run-note")).unwrap();
    ledger.force(&forced).await.unwrap();
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 1);
}

/// Its `forced` was copied a round after the rest, so its open round has a slot of the next.
#[tokio::test]
async fn a_torn_copy_does_not_start_and_leaves_the_note() {
    for slots in 0..2 {
        let mut ledger = noting();
        let [first, second] = ledger.transactions();
        ledger.stop();
        let old = Snapshot::of(&ledger);
        ledger.start().unwrap();
        if slots > 0 {
            ledger.force(&first).await.unwrap();
        }
        ledger.close().await;
        assert_eq!(ledger.force(&second).await, Ok(Receipt(at(2, 0))));
        ledger.stop();
        let (mut torn, current) = (old.clone(), Snapshot::of(&ledger));
        torn.0.extend(current.0.into_iter().filter(|(name, _)| name.ends_with("/forced")));
        torn.put_back(&mut ledger);
        for _ in 0..2 {
            let refusal = ledger.open().err().expect("it has discarded the note");
            assert!(refusal.to_string().contains("round 1 closed with fewer"), "{refusal}");
        }
        old.put_back(&mut ledger);
        ledger.start().unwrap();
        assert_eq!(ledger.metric("catching_up").await, 1);

        torn.put_back(&mut ledger);
        ledger.disowned_through = Round(2);
        ledger.start().unwrap();
        assert_eq!(ledger.metric("catching_up").await, 0);
    }
}

#[tokio::test]
async fn the_note_of_an_abandoned_copy_does_not_stop_the_true_directories() {
    let mut ledger = TestLedger::new();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.close().await;
    let current = Snapshot::of(&ledger);
    old.put_back(&mut ledger);
    ledger.keeps_run_note = true;
    ledger.start().unwrap();
    let rival = ledger.close().await.round.header.to_bytes();
    ledger.force(&forced).await.unwrap();
    let note = || fs::read(ledger.file("run-note")).unwrap();
    eventually("it is noted", async || note().windows(rival.len()).any(|it| it == rival)).await;
    current.put_back(&mut ledger);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 0);
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_ledger_that_keeps_restarting_closes_its_first_round() {
    let mut ledger = noting();
    ledger.round_length = 8 * A_WHILE;
    eventually("no round has closed", async || {
        ledger.restart();
        sleep(A_WHILE).await;
        ledger.metric("round").await > 0
    })
    .await;
}

#[tokio::test]
async fn old_copies_judge_no_size_before_they_have_the_batch_that_raised_the_limit() {
    let limited = Parameters { max_payload_bytes: 100, ..Default::default() };
    let mut ledger = TestLedger::with_parameters(limited);
    let old = Snapshot::of(&ledger);
    ledger.keeps_run_note = true;
    ledger.restart();
    let next = ledger.fixture.successor(0..4, |it| it.parameters.max_payload_bytes = 200);
    let closing = ledger.fixture.log().close(1, &next);
    ledger.post(&[&closing]).await.unwrap();
    let round = ledger.close().await.round;
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    call(&ledger, 0, seen(&round)).await.unwrap();
    let large = ledger.draft(&[0; 200]).sign(&ledger.fixture.sender);
    let answer = timeout(A_WHILE, ledger.force(&large)).await;
    assert!(answer.is_err(), "{answer:?}");
}
