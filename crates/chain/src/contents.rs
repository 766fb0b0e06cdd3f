//! A block together with the bundles and the ledger round that it names.

use std::sync::Arc;

use larkspur_proof::{Inbox, MemberSet, Transaction};

use crate::{Block, Bundle, Manifest};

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

    /// Takes all that another copy of the same block has.
    pub fn fill_from(&mut self, other: &Self) {
        for (place, held) in other.places.iter().enumerate() {
            match held {
                Place::Empty => {}
                Place::Manifest(manifest) => _ = self.fill_manifest(place, manifest),
                Place::Whole(bundle) => _ = self.fill(place, bundle),
            }
        }
        other.inbox.iter().for_each(|inbox| self.fill_inbox(inbox));
    }
}
