//! Standing aside (R22): a member that cannot take in a high load follows the log by bare parts alone.
//!
//! Otherwise it would fall [`crate::lag::BEHIND_BATCHES`] behind before it gave up its bundles, and would
//! then have all of those queued ahead of the batches that it asks for. If the quorum came to need it just
//! then, nothing would be confirmed for seconds. A member that stands aside counts as not caught up.

use larkspur_chain::Rank;
use larkspur_proof::{Height, MemberSet};
use larkspur_safety::Safety;

use crate::{
    Recipient,
    clock::Repeat,
    context::{Context, pick},
    lag::{batches_made_in, distance_batches, is_behind_by, takes_bare_parts},
    message::NonVoting,
};

/// It stands aside once the others have certified this many batches beyond its last whole one.
const LAG_BATCHES: u64 = 10;
/// It may return when it lacks this many, beyond those that are made in a round trip.
const LEVEL_BATCHES: u64 = 2;
/// How often it asks how far they are, while it stands aside or may have to.
const ASK_MS: u64 = 50;
/// If it has to again within this time of its return, it stays aside for longer.
const RELAPSE_MS: u64 = 2_000;
const LEAST_STAY_MS: u64 = 1_000;
const LONGEST_STAY_MS: u64 = 4_000;

/// A value, and when it last changed.
#[derive(Clone, Copy, Default)]
struct Since<T>(T, u64);

impl<T: PartialEq> Since<T> {
    fn note(&mut self, value: T, now_ms: u64) -> u64 {
        if self.0 != value {
            *self = Self(value, now_ms);
        }
        self.1
    }
}

#[derive(Clone, Copy, Default)]
pub struct Aside {
    /// When it stood aside, unless it has returned.
    since_ms: Option<u64>,
    /// For how long it stays there, unless it is needed.
    stay_ms: u64,
    returned_ms: Option<u64>,
    /// It has had every payload of this batch, or was not sent the bundles up to here.
    excused: Height,
    high_qc: Since<Rank>,
    shown: Since<Height>,
    asks: Repeat,
}

impl Aside {
    pub fn is_aside(&self) -> bool {
        self.since_ms.is_some()
    }

    /// The log has taken a batch that the member derived, or got whole.
    pub fn on_whole_batch(&mut self, height: Height) {
        self.excused = self.excused.max(height);
    }

    /// Stands aside or returns, and asks for the certificates that it decides by.
    pub fn step(cx: &mut Context, safety: &Safety) {
        let mut aside = cx.aside;
        let high = safety.signer().high_qc().ballot.block.height;
        let most = aside.decide(cx, safety);
        if (aside.is_aside() || (takes_bare_parts(cx, safety) && high > most))
            && aside.asks.due(&cx.clock, ASK_MS)
            && let working = working_peers(cx)
            && let Some(peer) = pick(&mut cx.rng, working)
        {
            cx.outbox.send(Recipient::One(peer), NonVoting::ReportRequest(0));
        }
        cx.aside = aside;
    }

    /// Returns the highest batch that the others may have certified without this member.
    fn decide(&mut self, cx: &Context, safety: &Safety) -> Height {
        let (now_ms, high) = (cx.clock.now_ms, safety.signer().high_qc().ballot.rank());
        let qc_ms = self.high_qc.note(high, now_ms);
        let shown_ms = self.shown.note(safety.highest_shown_height(), now_ms);
        let most = self.excused.plus(LAG_BATCHES + distance_batches(cx));
        let Some(since_ms) = self.since_ms else {
            if takes_bare_parts(cx, safety)
                && safety.awaited_height() > most
                && self.lacks_honest_bundles(cx, safety)
            {
                let is_relapse = self.returned_ms.is_some_and(|at_ms| now_ms < at_ms + RELAPSE_MS);
                let longer_ms = (2 * self.stay_ms).clamp(LEAST_STAY_MS, LONGEST_STAY_MS);
                (self.since_ms, self.stay_ms) =
                    (Some(now_ms), if is_relapse { longer_ms } else { 0 });
            }
            return most;
        };
        // Peers that say that they work may be Byzantine, so it also goes by what they achieve.
        let is_needed = working_peers(cx).len() < cx.committee.quorum()
            || cx.clock.passed(qc_ms, cx.tuning.silence_ms / 2)
            || cx.clock.passed(shown_ms, cx.tuning.silence_ms);
        // Bundles would hold up the batches that it still lacks. But only Byzantine members may have those.
        let is_level = !is_behind_by(safety, batches_made_in(cx.round_trip_ms) + LEVEL_BATCHES)
            || cx.clock.passed(shown_ms, cx.tuning.silence_ms);
        let has_stayed = cx.clock.passed(since_ms, self.stay_ms);
        if (is_level && (is_needed || has_stayed)) || !takes_bare_parts(cx, safety) {
            (self.since_ms, self.returned_ms) = (None, Some(now_ms));
            // Its peers send only what they have yet to sequence when they hear of its return.
            self.excused =
                high.height.max(safety.awaited_height()).plus(batches_made_in(cx.round_trip_ms));
        }
        most
    }

    /// Whether blocks that the others have certified still lack the bundles of more than f members. One of
    /// those is honest and has sent them, so this member is slow. Byzantine members could otherwise make a
    /// healthy one stand aside, by giving their bundles only to others.
    fn lacks_honest_bundles(&self, cx: &Context, safety: &Safety) -> bool {
        let blocks = safety.tree().ancestry(safety.signer().high_qc().ballot.block);
        let blocks =
            blocks.take_while(|(id, _)| id.height > self.excused.max(safety.tree().height()));
        // Only a block that is linked to the log has been filled from the pool.
        let certified = blocks.filter(|(id, _)| {
            id.height <= safety.awaited_height() && safety.tree().state(id).is_some()
        });
        let lacking = certified.flat_map(|(_, node)| {
            let places = match cx.committee.has_fewer_copies() {
                true => node.contents().places_without_manifests(),
                false => node.contents().empty_places(),
            };
            places.into_iter().map(|place| node.block().bundles[place].lane)
        });
        MemberSet::from_iter(lacking).len() > cx.committee.max_faulty()
    }
}

fn working_peers(cx: &Context) -> MemberSet {
    cx.peers.heard().iter().filter(|&peer| cx.is_working(peer)).collect()
}
