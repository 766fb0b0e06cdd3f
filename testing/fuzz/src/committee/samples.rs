//! A sample of each kind of message that the scenarios do not bring about.

use larkspur_proof::{Digest, Height, MemberId, MemberSet, Round};
use larkspur_protocol::{
    Appointment, BlockId, Complaint, Cursor, Deputy, Message, Rank, Standing, View,
};

use crate::{
    epochs::PROOFS,
    parts::{bundle, partial_batches, whole_parts},
    sample::SAMPLE,
};

pub fn rare_messages() -> Vec<Message> {
    let (lanes, height) = (MemberSet(0b1001), Height(1));
    let block = BlockId { height, digest: Digest::ZERO };
    let (bundle, cursors) = (bundle(2), vec![Cursor { incarnation: 1, sequence: 0 }]);
    let manifest = bundle.manifest().clone();
    let deputy = Some(Deputy { view: View(1), member: MemberId(3) });
    let holders = [3, 0, 1].map(MemberId).into();
    let others = [
        Message::Stored(block, lanes),
        Message::Claim(block, lanes),
        Message::Ping,
        Message::Pong,
        Message::Complaint(Complaint { deputy, late_ms: 9, ..Complaint::default() }),
        Message::RecoveryNonce(1),
        Message::BlocksRequest(block, height),
        Message::ContentsRequest(Some(block), vec![*bundle.name()], true, true),
        Message::FetchedBundle(Some(block), bundle),
        Message::FetchedInbox(SAMPLE.inboxes[0].clone().into()),
        Message::BatchesRequest(height, 2, true),
        Message::Batch(SAMPLE.batches[0].clone()),
        Message::Lacking(height),
        Message::Committed(Rank::default()),
        Message::Behind(true),
        Message::RoundsHeld(Round(1)),
        Message::Unacknowledged(1, cursors.clone()),
        Message::Lost(1, cursors),
        Message::RollCall(1),
        Message::Standing(1, Standing { recovery_nonce: Some(1), horizon: View(1) }),
        Message::FinalWanted,
        Message::Closed(PROOFS[0].clone()),
        Message::Manifest(manifest.clone()),
        Message::FetchedManifest(Some(block), manifest),
        Message::PartsQuery(height),
        Message::PartsHeld(height, vec![0, 1]),
        Message::PartsRequest(height, vec![0, 1]),
        Message::Part(height, whole_parts().remove(0)),
        Message::Holders(Appointment { holders, takes_manifests: true, ..Appointment::default() }),
    ];
    // The sample's fork is left out, as it would halt honest members.
    others.into_iter().chain(partial_batches().drain(..4).map(Message::PartialBatch)).collect()
}
