//! A lost quorum (R20): noticing that too many members are recovering for any of them to finish.
//! It only tells the operator, and nothing that the member signs depends on it.

use larkspur_proof::{Height, MemberId, MemberSet};
use larkspur_safety::{Safety, Standing};

use crate::{Recipient, context::Context, message::NonVoting};

/// How long a recovering member's log stands still before it asks, and between two questions.
const ASK_MS: u64 = 3_000;
/// The rounds of a roll call (R15) have random numbers, so none takes these answers for its own.
const NUMBER: u128 = 0;

#[derive(Default)]
pub struct LostQuorum {
    /// The certified height, and when that was reached or the peers were last asked.
    standstill: Option<(Height, u64)>,
    /// The peers that have since said that they are recovering.
    recovering: MemberSet,
}

impl LostQuorum {
    pub fn step(&mut self, cx: &mut Context, safety: &Safety) {
        let (height, now_ms) = (safety.log().certified_height(), cx.clock.now_ms);
        let same = self.standstill.filter(|it| it.0 == height && safety.signer().is_recovering());
        let Some((_, since_ms)) = same else {
            *self = Self { standstill: Some((height, now_ms)), ..Self::default() };
            return;
        };
        if now_ms >= since_ms + ASK_MS {
            self.standstill = Some((height, now_ms));
            cx.outbox.send(Recipient::All, NonVoting::RollCall(NUMBER));
        }
    }

    pub fn on_standing(&mut self, from: MemberId, standing: Standing) {
        let others = self.recovering.iter().filter(|&it| it != from);
        self.recovering = others.chain(standing.recovery_nonce.map(|_| from)).collect();
    }

    /// Byzantine members alone are too few to make this true.
    pub fn is_lost(&self, cx: &Context) -> bool {
        !self.recovering.is_empty() && self.recovering.len() + 1 >= cx.committee.quorum()
    }
}
