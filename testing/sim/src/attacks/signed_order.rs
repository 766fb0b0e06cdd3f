//! Attacks on signed order (S6, S7): a transaction whose predecessor differs from a real one only in
//! the part of its id that bundles of version 2 did not compare.

use std::sync::Arc;

use larkspur_proof::{MemberId, Signature, Transaction, TransactionDraft, TxId, Via, codec::Codec};
use larkspur_protocol::{Bundle, Cursor, Event, Message, Status, interleave};

use super::{Behavior, Context, leaders::Forgeries};

/// Where a bundle's encoding has its version: after the lane and the cursor.
const VERSION_AT: usize = 1 + 16;

/// A transaction, and one that is signed to follow an id with another last bit.
fn mistyped_pair(context: &mut Context) -> [Transaction; 2] {
    let expiry_ms = context.unix_ms + 5_000;
    let first = (context.well_signed)(TransactionDraft { expiry_ms, ..context.draft() });
    let mut id = first.id().to_bytes();
    *id.last_mut().expect("it ends with its hash") ^= 1;
    let via = Via::After(TxId::from_bytes(id).expect("any hash makes an id"));
    [first, (context.well_signed)(TransactionDraft { via, expiry_ms, ..context.draft() })]
}

/// Puts such pairs in its lane.
pub struct MistypedOrder;

impl Behavior for MistypedOrder {
    fn on_tick(&mut self, context: &mut Context, _: Status) {
        let pair = mistyped_pair(context);
        context.transactions.extend(pair);
    }
}

/// Adds a well-signed bundle of version 2 to its own blocks, with such a pair, and serves it.
#[derive(Default)]
pub struct OldBundles {
    forgeries: Forgeries,
    made: Vec<Arc<Bundle>>,
}

fn old_bundle(context: &mut Context, cursor: Cursor) -> Bundle {
    let unsigned = Bundle::new(context.me, cursor, &mistyped_pair(context), |_| Signature([0; _]));
    let mut bytes = unsigned.bytes().to_vec();
    bytes[VERSION_AT] = 2;
    let (_, statement, _) = Bundle::from_bytes(bytes.clone()).expect("it is as valid").authorship();
    bytes.truncate(bytes.len() - size_of::<Signature>());
    context.sign(statement).write(&mut bytes);
    Bundle::from_bytes(bytes).expect("only its signature has changed")
}

impl Behavior for OldBundles {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::ContentsRequest(block, names, ..)) = event {
            for bundle in self.made.iter().filter(|it| names.contains(it.name())) {
                context.messages.push((*from, Message::FetchedBundle(*block, bundle.clone())));
            }
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let forgery = self.forgeries.of(&block, |block| {
            let cursor = Cursor { incarnation: (1 << 62) + block.id().height.0, sequence: 0 };
            let bundle = old_bundle(context, cursor);
            block.bundles.retain(|name| name.lane != bundle.name().lane);
            block.bundles.push(*bundle.name());
            block.bundles = interleave(&context.committee, block.id().height, &block.bundles);
            self.made.push(Arc::new(bundle));
        });
        Some(Message::Proposal(forgery, progress))
    }
}
