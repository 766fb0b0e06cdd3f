//! The lies, each with the checks that must notice it.

use audit::{
    check::Check::{self, *},
    format::{Header, Input},
    record::{Event, Item, Question, What},
    wire::v1,
    workload::Kind,
};
use bytes::Bytes;
use prost::Message;

use crate::Run;

/// Where a header has these fields.
const LOG_TIME_AT: usize = 25;
const OFFSET_END: usize = 45;

type Doctoring = (&'static str, &'static [Check], fn(&mut Run));

pub const ALL: &[Doctoring] = &[
    (
        "some confirmations name other positions",
        &[P1OnePosition, P2SettlesThere, P2Prefix, P7NoConflict, Certificates],
        |run| {
            responses(run, 2, |response| {
                for group in &mut response.confirmed {
                    flip(&mut group.certified_header, OFFSET_END - 3);
                }
            });
        },
    ),
    ("a batch settles twice", &[P1SettledOnce, P2Chain], |run| {
        let fullest = run.batches.iter().max_by_key(|batch| batch.len()).cloned();
        run.batches.extend(fullest);
    }),
    ("the log loses its tail in a crash", &[P6Kept, P2SettlesThere, RoundsChain], |run| {
        run.batches.truncate(run.batches.len() / 4);
    }),
    ("every wait is a second longer", &[P3Fast], |run| {
        let made = run.events.iter_mut().filter(|event| matches!(event.what, What::Made { .. }));
        made.for_each(|event| event.at_ms -= 1000);
    }),
    ("one answer never comes", &[P4Answered], |run| drop(run.events.remove(last_answer(run)))),
    ("one answer comes twice", &[P4AnsweredOnce], |run| {
        run.events.insert(last_answer(run), run.events[last_answer(run)].clone());
    }),
    ("good ones are called badly signed", &[P4TrueRefusal], |run| refuse(run, "bad_signature")),
    ("sequenced ones are called expired", &[TrueExpired], |run| refuse(run, "expired")),
    ("a badly signed one settled", &[P5Authentic], |run| {
        for event in &mut run.events {
            if let What::Made { recipe, .. } = &mut event.what
                && recipe.kind == Kind::Ordered
            {
                recipe.kind = Kind::BadSignature;
            }
        }
    }),
    ("a forged copy displaces the real one", &[P5Authentic, P2Chain], |run| {
        let fullest = run.batches.iter_mut().max_by_key(|batch| batch.len()).unwrap();
        flip(fullest, fullest.len() - 1);
    }),
    ("log time is past the expiries", &[P5Unexpired], |run| {
        flip(run.batches.iter_mut().max_by_key(|batch| batch.len()).unwrap(), LOG_TIME_AT);
    }),
    ("a member never comes back", &[P6Returns], |run| {
        deny(run, "unreachable", |question| matches!(question, Question::Status { member: 2 }));
    }),
    ("a member dies by itself", &[P6NoCrash], |run| {
        run.faults += r#"{"at_ms": 1, "host": 2, "change": "crash", "why": "exit_-6"}"#;
    }),
    ("rounds with receipts never close", &[P8ReceiptHonoured, P8TwoRounds, P8WhileSilent], |run| {
        run.inboxes.truncate(1)
    }),
    ("receipts wait for three more rounds", &[P8TwoRounds], |run| {
        for event in &mut run.events {
            if let What::Asked { question: Question::Force { .. }, .. } = event.what {
                event.at_ms -= 10_000;
            }
        }
    }),
    ("forcing again gives another slot", &[OneSlot], |run| {
        let mut first = None;
        for event in &mut run.events {
            if let What::Asked { question: Question::Force { serial }, .. } = &mut event.what {
                *serial = *first.get_or_insert(*serial);
            }
        }
    }),
    ("a slot is void with no earlier position", &[Voids], void_only_positions),
    ("a path leads elsewhere", &[Proofs], |run| {
        responses(run, 100, |response| {
            let entries = response.confirmed.iter_mut().flat_map(|group| &mut group.entries);
            entries.for_each(|confirmed| confirmed.entry ^= 1);
        });
    }),
    ("a stream is sequenced backwards", &[StreamOrder], |run| {
        for event in &mut run.events {
            if let What::Sent { sendings, .. } = &mut event.what {
                sendings.reverse();
            }
        }
    }),
    ("a feed skips batches", &[FeedGapFree], |run| {
        run.events
            .retain(|Event { at_ms, what }| at_ms % 8 > 0 || !matches!(what, What::Fed { .. }));
    }),
    ("a feed has other data", &[FeedData], |run| {
        for event in &mut run.events {
            if let What::Fed { item: Item::Batch { data: Some(data), .. }, .. } = &mut event.what {
                data[0] ^= 1;
            }
        }
    }),
    ("a member denies positions", &[TrueNotFound], |run| deny(run, "not_found", is_lookup)),
    ("the ledger denies its receipts", &[TrueNotFound], |run| {
        deny(run, "not_found", |question| matches!(question, Question::LedgerLookup { .. }));
    }),
    ("what is unsettled is pruned", &[TruePruned], |run| deny(run, "pruned", is_lookup)),
    ("new submissions are called pruned", &[TruePruned], |run| refuse(run, "pruned")),
    ("a ledger that never stopped by itself says that it is stopping", &[P4TrueRefusal], |run| {
        // With these lines gone, the ledger counts as down from first to last.
        let is_up = |line: &&str| line.contains(r#""ledger""#) && line.contains(r#""up""#);
        run.faults = run.faults.lines().filter(|line| !is_up(line)).collect::<Vec<_>>().join("\n");
        deny(run, "shutting_down", |question| matches!(question, Question::Force { .. }));
    }),
    ("a member answers from its first state", &[FreshState], |run| {
        let mut first = None;
        for event in &mut run.events {
            if let What::Asked { question: Question::Status { .. }, answer: Ok(answer), .. } =
                &mut event.what
                && v1::MemberStatus::decode(&answer[..]).unwrap().refusing.is_none()
            {
                *answer = first.get_or_insert(answer.clone()).clone();
            }
        }
    }),
    ("the ledger signs a round anew", &[RoundsUnchanged], |run| {
        for event in &mut run.events {
            if let What::Round(inbox) = &mut event.what {
                flip(inbox, 23);
            }
        }
    }),
];

fn flip(bytes: &mut Bytes, at: usize) {
    let mut changed = bytes.to_vec();
    changed[at] ^= 1;
    *bytes = changed.into();
}

fn last_answer(run: &Run) -> usize {
    run.events.iter().rposition(|event| matches!(event.what, What::Answered { .. })).unwrap()
}

/// Changes the response in every `step`th event.
fn responses(run: &mut Run, step: usize, change: impl Fn(&mut v1::SubmitResponse)) {
    for event in run.events.iter_mut().step_by(step) {
        if let What::Answered { response, .. } = &mut event.what {
            let mut changed = v1::SubmitResponse::decode(&response[..]).unwrap();
            change(&mut changed);
            *response = changed.encode_to_vec().into();
        }
    }
}

fn refuse(run: &mut Run, code: &str) {
    responses(run, 100, |response| {
        let entries = response.confirmed.drain(..).flat_map(|group| group.entries);
        let numbers = entries.map(|confirmed| confirmed.number).collect();
        let refusal = Some(v1::Refusal { code: code.to_owned(), ..Default::default() });
        response.refused.push(v1::Refused { numbers, refusal });
    });
}

fn is_lookup(question: Question) -> bool {
    matches!(question, Question::Lookup { .. })
}

fn deny(run: &mut Run, code: &str, is_denied: fn(Question) -> bool) {
    for event in &mut run.events {
        if let What::Asked { question, answer, .. } = &mut event.what
            && is_denied(*question)
        {
            *answer = Err(code.to_owned());
        }
    }
}

/// Takes away the batches between the openings of segments, where void slots had their positions.
fn void_only_positions(run: &mut Run) {
    run.batches.retain(|batch| Header::read(&mut Input(batch)).unwrap().forced > 0);
}
