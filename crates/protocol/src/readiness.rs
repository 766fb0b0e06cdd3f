//! Readiness (N14): a closed epoch cannot be opened again. So a member proposes a plan, or votes for
//! it, only if it has just seen for itself that the next committee could work.
//!
//! A leader whose closing block gets too few votes loses its view. So a member whose check has not
//! passed *objects* in its complaints, and leaders keep the plan back while objections would deny
//! it a quorum. A member of 0.2.0 makes no check and always votes, so it is right never to object.

use std::sync::Arc;

use larkspur_chain::ChainState;
use larkspur_proof::{Committee, Plan};

use crate::{clock::Clock, outbox::Outbox};

/// How long a check that has passed is relied on. It outlasts the view that a slow check may cost.
const VALID_MS: u64 = 3_000;
/// How often a check that has not passed is asked for again.
const ASK_AGAIN_MS: u64 = 500;
/// A member that objects repeats its check after this long for each member of the committee. So
/// even if all object, each member of the next committee serves only ten checks a second.
const RECHECK_MS_PER_MEMBER: u64 = 100;

#[derive(Default)]
pub struct Readiness {
    /// The last plan of which a check was asked for, and when.
    asked: Option<(Arc<Plan>, u64)>,
    /// The last that has passed one, and when.
    passed: Option<(Arc<Plan>, u64)>,
    /// The plan that leaders are expected to propose: the one that was submitted here, or one
    /// that was seen in a block and expires later.
    expected: Option<Arc<Plan>>,
    /// Whether that plan has been asked about since it last passed.
    is_in_doubt: bool,
}

impl Readiness {
    /// Checks now, so that a vote need not wait for that once the leader has made its own check.
    pub fn on_submitted(&mut self, clock: &Clock, outbox: &mut Outbox, plan: &Arc<Plan>) {
        self.expected = Some(plan.clone());
        self.check(clock, outbox, plan);
    }

    pub fn on_passed(&mut self, clock: &Clock, plan: Arc<Plan>) {
        self.is_in_doubt &= self.expected.as_ref() != Some(&plan);
        self.passed = Some((plan, clock.now_ms));
    }

    /// Whether the plan has just passed a check. If not, this asks for one.
    pub fn check(&mut self, clock: &Clock, outbox: &mut Outbox, plan: &Arc<Plan>) -> bool {
        let has_passed = is_within(&self.passed, plan, clock, VALID_MS);
        if self.expected.as_ref().is_none_or(|it| it == plan || it.expiry_ms < plan.expiry_ms) {
            (self.expected, self.is_in_doubt) = (Some(plan.clone()), !has_passed);
        }
        if !has_passed {
            self.ask_every(ASK_AGAIN_MS, clock, outbox, plan);
        }
        has_passed
    }

    /// Whether this member objects to the expected plan. While it does, this repeats the check.
    pub fn review_objection(
        &mut self,
        clock: &Clock,
        outbox: &mut Outbox,
        (committee, committed): (&Committee, &ChainState),
    ) -> bool {
        self.expected.take_if(|it| committed.is_closed() || committed.log_time_ms > it.expiry_ms);
        let Some(plan) = self.expected.clone().filter(|_| self.is_in_doubt) else { return false };
        let every_ms = ASK_AGAIN_MS.max(RECHECK_MS_PER_MEMBER * committee.size() as u64);
        // Whichever plan was last asked about, so that two plans do not ask in turn at every step.
        if self.asked.as_ref().is_none_or(|(_, at_ms)| clock.passed(*at_ms, every_ms)) {
            self.ask_every(every_ms, clock, outbox, &plan);
        }
        true
    }

    fn ask_every(&mut self, every_ms: u64, clock: &Clock, outbox: &mut Outbox, plan: &Arc<Plan>) {
        if !is_within(&self.asked, plan, clock, every_ms) {
            self.asked = Some((plan.clone(), clock.now_ms));
            outbox.check_plan(plan.clone());
            clock.wake_in(every_ms);
        }
    }
}

/// Whether `noted` is of this plan, and less than `ms` old.
fn is_within(noted: &Option<(Arc<Plan>, u64)>, plan: &Arc<Plan>, clock: &Clock, ms: u64) -> bool {
    noted.as_ref().is_some_and(|(it, at_ms)| it == plan && !clock.passed(*at_ms, ms))
}
