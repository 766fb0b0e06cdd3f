//! What a member keeps so that it can show the opening behind each share that it gave (A4).
//!
//! Byzantine members can give early shares and withhold final ones, so that the batch which names
//! them is never certified, and is in no feed. Only the members that signed after it can show it.

use std::collections::BTreeMap;

use larkspur_proof::{Digest, Header, Height, Opening, View, codec::Codec, codec_of_fields};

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
    pub fn new(batch: &UncertifiedBatch, parent: &Header) -> Self {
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
}

impl Openings {
    /// Keeps `link` if it is an opening, or follows something that is kept. Says whether it was added.
    pub fn add(&mut self, link: &ChainLink) -> bool {
        (link.opening.is_some() || self.links.contains_key(&link.header.parent))
            && self.links.insert(link.header.digest(), link.clone()).is_none()
    }

    /// From here on the certified log has those openings, or has one of its own that serves as well.
    pub fn forget_up_to(&mut self, certified: Height) {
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
