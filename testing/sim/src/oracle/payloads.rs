//! Putting a batch together from the bodies that any member has written, as with fewer copies no member
//! may have it whole.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_proof::Height;
use larkspur_protocol::{Body, Contents, PartialEntries, UncertifiedBatch};

#[derive(Default)]
pub struct WrittenBodies(BTreeMap<Height, Vec<Body>>);

impl WrittenBodies {
    pub fn add(&mut self, body: &Body) {
        self.0.entry(body.height).or_default().push(body.clone());
    }

    pub fn forget_up_to(&mut self, height: Height) {
        self.0 = self.0.split_off(&height.next());
    }

    /// `None` if one of its payloads has never been written.
    pub fn complete(&self, batch: &UncertifiedBatch<PartialEntries>) -> Option<UncertifiedBatch> {
        let mut entries = Arc::unwrap_or_clone(batch.entries.clone());
        let mut bodies = self.0.get(&batch.header.height).into_iter().flatten();
        while entries.bare_parts().next().is_some() {
            let contents = Contents::from_body(bodies.next()?).expect("a member wrote it");
            entries.fill_from(contents.bundles());
        }
        entries.to_whole().map(|whole| batch.with(whole))
    }
}
