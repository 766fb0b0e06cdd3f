//! Every value has one encoding, and no bit of a proof can change without notice.

use std::fmt::Debug;

use larkspur_proof::{
    Batch, Error, Evidence, Header, Inbox, Preconfirmation, Transaction, Verifier, codec::Codec,
    fixtures::Fixture,
};

use crate::{forgeries, support::*};

/// `bytes` with one bit flipped, for each of its bytes in turn.
fn flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).map(|at| {
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 1 << (at % 8);
        flipped
    })
}

fn assert_canonical<T: Codec + PartialEq + Debug>(value: &T) {
    let bytes = value.to_bytes();
    assert_eq!(T::from_bytes(bytes.clone()).as_ref(), Ok(value));
    assert_eq!(T::from_bytes([&bytes[..], &[0]].concat()), Err(Error::Malformed("trailing bytes")));
    (0..bytes.len()).for_each(|len| assert!(T::from_bytes(bytes[..len].to_vec()).is_err()));
    for flipped in flips(&bytes) {
        if let Ok(other) = T::from_bytes(flipped.clone()) {
            assert_eq!(other.to_bytes(), flipped, "two encodings of one value");
        }
    }
}

#[test]
fn every_format_has_one_encoding() {
    let story = Story::new(4);
    let proof = confirmed(&vouched(&story.batches, 0, 4), 2);
    assert_canonical::<Transaction>(proof.transaction.as_ref().unwrap());
    assert_canonical::<Preconfirmation>(&proof);
    assert_eq!(proof.header().to_bytes().len(), Header::BYTES);
    story.batches.iter().for_each(assert_canonical::<Batch>);
    story.rounds.iter().for_each(assert_canonical::<Inbox>);
    let (_, opened, _) =
        crate::early::trials().into_iter().find(|it| it.1.opening.is_some()).unwrap();
    assert_canonical(&opened);
    let second = forgeries::signed_by(&story, &[1, 2, 3]).certified.into();
    assert_canonical(&Evidence::new(proof.into(), second));
}

#[test]
fn every_byte_of_a_preconfirmation_matters() {
    let story = Story::new(4);
    let mut verifier = Verifier::new(story.fixture.committee.clone());
    let (plain, later) = (&story.batches[4], &vouched(&story.batches, 0, 4));
    let hasty = early(&story.fixture, &confirmed(plain, 2));
    for (batch, proof) in
        [(plain, confirmed(plain, 2)), (later, confirmed(later, 2)), (plain, hasty)]
    {
        assert_eq!(verifier.verify(&proof), Ok(batch.header().first.plus(2)));
        for flipped in flips(&proof.to_bytes()) {
            let verified = Preconfirmation::from_bytes(flipped).and_then(|it| verifier.verify(&it));
            assert!(verified.is_err());
        }
    }
}

#[test]
fn every_byte_of_a_batch_matters() {
    let story = Story::new(4);
    let mut verifier = Verifier::new(story.fixture.committee.clone());
    for flipped in flips(&story.batches[3].to_bytes()) {
        let batch = Batch::from_bytes(flipped);
        assert!(batch.and_then(|batch| verifier.verify_header(&batch.certified.into())).is_err());
    }
}

#[test]
fn a_preconfirmation_from_a_batch_of_8192_fits_in_a_kibibyte() {
    let fixture = Fixture::new(31);
    let batch = fixture.log().append(NOW_MS, transactions(&fixture, 0..8192));
    let sizes = (0..8192).map(|entry| batch.preconfirmation(entry).unwrap().to_bytes().len());
    let largest = sizes.max().unwrap();
    assert!(largest <= 1024);
    assert_eq!(largest, 441 + 32 * 13, "the size that the specification states");
}

#[test]
fn a_preconfirmation_from_the_largest_batch_fits_in_a_kibibyte() {
    let fixture = Fixture::new(4);
    let filler = fixture.transaction(0, EXPIRY_MS);
    let batch = fixture.log().append(NOW_MS, vec![filler; Header::MAX_SLOTS as usize]);
    // No path is longer than the first leaf's.
    let last = batch.preconfirmation(0).unwrap();
    for proof in [early(&fixture, &last), last] {
        assert_eq!(proof.verify(&fixture.committee), Ok(batch.header().first));
        assert_eq!(proof.to_bytes().len(), 1017, "the size that the specification states");
    }
}

#[test]
fn a_position_is_written_with_a_colon_and_also_read_with_a_full_stop() {
    for text in ["14:9902", "14.9902"] {
        assert_eq!(text.parse::<larkspur_proof::Position>().unwrap().to_string(), "14:9902");
    }
}
