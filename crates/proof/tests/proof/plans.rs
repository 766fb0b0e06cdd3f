//! Plans: each way of being malformed, expired, replayed or short has its own error.

use larkspur_proof::{
    MemberId, NetworkId, Parameters, Plan, PlanError, Side, codec::Codec, fixtures::Fixture,
};

const EXPIRY_MS: u64 = 60_000;

/// Members 0 to 3 hand over to members 2 to 8, and all have signed.
fn change() -> (Fixture, Fixture, Plan) {
    let old = Fixture::new(4);
    let new = old.successor(2..9, |_| ());
    let plan = old.plan(&new, EXPIRY_MS);
    (old, new, plan)
}

#[test]
fn two_quorums_authorise_a_change_until_its_expiry() {
    let (old, new, mut plan) = change();
    plan.approvals.truncate(3);
    plan.acceptances.truncate(5);
    let read = Plan::from_bytes(plan.to_bytes()).unwrap();
    let next = read.verify(&old.committee, EXPIRY_MS).unwrap();
    assert_eq!(next.fingerprint(), new.committee.fingerprint());
    let late = read.verify(&old.committee, EXPIRY_MS + 1).unwrap_err();
    assert_eq!(late.to_string(), "the plan expired 1 s ago");
}

#[test]
fn each_flaw_has_its_own_message() {
    const CHANGED: &str =
        "the signature of member-0, of the current committee, is not for this plan";
    type Edit = fn(&mut Plan);
    let table: [(Edit, &str); 9] = [
        (
            |it| it.approvals.truncate(2),
            "2 members of the current committee have signed the plan, and it needs 3; these have not: member-2, member-3",
        ),
        (|it| it.acceptances.truncate(4), "4 members of the next committee have signed"),
        (|it| it.approvals[1] = it.approvals[0], "current committee are not those of distinct"),
        (|it| it.acceptances[6].member = MemberId(255), "next committee are not those of distinct"),
        (|it| it.expiry_ms += 1, CHANGED),
        (|it| it.next_file = [&it.next_file[..], b" "].concat().into(), CHANGED),
        (|it| it.acceptances[0].nonce += 1, "the signature of member-2, of the next committee"),
        (|it| it.epoch = 2, "closes epoch 2, which has not begun: the current epoch is 1"),
        (|it| it.current.0[0] ^= 1, "the plan is for the committee with fingerprint"),
    ];
    let (old, _, signed) = change();
    for (edit, expected) in table {
        let mut plan = signed.clone();
        edit(&mut plan);
        let message = plan.verify(&old.committee, 0).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_plan_cannot_be_replayed_in_a_later_epoch_or_on_another_network() {
    let (_, new, plan) = change();
    let replayed = plan.verify(&new.committee, 0).unwrap_err().to_string();
    assert_eq!(
        replayed,
        "the plan closes epoch 1, which has closed already: the current epoch is 2"
    );
    let other = Fixture::with(4, NetworkId(*b"another1"), Parameters::default());
    assert!(matches!(plan.verify(&other.committee, 0), Err(PlanError::WrongCommittee { .. })));
}

#[test]
fn an_approval_does_not_count_as_an_acceptance() {
    let old = Fixture::new(4);
    let mut plan = old.plan(&old.successor(0..4, |_| ()), EXPIRY_MS);
    plan.acceptances = plan.approvals.clone();
    let error = plan.verify(&old.committee, 0).unwrap_err();
    assert_eq!(error, PlanError::BadSignature { side: Side::Next, name: "member-0".into() });
}

#[test]
fn nobody_signs_for_another_seat_or_for_a_file_that_cannot_come_next() {
    let (old, new, mut plan) = change();
    let (leaver, joiner) = (&old.identities[0], &new.identities[6]);
    assert_eq!(plan.approve(&old.committee, joiner), Err(PlanError::NotAMember(Side::Current)));
    assert_eq!(plan.accept(&old.committee, leaver, 0), Err(PlanError::NotAMember(Side::Next)));
    plan.next_file = old.successor(0..4, |it| it.parameters.max_lifetime_ms -= 1).json().into();
    let refused = plan.approve(&old.committee, leaver).unwrap_err();
    assert!(refused.to_string().ends_with("max_lifetime_ms may not fall"), "{refused}");
    assert_eq!(Plan::new(&old.committee, plan.next_file, 0), Err(refused));
}

#[test]
fn copies_that_were_signed_apart_merge_unless_they_differ() {
    let (_, _, whole) = change();
    let (mut first, mut second) = (whole.clone(), whole.clone());
    second.approvals = first.approvals.drain(..2).collect();
    first.acceptances.truncate(1);
    first.merge(&second).unwrap();
    assert_eq!(first, whole);
    second.expiry_ms += 1;
    assert_eq!(first.merge(&second), Err(PlanError::Different));
}
