//! Evidence names the guilty, and nothing that an honest chain holds is ever evidence.

use larkspur_proof::{
    Batch, Claim, Conflict, Digest, Entries, Error, Evidence, Header, Height, MemberSet,
    Parameters, Position, Round, Verdict,
    fixtures::{Fixture, Log},
};
use proptest::prelude::*;

use crate::{forgeries, support::*};

fn header(batch: &Batch) -> Claim {
    batch.certified.clone().into()
}

fn entry(batch: &Batch, entry: u32) -> Claim {
    confirmed(batch, entry).into()
}

/// A story's chain is signed by members 0 to 4 of 7, and its forks by members 2 to 6.
fn conflict(story: &Story, first: Claim, second: Claim) -> Result<Conflict, Error> {
    let reversed = Evidence::new(second.clone(), first.clone());
    let verdict = Evidence::new(first, second).verify(&story.fixture.committee);
    assert_eq!(reversed.verify(&story.fixture.committee).is_ok(), verdict.is_ok());
    verdict.map(|Verdict { conflict, culprits }| {
        assert_eq!(culprits, MemberSet(0b0011100), "exactly the f+1 who signed both");
        conflict
    })
}

#[test]
fn one_position_with_two_transactions() {
    let story = Story::new(7);
    let rival = story.forks[2].clone().append(NOW_MS + 40, transactions(&story.fixture, 100..101));
    let ids = [&story.batches[2], &rival].map(|batch| confirmed(batch, 0).id);
    let position = Position { round: Round(0), offset: 5 };
    let found = conflict(&story, entry(&story.batches[2], 0), entry(&rival, 0));
    assert_eq!(found, Ok(Conflict::TwoTransactions { position, ids }));
}

#[test]
fn one_transaction_at_two_positions_of_one_chain() {
    let story = Story::new(7);
    let again = story.forks[6].clone().append(NOW_MS + 120, transactions(&story.fixture, 3..4));
    let (first, second) = (confirmed(&story.batches[0], 3), confirmed(&again, 0));
    let (id, positions) = (first.id, [first.position(), second.position()]);
    let found = conflict(&story, first.into(), second.into());
    assert_eq!(found, Ok(Conflict::TwoPositions { id, positions }));
    assert_eq!(conflict(&story, header(&story.batches[0]), header(&again)), Err(Error::NoConflict));
}

#[test]
fn one_transaction_twice_in_a_batch_names_all_its_signers() {
    let fixture = Fixture::new(7);
    let batch = fixture.log().append(NOW_MS, vec![fixture.transaction(0, EXPIRY_MS); 2]);
    let evidence = Evidence::new(entry(&batch, 0), entry(&batch, 1));
    assert_eq!(evidence.verify(&fixture.committee).unwrap().culprits, MemberSet(0b11111));
}

#[test]
fn a_fork_at_different_heights_shows_through_a_history_path() {
    let story = Story::new(7);
    let mut fork = story.forks[0].clone();
    let mut append =
        |at_ms, salts| fork.append(NOW_MS + at_ms, transactions(&story.fixture, salts));
    let rival = [append(1, 100..105), append(2, 0..0), append(3, 105..106)];
    let ours = || header(&story.batches[0]);
    assert_eq!(conflict(&story, ours(), header(&rival[2])), Err(Error::NoConflict));
    let two_headers = Ok(Conflict::TwoHeaders { height: Height(1) });
    assert_eq!(conflict(&story, ours(), header(&vouched(&rival, 0, 2))), two_headers);
    assert_eq!(conflict(&story, ours(), header(&rival[0])), two_headers);
    let broken = Ok(Conflict::BrokenChain { earlier: Height(1), later: Height(2) });
    assert_eq!(conflict(&story, ours(), header(&rival[1])), broken);
}

#[test]
fn vouchers_answer_for_their_own_headers() {
    let story = Story::new(7);
    let rival = story.forks[2].clone().append(NOW_MS + 41, Vec::new());
    let rivals = [&story.batches[..2], &[rival]].concat();
    let [ours, theirs] = [&story.batches, &rivals].map(|chain| header(&vouched(chain, 0, 2)));
    assert_eq!(ours.certified.header(), theirs.certified.header());
    assert_eq!(conflict(&story, ours, theirs), Ok(Conflict::TwoHeaders { height: Height(3) }));
}

/// The first position's certificate is a voucher, and a lifetime of under 256 s leaves no look-back (A6).
#[test]
#[should_panic(expected = "the evidence names nobody")]
fn known_issue_a_conflict_beyond_the_look_back_names_nobody() {
    let culprits = |max_lifetime_ms| {
        let parameters = Parameters { max_lifetime_ms, ..Parameters::default() };
        let fixture = Fixture::with(4, Fixture::new(4).committee.network(), parameters);
        let mut log = fixture.log();
        let chain = [0, 1].map(|nth| log.append(NOW_MS + nth, transactions(&fixture, 0..1)));
        let evidence = Evidence::new(entry(&vouched(&chain, 0, 1), 0), entry(&chain[1], 0));
        evidence.verify(&fixture.committee).unwrap().culprits
    };
    assert_eq!(culprits(256_000).len(), 3);
    assert!(!culprits(255_000).is_empty(), "the evidence names nobody");
}

type Spoil = fn(&mut Header);

/// Ways to spoil height 6, put in segment 1 at offset 9, so that it cannot come after height 4.
/// Each leaves a header that is valid alone, and breaks one condition only.
pub const SPOILERS: [(&str, Spoil); 11] = [
    ("log time rises too little", |it| it.log_time_ms = NOW_MS + 61),
    ("the round falls", |it| {
        (it.first, it.inbox) = (Position { round: Round(0), offset: 15 }, Digest::ZERO);
    }),
    ("more rounds than batches", |it| it.first = "4:0".parse().unwrap()),
    ("an offset with no batch to fill it", |it| it.first = "3:1".parse().unwrap()),
    ("an offset above the slots between", |it| it.first = "2:7".parse().unwrap()),
    ("positions overlap", |it| (it.first.offset, it.first_index) = (2, 9)),
    ("the index falls", |it| (it.first, it.first_index) = ("2:0".parse().unwrap(), 8)),
    ("more slots between than a batch holds", |it| {
        (it.first, it.first_index) = ("2:0".parse().unwrap(), 10 + u64::from(Header::MAX_SLOTS));
    }),
    ("one round has two inboxes", |it| it.inbox = Digest([1; 32])),
    ("positions run ahead of the index", |it| it.first.offset += 1),
    ("the index runs ahead of positions", |it| it.first_index += 1),
];

pub fn spoiled(story: &Story, spoil: Spoil) -> Batch {
    story.forks[5].clone().append_with(NOW_MS + 100, Entries::new(Vec::new(), Vec::new()), spoil)
}

#[test]
fn distant_headers_that_fit_on_no_chain() {
    let story = Story::new(7);
    let against =
        |spoil| conflict(&story, header(&story.batches[3]), header(&spoiled(&story, spoil)));
    assert_eq!(against(|_| ()), Err(Error::NoConflict));
    for (name, spoil) in SPOILERS {
        let broken = Conflict::BrokenChain { earlier: Height(4), later: Height(6) };
        assert_eq!(against(spoil), Ok(broken), "{name}");
    }
}

#[test]
fn nobody_is_framed_by_a_claim_that_does_not_verify() {
    let story = Story::new(4);
    let padded =
        tampered(&forgeries::signed_by(&story, &[3]), |it| it.certificate.signers.0 = 0b1011);
    let (void, moved) =
        (forgeries::void_slot_as_entry(&story), forgeries::moved_to_the_front(&story));
    for (honest, forged) in [(0, padded), (0, void), (4, moved)] {
        let (honest, forged) = (entry(&story.batches[0], honest), Claim::from(forged));
        assert!(honest.conflict_with(&forged).is_some());
        for (first, second) in [(honest.clone(), forged.clone()), (forged, honest)] {
            assert!(Evidence::new(first, second).verify(&story.fixture.committee).is_err());
        }
    }
}

/// One batch of an honest chain.
#[derive(Clone, Debug)]
pub struct Step {
    after_ms: u64,
    /// If the batch absorbs a round: for each forced slot, whether it repeats the first entry ever.
    forced: Option<Vec<bool>>,
    ordinary: u64,
}

pub fn steps() -> impl Strategy<Value = Vec<Step>> {
    let forced = prop::option::of(prop::collection::vec(any::<bool>(), 0..3));
    let step = (1..3_u64, forced, prop_oneof![Just(0), 0..3_u64]);
    let step = step.prop_map(|(after_ms, forced, ordinary)| Step { after_ms, forced, ordinary });
    prop::collection::vec(step, 1..9)
}

fn honest_chain(fixture: &Fixture, steps: &[Step]) -> Vec<Batch> {
    honest_logs(fixture, steps).into_iter().map(|(batch, _)| batch).collect()
}

/// Each batch of an honest chain, with the log that it ends.
pub fn honest_logs(fixture: &Fixture, steps: &[Step]) -> Vec<(Batch, Log)> {
    let (mut log, mut salts) = (fixture.log(), 0..);
    let append = |Step { after_ms, forced, ordinary }: &Step| {
        let (mut slots, mut voids) = (Vec::new(), Vec::new());
        for (slot, &repeats) in (0..).zip(forced.iter().flatten()) {
            let is_void = repeats && log.last.end_index() > 0;
            voids.extend(is_void.then_some(slot));
            let salt = if is_void { 0 } else { salts.next().unwrap() };
            slots.push(fixture.transaction(salt, EXPIRY_MS));
        }
        let round = forced.as_ref().map(|_| next_round(&log, slots.clone()).round.header);
        let fresh = salts.by_ref().take(*ordinary as usize);
        slots.extend(fresh.map(|salt| fixture.transaction(salt, EXPIRY_MS)));
        let previous = log.last.clone();
        let batch = log.append_with(
            previous.log_time_ms.max(NOW_MS) + after_ms,
            Entries::new(slots, voids),
            |it| {
                if let Some(round) = round {
                    it.first = Position { round: round.round, offset: 0 };
                    (it.forced, it.inbox) = (round.forced, round.digest());
                }
            },
        );
        assert!(batch.header().follows(&previous));
        (batch, log.clone())
    };
    steps.iter().map(append).collect()
}

/// Every header and entry, under its own certificate and under every later one.
fn all_claims(chain: &[Batch]) -> Vec<Claim> {
    let later = |at| (at + 1..chain.len()).map(move |later| vouched(chain, at, later));
    let batches = chain.iter().cloned().chain((0..chain.len()).flat_map(later));
    let claims = |batch: Batch| {
        let entries = batch.entries.live().map(|(slot, _)| entry(&batch, slot));
        entries.chain([header(&batch)]).collect::<Vec<_>>()
    };
    batches.flat_map(claims).collect()
}

proptest! {
    #[test]
    fn no_two_claims_of_an_honest_chain_conflict(steps in steps(), pick: prop::sample::Index) {
        let fixture = Fixture::new(4);
        let claims = all_claims(&honest_chain(&fixture, &steps));
        prop_assert_eq!(pick.get(&claims).verify(&fixture.committee), Ok(()));
        for first in &claims {
            for second in &claims {
                prop_assert_eq!(first.conflict_with(second), None);
            }
        }
    }

    #[test]
    fn any_fork_shows_under_the_longer_chains_last_certificate(ours in steps(), theirs in steps()) {
        let fixture = Fixture::new(4);
        let mut chains = [honest_chain(&fixture, &ours), honest_chain(&fixture, &theirs)];
        chains.sort_by_key(Vec::len);
        let [short, long] = chains;
        let (at, last) = (short.len() - 1, long.len() - 1);
        let rival = if at == last { long[at].clone() } else { vouched(&long, at, last) };
        let evidence = Evidence::new(header(&short[at]), header(&rival));
        prop_assert_eq!(evidence.verify(&fixture.committee).is_ok(), short != long[..=at]);
    }
}

/// The two headers that were signed do not conflict by themselves.
#[test]
fn a_quorum_cannot_hide_a_fork_behind_vouchers_under_any_lifetime() {
    let culprits = |max_lifetime_ms| {
        let fixture = Fixture::with_lifetime(4, max_lifetime_ms);
        let [ours, theirs] = [(0, 1), (1, 5)].map(|(salt, signed)| {
            let mut log = fixture.log();
            let mut batches = vec![log.append(NOW_MS, transactions(&fixture, salt..salt + 1))];
            batches.extend((1..6).map(|ms| log.append(NOW_MS + ms, Vec::new())));
            header(&vouched(&batches, 0, signed))
        });
        Evidence::new(ours, theirs).verify(&fixture.committee).unwrap().culprits.len()
    };
    assert_eq!(culprits(256_000), 3);
    assert_ne!(culprits(255_000), 0, "the evidence names nobody");
}
