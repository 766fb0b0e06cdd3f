//! Whatever a Byzantine quorum signs is refused offline, settles, or leads to evidence in time.
//! `docs/spec/formats.md` proves this in "When a false pre-confirmation is exposed".

use larkspur_proof::{
    Batch, CertifiedHeader, Digest, Entries, Error, Evidence, Header, Height, MemberSet,
    Preconfirmation, Round, Verdict,
    fixtures::{Fixture, Log},
};
use proptest::prelude::*;

use crate::{
    evidence::{honest_logs, steps},
    support::*,
};

/// Honest chains are signed by members 0 to 2, so only members 1 and 2 sign on both sides.
const FORGERS: [u8; 3] = [1, 2, 3];

fn forge(log: &Log, fixture: &Fixture, time_ms: u64, edit: impl FnOnce(&mut Header)) -> Batch {
    let mut fork = log.clone();
    fork.signers = FORGERS.into();
    let payment = fixture.transaction(u64::MAX, EXPIRY_MS);
    fork.append_with(time_ms, Entries::new(vec![payment], Vec::new()), edit)
}

/// What the holder does with the round that settles `chain`: it asks for one header, and only if
/// the round alone says that the pre-confirmation is decided.
fn judge(fixture: &Fixture, held: &Preconfirmation, chain: &[(Batch, Log)]) -> Option<Verdict> {
    let (round, header) =
        (next_round(&chain.last()?.1, vec![]).round.header, &held.certified.header());
    (round.settled_height >= header.height || round.rules_out(header)).then(|| {
        let (settled, _) = &chain[header.height.min(round.settled_height).0 as usize - 1];
        let (first, second) = (held.clone().into(), settled.certified.clone().into());
        Evidence::new(first, second).verify(&fixture.committee).expect("it is evidence")
    })
}

#[test]
fn a_header_from_the_far_future_is_refused() {
    let fixture = Fixture::new(4);
    let verify = |time_ms, edit: fn(&mut Header)| {
        confirmed(&forge(&fixture.log(), &fixture, time_ms, edit), 0).verify(&fixture.committee)
    };
    let far = |header: &mut Header| {
        (header.height, header.first_index) = (Height(1 << 62), 1 << 62);
        header.first.round = Round(1 << 40);
    };
    assert!(matches!(verify(u64::MAX, far), Err(Error::OutsideLifetime { .. })));
    assert!(matches!(verify(NOW_MS, far), Err(Error::Malformed(_))));
}

#[test]
fn a_forced_slot_may_be_dated_five_minutes_ahead_and_no_more() {
    let fixture = Fixture::new(4);
    let verify = |ahead_ms: u64| {
        let forced = |header: &mut Header| (header.first.round, header.forced) = (Round(1), 1);
        let batch = forge(&fixture.log(), &fixture, NOW_MS + ahead_ms, forced);
        confirmed(&batch, 0).verify_at(&fixture.committee, NOW_MS).map(drop)
    };
    assert_eq!(verify(300_000), Ok(()));
    assert_eq!(verify(300_001), Err(Error::FutureTime { ahead_ms: 300_001 }));
}

/// Mostly nothing or little, so that most forgeries verify, and otherwise of any magnitude.
fn jump() -> impl Strategy<Value = u64> {
    let any_magnitude = (any::<u64>(), 0..64_u32).prop_map(|(bits, shift)| bits >> shift);
    prop_oneof![4 => Just(0), 3 => 0..4_u64, 2 => any_magnitude]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 512, max_global_rejects: 8_192, ..Default::default() })]

    #[test]
    fn every_false_preconfirmation_that_verifies_is_exposed_in_time(
        steps in steps(),
        fork: prop::sample::Index,
        [time_ms, heights, rounds, offsets, slots] in [jump(), jump(), jump(), jump(), jump()],
        is_forced: bool,
    ) {
        let fixture = Fixture::new(4);
        let mut chain = honest_logs(&fixture, &steps);
        let base = &fork.get(&chain).1;
        let time_ms = base.last.log_time_ms.saturating_add(time_ms).saturating_add(1);
        let forged = forge(base, &fixture, time_ms, |it| {
            it.height = it.height.plus(heights).plus(rounds).plus(offsets);
            it.first = it.first.plus(offsets.try_into().unwrap_or(u32::MAX));
            it.first.round = it.first.round.plus(rounds);
            it.first_index = it.first_index.saturating_add(offsets).saturating_add(slots);
            if is_forced {
                (it.first.round, it.first.offset, it.forced) = (it.first.round.next(), 0, 1);
                it.inbox = Digest([9; 32]);
            }
        });
        let held = confirmed(&forged, 0);
        prop_assume!(held.verify_at(&fixture.committee, NOW_MS).is_ok());

        // The true log stands still for as long as the bound allows, and then settles one batch.
        let mut log = chain.last().unwrap().1.clone();
        chain.push((log.append(NOW_MS + CertifiedHeader::MAX_CLOCK_ERROR_MS, vec![]), log));
        for settled in 1..=chain.len() {
            let is_due = chain[settled - 1].0.header().log_time_ms >= time_ms;
            match judge(&fixture, &held, &chain[..settled]) {
                Some(verdict) => prop_assert_eq!(verdict.culprits, MemberSet(0b0110)),
                None => prop_assert!(!is_due && settled < chain.len(), "no evidence in time"),
            }
        }
    }

    #[test]
    fn nothing_on_an_honest_chain_is_refused_or_ruled_out(steps in steps()) {
        let fixture = Fixture::new(4);
        let chain = honest_logs(&fixture, &steps);
        for (batch, _) in &chain {
            prop_assert_eq!(batch.header().check(&fixture.committee), Ok(()));
            for (entry, _) in batch.entries.live() {
                prop_assert!(confirmed(batch, entry).verify_entry(&fixture.committee).is_ok());
            }
            for log in chain.iter().map(|(_, log)| log).chain([&fixture.log()]) {
                prop_assert!(!next_round(log, vec![]).round.header.rules_out(batch.header()));
            }
        }
    }
}
