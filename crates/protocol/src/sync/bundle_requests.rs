//! Which peer to ask for a missing bundle, and when (L7).
//!
//! A peer that misses a request goes behind all that have missed fewer. Some honest member holds
//! each bundle, so a Byzantine one wastes one request, and is not asked again while honest members
//! answer in time. Among equals, the one that last answered fastest comes first, so answering just
//! in time gains nothing either. What is asked for at once is bounded, and a missed request is replaced only after
//! the time that its bytes would take at 10 MiB a second. So on a link that is merely slow, second
//! copies take no more than that.

use std::collections::BTreeMap;

use larkspur_chain::{BundleRef, Load};
use larkspur_proof::{MemberId, MemberSet};

use crate::{clock::Clock, mempool::OPTIMISTIC_BYTES};

/// The most that is asked of one peer at a time, which a leader must be able to serve (L8).
const PEER_BYTES: usize = OPTIMISTIC_BYTES;
/// The most that is asked of all: the block that is needed next, and the one after.
const TOTAL_BYTES: usize = 2 * Load::BLOCK_LIMIT.bytes;
/// What each MiB that is on its way adds to the time for an answer.
const MS_PER_MIB: u64 = 100;

/// Who may have a bundle.
pub struct Sources {
    /// Those who say that they do.
    pub holders: MemberSet,
    /// Whom to try first among the rest. After a restart nobody has said anything.
    pub likely: MemberSet,
}

struct Request {
    peer: MemberId,
    sent_ms: u64,
    missed_at_ms: u64,
    /// Whether the peer had said that it holds the bundle.
    is_owed: bool,
}

struct Missing {
    since_ms: u64,
    request: Option<Request>,
    asked: MemberSet,
    /// Whether the current step has needed it.
    is_needed: bool,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    open_bytes: usize,
    misses: u64,
    /// When it last missed. Requests that were open together count as one miss.
    missed_ms: Option<u64>,
    /// How long its last answer took.
    took_ms: Option<u64>,
}

pub struct BundleRequests {
    missing: BTreeMap<BundleRef, Missing>,
    peers: Vec<Peer>,
    /// The lanes whose last bundle had to be fetched.
    withheld: MemberSet,
}

impl BundleRequests {
    pub fn new(size: usize) -> Self {
        Self {
            missing: BTreeMap::new(),
            peers: vec![Peer::default(); size],
            withheld: MemberSet::default(),
        }
    }

    /// Notes that a bundle is missing, and returns the peer to ask for it now, if any.
    pub fn want(
        &mut self,
        clock: &Clock,
        (name, deadline_ms): (BundleRef, u64),
        (me, heard): (MemberId, MemberSet),
        sources: impl FnOnce() -> Sources,
    ) -> Option<MemberId> {
        let (now_ms, peers) = (clock.now_ms, &mut self.peers);
        let new = Missing {
            since_ms: now_ms,
            request: None,
            asked: MemberSet::default(),
            is_needed: true,
        };
        let missing = self.missing.entry(name).or_insert(new);
        missing.is_needed = true;
        if let Some(missed) = missing.request.take_if(|it| clock.passed(it.missed_at_ms, 0)) {
            let peer = &mut peers[missed.peer.index()];
            peer.open_bytes -= name.load.bytes;
            if missed.is_owed
                && peer.missed_ms.is_none_or(|at_ms| at_ms + deadline_ms / 4 <= now_ms)
            {
                (peer.misses, peer.missed_ms) = (peer.misses + 1, Some(now_ms));
            }
        }
        let is_on_its_way = heard.contains(name.lane) && !self.withheld.contains(name.lane);
        let grace_ms = if is_on_its_way { deadline_ms / 8 } else { 0 };
        let open_bytes = name.load.bytes + peers.iter().map(|it| it.open_bytes).sum::<usize>();
        if missing.request.is_some()
            || !clock.passed(missing.since_ms, grace_ms)
            || open_bytes > TOTAL_BYTES
        {
            return None;
        }
        if heard.0 & !missing.asked.0 == 0 {
            missing.asked = MemberSet::default();
        }
        let Sources { holders, likely } = sources();
        let unasked =
            [holders, likely, heard].map(|it| MemberSet(it.0 & heard.0 & !missing.asked.0));
        let candidates = unasked.into_iter().find(|it| !it.is_empty())?;
        let peer = choose(peers, candidates, (me, deadline_ms / 8), name.load.bytes)?;
        let wait_ms = deadline_ms / 4 + ((open_bytes as u64 * MS_PER_MIB) >> 20);
        clock.wake_in(wait_ms);
        peers[peer.index()].open_bytes += name.load.bytes;
        missing.asked.insert(peer);
        missing.request = Some(Request {
            peer,
            sent_ms: now_ms,
            missed_at_ms: now_ms + wait_ms,
            is_owed: holders.contains(peer),
        });
        Some(peer)
    }

    pub fn on_direct(&mut self, lane: MemberId) {
        self.withheld.remove(lane);
    }

    /// Returns whether the bundle was missing. An answer that comes late is as good as any.
    pub fn on_fetched(&mut self, from: MemberId, name: &BundleRef, now_ms: u64) -> bool {
        let Some(missing) = self.missing.get(name) else { return false };
        if let Some(request) = missing.request.as_ref().filter(|it| it.peer == from) {
            self.peers[from.index()].took_ms = Some(now_ms - request.sent_ms);
            self.withheld.insert(name.lane);
        }
        true
    }

    /// Forgets the bundles that have come, or that no block needs any more.
    pub fn end_step(&mut self) {
        self.missing.retain(|name, missing| {
            if let Some(request) = missing.request.as_ref().filter(|_| !missing.is_needed) {
                self.peers[request.peer.index()].open_bytes -= name.load.bytes;
            }
            std::mem::take(&mut missing.is_needed)
        });
    }
}

/// One of the candidates with the fewest misses that has room, and of those the fastest. One that has
/// never answered counts as `unknown_ms`. Beyond that each member prefers the next after itself, so that they do not all ask the same.
fn choose(
    peers: &[Peer],
    candidates: MemberSet,
    (me, unknown_ms): (MemberId, u64),
    bytes: usize,
) -> Option<MemberId> {
    let fewest = candidates.iter().map(|it| peers[it.index()].misses).min()?;
    let is_free = |it: &MemberId| {
        peers[it.index()].misses == fewest && peers[it.index()].open_bytes + bytes <= PEER_BYTES
    };
    candidates
        .iter()
        .filter(is_free)
        .min_by_key(|it| (peers[it.index()].took_ms.unwrap_or(unknown_ms), it.0.wrapping_sub(me.0)))
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Cursor;

    use super::*;
    use crate::Now;

    const ME: MemberId = MemberId(0);
    const OTHERS: MemberSet = MemberSet(0b1110);

    /// Whom member 0 asks for these bundles of lane 1, which members 1 and 2 say that they hold.
    fn ask(requests: &mut BundleRequests, steady_ms: u64, bundles: u64, bytes: usize) -> Vec<u8> {
        let clock = Clock::new(Now { steady_ms, unix_ms: 0 });
        let asked = (0..bundles).filter_map(|sequence| {
            let (cursor, load) =
                (Cursor { incarnation: 1, sequence }, Load { transactions: 1, bytes });
            let name = BundleRef { lane: MemberId(1), cursor, load, ..BundleRef::default() };
            let sources = || Sources { holders: MemberSet(0b0110), likely: OTHERS };
            requests.want(&clock, (name, 400), (ME, OTHERS), sources).map(|peer| peer.0)
        });
        let asked = asked.collect();
        requests.end_step();
        asked
    }

    #[test]
    fn a_peer_that_misses_one_request_is_not_asked_while_another_has_missed_none() {
        let requests = &mut BundleRequests::new(4);
        let asked = [0, 49, 50, 149, 150].map(|at_ms| ask(requests, at_ms, 1, 1));
        assert_eq!(asked, [vec![], vec![], vec![1], vec![], vec![2]]);
        ask(requests, 200, 0, 0);
        ask(requests, 200, 9, 256 << 10);
        assert_eq!(ask(requests, 250, 9, 256 << 10), [2; 4]);
    }

    #[test]
    fn once_all_holders_have_missed_the_others_are_asked_and_then_the_holders_again() {
        let requests = &mut BundleRequests::new(4);
        let asked = [0, 50, 150, 250, 350].map(|at_ms| ask(requests, at_ms, 1, 1));
        assert_eq!(asked.concat(), [1, 2, 3, 1]);
    }
}
