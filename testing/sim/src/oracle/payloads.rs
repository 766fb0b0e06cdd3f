//! With fewer copies: which honest disks have each payload, from when it is first written until its batch
//! has settled.
//!
//! It reads the disks, and believes no message. A member whose disk has been lost, rolled back or damaged
//! is *restoring* until it is ready again. It counts toward f meanwhile, and stands for what it had.

use std::{collections::BTreeMap, iter, sync::Arc};

use larkspur_proof::{Committee, Height, MemberId, MemberSet, codec::Codec};
use larkspur_protocol::{
    Block, BlockId, Body, Bundle, BundleRef, HeldEntries, PartialEntries, UncertifiedBatch,
};

use super::{Promise, Verdict, ensure};
use crate::disk::Disk;

struct Payload {
    name: BundleRef,
    bundle: Option<Arc<Bundle>>,
    /// The honest machines that have it on disk.
    holders: MemberSet,
    /// Those that ever had.
    writers: MemberSet,
    /// Those that have told others so (V10).
    claimers: MemberSet,
}

struct Written {
    parent: BlockId,
    payloads: Vec<Payload>,
    /// The copies of its epoch, less one for each dishonest member.
    least_copies: usize,
    /// Whether it or a descendant has enough honest votes for a QC.
    has_qc: bool,
}

#[derive(Default)]
pub struct Payloads {
    blocks: BTreeMap<Height, BTreeMap<BlockId, Written>>,
    /// The block at each height of the log. Nobody need keep its rivals.
    in_log: BTreeMap<Height, BlockId>,
    settled: Height,
    pub restoring: MemberSet,
}

/// The places of a block whose bundles are in this body of it. A manifest is far shorter.
fn whole_places(body: &Body, payloads: &[Payload]) -> impl Iterator<Item = usize> {
    let is_whole = |(part, it): (&bytes::Bytes, &Payload)| {
        part.first() == Some(&it.name.lane.0) && part.len() > it.name.load.bytes
    };
    let flags = Vec::from_iter(body.parts[1..].iter().zip(payloads).map(is_whole));
    (0..flags.len()).filter(move |&place| flags[place])
}

fn block_of(body: &Body) -> Block {
    Block::read(&mut body.parts[0].clone()).expect("it begins the body")
}

impl Written {
    /// For each place, whether a batch of this block has its payload, or has no part for it.
    fn places_in(&self, batch: &PartialEntries) -> impl Iterator<Item = bool> {
        let mut parts = (0..).zip(batch.bare().parts().unwrap_or_default()).peekable();
        let bare = Vec::from_iter(batch.bare_parts());
        self.payloads.iter().map(move |payload| {
            let signatures = payload.bundle.as_ref().map(|it| it.manifest().signatures());
            let part = parts.next_if(|(_, part)| Some(part.signatures) == signatures);
            part.is_none_or(|(number, _)| !bare.contains(&number))
        })
    }
}

impl Payloads {
    /// An honest member has written a body in an epoch with fewer copies.
    pub fn on_body(&mut self, body: &Body, committee: &Committee, dishonest: usize) {
        if body.height <= self.settled {
            return;
        }
        let block = block_of(body);
        let payload = |&name| {
            let (bundle, holders, writers, claimers) = Default::default();
            Payload { name, bundle, holders, writers, claimers }
        };
        let written = self.blocks.entry(body.height).or_default().entry(block.id());
        let written = written.or_insert_with(|| Written {
            parent: block.parent,
            payloads: block.bundles.iter().map(payload).collect(),
            least_copies: committee.copies().saturating_sub(dishonest),
            has_qc: false,
        });
        for place in Vec::from_iter(whole_places(body, &written.payloads)) {
            let read = || Codec::from_bytes(body.parts[1 + place].clone()).expect("it was decoded");
            written.payloads[place].bundle.get_or_insert_with(read);
        }
    }

    pub fn on_in_log(&mut self, block: BlockId) {
        self.in_log.insert(block.height, block);
    }

    pub fn on_settled(&mut self, height: Height) {
        self.settled = height;
        self.blocks = self.blocks.split_off(&height.next());
        self.in_log = self.in_log.split_off(&height);
    }

    /// The heights of the blocks that it follows.
    pub fn heights(&self) -> Vec<Height> {
        self.blocks.keys().copied().collect()
    }

    /// Counts again what an honest machine has at one height.
    pub fn read(&mut self, (machine, disk): (MemberId, &Disk), height: Height) -> Verdict {
        let bodies = Vec::from_iter(disk.bodies_at(height).map(|it| (block_of(it).id(), it)));
        for (id, written) in self.blocks.get_mut(&height).into_iter().flatten() {
            let batch = disk.entries(height).filter(|_| self.in_log.get(&height) == Some(id));
            let mut are_held = match batch {
                Some(HeldEntries::Partial(batch)) => written.places_in(&batch).collect(),
                batch => vec![batch.is_some(); written.payloads.len()],
            };
            for (_, body) in bodies.iter().filter(|(of, _)| of == id) {
                whole_places(body, &written.payloads).for_each(|place| are_held[place] = true);
            }
            for (payload, is_held) in written.payloads.iter_mut().zip(are_held) {
                payload.holders.remove(machine);
                if is_held {
                    payload.holders.insert(machine);
                    payload.writers.insert(machine);
                }
            }
        }
        self.check(height)
    }

    /// An honest machine has claimed to have stored these lanes of a block.
    pub fn on_claim(&mut self, machine: MemberId, id: BlockId, lanes: MemberSet) -> Verdict {
        let Some(written) = self.written(id) else {
            ensure!(
                id.height <= self.settled,
                Promise::Durable,
                "{machine} claimed {id:?} unwritten"
            );
            return Ok(());
        };
        for payload in written.payloads.iter_mut().filter(|it| lanes.contains(it.name.lane)) {
            payload.claimers.insert(machine);
        }
        self.check(id.height)
    }

    /// A block has enough honest votes for a QC, which also stands for its ancestors.
    pub fn on_qc(&mut self, mut id: BlockId) -> Verdict {
        while let Some(written) = self.written(id).filter(|it| !it.has_qc) {
            written.has_qc = true;
            let height = std::mem::replace(&mut id, written.parent).height;
            self.check(height)?;
        }
        Ok(())
    }

    fn written(&mut self, id: BlockId) -> Option<&mut Written> {
        self.blocks.get_mut(&id.height)?.get_mut(&id)
    }

    /// Whether the log has a rival of the block, or of one of its ancestors.
    fn has_lost(&self, id: BlockId) -> bool {
        let parent = |id: &BlockId| Some(self.blocks.get(&id.height)?.get(id)?.parent);
        let mut chain = iter::successors(Some(id), parent);
        chain.find_map(|id| Some(*self.in_log.get(&id.height)? != id)).unwrap_or(false)
    }

    fn check(&self, height: Height) -> Verdict {
        let is_live = |(id, _): &(&BlockId, _)| !self.has_lost(**id);
        for (_, written) in self.blocks.get(&height).into_iter().flatten().filter(is_live) {
            for Payload { name, holders, writers, claimers, .. } in &written.payloads {
                let (lane, sequence) = (name.lane, name.cursor.sequence);
                let bound = MemberSet(holders.0 | writers.intersection(self.restoring).0);
                if let Some(machine) = claimers.difference(bound).iter().next() {
                    return Promise::Durable.broken(format!(
                        "{machine} claimed bundle {lane}/{sequence} of block {height}, and lacks it"
                    ));
                }
                ensure!(
                    !written.has_qc || (bound.len() >= written.least_copies && !holders.is_empty()),
                    Promise::Durable,
                    "bundle {lane}/{sequence} of block {height} is on {} honest disks, and {} more are \
                     restoring it, where there must be {}",
                    holders.len(),
                    bound.len() - holders.len(),
                    written.least_copies
                );
            }
        }
        Ok(())
    }

    /// The whole batch, unless one of its payloads has never been written.
    pub fn complete(&self, batch: &UncertifiedBatch<PartialEntries>) -> Option<UncertifiedBatch> {
        let mut entries = Arc::unwrap_or_clone(batch.entries.clone());
        let blocks = self.blocks.get(&batch.header.height).into_iter().flatten();
        let payloads = blocks.flat_map(|(_, written)| &written.payloads);
        entries.fill_from(payloads.filter_map(|it| it.bundle.as_ref()));
        entries.to_whole().map(|whole| batch.with(whole))
    }
}
