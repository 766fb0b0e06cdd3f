//! Restoring (G29): finding the headers that both directories have lost, without opening those. That
//! rebuilds the tree of headers if it is missing too, and so needs the digest of every one.

use std::{fs, ops::RangeInclusive};

use larkspur_proof::{Committee, Digest, Header, Height};

use super::{
    Directories, DiskError,
    batches::{HEADER_BYTES, HeaderRecord},
    label::{Kind, Label},
    mirror::{self, Mirror},
    open::{find_stores, once_unlocked},
    restore::FoundStore,
    validity,
};

pub(crate) struct LostHeaders {
    headers: Mirror,
    /// The search has come up to this header.
    searched: Height,
    /// No header in the files is later.
    limit: Height,
    _locked: [FoundStore; 2],
}

impl LostHeaders {
    pub(crate) fn open(dirs: &Directories, committee: &Committee) -> Result<Self, DiskError> {
        let key = committee.file().ledger.key().ok_or(DiskError::NotTheLedger)?;
        let ledger = validity::check(dirs, key)?;
        let _locked = once_unlocked(|| find_stores(dirs, committee, 0))?;
        let headers = Mirror::open(dirs, Label { ledger, kind: Kind::Headers })?;
        let paths = mirror::paths(dirs, Kind::Headers);
        let [first, second] = paths.map(|path| fs::metadata(path).map_or(0, |it| it.len()));
        let limit = Height(first.max(second) / HEADER_BYTES);
        Ok(Self { headers, searched: Height(0), limit, _locked })
    }

    /// The next run of lost heights, and the digest of its last header, which the one after it gives.
    pub(crate) fn next_run(&mut self) -> Result<Option<(RangeInclusive<u64>, Digest)>, DiskError> {
        let first = self.headers.find_end(self.searched.0 * HEADER_BYTES, 0)? / HEADER_BYTES + 1;
        let mut later = (first + 1..=self.limit.0).map(Height);
        let Some(next) = later.find_map(|it| HeaderRecord::at(&self.headers, it).ok()) else {
            return Ok(None);
        };
        self.searched = next.header.height;
        Ok(Some((first..=self.searched.0 - 1, next.header.parent)))
    }

    /// Takes a header whose digest was wanted. None of its ids lives longer than `lifetime_ms`.
    pub(crate) fn repair(&self, header: Header, lifetime_ms: u64) -> Result<(), DiskError> {
        let offset = (header.height.0 - 1) * HEADER_BYTES;
        self.headers.rewrite(offset, &HeaderRecord::without_batch(header, lifetime_ms)).map(drop)
    }
}
