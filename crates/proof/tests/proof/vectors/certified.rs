//! What the committee signs: headers, pre-confirmations, batches, and evidence against it.

use std::sync::Arc;

use blst::min_sig as bls;
use larkspur_proof::{
    Batch, CertifiedHeader, Claim, ConfirmedHeader, Digest, Entries, Evidence, Header, Height,
    MultiSignature, Position, Preconfirmation, Round, Transaction, TransactionDraft, Via, View,
    codec::Codec,
};

use super::{Case, GOOD, case};
use crate::{
    early::{self, relabelled},
    evidence::{SPOILERS, spoiled},
    forgeries,
    support::*,
};

/// A batch of one entry, whose header a quorum signs after `edit`.
fn signed(story: &Story, edit: impl FnOnce(&mut Header)) -> Batch {
    let entries = Entries::new(transactions(&story.fixture, 0..1), Vec::new());
    story.fixture.log().append_with(NOW_MS, entries, edit)
}

/// Puts a header in the middle of segment 7, at height 10,000.
fn midway(header: &mut Header, offset: u32) {
    (header.height, header.first) = (Height(10_000), Position { round: Round(7), offset });
    (header.first_index, header.inbox) = (u64::from(offset) + 100, Digest([7; 32]));
}

/// A pre-confirmation whose header has log time `log_time_ms`, and whose only slot may be forced.
fn timed(
    story: &Story,
    transaction: Transaction,
    log_time_ms: u64,
    forced: u32,
) -> Preconfirmation {
    let entries = Entries::new(vec![transaction], Vec::new());
    let edit = |header: &mut Header| {
        midway(header, 0);
        header.forced = forced;
    };
    confirmed(&story.fixture.log().append_with(log_time_ms, entries, edit), 0)
}

/// Headers whose numbers are on either side of what a log can reach.
pub fn reachable(story: &Story) -> Vec<Case> {
    const SLOTS: u64 = Header::MAX_SLOTS as u64;
    let header = |name, edit: fn(&mut Header), error| {
        let batch = signed(story, |it| {
            midway(it, 9);
            edit(it);
        });
        case(name, &batch.certified, error)
    };
    let bad = |name, edit| header(name, edit, "malformed");
    let first =
        |name, edit: fn(&mut Header)| case(name, &signed(story, edit).certified, "malformed");
    let mut log = story.fixture.log();
    let backwards = [log.append(NOW_MS, Vec::new()), log.append(NOW_MS - 1, Vec::new())];
    vec![
        header("a batch every millisecond", |it| it.height = Height(NOW_MS), GOOD),
        bad("more batches than milliseconds", |it| it.height = Height(NOW_MS + 1)),
        header("a round every batch", |it| it.first = "10000:0".parse().unwrap(), GOOD),
        bad("more rounds than batches", |it| it.first = "10001:0".parse().unwrap()),
        bad("an offset with no batch to fill it", |it| it.first = "10000:1".parse().unwrap()),
        header("every earlier batch full", |it| it.first_index = 9_999 * SLOTS, GOOD),
        bad("more slots than earlier batches hold", |it| it.first_index = 9_999 * SLOTS + 1),
        header("all earlier slots in this segment", |it| it.first_index = 9, GOOD),
        bad("an offset above the index", |it| it.first_index = 8),
        header("as many slots as a batch holds", |it| it.count = Header::MAX_SLOTS, GOOD),
        bad("more slots than a batch holds", |it| it.count = Header::MAX_SLOTS + 1),
        first("a first batch with a parent", |it| it.parent = Digest([1; 32])),
        first("an inbox in round 0", |it| (it.height, it.inbox) = (Height(5), Digest([1; 32]))),
        first("a forced slot in round 0", |it| (it.height, it.forced) = (Height(5), 1)),
        first("an index off the offset in round 0", |it| {
            (it.height, it.first_index) = (Height(5), 1)
        }),
        case("a voucher from before its header", &vouched(&backwards, 0, 1).certified, "malformed"),
    ]
}

/// Pre-confirmations on either side of their transaction's lifetime, and of the verifier's clock.
pub fn times(story: &Story) -> Vec<Case> {
    const YEAR_2200_MS: u64 = 7_258_118_400_000;
    let (fixture, lifetime_ms) = (&story.fixture, 300_000);
    let at = |name, expiry_ms, log_time_ms, forced, error| {
        case(name, &timed(story, fixture.transaction(0, expiry_ms), log_time_ms, forced), error)
    };
    let network = fixture.committee.network();
    let flagged = |via, log_time_ms, forced| {
        let draft = TransactionDraft { network, via, expiry_ms: EXPIRY_MS, salt: 0, payload: b"" };
        timed(story, draft.sign(&fixture.sender), log_time_ms, forced)
    };
    let mut log = fixture.log();
    let late = [log.append(NOW_MS, transactions(fixture, 0..1)), log.append(YEAR_2200_MS, vec![])];
    vec![
        at("at its expiry", NOW_MS, NOW_MS, 0, GOOD),
        at("after its expiry", NOW_MS - 1, NOW_MS, 0, "outside_lifetime"),
        at("a whole lifetime early", NOW_MS + lifetime_ms, NOW_MS, 0, GOOD),
        at("over a lifetime early", NOW_MS + lifetime_ms + 1, NOW_MS, 0, "outside_lifetime"),
        at("forced, and long expired", 1, NOW_MS, 1, GOOD),
        at("forced over a lifetime early", NOW_MS + lifetime_ms + 1, NOW_MS, 1, "outside_lifetime"),
        at("dated in the year 2200", YEAR_2200_MS, YEAR_2200_MS, 0, "future_time"),
        at("forced, and dated in the year 2200", EXPIRY_MS, YEAR_2200_MS, 1, "future_time"),
        case("vouched for in the year 2200", &confirmed(&vouched(&late, 0, 1), 0), "future_time"),
        case("ledger-only, and forced", &flagged(Via::Ledger, NOW_MS, 1), GOOD),
        case("ledger-only, and not forced", &flagged(Via::Ledger, NOW_MS, 0), "malformed"),
        case("committee-only, and not forced", &flagged(Via::Committee, EXPIRY_MS, 0), GOOD),
        case("committee-only, and forced", &flagged(Via::Committee, EXPIRY_MS + 1, 1), "malformed"),
    ]
}

/// A good signature plus the point with x = 4, which is on the curve but not in the subgroup.
fn outside_the_subgroup(good: &MultiSignature) -> MultiSignature {
    let mut stray = [0; 48];
    (stray[0], stray[47]) = (0x80, 4);
    let sum =
        bls::AggregateSignature::aggregate_serialized(&[good.bytes(), &stray], false).unwrap();
    assert!(!sum.to_signature().subgroup_check());
    MultiSignature::Bls(sum.to_signature().compress())
}

pub fn headers(story: &Story) -> Vec<Case> {
    let (good, vouched) = (&story.batches[4].certified, vouched(&story.batches, 2, 5).certified);
    let header =
        |name, edit: fn(&mut Header), error| case(name, &signed(story, edit).certified, error);
    let changed = |name, from: &CertifiedHeader, edit: fn(&mut CertifiedHeader), error| {
        let mut certified = from.clone();
        edit(&mut certified);
        case(name, &certified, error)
    };
    let signature = |name, edit| changed(name, good, edit, "bad_signature");
    let voucher = |name, edit, error| changed(name, &vouched, edit, error);
    fn later(it: &mut CertifiedHeader) -> &mut Header {
        &mut it.voucher.as_mut().unwrap().header
    }
    vec![
        case("plain", good, GOOD),
        case("vouched for", &vouched, GOOD),
        header("up to the end of its segment", |it| midway(it, (1 << 28) - 1), GOOD),
        header("past the end of its segment", |it| midway(it, 1 << 28), "malformed"),
        header("an end that wraps round", |it| midway(it, u32::MAX), "malformed"),
        header("height 0", |it| it.height = Height(0), "malformed"),
        header("more forced than there are", |it| it.forced = 2, "malformed"),
        header("forced in mid-segment", |it| (it.forced, it.first.offset) = (1, 1), "malformed"),
        header(
            "an epoch's links",
            |it| (it.opened_by, it.next) = (Digest([1; 32]), Digest([2; 32])),
            GOOD,
        ),
        header("another epoch", |it| it.epoch = 2, "wrong_epoch"),
        case("version 1", good, "version").edit(|it| it[0] = 1),
        case("an unknown kind of certificate", good, "version").edit(|it| it[325] = 3),
        case("early", &ConfirmedHeader::from(story.fixture.early(&good.header, 0..3)), "not_final"),
        signature("a signer left out", |it| it.certificate.signers.0 = 0b1011),
        signature("a signer added", |it| it.certificate.signers.0 = 0b1111),
        signature("a signer beyond the committee", |it| it.certificate.signers.0 |= 1 << 4),
        signature("the highest bit set", |it| it.certificate.signers.0 |= 1 << 127),
        signature("a signature that is no point", |it| *point(it) = [0xff; 48]),
        signature("a signature without its compression flag", |it| {
            point(it)[0] &= 0x7f;
        }),
        signature("a signature at infinity", |it| {
            *point(it) = std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 });
        }),
        signature("a signature outside the subgroup", |it| {
            it.certificate.signature = outside_the_subgroup(&it.certificate.signature);
        }),
        voucher("a vouched header changed", |it| it.header.log_time_ms += 1, "mismatch"),
        voucher("a voucher changed", |it| later(it).log_time_ms += 1, "bad_signature"),
        voucher("a voucher of the same height", |it| later(it).height = Height(3), "mismatch"),
        voucher("a voucher of height 0", |it| later(it).height = Height(0), "malformed"),
        voucher("a voucher taken away", |it| it.voucher = None, "bad_signature"),
    ]
}

pub fn preconfirmations(story: &Story) -> Vec<Case> {
    let (batches, good) = (&story.batches, confirmed(&story.batches[0], 2));
    let bare = Preconfirmation { transaction: None, ..good.clone() };
    let far = signed(story, |it| {
        midway(it, 0);
        (it.height, it.first.round) = (Height(NOW_MS), Round(NOW_MS));
    });
    let (mut longer, mut shorter) = (bare.clone(), bare.clone());
    longer.path.0.push(Digest::ZERO);
    shorter.path.0.pop();
    let moved = tampered(&good, |it| it.header.first.round = Round(1));
    let twice = forgeries::signed_by(story, &[0, 0, 1]);
    let padded = tampered(&twice, |it| it.certificate.signers.0 = 0b111);
    let other_id = Preconfirmation { id: confirmed(&batches[0], 1).id, ..bare.clone() };
    let hasty = early(&story.fixture, &good);
    let by_two = early(&story.fixture, &forgeries::signed_by(story, &[0, 1]));
    vec![
        case("with its transaction", &good, GOOD),
        case("early", &hasty, GOOD),
        case("early, by 2f signers", &by_two, "too_few_signers"),
        case("early shares, offered as final", &relabelled(&hasty), "bad_signature"),
        case("final shares, offered as early", &relabelled(&good), "bad_signature"),
        case("an unknown kind of certificate", &hasty, "version").edit(|it| it[330] = 3),
        case("without its transaction", &bare, GOOD),
        case("an odd last entry", &confirmed(&batches[0], 4), GOOD),
        case("the only entry", &confirmed(&batches[2], 0), GOOD),
        case("a forced entry beside a void slot", &confirmed(&batches[3], 0), GOOD),
        case("the last of six", &confirmed(&batches[4], 5), GOOD),
        case("vouched for by the next header", &confirmed(&vouched(batches, 0, 1), 1), GOOD),
        case("vouched for from afar", &confirmed(&vouched(batches, 2, 5), 0), GOOD),
        case("the largest round", &confirmed(&far, 0), GOOD),
        case("all members signed", &forgeries::signed_by(story, &[0, 1, 2, 3]), GOOD),
        case("2f signers", &forgeries::signed_by(story, &[0, 1]), "too_few_signers"),
        case("a repeated signer", &twice, "too_few_signers"),
        case("a repeated signer under another's bit", &padded, "bad_signature"),
        case("another network", &forgeries::from_another_network(), "wrong_network"),
        case("a changed first position", &moved, "bad_signature"),
        case("a changed entry", &forgeries::moved_to_the_front(story), "mismatch"),
        case(
            "an entry beyond the count",
            &Preconfirmation { entry: 10, ..bare.clone() },
            "mismatch",
        ),
        case("a changed id", &other_id, "mismatch"),
        case("a changed transaction", &forgeries::with_another_transaction(story), "mismatch"),
        case("a changed sender's signature", &good, "bad_signature").edit(spoil_signature),
        case("an inner node as a leaf", &forgeries::inner_node_as_leaf(story), "mismatch"),
        case("a void slot", &forgeries::void_slot_as_entry(story), "mismatch"),
        case("a path too long", &longer, "mismatch"),
        case("a path too short", &shorter, "mismatch"),
        case("another kind of file", &bare, "malformed").edit(|it| it[3] = b'X'),
        case("version 1", &bare, "version").edit(|it| it[4] = 1),
        case("truncated", &bare, "malformed").edit(|it| it.truncate(it.len() - 1)),
        case("a trailing byte", &bare, "malformed").edit(|it| it.push(0)),
        case("empty", &bare, "malformed").edit(Vec::clear),
    ]
}

/// Changes the Ed25519 signature with which `bytes` end.
#[expect(clippy::ptr_arg, reason = "it is passed to Case::edit")]
pub fn spoil_signature(bytes: &mut Vec<u8>) {
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
}

/// A size that is not 3f+1, and a bitmap of more than one byte.
pub fn quorums(five: &Story, thirteen: &Story) -> [Case; 4] {
    let by = |story, signers| {
        forgeries::signed_by(story, &Vec::from_iter::<std::ops::Range<u8>>(signers))
    };
    [
        case("four of five", &by(five, 1..5), GOOD).among(5),
        case("three of five", &by(five, 2..5), "too_few_signers").among(5),
        case("nine of thirteen", &by(thirteen, 4..13), GOOD).among(13),
        case("eight of thirteen", &by(thirteen, 5..13), "too_few_signers").among(13),
    ]
}

pub fn batches(story: &Story) -> Vec<Case> {
    let (batches, good) = (&story.batches, &story.batches[0]);
    let with = |batch: &Batch, transactions: &[_], voids: &[u32]| Batch {
        entries: Arc::new(Entries::new(transactions.to_vec(), voids.to_vec())),
        ..batch.clone()
    };
    let voided = |batch: &Batch, voids| with(batch, batch.entries.transactions(), voids);
    let reversed = Vec::from_iter(good.entries.transactions().iter().rev().cloned());
    let unsigned = forgeries::signed_by(story, &[0, 1, 2]).certified.certificate().clone();
    let certified =
        Arc::new(CertifiedHeader { certificate: unsigned, ..(*good.certified).clone() });
    let mut padded = story.fixture.log();
    padded.checkpoint = vec![0; Batch::MAX_CHECKPOINT_BYTES + 1].into();
    vec![
        case("five entries", good, GOOD),
        case("empty", &batches[1], GOOD),
        case("forced entries and a void slot", &batches[3], GOOD),
        case("vouched for", &vouched(batches, 2, 4), GOOD),
        case("an early certificate", good, "not_final").edit(|it| {
            let early = ConfirmedHeader::from(story.fixture.early(good.header(), 0..3)).to_bytes();
            it[..early.len()].copy_from_slice(&early);
        }),
        case("reordered", &with(good, &reversed, &[]), "mismatch"),
        case("one entry short", &with(good, &good.entries.transactions()[..4], &[]), "malformed"),
        case("a changed sender's signature", good, "mismatch").edit(spoil_signature),
        case(
            "a changed checkpoint",
            &Batch { checkpoint: "other".into(), ..good.clone() },
            "mismatch",
        ),
        case("a checkpoint of over 32 KiB", &padded.append(NOW_MS, Vec::new()), "malformed"),
        case("a void slot hidden", &voided(&batches[3], &[]), "mismatch"),
        case("a void slot named twice", &voided(&batches[3], &[1, 1]), "malformed"),
        case("a void slot that is not forced", &voided(good, &[0]), "malformed"),
        case("another header's certificate", &Batch { certified, ..good.clone() }, "bad_signature"),
    ]
}

pub fn evidence(story: &Story) -> Vec<Case> {
    let (ours, some) = (&story.batches, |salts| transactions(&story.fixture, salts));
    let mut fork = story.forks[0].clone();
    let theirs = [(1, 100..105), (2, 0..0), (3, 105..106)]
        .map(|(at_ms, salts)| fork.append(NOW_MS + at_ms, some(salts)));
    let again = story.forks[6].clone().append(NOW_MS + 120, some(3..4));
    let late = [&ours[..2], &[story.forks[2].clone().append(NOW_MS + 41, Vec::new())]].concat();
    let header = |batch: &Batch| Claim::from(batch.certified.clone());
    let entry = |batch, entry| Claim::from(confirmed(batch, entry));
    let pair = |name: &str, first, second, error| case(name, &Evidence::new(first, second), error);
    let headers = |name: &str, a: &Batch, b: &Batch, error| pair(name, header(a), header(b), error);
    let framing =
        |name, forged: Preconfirmation, error| pair(name, entry(&ours[0], 0), forged.into(), error);
    let recertified = story.forks[0].clone().append(NOW_MS, some(0..5));
    let mut cases = vec![
        pair("one position, two transactions", entry(&ours[0], 1), entry(&theirs[0], 1), GOOD),
        pair("one transaction, two positions", entry(&ours[0], 3), entry(&again, 0), GOOD),
        pair("unrelated entries at one height", entry(&ours[0], 1), entry(&theirs[0], 2), GOOD),
        headers("two headers at one height", &ours[0], &theirs[0], GOOD),
        headers("a fork shown by a history path", &ours[0], &vouched(&theirs, 0, 2), GOOD),
        headers("two vouchers at one height", &vouched(ours, 0, 2), &vouched(&late, 0, 2), GOOD),
        headers("another parent", &theirs[1], &ours[0], GOOD),
        headers("a fork that the headers do not show", &ours[0], &theirs[2], "no_conflict"),
        headers("one header under two quorums", &ours[0], &recertified, "no_conflict"),
        headers("neighbours", &ours[0], &ours[1], "no_conflict"),
        headers("neighbours in two segments", &ours[3], &ours[2], "no_conflict"),
        headers("far apart", &ours[5], &vouched(ours, 0, 3), "no_conflict"),
        pair("one entry twice", entry(&ours[0], 1), entry(&recertified, 1), "no_conflict"),
        pair("two entries of a batch", entry(&ours[0], 1), entry(&ours[0], 2), "no_conflict"),
        framing("a rival with 2f signers", forgeries::signed_by(story, &[0, 1]), "too_few_signers"),
        framing("a void slot as a position", forgeries::void_slot_as_entry(story), "mismatch"),
        framing("a rival from another network", forgeries::from_another_network(), "wrong_network"),
    ];
    let spoil = |(name, spoil)| headers(name, &ours[3], &spoiled(story, spoil), GOOD);
    cases.extend(SPOILERS.map(spoil));
    let mut log = story.fixture.log();
    let falling = [3, 2, 1].map(|view| log.open(View(view), None, NOW_MS - view, Vec::new()));
    cases.push(headers("the view falls", &falling[0], &falling[1], GOOD));
    cases.push(headers("the view falls, further on", &falling[0], &falling[2], GOOD));
    let trial = |(name, evidence, expected): early::Trial| {
        case(name, &evidence, expected.err().unwrap_or(GOOD))
    };
    cases.extend(early::trials().into_iter().map(trial));
    let plain = |name, error| headers(name, &ours[0], &theirs[0], error);
    let kind_of_rival = 5 + header(&ours[0]).to_bytes().len();
    cases.push(plain("an unknown kind of rival", "malformed").edit(|it| it[kind_of_rival] = 3));
    cases.push(plain("version 2", "version").edit(|it| it[4] = 2));
    cases
}

fn point(certified: &mut CertifiedHeader) -> &mut [u8; 48] {
    let MultiSignature::Bls(point) = &mut certified.certificate.signature else { unreachable!() };
    point
}
