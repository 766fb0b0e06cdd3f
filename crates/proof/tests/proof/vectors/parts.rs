//! Batches of version 3.

use std::sync::Arc;

use larkspur_proof::{Batch, Entries, Position, codec::Codec, fixtures::in_bundles};

use super::{Case, GOOD, case, certified::spoil_signature};
use crate::support::*;

pub fn batches(story: &Story) -> Vec<Case> {
    let entries = |count| Entries::new(transactions(&story.fixture, 0..count), Vec::new());
    let signed = |count, bundles: &[&str]| {
        story.fixture.log().append_with(NOW_MS, in_bundles(entries(count), bundles), |_| ())
    };
    let with = |batch: &Batch, entries| Batch { entries: Arc::new(entries), ..batch.clone() };
    let good = signed(3, &["101", "01"]);
    let recut = |bundles| with(&good, in_bundles(entries(3), bundles));
    let version_at = good.certified.to_bytes().len();
    let parts_at = version_at + 1 + good.checkpoint.to_bytes().len() + 4;
    let (count_at, kept_at) = (parts_at + 4, parts_at + 8);
    let set = |at: usize, number: u32| {
        move |bytes: &mut Vec<u8>| bytes[at..at + 4].copy_from_slice(&number.to_be_bytes())
    };
    vec![
        case("version 3", &good, GOOD),
        case("version 3, with nothing dropped", &signed(9, &["11111111", "1"]), GOOD),
        case("version 3, with a part of two bytes", &signed(2, &["010000001"]), GOOD),
        case("version 3, empty", &signed(0, &[]), GOOD),
        case("version 3, with forced entries and a void slot", &after_a_round(story), GOOD),
        case("version 2, named", &good, "version").edit(|it| it[version_at] = 2),
        case("version 4", &good, "version").edit(|it| it[version_at] = 4),
        case("a body of version 2 for one of 3", &with(&good, entries(3)), "mismatch"),
        case(
            "a body of version 3 for one of 2",
            &with(&story.batches[1], in_bundles(entries(0), &[])),
            "mismatch",
        ),
        case("a changed signature that is kept", &good, "mismatch").edit(spoil_signature),
        case("a changed signature that is dropped", &good, "mismatch")
            .edit(|it| it[kept_at + 1] ^= 1),
        // The bundle's signatures stay in their order, so only `kept` itself tells.
        case("a dropped signature swapped into a slot", &good, "mismatch").edit(|it| {
            let slots = good.entries.transactions();
            let second_ends = it.len() - slots[2].bytes().len();
            let (front, second) = it[..second_ends].split_at_mut(second_ends - 64);
            front[kept_at] = 0b1100_0000;
            front[kept_at + 1..][..64].swap_with_slice(second);
        }),
        case("parts cut in another place", &recut(&["10", "101"]), "mismatch"),
        case("parts with a slot too few", &signed(3, &["101"]), "malformed"),
        case("parts with a slot too many", &signed(1, &["1", "1"]), "malformed"),
        case("a part that keeps nothing", &signed(1, &["1", "0"]), "malformed"),
        case("a part of no transactions", &signed(1, &["1", ""]), "malformed"),
        case("a bit beyond a part's count", &good, "malformed")
            .edit(|it| it[kept_at] = 0b1001_0000),
        case("a part of over 1,024", &good, "malformed").edit(set(count_at, 1_025)),
        case("over 16,384 parts", &good, "malformed").edit(set(parts_at, 16_385)),
    ]
}

fn after_a_round(story: &Story) -> Batch {
    let (round, forced) = (&story.rounds[0].round.header, story.rounds[0].entries.transactions());
    let slots = [forced, &transactions(&story.fixture, 8..9)].concat();
    let entries = in_bundles(Entries::new(slots, vec![1]), &["01"]);
    story.forks[3].clone().append_with(NOW_MS + 60, entries, |header| {
        header.first = Position { round: round.round, offset: 0 };
        (header.forced, header.inbox) = (round.forced, round.digest());
    })
}
