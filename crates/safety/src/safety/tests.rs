//! The floor of a member whose log starts midway (R4), and the bundles that it votes for (S7).

use std::sync::Arc;

use bytes::Bytes;
use larkspur_chain::{
    Block, Bundle, ChainState, Checkpoint, Cursor, IdIndex, IndexFailure, Recovered, RecoveryNonce,
};
use larkspur_proof::{
    Batch, Height, MemberId, Signature, TxId, codec::Codec, fixtures::Fixture, merkle::History,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{BlockTree, Keys, Safety, SafetySetup, Verifier};

/// The log time of the first batch, and the second after the latest expiry that it allows.
const START_MS: u64 = 1_500;
const RELEASED_MS: u64 = 302_000;

/// With this floor.
pub(super) struct NoIds(pub Height);

impl IdIndex for NoIds {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(vec![false; ids.len()])
    }

    fn claim(&self, _: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Ok(true)
    }

    fn may_forget_before(&self, _: u64) {}

    fn floor(&self) -> Height {
        self.0
    }
}

fn start(safety_state: Option<Bytes>, certified: Option<Batch>) -> Safety {
    start_with(NoIds(Height(0)), safety_state, certified)
}

fn start_with(ids: NoIds, safety_state: Option<Bytes>, certified: Option<Batch>) -> Safety {
    let recovered =
        Recovered { safety_state, certified: certified.map(Into::into), ..Recovered::default() };
    member_of(Fixture::new(4), MemberId(0), ids, (recovered, false))
}

pub(super) fn member_of(
    Fixture { committee, mut identities, mut certifiers, .. }: Fixture,
    me: MemberId,
    ids: NoIds,
    (recovered, is_first_start): (Recovered, bool),
) -> Safety {
    let (identity, certifying) = (identities.remove(me.index()), certifiers.remove(me.index()));
    let setup = SafetySetup {
        is_first_start,
        me,
        keys: Box::new(Keys { identity, certifying }),
        verify: Box::new(Verifier::new(committee.clone(), [0; 32])),
        ids: Box::new(ids),
        recovered,
        rng: ChaCha20Rng::from_seed([0; 32]),
        committees: committee.into(),
    };
    Safety::new(setup).unwrap()
}

/// Batches 1, 2 and so on, whose last absorbed rounds closed at these times.
fn batches(closes_ms: &[u64]) -> Vec<Batch> {
    let fixture = Fixture::new(4);
    let (mut log, mut history) = (fixture.log(), History::default());
    let append = |&closed_ms: &u64| {
        let batch = log.append(closed_ms.max(START_MS), Vec::new());
        let (header, mut state) = (batch.header(), ChainState::genesis(&fixture.committee));
        (state.ballot.view, state.ballot.block.height) = (header.view, header.height);
        (state.log_time_ms, state.closed_ms) = (header.log_time_ms, closed_ms);
        // No TC and no recovery nonces.
        let mut checkpoint = vec![0];
        state.write(&mut checkpoint);
        Vec::<RecoveryNonce>::new().write(&mut checkpoint);
        history.write(&mut checkpoint);
        // It says that there are no earlier ids.
        0_u64.write(&mut checkpoint);
        history.push(&header.digest());
        Batch { checkpoint: checkpoint.into(), ..batch }
    };
    closes_ms.iter().map(append).collect()
}

#[test]
fn the_floor_outlives_restarts_and_falls_only_when_the_lacked_ids_have_expired() {
    floor_falls_at_the_last_of(&[&[0; 258][..], &[RELEASED_MS - 1, RELEASED_MS]].concat());
}

#[test]
fn the_floor_falls_only_when_no_later_share_answers_for_a_batch_before_the_log() {
    floor_falls_at_the_last_of(&[&[0; 2][..], &[RELEASED_MS; 256]].concat());
}

#[test]
fn a_state_that_df182bc1_wrote_while_it_lacked_ids_still_keeps_the_member_from_deriving() {
    let state = [&crate::initial_safety_state()[..], &RELEASED_MS.to_be_bytes()].concat();
    let mut safety = start(Some(state.into()), batches(&[0]).pop());
    safety.join();
    assert!(!safety.may_derive(Height(2)));
}

/// The log starts at height 2.
fn floor_falls_at_the_last_of(closes_ms: &[u64]) {
    let (batches, last) = (batches(closes_ms), closes_ms.len() as u64);
    let mut safety = start(None, None);
    assert!(safety.aim_at(Height(900)).is_some());
    safety.signer.note_first_batch(&safety.committee, batches[1].header());
    for (batch, floor) in batches[batches.len() - 3..].iter().zip([900, 900, last].map(Height)) {
        let checkpoint = Checkpoint::from_bytes(batch.checkpoint.clone()).unwrap();
        safety.signer.lower_floor(&checkpoint, Height(0));
        assert_eq!(safety.signer.floor(), floor);
        safety = start(Some(safety.signer.safety_state()), Some(batch.clone()));
        assert_eq!(safety.signer.floor(), floor, "after a restart");
        safety.join();
        assert_eq!(safety.may_derive(Height(901)), floor == Height(last));
    }
}

/// Pruning raises that floor while the member runs (W5).
#[test]
fn a_member_derives_nothing_up_to_the_floor_of_its_index() {
    let mut safety = start_with(NoIds(Height(5)), None, None);
    safety.join();
    assert_eq!([5, 6].map(|height| safety.may_derive(Height(height))), [false, true]);
}

/// Its ordered transactions could follow mistyped ids (S6, S7).
#[test]
fn a_block_that_names_a_bundle_of_an_older_version_gets_no_vote() {
    let fixture = Fixture::new(4);
    let root = Arc::new(ChainState::genesis(&fixture.committee));
    let transactions = [fixture.transaction(0, 9_000)];
    let made = Bundle::new(MemberId(0), Cursor::default(), &transactions, |_| Signature([0; _]));
    for (version, is_votable) in [(3, true), (2, false)] {
        let mut bytes = made.to_bytes();
        bytes[1 + 16] = version;
        let bundle = Arc::new(Bundle::from_bytes(bytes).unwrap());
        let (views_ended, round, recovery_nonces, tc, plan) = Default::default();
        let block = Arc::new(Block {
            view: root.ballot.view_after(),
            parent: root.ballot.block,
            log_time_ms: 1_000,
            bundles: vec![*bundle.name()],
            views_ended,
            round,
            recovery_nonces,
            tc,
            plan,
        });
        let mut tree = BlockTree::new(fixture.committee.clone(), root.clone(), &[]).unwrap();
        tree.insert(block.clone());
        tree.fill(block.id(), |_| Some(&bundle), None);
        assert_eq!(tree.link(block.id()), Ok(vec![block.id()]));
        assert_eq!(tree.is_votable(block.id(), true, 1_000), is_votable);
    }
}
