//! One open request for a run of batches, and when it should go to another peer.

use larkspur_proof::{Height, MemberId, MemberSet};

use super::ANSWER_MS;
use crate::clock::Clock;

/// How long a peer has at least for its next batch, once a run that was asked for later is complete.
const OVERTAKEN_MS: u64 = ANSWER_MS / 4;
/// After a peer has declined, the next request waits this long for each attempt so far.
pub const RETRY_MS: u64 = 30;

/// The newest request for one run.
#[derive(Default)]
pub struct Request {
    /// `None` if nobody was there to ask.
    pub peer: Option<MemberId>,
    /// The heights that it has yet to bring.
    pub next: Height,
    pub last: Height,
    /// When the run was first asked for, and when of this peer.
    pub begun_ms: u64,
    pub asked_ms: u64,
    /// When another peer is asked instead.
    pub retry_ms: u64,
    pub attempts: u32,
    /// When this peer said that it has none, or fell silent, unless it has brought a batch since.
    pub declined_ms: Option<u64>,
    /// The height at which this peer has said that its answer ends. That can overtake the earlier batches.
    pub lacked: Option<Height>,
    /// Its place among all requests.
    pub number: u64,
    /// When this peer was asked, or last brought the next batch.
    pub heard_ms: u64,
    /// The longest that a run has taken which was asked for after this one, and is complete.
    pub overtaken_in_ms: Option<u64>,
    /// How often it has been given to another peer for that reason.
    pub overtakings: u32,
    /// When the ledger was last asked too.
    pub ledger_ms: Option<u64>,
    /// The peers that failed to bring this run. They are asked for it again only after all others.
    pub failed: MemberSet,
    /// Whether any peer has been told that bare parts will do.
    pub bare_parts: bool,
    /// Whether this peer has been told so because the member seems to have the next batch's payloads.
    pub for_certificate: bool,
}

impl Request {
    /// Whether its peer has sent all that it has, or fallen silent, or it had none and there is one now.
    pub fn is_stranded(&self, heard: MemberSet) -> bool {
        self.lacked.is_some_and(|height| height <= self.next)
            || self.peer.map_or(!heard.is_empty(), |peer| !heard.contains(peer))
    }

    /// Whether to ask another peer. A declined run first waits for as long as runs now queue. If it
    /// did not, declining would cost a peer less than serving does, and would attract most requests.
    pub fn is_late(&self, clock: &Clock, queue_ms: u64) -> bool {
        let wait_ms = queue_ms + RETRY_MS * (1 + u64::from(self.attempts));
        clock.passed(self.retry_ms, 0)
            || self.declined_ms.is_some_and(|at_ms| clock.passed(at_ms, wait_ms))
    }

    /// Whether its peer has brought nothing for much longer than later runs took, and than an honest peer
    /// has lately needed. The link is then not at fault. This is TCP's RACK (RFC 8985).
    pub fn is_overtaken(&self, clock: &Clock, honest_ms: u64) -> bool {
        self.overtaken_in_ms.is_some_and(|took_ms| {
            let wait_ms = OVERTAKEN_MS.max(2 * took_ms).max(3 * honest_ms);
            // Its batch may just be larger than theirs, so each peer has twice as long as the last.
            clock.passed(
                self.heard_ms,
                wait_ms.saturating_mul(2_u64.saturating_pow(self.overtakings)),
            )
        })
    }
}
