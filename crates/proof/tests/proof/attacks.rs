//! Each test first shows that a forgery passes a verifier which lacks one defence, and then that
//! ours rejects it for that very reason.

use blst::{BLST_ERROR::BLST_SUCCESS, min_sig as bls};
use larkspur_proof::{
    Committee, CommitteeFile, Digest, Error, Preconfirmation, Transaction, Verifier,
    codec::Codec,
    merkle::{self, node},
};

use crate::{forgeries, support::*};

const BAD_CERTIFICATE: Error = Error::BadSignature("certificate");
const BAD_PLACE: Error = Error::Mismatch("the transaction's place in its batch");

/// Whether the signature adds up under the listed members' keys, with no other check.
fn adds_up(file: &CommitteeFile, signers: &[usize], proof: &Preconfirmation) -> bool {
    let key =
        |&member: &usize| bls::PublicKey::from_bytes(file.members[member].certifying_key.bytes());
    let keys: Vec<_> = signers.iter().map(|member| key(member).unwrap()).collect();
    let signature =
        bls::Signature::from_bytes(proof.certified.certificate().signature.bytes()).unwrap();
    let digest = proof.header().digest();
    let suite = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    signature.fast_aggregate_verify(true, &digest.0, suite, &Vec::from_iter(&keys)) == BLST_SUCCESS
}

/// Why `proof` is rejected. A verifier that already knows the true certificates must agree.
fn rejection(story: &Story, proof: &Preconfirmation) -> Error {
    let committee = &story.fixture.committee;
    let mut warm = Verifier::new(committee.clone());
    story
        .batches
        .iter()
        .for_each(|batch| warm.verify_header(&batch.certified.clone().into()).unwrap());
    assert_eq!(warm.verify(proof), proof.verify(committee));
    proof.verify(committee).unwrap_err()
}

#[test]
fn two_f_signers_are_too_few() {
    for (size, quorum) in [(4, 3), (7, 5), (31, 21)] {
        let (story, all) = (Story::new(size), Vec::from_iter(0..quorum as u8));
        let committee = &story.fixture.committee;
        assert!(forgeries::signed_by(&story, &all).verify(committee).is_ok());
        let forged = forgeries::signed_by(&story, &all[1..]);
        assert!(adds_up(committee.file(), &Vec::from_iter(1..quorum), &forged));
        assert_eq!(
            rejection(&story, &forged),
            Error::TooFewSigners { signers: quorum - 1, quorum }
        );
    }
}

#[test]
fn any_two_quorums_share_an_honest_member_and_the_honest_make_one() {
    for size in (4..=13).chain([31, 99, 100]) {
        let committee = larkspur_proof::fixtures::Fixture::new(size).committee;
        assert!(2 * committee.quorum() - size > committee.max_faulty());
        assert!(committee.quorum() <= size - committee.max_faulty());
    }
}

#[test]
fn a_signer_cannot_count_twice() {
    let story = Story::new(4);
    let forged = forgeries::signed_by(&story, &[0, 0, 1]);
    assert!(adds_up(story.fixture.committee.file(), &[0, 0, 1], &forged));
    assert_eq!(rejection(&story, &forged), Error::TooFewSigners { signers: 2, quorum: 3 });
    let padded = tampered(&forged, |it| it.certificate.signers.0 |= 0b100);
    assert_eq!(rejection(&story, &padded), BAD_CERTIFICATE);
}

#[test]
fn a_signer_cannot_hold_two_seats() {
    let story = Story::new(4);
    let mut file = story.fixture.committee.file().clone();
    file.members[2].certifying_key = file.members[0].certifying_key.clone();
    file.members[2].possession = file.members[0].possession;
    assert!(adds_up(&file, &[0, 1, 2], &forgeries::signed_by(&story, &[0, 0, 1])));
    let shared = Error::Committee("two members share a certifying key".into());
    assert_eq!(Committee::new(file).unwrap_err(), shared);
}

#[test]
fn bits_beyond_the_committee_make_no_quorum() {
    let story = Story::new(4);
    let padded = tampered(&forgeries::signed_by(&story, &[0, 1]), |it| {
        it.certificate.signers.0 |= 1 << 127;
    });
    assert!(adds_up(story.fixture.committee.file(), &[0, 1], &padded));
    assert_eq!(rejection(&story, &padded), BAD_CERTIFICATE);
}

#[test]
fn a_rogue_key_has_no_proof_of_possession() {
    let story = Story::new(4);
    let (file, forged) = forgeries::rogue_key(&story);
    assert!(adds_up(&file, &[0, 1, 3], &forged));
    let unproven = Error::Committee("the proof of possession of member-3 is wrong".into());
    assert_eq!(Committee::new(file).unwrap_err(), unproven);
}

#[test]
fn another_networks_certificate_is_worthless_even_under_the_same_keys() {
    let (story, foreign) = (Story::new(4), forgeries::from_another_network());
    let committee = &story.fixture.committee;
    assert!(adds_up(committee.file(), &[0, 1, 2], &foreign));
    assert!(matches!(rejection(&story, &foreign), Error::WrongNetwork { .. }));
    let relabelled = tampered(&foreign, |it| it.header.network = committee.network());
    assert_eq!(rejection(&story, &relabelled), BAD_CERTIFICATE);
}

#[test]
fn a_position_cannot_be_changed_in_the_path() {
    let story = Story::new(4);
    let moved = forgeries::moved_to_the_front(&story);
    let (leaf, root) = (merkle::entry_leaf(&moved.id), moved.certified.header().entries_root);
    assert!(moved.path.proves(leaf, 1, 2, &root), "it passes if the forger may name the count");
    assert_eq!(rejection(&story, &moved), BAD_PLACE);
    let recounted = tampered(&moved, |it| it.header.count = 2);
    assert_eq!(rejection(&story, &recounted), BAD_CERTIFICATE);
    for entry in [0, 2, 3, 5, 12, u32::MAX] {
        assert_eq!(rejection(&story, &Preconfirmation { entry, ..moved.clone() }), BAD_PLACE);
    }
}

#[test]
fn a_position_cannot_be_changed_in_the_header() {
    let story = Story::new(4);
    let true_one = confirmed(&story.batches[4], 0);
    let moved = tampered(&true_one, |it| it.header.first.offset = 0);
    assert!(moved.verify_entry(&story.fixture.committee).unwrap() < true_one.position());
    assert_eq!(rejection(&story, &moved), BAD_CERTIFICATE);
}

#[test]
fn a_transaction_cannot_be_changed() {
    let story = Story::new(4);
    let committee = &story.fixture.committee;
    let swapped = forgeries::with_another_transaction(&story);
    let other = swapped.transaction.clone().unwrap();
    assert!(other.verify(committee).is_ok());
    assert!(Preconfirmation { transaction: None, ..swapped.clone() }.verify(committee).is_ok());
    assert_eq!(rejection(&story, &swapped), Error::Mismatch("the transaction"));
    assert_eq!(rejection(&story, &Preconfirmation { id: *other.id(), ..swapped }), BAD_PLACE);
}

#[test]
fn a_transactions_signature_is_checked_though_its_id_leaves_it_out() {
    let story = Story::new(4);
    let mut proof = confirmed(&story.batches[0], 0);
    let mut bytes = proof.transaction.unwrap().to_bytes();
    bytes.iter_mut().rev().take(32).for_each(|byte| *byte = 0);
    let forged = Transaction::from_bytes(bytes).unwrap();
    assert_eq!(*forged.id(), proof.id);
    proof.transaction = Some(forged);
    assert_eq!(rejection(&story, &proof), Error::BadSignature("transaction"));
}

#[test]
fn an_inner_node_is_no_leaf() {
    let story = Story::new(4);
    let forged = forgeries::inner_node_as_leaf(&story);
    let (inner, header) = (forged.id.hash(), &forged.certified.header());
    let climb = |hash: Digest, sibling: &Digest| node(&hash, sibling);
    assert_eq!(forged.path.0.iter().fold(inner, climb), header.entries_root);
    assert_eq!(rejection(&story, &forged), BAD_PLACE);

    // Either defence is enough alone: the leaf's tag, or the depth that the signed count fixes.
    let root = &header.entries_root;
    assert!(forged.path.proves(inner, 0, 3, root));
    assert!(!forged.path.proves(merkle::entry_leaf(&forged.id), 0, 3, root));
    assert!(!forged.path.proves(inner, 0, header.count.into(), root));
}

#[test]
fn a_void_slot_is_no_position() {
    let story = Story::new(4);
    let forged = forgeries::void_slot_as_entry(&story);
    let root = &forged.certified.header().entries_root;
    assert!(forged.path.proves(merkle::void_leaf(&forged.id), 1, 3, root));
    assert_eq!(rejection(&story, &forged), BAD_PLACE);
}

#[test]
fn a_voucher_covers_only_its_own_history() {
    let story = Story::new(4);
    let true_one = confirmed(&vouched(&story.batches, 0, 4), 0);
    assert!(true_one.verify(&story.fixture.committee).is_ok());
    let rival = forgeries::signed_by(&story, &[0]);
    let certified = tampered(&true_one, |it| it.header = rival.header().clone()).certified;
    let forged = Preconfirmation { certified, ..rival };
    assert!(forged.verify_entry(&story.fixture.committee).is_ok());
    assert_eq!(rejection(&story, &forged), Error::Mismatch("the header's place in history"));
}

/// Evidence names members by number, and people read the names beside the numbers.
#[test]
fn a_committee_file_with_other_names_has_another_fingerprint() {
    let committee = larkspur_proof::fixtures::Fixture::new(4).committee;
    let named = |names: [&str; 4]| {
        let mut file = committee.file().clone();
        file.members.iter_mut().zip(names).for_each(|(member, name)| member.name = name.into());
        larkspur_proof::Committee::new(file).map(|committee| committee.fingerprint())
    };
    let agreed = named(["alder", "birch", "cedar", "elm"]).unwrap();
    assert_ne!(named(["birch", "alder", "cedar", "elm"]).unwrap(), agreed);
    assert_ne!(named(["alderb", "irch", "cedar", "elm"]).unwrap(), agreed);
    assert!(named(["alder", "birch", "cedar", "alder"]).is_err());
}
