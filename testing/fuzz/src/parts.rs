//! What members exchange when each stores only some payloads: manifests, and batches with bare parts.

use std::sync::{Arc, LazyLock};

use larkspur_chain::{Bundle, Cursor, Manifest, PartialBatch, WholePart};
use larkspur_proof::{Batch, Entries, MemberId, Signature, codec::Codec, fixtures::in_bundles};

use crate::{
    Target,
    formats::canonical,
    sample::{SAMPLE, START_MS, committee},
};

/// Two forced slots, of which one is void, and two parts, of which one has dropped a transaction.
static IN_PARTS: LazyLock<Batch> = LazyLock::new(|| {
    let entries = in_bundles(Entries::new(SAMPLE.transactions.clone(), vec![1]), &["101", "1"]);
    SAMPLE.fixture.log().append_with(START_MS + 1, entries, |header| {
        let round = &SAMPLE.inboxes[0].round.header;
        (header.first.round, header.inbox, header.forced) = (round.round, round.digest(), 2);
    })
});

fn batches() -> impl Iterator<Item = &'static Batch> {
    SAMPLE.certified().chain([&*IN_PARTS])
}

/// Batches of both versions, with every part bare and with every part whole.
pub fn partial_batches() -> Vec<PartialBatch> {
    batches().flat_map(|batch| [PartialBatch::bare(batch), PartialBatch::whole(batch)]).collect()
}

pub fn whole_parts() -> Vec<WholePart> {
    PartialBatch::whole(&IN_PARTS).whole_parts().collect()
}

pub fn bundle(transactions: usize) -> Arc<Bundle> {
    let (cursor, some) = (Cursor { incarnation: 1, sequence: 0 }, &SAMPLE.transactions);
    Arc::new(Bundle::new(MemberId(3), cursor, &some[..transactions], |_| Signature([0; 64])))
}

pub const PARTIAL_BATCH: Target = Target {
    name: "partial_batch",
    seeds: || partial_batches().iter().map(Codec::to_bytes).collect(),
    run: |input| {
        let Some(batch) = canonical::<PartialBatch>(input) else { return false };
        // A restart's commands read these before they verify the certificate.
        for (entry, id) in batch.entries().live() {
            assert!(batch.slot(entry).is_none_or(|it| it.id() == id), "another id's payload");
        }
        assert_eq!(batch.to_batch().is_some(), batch.bare_parts().next().is_none());
        let is_good = batch.certified().verify(committee()).is_ok();
        let is_known = |known: &Batch| {
            (known.header(), PartialBatch::bare(known).entries())
                == (batch.header(), batch.entries())
        };
        assert!(!is_good || batches().any(is_known), "forged: {batch:?}");
        is_good
    },
};

pub const WHOLE_PART: Target = Target {
    name: "whole_part",
    seeds: || whole_parts().iter().map(Codec::to_bytes).collect(),
    run: |input| {
        let Some(part) = canonical::<WholePart>(input) else { return false };
        let fits = PartialBatch::bare(&IN_PARTS).fill(&part).is_ok();
        assert!(!fits || whole_parts().contains(&part), "forged: {part:?}");
        fits
    },
};

pub const MANIFEST: Target = Target {
    name: "manifest",
    seeds: || [0, 1, 5].map(|count| bundle(count).manifest().to_bytes()).into(),
    run: |input| {
        let Some(manifest) = canonical::<Manifest>(input) else { return false };
        assert_eq!(manifest.ids().len(), manifest.name().load.transactions);
        true
    },
};
