//! The batches of a stopped member that have no certificate on its disks (Z1).
//!
//! A client gets an early certificate before any member stores the batch. Until then a member has only
//! the block, and the header's digest in its safety state (C7). So these batches are derived again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use hashbrown::{HashMap, HashSet};
use larkspur_chain::{
    BlockId, ChainState, Contents, Derived, HeldBatch, HeldEntries, IdIndex, IdKey, IndexFailure,
    Log, PartialBatch, UncertifiedBatch,
};
use larkspur_proof::{
    Certificate, CertifiedHeader, Committee, Digest, Height, MemberSet, MultiSignature, TxId,
    codec::Codec,
};
use larkspur_protocol::newest_headers;
use larkspur_store::Error;
use parking_lot::Mutex;

use super::Stopped;

type Blocks = BTreeMap<BlockId, Contents>;

impl Stopped<'_> {
    /// The digests of the headers above its certified log that it has signed, tentative ones included.
    pub fn signed_headers(&self) -> Vec<Digest> {
        self.signed_by_height().into_values().collect()
    }

    /// The transactions of its stored blocks at each height where the header that it has signed `is_lost`.
    /// A block after a damaged one is intact, but its positions cannot be derived.
    pub fn stranded(&self, is_lost: impl Fn(Height, Digest) -> bool) -> BTreeSet<TxId> {
        let (signed, mut ids) = (self.signed_by_height(), BTreeSet::new());
        for body in &self.store.recovered().bodies {
            if signed.get(&body.height).is_some_and(|digest| is_lost(body.height, *digest))
                && let Ok(contents) = Contents::from_body(body)
            {
                ids.extend(contents.bundles().flat_map(|it| it.transactions()).map(|it| *it.id()));
            }
        }
        ids
    }

    fn signed_by_height(&self) -> BTreeMap<Height, Digest> {
        let stored = self.store.recovered().uncertified.iter();
        let mut all = BTreeMap::from_iter(stored.map(|it| (it.header.height, it.header.digest())));
        if let Some((first, digests)) = self.store.safety_state().cloned().and_then(newest_headers)
        {
            all.extend((first.0..).map(Height).zip(digests));
        }
        all.split_off(&self.certified_height().next())
    }

    /// The batches above its certified log, and what each block that it has stored would become, whether
    /// or not it has signed that header. Their certificates have no signers.
    pub fn uncertified_batches(
        &self,
        committee: &Arc<Committee>,
    ) -> Result<Vec<PartialBatch>, Error> {
        let (on_disk, mut blocks) = (self.store.recovered(), Blocks::new());
        for contents in on_disk.bodies.iter().filter_map(|it| Contents::from_body(it).ok()) {
            let id = contents.block().id();
            blocks.entry(id).and_modify(|it| it.fill_from(&contents)).or_insert(contents);
        }
        // The first pass only finds out which ids matter, so that the log is searched once for them all.
        let ids = Ids::default();
        self.derive(committee, &blocks, &ids, |_, _| None);
        self.look_up(committee, &ids)?;
        let signed = self.signed_headers();
        let verdict = |contents: &Contents, assumed: &Derived| {
            let is_right = signed.contains(&assumed.batch().header.digest());
            (!is_right).then(|| contents.lanes().difference(bad_lanes(committee, contents)))
        };
        let derived = self.derive(committee, &blocks, &ids, verdict);
        Ok(on_disk.uncertified.iter().cloned().chain(derived).map(with_no_signers).collect())
    }

    /// Derives every chain of `blocks` that goes on from the log. It first assumes that all of a block's
    /// lanes are good, and `verdict` may then name the good ones (K2).
    fn derive(
        &self,
        committee: &Arc<Committee>,
        blocks: &Blocks,
        ids: &Ids,
        verdict: impl Fn(&Contents, &Derived) -> Option<MemberSet>,
    ) -> Vec<UncertifiedBatch<HeldEntries>> {
        let (on_disk, mut all) = (self.store.recovered(), Vec::new());
        let (certified, uncertified) = (on_disk.certified.clone(), on_disk.uncertified.clone());
        let log = Log::new(committee.clone(), Box::new(ids.clone()), certified, uncertified);
        // A log that ends in another epoch has no block of this one.
        let Ok((log, state)) = log else { return all };
        let mut ends: Vec<(Vec<Arc<Derived>>, Arc<ChainState>)> = vec![(Vec::new(), state)];
        while let Some((ahead, state)) = ends.pop() {
            let child = |contents: &Contents| {
                let after = Arc::new(state.after(committee, contents.block())?);
                let derive =
                    |good| log.deriver(ahead.clone()).derive(contents, after.clone(), good);
                let assumed = derive(contents.lanes()).ok()?;
                let derived = verdict(contents, &assumed).map_or(Ok(assumed), derive).ok()?;
                Some((derived, after))
            };
            let follows = |it: &&Contents| {
                it.block().parent == state.ballot.block && it.is_derivable() && !state.is_closed()
            };
            for contents in blocks.values().filter(follows) {
                let Some((derived, after)) = child(contents) else { continue };
                all.push(derived.with_payloads(contents).0);
                ends.push(([&ahead[..], &[derived]].concat(), after));
            }
        }
        all
    }

    /// Finds those of the ids that were asked for which have a position in the log.
    fn look_up(&self, committee: &Committee, ids: &Ids) -> Result<(), Error> {
        let (Lookups { asked, known }, reader) = (&mut *ids.0.lock(), self.store.reader());
        let Some(first_expiry_s) = asked.iter().map(|it| it.expiry_ms() / 1_000).min() else {
            return Ok(());
        };
        let keys = HashSet::<IdKey>::from_iter(asked.iter().map(IdKey::of));
        let mut note = |id: &TxId| {
            known.extend(Some((IdKey::of(id), *id)).filter(|(key, _)| keys.contains(key)));
        };
        let uncertified = self.store.recovered().uncertified.iter();
        uncertified.flat_map(|it| it.entries.live_ids()).for_each(|(_, id)| note(id));
        let lifetime_ms = committee.parameters().max_lifetime_ms.into();
        let earliest_ms = (first_expiry_s * 1_000).saturating_sub(lifetime_ms);
        let heights = reader.heights().into_iter().flat_map(|it| it.start().0..=it.end().0);
        for height in heights.rev().map(Height) {
            // The ids of a batch outlast damage to its payloads.
            let bytes = match reader.bare_bytes(height) {
                Err(Error::Damaged(_)) => None,
                read => read?,
            };
            let Some(batch) = bytes.and_then(|it| PartialBatch::from_bytes(it).ok()) else {
                continue;
            };
            if batch.header().log_time_ms < earliest_ms {
                break;
            }
            batch.entries().live().for_each(|(_, id)| note(id));
        }
        Ok(())
    }
}

/// The lanes in which it holds a transaction with a bad signature.
fn bad_lanes(committee: &Committee, contents: &Contents) -> MemberSet {
    let bad = contents.bundles().filter(|bundle| {
        bundle
            .transactions()
            .iter()
            .any(|transaction| transaction.verify_signed(committee).is_err())
    });
    bad.map(|bundle| bundle.name().lane).collect()
}

fn with_no_signers(batch: UncertifiedBatch<HeldEntries>) -> PartialBatch {
    let certificate =
        Certificate { signers: MemberSet::default(), signature: MultiSignature::Bls([0; _]) };
    let certified = CertifiedHeader { header: batch.header.clone(), voucher: None, certificate };
    match batch.certify(certified.into()) {
        HeldBatch::Whole(batch) => PartialBatch::whole(&batch),
        HeldBatch::Partial(batch) => batch,
    }
}

/// Stands in for the store's index, which only a start that changes the disks restores.
#[derive(Clone, Default)]
struct Ids(Arc<Mutex<Lookups>>);

#[derive(Default)]
struct Lookups {
    asked: Vec<TxId>,
    known: HashMap<IdKey, TxId>,
}

impl Ids {
    fn ask(&self, ids: &[&TxId], is_it: impl Fn(&TxId, &TxId) -> bool) -> Vec<bool> {
        let Lookups { asked, known } = &mut *self.0.lock();
        asked.extend(ids.iter().copied());
        ids.iter().map(|id| known.get(&IdKey::of(id)).is_some_and(|it| is_it(it, id))).collect()
    }
}

impl IdIndex for Ids {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(self.ask(ids, |_, _| true))
    }

    fn are_known_whole(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(self.ask(ids, TxId::eq))
    }

    fn claim(&self, _: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Err(IndexFailure("a stopped member's log does not grow".into()))
    }

    fn may_forget_before(&self, _: u64) {}
}
