//! A member that may not take bare parts, and holds a block that it has not seen commit (R21).

use larkspur_chain::{Block, Bundle, ChainState, Cursor, Log, PartialBatch, Recovered, View};
use larkspur_proof::{Batch, CertifiedHeader, Signature, fixtures::Fixture};

use super::*;
use crate::{
    initial_safety_state,
    safety::tests::{NoIds, member_of},
};

/// A first block with one transaction, and its certified batch.
fn certified_block(salt: u64) -> (Arc<Block>, Arc<Bundle>, Batch) {
    let fixture = Fixture::new(4);
    let (committee, genesis) = (&fixture.committee, ChainState::genesis(&fixture.committee));
    let sent = [fixture.transaction(salt, 9_000)];
    let bundle =
        Arc::new(Bundle::new(MemberId(1), Cursor::default(), &sent, |_| Signature([0; _])));
    let (views_ended, round, recovery_nonces, tc, plan) = Default::default();
    let block = Arc::new(Block {
        view: View(1),
        parent: genesis.ballot.block,
        log_time_ms: 1_000,
        bundles: vec![*bundle.name()],
        views_ended,
        round,
        recovery_nonces,
        tc,
        plan,
    });
    let mut contents = Contents::new(block.clone()).unwrap();
    assert!(contents.fill(0, &bundle));
    let (log, _) = Log::new(committee.clone(), Box::new(NoIds(Height(0))), None, vec![]).unwrap();
    let state = Arc::new(genesis.after(committee, &block).unwrap());
    let derived = log.deriver(Vec::new()).derive(&contents, state, block.lanes()).unwrap();
    let header = derived.batch().header.clone();
    let certificate = fixture.certificate(&header, 1..4);
    let certified = CertifiedHeader { header, voucher: None, certificate };
    let batch = derived.with_payloads(&contents).0.certify(certified.into());
    (block, bundle, batch.whole().unwrap().clone())
}

#[test]
fn bare_parts_and_the_members_own_block_make_a_whole_batch_but_a_rival_block_does_not() {
    let [(block, bundle, batch), (_, _, rival)] = [0, 1].map(certified_block);
    let bare = |batch| HeldBatch::from(PartialBatch::bare(batch));
    let disk = Recovered { safety_state: Some(initial_safety_state()), ..Recovered::default() };
    let mut safety = member_of(Fixture::new(4), MemberId(0), NoIds(Height(0)), (disk, false));
    safety.tree_mut().insert(block.clone());
    assert!(!safety.may_have_payloads_at(Height(1)) && !safety.has_enough_payloads(&bare(&batch)));

    safety.tree_mut().fill(block.id(), |_| Some(&bundle), None);
    assert_eq!([1, 2].map(|it| safety.may_have_payloads_at(Height(it))), [true, false]);
    assert!(!safety.has_enough_payloads(&bare(&rival)));
    let verified = safety.authenticator.held_batch(bare(&batch)).unwrap();
    let (adopted, _) = safety.adopt(verified).unwrap();
    assert_eq!((adopted.whole(), safety.last_owed()), (Some(&batch), Height(0)));
}
