//! How much of one block is on this member's disk, or on the way there (S10).

use larkspur_chain::{BlockId, Body, Contents, Payloads};
use larkspur_proof::MemberSet;

/// Others may rely on whatever has been written, so the block's batch must take all of it over (S9).
#[derive(Debug, Default)]
pub struct Stored {
    /// What the first body has, once it has been written or its batch refers to it.
    first: Option<Contents>,
    is_first_written: bool,
    /// All the payloads that have been written.
    all: Option<Contents>,
    /// The batch is being put together, and could take over nothing more.
    is_sealed: bool,
}

impl Stored {
    /// Takes in what a body from before the start has.
    pub fn recover(&mut self, contents: &Contents, is_first: bool) {
        if is_first {
            (self.first, self.is_first_written) = (Some(contents.clone()), true);
        }
        self.note_written(contents);
    }

    fn note_written(&mut self, contents: &Contents) {
        self.all.get_or_insert_with(|| contents.clone()).fill_from(contents);
    }

    /// Whether the block can be derived from what is written.
    pub fn is_written(&self) -> bool {
        self.is_first_written
    }

    /// Whether nothing has been written, not even a further body that has outlived the first.
    pub fn is_empty(&self) -> bool {
        self.all.is_none()
    }

    /// The lanes of which every payload has been written.
    pub fn whole_lanes(&self) -> MemberSet {
        self.all.as_ref().map(Contents::whole_lanes).unwrap_or_default()
    }

    /// The body that has what is derivable and `held` of the block, and not written yet.
    pub fn take_unwritten(&mut self, id: BlockId, held: &Contents) -> Option<Body> {
        if !self.is_first_written {
            let first = self.first.take().unwrap_or_else(|| held.clone());
            self.recover(&first, true);
            return Some(first.body(id));
        }
        let body = held.body_beyond(id, self.all.as_ref().filter(|_| !self.is_sealed)?)?;
        self.note_written(held);
        Some(body)
    }

    /// The payloads that the batch of a derivable block takes. No others are written after this.
    pub fn seal(&mut self, held: &Contents) -> Payloads {
        self.is_sealed = true;
        let first = self.first.get_or_insert_with(|| held.clone());
        match &self.all {
            Some(all) if all.bundles().count() > first.bundles().count() => {
                Payloads::Scattered(held.clone())
            }
            _ => Payloads::InFirstBody(first.clone()),
        }
    }
}
