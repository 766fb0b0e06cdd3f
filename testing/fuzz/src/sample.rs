//! A short history, with a round, a void and a fork. A fuzzer has no keys, so whatever verifies
//! must be true of this history.

use std::sync::{Arc, LazyLock};

use larkspur_ledger::{LedgerState, MemoryLog};
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Entries, FinalRound, ForcedProof, ForcedReceipt, Header,
    Inbox, Position, Preconfirmation, SettlementProof, Transaction, TxId, Voucher,
    fixtures::{Fixture, in_bundles},
    merkle::{self, Tree},
};

pub const START_MS: u64 = 1_700_000_000_000;

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(Sample::new);

pub struct Sample {
    pub fixture: Fixture,
    pub transactions: Vec<Transaction>,
    /// Heights 1 to 3. The second absorbs round 1.
    pub batches: Vec<Batch>,
    /// A rival at height 2.
    pub fork: Batch,
    /// Round 1 forces two transactions, and round 2 settles everything.
    pub inboxes: [Inbox; 2],
}

pub fn committee() -> &'static Arc<Committee> {
    &SAMPLE.fixture.committee
}

impl Sample {
    fn new() -> Self {
        let fixture = Fixture::new(4);
        let transactions: Vec<_> =
            (0..5).map(|salt| fixture.transaction(salt, START_MS + 60_000)).collect();
        let (mut log, mut archive) = (fixture.log(), MemoryLog::default());
        let mut state = LedgerState::new(fixture.committee.clone());

        let entries = Entries::new(transactions[..3].to_vec(), Vec::new());
        let first = log.append_with(START_MS + 1, in_bundles(entries, &["101", "1"]), |_| ());
        let mut rival = log.clone();
        rival.signers = vec![1, 2, 3];
        let fork = rival.append(START_MS + 2, vec![transactions[4].clone()]);
        state.accept(&first, &mut archive).expect("it is the first");
        for forced in [&transactions[3], &transactions[1]] {
            state.force(forced, START_MS + 5, &archive).expect("it is unexpired");
        }
        let forcing = state.close(START_MS + 10, &fixture.ledger);
        archive.add_round(&forcing.round.header);
        let second = log.absorb(START_MS + 20, &forcing, vec![1]);
        let third = log.append(START_MS + 30, vec![transactions[4].clone()]);
        for batch in [&second, &third] {
            state.accept(batch, &mut archive).expect("it follows");
        }
        let inboxes = [forcing, state.close(START_MS + 40, &fixture.ledger)];
        Self { batches: vec![first, second, third], fixture, transactions, fork, inboxes }
    }

    pub fn certified(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().chain([&self.fork])
    }

    /// The first header, proven by the last one's certificate.
    pub fn vouched(&self) -> CertifiedHeader {
        let later = &self.batches[2].certified;
        let voucher = Voucher { header: later.header.clone(), path: self.headers(2).path(0) };
        let header = self.batches[0].header().clone();
        CertifiedHeader { header, voucher: Some(voucher), certificate: later.certificate.clone() }
    }

    pub fn preconfirmations(&self) -> impl Iterator<Item = Preconfirmation> {
        self.certified().flat_map(|batch| {
            (0..batch.header().count).filter_map(|entry| batch.preconfirmation(entry))
        })
    }

    pub fn receipt(&self) -> ForcedReceipt {
        let (proof, fixture) = (self.forced_proof(), &self.fixture);
        ForcedReceipt::sign(
            fixture.committee.network(),
            proof.id,
            proof.position(),
            &fixture.ledger,
        )
    }

    pub fn forced_proof(&self) -> ForcedProof {
        let Inbox { round, entries } = self.inboxes[0].clone();
        ForcedProof {
            round,
            id: *self.transactions[3].id(),
            entry: 0,
            path: entries.tree().path(0),
        }
    }

    /// Of the same transaction as [`Self::forced_proof`].
    pub fn settlement_proof(&self) -> SettlementProof {
        SettlementProof {
            round: self.inboxes[1].round.clone(),
            header: self.batches[1].header().clone(),
            header_path: self.headers(3).path(1),
            id: *self.transactions[3].id(),
            entry: 0,
            path: self.batches[1].entries.tree().path(0),
        }
    }

    pub fn assert_certified(&self, header: &Header) {
        assert!(self.certified().any(|batch| batch.header() == header), "forged: {header:?}");
    }

    pub fn assert_final(&self, round: &FinalRound) {
        let is_known = self.inboxes.iter().any(|inbox| inbox.round.header == round.header);
        assert!(is_known, "forged: {round:?}");
    }

    pub fn assert_placed(&self, id: &TxId, position: Position) {
        let mut places = self.certified().flat_map(Batch::positions);
        assert!(
            places.any(|(at, tx)| (at, tx.id()) == (position, id)),
            "forged: {id} at {position}"
        );
    }

    pub fn assert_forced(&self, id: &TxId, slot: Position) {
        let Inbox { round, entries } = &self.inboxes[0];
        let forced = entries.transactions().get(slot.offset as usize).map(Transaction::id);
        assert_eq!((slot.round, forced), (round.header.round, Some(id)), "forged");
    }

    fn headers(&self, count: usize) -> Tree {
        let digests = self.batches[..count].iter().map(|batch| batch.header().digest());
        Tree::new(digests.map(|digest| merkle::header_leaf(&digest)).collect())
    }
}
