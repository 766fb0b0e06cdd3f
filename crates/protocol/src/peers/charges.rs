//! What peers are charged, and what they earn.

use larkspur_chain::{BundleRef, Contents};
use larkspur_proof::{MemberId, codec::Codec};

use super::budget::{Budgets, MESSAGE_BYTES, bundle_bytes};
use crate::Message;

/// What verifying a timeout costs. A Byzantine member can sign ever higher ones.
pub const TIMEOUT_CHECK_BYTES: usize = 32 << 10;
/// What a new link costs: a handshake, a report, and the lane all over again.
const LINK_BYTES: usize = 512 << 10;
/// The most that an honest member says of one block: a proposal, a vote, an order vote, its
/// commit, a share, a claim for each of its four checks, and acknowledgements with three of those.
const BLOCK_MESSAGES: usize = 12;

impl Budgets {
    pub fn charge_for_link(&mut self, peer: MemberId) {
        self.charge(peer, LINK_BYTES);
    }

    /// Charges a peer for a message (F1). Only messages that are rare, or small, are encoded again
    /// to learn their length.
    pub fn charge_for(&mut self, from: MemberId, message: &Message) {
        let bytes = match message {
            Message::Bundle(bundle) | Message::FetchedBundle(_, bundle) => bundle_bytes(bundle),
            Message::Acknowledgements(it) => {
                MESSAGE_BYTES + size_of_val(&it.held[..]) + size_of_val(&it.overdue[..])
            }
            Message::Vote(_)
            | Message::OrderVote(_)
            | Message::Committed(_)
            | Message::Checked(..)
            | Message::Share(..) => MESSAGE_BYTES,
            Message::Batch(batch) => {
                let entries = batch.entries.transactions().iter().map(|tx| tx.bytes().len());
                let head_bytes = batch.certified.to_bytes().len() + batch.checkpoint.len();
                let voids_bytes = size_of_val(batch.entries.voids());
                MESSAGE_BYTES + head_bytes + voids_bytes + entries.sum::<usize>()
            }
            _ => MESSAGE_BYTES + message.to_bytes().len(),
        };
        self.charge(from, bytes);
    }

    /// Peer budgets (F2): a block that is sequenced pays for its bundles, and for what is said of
    /// it.
    pub fn pay_for_block(&mut self, contents: &Contents) {
        for bundle in contents.bundles() {
            self.credit(bundle.name().lane, bundle_bytes(bundle));
        }
        let names_bytes = contents.block().bundles.len() * size_of::<BundleRef>();
        self.pay_all(BLOCK_MESSAGES * MESSAGE_BYTES + 2 * names_bytes);
    }

    /// Peer budgets (F2): a view that fails pays for a timeout, and for a block that may never be
    /// sequenced.
    pub fn pay_for_failed_view(&mut self) {
        self.pay_all(TIMEOUT_CHECK_BYTES + (1 + BLOCK_MESSAGES) * MESSAGE_BYTES);
    }
}
