//! An attack on the roll call (R15).

use larkspur_proof::MemberId;
use larkspur_protocol::{Message, Standing, View};

use super::{Behavior, Context};

/// Tells its victims that it has lost its disk, and the others that it has never signed anything.
/// It withholds its votes while a member calls the roll, so that no nonce commits.
#[derive(Default)]
pub struct FalseAmnesia {
    called_ms: Option<u64>,
}

/// How long after a roll call it votes again.
const WITHHOLD_MS: u64 = 5_000;

impl Behavior for FalseAmnesia {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match sent {
            Message::Standing(number, _) => {
                self.called_ms = Some(context.unix_ms);
                let recovery_nonce = context.victims.contains(to).then_some(1);
                Some(Message::Standing(number, Standing { recovery_nonce, horizon: View(0) }))
            }
            Message::Vote(_) => {
                self.called_ms.is_none_or(|ms| context.unix_ms > ms + WITHHOLD_MS).then_some(sent)
            }
            _ => Some(sent),
        }
    }
}
