//! A restart's plan, notice, window, presentations and shares.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{
    CertificateKind, CertifyingSecret, Committees, Digest, Domain, Inbox, MemberId, PlanError,
    Preconfirmation, Round, SecretKey, Side, Transaction, TransactionDraft, Via,
    codec::Codec,
    fixtures::Fixture,
    restart::{
        Approval, Attestation, MemberShares, Notice, Presentation, Presentations, RestartPlan,
        Seal, Survivors, Windows,
    },
};

const LIFETIME_MS: u32 = 10_000;
const EXPIRY_MS: u64 = 1_000_000;

fn identity(member: u8) -> SecretKey {
    SecretKey::from_seed(&Fixture::seed(member))
}

fn committees() -> (Fixture, Fixture) {
    let old = Fixture::with_lifetime(4, LIFETIME_MS);
    let new = old.successor(4..8, |_| ());
    (old, new)
}

fn plan(old: &Fixture, new: &Fixture, window_ms: u64) -> RestartPlan {
    RestartPlan::new(&old.committee, (new.json().into(), Vec::new()), (window_ms, 2), EXPIRY_MS)
}

fn approvals(plan: &RestartPlan, (old, new): &(Fixture, Fixture)) -> Vec<Approval> {
    let approve = |member| {
        let mut approval = Approval::of(&plan.terms);
        approval.sign(Side::Current, &old.committee, &identity(member)).unwrap();
        approval.sign(Side::Next, &new.committee, &identity(member + 4)).unwrap();
        approval
    };
    (0..3).map(approve).collect()
}

fn notice(both: &(Fixture, Fixture), window_ms: u64) -> Notice {
    let plan = plan(&both.0, &both.1, window_ms);
    plan.notice(&both.0.committee, &approvals(&plan, both)).unwrap()
}

fn forced(fixture: &Fixture, sender: u8, payload: &[u8]) -> Transaction {
    let network = fixture.committee.network();
    TransactionDraft { network, via: Via::Ledger, expiry_ms: 0, salt: 0, payload }
        .sign(&identity(sender))
}

fn round(fixture: &Fixture, number: u64, closed_ms: u64, forced: Vec<Transaction>) -> Inbox {
    fixture.log().round(Round(number), closed_ms, Digest::ZERO, forced)
}

#[test]
fn a_plan_needs_new_keys_a_long_window_and_a_quorum_of_each_committee() {
    let both @ (old, new) = &committees();
    let (current, good) = (&old.committee, plan(old, new, LIFETIME_MS.into()));
    let short = plan(old, new, u64::from(LIFETIME_MS) - 1);
    assert!(matches!(short.next(current), Err(PlanError::ShortWindow { .. })));
    let one_stays = plan(old, &old.successor(3..7, |_| ()), LIFETIME_MS.into());
    assert!(matches!(one_stays.next(current), Err(PlanError::OldKeys(_))));
    let altered = RestartPlan { survivors: vec![Bytes::new()], ..good.clone() };
    assert!(matches!(altered.next(current), Err(PlanError::Altered)));

    let mut signed = approvals(&good, both);
    let too_few = |signed: &[Approval]| match good.notice(current, signed) {
        Err(PlanError::TooFewSigners { side, .. }) => Some(side),
        other => other.map(|_| None).unwrap(),
    };
    assert_eq!(too_few(&signed), None);
    assert_eq!(too_few(&[&signed[..2], &signed[..2]].concat()), Some(Side::Current));
    signed[2].acceptance = None;
    assert_eq!(too_few(&signed), Some(Side::Next));
}

#[test]
fn only_the_first_genuine_notice_of_a_plan_opens_its_window() {
    let both @ (old, new) = &committees();
    let (good, known) = (notice(both, 10_000), Committees::from(old.committee.clone()));
    let mut shortened = notice(both, 20_000);
    shortened.terms.window_ms = 10_000;
    shortened.terms.expiry_ms -= 1;
    let few = Notice { approvals: good.approvals[..2].to_vec(), ..good.clone() };
    let ordinary = Notice { approvals: old.plan(new, EXPIRY_MS).approvals, ..good.clone() };
    let force = |notice: &Notice| forced(old, 9, &notice.to_bytes());

    let mut windows = Windows::default();
    windows.read(&known, &round(old, 1, 1_000, [&shortened, &few, &ordinary].map(force).into()));
    assert!(windows.all().is_empty());
    windows.read(&known, &round(old, 2, 2_000, vec![force(&good)]));
    // The ledger was down for all of the window, which therefore goes on.
    windows.read(&known, &round(old, 3, 50_000, vec![force(&good)]));
    assert!(matches!(windows.all(), [only] if only.is_open() && only.ends_ms() == 12_000));
    windows.read(&known, &round(old, 4, 51_000, Vec::new()));
    windows.read(&known, &round(old, 5, EXPIRY_MS + 1, vec![force(&notice(both, 30_000))]));
    assert!(matches!(windows.all(), [only] if only.last.as_ref().unwrap().round == Round(4)));

    // The committee has worked since the first, so the second is now the first.
    let mut log = old.log();
    log.append(2_000, Vec::new());
    let newest = log.round(Round(6), EXPIRY_MS + 2, Digest::ZERO, Vec::new()).round.header;
    assert_eq!(windows.resume(&newest), Round(1));
    windows.read(&known, &round(old, 2, 2_000, vec![force(&good)]));
    windows.read(&known, &round(old, 3, 50_000, vec![force(&good)]));
    assert!(matches!(windows.all(), [only] if only.first.round == Round(3)));
}

fn held(fixture: &Fixture) -> Vec<Preconfirmation> {
    let mut log = fixture.log();
    let batch = |time_ms: u64| {
        let all = Vec::from_iter((0..20).map(|salt| fixture.transaction(salt, 5_000 + time_ms)));
        let batch = log.append(time_ms, all.clone());
        let one = move |(entry, transaction)| Preconfirmation {
            transaction: Some(transaction),
            ..batch.preconfirmation(entry).unwrap()
        };
        (0..).zip(all).map(one)
    };
    (1..=3).flat_map(batch).collect()
}

#[test]
fn presentations_of_any_size_survive_repeats_and_strangers_pieces() {
    let fixture = Fixture::new(4);
    let held = held(&fixture);
    for limit in [Presentation::OVERHEAD_BYTES + 50, 900, 2_000, 65_536] {
        let (mut reader, mut found) = (Presentations::default(), Vec::new());
        for (sender, pieces) in (100..).zip(Presentation::payloads(&held, limit)) {
            assert!(pieces.iter().all(|piece| piece.len() <= limit));
            for (number, piece) in (1..).zip(&pieces) {
                let mut junk = piece.clone();
                junk[Presentation::OVERHEAD_BYTES] ^= 1;
                let own = forced(&fixture, sender, piece);
                let all = vec![forced(&fixture, 9, &junk), own.clone(), own];
                found.extend(
                    reader.read(&round(&fixture, number, 0, all)).into_iter().flat_map(|it| it.0),
                );
            }
        }
        assert!(held.iter().all(|one| found.contains(one)), "with payloads of {limit}");
    }
}

#[test]
fn a_presentation_whose_pieces_are_too_far_apart_is_forgotten() {
    let fixture = Fixture::new(4);
    let [pieces] = &Presentation::payloads(&held(&fixture)[..1], 500)[..] else { panic!() };
    for (rounds, count) in [(Presentation::MAX_ROUNDS, 1), (Presentation::MAX_ROUNDS + 1, 0)] {
        let (mut reader, force) =
            (Presentations::default(), |it: &Vec<u8>| forced(&fixture, 9, it));
        reader.read(&round(&fixture, 1, 0, vec![force(&pieces[0])]));
        let rest = round(&fixture, 1 + rounds, 0, pieces[1..].iter().map(force).collect());
        assert_eq!(reader.read(&rest).len(), count);
    }
}

#[test]
fn a_bad_share_is_left_out_and_a_declaration_cannot_be_added() {
    let (old, new) = committees();
    let (current, mut log) = (&old.committee, old.log());
    let headers = [log.append(1, Vec::new()), log.close(2, &new)].map(|it| it.header().clone());
    let seal = Seal { bridge: vec![headers[0].digest()], closing: headers[1].clone() };
    let sign = |member| {
        let certifying = CertifyingSecret::from_seed(&Fixture::seed(member));
        let shares = seal.digests().map(|digest| certifying.share(&digest)).collect();
        MemberShares::new(&seal, (MemberId(member), &identity(member)), shares, false)
    };
    let mut all = Vec::from_iter((0..4).map(sign));
    assert!(all.iter().all(|it| it.verify(current, &seal).is_ok()));
    assert!(MemberShares { has_lost: true, ..all[0].clone() }.verify(current, &seal).is_err());
    assert!(
        MemberShares { member: MemberId(200), ..all[0].clone() }.verify(current, &seal).is_err()
    );
    let borrowed = MemberShares { shares: all[1].shares.clone(), ..all[0].clone() };
    assert!(borrowed.verify(current, &seal).is_err());

    all[0].shares[0] = all[1].shares[0].clone();
    assert_eq!(MemberShares::certificates(current, &seal, &all[..3]), None);
    let certificates = MemberShares::certificates(current, &seal, &all).unwrap();
    for (header, certificate) in headers.iter().zip(certificates) {
        assert_eq!(certificate.verify(current, CertificateKind::Final, header), Ok(()));
    }
}

#[test]
fn a_declaration_counts_only_for_its_own_network_epoch_and_base() {
    let (old, new) = committees();
    let (current, mut log) = (&old.committee, old.log());
    log.append(1, Vec::new());
    let seal = Seal { bridge: Vec::new(), closing: log.close(2, &new).header().clone() };
    let declared = MemberShares::new(&seal, (MemberId(0), &identity(0)), Vec::new(), true);
    let changed = |change: fn(&mut Seal)| {
        let mut other = seal.clone();
        change(&mut other);
        other
    };
    let counts_for = |seal: &Seal| declared.verify_declaration(current, seal).is_ok();
    let second_plan = changed(|it| {
        it.bridge.push(Digest::ZERO);
        it.closing.height = it.closing.height.next();
    });
    assert!(counts_for(&seal) && counts_for(&second_plan));
    assert!(!counts_for(&changed(|it| it.closing.network.0[0] ^= 1)));
    assert!(!counts_for(&changed(|it| it.closing.epoch += 1)));
    assert!(!counts_for(&changed(|it| it.closing.height = it.closing.height.next())));

    // One of release 0.3.0 names no base, and so counts only for its own closing header.
    let statement = [&declared.closing.0[..], &[1]].concat();
    let signature = identity(0).sign(Domain::new("larkspur/restart-declaration/v1"), &statement);
    let released = MemberShares { signature, ..declared };
    assert!(released.verify_declaration(current, &seal).is_ok());
    assert!(released.verify_declaration(current, &second_plan).is_err());
}

#[test]
fn a_seal_is_ruled_out_only_by_another_batch_after_its_base() {
    let (old, new) = committees();
    let mut base = old.log();
    base.append(1, Vec::new());
    let (mut own, mut other) = (base.clone(), base.clone());
    let bridge = vec![own.append(2, Vec::new()).header().digest()];
    let closing = Arc::unwrap_or_clone(own.clone().close(3, &new).certified).header;
    other.append(3, Vec::new());
    let mut beyond = own.clone();
    (4..6).for_each(|time_ms| _ = beyond.append(time_ms, Vec::new()));
    let rules_out = |log: larkspur_proof::fixtures::Log| {
        let round = log.round(Round(1), 9, Digest::ZERO, Vec::new()).round.header;
        Seal { bridge: bridge.clone(), closing: closing.clone() }.is_ruled_out_by(&round)
    };
    assert_eq!([base, own, other, beyond].map(rules_out), [false, false, true, true]);
}

#[test]
fn files_of_version_1_keep_their_bytes_and_digests_and_a_plan_commits_to_its_attestations() {
    let (old, batch) = (Fixture::new(4), Bytes::from_static(b"batch"));
    let new = old.successor(4..8, |_| ());
    let released = [&b"LKRB\x01"[..], &vec![batch.clone()].to_bytes()].concat();
    let survivors = Survivors { batches: vec![batch.clone()], attestations: Vec::new() };
    assert_eq!(Survivors::from_bytes(released.clone()), Ok(survivors.clone()));
    assert_eq!(survivors.to_bytes(), released);

    let (file, window) =
        (Bytes::from(new.json()), (old.committee.parameters().max_lifetime_ms.into(), 2));
    let plain =
        RestartPlan::new(&old.committee, (file.clone(), vec![batch.clone()]), window, EXPIRY_MS);
    let lengths = [&file, &batch].map(|it| [&(it.len() as u64).to_be_bytes()[..], it].concat());
    let domain = larkspur_proof::Domain::new("larkspur/restart-contents/v1");
    assert_eq!(plain.terms.contents, domain.hash(&lengths.concat()));
    let fields = [plain.terms.to_bytes(), file.to_bytes(), vec![batch].to_bytes()].concat();
    assert_eq!(RestartPlan::from_bytes([&b"LKRP\x01"[..], &fields].concat()), Ok(plain.clone()));

    let key = SecretKey::from_seed(&Fixture::seed(2));
    let attestation = Attestation::new(vec![plain.terms.digest()], &key);
    assert_eq!(attestation.signer_in(&old.committee), Ok(Some(MemberId(2))));
    assert_eq!(attestation.signer_in(&new.committee), Ok(None));
    assert!(
        Attestation { headers: Vec::new(), ..attestation.clone() }
            .signer_in(&old.committee)
            .is_err()
    );
    let attested = plain.clone().with_attestations(vec![attestation]);
    assert_eq!(RestartPlan::from_bytes(attested.to_bytes()), Ok(attested.clone()));
    assert!(attested.next(&old.committee).is_ok());
    let stripped = RestartPlan { terms: attested.terms, ..plain };
    assert_eq!(stripped.next(&old.committee).err(), Some(PlanError::Altered));
}

/// A ledger that is cut off from its clients closes such rounds on schedule.
#[test]
#[should_panic(expected = "rounds that nobody reached have ended the window")]
fn known_issue_a_ledger_that_is_cut_off_uses_up_a_restarts_window() {
    let both @ (old, _) = &committees();
    let (known, mut windows) = (Committees::from(old.committee.clone()), Windows::default());
    let notice = forced(old, 9, &notice(both, 10_000).to_bytes());
    windows.read(&known, &round(old, 1, 1_000, vec![notice]));
    (2..20).for_each(|it| windows.read(&known, &round(old, it, it * 1_000, Vec::new())));
    assert!(windows.all()[0].is_open(), "rounds that nobody reached have ended the window");
}
