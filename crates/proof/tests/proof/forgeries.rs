//! What an attacker would really build. `attacks.rs` shows that each would work but for one
//! defence, and the published vectors hand the same forgeries to other verifiers.

use blst::min_sig as bls;
use larkspur_proof::{
    CertifyingKey, CertifyingSecret, CommitteeFile, NetworkId, Parameters, Preconfirmation, TxId,
    fixtures::Fixture,
    merkle::{self, Path},
};

use crate::support::*;

/// Mallory's rival to the first batch, with the sum of the shares of `signers`.
pub fn signed_by(story: &Story, signers: &[u8]) -> Preconfirmation {
    let mut log = story.forks[0].clone();
    log.signers = signers.to_vec();
    confirmed(&log.append(NOW_MS, transactions(&story.fixture, 100..101)), 0)
}

/// Mallory joins last, and publishes her key minus those of members 0 and 1. The three then add
/// up to a key that she alone knows. Returns that committee, and a certificate "by" the three.
pub fn rogue_key(story: &Story) -> (CommitteeFile, Preconfirmation) {
    const SIGN_BIT: u8 = 0x20;
    let mallory = CertifyingSecret::from_seed(&Fixture::seed(3));
    let mut file = story.fixture.committee.file().clone();
    let mut keys =
        [&mallory.public(), &file.members[0].certifying_key, &file.members[1].certifying_key]
            .map(|key| key.bytes().to_vec());
    keys[1..].iter_mut().for_each(|key| key[0] ^= SIGN_BIT);
    let keys = keys.each_ref().map(|key| &key[..]);
    let rogue = bls::AggregatePublicKey::aggregate_serialized(&keys, true).unwrap();
    file.members[3].certifying_key = CertifyingKey::Bls(rogue.to_public_key().compress());
    let proof = tampered(&signed_by(story, &[3]), |it| it.certificate.signers.0 = 0b1011);
    (file, proof)
}

/// A true pre-confirmation from a test network, whose operators use the same keys there.
pub fn from_another_network() -> Preconfirmation {
    let other = Fixture::with(4, NetworkId(*b"testnet1"), Parameters::default());
    other.log().append(NOW_MS, transactions(&other, 0..1)).preconfirmation(0).unwrap()
}

/// The last of five entries has one sibling, on its left, as the second of two would.
pub fn moved_to_the_front(story: &Story) -> Preconfirmation {
    Preconfirmation { entry: 1, ..confirmed(&story.batches[0], 4) }
}

/// A true proof for one transaction, with another that is correctly signed attached.
pub fn with_another_transaction(story: &Story) -> Preconfirmation {
    let transaction = Some(story.fixture.transaction(100, EXPIRY_MS));
    Preconfirmation { transaction, ..confirmed(&story.batches[0], 0) }
}

/// The node above the first two entries, as the hash in an id, with the rest of their path.
pub fn inner_node_as_leaf(story: &Story) -> Preconfirmation {
    let proof = story.batches[0].preconfirmation(0).unwrap();
    let inner = merkle::node(&merkle::entry_leaf(&proof.id), &proof.path.0[0]);
    let id = TxId([&EXPIRY_MS.to_be_bytes()[..], &inner.0].concat().try_into().unwrap());
    Preconfirmation { id, path: Path(proof.path.0[1..].to_vec()), ..proof }
}

/// The true path of a void slot, offered as a second position for its transaction.
pub fn void_slot_as_entry(story: &Story) -> Preconfirmation {
    let batch = &story.batches[3];
    let (id, path) = (*batch.entries.transactions()[1].id(), batch.entries.tree().path(1));
    Preconfirmation {
        certified: batch.certified.clone().into(),
        id,
        entry: 1,
        path,
        transaction: None,
    }
}
