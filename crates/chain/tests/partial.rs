//! Batches with bare parts (S8, S9).

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use larkspur_chain::{
    Block, Body, Bundle, ChainState, Contents, Cursor, Halt, HeldBatch, IdIndex, IndexFailure, Log,
    PartialBatch, PartialEntries, Payloads, Source, View, WholePart,
};
use larkspur_proof::{
    Batch, CertifiedHeader, Entries, Header, MemberId, Signature, Transaction, TxId,
    codec::Codec,
    fixtures::{Fixture, in_bundles},
};

fn transactions(fixture: &Fixture, salts: impl IntoIterator<Item = u64>) -> Vec<Transaction> {
    salts.into_iter().map(|salt| fixture.transaction(salt, 9_000)).collect()
}

/// Two forced slots, of which one is void, and three parts.
fn batch() -> Batch {
    let fixture = Fixture::new(4);
    let entries = Entries::new(transactions(&fixture, 0..7), vec![1]);
    fixture.log().append_with(1_000, in_bundles(entries, &["101", "1", "0110"]), |it| it.forced = 2)
}

/// The parts whose bits are set are whole.
fn partial(batch: &Batch, mask: u32) -> PartialBatch {
    let mut partial = PartialBatch::whole(batch);
    partial.retain(|number| mask >> number & 1 == 1);
    partial
}

fn with_each_bit_flipped(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * bytes.len()).map(|bit| {
        let mut altered = bytes.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        altered
    })
}

#[test]
fn any_parts_may_be_bare_and_filling_them_gives_the_batch_again() {
    let batch = batch();
    let all = Vec::from_iter(PartialBatch::whole(&batch).whole_parts());
    for mask in 0..8 {
        let sent = partial(&batch, mask);
        let mut read = PartialBatch::from_bytes(sent.to_bytes()).unwrap();
        assert_eq!(read, sent);
        assert_eq!(read.to_batch().is_some(), mask == 7);
        for (entry, part) in (0..).zip([None, None, Some(0), Some(0), Some(1), Some(2), Some(2)]) {
            let is_here = part.is_none_or(|part| mask >> part & 1 == 1);
            assert_eq!(read.slot(entry), batch.entries.slot(entry).filter(|_| is_here));
        }
        for number in Vec::from_iter(read.bare_parts()) {
            read.fill(&all[number as usize]).unwrap();
        }
        assert_eq!(read.to_batch().unwrap().to_bytes(), batch.to_bytes());
    }
}

#[test]
fn a_batch_of_version_2_is_always_whole() {
    let fixture = Fixture::new(4);
    for count in [0, 3] {
        let batch = fixture.log().append(1_000, transactions(&fixture, 0..count));
        let read = PartialBatch::from_bytes(PartialBatch::bare(&batch).to_bytes()).unwrap();
        assert_eq!(read.to_batch(), Some(batch));
    }
}

/// Decoding leaves the certified header to whoever verifies its certificate.
#[test]
fn every_alteration_of_a_partial_batch_is_caught() {
    let (fixture, batch) = (Fixture::new(4), batch());
    let old = fixture.log().append(1_000, transactions(&fixture, 0..2));
    for partial in [partial(&batch, 0), partial(&batch, 0b101), PartialBatch::bare(&old)] {
        let bytes = partial.to_bytes();
        let cuts = (0..bytes.len()).map(|end| bytes[..end].to_vec());
        for altered in with_each_bit_flipped(&bytes).chain(cuts) {
            let is_caught = |read: PartialBatch| read.certified() != partial.certified();
            assert!(PartialBatch::from_bytes(altered).map_or(true, is_caught));
        }
    }
}

#[test]
fn every_alteration_of_a_whole_part_is_caught_and_changes_nothing() {
    let (batch, bare) = (batch(), PartialBatch::bare(&batch()));
    for part in PartialBatch::whole(&batch).whole_parts() {
        let bytes = part.to_bytes();
        let flipped = with_each_bit_flipped(&bytes).filter_map(|it| WholePart::from_bytes(it).ok());
        let with = |bytes: Vec<u8>| WholePart { transactions: bytes.into(), ..part.clone() };
        let resized = [0, part.transactions.len() - 1].map(|end| part.transactions[..end].to_vec());
        let resized = resized.into_iter().chain([part.transactions.repeat(2)]).map(with);
        for altered in flipped.chain(resized) {
            let mut filled = bare.clone();
            assert!(filled.fill(&altered).is_err() && filled == bare, "{altered:?}");
        }
    }
}

#[derive(Default)]
struct Ids(Mutex<BTreeSet<TxId>>);

impl IdIndex for Ids {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(ids.iter().map(|id| self.0.lock().unwrap().contains(id)).collect())
    }

    fn claim(&self, id: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Ok(self.0.lock().unwrap().insert(*id))
    }

    fn may_forget_before(&self, _: u64) {}
}

struct Member {
    fixture: Fixture,
    log: Log,
    state: Arc<ChainState>,
}

impl Member {
    fn new() -> Self {
        let (fixture, ids) = (Fixture::new(4), Box::<Ids>::default());
        let (log, state) = Log::new(fixture.committee.clone(), ids, None, Vec::new()).unwrap();
        Self { fixture, log, state }
    }

    /// Sequences a block that has one bundle for each list of salts, all in one lane.
    fn sequence(&mut self, bundles: &[&[u64]]) -> (Batch, Vec<Arc<Bundle>>) {
        let (block, bundles) = self.propose(bundles);
        let (batch, _) = self.commit(holding(&block, &bundles, u8::MAX));
        (batch.whole().unwrap().clone(), bundles)
    }

    fn propose(&mut self, bundles: &[&[u64]]) -> (Arc<Block>, Vec<Arc<Bundle>>) {
        let Self { fixture, state, .. } = self;
        let mut cursor = state.cursors[0];
        let bundles = Vec::from_iter(bundles.iter().map(|salts| {
            let made = bundle(cursor, &transactions(fixture, salts.iter().copied()));
            cursor = cursor.next();
            made
        }));
        let block = Block {
            view: View(state.ballot.view.0 + 1),
            parent: state.ballot.block,
            views_ended: 1,
            log_time_ms: state.log_time_ms + 1_000,
            round: None,
            bundles: bundles.iter().map(|it| *it.name()).collect(),
            recovery_nonces: Vec::new(),
            tc: None,
            plan: None,
        };
        *state = Arc::new(state.after(&fixture.committee, &block).unwrap());
        (Arc::new(block), bundles)
    }

    fn commit(&mut self, contents: Contents) -> (HeldBatch, Source) {
        let (Self { fixture, log, state }, good) = (self, contents.block().lanes());
        let derived = log.deriver(Vec::new()).derive(&contents, state.clone(), good).unwrap();
        let header = derived.batch().header.clone();
        let indexed = log.indexer().index(derived, &Payloads::InFirstBody(contents)).unwrap();
        log.append(&indexed);
        let certificate = fixture.certificate(&header, 0..3);
        let certified = CertifiedHeader { header, voucher: None, certificate };
        (log.certify(certified.into()).unwrap(), indexed.into_batch().1)
    }

    fn adopt_bare(&mut self, batch: &Batch) -> Result<(), Halt> {
        let sent = PartialBatch::from_bytes(PartialBatch::bare(batch).to_bytes()).unwrap();
        self.log.adopt(&sent.into()).map(|(checkpoint, _)| self.state = checkpoint.state)
    }
}

/// The block with the bundles whose bits are set in `mask`, and the manifests of the others.
fn holding(block: &Arc<Block>, bundles: &[Arc<Bundle>], mask: u8) -> Contents {
    let mut contents = Contents::new(block.clone()).unwrap();
    for (place, bundle) in bundles.iter().enumerate() {
        assert!(contents.fill_manifest(place, bundle.manifest()));
        assert!(mask >> place & 1 == 0 || contents.fill(place, bundle));
    }
    contents
}

fn bundle(cursor: Cursor, transactions: &[Transaction]) -> Arc<Bundle> {
    Arc::new(Bundle::new(MemberId(0), cursor, transactions, |_| Signature([0; _])))
}

#[test]
fn a_log_that_took_bare_parts_derives_the_same_batches_from_there_on() {
    let (mut ahead, mut behind) = (Member::new(), Member::new());
    behind.adopt_bare(&ahead.sequence(&[&[0, 1, 0], &[1, 2]]).0).unwrap();
    let [expected, derived] = [ahead, behind].map(|mut it| it.sequence(&[&[2, 3, 0]]).0);
    assert_eq!((derived.header().count, &derived), (1, &expected));
}

#[test]
fn bare_parts_with_a_duplicate_or_an_id_out_of_time_are_a_fork() {
    let (mut ahead, fixture) = (Member::new(), Fixture::new(4));
    let [first, second] = [0, 1].map(|salt| ahead.sequence(&[&[salt]]).0);
    let latest_ms = 2_000 + u64::from(fixture.committee.parameters().max_lifetime_ms);
    let rows =
        [(1, 2_000, true), (1, 1_999, false), (1, latest_ms, true), (1, latest_ms + 1, false)];
    for row @ (salt, expiry_ms, is_taken) in rows.into_iter().chain([(0, 9_000, false)]) {
        let entries = Entries::new(vec![fixture.transaction(salt, expiry_ms)], Vec::new());
        let mut log = fixture.log();
        log.checkpoint = second.checkpoint.clone();
        let rival = log.append_with(2_000, in_bundles(entries, &["1"]), |header| {
            let Header { entries_root, signatures, .. } = *header;
            *header = Header { entries_root, signatures, ..second.header().clone() };
        });
        let mut behind = Member::new();
        behind.adopt_bare(&first).unwrap();
        match behind.adopt_bare(&rival) {
            Ok(()) => assert!(is_taken, "{row:?}"),
            Err(halt) => assert!(!is_taken && matches!(halt, Halt::Forked { .. }), "{row:?}"),
        }
    }
}

#[test]
fn a_member_fills_in_exactly_the_parts_that_its_own_bundles_have() {
    let (batch, bundles) = Member::new().sequence(&[&[0, 1, 0], &[0], &[2], &[1, 3]]);
    // It has the third bundle's signature, on another transaction.
    let fixture = Fixture::new(4);
    let mut forged = fixture.transaction(9, 9_000).to_bytes();
    *forged.last_chunk_mut().unwrap() = bundles[2].transactions()[0].signature().0;
    let forged = bundle(Cursor::default(), &[Transaction::from_bytes(forged).unwrap()]);

    let mut partial = PartialBatch::bare(&batch);
    partial.fill_from([&bundles[3], &forged, &bundles[1]].into_iter());
    assert_eq!(Vec::from_iter(partial.bare_parts()), [0, 1]);
    partial.fill_from([&forged].into_iter().chain(&bundles));
    assert_eq!(partial.to_batch(), Some(batch));
}

/// The second bundle has only a duplicate, and so no part.
const BUNDLES: &[&[u64]] = &[&[0, 1, 0, 4], &[0], &[2], &[1, 3]];

#[test]
fn a_batch_derived_from_manifests_has_the_parts_that_its_body_has() {
    let (whole, _) = Member::new().sequence(BUNDLES);
    for mask in 0..16 {
        let mut member = Member::new();
        let (block, bundles) = member.propose(BUNDLES);
        let body = holding(&block, &bundles, mask).body(block.id());
        let (batch, source) = member.commit(Contents::from_body(&body).unwrap());

        let mut expected = PartialBatch::whole(&whole);
        expected.retain(|number| mask >> [0, 2, 3][number as usize] & 1 == 1);
        let Source::Body(_, ranges) = source else { panic!("it refers to its body") };
        let named =
            Vec::from_iter(ranges.into_iter().flat_map(|it| body.parts.concat()[it].to_vec()));
        assert_eq!(named, Vec::from_iter(expected.whole_parts().flat_map(|it| it.transactions)));
        assert_eq!(batch, expected.into());
    }
}

#[test]
fn a_further_body_has_exactly_the_new_bundles_under_a_key_of_its_own() {
    let (block, bundles) = Member::new().propose(BUNDLES);
    let (id, earlier) = (block.id(), holding(&block, &bundles, 0b0001));
    assert!(earlier.body_beyond(id, &earlier).is_none());
    let [one, two] =
        [0b0101, 0b1101].map(|it| holding(&block, &bundles, it).body_beyond(id, &earlier).unwrap());
    assert!(one.key != two.key && one.key != id.digest);
    assert!(Contents::from_body(&two).unwrap().bundles().eq(&bundles[2..]));
    for key in [one.key, id.digest] {
        assert!(Contents::from_body(&Body { key, ..two.clone() }).is_err());
    }
}

#[test]
fn a_void_slot_beyond_the_last_is_refused_in_either_version() {
    let (fixture, parts) = (Fixture::new(4), Vec::new());
    let empty = fixture.log().append_with(1_000, Entries::new(vec![], vec![]), |it| it.forced = 1);
    for parts in [None, Some(&parts[..])] {
        let mut bytes = empty.certified.to_bytes();
        PartialBatch::write_bare((&empty.checkpoint, &[0], parts), (&[], &[]), &mut bytes);
        assert!(PartialBatch::from_bytes(bytes).is_err());
    }
    let from_a_disk =
        PartialEntries::checked(empty.header(), (vec![0], None), Vec::new(), [].into_iter());
    assert!(from_a_disk.is_err());
}
