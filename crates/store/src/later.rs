//! Where the payloads are that came after their batches (W27).

use std::collections::BTreeMap;

use larkspur_proof::Height;

use crate::{frame::Extent, record::LaterRef};

/// The blobs of such records, by the height of their batch. Pruning bounds it, as it does the log.
#[derive(Default)]
pub struct LaterIndex(BTreeMap<Height, Vec<Extent>>);

impl LaterIndex {
    pub fn extend(&mut self, records: impl IntoIterator<Item = LaterRef>) {
        records.into_iter().for_each(|it| self.0.entry(it.height).or_default().push(it.bytes));
    }

    pub fn of(&self, height: Height) -> Vec<Extent> {
        self.0.get(&height).cloned().unwrap_or_default()
    }

    /// The records in one log file.
    pub fn in_file(&self, file: u64) -> Vec<LaterRef> {
        let all = self.0.iter().flat_map(|(&height, blobs)| {
            blobs.iter().map(move |&bytes| LaterRef { height, bytes })
        });
        all.filter(|it| it.bytes.file == file).collect()
    }

    pub fn forget_below(&mut self, height: Height) {
        self.0 = self.0.split_off(&height);
    }

    pub fn forget_above(&mut self, height: Height) {
        self.0.split_off(&height.next());
    }
}
