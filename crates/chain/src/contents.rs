//! A block together with the bundles and the ledger round that it names.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{Error, FinalRound, Inbox, MemberSet, Transaction, codec::Codec};

use crate::{Block, BlockId, Body, Bundle, Manifest};

/// How much of one bundle has arrived.
#[derive(Clone, Debug)]
enum Place {
    Empty,
    Manifest(Arc<Manifest>),
    Whole(Arc<Bundle>),
}

impl Place {
    fn manifest(&self) -> Option<&Arc<Manifest>> {
        match self {
            Self::Empty => None,
            Self::Manifest(manifest) => Some(manifest),
            Self::Whole(bundle) => Some(bundle.manifest()),
        }
    }

    fn bundle(&self) -> Option<&Arc<Bundle>> {
        if let Self::Whole(bundle) = self { Some(bundle) } else { None }
    }
}

/// A block, and as much of what it names as has arrived. Nothing else can be put in.
#[derive(Clone, Debug)]
pub struct Contents {
    block: Arc<Block>,
    lanes: MemberSet,
    /// One place for each bundle that the block names.
    places: Vec<Place>,
    missing_manifests: usize,
    missing_payloads: usize,
    inbox: Option<Arc<Inbox>>,
}

impl Contents {
    /// `None` if the block breaks the size limit (B5).
    pub fn new(block: Arc<Block>) -> Option<Self> {
        let count = block.bundles.len();
        block.is_within_limits().then(|| Self {
            lanes: block.lanes(),
            block,
            places: vec![Place::Empty; count],
            missing_manifests: count,
            missing_payloads: count,
            inbox: None,
        })
    }

    /// The block.
    pub fn block(&self) -> &Arc<Block> {
        &self.block
    }

    /// [`Block::lanes`], which is worked out only once.
    pub fn lanes(&self) -> MemberSet {
        self.lanes
    }

    /// Puts a bundle in its place, if it is the one named there, and says whether it did.
    pub fn fill(&mut self, place: usize, bundle: &Arc<Bundle>) -> bool {
        let fits = self.block.bundles[place] == *bundle.name() && self.bundle(place).is_none();
        if fits {
            self.missing_manifests -= usize::from(self.places[place].manifest().is_none());
            self.missing_payloads -= 1;
            self.places[place] = Place::Whole(bundle.clone());
        }
        fits
    }

    /// The same for a manifest, in a place that is empty. Its bundle may still follow.
    pub fn fill_manifest(&mut self, place: usize, manifest: &Arc<Manifest>) -> bool {
        let is_named = self.block.bundles[place] == *manifest.name() && manifest.is_current();
        let fits = is_named && self.places[place].manifest().is_none();
        if fits {
            self.missing_manifests -= 1;
            self.places[place] = Place::Manifest(manifest.clone());
        }
        fits
    }

    /// Takes a round's forced transactions, if the block absorbs that round.
    pub fn fill_inbox(&mut self, inbox: &Arc<Inbox>) {
        if self.block.round.as_ref() == Some(&inbox.round.header) {
            self.inbox = Some(inbox.clone());
        }
    }

    /// The bundle at one place, if it is here.
    pub fn bundle(&self, place: usize) -> Option<&Arc<Bundle>> {
        self.places.get(place)?.bundle()
    }

    /// The bundles that are here, in order.
    pub fn bundles(&self) -> impl Iterator<Item = &Arc<Bundle>> {
        self.places.iter().filter_map(Place::bundle)
    }

    /// The manifests that are here, alone or with their bundles, in order.
    pub fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.places.iter().filter_map(Place::manifest).map(Arc::as_ref)
    }

    /// The forced transactions of the round that the block absorbs, if that is here.
    pub(crate) fn forced(&self) -> &[Transaction] {
        self.inbox.as_ref().map_or(&[], |inbox| inbox.entries.transactions())
    }

    /// The round that the block absorbs, if it is here.
    pub fn inbox(&self) -> Option<&Arc<Inbox>> {
        self.inbox.as_ref()
    }

    /// The places of the bundles that are missing, whether or not their manifests are.
    pub fn empty_places(&self) -> Vec<usize> {
        (0..self.places.len()).filter(|&place| self.bundle(place).is_none()).collect()
    }

    /// The places of the bundles whose manifests are missing too.
    pub fn places_without_manifests(&self) -> Vec<usize> {
        (0..self.places.len()).filter(|&place| self.manifest(place).is_none()).collect()
    }

    /// The manifest at one place, if it is here.
    pub fn manifest(&self, place: usize) -> Option<&Arc<Manifest>> {
        self.places.get(place)?.manifest()
    }

    /// The lanes whose every bundle is here.
    pub fn whole_lanes(&self) -> MemberSet {
        let named = self.block.bundles.iter().zip(&self.places);
        let lacking = named.filter(|(_, at)| at.bundle().is_none()).map(|(it, _)| it.lane);
        self.lanes.difference(lacking.collect())
    }

    /// Whether the block absorbs a round that is missing.
    pub fn lacks_inbox(&self) -> bool {
        self.block.round.is_some() && self.inbox.is_none()
    }

    /// Whether its header can be derived: the round and every manifest are here.
    pub fn is_derivable(&self) -> bool {
        self.missing_manifests == 0 && !self.lacks_inbox()
    }

    /// Whether the clients' signatures in these lanes can be checked too: their bundles are here.
    pub fn is_checkable(&self, lanes: MemberSet) -> bool {
        let mut named = self.block.bundles.iter().zip(&self.places);
        self.is_derivable()
            && named.all(|(it, at)| at.bundle().is_some() || !lanes.contains(it.lane))
    }

    /// Whether it can be stored and served too: every bundle is here.
    pub fn is_whole(&self) -> bool {
        self.missing_payloads == 0 && !self.lacks_inbox()
    }

    /// A whole block as it goes to disk: its bundles last, each a part of its own.
    pub fn body(&self, id: BlockId) -> Body {
        let mut head = self.block.to_bytes();
        self.inbox.write(&mut head);
        let bundles = self.bundles().map(|bundle| bundle.bytes().clone());
        let parts = [Bytes::from(head)].into_iter().chain(bundles).collect();
        Body { height: id.height, key: id.digest, parts }
    }

    /// The signed round that a body absorbs, if [`Self::body`] has just made it.
    pub fn round_of(body: &Body) -> Option<FinalRound> {
        let head = &mut body.parts.first()?.clone();
        Block::read(head).ok()?;
        // An inbox begins with its round.
        Codec::read(head).ok()?
    }

    /// The reverse of [`Self::body`].
    pub fn from_body(body: &Body) -> Result<Self, Error> {
        const WRONG: Error = Error::Malformed("a body does not match its block");
        let mut input = Bytes::from(body.parts.concat());
        let mut contents = Self::new(Codec::read(&mut input)?).ok_or(WRONG)?;
        contents.inbox = Codec::read(&mut input)?;
        for place in 0..contents.places.len() {
            contents.fill(place, &Codec::read(&mut input)?);
        }
        let matches = contents.is_whole() && contents.block.id().digest == body.key;
        if matches { Ok(contents) } else { Err(WRONG) }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Digest, Round, fixtures::Fixture};

    use super::*;
    use crate::ChainState;

    #[test]
    fn a_body_gives_up_the_signed_round_that_its_block_absorbs() {
        let fixture = Fixture::new(4);
        let inbox = fixture.log().round(Round(1), 1, Digest::ZERO, vec![fixture.transaction(0, 9)]);
        let genesis = ChainState::genesis(&fixture.committee).ballot;
        for round in [None, Some(inbox.round.clone())] {
            let block = Block {
                view: genesis.view_after(),
                parent: genesis.block,
                views_ended: genesis.views_ended,
                log_time_ms: 1,
                round: round.clone().map(|round| round.header),
                bundles: Vec::new(),
                recovery_nonces: Default::default(),
                tc: None,
                plan: None,
            };
            let (id, mut contents) = (block.id(), Contents::new(Arc::new(block)).unwrap());
            contents.fill_inbox(&Arc::new(inbox.clone()));
            assert_eq!(Contents::round_of(&contents.body(id)), round);
        }
    }
}
