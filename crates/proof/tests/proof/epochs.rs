//! What the vectors of epochs cannot show: a verifier's state, and chains of any shape.

use larkspur_proof::{
    Batch, ClosingProof, Committees, Digest, Entries, Error, Verifier, codec::Codec,
    fixtures::Fixture,
};
use proptest::prelude::*;

use crate::support::*;

#[test]
fn a_remembered_certificate_is_refused_once_a_closing_proof_rules_it_out() {
    let first = Fixture::new(4);
    let mut log = first.log();
    let honest = confirmed(&log.append(NOW_MS, transactions(&first, 0..1)), 0);
    let forged = confirmed(&log.clone().append(NOW_MS + 9, transactions(&first, 1..2)), 0);
    let closing = ClosingProof::of(&log.close(NOW_MS + 1, &first.successor(4..8, |_| ()))).unwrap();

    let mut verifier = Verifier::new(first.committee.clone());
    assert!(verifier.verify(&honest).is_ok() && verifier.verify(&forged).is_ok());
    assert_eq!(verifier.learn(&closing), Ok(true));
    assert!(verifier.verify(&honest).is_ok());
    assert_eq!(verifier.verify(&forged), Err(Error::OutsideEpoch { epoch: 1 }));
    assert_eq!(verifier.recall(&forged.certified), None);
}

#[test]
fn rival_closing_proofs_stop_a_verifier_and_name_who_signed_both() {
    let first = Fixture::new(4);
    let mut log = first.log();
    let honest = confirmed(&log.append(NOW_MS, transactions(&first, 0..1)), 0);
    let close = |signers: [u8; 3], members| {
        let mut log = log.clone();
        log.signers = signers.into();
        ClosingProof::of(&log.close(NOW_MS + 1, &first.successor(members, |_| ()))).unwrap()
    };
    let mut verifier = Verifier::new(first.committee.clone());
    verifier.verify(&honest).unwrap();
    verifier.learn(&close([0, 1, 2], 4..8)).unwrap();

    let stopped = Error::RivalClosing { epoch: 1 };
    assert_eq!(verifier.learn(&close([1, 2, 3], 8..12)), Err(stopped.clone()));
    assert_eq!(verifier.verify(&honest), Err(stopped));
    let verdict = verifier.committees().rivals().unwrap().verify(&first.committee).unwrap();
    assert_eq!(Vec::from_iter(verdict.culprits.iter().map(|member| member.0)), [1, 2]);
}

#[test]
fn a_hundred_members_can_take_over_behind_the_largest_state() {
    let first = Fixture::new(4);
    let mut log = first.log();
    log.checkpoint = vec![0; Batch::MAX_CHECKPOINT_BYTES].into();
    let batch = Batch::from_bytes(log.close(NOW_MS, &first.successor(0..100, |_| ())).to_bytes());
    let mut committees = Committees::from(first.committee);
    assert_eq!(committees.learn(&ClosingProof::of(&batch.unwrap()).unwrap()), Ok(true));
    assert_eq!(committees.newest().size(), 100);
}

proptest! {
    #[test]
    fn every_header_may_lead_to_all_later_ones_wherever_epochs_close(
        closes in prop::collection::vec(any::<bool>(), 2..10),
    ) {
        let mut log = Fixture::new(4).log();
        let headers = Vec::from_iter((NOW_MS..).zip(closes).map(|(log_time_ms, closes)| {
            let (empty, next) = (Entries::new(Vec::new(), Vec::new()), Digest([closes.into(); 32]));
            log.append_with(log_time_ms, empty, |it| it.next = next).header().clone()
        }));
        for (at, earlier) in headers.iter().enumerate() {
            prop_assert!(headers[at + 1..].iter().all(|later| earlier.may_lead_to(later)));
        }
    }
}

/// A repeat may be in any of them, and checking one again takes a millisecond.
#[test]
fn a_verifier_remembers_the_certificates_of_a_minute() {
    let fixture = Fixture::new(4);
    let (mut log, mut verifier) = (fixture.log(), Verifier::new(fixture.committee.clone()));
    let adopt =
        |nth: u64| verifier.adopt(log.append(NOW_MS + 32 * nth, Vec::new()).certified.into());
    let adopted = Vec::from_iter((0..60_000 / 32).map(adopt).map(Result::unwrap));
    assert_eq!(adopted.iter().filter(|it| verifier.recall(it).is_none()).count(), 0);
}
