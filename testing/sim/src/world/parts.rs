//! A member's reader of whole batches, which takes the parts that it lacks from its peers.

use std::collections::BTreeSet;

use larkspur_proof::{Batch, Height};
use larkspur_protocol::{Contents, HeldBatch, PartialBatch};

use super::{World, host::Host};

impl World<'_> {
    /// A certified batch of the host's log. Attackers serve no parts.
    pub(super) fn whole_batch(&self, host: usize, height: Height) -> Option<Batch> {
        let own = &self.hosts[host];
        let whole = own.disk.held(height)?.whole().cloned();
        whole.or_else(|| gather([own].into_iter().chain(self.sources(host)), height))
    }
}

/// The batch of this height, if each of its parts is on one of these hosts' disks. Once its epoch has
/// closed, that includes the blocks of hosts that are behind (W31).
pub fn gather<'a>(hosts: impl Iterator<Item = &'a Host>, height: Height) -> Option<Batch> {
    let (hosts, mut copies) = (Vec::from_iter(hosts), Vec::new());
    for held in hosts.iter().filter_map(|host| host.disk.held(height)) {
        match held {
            HeldBatch::Whole(batch) => return Some(batch.clone()),
            HeldBatch::Partial(batch) => copies.push(batch.clone()),
        }
    }
    // Filling costs far more than finding out that it would fail.
    let is_enough = |copies: &[PartialBatch]| {
        let bare = copies.iter().map(|it| BTreeSet::from_iter(it.bare_parts()));
        bare.reduce(|all, more| &all & &more).is_some_and(|it| it.is_empty())
    };
    let is_closed = |host: &&Host| {
        host.disk.closing_proofs.last().is_some_and(|it| height <= it.header().height)
    };
    if !is_enough(&copies) && hosts.iter().any(is_closed) {
        let behind = hosts.iter().filter(|host| host.disk.certified_height() < height);
        for body in behind.flat_map(|host| host.disk.bodies_at(height)) {
            copies.first_mut()?.fill_from(Contents::from_body(body).ok()?.bundles());
        }
    }
    let mut copies = Some(copies).filter(|it| is_enough(it))?.into_iter();
    let mut batch = copies.next()?;
    for mut copy in copies {
        let lacking = BTreeSet::from_iter(batch.bare_parts());
        copy.retain(|number| lacking.contains(&number));
        copy.whole_parts().try_for_each(|part| batch.fill(&part)).ok()?;
    }
    batch.to_batch()
}
