//! Unsigned rounds (L10): on Ethereum a round does not prove itself. A member knows that it is true
//! from its own node, or else from a QC.

use std::sync::Arc;

use larkspur_chain::BlockId;
use larkspur_proof::{Committee, FinalRound, Inbox};
use larkspur_safety::Safety;

pub fn applies_to(committee: &Committee) -> bool {
    committee.file().ledger.contract().is_some()
}

/// Whether a peer may be asked for the round that this block absorbs.
pub fn may_fetch(committee: &Committee, safety: &Safety, block: BlockId) -> bool {
    !applies_to(committee) || is_proved(safety, block)
}

/// Whether the block has a QC, or is an ancestor of one that has. An honest member then held its
/// round, and the first such member had it from its own node.
fn is_proved(safety: &Safety, block: BlockId) -> bool {
    let ancestry = safety.tree().ancestry(safety.signer().high_qc().ballot.block);
    safety.has_qc(block)
        || safety.committed().contains(&block)
        || ancestry.take_while(|(id, _)| id.height >= block.height).any(|(id, _)| *id == block)
}

/// Gives a peer's copy of a round to the proved blocks that lack it, and says whether there were any.
/// Any other copy is dropped without blame, as this member cannot tell that it is false.
pub fn take_from_peer(safety: &mut Safety, inbox: &Arc<Inbox>) -> bool {
    let mut blocks = safety.tree().lacking(inbox);
    blocks.retain(|&id| inbox.round.signature == FinalRound::NO_SIGNATURE && is_proved(safety, id));
    blocks.iter().for_each(|&id| safety.tree_mut().fill(id, |_| None, Some(inbox)));
    !blocks.is_empty()
}
