//! Attacks on catching up from bare parts (S8, R21), and on standing aside (R22).

use larkspur_proof::{MemberId, codec::Codec};
use larkspur_protocol::{Message, PartialBatch, Status};

use super::{Behavior, Context, load::CYCLE_MS};

/// Answers a request for whole batches with bare parts, which a member that is starting must not take
/// in their place. In those that were asked for, it changes whatever the decoder lets pass.
pub struct FalseBareParts;

/// The batch with one bit changed, if it finds one that still decodes.
fn garbled(context: &mut Context, batch: &PartialBatch) -> Option<PartialBatch> {
    let (bytes, header_bytes) = (batch.to_bytes(), batch.certified().to_bytes().len());
    (0..32).find_map(|attempt| {
        // A certificate decodes with most bits changed, so those after it are tried first.
        let from = if attempt < 31 { header_bytes } else { 0 };
        let mut bytes = bytes.clone();
        let at = from + context.rng.index(bytes.len() - from);
        bytes[at] ^= 1 << context.rng.index(8);
        PartialBatch::from_bytes(bytes).ok()
    })
}

impl Behavior for FalseBareParts {
    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        Some(match sent {
            Message::Batch(batch) => Message::PartialBatch(PartialBatch::bare(&batch)),
            Message::PartialBatch(batch) if context.rng.percent(20) => {
                Message::PartialBatch(garbled(context, &batch).unwrap_or(batch))
            }
            sent => sent,
        })
    }
}

/// Makes a quorum with f+1 honest members, and leaves the other f to fetch all that it sends. Its lane is never idle.
pub struct Outrun;

impl Behavior for Outrun {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let is_outrun = context.honest.contains(to) && !context.short_of_quorum().contains(to);
        let is_withheld = matches!(
            sent,
            Message::Bundle(_)
                | Message::Manifest(_)
                | Message::Stored(..)
                | Message::Proposal(..)
                | Message::Blocks(..)
                | Message::OrderVote(_)
                | Message::Committed(_)
                | Message::Claim(..)
                | Message::EarlyShare(..)
                | Message::Batch(_)
                | Message::PartialBatch(_)
        );
        (!(is_outrun && is_withheld)).then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        let transaction = context.transaction();
        context.transactions.push(transaction);
    }
}

/// In the last third of each cycle, the quorum needs every honest member.
pub struct Desert;

impl Behavior for Desert {
    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let is_help = matches!(
            sent,
            Message::Vote(_) | Message::OrderVote(_) | Message::Share(..) | Message::EarlyShare(..)
        );
        (!is_help || context.unix_ms % CYCLE_MS < CYCLE_MS * 2 / 3).then_some(sent)
    }
}
