//! What a member keeps so that it can show the opening behind each share that it gave (A4).
//!
//! Byzantine members can give early shares and withhold final ones, so that the batch which names
//! them is never certified, and is in no feed. Only the members that signed after it can show it.
//! The same goes for the ancestors of a header that has only an early certificate (A5).

use std::collections::BTreeMap;

use larkspur_proof::{
    Ancestor, Digest, Header, Height, Opening, Rank, Tc, View, codec::Codec, codec_of_fields,
    merkle::History,
};

use crate::{Checkpoint, UncertifiedBatch};

/// A header that has joined a member's chain, tentatively or for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainLink {
    header: Header,
    /// With an empty path. Absent if the header is of its parent's view.
    opening: Option<Opening>,
}

codec_of_fields!(ChainLink { header, opening });

impl ChainLink {
    /// At height 1, `parent` is the genesis header.
    pub fn new<E>(batch: &UncertifiedBatch<E>, parent: &Header) -> Self {
        let opening = (batch.header.view > parent.view).then(|| Opening {
            header: batch.header.clone(),
            path: Default::default(),
            parent: (parent.height > Height(0)).then(|| parent.clone()),
            checkpoint: batch.checkpoint.clone(),
        });
        Self { header: batch.header.clone(), opening }
    }
}

/// The openings above a member's certified log, and the headers that descend from them, abandoned
/// ones too. Each uncertified height has its own header, and at most one abandoned run of 16 (C9).
#[derive(Debug, Default)]
pub struct Openings {
    links: BTreeMap<Digest, ChainLink>,
    /// The height and parent of every header above the certified log. These are not saved here, as
    /// the log and the safety state have those that were not abandoned.
    parents: BTreeMap<Digest, (Height, Digest)>,
}

impl Openings {
    /// Keeps `link` if it is an opening, or follows something that is kept. Says whether it was added.
    pub fn add(&mut self, link: &ChainLink) -> bool {
        let digest = link.header.digest();
        self.parents.insert(digest, (link.header.height, link.header.parent));
        (link.opening.is_some() || self.links.contains_key(&link.header.parent))
            && self.links.insert(digest, link.clone()).is_none()
    }

    /// At a start, notes the digests of a run of headers. Each is the parent of the next.
    pub fn recall(&mut self, first: Height, digests: &[Digest]) {
        let mut height = first;
        for pair in digests.windows(2) {
            height = height.next();
            self.parents.insert(pair[1], (height, pair[0]));
        }
    }

    /// From here on the certified log has those openings, or has one of its own that serves as well.
    pub fn forget_up_to(&mut self, certified: Height) {
        self.parents.retain(|_, (height, _)| *height > certified);
        self.links.retain(|_, link| link.header.height > certified);
        // Without this, one opening would keep all later headers, as each would find its parent.
        if self.links.values().all(|link| link.opening.is_none()) {
            self.links.clear();
        }
    }

    /// All that is kept, with parents before their children.
    pub fn links(&self) -> Vec<&ChainLink> {
        let mut links = Vec::from_iter(self.links.values());
        links.sort_by_key(|link| link.header.height);
        links
    }

    /// The TC of an opening that drops the block of this rank (A2).
    pub fn tc_that_drops(&self, rank: Rank) -> Option<Tc> {
        self.links.values().filter_map(|link| link.opening.as_ref()?.tc()).find(|tc| tc.drops(rank))
    }

    /// What the history of the header `descendant` has at `height`, if both are above the certified
    /// log. That ends at the height `certified`, and `history` has all its headers (A5).
    pub fn ancestor(
        &self,
        height: Height,
        descendant: &Digest,
        (certified, mut history): (Height, History),
    ) -> Option<Ancestor> {
        let (mut link, mut digests) = (self.parents.get(descendant)?, Vec::new());
        while let (above, parent) = link
            && *above > certified.next()
        {
            digests.push(*parent);
            link = self.parents.get(parent).filter(|(below, _)| below < above)?;
        }
        digests.reverse();
        let index = usize::try_from(height.0.checked_sub(certified.next().0)?).ok()?;
        let (earlier, rest) = digests.split_at_checked(index)?;
        let (&digest, later) = rest.split_first()?;
        earlier.iter().for_each(|digest| history.push(digest));
        Some(Ancestor { digest, path: history.path_of_next(later) })
    }

    /// Where the chain that ends with the header `rival` went past `view` (A3).
    pub fn find(&self, view: View, rival: &Digest) -> Option<Opening> {
        let is_past = |opening: &&Opening| {
            opening.header.view > view && opening.parent.as_ref().is_none_or(|it| it.view <= view)
        };
        let (mut digest, mut later) = (*rival, Vec::new());
        let mut opening = loop {
            let link = self.links.get(&digest)?;
            if let Some(opening) = link.opening.as_ref().filter(is_past) {
                break opening.clone();
            }
            later.push(digest);
            digest = link.header.parent;
        };
        later.reverse();
        if let Some((_rival, between)) = later.split_last() {
            let history = Checkpoint::from_bytes(opening.checkpoint.clone()).ok()?.history;
            opening.path = history.path_of_next(between);
        }
        Some(opening)
    }
}
