//! The files that operators hand each other in a restart, and the payloads that it forces.

use std::sync::LazyLock;

use larkspur_chain::PartialBatch;
use larkspur_proof::{
    CertificateKind, Digest, MemberId, Round, Side, TransactionDraft, Via,
    codec::Codec,
    fixtures::Fixture,
    restart::{
        Approval, Attestation, MemberShares, Notice, Presentation, Presentations, RestartPlan,
        Seal, Survivors,
    },
};

use crate::{
    Target,
    formats::canonical,
    parts::partial_batches,
    sample::{SAMPLE, START_MS, committee},
};

static NEXT: LazyLock<Fixture> = LazyLock::new(|| SAMPLE.fixture.successor(4..8, |_| ()));

/// The only plan that has been approved.
static PLAN: LazyLock<RestartPlan> = LazyLock::new(|| {
    let window = (committee().parameters().max_lifetime_ms.into(), 2);
    let Survivors { batches, attestations } = survivors();
    RestartPlan::new(committee(), (NEXT.json().into(), batches), window, START_MS)
        .with_attestations(attestations)
});

static APPROVALS: LazyLock<Vec<Approval>> = LazyLock::new(|| {
    let approve = |member: usize| {
        let mut approval = Approval::of(&PLAN.terms);
        for (side, fixture) in [(Side::Current, &SAMPLE.fixture), (Side::Next, &*NEXT)] {
            let key = &fixture.identities[member];
            approval.sign(side, &fixture.committee, key).expect("it is a member");
        }
        approval
    };
    (0..3).map(approve).collect()
});

static SEALED: LazyLock<(Seal, MemberShares)> = LazyLock::new(|| {
    let [first, second] = [0, 1].map(|nth| SAMPLE.batches[nth].header());
    let seal = Seal { bridge: vec![first.digest()], closing: second.clone() };
    let share = |it| SAMPLE.fixture.certifiers[0].share(&CertificateKind::Final.message(&it));
    let signer = (MemberId(0), &SAMPLE.fixture.identities[0]);
    let shares = MemberShares::new(&seal, signer, seal.digests().map(share).collect(), true);
    (seal, shares)
});

fn survivors() -> Survivors {
    let batches = partial_batches()[2..3].iter().map(|it| it.to_bytes().into()).collect();
    let signed = vec![SAMPLE.batches[2].header().digest()];
    Survivors {
        batches,
        attestations: vec![Attestation::new(signed, &SAMPLE.fixture.identities[0])],
    }
}

fn all_decode(batches: &[bytes::Bytes]) -> bool {
    batches.iter().all(|it| canonical::<PartialBatch>(it).is_some())
}

pub const SURVIVORS: Target = Target {
    name: "restart_survivors",
    seeds: || {
        vec![
            survivors().to_bytes(),
            Survivors { attestations: Vec::new(), ..survivors() }.to_bytes(),
        ]
    },
    run: |input| canonical::<Survivors>(input).is_some_and(|it| all_decode(&it.batches)),
};

pub const RESTART_PLAN: Target = Target {
    name: "restart_plan",
    seeds: || vec![PLAN.to_bytes()],
    run: |input| {
        let Some(plan) = canonical::<RestartPlan>(input) else { return false };
        let is_approved = plan.notice(committee(), &APPROVALS).is_ok();
        assert!(!is_approved || plan == *PLAN, "a forged plan");
        all_decode(&plan.survivors) && is_approved
    },
};

pub const APPROVAL: Target = Target {
    name: "restart_approval",
    seeds: || vec![APPROVALS[0].to_bytes()],
    run: |input| {
        let Some(approval) = canonical::<Approval>(input) else { return false };
        let all = [std::slice::from_ref(&approval), &APPROVALS[1..]].concat();
        let is_good = PLAN.notice(committee(), &all).is_ok();
        assert!(!is_good || approval.plan == PLAN.terms.digest(), "a forged approval");
        is_good
    },
};

pub const NOTICE: Target = Target {
    name: "restart_notice",
    seeds: || vec![PLAN.notice(committee(), &APPROVALS).expect("it is approved").to_bytes()],
    run: |input| {
        let good = canonical::<Notice>(input).filter(|it| it.verify(committee(), START_MS).is_ok());
        good.inspect(|notice| assert_eq!(notice.terms, PLAN.terms, "a forged notice")).is_some()
    },
};

pub const SEAL: Target = Target {
    name: "restart_seal",
    seeds: || vec![SEALED.0.to_bytes()],
    run: |input| {
        let Some(seal) = canonical::<Seal>(input) else { return false };
        _ = seal.is_ruled_out_by(&SAMPLE.inboxes[1].round.header);
        SEALED.1.verify(committee(), &seal).is_ok()
    },
};

pub const SHARES: Target = Target {
    name: "restart_shares",
    seeds: || vec![SEALED.1.to_bytes()],
    run: |input| {
        let (seal, signed) = &*SEALED;
        let good =
            canonical::<MemberShares>(input).filter(|it| it.verify(committee(), seal).is_ok());
        let Some(shares) = good else { return false };
        assert_eq!((shares.member, shares.has_lost), (signed.member, true), "a forged declaration");
        assert!(MemberShares::certificates(committee(), seal, &[shares]).is_none(), "one is few");
        true
    },
};

/// The payload of a forced transaction.
pub const PRESENTATION: Target = Target {
    name: "restart_presentation",
    seeds: || Presentation::payloads(&Vec::from_iter(SAMPLE.preconfirmations()), 1 << 16).concat(),
    run: |payload| {
        let (network, expiry_ms) = (committee().network(), START_MS);
        let draft = TransactionDraft { network, via: Via::Ledger, expiry_ms, salt: 0, payload };
        let forced = vec![draft.sign(&SAMPLE.fixture.sender)];
        let inbox = SAMPLE.fixture.log().round(Round(1), START_MS, Digest::ZERO, forced);
        let presented = Presentations::default().read(&inbox);
        let verified = presented.iter().flat_map(|it| &it.0).filter_map(|held| {
            held.verify(committee()).ok().map(|position| SAMPLE.assert_placed(&held.id, position))
        });
        verified.count() > 0
    },
};
