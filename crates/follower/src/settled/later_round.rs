//! Proving a header by a later round than the one that first settled it. A follower keeps the signature
//! that it first got, and clients take no proof under a key that the ledger has since retired (H16).

use std::collections::HashMap;

use larkspur_api::{Code, Refusal};
use larkspur_proof::{
    Digest, Height, RoundHeader,
    merkle::{Path, header_leaf, node},
};

use super::rounds::Rounds;

/// The tree of headers that `round` settles. Each node that is needed takes one stored round to find.
pub struct LaterTree<'a> {
    rounds: &'a Rounds,
    round: &'a RoundHeader,
    /// By the number of their first leaf, and of the one after their last.
    nodes: HashMap<(u64, u64), Digest>,
}

impl<'a> LaterTree<'a> {
    pub fn new(rounds: &'a Rounds, round: &'a RoundHeader) -> Self {
        Self { rounds, round, nodes: HashMap::new() }
    }

    /// The path of `height`, given its path in the tree that `earlier` settles.
    pub async fn extend(
        &mut self,
        height: Height,
        path: Path,
        earlier: &RoundHeader,
    ) -> Result<Path, Refusal> {
        let (old_count, count) = (earlier.settled_height.0, self.round.settled_height.0);
        let (mut old, mut siblings) = (path.0.into_iter(), Vec::new());
        for level in 0..count.next_power_of_two().ilog2() {
            let first = (((height.0 - 1) >> level) ^ 1) << level;
            let end = count.min(first + (1 << level));
            match (first < old_count).then(|| old.next()).flatten() {
                Some(unchanged) if end <= old_count => siblings.push(unchanged),
                _ if first < end => siblings.push(self.node(first, end).await?),
                _ => {}
            }
        }
        Ok(Path(siblings))
    }

    /// A node follows from its last leaf and that leaf's lowest siblings, which are all on the left.
    async fn node(&mut self, first: u64, end: u64) -> Result<Digest, Refusal> {
        if let Some(&known) = self.nodes.get(&(first, end)) {
            return Ok(known);
        }
        let last = Height(end);
        let proving = self.rounds.settling(last, self.round.round).await?;
        let (digest, path) = proving.digest_at(last).zip(proving.path(last)).ok_or(Code::Pruned)?;
        let lowest = path.0.iter().take((end - 1 - first).count_ones() as usize);
        let root = lowest.fold(header_leaf(&digest), |right, left| node(left, &right));
        self.nodes.insert((first, end), root);
        Ok(root)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_archive::{Archive, Archives, SettlingRound, fixtures::FaultyStore};
    use larkspur_proof::{Round, fixtures::Fixture};

    use super::*;

    #[tokio::test]
    async fn every_later_round_proves_every_header() {
        let fixture = Fixture::new(4);
        let own = Archive::new(FaultyStore::new(), fixture.committee.clone());
        let (rounds, mut log) = (Rounds::new(own, Archives::from_iter([])), fixture.log());
        let mut headers = Vec::new();
        for (number, added) in (1..).zip([1, 1, 3, 0, 2, 1, 9, 0, 15, 1, 4]) {
            let (before, from) = (log.history.clone(), headers.len());
            headers.extend((0..added).map(|_| log.append(number, Vec::new()).header().clone()));
            let digests = headers[from..].iter().map(|it| it.digest()).collect();
            let inbox = log.round(Round(number), number, Digest::ZERO, Vec::new());
            let newest = inbox.round.header.clone();
            rounds.keep(&SettlingRound { inbox, before, digests }).await.unwrap();

            let mut tree = LaterTree::new(&rounds, &newest);
            for header in &headers {
                let first = rounds.settling(header.height, newest.round).await.unwrap();
                let path = first.path(header.height).unwrap();
                let path = tree.extend(header.height, path, first.round.header()).await.unwrap();
                assert!(header.is_in_history(&path, newest.settled_height.0, &newest.settled_root));
            }
        }
    }
}
