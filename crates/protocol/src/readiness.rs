//! Readiness (N14): a closed epoch cannot be opened again. So a member proposes a plan, or votes for
//! it, only if it has just seen for itself that the next committee could work.

use std::sync::Arc;

use larkspur_proof::Plan;

use crate::{clock::Clock, outbox::Outbox};

/// How long a check that has passed is relied on. It outlasts the view that a slow check may cost.
const VALID_MS: u64 = 3_000;
/// How often a check that has not passed is asked for again.
const ASK_AGAIN_MS: u64 = 500;

#[derive(Default)]
pub struct Readiness {
    /// The last plan of which a check was asked for, and when.
    asked: Option<(Arc<Plan>, u64)>,
    /// The last that has passed one, and when.
    passed: Option<(Arc<Plan>, u64)>,
}

impl Readiness {
    pub fn on_passed(&mut self, clock: &Clock, plan: Arc<Plan>) {
        self.passed = Some((plan, clock.now_ms));
    }

    /// Whether the plan has just passed a check. If not, this asks for one.
    pub fn check(&mut self, clock: &Clock, outbox: &mut Outbox, plan: &Arc<Plan>) -> bool {
        let is_within = |noted: &Option<(Arc<Plan>, u64)>, ms| {
            noted.as_ref().is_some_and(|(it, at_ms)| it == plan && !clock.passed(*at_ms, ms))
        };
        let has_passed = is_within(&self.passed, VALID_MS);
        if !has_passed && !is_within(&self.asked, ASK_AGAIN_MS) {
            self.asked = Some((plan.clone(), clock.now_ms));
            outbox.check_plan(plan.clone());
            clock.wake_in(ASK_AGAIN_MS);
        }
        has_passed
    }
}
