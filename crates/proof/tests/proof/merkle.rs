//! Trees and histories, against the recursive definitions of RFC 6962, section 2.1.

use larkspur_proof::{
    Digest,
    codec::Codec,
    merkle::{History, Path, Tree, header_leaf},
};
use sha2::{Digest as _, Sha256};

fn split(leaves: &[Digest]) -> (&[Digest], &[Digest]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}

fn root(leaves: &[Digest]) -> Digest {
    match leaves {
        [] => Digest::ZERO,
        [leaf] => *leaf,
        _ => {
            let (left, right) = split(leaves);
            Digest(Sha256::digest([&[1][..], &root(left).0, &root(right).0].concat()).into())
        }
    }
}

fn path(leaves: &[Digest], index: usize) -> Vec<Digest> {
    match split(leaves) {
        ([], _) => Vec::new(),
        (left, right) if index < left.len() => [path(left, index), vec![root(right)]].concat(),
        (left, right) => [path(right, index - left.len()), vec![root(left)]].concat(),
    }
}

fn digests(count: u8) -> Vec<Digest> {
    (0..count).map(|number| Digest(Sha256::digest([number]).into())).collect()
}

#[test]
fn trees_match_the_definition() {
    for leaves in (0..=70).map(digests) {
        let tree = Tree::new(leaves.clone());
        assert_eq!(tree.root(), root(&leaves));
        (0..leaves.len()).for_each(|index| assert_eq!(tree.path(index).0, path(&leaves, index)));
    }
}

#[test]
fn a_path_proves_one_leaf_at_one_index() {
    for leaves in (1..=33).map(digests) {
        let (count, root) = (leaves.len() as u64, root(&leaves));
        for (index, &leaf) in (0..).zip(&leaves) {
            let path = Path(path(&leaves, index as usize));
            for claimed in (0..2 * count).chain([u64::MAX]) {
                assert_eq!(path.proves(leaf, claimed, count, &root), claimed == index);
            }
            assert!(!path.proves(Digest::ZERO, index, count, &root));
            assert!(!Path([&path.0[..], &[root]].concat()).proves(leaf, index, count, &root));
            if let Some((_, shorter)) = path.0.split_last() {
                assert!(!Path(shorter.to_vec()).proves(leaf, index, count, &root));
            }
        }
    }
}

#[test]
fn an_empty_tree_holds_nothing() {
    assert!(!Path::default().proves(Digest::ZERO, 0, 0, &Digest::ZERO));
}

#[test]
fn a_history_matches_the_tree_of_all_its_headers() {
    let headers = digests(40);
    let leaves: Vec<_> = headers.iter().map(header_leaf).collect();
    let mut history = History::default();
    for (index, header) in headers.iter().enumerate() {
        assert_eq!(history.root(), root(&leaves[..index]));
        for end in index + 1..=headers.len() {
            let later = &headers[index + 1..end];
            assert_eq!(history.path_of_next(later).0, path(&leaves[..end], index));
        }
        history = History::from_bytes(history.to_bytes()).unwrap();
        history.push(header);
    }
}

/// A Byzantine quorum chooses the history of the checkpoint that a member with no log starts from.
#[test]
fn a_history_that_decodes_has_room_to_grow() {
    for len in [u64::MAX / 2, u64::MAX - 2, u64::MAX - 1, u64::MAX] {
        let peaks = vec![0; 32 * len.count_ones() as usize];
        if let Ok(mut history) = History::from_bytes([len.to_bytes(), peaks].concat()) {
            (0..4).for_each(|_| history.push(&Digest::ZERO));
        }
    }
}
