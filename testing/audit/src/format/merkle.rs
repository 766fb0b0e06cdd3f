//! Section 5: Merkle trees.

use super::{Digest, Id, sha256};

pub fn entry_leaf(id: &Id) -> Digest {
    sha256(&[&[0], id])
}

fn node(left: &Digest, right: &Digest) -> Digest {
    sha256(&[&[1], left, right])
}

pub fn void_leaf(id: &Id) -> Digest {
    sha256(&[&[2], id])
}

pub fn header_leaf(digest: &Digest) -> Digest {
    sha256(&[&[3], digest])
}

/// A tree that grows at its right edge, kept as the roots of its full subtrees.
#[derive(Default)]
pub struct Tree {
    pub(super) peaks: Vec<Digest>,
    pub(super) leaves: u64,
}

impl Tree {
    pub fn push(&mut self, leaf: Digest) {
        let merged = self.peaks.len() - self.leaves.trailing_ones() as usize;
        let peak = self.peaks.drain(merged..).rfold(leaf, |right, left| node(&left, &right));
        self.peaks.push(peak);
        self.leaves += 1;
    }

    pub fn root(&self) -> Digest {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| node(&left, &right)).unwrap_or_default()
    }
}

pub fn root(leaves: impl Iterator<Item = Digest>) -> Digest {
    let mut tree = Tree::default();
    leaves.for_each(|leaf| tree.push(leaf));
    tree.root()
}

pub fn proves(path: &[Digest], leaf: Digest, mut index: u64, mut count: u64, root: Digest) -> bool {
    if index >= count {
        return false;
    }
    let (mut hash, mut siblings) = (leaf, path.iter());
    while count > 1 {
        let is_right = index % 2 == 1;
        if is_right || index + 1 < count {
            let Some(sibling) = siblings.next() else { return false };
            hash = if is_right { node(sibling, &hash) } else { node(&hash, sibling) };
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    siblings.next().is_none() && hash == root
}
