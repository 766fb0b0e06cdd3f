//! The list of epochs that `verify` and `epoch fetch` print.

use std::fmt;

use larkspur_proof::{Committees, Digest, Height};
use serde::Serialize;

/// Every known epoch, from the pinned one.
#[derive(Serialize)]
pub struct Listing {
    epochs: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    epoch: u64,
    fingerprint: Digest,
    members: usize,
    protocol: Option<u32>,
    closed_at_height: Option<Height>,
}

impl Listing {
    /// The epochs of `known`.
    pub fn of(known: &Committees) -> Self {
        let row = |epoch| {
            let committee = known.nearest(epoch);
            Row {
                epoch,
                fingerprint: committee.fingerprint(),
                members: committee.size(),
                protocol: committee.file().protocol,
                closed_at_height: known.closings_from(epoch).first().map(|it| it.header().height),
            }
        };
        Self { epochs: (known.pinned().epoch()..=known.newest().epoch()).map(row).collect() }
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.epochs.iter().try_for_each(
            |Row { epoch, fingerprint, members, closed_at_height, .. }| {
                write!(f, "epoch {epoch}: committee {fingerprint} of {members} members, ")?;
                match closed_at_height {
                    Some(height) => writeln!(f, "closed by batch {height}"),
                    None => write!(f, "the newest known"),
                }
            },
        )
    }
}
