//! Single batches of a chunk that has lost its headers, and that nobody has whole any more (X18).
//!
//! Log files do not end with chunks, so every node has pruned the beginning of one. If an archive loses
//! that chunk, it can never be written again. Its other batches must be kept all the same.

use larkspur_proof::{Batch, Header, Height, codec::Codec};

use crate::{Archive, Error, Fault, Object, archives::require_digest, error::About};

impl Archive {
    /// Passes if `lost` says that a chunk's headers are missing or damaged, and the batch at `height`
    /// has a remnant. Otherwise it returns `lost`.
    pub(crate) async fn require_remnant(&self, height: Height, lost: Error) -> Result<(), Error> {
        let has_one = lost.fault.is_repairable() && self.has(Object::Remnant(height)).await?;
        if has_one { Ok(()) } else { Err(lost) }
    }

    /// Its data is checked against its header. **Its certificate is not checked.**
    pub(crate) async fn remnant(&self, height: Height) -> Result<Batch, Error> {
        let object = Object::Remnant(height);
        let contents = self.contents(object).await?;
        let batch = self.off_thread(|_| Batch::from_bytes(contents)).await;
        let batch = batch.map_err(Fault::foreign).about(object)?;
        if batch.header().height != height {
            return Err(Fault::foreign("it has another height").of(object));
        }
        Ok(batch)
    }

    /// Verifies the remnants from `from` up to `last`, which is the node's own header.
    pub(crate) async fn check_remnants(&self, from: Height, last: &Header) -> Result<(), Error> {
        let mut digest = last.digest();
        for height in (from.0..=last.height.0).rev().map(Height) {
            let certified = self.remnant(height).await?.certified;
            require_digest(&certified.header, digest)?;
            digest = certified.header.parent;
            self.learn_committee(certified.header.epoch).await?;
            let verified = self.off_thread(move |it| it.verify_certificate(&certified)).await;
            verified.map_err(Fault::foreign).about(Object::Remnant(height))?;
        }
        Ok(())
    }
}
