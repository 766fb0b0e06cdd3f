//! Random calls, with the rounds that the stand-in's `LedgerState` makes of them.
//!
//! Three things are the contract's own, and are decided here: when a round closes, that a slot is
//! remembered for ever, and that forcing does not look at the log.

use std::collections::{HashMap, HashSet};

use larkspur_ledger::{Forced, LedgerState, MemoryLog, Rejection};
use larkspur_proof::{
    Batch, Digest, Inbox, NetworkId, Parameters, Position, Transaction, TransactionDraft, TxId,
    Via,
    codec::Codec,
    fixtures::{Fixture, Log},
    merkle::{History, Path, Tree, header_leaf},
};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::arguments::{self, hex, join};

const ROUND_SECONDS: u64 = 60;

pub fn cases(rng: &mut ChaCha8Rng) -> Vec<Value> {
    let mut cases = Vec::new();
    for (members, max_forced_per_round) in [(4, 1), (5, 3), (6, 7), (13, 16_384), (31, 20)] {
        let mut run =
            Run::new(members, Parameters { max_forced_per_round, ..Parameters::default() });
        for _ in 0..400 {
            run.now += [0, 0, 0, 1, 1, 12, 12, ROUND_SECONDS / 2].choose(rng).unwrap();
            match rng.random_range(0..10) {
                0 => run.close(),
                1..=2 => run.post(rng),
                3..=4 => (0..rng.random_range(1..8)).for_each(|_| run.certify(rng)),
                _ => {
                    let transaction = run.transaction(rng);
                    run.force(&transaction);
                }
            }
        }
        cases.extend(run.cases);
    }
    // An inbox that fills to its last byte, and one that the next transaction would overfill by one.
    let mut run = Run::new(4, Parameters::default());
    let sizes = [&[65_536; 96][..], &[65_536; 95], &[65_536 - 125, 126]].concat();
    for (salt, bytes) in (0..).zip(sizes) {
        let (network, expiry_ms) = (run.fixture.committee.network(), run.now * 1_000 + 5_000);
        let payload = &vec![0; bytes - Transaction::OVERHEAD_BYTES];
        let draft = TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload };
        run.force(&draft.sign(&run.fixture.sender));
    }
    assert_eq!(Vec::from_iter(run.rounds.iter().map(|it| it.round.header.forced)), [96, 96]);
    // Those two closes have put the ledger's time 2 ms ahead of the block's.
    for ahead_ms in 0..4 {
        run.force(&run.fixture.transaction(0, run.now * 1_000 + ahead_ms));
    }
    [cases, run.cases].concat()
}

struct Run {
    fixture: Fixture,
    /// In Unix seconds, as blocks have it.
    now: u64,
    open_since: u64,
    ledger: LedgerState,
    archive: MemoryLog,
    rounds: Vec<Inbox>,
    slots: HashMap<TxId, Position>,
    /// The committee's side: its batches, and the ids that have a position.
    log: Log,
    batches: Vec<Batch>,
    sequenced: HashSet<TxId>,
    /// Every transaction so far, so that some are sent again.
    known: Vec<Transaction>,
    cases: Vec<Value>,
}

impl Run {
    fn new(members: usize, parameters: Parameters) -> Self {
        let (fixture, now) =
            (Fixture::with(members, NetworkId(*b"contract"), parameters), 1_800_000_000);
        let mut run = Self {
            now,
            open_since: now,
            ledger: LedgerState::new(fixture.committee.clone()),
            archive: MemoryLog::default(),
            rounds: Vec::new(),
            slots: HashMap::new(),
            log: fixture.log(),
            batches: Vec::new(),
            sequenced: HashSet::new(),
            known: Vec::new(),
            cases: Vec::new(),
            fixture,
        };
        run.record(arguments::deploy(&run.fixture.committee, ROUND_SECONDS), "");
        run
    }

    fn record(&mut self, call: Value, error: &str) {
        let round = self.ledger.last_round().map(Codec::to_bytes).unwrap_or_default();
        self.cases
            .push(join(call, json!({ "time": self.now, "error": error, "round": hex(round) })));
    }

    fn is_due(&self) -> bool {
        self.now >= self.open_since + ROUND_SECONDS
    }

    fn close_round(&mut self) {
        let inbox = self.ledger.close(self.now * 1_000, &self.fixture.ledger);
        self.archive.add_round(&inbox.round.header);
        self.rounds.push(inbox);
        self.open_since = self.now;
    }

    fn close(&mut self) {
        let is_due = self.is_due();
        if is_due {
            self.close_round();
        }
        self.record(json!({ "call": "close" }), if is_due { "" } else { "not_due" });
    }

    /// One from before, or a new one whose expiry is often at an edge.
    fn transaction(&mut self, rng: &mut ChaCha8Rng) -> Transaction {
        if let Some(old) = self.known.choose(rng).filter(|_| rng.random_ratio(1, 5)) {
            return old.clone();
        }
        let lifetime_ms = *[0, 300_000, 20_000, 100_000, 200_000].choose(rng).unwrap();
        let vias =
            [Via::Either, Via::Either, Via::Either, Via::Ledger, Via::Ledger, Via::Committee];
        let draft = TransactionDraft {
            network: self.fixture.committee.network(),
            via: *vias.choose(rng).unwrap(),
            expiry_ms: self.now * 1_000 + lifetime_ms + rng.random_range(0..4) - 1,
            salt: rng.random(),
            payload: &vec![7; rng.random_range(0..300)],
        };
        self.known.push(draft.sign(&self.fixture.sender));
        self.known.last().unwrap().clone()
    }

    fn force(&mut self, transaction: &Transaction) {
        let (id, now_ms, no_log) = (transaction.id(), self.now * 1_000, MemoryLog::default());
        let mut outcome = self.slots.get(id).map(|&slot| Ok(Forced::Repeat(slot)));
        // It first tries on a copy, as a call that fails closes no round.
        let mut trial = self.ledger.clone();
        let mut closes = self.is_due();
        if outcome.is_none() {
            // It asks with a transaction that cannot be refused for its expiry.
            let probe = TransactionDraft {
                network: transaction.network(),
                via: Via::Either,
                expiry_ms: now_ms + 1_000,
                salt: u64::MAX,
                payload: transaction.payload(),
            };
            let probed =
                self.ledger.clone().force(&probe.sign(&self.fixture.sender), now_ms, &no_log);
            closes |= matches!(probed, Err(Rejection::InboxFull(_)));
            if closes {
                trial.close(now_ms, &self.fixture.ledger);
            }
            outcome = Some(trial.force(transaction, now_ms, &no_log));
        }
        let (slot, error) = match outcome.unwrap() {
            Ok(Forced::New(slot)) => {
                if closes {
                    self.close_round();
                }
                self.ledger = trial;
                self.slots.insert(*id, slot);
                (slot, "")
            }
            Ok(Forced::Repeat(slot)) => (slot, ""),
            Err(Rejection::Expired | Rejection::ClockAhead(_)) => (Position::default(), "expired"),
            Err(Rejection::ExpiryTooFar(_)) => (Position::default(), "lifetime_too_long"),
            Err(Rejection::CommitteeOnly) => (Position::default(), "committee_only"),
            other => panic!("the model does not expect {other:?}"),
        };
        let call = json!({ "call": "force", "data": hex(transaction.bytes()), "slot": hex(slot.to_bytes()) });
        self.record(call, error);
    }

    /// The committee certifies a batch, which absorbs the next round or has some transactions.
    fn certify(&mut self, rng: &mut ChaCha8Rng) {
        let members = Vec::from_iter(0..self.fixture.committee.size() as u8);
        let count = rng.random_range(self.fixture.committee.quorum()..=members.len());
        self.log.signers = members.sample(rng, count).copied().collect();
        let time_ms = (self.log.last.log_time_ms + 1).max(self.now * 1_000);
        let unabsorbed = self.rounds.get(self.log.last.round().0 as usize);
        let batch = match unabsorbed.filter(|_| rng.random()) {
            Some(inbox) => {
                let slots = (0..).zip(inbox.entries.transactions());
                let voids = slots.filter(|(_, it)| !self.sequenced.insert(*it.id()));
                self.log.absorb(time_ms, inbox, voids.map(|(entry, _)| entry).collect())
            }
            None => {
                let mut own =
                    Vec::from_iter((0..rng.random_range(0..4)).map(|_| self.transaction(rng)));
                own.retain(|it| {
                    !it.is_ledger_only()
                        && it.id().expiry_ms() >= time_ms
                        && self.sequenced.insert(*it.id())
                });
                self.log.append(time_ms, own)
            }
        };
        self.batches.push(batch);
    }

    /// Posts one header to the contract, and every batch up to it to the stand-in.
    fn post(&mut self, rng: &mut ChaCha8Rng) {
        let posted = self.ledger.posted().height.0 as usize;
        if self.batches.is_empty() {
            return;
        }
        let height = rng.random_range(posted.max(1)..=self.batches.len());
        let earlier =
            Vec::from_iter(self.batches[..height - 1].iter().map(|it| it.header().digest()));
        let mut history = History::default();
        earlier.iter().for_each(|digest: &Digest| history.push(digest));
        let path = match self.ledger.last_round().map_or(0, |it| it.settled_height.0 as usize) {
            0 => Path::default(),
            settled => Tree::new(earlier.iter().map(header_leaf).collect()).path(settled - 1),
        };
        for batch in &self.batches[posted..height] {
            self.ledger.accept(batch, &mut self.archive).unwrap();
        }
        if height > posted && self.is_due() {
            self.close_round();
        }
        let call = arguments::post(&self.batches[height - 1].certified, &history, &path);
        self.record(call, if height > posted { "" } else { "stale" });
    }
}
