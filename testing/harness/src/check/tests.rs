//! An honest run, and for each promise a mutated one that the checker must fail.

use std::ops::Range;

use larkspur_proof::{
    Batch, CertifiedHeader, Digest, Inbox, Round, Signature, Transaction, TransactionDraft, Via,
    fixtures::{self, Fixture},
};
use tempfile::NamedTempFile;

use super::*;
use crate::{
    history::{Ended, Run, Writer},
    load::{Kind, Share},
    report::{Promise, Promise::*, Report},
};

const START_MS: u64 = 1_800_000_000_000;

/// A ledger and one client's history, both under the test's control.
struct World {
    fixture: Fixture,
    log: fixtures::Log,
    batches: Vec<Batch>,
    rounds: Vec<Inbox>,
    certificates: Vec<CertifiedHeader>,
    rows: Vec<Ended>,
    now_ms: u64,
}

impl World {
    /// Transactions 0 to 2 are confirmed, 3 is forced, 1 is forced again in vain, 4 is confirmed.
    fn honest() -> Self {
        let fixture = Fixture::new(4);
        let (batches, rounds, certificates, rows) = Default::default();
        let log = fixture.log();
        let mut world = Self { fixture, log, batches, rounds, certificates, rows, now_ms: 0 };
        world.confirm(vec![world.tx(0), world.tx(1), world.tx(2)]);
        world.force(&world.tx(3), Position { round: Round(1), offset: 0 });
        world.force(&world.tx(1), Position { round: Round(1), offset: 1 });
        world.close_round(vec![world.tx(3), world.tx(1)]);
        world.absorb(vec![1]);
        world.confirm(vec![world.tx(4)]);
        world
    }

    fn tx(&self, salt: u64) -> Transaction {
        self.fixture.transaction(salt, START_MS + 60_000)
    }

    fn tick(&mut self) -> u64 {
        self.now_ms += 200;
        START_MS + self.now_ms
    }

    fn row(&mut self, kind: Kind, tx: &Transaction, outcome: Outcome) -> &mut Ended {
        let (number, id, due_us) = (self.rows.len() as u64, tx.id().into(), self.now_ms * 1000);
        let (origin, late_us, latency_us) = (kind, 0, 100_000);
        self.rows.push_mut(Ended {
            number,
            kind,
            origin,
            client: 0,
            id,
            due_us,
            late_us,
            latency_us,
            outcome,
        })
    }

    /// Certifies a batch without telling the client.
    fn sequence(&mut self, transactions: Vec<Transaction>) -> Batch {
        let now_ms = self.tick();
        self.batches.push_mut(self.log.append(now_ms, transactions)).clone()
    }

    fn confirm(&mut self, transactions: Vec<Transaction>) {
        let batch = self.sequence(transactions);
        self.certificates.push((*batch.certified).clone());
        for (entry, tx) in batch.entries.live() {
            self.row(Kind::Submit, tx, Outcome::Confirmed { height: batch.header().height, entry });
        }
    }

    fn force(&mut self, tx: &Transaction, slot: Position) {
        let network = self.fixture.committee.network();
        let receipt = ForcedReceipt::sign(network, *tx.id(), slot, &self.fixture.ledger);
        self.row(Kind::Forced, tx, Outcome::Accepted(receipt.to_bytes().into()));
    }

    fn close_round(&mut self, forced: Vec<Transaction>) {
        let (round, closed_ms) = (Round(self.rounds.len() as u64 + 1), self.tick());
        let parent = self.rounds.last().map_or(Digest::ZERO, |last| last.round.header.digest());
        self.rounds.push(self.log.round(round, closed_ms, parent, forced));
    }

    fn absorb(&mut self, voids: Vec<u32>) {
        let now_ms = self.tick();
        self.batches.push(self.log.absorb(now_ms, self.rounds.last().unwrap(), voids));
    }

    /// Settles everything, and tallies the rows in `rows` as the share of `region`.
    fn tally(&self, region: u32, rows: Range<usize>) -> Tally {
        self.judged(region, rows, 10_000_000).unwrap()
    }

    fn judged(&self, region: u32, rows: Range<usize>, duration_us: u64) -> Result<Tally, Error> {
        let (committee, file) = (&self.fixture.committee, NamedTempFile::new().unwrap());
        let (fingerprint, start_unix_us) = (committee.fingerprint(), START_MS * 1000);
        let run = Run { fingerprint, start_unix_us, duration_us, seed: 0 };
        let mut records = vec![Record::Start { run, shares: vec![Share::all_of(region)] }];
        records
            .extend(self.certificates.iter().map(|it| Record::Certificate(it.to_bytes().into())));
        records.extend(self.rows[rows.clone()].iter().cloned().map(Record::Row));
        records.push(Record::End { rows: rows.len() as u64, max_preconfirmation_bytes: 500 });
        let mut writer = Writer::create(file.path()).unwrap();
        records.iter().for_each(|record| writer.write(record).unwrap());

        let mut log = Log::new(committee.clone());
        self.rounds.iter().for_each(|inbox| log.push_round(inbox.to_bytes().into()).unwrap());
        log.push_batches(self.batches.iter().map(|it| it.to_bytes().into()).collect()).unwrap();
        let [afterwards, live] =
            [log, self.read_live()].map(|log| judge_all(&log, &[file.path().to_owned()]));
        let json = |tally: &Tally| serde_json::to_value(Report::new(tally.clone(), &[])).unwrap();
        assert_eq!(afterwards.as_ref().ok().map(json), live.as_ref().ok().map(json));
        afterwards
    }

    /// As a checker that follows the ledger reads it: each round, and then the batches that it settles.
    fn read_live(&self) -> Log {
        let mut log = Log::new(self.fixture.committee.clone());
        let push_through = |log: &mut Log, last: usize| {
            let new = self.batches.iter().take(last).skip(log.next_height().0 as usize - 1);
            log.push_batches(new.map(|it| it.to_bytes().into()).collect()).unwrap();
        };
        for inbox in &self.rounds {
            log.push_round(inbox.to_bytes().into()).unwrap();
            push_through(&mut log, inbox.round.header.settled_height.0 as usize);
        }
        push_through(&mut log, self.batches.len());
        log
    }
}

fn report_of(mutate: impl FnOnce(&mut World)) -> Report {
    let mut world = World::honest();
    mutate(&mut world);
    world.close_round(Vec::new());
    Report::new(world.tally(0, 0..world.rows.len()), &[])
}

#[track_caller]
fn breaks(promises: &[Promise], mutate: impl FnOnce(&mut World)) {
    let report = report_of(mutate);
    assert_eq!(report.broken, promises, "{:#?}", report.violations);
    assert_eq!(report.passed(), promises.iter().all(|&promise| promise == Fast));
}

#[test]
fn an_honest_run_keeps_every_promise() {
    let report = report_of(|_| ());
    assert_eq!(report.violations, [""; 0]);
    assert_eq!((report.counts.offered, report.counts.confirmed, report.settled), (4, 4, 4));
    assert_eq!((report.forced, report.forced_settled, report.forced_max_rounds), (2, 2, 1));
    assert_eq!((report.forced_max_rounds_to_head, report.max_gap_ms), (Some(2), 100));
    assert_eq!((report.p50_ms, report.windows.len()), (Some(100.0), 2));
}

#[test]
fn p1_one_position_with_two_transactions() {
    breaks(&[Unique, Settled], |world| world.rows[1].outcome = world.rows[0].outcome.clone());
}

#[test]
fn p1_one_transaction_with_two_positions() {
    breaks(&[Unique], |world| world.confirm(vec![world.tx(0)]));
    breaks(&[Unique], |world| drop(world.sequence(vec![world.tx(3)])));
}

#[test]
fn p1_two_headers_at_one_height() {
    breaks(&[Unique], |world| {
        let rival = world.log.clone().append(START_MS + 5000, Vec::new());
        world.certificates.push((*rival.certified).clone());
        world.sequence(Vec::new());
    });
}

#[test]
fn p2_a_confirmation_that_never_settles() {
    breaks(&[Settled], |world| {
        let before = world.log.clone();
        world.confirm(vec![world.tx(5)]);
        world.log = before;
        world.batches.pop();
    });
}

#[test]
fn p2_a_settled_log_that_is_not_the_certified_one() {
    breaks(&[Settled], |world| {
        world.log.signers = vec![0, 1];
        world.sequence(Vec::new());
    });
    breaks(&[Settled], |world| {
        world.log.last.count += 1;
        world.sequence(Vec::new());
    });
}

#[test]
fn p3_a_slow_window_unless_more_than_f_were_faulty() {
    breaks(&[Fast], |world| world.rows[0].latency_us = 1_000_000);
    let mut world = World::honest();
    world.rows[0].latency_us = 1_000_000;
    world.close_round(Vec::new());
    let outage = 100..900;
    assert_eq!(Report::new(world.tally(0, 0..6), &[outage]).broken, []);
}

#[test]
fn a_slow_client_does_not_show_in_the_figures_of_another() {
    let mut world = World::honest();
    (world.rows[0].client, world.rows[0].latency_us) = (9, 2_000_000);
    world.close_round(Vec::new());
    let report = Report::new(world.tally(0, 0..6), &[]);
    let is_slow = |p99_ms: Option<f64>| p99_ms.unwrap() >= 2000.0;
    let (fast, slow) = (&report.by_client[&0], &report.by_client[&9]);
    assert!(is_slow(report.p99_ms) && is_slow(slow.p99_ms) && is_slow(slow.windows[0].p99_ms));
    assert!(!is_slow(fast.p99_ms) && !is_slow(fast.windows[0].p99_ms));
    assert_eq!((slow.counts.offered, fast.counts.offered), (1, report.counts.offered - 1));
}

#[test]
fn p4_a_row_with_no_answer_or_a_false_one() {
    let ending = |outcome| {
        |world: &mut World| world.row(Kind::Resubmit, &world.tx(0), outcome).origin = Kind::Submit
    };
    breaks(&[Answered], ending(Outcome::Unanswered));
    breaks(&[Answered], ending(Outcome::Refused("bad_signature".into())));
    breaks(&[], ending(Outcome::Refused("overloaded".into())));
    for code in ["lifetime_too_long", "pruned", "read_only", "gap", "no_such_code"] {
        breaks(&[Answered], ending(Outcome::Refused(code.into())));
    }
}

#[test]
fn p4_silence_counts_only_while_others_are_served() {
    let silence_then = |served: u64| {
        move |world: &mut World| {
            world.row(Kind::Resubmit, &world.tx(0), Outcome::Unknown(None)).latency_us = 5_000_000;
            (0..served).for_each(|salt| world.confirm(vec![world.tx(100 + salt)]));
        }
    };
    breaks(&[Answered], silence_then(30));
    breaks(&[], silence_then(10));
}

#[test]
fn p5_a_position_for_a_forged_oversized_or_expired_transaction() {
    let draft = |world: &World, payload| {
        let (network, expiry_ms) = (world.fixture.committee.network(), START_MS + 60_000);
        TransactionDraft { network, via: Via::Either, expiry_ms, salt: 9, payload }
    };
    breaks(&[Authentic], |world| {
        let forged =
            draft(world, b"").sign_with(world.fixture.sender.public(), |_| Signature([7; 64]));
        world.sequence(vec![world.tx(8), forged]);
    });
    breaks(&[Authentic], |world| {
        world.sequence(vec![draft(world, &[0; 65_537]).sign(&world.fixture.sender)]);
    });
    breaks(&[Authentic], |world| world.confirm(vec![world.fixture.transaction(9, START_MS)]));
    breaks(&[Authentic], |world| world.rows[0].origin = Kind::BadSignature);
}

#[test]
fn an_ordered_transaction_before_its_predecessor_or_without_it_is_counted() {
    for (order, count) in [(&[0, 1][..], 0), (&[1, 0], 1), (&[1], 1)] {
        let mut world = World::honest();
        let first = world.tx(20);
        let (network, expiry_ms) = (first.network(), first.id().expiry_ms());
        let via = Via::After(*first.id());
        let second = TransactionDraft { network, via, expiry_ms, salt: 0, payload: b"" };
        let both = [first, second.sign(&world.fixture.sender)];
        world.sequence(order.iter().map(|&at| both[at].clone()).collect());
        world.close_round(Vec::new());
        let report = Report::new(world.tally(0, 0..6), &[]);
        assert_eq!((report.out_of_order, report.passed()), (count, count == 0));
    }
}

#[test]
fn p4_a_plain_transaction_that_is_refused_as_pending_or_out_of_order() {
    for code in ["pending", "out_of_order"] {
        breaks(&[Fast, Answered], |world| world.rows[0].outcome = Outcome::Refused(code.into()));
    }
}

#[test]
fn p6_a_certified_batch_that_the_committee_forgot() {
    breaks(&[Unique, Settled, Durable], |world| {
        let before = world.log.clone();
        world.confirm(vec![world.tx(5)]);
        world.log = before;
        world.batches.pop();
        world.confirm(vec![world.tx(6)]);
    });
}

#[test]
fn p7_a_certificate_that_names_someone_who_did_not_sign() {
    breaks(&[Accountable], |world| world.certificates[0].certificate.signers.0 = 0b1110);
}

#[test]
fn p8_a_forced_transaction_that_is_dropped_voided_or_late() {
    let slot = |round| Position { round: Round(round), offset: 0 };
    breaks(&[Forced], |world| world.force(&world.tx(7), slot(2)));
    breaks(&[Forced], |world| {
        world.close_round(vec![world.tx(7)]);
        world.absorb(vec![0]);
    });
    breaks(&[Forced], |world| {
        world.force(&world.tx(7), slot(4));
        [vec![], vec![], vec![world.tx(7)]].into_iter().for_each(|it| world.close_round(it));
    });
}

#[test]
fn a_transaction_that_is_forced_after_it_has_settled_must_get_a_void_slot() {
    for (after_ms, voids, broken) in
        [(0, vec![0], &[][..]), (0, vec![], &[Unique]), (90_000, vec![], &[Unique])]
    {
        breaks(broken, |world| {
            world.now_ms += after_ms;
            world.sequence(Vec::new());
            for (forced, voids) in [(vec![], vec![]), (vec![world.tx(4)], voids)] {
                world.close_round(forced);
                world.absorb(voids);
            }
        });
    }
}

#[test]
fn p2_a_round_that_settles_another_log_at_the_same_height() {
    breaks(&[Settled], |world| {
        let mut rival = world.log.clone();
        rival.append(START_MS + 5000, Vec::new());
        world.sequence(Vec::new());
        world.close_round(Vec::new());
        world.log = rival;
    });
}

#[test]
fn p2_a_ledger_that_goes_back_on_a_round_that_the_checker_has_read() {
    let mut world = World::honest();
    world.close_round(Vec::new());
    for (newest, broken) in [(1, &[][..]), (0, &[Settled])] {
        let mut log = world.read_live();
        log.expect_last_round(Some(&world.rounds[newest].round.header));
        assert_eq!(log.violations.promises(), broken);
    }
}

#[test]
fn shares_checked_apart_add_up_to_the_same_report() {
    let mut world = World::honest();
    world.rows[5].latency_us = 3_000_000;
    world.close_round(Vec::new());
    let file = NamedTempFile::new().unwrap();
    world.tally(1, 2..6).save(file.path()).unwrap();
    let mut merged = world.tally(0, 0..2);
    merged.merge(Tally::load(file.path()).unwrap()).unwrap();
    assert!(merged.clone().merge(Tally::load(file.path()).unwrap()).is_err(), "a share twice");

    let json = |tally| serde_json::to_value(Report { shares: vec![], ..Report::new(tally, &[]) });
    assert_eq!(json(merged).unwrap(), json(world.tally(0, 0..6)).unwrap());
}

#[test]
fn a_history_whose_times_would_fill_the_memory_is_refused() {
    const DAY_US: u64 = 86_400_000_000;
    let mut world = World::honest();
    assert!(world.judged(0, 0..6, DAY_US).is_ok() && world.judged(0, 0..6, 30 * DAY_US).is_err());
    world.rows[0].latency_us = DAY_US;
    assert!(world.judged(0, 0..6, DAY_US).is_err());
}

/// Checkers on many machines read at once, and together want more feeds than the ledger has.
#[tokio::test(flavor = "multi_thread")]
async fn the_log_is_read_in_order_from_a_ledger_with_few_feeds_to_spare() {
    let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let dirs = larkspur_ledger::Directories::under(dir.path());
    larkspur_ledger::create_directories(&dirs, &fixture.ledger.public()).unwrap();
    let service = larkspur_ledger::Service::open(larkspur_ledger::Config {
        committee: fixture.committee.clone(),
        key: fixture.ledger.clone().into(),
        dirs,
        round_length: Duration::from_millis(200),
        signing_delay: Duration::ZERO,
        disowned_through: Default::default(),
        min_free_disk_bytes: 0,
        tls: None,
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (_running, stopped) = tokio::sync::oneshot::channel::<()>();
    tokio::spawn(service.unwrap().serve(listener, None, async { _ = stopped.await }));
    let (mut ledger, mut log) = (larkspur_api::ledger_client(&url).unwrap(), fixture.log());
    let batches = (1..=40).map(|time_ms| log.append(time_ms, vec![]).to_bytes().into()).collect();
    ledger.post(v1::PostRequest { batches, ..Default::default() }).await.unwrap();

    let mut others = Vec::new();
    while let Ok(feed) = ledger.follow(v1::FollowRequest::of(None, true)).await {
        others.push(feed);
    }
    others.truncate(others.len() - 5);
    let read = read_batches(&url, Log::new(fixture.committee.clone()), Height(40)).await.unwrap();
    for height in (1..=40).map(Height) {
        assert_eq!(read.certified(height).map(|it| it.header.height), Some(height));
    }
}

/// Waits in simulated time for a ledger that is down during the seconds `down`, and that has been
/// sent nothing until the second `settles`. Gives the height that the check takes to be settled.
async fn wait_for_ledger(down: Range<u64>, settles: u64) -> Result<Height, Error> {
    wait_for_stalling_ledger(down, 0..0, settles).await
}

/// It closes a round each second, except during the seconds `stalled`.
async fn wait_for_stalling_ledger(
    down: Range<u64>,
    stalled: Range<u64>,
    settles: u64,
) -> Result<Height, Error> {
    let (fixture, began) = (Fixture::new(4), Instant::now());
    let mut log = fixture.log();
    let behind = log.round(Round(1), START_MS, Digest::ZERO, Vec::new()).round;
    let height = log.append(START_MS, Vec::new()).header().height;
    let settled = log.round(Round(2), START_MS, behind.header.digest(), Vec::new()).round;
    let ask = || async {
        let second = began.elapsed().as_secs();
        if down.contains(&second) {
            return Err(Code::Unreachable.into());
        }
        let mut round = if second < settles { &behind } else { &settled }.clone();
        round.header.round =
            Round(1 + if stalled.contains(&second) { stalled.start } else { second });
        let (posted_height, final_round) = (round.header.settled_height.0, round.to_bytes().into());
        Ok(v1::LedgerStatus { posted_height, final_round, round_ms: 1_000, ..Default::default() })
    };
    let last = wait_for_settlement(ask, Required { height, forced_slot: None }).await?;
    Ok(last.unwrap().header.settled_height)
}

/// Neither fault lasts for the minute that a check waits, but together they do.
#[tokio::test(start_paused = true)]
async fn a_check_does_not_count_an_outage_of_the_ledger_against_the_members() {
    assert_eq!(wait_for_ledger(22..65, 66).await.unwrap(), Height(1));
    assert_eq!(wait_for_ledger(22..65, 105).await.unwrap(), Height(1));
}

#[tokio::test(start_paused = true)]
async fn a_check_gives_up_on_either_fault_after_its_minute() {
    assert_eq!(wait_for_ledger(22..65, 108).await.unwrap(), Height(0));
    assert!(wait_for_ledger(22..84, 84).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_check_does_not_call_a_stalled_ledger_a_broken_promise() {
    assert_eq!(wait_for_stalling_ledger(0..0, 10..65, 70).await.unwrap(), Height(1));
    let waited = wait_for_stalling_ledger(0..0, 0..u64::MAX, u64::MAX).await;
    assert!(waited.is_err(), "it goes on to judge what could not settle");
}
