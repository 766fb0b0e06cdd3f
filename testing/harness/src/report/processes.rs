//! The promises about processes: none ends by itself, and all recover. A quorum hides a breach of
//! either from clients, so they are judged by the event logs.

use std::collections::BTreeSet;

use super::{Promise, Violations};
use crate::{
    events::{Event, Node, Plan, RECOVERY_TIME, What},
    faults::{self, Action},
};

/// The exit code of a process that stops because a write has failed.
const FAILED: i32 = 1;

/// Adds the exits that no fault explains. `events` are in order of time.
pub(super) fn judge_exits(plan: &Plan, events: &[&Event], violations: &mut Violations) {
    let action =
        |row| Some(faults::parse_line(plan.faults.get::<usize>(row)?, plan.members).ok()?.action);
    // A process may still be stopping when its disk is freed, so the second set outlasts the first.
    let (mut full_disks, mut may_stop) = (BTreeSet::new(), BTreeSet::new());
    for Event { node, what, .. } in events {
        match what {
            What::Down { why } if why == Action::FillDisk.name() => {
                full_disks.insert(node);
                may_stop.insert(node);
            }
            What::Played(it) if it.hit && action(it.row) == Some(Action::FreeDisk) => {
                full_disks.remove(node);
            }
            What::Boot => _ = full_disks.remove(node),
            What::Start | What::Ready if !full_disks.contains(node) => _ = may_stop.remove(node),
            What::Exit { status: FAILED, .. } if may_stop.contains(node) => {}
            What::Exit { status, .. } => {
                violations.add(Promise::Running, format_args!("{node} ended with status {status}"));
            }
            _ => {}
        }
    }
}

/// Adds the processes that stayed stuck, though they had a quorum and the time to recover. Returns
/// whether it could judge every process.
pub(super) fn judge_recovery(plan: &Plan, events: &[&Event], violations: &mut Violations) -> bool {
    let (mut faultless, mut stopped, mut stuck) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    let mut last_fault_ms = plan.start_unix_ms;
    for Event { at_ms, node, what } in events {
        match what {
            What::Up => _ = faultless.insert(node),
            What::Boot | What::Down { .. } | What::Exit { .. } => _ = faultless.remove(node),
            What::Start | What::Played(_) => last_fault_ms = last_fault_ms.max(*at_ms),
            What::Stop { stuck: why, .. } => {
                stopped.insert(node);
                faultless.extend(why.is_some().then_some(node));
                stuck.extend(why.as_ref().map(|why| (at_ms.saturating_sub(last_fault_ms), why)));
            }
            _ => {}
        }
    }
    let members = faultless.into_iter().copied().filter_map(Node::member);
    let has_quorum = members.filter(|id| !plan.attackers.contains(id)).count() >= plan.quorum;
    let mut is_judged = stopped.len() > plan.members;
    for (quiet_ms, why) in stuck {
        if has_quorum && u128::from(quiet_ms) >= RECOVERY_TIME.as_millis() {
            violations.add(Promise::Recovered, format_args!("{why}"));
        } else {
            is_judged = false;
        }
    }
    is_judged
}
