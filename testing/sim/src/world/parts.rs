//! A member's reader of whole batches, which takes the parts that it lacks from its peers.

use std::collections::BTreeSet;

use larkspur_proof::{Batch, Height};
use larkspur_protocol::HeldBatch;

use super::{World, host::Host};

impl World<'_> {
    /// A certified batch of the host's log. Attackers serve no parts.
    pub(super) fn whole_batch(&self, host: usize, height: Height) -> Option<Batch> {
        let own = &self.hosts[host];
        let whole = own.disk.held(height)?.whole().cloned();
        whole.or_else(|| gather([own].into_iter().chain(self.sources(host)), height))
    }
}

/// The batch of this height, if each of its parts is on one of these hosts' disks.
pub fn gather<'a>(hosts: impl Iterator<Item = &'a Host>, height: Height) -> Option<Batch> {
    let mut copies = Vec::new();
    for held in hosts.filter_map(|host| host.disk.held(height)) {
        match held {
            HeldBatch::Whole(batch) => return Some(batch.clone()),
            HeldBatch::Partial(batch) => copies.push(batch),
        }
    }
    // Filling costs far more than finding out that it would fail.
    let bare = copies.iter().map(|it| BTreeSet::from_iter(it.bare_parts()));
    bare.reduce(|all, more| &all & &more).filter(BTreeSet::is_empty)?;
    let mut batch = copies[0].clone();
    for &copy in &copies[1..] {
        let (mut copy, lacking) = (copy.clone(), BTreeSet::from_iter(batch.bare_parts()));
        copy.retain(|number| lacking.contains(&number));
        copy.whole_parts().try_for_each(|part| batch.fill(&part)).ok()?;
    }
    batch.to_batch()
}
