//! Everything that decides whether a certificate can be wrong.
//!
//! [`Safety`] holds a member's keys, its blocks and its log. The rest of the member feeds it
//! messages and asks it to vote or time out, and it does so only when the rules allow. A bug in the
//! caller can therefore stall the member, but cannot make it sign two conflicting things. This
//! crate has no clock, no settings and no opinion of peers: those live in `larkspur-protocol`,
//! which it cannot import.
//!
//! It does trust the caller to say truly who sent each message, and to verify the signatures of
//! clients and of the ledger. It trusts the store to sync what it is asked to, to return the newest
//! safety state, and to know which ids have a position. `docs/architecture.md` has the whole list.
//! The `hostile_caller` target in `testing/fuzz` tests the claim against a caller that does
//! anything else.
//!
//! Rule numbers are those of `docs/spec/safety.md` and `recovery.md`. Read the files in this order:
//!
//! | file | decides | rules |
//! |---|---|---|
//! | `signer.rs` | what a member may sign, given what it has signed before | V1 to V6, C1, C2, C7 to C9, R1, R3, R16 |
//! | `write_buffer.rs` | that nothing signed leaves before it is synced | D1 |
//! | `crypto.rs` | what counts as a QC, a TC or a certificate | |
//! | `tree.rs` | which blocks are valid, complete and durable enough for a vote | V7 |
//! | `views.rs` | how votes and timeouts add up, and which view may be given up | T1 to T3 |
//! | `commits.rs` | when a block is committed | V8 |
//! | `verdicts.rs` | which clients' signatures count as valid | K2 |
//! | `safety/storing.rs` | with fewer copies, when a vote may leave without its payloads | V10 to V12 |
//! | `ahead.rs`, `jobs.rs` | which batches, derived on other threads and before their commit, still count | C7 |
//! | `certifier.rs` | how signature shares become a certificate | C3, C4, C10 |
//! | `kept_blocks.rs` | which certified blocks stay in memory | R8 |
//! | `recovery.rs` | how a member with a lost disk comes back | R3, R4 |
//! | `roll_call.rs` | how it does so when more than f have lost theirs | R15 |
//! | `own_start.rs` | in which views a member abstains after it starts, and when it is ready | R12 |
//! | `process_nonce.rs` | when it need not abstain in a new epoch | N8 |
//! | `starts.rs` | which early shares are withheld after a peer's start | R13 |
//! | `standby.rs` | how a member without a seat keeps its log | N10, R4 |
//! | `safety.rs`, `safety/` | the order in which the above are applied, one file for each job | R2, R14 |
//!
//! Only this crate can make a [`Durable`], and a replica sends votes, order votes, timeouts and
//! shares in no other form:
//!
//! ```compile_fail,E0423
//! use larkspur_safety::{Durable, VotingMessage};
//! let forged = Durable(VotingMessage::OrderVote(Default::default()));
//! ```

mod ahead;
pub mod batch_check;
mod certifier;
mod claims;
mod commits;
mod crypto;
mod earlier_blocks;
mod jobs;
mod kept_blocks;
mod own_start;
mod phase;
mod process_nonce;
mod recent_votes;
mod recovery;
mod roll_call;
mod safety;
mod signer;
mod standby;
mod starts;
mod stored;
pub mod tally;
mod tree;
mod verdicts;
mod views;
mod votes;
mod write_buffer;

pub use certifier::EarlyBatch;
pub use crypto::{Authenticator, Keys, Misbehaviour, Sign, Verified, Verifier, Verify};
pub use jobs::{Finished, Job, JobKind};
pub use larkspur_proof::{Tc, Timeout};
pub use process_nonce::ProcessNonce;
pub use roll_call::Standing;
pub use safety::{Advance, Appended, Safety, SafetySetup};
pub use signer::{Signer, highest_qc, initial_safety_state, is_recovering, newest_headers};
pub use standby::{Standby, Wanted, epoch_of_disk};
pub use tree::{BlockTree, Gap, Node};
pub use verdicts::{Check, Checked, Finding};
pub use votes::{EarlyShare, Progress, Qc, Vote};
pub use write_buffer::{
    Durable, PendingSync, SyncKind, Synced, Unsynced, VotingMessage, Waiting, WriteBuffer,
};
