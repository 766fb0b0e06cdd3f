//! Finding the entries of chosen senders. `docs/spec/excerpts.md` has the rules.
//!
//! ```text
//! the log -> keeper.rs -> index.rs (segment.rs in memory, tables.rs on disk) -> pages.rs, feed.rs -> api.rs
//! ```
//!
//! The index only says where to look. Every entry comes from the log, with its proof.

pub mod api;
mod feed;
mod index;
mod keeper;
mod pages;
mod present;
mod readers;
mod segment;
mod tables;
mod vouchers;

use larkspur_api::{Code, Refusal};
use larkspur_client::{Excerpt, Senders};
use larkspur_store::ProvedEntry;

pub use self::{keeper::Keeper, readers::PageReaders};

/// The excerpt of those of one batch's `entries` that `senders` have signed, if there are any. The index
/// may name others, as it compares only a hash of each sender.
fn excerpt_of(entries: Vec<ProvedEntry>, senders: &Senders) -> Option<Excerpt> {
    let certified = entries.first()?.certified.clone();
    let chosen =
        entries.into_iter().filter(|it| !it.is_void && senders.have_signed(&it.transaction));
    let chosen = Vec::from_iter(chosen.map(|it| (it.entry, it.transaction, it.path)));
    (!chosen.is_empty()).then(|| Excerpt::new(certified, chosen))
}

fn still_indexing() -> Refusal {
    Refusal::new(Code::CatchingUp, "This follower is still building its index of senders.")
}
