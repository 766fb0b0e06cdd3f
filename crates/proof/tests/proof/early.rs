//! Early certificates: what they cannot be passed off as, and whom evidence against them names.

use std::sync::Arc;

use larkspur_proof::{codec::Codec, fixtures::Log, *};

use crate::support::*;

/// Those who signed the early certificate and the rival's.
const BOTH: &[u8] = &[1, 2];
/// Those who signed the early certificate and the TC.
const TC: &[u8] = &[0, 2];
const NOBODY: &[u8] = &[];

/// A committee of four. Members 0, 1 and 2 have certified heights 1 and 2 in view 1, and heights 3
/// and 4 early. Members 1, 2 and 3 sign the rivals, and members 0, 2 and 3 sign the TCs.
struct Fork {
    story: Story,
    common: Vec<Batch>,
    /// The log after `common`, for the rivals.
    log: Log,
    /// The batch at height 4.
    abandoned: Batch,
}

impl Fork {
    fn new() -> Self {
        let story = Story::new(4);
        let mut log = story.fixture.log();
        let common = vec![log.open(View(1), None, NOW_MS, vec![]), log.append(NOW_MS + 1, vec![])];
        let mut ours = log.clone();
        ours.append(NOW_MS + 2, Vec::new());
        let abandoned = ours.append(NOW_MS + 3, transactions(&story.fixture, 0..1));
        log.signers = vec![1, 2, 3];
        Self { story, common, log, abandoned }
    }

    fn tc(&self, view: u64, high: (u64, u64)) -> Tc {
        let high = Rank { view: View(high.0), height: Height(high.1) };
        self.story.fixture.tc(View(view), high, [0, 2, 3].into_iter())
    }

    /// A chain of five batches, which opens `view` at height 3. Height 4 has a transaction.
    fn rival(&self, view: u64, tc: Option<Tc>) -> Vec<Batch> {
        let (mut log, mut batches) = (self.log.clone(), self.common.clone());
        batches.push(log.open(View(view), tc, NOW_MS + 2, Vec::new()));
        batches.push(log.append(NOW_MS + 3, transactions(&self.story.fixture, 1..2)));
        batches.push(log.append(NOW_MS + 4, Vec::new()));
        batches
    }

    fn early(&self, batch: &Batch) -> Claim {
        early(&self.story.fixture, &batch.preconfirmation(0).unwrap()).into()
    }

    /// The two transactions at height 4, with the opening at height 3.
    fn opened(&self, rival: &[Batch]) -> Evidence {
        let opening = Opening::of(&rival[2], Some(rival[1].header().clone()));
        Evidence {
            first: self.early(&self.abandoned),
            second: rival[3].preconfirmation(0).unwrap().into(),
            opening: Some(Opening { path: history_path(&rival[..3], 2), ..opening }),
        }
    }
}

/// What an SDK's tests need to play a ledger that refutes an early pre-confirmation: that, the
/// rival chain, and a round that settles it.
pub fn refutation() -> (Preconfirmation, Vec<Batch>, FinalRound) {
    let fork = Fork::new();
    let rival = fork.rival(2, Some(fork.tc(1, (1, 2))));
    let mut log = fork.story.fixture.log();
    rival.iter().for_each(|batch| log.history.push(&batch.header().digest()));
    log.last = rival[4].header().clone();
    let held = early(&fork.story.fixture, &confirmed(&fork.abandoned, 0));
    (held, rival, next_round(&log, Vec::new()).round)
}

/// Evidence, and whom it names or the name of its error.
pub type Trial = (&'static str, Evidence, Result<&'static [u8], &'static str>);

/// Conflicts that have no opening (A1).
fn bare(fork: &Fork) -> Vec<Trial> {
    let (same_view, later) = (fork.rival(1, None), fork.rival(2, Some(fork.tc(1, (1, 2)))));
    let entry = |batch: &Batch| Claim::from(batch.preconfirmation(0).unwrap());
    let header = |batch: &Batch| Claim::from(batch.certified.clone());
    let against = |rival| Evidence::new(fork.early(&fork.abandoned), rival);
    let against_final = |rival| Evidence::new(entry(&fork.abandoned), rival);
    // It stays in view 1 up to height 4, and its voucher is of view 2.
    let (mut log, mut moved_on) = (fork.log.clone(), fork.common.clone());
    moved_on.extend([2, 3].map(|at_ms| log.append(NOW_MS + at_ms, Vec::new())));
    moved_on.push(log.open(View(2), None, NOW_MS + 4, Vec::new()));
    vec![
        ("early, against its own final", against(entry(&fork.abandoned)), Err("no_conflict")),
        ("early, against a final of its view", against(entry(&same_view[3])), Ok(BOTH)),
        ("two early ones of one view", against(fork.early(&same_view[3])), Ok(BOTH)),
        ("final, against a later view's early", against_final(fork.early(&later[3])), Ok(BOTH)),
        ("final, against a later view's final", against_final(entry(&later[3])), Ok(BOTH)),
        ("early, against a later view's final", against(entry(&later[3])), Ok(NOBODY)),
        ("early, against a later view's early", against(fork.early(&later[3])), Ok(NOBODY)),
        ("early, above a header of a later view", against(header(&later[2])), Ok(NOBODY)),
        (
            "early, against its view under a voucher",
            against(header(&vouched(&moved_on, 3, 4))),
            Ok(BOTH),
        ),
        (
            "an opening that is not needed",
            Evidence { first: entry(&fork.abandoned), ..fork.opened(&later) },
            Err("mismatch"),
        ),
    ]
}

/// True openings, with TCs on either side of what excuses the rival's signers (A2, A3).
fn opened(fork: &Fork) -> Vec<Trial> {
    let by = |view, tc| fork.opened(&fork.rival(view, Some(tc)));
    let spoiled = |edit: fn(&mut Tc)| {
        let mut tc = fork.tc(1, (1, 2));
        edit(&mut tc);
        by(2, tc)
    };
    let mut mixed = fork.tc(1, (1, 2));
    mixed.timeouts[2] = fork.tc(1, (1, 4)).timeouts[2];
    let rival = fork.rival(2, Some(fork.tc(1, (1, 2))));
    let itself = Evidence {
        second: rival[2].certified.clone().into(),
        opening: Some(Opening::of(&rival[2], Some(rival[1].header().clone()))),
        ..fork.opened(&rival)
    };
    let mut log = fork.story.fixture.log();
    log.signers = vec![1, 2, 3];
    // The fixture's own checkpoint does not decode as a TC.
    let first = log.append_with(NOW_MS, Entries::new(vec![], vec![]), |it| it.view = View(2));
    let from_genesis = Evidence {
        second: first.certified.clone().into(),
        opening: Some(Opening::of(&first, None)),
        ..fork.opened(&rival)
    };
    let both_early = Evidence { second: fork.early(&rival[3]).into(), ..fork.opened(&rival) };
    vec![
        ("opened by a TC that drops it", fork.opened(&rival), Ok(TC)),
        ("opened by a TC that names its parent", by(2, fork.tc(1, (1, 3))), Ok(TC)),
        ("opened by a TC for a later view", by(5, fork.tc(4, (1, 2))), Ok(TC)),
        ("opened under an early rival", both_early, Ok(TC)),
        ("the rival is the opening", itself, Ok(TC)),
        ("opened with no TC", fork.opened(&fork.rival(2, None)), Ok(BOTH)),
        ("opened at height 1, with a malformed TC", from_genesis, Ok(BOTH)),
        ("opened by a TC that names it", by(2, fork.tc(1, (1, 4))), Ok(BOTH)),
        ("opened by a TC that names a later view", by(3, fork.tc(2, (2, 1))), Ok(BOTH)),
        ("opened by a TC with one timeout that names it", by(2, mixed), Ok(BOTH)),
        ("opened by a TC for an earlier view", by(2, fork.tc(0, (0, 0))), Ok(BOTH)),
        ("a forged timeout", spoiled(|tc| tc.timeouts[0].high.height = Height(1)), Ok(BOTH)),
        ("a TC with a signer too many", spoiled(|tc| tc.signers.0 |= 1 << 4), Ok(BOTH)),
        ("a TC signed beyond the committee", spoiled(|tc| tc.signers.0 = 0b10101), Ok(BOTH)),
        (
            "a TC of 2f signers",
            spoiled(|tc| (tc.signers.0, tc.timeouts) = (0b101, tc.timeouts[..2].to_vec())),
            Ok(BOTH),
        ),
    ]
}

/// Member 1 is honest: it abandoned its early share for a TC that drops it. Each of these would
/// name it, by showing a batch that has no TC in place of the true opening.
fn framings(fork: &Fork) -> Vec<Trial> {
    let (rival, other) = (fork.rival(2, Some(fork.tc(1, (1, 2)))), fork.rival(2, None));
    let with = |opening| Evidence { opening: Some(opening), ..fork.opened(&rival) };
    let true_one = fork.opened(&rival).opening.unwrap();
    let next =
        |parent: Option<&Batch>| Opening::of(&rival[3], parent.map(|it| it.header().clone()));
    let earlier = Opening::of(&rival[1], Some(rival[0].header().clone()));
    let genesis = Some(Header::genesis(&fork.story.fixture.committee));
    let unpublished =
        Opening { path: merkle::Path::default(), ..fork.opened(&other).opening.unwrap() };
    let mut log = fork.log.clone();
    log.open(View(2), Some(fork.tc(1, (1, 2))), NOW_MS + 2, Vec::new());
    let decoy =
        log.append_with(NOW_MS + 3, Entries::new(vec![], vec![]), |it| it.opened_by = it.parent);
    let as_first_of_an_epoch =
        Evidence { second: decoy.certified.clone().into(), ..with(Opening::of(&decoy, None)) };
    [
        ("another chain's opening", fork.opened(&other).opening.unwrap(), "mismatch"),
        ("another chain's opening, with no path", unpublished, "mismatch"),
        ("another checkpoint", Opening { checkpoint: "\0".into(), ..true_one.clone() }, "mismatch"),
        ("the batch after the opening", next(Some(&rival[2])), "mismatch"),
        ("the same, with a false parent", next(Some(&rival[1])), "mismatch"),
        ("the same, with no parent", next(None), "mismatch"),
        (
            "the batch before the opening",
            Opening { path: history_path(&rival[..3], 1), ..earlier },
            "mismatch",
        ),
        ("a parent of height 0", Opening { parent: genesis, ..true_one }, "malformed"),
    ]
    .map(|(name, opening, error)| (name, with(opening), Err(error)))
    .into_iter()
    .chain([("a later batch that claims to open an epoch", as_first_of_an_epoch, Err("mismatch"))])
    .collect()
}

/// Rivals at height 7, which by themselves could follow the header at height 4 (A5).
fn distant(fork: &Fork) -> Vec<Trial> {
    let chain = |view, tc| {
        let (mut log, mut batches) = (fork.log.clone(), fork.common.clone());
        batches.push(log.open(View(view), tc, NOW_MS + 2, Vec::new()));
        batches.push(log.append(NOW_MS + 3, transactions(&fork.story.fixture, 1..2)));
        batches.extend([4, 5, 6].map(|at_ms| log.append(NOW_MS + at_ms, Vec::new())));
        batches
    };
    let top = |chain: &[Batch]| {
        Claim::from(ConfirmedHeader::from(fork.story.fixture.early(chain[6].header(), 1..4)))
    };
    let ancestor = |chain: &[Batch], at: usize| Ancestor {
        digest: chain[at].header().digest(),
        path: history_path(&chain[..6], at),
    };
    let against = |first: &Claim, chain: &[Batch], ancestor| Evidence {
        first: first.clone(),
        second: Rival::Descendant(top(chain), ancestor),
        opening: None,
    };
    let opened = |first, chain: &[Batch]| {
        let opening = Opening::of(&chain[2], Some(chain[1].header().clone()));
        let opening = Some(Opening { path: history_path(&chain[..6], 2), ..opening });
        Evidence { opening, ..against(first, chain, ancestor(chain, 3)) }
    };
    let (same, later, handed) =
        (chain(1, None), chain(2, Some(fork.tc(1, (1, 2)))), chain(2, None));
    let (ours, last) = (fork.early(&fork.abandoned), Claim::from(fork.abandoned.certified.clone()));
    // These are the rivals' own ancestor at height 4, against which nothing may verify.
    let (own, forged) =
        (fork.early(&same[3]), Ancestor { digest: Digest([1; 32]), ..ancestor(&same, 3) });
    vec![
        (
            "far apart, with no ancestor",
            Evidence::new(ours.clone(), top(&same)),
            Err("no_conflict"),
        ),
        ("another ancestor, in one view", against(&ours, &same, ancestor(&same, 3)), Ok(BOTH)),
        (
            "another ancestor, in a later view",
            against(&ours, &later, ancestor(&later, 3)),
            Ok(NOBODY),
        ),
        (
            "another ancestor than a final header",
            against(&last, &later, ancestor(&later, 3)),
            Ok(BOTH),
        ),
        ("another ancestor, opened by a TC", opened(&ours, &later), Ok(TC)),
        ("another ancestor, opened with no TC", opened(&ours, &handed), Ok(BOTH)),
        ("another ancestor, and a needless opening", opened(&last, &later), Err("mismatch")),
        ("its own descendant", against(&own, &same, ancestor(&same, 3)), Err("no_conflict")),
        ("an ancestor from below", against(&own, &same, ancestor(&same, 2)), Err("mismatch")),
        ("an ancestor from above", against(&own, &same, ancestor(&same, 4)), Err("mismatch")),
        ("another chain's ancestor", against(&own, &same, ancestor(&later, 3)), Err("mismatch")),
        ("a forged ancestor", against(&own, &same, forged), Err("mismatch")),
        (
            "an ancestor at its own height",
            against(&top(&same), &same, ancestor(&same, 5)),
            Err("mismatch"),
        ),
    ]
}

/// A TC alone, against the header at height 4 (A2).
fn dropped(fork: &Fork) -> Vec<Trial> {
    let first = fork.early(&fork.abandoned);
    let by = |tc| Evidence { first: first.clone(), second: Rival::Tc(tc), opening: None };
    let spoiled = |edit: fn(&mut Tc)| {
        let mut tc = fork.tc(1, (1, 2));
        edit(&mut tc);
        by(tc)
    };
    let mut mixed = fork.tc(1, (1, 2));
    mixed.timeouts[2] = fork.tc(1, (1, 4)).timeouts[2];
    let of_final = Evidence { first: fork.abandoned.certified.clone().into(), ..spoiled(|_| ()) };
    let opened = Evidence { opening: fork.opened(&fork.rival(2, None)).opening, ..spoiled(|_| ()) };
    let two = |tc: &mut Tc| (tc.signers.0, tc.timeouts) = (0b101, tc.timeouts[..2].to_vec());
    let none = Err("no_conflict");
    vec![
        ("a TC alone that drops it", by(fork.tc(1, (1, 3))), Ok(TC)),
        ("a TC alone, for a later view", by(fork.tc(4, (0, 0))), Ok(TC)),
        ("a TC alone that names it", by(fork.tc(1, (1, 4))), none),
        ("a TC alone that names a later view", by(fork.tc(2, (2, 1))), none),
        ("a TC alone, with one timeout that names it", by(mixed), none),
        ("a TC alone, for an earlier view", by(fork.tc(0, (0, 0))), none),
        ("a TC alone, against a final certificate", of_final, none),
        (
            "a TC alone, with a forged timeout",
            spoiled(|tc| tc.timeouts[0].high.height = Height(1)),
            none,
        ),
        ("a TC alone, signed beyond the committee", spoiled(|tc| tc.signers.0 = 0b10101), none),
        ("a TC alone, with a timeout too few", spoiled(|tc| _ = tc.timeouts.pop()), none),
        ("a TC alone, of 2f signers", spoiled(two), none),
        ("a TC alone, with an opening", opened, Err("mismatch")),
    ]
}

/// The published vectors have these too, and check the names of the errors.
pub fn trials() -> Vec<Trial> {
    let fork = Fork::new();
    [bare(&fork), opened(&fork), framings(&fork), distant(&fork), dropped(&fork)].concat()
}

#[test]
fn evidence_against_an_early_certificate_names_only_those_who_cannot_be_honest() {
    let committee = fixtures::Fixture::new(4).committee;
    for (name, evidence, expected) in trials() {
        let reversed = match evidence.clone() {
            Evidence { first, second: Rival::Claim(second), opening } => {
                Some(Evidence { first: second, second: first.into(), opening })
            }
            _ => None,
        };
        for evidence in [evidence].into_iter().chain(reversed) {
            let verdict = evidence.verify(&committee).ok();
            let culprits =
                verdict.map(|it| Vec::from_iter(it.culprits.iter().map(|member| member.0)));
            assert_eq!(culprits.as_deref(), expected.ok(), "{name}");
            assert_eq!(evidence.lacks_opening().is_some(), expected == Ok(NOBODY), "{name}");
        }
    }
}

/// `proof`'s signature, offered as a certificate of the other kind.
pub fn relabelled(proof: &Preconfirmation) -> Preconfirmation {
    let (header, certificate) = (proof.header().clone(), proof.certified.certificate().clone());
    let certified = match proof.kind() {
        CertificateKind::Early => {
            Arc::new(CertifiedHeader { header, voucher: None, certificate }).into()
        }
        CertificateKind::Final => Arc::new(EarlyHeader { header, certificate }).into(),
    };
    Preconfirmation { certified, ..proof.clone() }
}

#[test]
fn a_certificate_of_one_kind_never_passes_as_the_other() {
    let story = Story::new(4);
    let mut verifier = Verifier::new(story.fixture.committee.clone());
    let last = confirmed(&story.batches[0], 0);
    for proof in [early(&story.fixture, &last), last] {
        assert_eq!(verifier.verify(&proof), Ok(proof.position()));
        let forged = relabelled(&proof);
        assert_eq!(verifier.verify(&forged), Err(Error::BadSignature("certificate")));
        let recalled = verifier.recall(&forged.certified);
        assert!(recalled.is_none_or(|known| known.kind() == forged.kind()));
    }
}

#[test]
fn an_early_certificate_is_upgraded_only_by_a_final_one_for_its_own_header() {
    let story = Story::new(4);
    let proof = early(&story.fixture, &confirmed(&story.batches[0], 1));
    assert_eq!(proof.upgraded(story.batches[1].certified.clone()), None);
    for batch in [story.batches[0].clone(), vouched(&story.batches, 0, 3)] {
        assert_eq!(proof.upgraded(batch.certified.clone()), Some(confirmed(&batch, 1)));
    }
    assert_eq!(CertifiedHeader::from_bytes(proof.certified.to_bytes()), Err(Error::NotFinal));
}
