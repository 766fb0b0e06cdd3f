//! The Merkle tree of all posted headers, on disk, for the paths in settlement proofs.
//!
//! The file holds every full subtree's root in the order in which they become full, so it only
//! grows. It needs no checksums: whatever is read from it is checked against a signed root.

use std::{
    collections::BTreeMap,
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

use larkspur_proof::{
    Digest, Height,
    codec::Codec,
    merkle::{self, History},
};

use super::{At, DiskError};

const NODE_BYTES: u64 = size_of::<Digest>() as u64;

#[derive(Debug)]
pub(super) struct HeaderTree {
    file: File,
    path: PathBuf,
    /// The node that was written last at each level, and the height that it ends with. These are all
    /// that the next header needs, so a rebuild reads nothing of the file.
    written: Mutex<BTreeMap<u32, (u64, Digest)>>,
}

impl HeaderTree {
    pub(super) fn open(path: &Path) -> Result<Self, DiskError> {
        Ok(Self { file: super::open_file(path)?, path: path.to_owned(), written: Mutex::default() })
    }

    /// Writes the header's leaf and the nodes that it completes. Earlier ones must be there.
    pub(super) fn put(&self, height: Height, digest: &Digest) -> Result<(), DiskError> {
        self.put_all(height, std::slice::from_ref(digest))
    }

    /// The same for the headers from `first` on, in one write.
    pub(super) fn put_all(&self, first: Height, digests: &[Digest]) -> Result<(), DiskError> {
        let mut nodes = Vec::new();
        let mut written = self.written.lock().expect("nothing panics while it is held");
        for (height, digest) in (first.0..).zip(digests) {
            let (levels, mut node) = ((height - 1).trailing_ones(), merkle::header_leaf(digest));
            node.write(&mut nodes);
            for level in 0..levels {
                let last = height - (1 << level);
                let left = written.get(&level).filter(|it| it.0 == last);
                let left = left.map_or_else(|| self.node(last, level), |it| Ok(it.1))?;
                node = merkle::node(&left, &node);
                node.write(&mut nodes);
            }
            written.insert(levels, (height, node));
        }
        self.file.write_all_at(&nodes, bytes_of_tree(first.0 - 1)).at(&self.path)
    }

    pub(super) fn sync(&self) -> Result<(), DiskError> {
        self.file.sync_data().at(&self.path)
    }

    /// The right edge of the tree of the headers up to `height`.
    pub(super) fn history(&self, height: Height) -> Result<History, DiskError> {
        let mut encoding = height.to_bytes();
        self.peaks(0, height.0)?.iter().for_each(|peak| peak.write(&mut encoding));
        Ok(History::from_bytes(encoding)?)
    }

    /// The path of the header at `height` in the tree of the headers up to `last`.
    pub(super) fn path(&self, height: Height, last: Height) -> Result<merkle::Path, DiskError> {
        let mut siblings = Vec::new();
        for level in 0..last.0.next_power_of_two().trailing_zeros() {
            let start = ((height.0 - 1) >> level ^ 1) << level;
            let leaves = last.0.saturating_sub(start).min(1 << level);
            let peaks = self.peaks(start, leaves)?.into_iter().rev();
            siblings.extend(peaks.reduce(|right, left| merkle::node(&left, &right)));
        }
        Ok(merkle::Path(siblings))
    }

    /// The roots of the full subtrees that make up `leaves` leaves from `start`, largest first.
    fn peaks(&self, start: u64, leaves: u64) -> Result<Vec<Digest>, DiskError> {
        let levels = (0..u64::BITS).rev().filter(|level| leaves >> level & 1 == 1);
        levels.map(|level| self.node(start + (leaves >> level << level), level)).collect()
    }

    /// The root of the 2^`level` leaves that end with the header at height `last`.
    fn node(&self, last: u64, level: u32) -> Result<Digest, DiskError> {
        let mut node = Digest::ZERO;
        let offset = bytes_of_tree(last - 1) + u64::from(level) * NODE_BYTES;
        self.file.read_exact_at(&mut node.0, offset).at(&self.path)?;
        Ok(node)
    }
}

fn bytes_of_tree(leaves: u64) -> u64 {
    (2 * leaves - u64::from(leaves.count_ones())) * NODE_BYTES
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Header, fixtures::Fixture};

    use super::*;

    /// The writer rebuilds the tree if it cannot add a header, and stops if that fails too.
    #[test]
    fn the_tree_can_be_rebuilt_while_its_file_fails_reads() {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut history) = (dir.path().join("tree"), History::default());
        let mut tree = HeaderTree::open(&path).unwrap();
        tree.file = File::options().write(true).open(&path).unwrap();
        let genesis = Header::genesis(&Fixture::new(4).committee);
        for height in (1..=70).map(Height) {
            let header = Header { height, ..genesis.clone() };
            tree.put(height, &header.digest()).unwrap();
            history.push(&header.digest());
        }
        assert_eq!(HeaderTree::open(&path).unwrap().history(Height(70)).unwrap(), history);
    }

    #[test]
    fn every_path_in_every_prefix_leads_to_the_history_root() {
        let dir = tempfile::tempdir().unwrap();
        let tree = HeaderTree::open(&dir.path().join("tree")).unwrap();
        let genesis = Header::genesis(&Fixture::new(4).committee);
        let header = |height| Header { height: Height(height), ..genesis.clone() };
        for heights in [1..2, 2..7, 7..70, 70..71] {
            let digests = Vec::from_iter(heights.clone().map(|it| header(it).digest()));
            tree.put_all(Height(heights.start), &digests).unwrap();
        }

        let mut history = History::default();
        for last in 1..=70 {
            history.push(&header(last).digest());
            assert_eq!(tree.history(Height(last)).unwrap(), history);
            for height in 1..=last {
                let path = tree.path(Height(height), Height(last)).unwrap();
                assert!(header(height).is_in_history(&path, last, &history.root()));
            }
        }
    }
}
