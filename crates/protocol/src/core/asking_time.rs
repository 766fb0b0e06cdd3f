//! The question that members ask each other every second. Its answer gives the peer's wall clock
//! (T5), and how high the peer has signed (R7).

use larkspur_proof::{Height, MemberId};

use super::Core;
use crate::{Message, Recipient};

impl Core {
    pub(super) fn ask_the_time(&mut self) {
        if self.wall_clocks.should_ask(&self.clock) {
            let now_ms = self.clock.now_ms;
            self.outbox.send(Recipient::All, Message::TimeRequest(now_ms));
            self.freshness.note(self.me, now_ms, self.highest_signed(), now_ms);
        }
    }

    pub(super) fn on_time_request(&mut self, from: MemberId, asked_ms: u64) {
        self.answer(from, 0, Message::Time(asked_ms, self.clock.unix_ms, self.highest_signed()));
    }

    pub(super) fn on_time(&mut self, from: MemberId, asked_ms: u64, unix_ms: u64, signed: Height) {
        self.freshness.note(from, asked_ms, signed, self.clock.now_ms);
        self.wall_clocks.note(from, asked_ms, unix_ms, self.clock.now_ms);
    }

    /// T5: the time by which log time is proposed and judged.
    pub(super) fn agreed_ms(&self) -> u64 {
        self.wall_clocks.agreed_ms(self.clock.now())
    }

    /// R7: from this steady time on, the log may be too old for an absence to mean anything.
    pub(super) fn fresh_until_ms(&self) -> u64 {
        let complete_at_ms = self.freshness.complete_at_ms(self.log.certified_height());
        complete_at_ms.map_or(0, |at_ms| at_ms + self.tuning.max_lag_ms())
    }

    /// R7: the highest header that this member may have signed. One that lost its disk cannot say.
    fn highest_signed(&self) -> Height {
        if self.signer.is_trusted() { self.log.last().height } else { Height(u64::MAX) }
    }
}
