//! What an owner keeps outside the store, so that the store can do without any
//! of its batches (W17).

use larkspur_proof::Height;

use crate::error::Error;

/// The owner's own record of the log, which starts at height 1.
pub struct Outline {
    /// The height of the last batch. The next one that is committed follows it.
    pub newest: Height,
    /// The latest expiry of any transaction in a batch, or 0 if it is empty. It may block.
    pub last_expiry_ms: Box<dyn Fn(Height) -> Result<u64, Error> + Send + Sync>,
}
