//! `docs/spec/epoch-vectors.json`: a log of three epochs, and what retired keys may forge.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_proof::{
    Batch, CertifiedHeader, Claim, ClosingProof, CommitteeFile, Committees, ConfirmedHeader,
    Digest, Entries, Evidence, Header, Height, NetworkId, Opening, Parameters, Preconfirmation,
    SecretKey, SettlementProof, TransactionDraft, Via, View,
    codec::Codec,
    fixtures::{Fixture, Log},
};
use serde_json::{Value, json};

use super::{Case, GOOD, case, check_published, finish, outcome};
use crate::support::*;

const BAD: &str = "bad_committee";
const OUTSIDE: &str = "outside_epoch";

/// Members 0 to 3 hand over to members 2 to 8, who raise two limits, and they to members 9 to 12.
struct Epochs {
    /// Those three, and then another network's only committee, whose greatest lifetime is short.
    fixtures: [Fixture; 4],
    /// Each epoch has two batches with entries, and the first two then have a closing batch.
    batches: Vec<Batch>,
    /// The log after each number of batches, from none.
    logs: Vec<Log>,
}

impl Epochs {
    fn new() -> Self {
        let first = Fixture::new(4);
        let second = first.successor(2..9, |file| {
            file.parameters.max_lifetime_ms = 600_000;
            file.parameters.max_payload_bytes += 1;
        });
        let third = second.successor(9..13, |file| file.protocol = Some(11));
        let brief = Fixture::with_lifetime(4, 255_999);
        let (mut log, fixtures) = (first.log(), [first, second, third, brief]);
        let (mut batches, mut logs) = (Vec::new(), vec![log.clone()]);
        for at in 0..8 {
            let log_time_ms = NOW_MS + 100 * at;
            batches.push(match at % 3 {
                2 => log.close(log_time_ms, &fixtures[at as usize / 3 + 1]),
                _ => log.append(log_time_ms, transactions(&fixtures[0], 2 * at..2 * at + 2)),
            });
            logs.push(log.clone());
        }
        Self { fixtures, batches, logs }
    }

    /// The closing proof of epoch 1 or 2.
    fn closing(&self, epoch: usize) -> ClosingProof {
        ClosingProof::of(&self.batches[3 * epoch - 1]).unwrap()
    }

    /// Another closing proof of epoch 1 or 2, for members 20 to 23.
    fn rival(&self, epoch: usize) -> ClosingProof {
        let thieves = self.fixtures[epoch - 1].successor(20..24, |_| ());
        let batch = self.logs[3 * epoch - 1].clone().close(NOW_MS + 1_000, &thieves);
        ClosingProof::of(&batch).unwrap()
    }

    /// A batch of one entry after the first `length`, which `signers` certify after `edit`.
    fn forged(&self, length: usize, signers: usize, edit: impl FnOnce(&mut Header)) -> Batch {
        let (mut log, fixture) = (self.logs[length].clone(), &self.fixtures[signers - 1]);
        let entries = Entries::new(transactions(fixture, 99..100), Vec::new());
        let batch = log.append_with(log.last.log_time_ms + 1, entries, edit);
        let certificate = fixture.certificate(batch.header(), fixture.log().signers.into_iter());
        let certified = Arc::new(CertifiedHeader { certificate, ..(*batch.certified).clone() });
        Batch { certified, ..batch }
    }

    /// A child of epoch 1's closing header, which the retired members certify in their own epoch.
    fn child_in_the_closed_epoch(&self) -> Batch {
        self.forged(3, 1, |it| (it.epoch, it.opened_by) = (1, Digest::ZERO))
    }

    /// A batch that closes epoch 1 with this checkpoint and fingerprint.
    fn closed_with(&self, checkpoint: impl Into<bytes::Bytes>, next: Digest) -> Batch {
        let mut log = self.logs[2].clone();
        log.checkpoint = checkpoint.into();
        log.append_with(NOW_MS + 200, Entries::new(Vec::new(), Vec::new()), |it| it.next = next)
    }

    /// A batch that closes epoch 1 with a checkpoint of `bytes`.
    fn padded(&self, bytes: usize) -> Batch {
        let (file, next) = (self.fixtures[1].json(), self.fixtures[1].committee.fingerprint());
        let state = vec![0; bytes - file.len() - 4];
        self.closed_with(ClosingProof::checkpoint(&state, file.as_bytes()), next)
    }

    /// Each verifier's pinned epoch, and the closing proofs that it has been given.
    fn verifiers(&self) -> BTreeMap<&'static str, (usize, Vec<ClosingProof>)> {
        let (first, second) = (self.closing(1), self.closing(2));
        BTreeMap::from([
            ("1", (1, vec![])),
            ("1_to_2", (1, vec![first.clone()])),
            ("1_to_3", (1, vec![first.clone(), second.clone()])),
            ("2_to_3", (2, vec![second.clone()])),
            ("3", (3, vec![])),
            ("brief", (4, vec![])),
            ("stopped", (1, vec![first, second, self.rival(1)])),
        ])
    }
}

fn closing_proofs(story: &Epochs) -> Vec<(&'static str, Case)> {
    let (first, second) = (story.closing(1), story.closing(2));
    let all = |name, proofs: &[&ClosingProof], error| {
        case(name, &first, error)
            .edit(|it| *it = proofs.iter().flat_map(|it| it.to_bytes()).collect())
    };
    let of = |name, Batch { certified, checkpoint, .. }: Batch, error| {
        case(name, &ClosingProof { certified, checkpoint }, error)
    };
    let signed_by = |signers| {
        let certificate = story.fixtures[0].certificate(first.header(), signers);
        let certified = Arc::new(CertifiedHeader { certificate, ..(*first.certified).clone() });
        ClosingProof { certified, ..first.clone() }
    };
    let early = ConfirmedHeader::from(story.fixtures[0].early(first.header(), 0..3)).to_bytes();
    let early =
        case("early", &first, "not_final").edit(|it| it[5..][..390].copy_from_slice(&early));
    let vouching = [&story.batches[..3], &[story.child_in_the_closed_epoch()]].concat();
    let (next, usurper) = (first.header().next, story.rival(1).header().next);
    let mut unlinked = story.logs[5].clone();
    unlinked.last.opened_by = story.rival(1).header().digest();
    let mut sooner = story.logs[1].clone();
    let limit = Batch::MAX_BLS_CLOSING_CHECKPOINT_BYTES;
    vec![
        ("1", all("none", &[], GOOD)),
        ("1", all("one", &[&first], GOOD)),
        ("1", all("two", &[&first, &second], GOOD)),
        ("1", all("two, in the wrong order", &[&second, &first], "wrong_epoch")),
        ("1_to_2", all("the next", &[&second], GOOD)),
        ("1_to_3", all("both again", &[&second, &first], GOOD)),
        ("1_to_2", case("again, by another quorum", &signed_by(1..4), GOOD)),
        ("1_to_2", case("again, by too few", &signed_by(2..4), "too_few_signers")),
        ("3", all("from before the pinned epoch", &[&first, &story.rival(1)], GOOD)),
        ("1", case("too few signers", &signed_by(0..2), "too_few_signers")),
        ("1", early),
        ("1", of("vouched for in its own epoch", vouched(&vouching, 2, 3), "malformed")),
        ("1", of("vouched for by the next epoch", vouched(&story.batches, 2, 3), "malformed")),
        ("1", of("a header that closes nothing", story.batches[1].clone(), "malformed")),
        (
            "1",
            of(
                "signed by the next committee",
                story.forged(2, 2, |it| it.next = next),
                "bad_signature",
            ),
        ),
        (
            "1",
            case(
                "another checkpoint",
                &ClosingProof { checkpoint: story.rival(1).checkpoint, ..first.clone() },
                "mismatch",
            ),
        ),
        (
            "1",
            of(
                "another fingerprint",
                story.closed_with(first.checkpoint.clone(), usurper),
                "mismatch",
            ),
        ),
        ("1", of("no room for a length", story.closed_with(vec![0; 3], next), "malformed")),
        (
            "1",
            of(
                "a length past the front",
                story.closed_with(vec![0, 0, 0, 0, 2], next),
                "malformed",
            ),
        ),
        ("1", of("an empty file", story.closed_with(vec![0; 4], next), BAD)),
        ("1", of("a checkpoint of over 128 KiB", story.padded(limit + 1), "malformed")),
        ("1", case("version 2", &first, "version").edit(|it| it[4] = 2)),
        ("1", case("a byte left over", &first, "malformed").edit(|it| it.push(0))),
        (
            "1_to_2",
            of(
                "off the first one's chain",
                unlinked.close(NOW_MS + 500, &story.fixtures[2]),
                OUTSIDE,
            ),
        ),
        ("1", all("rivals", &[&first, &story.rival(1)], "rival_closing")),
        ("1_to_3", case("a rival of an older epoch", &story.rival(1), "rival_closing")),
        ("1_to_3", case("a rival of the last closed epoch", &story.rival(2), "rival_closing")),
        (
            "1_to_3",
            of(
                "a rival at a lower height",
                sooner.close(NOW_MS + 1, &story.fixtures[1]),
                "rival_closing",
            ),
        ),
        (
            "1_to_3",
            case("a rival with a bad signature", &story.rival(1), "bad_signature")
                .edit(|it| it[45] ^= 1),
        ),
        ("stopped", case("after rivals", &first, "rival_closing")),
    ]
}

/// Closing proofs of epoch 1 whose files are on either side of the rules for successors.
fn successors(story: &Epochs) -> Vec<(&'static str, Case)> {
    let closed = |name, text: &[u8], next: &Fixture, error| {
        let checkpoint = ClosingProof::checkpoint(b"state", text);
        let batch = story.closed_with(checkpoint, next.committee.fingerprint());
        ("1", case(name, &ClosingProof::of(&batch).unwrap(), error))
    };
    let with = |name, edit: fn(&mut CommitteeFile), error| {
        let next = story.fixtures[0].successor(0..4, edit);
        closed(name, next.json().as_bytes(), &next, error)
    };
    let same = story.fixtures[0].successor(0..4, |_| ());
    let padded = |bytes: usize| format!("{}{}", same.json(), " ".repeat(bytes - same.json().len()));
    let mut unproven = same.committee.file().clone();
    unproven.members[0].possession = unproven.members[1].possession;
    let mut garbled = same.json().into_bytes();
    garbled[same.json().find("member-0").unwrap()] = 0xff;
    vec![
        with("the same members", |_| (), GOOD),
        with("an unknown protocol", |it| it.protocol = Some(u32::MAX), GOOD),
        with("the ledger has moved", |it| it.ledger.url = "https://example.com".into(), GOOD),
        with("a longer segment", |it| it.parameters.max_segment_length += 1, GOOD),
        with("no protocol", |it| (it.version, it.protocol) = (1, None), BAD),
        with("another network", |it| it.network = NetworkId([7; 8]), BAD),
        with("the same epoch", |it| it.epoch = 1, BAD),
        with("an epoch skipped", |it| it.epoch = 3, BAD),
        with(
            "another ledger",
            |it| {
                it.ledger.id =
                    larkspur_proof::LedgerId::Key(SecretKey::from_seed(&[7; 32]).public().into())
            },
            BAD,
        ),
        with("smaller payloads", |it| it.parameters.max_payload_bytes -= 1, BAD),
        with("a shorter lifetime", |it| it.parameters.max_lifetime_ms -= 1, BAD),
        with("a shorter segment", |it| it.parameters.max_segment_length -= 1, BAD),
        with("less forcing", |it| it.parameters.max_forced_per_round -= 1, BAD),
        closed("a false proof of possession", json!(unproven).to_string().as_bytes(), &same, BAD),
        closed("a file that is not UTF-8", &garbled, &same, BAD),
        closed("a file of 96,000 bytes", padded(96_000).as_bytes(), &same, GOOD),
        closed("a file of 96,001 bytes", padded(96_001).as_bytes(), &same, BAD),
    ]
}

fn preconfirmations(story: &Epochs) -> Vec<(&'static str, Case)> {
    let at = |index: usize| confirmed(&story.batches[index], 1);
    let forged = |name, batch: Batch, error| case(name, &confirmed(&batch, 0), error);
    let lasting = |length: usize| {
        let transaction = story.fixtures[0].transaction(0, NOW_MS + 400_000);
        story.logs[length].clone().append(NOW_MS + 100 * length as u64, vec![transaction])
    };
    let large = |length: usize| {
        let payload = &vec![0; Parameters::default().max_payload_bytes as usize + 1];
        let (network, sender) = (story.fixtures[0].committee.network(), &story.fixtures[0].sender);
        let draft =
            TransactionDraft { network, via: Via::Either, expiry_ms: EXPIRY_MS, salt: 0, payload };
        story.logs[length].clone().append(NOW_MS + 1, vec![draft.sign(sender)])
    };
    let late = || story.forged(1, 1, |it| it.log_time_ms = NOW_MS + 200);
    let child = || story.child_in_the_closed_epoch();
    let early_child = early(&story.fixtures[0], &confirmed(&child(), 0));
    vec![
        ("1_to_3", case("of the first epoch", &at(0), GOOD)),
        ("1_to_3", case("just before a closing header", &at(1), GOOD)),
        ("1_to_3", case("just after a closing header", &at(3), GOOD)),
        ("1_to_3", case("of the third epoch", &at(7), GOOD)),
        ("1_to_3", case("early, of a closed epoch", &early(&story.fixtures[1], &at(4)), GOOD)),
        ("1_to_3", forged("vouched for by a closing header", vouched(&story.batches, 0, 2), GOOD)),
        (
            "1_to_3",
            forged("vouched for by the next epoch", vouched(&story.batches, 0, 3), "malformed"),
        ),
        ("1", case("of the first epoch, with no closing proof", &at(0), GOOD)),
        ("1", case("of the second epoch, with no closing proof", &at(3), "wrong_epoch")),
        ("1_to_2", case("of the third epoch, with one closing proof", &at(6), "wrong_epoch")),
        ("2_to_3", case("from before the pinned epoch", &at(0), "wrong_epoch")),
        ("2_to_3", case("of a later pinned epoch", &at(3), GOOD)),
        ("3", case("of the newest pinned epoch", &at(7), GOOD)),
        ("1", forged("a closing header's child in its epoch, unknown to be that", child(), GOOD)),
        ("1_to_2", forged("a closing header's child in its epoch", child(), OUTSIDE)),
        ("1_to_2", case("the same, early", &early_child, OUTSIDE)),
        ("1_to_3", forged("at a closing header's height", story.forged(2, 1, |_| ()), OUTSIDE)),
        ("1_to_3", forged("dated at its epoch's end", late(), OUTSIDE)),
        (
            "1_to_3",
            forged(
                "forged by retired keys, and dated before their end",
                story.forged(0, 1, |it| it.log_time_ms = NOW_MS),
                GOOD,
            ),
        ),
        (
            "1_to_3",
            forged(
                "opened by another header",
                story.forged(7, 3, |it| it.opened_by.0[0] ^= 1),
                OUTSIDE,
            ),
        ),
        (
            "1_to_3",
            forged(
                "dated before its epoch began",
                story.forged(7, 3, |it| it.log_time_ms = NOW_MS),
                OUTSIDE,
            ),
        ),
        (
            "1_to_3",
            forged("signed by the committee before", story.forged(7, 2, |_| ()), "bad_signature"),
        ),
        ("1_to_3", forged("within its epoch's longer lifetime", lasting(3), GOOD)),
        ("1_to_3", forged("within a later epoch's lifetime only", lasting(0), "outside_lifetime")),
        ("1_to_3", forged("within a later epoch's payload limit only", large(0), "oversized")),
        ("stopped", case("after rivals", &at(0), "rival_closing")),
    ]
}

fn batches(story: &Epochs) -> Vec<(&'static str, Case)> {
    let limit = Batch::MAX_BLS_CLOSING_CHECKPOINT_BYTES;
    let log = (1..).zip(&story.batches);
    let log = log.map(|(height, it)| ("1_to_3", case(&format!("height {height}"), it, GOOD)));
    log.chain([
        ("1", case("a closing checkpoint of 128 KiB", &story.padded(limit), GOOD)),
        ("1", case("a closing checkpoint of over 128 KiB", &story.padded(limit + 1), "malformed")),
        (
            "1_to_2",
            case(
                "a closing header's child in its epoch",
                &story.child_in_the_closed_epoch(),
                OUTSIDE,
            ),
        ),
    ])
    .collect()
}

fn settlement_proofs(story: &Epochs) -> Vec<(&'static str, Case)> {
    let of = |log: &Log, batches: &[Batch], index: usize| {
        let Preconfirmation { certified, id, entry, path, .. } = confirmed(&batches[index], 0);
        let (round, header) = (next_round(log, Vec::new()).round, certified.header().clone());
        SettlementProof {
            round,
            header,
            header_path: history_path(batches, index),
            id,
            entry,
            path,
        }
    };
    let at = |index| of(&story.logs[8], &story.batches, index);
    let mut other = story.logs[2].clone();
    let longer = other.append(NOW_MS + 900, transactions(&story.fixtures[0], 99..100));
    let overruled = of(&other, &[&story.batches[..2], &[longer]].concat(), 2);
    vec![
        ("1_to_3", case("of the third epoch", &at(7), GOOD)),
        ("1", case("of the first epoch, in a round of the third", &at(0), GOOD)),
        ("1", case("of the third epoch, with no closing proof", &at(7), "wrong_epoch")),
        ("3", case("from before the pinned epoch", &at(0), GOOD)),
        ("1_to_3", case("the ledger outranks a closing proof", &overruled, GOOD)),
        ("stopped", case("after rivals", &at(0), GOOD)),
    ]
}

fn evidence(story: &Epochs) -> Vec<(&'static str, Case)> {
    let claim = |batch: &Batch| Claim::from(batch.certified.clone());
    let of = |name, first: &Batch, second: &Batch, error| {
        case(name, &Evidence::new(claim(first), claim(second)), error)
    };
    let rivals = |name, epoch| {
        let [first, second] =
            [story.closing(epoch), story.rival(epoch)].map(|it| it.certified.into());
        case(name, &Evidence::new(first, second), GOOD)
    };
    let (batches, child) = (&story.batches, story.child_in_the_closed_epoch());
    let far = story.forged(3, 1, |it| {
        (it.epoch, it.opened_by, it.height) = (1, Digest::ZERO, Height(9));
        it.log_time_ms += 100;
    });
    let reopened = story.forged(1, 1, |it| it.opened_by = it.parent);
    // The second epoch's first header has an early certificate, and a long rival chain leaves its view.
    let early = story.fixtures[1].early(batches[3].header(), 0..5);
    let (mut log, mut long) = (story.logs[3].clone(), batches[..3].to_vec());
    long.push(log.open(View(1), None, NOW_MS + 300, Vec::new()));
    long.extend((1..=257).map(|nth| log.append(NOW_MS + 300 + nth, Vec::new())));
    let opened = |name, above: usize, error| {
        let path = if above > 0 { history_path(&long[..3 + above], 3) } else { Default::default() };
        let opening =
            Some(Opening { path, ..Opening::of(&long[3], Some(long[2].header().clone())) });
        let (first, second) =
            (ConfirmedHeader::from(early.clone()).into(), claim(&long[3 + above]).into());
        case(name, &Evidence { first, second, opening }, error)
    };
    let again = story.logs[3].clone().append(NOW_MS + 300, transactions(&story.fixtures[0], 0..1));
    let unsigned = CertifiedHeader {
        certificate: batches[3].certified.certificate.clone(),
        ..(*again.certified).clone()
    };
    let unsigned = Batch { certified: unsigned.into(), ..again.clone() };
    let repeated = |name, later: &Batch, error| {
        let [first, second] = [&batches[0], later].map(|it| it.preconfirmation(0).unwrap().into());
        case(name, &Evidence::new(first, second), error)
    };
    vec![
        ("1_to_2", repeated("positions in two epochs", &again, GOOD)),
        (
            "1_to_2",
            repeated("positions in two epochs, the later not signed", &unsigned, "bad_signature"),
        ),
        ("1", repeated("positions in two epochs, the later not known", &again, "wrong_epoch")),
        ("1", of("a closing header, and its child in the same epoch", &batches[2], &child, GOOD)),
        ("1_to_3", of("a closing header, and one far above it", &batches[2], &far, GOOD)),
        ("1", of("a child with another opened_by", &batches[0], &reopened, GOOD)),
        ("1", rivals("rival closing headers", 1)),
        ("stopped", rivals("rival closing headers, to the verifier that they stopped", 1)),
        ("1_to_3", rivals("rival closing headers of the second epoch", 2)),
        ("1_to_3", of("a closing header, and its parent", &batches[2], &batches[1], "no_conflict")),
        ("1_to_3", of("headers of two epochs", &child, &batches[3], "wrong_epoch")),
        ("1_to_2", opened("an opening whose parent closed the epoch before", 0, GOOD)),
        ("1_to_2", opened("an opening 256 heights below its rival", 256, GOOD)),
        ("1_to_2", opened("an opening 257 heights below its rival", 257, "mismatch")),
        ("1_to_2", of("a voucher 256 heights up", &batches[3], &vouched(&long, 3, 259), GOOD)),
        (
            "1_to_2",
            of("a voucher 257 heights up", &batches[3], &vouched(&long, 3, 260), "malformed"),
        ),
    ]
}

/// The look-back (A6) is 256 headers for the first committee, and none for the brief one.
fn evidence_that_looks_back(story: &Epochs) -> Vec<(&'static str, Case)> {
    let mut cases = Vec::new();
    for (verifier, fixture) in [("1", &story.fixtures[0]), ("brief", &story.fixtures[3])] {
        let mut log = fixture.log();
        let mut chain = vec![log.open(View(1), None, NOW_MS, transactions(fixture, 0..1))];
        chain.push(log.append(NOW_MS + 1, transactions(fixture, 0..1)));
        chain.extend((2..=257).map(|nth| log.append(NOW_MS + nth, Vec::new())));
        let entry = |batch: &Batch| Claim::from(batch.preconfirmation(0).unwrap());
        let repeated = |first: &Batch, second: &Batch| Evidence::new(entry(first), entry(second));
        // An early header of view 0 is abandoned for the one at `at`, which vouches for the second.
        let abandoned = |at: usize| {
            let header = Header { view: View(0), ..chain[at].header().clone() };
            let path = history_path(&chain[..1], 0);
            Evidence {
                first: ConfirmedHeader::from(fixture.early(&header, 0..3)).into(),
                second: vouched(&chain, 1, at).certified.into(),
                opening: Some(Opening { path, ..Opening::of(&chain[0], None) }),
            }
        };
        let [lower, higher] = [0, 1].map(|at| vouched(&chain, at, 2));
        let mut other = fixture.log();
        let fork = [0, 1, 2, 3].map(|nth| other.append(NOW_MS + nth, Vec::new()));
        let forked =
            Evidence::new(lower.certified.clone().into(), vouched(&fork, 0, 3).certified.into());
        for (name, evidence, names) in [
            ("vouchers for two headers of one height", forked, true),
            ("a voucher for the higher of two positions", repeated(&chain[0], &higher), true),
            ("a voucher for the lower of them", repeated(&lower, &chain[1]), verifier == "1"),
            ("an opening 256 heights below both signed headers", abandoned(256), verifier == "1"),
            ("an opening 257 heights below both signed headers", abandoned(257), false),
        ] {
            let name = format!("{name}, to verifier {verifier}");
            let culprits = evidence.verify(&fixture.committee).unwrap().culprits;
            assert_eq!(!culprits.is_empty(), names, "{name}");
            cases.push((verifier, case(&name, &evidence, GOOD)));
        }
    }
    cases
}

/// Every ordered pair of the true headers, and a true header with each forged one.
fn header_pairs(story: &Epochs) -> Vec<(&'static str, Case)> {
    let header = |index: usize| story.batches[index].header().clone();
    let pair = |name: &str, earlier: Header, later: Header, is_possible: bool| {
        assert_eq!(earlier.may_lead_to(&later), is_possible, "{name}");
        ("1", case(name, &earlier, GOOD).edit(|it| later.write(it)))
    };
    let edited = |name, earlier, later, edit: fn(&mut Header), is_possible| {
        let mut later = header(later);
        edit(&mut later);
        pair(name, header(earlier), later, is_possible)
    };
    let true_ones = (0..8).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
    let true_ones = true_ones.map(|(earlier, later)| {
        pair(
            &format!("heights {} and {}", earlier + 1, later + 1),
            header(earlier),
            header(later),
            true,
        )
    });
    let last_of_all = Header { epoch: u64::MAX, ..header(2) };
    let wrapped = Header {
        epoch: 0,
        parent: last_of_all.digest(),
        opened_by: last_of_all.digest(),
        ..header(3)
    };
    true_ones
        .chain([
            edited("a closing header's child in its epoch", 2, 3, |it| it.epoch = 1, false),
            edited("a closing header's child two epochs on", 2, 3, |it| it.epoch = 3, false),
            edited(
                "a closing header's child with no opened_by",
                2,
                3,
                |it| it.opened_by = Digest::ZERO,
                false,
            ),
            edited(
                "a closing header's child that closes too",
                2,
                3,
                |it| it.next = it.parent,
                true,
            ),
            edited("a new epoch with no closing header", 0, 1, |it| it.epoch = 2, false),
            edited("another opened_by in one epoch", 3, 4, |it| it.opened_by = it.parent, false),
            edited("the same, two steps on", 3, 5, |it| it.opened_by = it.parent, false),
            edited("a closing header's grandchild in its epoch", 2, 4, |it| it.epoch = 1, false),
            edited(
                "its grandchild with another opened_by",
                2,
                4,
                |it| it.opened_by = it.parent,
                false,
            ),
            edited("its grandchild two epochs on", 2, 4, |it| it.epoch = 3, true),
            edited("its grandchild three epochs on", 2, 4, |it| it.epoch = 4, false),
            edited(
                "two epochs on in two steps, from no closing header",
                1,
                3,
                |it| it.epoch = 3,
                false,
            ),
            edited("an earlier epoch", 3, 7, |it| it.epoch = 1, false),
            pair("an epoch that wraps round", last_of_all, wrapped, false),
        ])
        .collect()
}

fn committee_files(story: &Epochs) -> Value {
    let edited = |edit: fn(&mut Value)| {
        let mut file = json!(story.fixtures[2].committee.file());
        edit(&mut file);
        file.to_string()
    };
    let on_chain = |edit: fn(&mut Value)| {
        let mut file = json!(story.fixtures[0].on_chain().committee.file());
        edit(&mut file);
        file.to_string()
    };
    let files = [
        ("version 2", edited(|_| ()), GOOD),
        ("a first epoch of version 2", edited(|it| it["epoch"] = 1.into()), GOOD),
        (
            "another protocol, and so another fingerprint",
            edited(|it| it["protocol"] = 0.into()),
            GOOD,
        ),
        (
            "another name, and so another fingerprint",
            edited(|it| it["members"][0]["name"] = "Ærø".into()),
            GOOD,
        ),
        (
            "another address, and so the same fingerprint",
            edited(|it| it["members"][0]["url"] = "x".into()),
            GOOD,
        ),
        ("version 1 with a protocol", edited(|it| it["version"] = 1.into()), "version"),
        ("version 3", edited(|it| it["version"] = 3.into()), "version"),
        ("a protocol that is null", edited(|it| it["protocol"] = Value::Null), BAD),
        ("a protocol that is text", edited(|it| it["protocol"] = "11".into()), BAD),
        ("a protocol over a u32", edited(|it| it["protocol"] = (1_u64 << 32).into()), BAD),
        ("a contract", on_chain(|_| ()), GOOD),
        (
            "a contract in upper case",
            on_chain(|it| it["ledger"]["contract"] = format!("0x{}", "AB".repeat(20)).into()),
            GOOD,
        ),
        (
            "a contract on another chain",
            on_chain(|it| it["ledger"]["chain_id"] = u32::MAX.into()),
            GOOD,
        ),
        (
            "a contract without 0x",
            on_chain(|it| it["ledger"]["contract"] = "ab".repeat(20).into()),
            BAD,
        ),
        ("a contract and a key", on_chain(|it| it["ledger"]["key"] = "00".repeat(32).into()), BAD),
        ("a contract on chain 0", on_chain(|it| it["ledger"]["chain_id"] = 0.into()), BAD),
        (
            "a contract with rounds of 0 s",
            on_chain(|it| it["ledger"]["round_seconds"] = 0.into()),
            BAD,
        ),
        (
            "a contract with payloads over 64 KiB",
            on_chain(|it| it["parameters"]["max_payload_bytes"] = 65_537.into()),
            BAD,
        ),
        (
            "a contract in version 1",
            on_chain(|it| {
                it["version"] = 1.into();
                it.as_object_mut().unwrap().remove("protocol");
            }),
            BAD,
        ),
    ];
    let vector = |(name, text, error): (&str, String, &str)| {
        finish(json!({ "text": text }), name, outcome::of_committee(&text), error)
    };
    files.into_iter().map(vector).collect()
}

#[test]
fn the_published_vectors_of_epochs_are_what_this_build_writes_and_verifies() {
    let story = Epochs::new();
    let mut all = json!({ "version": 1, "committee_files": committee_files(&story) });
    for (name, (pinned, proofs)) in story.verifiers() {
        let proofs: Vec<_> = proofs.iter().flat_map(Codec::to_bytes).collect();
        let file = story.fixtures[pinned - 1].committee.file();
        all["verifiers"][name] =
            json!({ "committee": file, "closing_proofs": hex::encode(proofs) });
    }
    let verifiers: BTreeMap<String, Committees> = outcome::verifiers(&all).collect();
    let sections = [
        ("closing_proofs", closing_proofs(&story).into_iter().chain(successors(&story)).collect()),
        ("header_pairs", header_pairs(&story)),
        ("preconfirmations", preconfirmations(&story)),
        ("batches", batches(&story)),
        ("settlement_proofs", settlement_proofs(&story)),
        (
            "evidence",
            evidence(&story).into_iter().chain(evidence_that_looks_back(&story)).collect(),
        ),
    ];
    for (kind, cases) in sections {
        let vector = |(name, case): &(&str, Case)| case.to_json(kind, name, &verifiers[*name]);
        all[kind] = cases.iter().map(vector).collect();
    }
    check_published("epoch-vectors.json", &all);
}
