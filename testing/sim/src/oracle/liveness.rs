//! The liveness bound: how long a healthy member may take to do its job.
//!
//! The network is *timely* while at most f members are Byzantine, down, recovering or hit by a
//! fault, and no fault begins or ends. If it has been timely since `T`, then whatever a healthy
//! member is asked to do at time `t` must be done by
//!
//! ```text
//! max(t, T + recovery) + stall
//! ```

use std::fmt;

use larkspur_protocol::Tuning;

use crate::Scenario;

/// How far a leader can put log time ahead (V7), which shortens every transaction's life.
const MAX_LOG_TIME_ERROR_MS: u64 = 2_000;

/// What the bound requires of every healthy member, over and over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// Send a vote or an order vote. A restarted member does so only once it has caught up.
    Vote,
    /// Report that it accepts transactions.
    Accept,
    /// Confirm a client's transaction. A client whose transaction fails signs another.
    Confirm,
}

/// What the bound depends on, apart from the scenario's tuning and delays.
#[derive(Clone, Copy, Debug, Default)]
pub struct Circumstances {
    /// The most faulty members that have led in a row since `T`. It cannot exceed 2f.
    pub faulty_leaders: u64,
    /// How many batches the healthy member that was furthest behind lacked at `T`.
    pub missing_batches: u64,
    /// The greatest backoff (T6) that a healthy member had at `T`.
    pub backoff_ms: u64,
    /// The most views that a healthy member had seen fail by `T`.
    pub failed_views: u64,
    /// Whether the member in question had lost its safety state, and not recovered by `T`.
    pub is_recovering: bool,
}

/// The two terms of the bound.
#[derive(Clone, Copy, Debug)]
pub struct LivenessBound {
    /// The longest that faulty members can stall a committee that is in sync.
    pub stall_ms: u64,
    /// The longest that members take to get in sync once the network is timely.
    pub recovery_ms: u64,
}

/// The terms of the proof in `docs/spec/liveness.md`, for one scenario. The protocol's constants are
/// restated here, so that a change to them cannot move the bound.
struct Terms {
    /// δ: one message delay, after a sync that may have to wait for another.
    hop_ms: u64,
    /// How long a bundle, an acknowledgement or a report waits for a message to travel with. The proof
    /// counts that in every δ, but no other message waits.
    linger_ms: u64,
    /// Φ: how long members take to fetch what they lack of a block.
    fetch_ms: u64,
    /// T: how long an honest leader takes to commit what is due.
    leader_ms: u64,
    /// The most that D can be without a backoff (T6).
    deadline_ms: u64,
}

impl Terms {
    fn of(scenario: &Scenario) -> Self {
        let (tuning, work_ms) = (scenario.tuning, scenario.work_ms);
        let delay_ms = scenario.delays_ms.iter().flatten().copied().max().unwrap_or(0);
        let hop_ms = delay_ms + 2 * work_ms + u64::from(scenario.bandwidth_mbit.is_some());
        let deadline_ms = (tuning.timeout_ms * 4 / 5).max(6 * 2 * delay_ms) + 6 * work_ms;
        // A member asks after an eighth of the deadline (L7). A limit on bandwidth earns no more.
        let fetch_ms = deadline_ms / 8 + 2 * delay_ms;
        Self {
            hop_ms,
            linger_ms: tuning.bundle_ms + tuning.linger_ms,
            fetch_ms,
            leader_ms: 5 * hop_ms + tuning.block_ms + fetch_ms,
            deadline_ms,
        }
    }
}

impl LivenessBound {
    /// When a duty that arose at `since_ms` must be done: by the proven bound, the measured one, and
    /// the published figures where they apply.
    pub fn deadline_ms(
        duty: Duty,
        scenario: &Scenario,
        given: Circumstances,
        (since_ms, timely_since_ms): (u64, u64),
    ) -> u64 {
        let by = |it: Self| since_ms.max(timely_since_ms + it.recovery_ms) + it.stall_ms;
        let proven = Self::of(duty, scenario, given);
        let published = Self::published_stall_ms(duty, scenario, given)
            .map_or(proven, |stall_ms| Self { stall_ms, ..proven });
        by(proven).min(by(published)).min(by(Self::measured(duty, scenario, given)))
    }

    /// The threat model's figures. They are for one continent, a light load and the default timing,
    /// without a backoff.
    fn published_stall_ms(duty: Duty, scenario: &Scenario, given: Circumstances) -> Option<u64> {
        let continent = Scenario::continent(0, scenario.size, 0);
        let applies = duty != Duty::Vote
            && scenario.tuning == Tuning { term_ms: scenario.tuning.term_ms, ..continent.tuning }
            && Terms::of(scenario).fetch_ms <= Terms::of(&continent).fetch_ms
            && scenario.work_ms <= continent.work_ms
            && scenario.shortest_lifetime_ms() >= continent.shortest_lifetime_ms()
            && (scenario.floods.is_empty() && scenario.traffic.burst < 1_000)
            && (given.backoff_ms, given.failed_views) == (0, 0);
        applies.then_some(900 + 550 * given.faulty_leaders)
    }

    /// A bound that was fitted to runs. It is the tighter one where the proof must allow for a
    /// backoff, or for a transaction that expires.
    fn measured(duty: Duty, scenario: &Scenario, given: Circumstances) -> Self {
        let (tuning, faulty) = (scenario.tuning, scenario.max_faulty() as u64);
        let delay_ms = scenario.delays_ms.iter().flatten().copied().max().unwrap_or(0);
        let hop_ms = delay_ms + 2 * scenario.work_ms;
        let deadline_ms = (tuning.timeout_ms * 4 / 5).max(10 * delay_ms) + 4 * scenario.work_ms;
        let fills_blocks = scenario.traffic.burst >= 1_000;
        let load_ms = if fills_blocks { tuning.timeout_ms } else { 0 };
        let view_ms = deadline_ms * 22 / 5 + 5 * load_ms + tuning.block_ms + 4 * hop_ms + 60;
        let term_ms = tuning.term_ms.max(tuning.idle_ms) + deadline_ms + load_ms + 2 * hop_ms;
        let views = given.faulty_leaders + 1;
        let stall_ms = views * (view_ms + if duty == Duty::Vote { term_ms } else { 0 });
        let backoff_ms = given.failed_views.saturating_sub(faulty) * tuning.timeout_ms / 2;
        let recovery_ms = given.recovery_ms(faulty, hop_ms, views * term_ms);
        Self { stall_ms, recovery_ms: recovery_ms + views * backoff_ms.min(5_000) }
    }

    /// Theorem 2: a bundle is committed within 3δ + D/2 + k (D + 3δ) + T, and certified δ and a fetch
    /// later. Only faulty leaders count toward k, so an honest one that loses its view earns no time.
    pub fn of(duty: Duty, scenario: &Scenario, given: Circumstances) -> Self {
        let (tuning, faulty) = (scenario.tuning, scenario.max_faulty() as u64);
        let Terms { hop_ms, linger_ms, fetch_ms, leader_ms, deadline_ms } = Terms::of(scenario);
        let step_ms = tuning.timeout_ms / 2;
        // Views that failed before `T` may have used up the f of their rotation that add nothing.
        let backoff_ms = given.backoff_ms + given.failed_views.min(faulty) * step_ms;
        let (deadline_ms, failing) = (deadline_ms + backoff_ms, given.faulty_leaders);

        let due_ms = 3 * (hop_ms + linger_ms) + deadline_ms / 2;
        let committed_ms = due_ms + failing * (deadline_ms + 3 * hop_ms) + leader_ms;
        // A member checks for itself what faulty members should have checked (K3).
        let certified_ms = hop_ms + fetch_ms + 3 * tuning.check_grace_ms;
        let term_ms = tuning.term_ms.max(tuning.idle_ms) + deadline_ms + 2 * hop_ms;
        // The leaders that fail, and the honest one after them.
        let views = failing + 1;
        let once_ms = committed_ms + certified_ms;
        let stall_ms = match duty {
            // A member that has timed out votes only from the next view on, if the rest carry on.
            Duty::Vote => once_ms + views * term_ms,
            // A transaction that expires while it waits is followed by another, which waits again.
            Duty::Confirm if scenario.shortest_lifetime_ms() < once_ms + MAX_LOG_TIME_ERROR_MS => {
                2 * once_ms
            }
            Duty::Confirm | Duty::Accept => once_ms,
        };
        Self { stall_ms, recovery_ms: given.recovery_ms(faulty, hop_ms, views * term_ms) }
    }
}

impl Circumstances {
    /// How long members may take to get in sync after `T`.
    fn recovery_ms(self, faulty: u64, hop_ms: u64, terms_ms: u64) -> u64 {
        // Round trips and syncs that were measured before `T` are believed for three seconds.
        let mut recovery_ms = 3_000;
        // Each faulty peer can waste one request for batches, which has a second. After that a
        // round trip brings 32 batches at least, although up to 144 are asked for at a time (R10).
        recovery_ms += faulty * 1_000 + self.missing_batches.div_ceil(32) * 2 * hop_ms;
        // Each faulty leader can keep a recovery nonce out for its whole term (R3).
        recovery_ms + if self.is_recovering { terms_ms } else { 0 }
    }
}

/// How long a duty went undone while the network was timely, and how long it could have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stall {
    /// How long it lasted.
    pub lasted_ms: u64,
    /// What the bound allowed.
    pub allowed_ms: u64,
}

impl Stall {
    /// How much of the bound it used, in thousandths.
    pub fn permille(self) -> u64 {
        1_000 * self.lasted_ms / self.allowed_ms.max(1)
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ms, of {} allowed", self.lasted_ms, self.allowed_ms)
    }
}
