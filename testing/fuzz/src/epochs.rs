//! Plans and closing proofs, and the committee files that they hold.

use std::sync::LazyLock;

use larkspur_proof::{
    ClosingProof, CommitteeFile, Committees, Plan, codec::Codec, fixtures::Fixture,
};

use crate::{
    Target,
    sample::{SAMPLE, START_MS, committee},
};

/// The committees of epochs 2 and 3. Nobody listens at their URLs, which cannot be dialled.
static SUCCESSORS: LazyLock<[Fixture; 2]> = LazyLock::new(|| {
    let nowhere = |file: &mut CommitteeFile| {
        file.ledger.url.clear();
        file.members.iter_mut().for_each(|member| member.url.clear());
    };
    let second = SAMPLE.fixture.successor(2..7, nowhere);
    let third = second.successor(7..11, nowhere);
    [second, third]
});

/// The only closing proofs that have been signed.
pub static PROOFS: LazyLock<Vec<ClosingProof>> = LazyLock::new(|| {
    let mut log = SAMPLE.fixture.log();
    let batches = (START_MS..).zip(&*SUCCESSORS).map(|(at_ms, next)| log.close(at_ms, next));
    batches.filter_map(|batch| ClosingProof::of(&batch)).collect()
});

pub fn assert_true(known: &Committees) {
    assert!(known.rivals().is_none(), "a forged rival");
    for (learnt, successor) in known.all()[1..].iter().zip(SUCCESSORS.iter().cycle()) {
        assert_eq!(learnt.file(), successor.committee.file(), "a forged committee");
    }
}

pub const CLOSING_PROOFS: Target = Target {
    name: "closing_proofs",
    seeds: || vec![PROOFS[0].to_bytes(), PROOFS.iter().flat_map(Codec::to_bytes).collect()],
    run: |input| {
        let Ok(proofs) = ClosingProof::all_from_bytes(input.to_vec()) else { return false };
        let again: Vec<_> = proofs.iter().flat_map(Codec::to_bytes).collect();
        assert_eq!(again, input, "a second encoding");
        let mut known = Committees::from(committee().clone());
        let learnt = known.learn_file(input.to_vec());
        assert_true(&known);
        learnt.is_ok() && !proofs.is_empty()
    },
};

/// What lies behind a closing proof's certificate, where a fuzzer without keys cannot get.
pub const SUCCESSOR: Target = Target {
    name: "successor",
    seeds: || vec![SUCCESSORS[0].json().into_bytes()],
    run: |input| {
        let Ok(next) = committee().successor(input) else { return false };
        let (old, new) = (committee().file(), next.file());
        assert_eq!((new.network, &new.ledger.id, new.epoch), (old.network, &old.ledger.id, 2));
        // Whatever the old committee could sequence, the new one can.
        assert!(SAMPLE.transactions.iter().all(|it| it.verify(&next).is_ok()));
        assert!(new.parameters.max_lifetime_ms >= old.parameters.max_lifetime_ms);
        assert!(new.parameters.max_segment_length >= old.parameters.max_segment_length);
        true
    },
};

/// The only plan that has been signed.
static SIGNED: LazyLock<Plan> = LazyLock::new(|| SAMPLE.fixture.plan(&SUCCESSORS[0], START_MS));

pub const PLAN: Target = Target {
    name: "plan",
    seeds: || vec![SIGNED.to_bytes()],
    run: |input| {
        let Ok(plan) = Plan::from_bytes(input.to_vec()) else { return false };
        assert_eq!(plan.to_bytes(), input, "a second encoding");
        let is_valid = plan.verify(committee(), START_MS).is_ok();
        assert!(!is_valid || plan.digest() == SIGNED.digest(), "a forged plan");
        is_valid
    },
};
