//! What blocks and batches are valid: the part of the protocol that needs no keys and no clock.
//!
//! Leaders propose [`Block`]s, which refer to [`Bundle`]s of transactions. [`ChainState`] says which
//! blocks may extend a chain, and [`Log`] turns each committed block into a batch, the same on every
//! member. Rule numbers (B1, S2, ...) are those of `docs/spec/safety.md`.
//!
//! | file | decides | rules |
//! |---|---|---|
//! | `rules.rs` | the protocol's version, and the constants that belong to it | |
//! | `state.rs`, `contents.rs` | which blocks are valid | B1 to B7, L2, N1, N2 |
//! | `leaders.rs` | who leads a view, and the order of lanes in a block | E1, T12, B2 |
//! | `header_chain.rs` | which header may come next, for members, followers and the ledger alike | C5, G3 |
//! | `slots.rs` | what a certified batch may hold, for followers and the ledger alike | G4, G5 |
//! | `derive.rs`, `claims.rs` | what a block becomes | S1 to S6 |
//! | `manifest.rs`, `bundle_version.rs`, `assembly.rs`, `bare.rs` | what sequencing reads of a bundle, and the batch's version | M1, S7 |
//! | `partial.rs`, `partial_entries.rs`, `held.rs` | how a batch is proved without some of its payloads | S8, S9 |
//! | `log.rs` | how the log grows, and which certified batches are accepted | S5, C5 |
//! | `bound.rs` | which batches a member needs | R18 |
//! | `checkpoint.rs`, `start.rs` | where a member with an empty disk may start | R4 |
//! | `durable.rs`, `body.rs` | what a disk must keep | S10 |
//! | `bridge.rs` | the batches that operators certify by hand in a restart | Z4, Z8 |

mod assembly;
mod ballot;
mod bare;
mod block;
mod body;
mod bound;
mod bridge;
mod bundle;
mod bundle_version;
mod checkpoint;
mod claims;
mod contents;
mod derive;
mod durable;
mod halt;
mod hashing;
mod header_chain;
mod held;
mod jobs;
mod kept;
mod leaders;
mod load;
mod log;
mod manifest;
mod openings;
mod partial;
mod partial_entries;
pub mod rules;
pub mod slots;
mod start;
mod state;
mod statement;
mod validator;

pub use ballot::{Ballot, BlockId};
pub use bare::BareEntries;
pub use block::{Block, RecoveryNonce};
pub use bound::HistoryBound;
pub use bridge::{Bridge, Outcome};
pub use bundle::{Bundle, BundleRef, Cursor};
pub use checkpoint::Checkpoint;
pub use contents::Contents;
pub use derive::{Derived, Exclusion};
pub use durable::{
    Body, IdIndex, IdKey, IndexFailure, Record, Recovered, Source, UncertifiedBatch, Write,
};
pub use halt::Halt;
pub use header_chain::{Discontinuity, HeaderChain};
pub use held::{HeldBatch, HeldEntries};
pub use jobs::{Deriver, Indexed, Indexer, Payloads};
pub use kept::Kept;
pub use larkspur_proof::{Rank, View};
pub use leaders::{deputies, interleave, leader};
pub use load::Load;
pub use log::Log;
pub use manifest::Manifest;
pub use openings::{ChainLink, Openings};
pub use partial::PartialBatch;
pub use partial_entries::{PartialEntries, WholePart};
pub use start::{LogStart, StartSearch};
pub use state::{ChainState, Closing};
pub use statement::Statement;
pub use validator::Validator;
