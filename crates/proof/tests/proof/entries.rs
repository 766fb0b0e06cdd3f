//! Entries that share their transactions with bundles, and the limits on parts.

use std::sync::Arc;

use larkspur_proof::{
    Batch, Entries, Part, SharedSlots,
    codec::Codec,
    fixtures::{Fixture, in_bundles},
};

use crate::support::*;

#[test]
fn shared_slots_read_like_one_list() {
    let source = Arc::new(transactions(&Fixture::new(4), 0..9));
    let list = Entries::new([1, 2, 3, 5, 7, 8].map(|it| source[it].clone()).into(), Vec::new());
    let shared =
        [1..4, 4..4, 5..6, 7..9].map(|range| SharedSlots { source: source.clone(), range });
    let shared = Entries::assemble(shared.into(), Vec::new(), list.tree().clone());
    for entry in 0..8 {
        assert_eq!(shared.slot(entry), list.transactions().get(entry as usize));
    }
    assert_eq!((shared.count(), shared.bytes()), (6, 6 * source[0].bytes().len()));
    assert_eq!((&shared, shared.transactions()), (&list, list.transactions()));
}

/// These are too large for the vectors.
#[test]
fn parts_are_taken_up_to_their_limits_and_no_further() {
    let fixture = Fixture::new(4);
    let decodes = |parts: usize, count: usize| {
        let slots = vec![fixture.transaction(0, EXPIRY_MS); parts * count];
        let bits = "1".repeat(count);
        let entries = in_bundles(Entries::new(slots, Vec::new()), &vec![&bits[..]; parts]);
        Batch::from_bytes(fixture.log().append_with(NOW_MS, entries, |_| ()).to_bytes()).is_ok()
    };
    assert!(decodes(1, Part::MAX_COUNT) && !decodes(1, Part::MAX_COUNT + 1));
    assert!(decodes(Part::MAX_IN_BATCH, 1) && !decodes(Part::MAX_IN_BATCH + 1, 1));
}
