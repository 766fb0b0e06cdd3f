//! The ledger's rules, against a committee that certifies anything and a clock that reads anything.

use std::{collections::BTreeSet, sync::Arc};

use larkspur_ledger::{Forced, LedgerState, MemoryLog};
use larkspur_proof::{
    Batch, CertifiedHeader, Entries, Header, Inbox, Position, Transaction, TxId, codec::Codec,
    codec_of_fields, merkle::History,
};

use crate::{
    Target, decode_steps, encode_steps, flip,
    sample::{SAMPLE, START_MS, committee},
};

const FORCE: u8 = 0;
const CLOSE: u8 = 1;
const APPEND: u8 = 2;
const ABSORB: u8 = 3;

#[derive(Clone, Copy, Default)]
struct Step {
    kind: u8,
    /// Sets of the sample's transactions, and of a batch's entries.
    transactions: u8,
    voids: u8,
    /// Flipped in the time, or in the header from `at` on.
    bits: u64,
    at: u8,
}

codec_of_fields!(Step { kind, transactions, voids, bits, at });

pub const LEDGER_STATE: Target = Target {
    name: "ledger_state",
    seeds: || {
        let step =
            |kind, transactions, voids| Step { kind, transactions, voids, ..Step::default() };
        let forcing = [step(APPEND, 0b11, 0), step(FORCE, 0b110, 0), step(CLOSE, 0, 0)];
        vec![encode_steps(&[&forcing[..], &[step(ABSORB, 0b1000, 1), step(CLOSE, 0, 0)]].concat())]
    },
    run: |input| {
        let mut ledger = Ledger::new();
        let refusals =
            decode_steps(input, 16).into_iter().filter(|&step| !ledger.take(step)).count();
        ledger.assert_sound();
        refusals == 0
    },
};

struct Ledger {
    state: LedgerState,
    archive: MemoryLog,
    history: History,
    inboxes: Vec<Inbox>,
    receipts: Vec<(Position, TxId)>,
}

impl Ledger {
    fn new() -> Self {
        let (archive, history) = Default::default();
        Self {
            state: LedgerState::new(committee().clone()),
            archive,
            history,
            inboxes: Vec::new(),
            receipts: Vec::new(),
        }
    }

    /// Says whether the ledger state took it.
    fn take(&mut self, step: Step) -> bool {
        let chosen = SAMPLE
            .transactions
            .iter()
            .zip(0..)
            .filter(|(_, bit)| step.transactions >> bit & 1 == 1);
        let chosen: Vec<_> = chosen.map(|(transaction, _)| transaction.clone()).collect();
        // The system's clock has 48 bits of milliseconds for thousands of years to come.
        let now_ms = START_MS ^ (step.bits >> 16);
        match step.kind % 4 {
            FORCE => chosen.iter().all(|transaction| {
                let forced = self.state.force(transaction, now_ms, &self.archive);
                if let Ok(Forced::New(slot) | Forced::Repeat(slot)) = forced {
                    self.receipts.push((slot, *transaction.id()));
                }
                forced.is_ok()
            }),
            CLOSE => {
                let inbox = self.state.close(now_ms, &SAMPLE.fixture.ledger);
                self.archive.add_round(&inbox.round.header);
                self.inboxes.push(inbox);
                true
            }
            _ => self.batch(step, chosen).is_some_and(|batch| self.post(&batch)),
        }
    }

    fn post(&mut self, batch: &Batch) -> bool {
        let before = self.state.posted().height;
        let is_accepted = self.state.accept(batch, &mut self.archive).is_ok();
        if self.state.posted().height > before {
            self.history.push(&batch.header().digest());
        }
        is_accepted
    }

    /// The next batch, but for the step's changes, if it still decodes.
    fn batch(&self, step: Step, own: Vec<Transaction>) -> Option<Batch> {
        let last = self.state.posted();
        let inbox = self.inboxes.get(last.round().0 as usize).filter(|_| step.kind % 4 == ABSORB);
        let forced = inbox.map_or(&[][..], |inbox| inbox.entries.transactions());
        let voids = (0..8).filter(|bit| step.voids >> bit & 1 == 1).collect();
        let entries = Entries::new([forced, &own].concat(), voids);
        let round = inbox.map(|inbox| &inbox.round.header);
        let header = Header {
            height: last.height.next(),
            log_time_ms: last.log_time_ms.max(START_MS).saturating_add(1),
            first: round.map_or(last.end(), |round| Position { round: round.round, offset: 0 }),
            count: entries.transactions().len() as u32,
            forced: forced.len() as u32,
            first_index: last.end_index(),
            parent: last.digest(),
            entries_root: entries.tree().root(),
            signatures: entries.signatures(forced.len() as u32),
            history_root: self.history.root(),
            inbox: round.map_or(last.inbox, |round| round.digest()),
            checkpoint: SAMPLE.fork.header().checkpoint,
            ..last.clone()
        };
        // The ledger state leaves certificates to its caller.
        let certified = Arc::new(CertifiedHeader { header, ..(*SAMPLE.fork.certified).clone() });
        let mut bytes =
            Batch { certified, entries: Arc::new(entries), ..SAMPLE.fork.clone() }.to_bytes();
        flip(&mut bytes, step.at.into(), &step.bits.to_be_bytes());
        Batch::from_bytes(bytes).ok()
    }

    /// Checks uniqueness (P1) and forced inclusion (P8) in the posted log.
    fn assert_sound(&self) {
        let log: Vec<_> = self.archive.batches().iter().flat_map(Batch::positions).collect();
        assert!(log.is_sorted_by(|(earlier, _), (later, _)| earlier < later));
        let ids: BTreeSet<_> = log.iter().map(|(_, transaction)| transaction.id()).collect();
        assert_eq!(ids.len(), log.len(), "a transaction has two positions");
        for (slot, id) in self.receipts.iter().filter(|(slot, _)| *slot < self.state.posted().end())
        {
            assert!(log.iter().any(|(at, tx)| at <= slot && tx.id() == id), "{id} lost {slot}");
        }
    }
}
