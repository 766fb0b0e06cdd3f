//! What the fault player saw for itself of the archive and of Ethereum, from the event log.

use std::ops::Range;

use serde::Deserialize;

use crate::format::{Digest, Position};

#[derive(Clone, Deserialize)]
#[serde(tag = "what", rename_all = "snake_case")]
pub(super) enum Observation {
    /// The ledger was told to prune by the archive.
    LedgerRetention { ms: u64 },
    /// The archive had every chunk up to this height, and not the next.
    Archived { height: u64 },
    /// The archive could not be reached from then until now.
    ArchiveOutage { since_ms: u64 },
    /// The archive lacked this chunk from then until now, though nodes may have verified it before.
    ArchiveLoss { since_ms: u64, chunk: u64 },
    /// The ledger's URL in the committee file is the follower's.
    FollowerIsNamed,
    /// A finalized block has the next round. None had it at the event's time.
    Finalized {
        #[serde(with = "hex")]
        digest: Digest,
    },
    /// A finalized block has this slot for one of the recorder's transactions.
    Slot { serial: u32, position: Position },
}

#[derive(Clone, Default)]
pub(super) struct Seen {
    pub ledger_retention_ms: Option<u64>,
    /// By time.
    pub archived: Vec<(u64, u64)>,
    pub archive_outages: Vec<Range<u64>>,
    /// Each lost chunk, and when it was missing.
    pub archive_losses: Vec<(u64, Range<u64>)>,
    pub is_follower_named: bool,
    /// By round.
    pub finalized: Vec<(u64, Digest)>,
    pub slots: Vec<(u32, Position)>,
}

impl Seen {
    /// Takes them in order of time.
    pub fn note(&mut self, at_ms: u64, observation: &Observation) {
        match *observation {
            Observation::LedgerRetention { ms } => self.ledger_retention_ms = Some(ms),
            Observation::Archived { height } => self.archived.push((at_ms, height)),
            Observation::ArchiveOutage { since_ms } => self.archive_outages.push(since_ms..at_ms),
            Observation::ArchiveLoss { since_ms, chunk } => {
                self.archive_losses.push((chunk, since_ms..at_ms));
            }
            Observation::FollowerIsNamed => self.is_follower_named = true,
            Observation::Finalized { digest } => self.finalized.push((at_ms, digest)),
            Observation::Slot { serial, position } => self.slots.push((serial, position)),
        }
    }
}
