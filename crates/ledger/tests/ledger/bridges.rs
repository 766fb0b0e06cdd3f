//! Whatever is presented to a restart, the ledger and a member take its bridge, which keeps it (Z8).

use std::sync::Arc;

use larkspur_chain::{Bridge, Log, Outcome, UncertifiedBatch};
use larkspur_ledger::{LedgerState, MemoryLog, PostedLog};
use larkspur_proof::{
    Batch, CertifiedHeader, Digest, Entries, Inbox, Position, Transaction, fixtures::Fixture,
};
use larkspur_store::{Options, Store};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

const ROUND_MS: u64 = 10;
const EXPIRY_MS: u64 = 5_000;

/// A ledger with some final rounds, and no batch.
struct World {
    fixture: Fixture,
    ledger: LedgerState,
    posted: MemoryLog,
    rounds: Vec<Inbox>,
    /// Few enough that rounds and rival logs have some in common.
    transactions: Vec<Transaction>,
}

impl World {
    fn new(rng: &mut StdRng) -> Self {
        let fixture = Fixture::new(4);
        let transactions =
            Vec::from_iter((0..120).map(|salt| fixture.transaction(salt, EXPIRY_MS)));
        let (mut ledger, mut posted) =
            (LedgerState::new(fixture.committee.clone()), MemoryLog::default());
        let mut rounds = Vec::new();
        for closed_ms in (1..=6).map(|round| round * ROUND_MS) {
            for _ in 0..rng.random_range(0..4) {
                let forced = &transactions[rng.random_range(0..transactions.len())];
                ledger.force(forced, closed_ms - 1, &posted).unwrap();
            }
            let inbox = ledger.close(closed_ms, &fixture.ledger);
            posted.add_round(&inbox.round.header);
            rounds.push(inbox);
        }
        Self { fixture, ledger, posted, rounds, transactions }
    }

    /// A valid log. Its batches are often a millisecond apart, which leaves a bridge no slack.
    fn random_log(&self, rng: &mut StdRng) -> Vec<Batch> {
        let (mut log, mut rounds) = (self.fixture.log(), self.rounds.iter().peekable());
        let (mut unused, mut batches) = (self.transactions.clone(), Vec::new());
        unused.shuffle(rng);
        for _ in 0..25 {
            let time_ms = log.last.log_time_ms + [1, 1, 1, 9][rng.random_range(0..4)];
            let inbox =
                rounds.next_if(|it| it.round.header.closed_ms <= time_ms && rng.random_bool(0.7));
            let mut slots = inbox.map_or(Vec::new(), |it| it.entries.transactions().to_vec());
            let is_void = |entry: &u32| !unused.contains(&slots[*entry as usize]);
            let voids = (0..slots.len() as u32).filter(is_void).collect();
            unused.retain(|it| !slots.contains(it));
            slots.extend(unused.drain(..rng.random_range(0..4)));
            batches.push(log.append_with(time_ms, Entries::new(slots, voids), |header| {
                if let Some(round) = inbox.map(|it| &it.round.header) {
                    header.first = Position { round: round.round, offset: 0 };
                    (header.forced, header.inbox) = (round.forced, round.digest());
                }
            }));
        }
        batches
    }

    /// The bridge on the posted log for these slots, and what becomes of each.
    fn bridge(&self, presented: &[(&Batch, u32)]) -> (Vec<Batch>, Vec<Outcome>) {
        let (committee, base) = (&self.fixture.committee, self.posted.batches().last());
        let rounds = self.rounds[base.map_or(0, |it| it.header().round().0 as usize)..].to_vec();
        let ids = self.transactions.iter().map(|it| *it.id());
        let settled = Vec::from_iter(ids.filter(|id| self.posted.index_of(id).unwrap().is_some()));
        let mut bridge = Bridge::new(committee, base, rounds, &settled).unwrap();
        let keep = |&(batch, entry): &(&Batch, u32)| {
            let transaction = batch.entries.slot(entry).unwrap();
            bridge.keep(batch.header(), (entry, transaction.id()), Some(transaction))
        };
        let outcomes = presented.iter().map(keep).collect();
        let next = self.fixture.successor(4..8, |_| ());
        let certify = |UncertifiedBatch { header, checkpoint, entries }| {
            let certificate = self.fixture.certificate(&header, 0..3);
            let certified = Arc::new(CertifiedHeader { header, voucher: None, certificate });
            Batch { certified, checkpoint, entries }
        };
        let unforeseen = Digest([presented.len() as u8 ^ self.posted.batches().len() as u8; _]);
        let batches = bridge.finish((&next.committee, next.json().into()), &unforeseen);
        (batches.into_iter().map(certify).collect(), outcomes)
    }

    fn post(&mut self, batches: &[Batch]) {
        for batch in batches {
            self.ledger.accept(batch, &mut self.posted).unwrap();
        }
    }

    fn has(&self, (batch, entry): (&Batch, u32)) -> bool {
        let wanted = (batch.header().first.plus(entry), batch.entries.slot(entry).unwrap());
        self.posted.batches().iter().flat_map(Batch::positions).any(|found| found == wanted)
    }

    /// A new member, which checks more than the ledger does (C5), takes all that is posted.
    fn assert_a_member_adopts_it(&self) {
        let (dir, committee) = (tempfile::tempdir().unwrap(), &self.fixture.committee);
        let ids = Store::open(dir.path(), committee.clone(), Options::default()).unwrap().ids;
        let (mut log, _) = Log::new(committee.clone(), Box::new(ids), None, Vec::new()).unwrap();
        for batch in self.posted.batches() {
            log.adopt(&batch.clone().into()).unwrap();
        }
        assert!(log.last().closes_epoch());
    }
}

fn some_slots<'a>(log: &'a [Batch], rng: &mut StdRng) -> Vec<(&'a Batch, u32)> {
    let share = [0.05, 0.3, 1.0][rng.random_range(0..3)];
    let all =
        log.iter().flat_map(|batch| batch.entries.live().map(move |(entry, _)| (batch, entry)));
    let mut some = Vec::from_iter(all.filter(|_| rng.random_bool(share)));
    some.shuffle(rng);
    some
}

#[test]
fn every_slot_of_one_log_is_kept_in_whatever_order_it_is_presented() {
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(rng);
        let log = world.random_log(rng);
        let presented = some_slots(&log, rng);
        let (first, outcomes) = world.bridge(&presented);
        assert!(outcomes.iter().all(|it| *it == Outcome::Kept), "seed {seed}");
        // A second attempt, on top of as much of the first as has settled.
        world.post(&first[..rng.random_range(0..first.len())]);
        world.post(&world.bridge(&presented).0);
        assert!(presented.iter().all(|slot| world.has(*slot)), "seed {seed}");
        world.assert_a_member_adopts_it();
    }
}

#[test]
fn of_rival_logs_the_first_is_kept_and_whatever_else_fits() {
    let mut seen = Vec::new();
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(rng);
        let [settled, first, second] = [(); 3].map(|()| world.random_log(rng));
        let (base, _) = world.bridge(&some_slots(&settled, rng));
        let has_base = rng.random_bool(0.5);
        world.post(&base[..if has_base { base.len() / 2 } else { 0 }]);
        let (first, second) = (some_slots(&first, rng), some_slots(&second, rng));
        let presented = [&first[..], &second].concat();
        let (batches, outcomes) = world.bridge(&presented);
        world.post(&batches);
        assert!(has_base || first.iter().all(|slot| world.has(*slot)), "seed {seed}");
        for (slot, outcome) in presented.into_iter().zip(&outcomes) {
            assert!(*outcome != Outcome::Kept || world.has(slot), "seed {seed}");
        }
        world.assert_a_member_adopts_it();
        seen.extend_from_slice(&outcomes[first.len()..]);
    }
    assert!(
        [Outcome::Kept, Outcome::Decided, Outcome::Conflicts].iter().all(|it| seen.contains(it))
    );
}

#[test]
fn a_long_run_of_unknown_slots_takes_no_more_batches_than_it_had() {
    const FULL: u64 = 32_768;
    let mut world = World::new(&mut StdRng::seed_from_u64(0));
    let (mut log, any) = (world.fixture.log(), world.transactions[0].clone());
    // Only their counts matter, as nobody presents them.
    (1..=2).for_each(|time_ms| _ = log.append(time_ms, vec![any.clone(); FULL as usize]));
    let last = log.append(3, vec![world.transactions[1].clone()]);
    let (batches, outcomes) = world.bridge(&[(&last, 0)]);
    assert_eq!((outcomes, batches.len()), (vec![Outcome::Kept], 4));
    world.post(&batches);
    assert!(world.has((&last, 0)));
}
