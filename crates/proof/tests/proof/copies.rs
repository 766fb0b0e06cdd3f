//! The committee file's key `copies`.

use larkspur_proof::{Committee, Plan, fixtures::Fixture};

#[test]
fn without_the_key_a_quorum_holds_each_payload() {
    let committee = Fixture::new(31).committee;
    assert_eq!((committee.copies(), committee.has_fewer_copies()), (21, false));
    assert!(!serde_json::to_string(committee.file()).unwrap().contains("copies"));
}

#[test]
fn the_key_is_read_back_and_the_fingerprint_covers_it() {
    let usual = Fixture::new(7);
    let [four, five] =
        [4, 5].map(|it| Committee::from_json(&usual.with_copies(it).json()).unwrap());
    assert_eq!((four.copies(), four.has_fewer_copies()), (4, true));
    assert_eq!((five.copies(), five.has_fewer_copies()), (5, false));
    let mut without = five.file().clone();
    without.copies = None;
    assert_ne!(four.fingerprint(), five.fingerprint());
    assert_ne!(Committee::new(without).unwrap().fingerprint(), five.fingerprint());
}

#[test]
fn a_verifier_takes_a_value_out_of_range_and_a_plan_does_not() {
    let old = Fixture::new(7);
    for copies in [0, 3, 6, u32::MAX] {
        let next = old.successor(0..7, |file| file.set_copies(copies));
        assert_eq!(old.committee.successor(next.json().as_bytes()).unwrap().copies(), 5);
        let message = Plan::new(&old.committee, next.json().into(), 0).unwrap_err().to_string();
        let expected = format!("copies is {copies}, and with 7 members it must be from 4 to 5");
        assert!(message.contains(&expected), "{message}");
    }
}
