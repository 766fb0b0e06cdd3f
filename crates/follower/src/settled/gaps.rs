//! Proving the headers that a round settles before a chunk that is lost. The round then lists only the
//! later ones (X11), but the checkpoint after a gap has the roots of the subtrees that end there.

use futures::{StreamExt, stream};
use larkspur_api::{Code, Refusal};
use larkspur_archive::{Archive, Archives, Chunk, SettlingRound};
use larkspur_chain::Checkpoint;
use larkspur_proof::{
    Digest, Height, RoundHeader,
    codec::Codec,
    merkle::{History, Path, header_leaf, node},
};
use tokio::task::spawn_blocking;

use super::earlier::CHUNKS_AT_ONCE;
use crate::error::Error;

/// What is known of the tree that a round settles, from one header on.
pub struct SparseTree {
    round: RoundHeader,
    /// The number of the first leaf.
    first: u64,
    digests: Vec<Option<Digest>>,
    /// Each begins with the left one of the pair of nodes that is above the first leaf.
    levels: Vec<Vec<Option<Digest>>>,
}

impl SparseTree {
    /// Reads the archived headers from the chunk of `height` up to those that `round` lists.
    pub async fn read(
        archives: &Archives,
        round: &SettlingRound,
        height: Height,
    ) -> Result<Self, Refusal> {
        let (first, unlisted) = (Chunk::of(height), round.before.count());
        if height.0 > unlisted || unlisted - height.0 >= SettlingRound::MAX_DIGESTS {
            return Err(Code::Pruned.into());
        }
        let read = |chunk| archives.read(move |it: Archive| async move { it.headers(chunk).await });
        let chunks = stream::iter(first.0..=Chunk::of(Height(unlisted)).0).map(Chunk);
        let mut chunks = chunks.map(read).buffered(CHUNKS_AT_ONCE);
        let (mut digests, mut histories) = (Vec::new(), Vec::new());
        while let Some(headers) = chunks.next().await {
            let Some(headers) = unless_lost(headers)? else {
                if digests.is_empty() {
                    return Err(Code::Pruned.into());
                }
                digests.extend([None; Chunk::LEN as usize]);
                continue;
            };
            if let Some(header) = headers.first()
                && digests.last().is_none_or(Option::is_none)
                && let Some(mut batch) =
                    unless_lost(archives.batch(header.height, header.digest()).await)?
                && let Ok(checkpoint) = Checkpoint::read(&mut batch.checkpoint)
            {
                histories.push(checkpoint.history().clone());
            }
            digests.extend(headers.iter().map(|it| Some(it.digest())));
        }
        let first = first.first().0 - 1;
        digests.truncate((unlisted - first) as usize);
        digests.extend(round.digests.iter().copied().map(Some));
        histories.push(round.before.clone());
        let round = round.header().clone();
        let build = move || Self::new(round, first, digests, &histories);
        Ok(spawn_blocking(build).await.map_err(Error::from)?)
    }

    /// The peaks of `histories` stand in for the nodes whose leaves are not all known.
    fn new(
        round: RoundHeader,
        first: u64,
        digests: Vec<Option<Digest>>,
        histories: &[History],
    ) -> Self {
        let mut level = Vec::from_iter(digests.iter().map(|it| it.as_ref().map(header_leaf)));
        let mut levels = Vec::new();
        while first >> levels.len() > 0 || level.len() > 1 {
            let up = levels.len();
            if first >> up & 1 == 1 {
                level.insert(0, None);
            }
            for history in histories.iter().filter(|it| it.count() >> up & 1 == 1) {
                let end = history.count() >> up;
                let at = (end - 1).checked_sub(first >> up & !1);
                if let Some(known) = at.and_then(|at| level.get_mut(at as usize)) {
                    *known = Some(history.peaks()[end.count_ones() as usize - 1]);
                }
            }
            let join = |pair: &[Option<Digest>]| match *pair {
                [left, right] => Some(node(&left?, &right?)),
                _ => pair[0],
            };
            let above = level.chunks(2).map(join).collect();
            levels.push(std::mem::replace(&mut level, above));
        }
        Self { round, first, digests, levels }
    }

    /// Whether it was read from this height or an earlier one.
    pub fn reaches(&self, height: Height) -> bool {
        height.0 > self.first
    }

    /// A header's digest and path, if they can be computed, and show that the round settles it.
    pub fn prove(&self, height: Height) -> Option<(Digest, Path)> {
        let index = height.0.checked_sub(1)?;
        let digest = (*self.digests.get(index.checked_sub(self.first)? as usize)?)?;
        let at = |up: usize| ((index >> up ^ 1) - (self.first >> up & !1)) as usize;
        let siblings = self.levels.iter().enumerate().filter_map(|(up, level)| level.get(at(up)));
        let path = Path(siblings.copied().collect::<Option<_>>()?);
        let RoundHeader { settled_height, settled_root, .. } = &self.round;
        let is_settled = path.proves(header_leaf(&digest), index, settled_height.0, settled_root);
        is_settled.then_some((digest, path))
    }

    /// About its memory: a digest, a leaf and a node for each header.
    pub fn bytes(&self) -> usize {
        3 * size_of_val(&*self.digests)
    }
}

/// Whether every archive lacks an object or has it damaged, as opposed to an outage.
pub(super) fn is_lost(refusal: &Refusal) -> bool {
    *refusal == Code::Pruned.into() || *refusal == Code::Internal.into()
}

/// `None` for what is lost. An outage is still a failure.
fn unless_lost<T>(read: Result<T, Refusal>) -> Result<Option<T>, Refusal> {
    match read {
        Err(refusal) if is_lost(&refusal) => Ok(None),
        read => read.map(Some),
    }
}
