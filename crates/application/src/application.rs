//! What an application implements, and what it is given.

use larkspur_chain::Checkpoint;
use larkspur_client::proof::{self, Digest, Height, Position, Transaction, codec::Codec};

use crate::cursor::Cursor;

/// Any error. An application that returns one is not called again.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// A deterministic state machine whose state is on disk.
///
/// The runner begins with [`Self::cursor`] and [`Self::digest_at`]. Then, for ever, it calls
/// [`Self::execute`] for zero or more batches and [`Self::commit`] for all of them together. The
/// last two may block.
pub trait Application: Send + 'static {
    /// The cursor of the last commit, or `None` if there has never been one.
    fn cursor(&self) -> Result<Option<Cursor>, BoxError>;

    /// The [`Batch::digest`] of the committed batch at `height`, or `None` if it was not saved.
    ///
    /// Save each one with its batch's effects, and delete those below
    /// [`Cursor::oldest_digest_needed`]. After a restart, only these can show that the ledger has
    /// settled another log than the one that was executed. The runner stops if it needs one that
    /// neither you nor a source has.
    fn digest_at(&self, height: Height) -> Result<Option<Digest>, BoxError>;

    /// Applies the next batch, which may be empty. Its effects must not outlive a crash until
    /// [`Self::commit`], and may depend only on the state and the batch.
    ///
    /// Anyone can put any payload in the log. So a bad payload is a result to record, never an
    /// error: return an error only if this machine has failed, as when its disk has.
    fn execute(&mut self, batch: &Batch) -> Result<(), BoxError>;

    /// Saves `cursor` and all that was executed since the last commit, **in one atomic write**.
    /// That is what makes each entry take effect exactly once.
    ///
    /// It may come with no [`Self::execute`] before it, when only the settled head has moved.
    fn commit(&mut self, cursor: &Cursor) -> Result<(), BoxError>;
}

/// A certified batch, without what differs between copies of the log, such as who signed it.
#[derive(Clone, Debug)]
pub struct Batch(proof::Batch);

/// A transaction at its position. Its sender's signature is valid, and it has no other position.
#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    /// Positions rise, but skip void slots and the unused end of each segment.
    pub position: Position,
    /// Its `sender()`, `payload()` and `id()` are what an application needs.
    pub transaction: &'a Transaction,
    /// It came through the base ledger, and so may have expired before the batch's log time.
    pub forced: bool,
}

impl Batch {
    /// Heights count batches, from 1.
    pub fn height(&self) -> Height {
        self.0.header().height
    }

    /// Identifies this batch and all before it. Save it for [`Application::digest_at`].
    pub fn digest(&self) -> Digest {
        self.0.header().digest()
    }

    /// Unix milliseconds, rising with height. It is the only clock that an application may read.
    pub fn log_time_ms(&self) -> u64 {
        self.0.header().log_time_ms
    }

    /// No later batch has a transaction that expires before this. It is when the ledger closed the
    /// last round that the log has absorbed, or 0. Log time gives no such bound, as a forced
    /// transaction waits for its round however long the ledger is down.
    pub fn complete_before_ms(&self) -> u64 {
        // A closing header's checkpoint goes on with the next committee file.
        Checkpoint::read(&mut self.0.checkpoint.clone()).map_or(0, |it| it.state.closed_ms)
    }

    /// The entries, in order. A void slot is left out: its transaction had an earlier position,
    /// and was executed there.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let header = self.0.header();
        self.0.entries.live().map(|(slot, transaction)| Entry {
            position: header.first.plus(slot),
            transaction,
            forced: slot < header.forced,
        })
    }
}

impl From<proof::Batch> for Batch {
    fn from(batch: proof::Batch) -> Self {
        Self(batch)
    }
}
