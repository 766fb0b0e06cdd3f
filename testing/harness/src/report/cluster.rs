//! What the runners' event logs add to a report: the faults, and what the processes did and used.

use std::{collections::BTreeMap, ops::Range};

use larkspur_proof::MemberId;
use serde::Serialize;

use super::{
    TimeTable, Violations, processes,
    threads::{self, ThreadLoad},
    timeline::Timeline,
};
use crate::{
    Error,
    events::{Event, Measured, Node, Plan, Played, STAGE_METRIC, What},
    faults::{self, Action, Target},
    proxy::PacketCounts,
};

/// A member counts the views that it enters under this name, with their leader as a label.
const VIEWS_METRIC: &str = "larkspur_views_total";

/// What only the runners of the processes can see.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterReport {
    /// The members that were down from before the load.
    pub down: Vec<MemberId>,
    /// The Byzantine members.
    pub attackers: Vec<MemberId>,
    /// How many views began during the load, as the honest member that saw most counted them.
    pub views: u64,
    /// How many of those a Byzantine member led.
    pub attacker_views_led: u64,
    /// The faults as they were played.
    pub faults: Vec<PlayedFault>,
    /// The rows of the schedule that some host did not play, or that hit nobody.
    pub skipped_faults: Vec<String>,
    /// Whether a power loss really dropped unsynced writes. `None` if there was none.
    pub power_loss_dropped_unsynced_writes: Option<bool>,
    /// Processes that ended by themselves, each with the end of its log.
    pub unexpected_exits: Vec<String>,
    /// Members that ran, and still did not vote or serve some time after every fault had ended.
    pub stuck: Vec<String>,
    /// How much each counter of `/metrics` rose during the load, in the mean member.
    pub member_counters: BTreeMap<String, f64>,
    /// The CPU seconds that each honest member used during the load.
    pub member_cpu_s: BTreeMap<MemberId, f64>,
    /// What the members' threads of each name used.
    pub member_threads: BTreeMap<String, ThreadLoad>,
    /// The cores that the load generator and the proxy used during the load. Only `bench` knows.
    pub harness_cores: Option<f64>,
    /// What became of the packets, if `bench` played real ones.
    pub packets: Option<PacketCounts>,
    /// Where the time went.
    pub time_table: TimeTable,
}

/// One fault, as it was played.
#[derive(Clone, Debug, Serialize)]
pub struct PlayedFault {
    /// Its line in a fault file.
    pub fault: String,
    /// The members that it hit.
    pub members: Vec<MemberId>,
    /// When it began. A slow fault delays those after it.
    pub at_ms: u64,
    /// From then until the last host had played it.
    pub took_ms: u64,
    /// Transactions sent and not yet answered when it began.
    pub in_flight: u64,
    /// From when it began until the first confirmation after it had been played.
    pub next_confirmation_ms: Option<u64>,
}

/// The events of every node of one run, in order of time.
pub(super) struct Events<'a> {
    plan: &'a Plan,
    events: Vec<&'a Event>,
}

impl<'a> Events<'a> {
    /// Fails unless every node has logged the same plan, for a run with this start.
    pub(super) fn of_run(events: &'a [Event], start_unix_ms: u64) -> Result<Self, Error> {
        let plans = events.iter().filter_map(|event| match &event.what {
            What::Plan(plan) => Some((event.node, plan)),
            _ => None,
        });
        let fail = |why: String| Err(Error::Input(format!("cannot use the event logs: {why}")));
        let Some((_, plan)) = plans.clone().next() else { return fail("they are empty".into()) };
        if let Some((node, _)) =
            plans.clone().find(|&(_, it)| it != plan || it.start_unix_ms != start_unix_ms)
        {
            return fail(format!("{node} played another run, or with other faults"));
        }
        let members = (0..=u8::MAX).take(plan.members).map(|m| Node::Member(MemberId(m)));
        let mut nodes = members.chain([Node::Ledger]);
        if let Some(node) = nodes.find(|&node| plans.clone().all(|it| it.0 != node)) {
            return fail(format!("that of {node} is missing"));
        }
        let mut events: Vec<_> = events.iter().collect();
        events.sort_by_key(|event| event.at_ms);
        Ok(Self { plan, events })
    }

    fn run_ms(&self, event: &Event) -> u64 {
        event.at_ms.saturating_sub(self.plan.start_unix_ms)
    }

    /// Adds the promises that processes broke, and returns whether all could be judged.
    pub(super) fn judge(&self, violations: &mut Violations) -> bool {
        processes::judge_exits(self.plan, &self.events, violations);
        processes::judge_recovery(self.plan, &self.events, violations)
    }

    /// When more than f members were faulty, from the start of the load. Each span lasts until a quorum
    /// is up. A member that was only killed, and runs again, helps to begin none.
    pub(super) fn beyond_f_ms(&self) -> Vec<Range<u64>> {
        let (mut states, mut spans, mut since_ms) = (BTreeMap::new(), Vec::new(), Some(0));
        for event in self.events.iter().filter(|event| event.node != Node::Ledger) {
            let state = states.entry(event.node).or_insert(State::Faulty);
            *state = state.after(&event.what);
            let is_quorum =
                |least| states.values().filter(|&&it| it >= least).count() >= self.plan.quorum;
            if !is_quorum(State::Restarted) {
                since_ms.get_or_insert(self.run_ms(event));
            } else if is_quorum(State::Up) {
                spans.extend(since_ms.take().map(|since_ms| since_ms..self.run_ms(event)));
            }
        }
        spans.extend(since_ms.map(|since_ms| since_ms..u64::MAX));
        spans
    }

    pub(super) fn measured(&self) -> impl Iterator<Item = (MemberId, &'a Measured)> + Clone {
        self.events.iter().filter_map(|event| match &event.what {
            What::Measured(measured) => Some((event.node.member()?, measured)),
            _ => None,
        })
    }

    /// The counters of each honest member that ran throughout the load.
    pub(super) fn counters(&self) -> impl Iterator<Item = &'a BTreeMap<String, f64>> + Clone {
        self.measured().filter_map(|(_, measured)| measured.counters.as_ref())
    }

    /// The mean over the honest members that ran at all during the load.
    pub(super) fn mean_cpu_us(&self) -> Option<f64> {
        let ran = self.measured().map(|(_, it)| it.cpu_us as f64).filter(|&us| us > 0.0);
        let count = ran.clone().count();
        (count > 0).then(|| ran.sum::<f64>() / count as f64)
    }

    /// Of the honest members.
    pub(super) fn max_rss_kib(&self) -> Option<u64> {
        let is_honest = |id| !self.plan.attackers.contains(&id);
        let honest = self.events.iter().filter(|event| event.node.member().is_some_and(is_honest));
        let peaks = honest.filter_map(|event| match event.what {
            What::Measured(Measured { max_rss_kib, .. }) | What::Stop { max_rss_kib, .. } => {
                Some(max_rss_kib)
            }
            _ => None,
        });
        peaks.max()
    }

    pub(super) fn report(&self, timeline: &Timeline) -> ClusterReport {
        let (mut unexpected_exits, mut stuck, mut dropped_writes) = (Vec::new(), Vec::new(), None);
        for event in &self.events {
            match &event.what {
                What::Exit { report, .. } => unexpected_exits.push(report.clone()),
                What::Stop { stuck: Some(why), .. } => stuck.push(why.clone()),
                What::Played(Played { dropped_unsynced_writes: Some(dropped), .. }) => {
                    *dropped_writes.get_or_insert(true) &= dropped;
                }
                _ => {}
            }
        }
        let (mut faults, mut skipped_faults) = (Vec::new(), Vec::new());
        for (row, line) in self.plan.faults.iter().enumerate() {
            match self.played(row, timeline) {
                Ok(played) => faults.push(played),
                Err(why) => skipped_faults.push(format!("{line}: {why}")),
            }
        }
        let (views, attacker_views_led) =
            self.counters().map(|it| self.views(it)).max().unwrap_or_default();
        let ledger = self.events.iter().rev().find_map(|event| match &event.what {
            What::Measured(measured) if event.node == Node::Ledger => Some(measured),
            _ => None,
        });
        ClusterReport {
            time_table: TimeTable::new(self.measured(), ledger, &faults),
            down: self.plan.down.clone(),
            attackers: self.plan.attackers.clone(),
            views,
            attacker_views_led,
            faults,
            skipped_faults,
            power_loss_dropped_unsynced_writes: dropped_writes,
            unexpected_exits,
            stuck,
            member_counters: self.mean_counters(),
            member_cpu_s: self.measured().map(|(id, it)| (id, it.cpu_us as f64 / 1e6)).collect(),
            member_threads: threads::loads(self.measured()),
            harness_cores: None,
            packets: None,
        }
    }

    /// One row as all the hosts played it, or else why it does not count as played.
    fn played(&self, row: usize, timeline: &Timeline) -> Result<PlayedFault, String> {
        let all: BTreeMap<_, _> = (self.events.iter())
            .filter_map(|event| match &event.what {
                What::Played(played) if played.row == row => {
                    Some((event.node, (self.run_ms(event), played)))
                }
                _ => None,
            })
            .collect();
        if all.len() <= self.plan.members {
            return Err(format!("only {} of {} hosts played it", all.len(), self.plan.members + 1));
        }
        let line = &self.plan.faults[row];
        let fault = faults::parse_line(line, self.plan.members).map_err(|why| why.to_string())?;
        let any_hit = all.values().any(|(_, played)| played.hit);
        if fault.target == Target::Leader && !fault.action.undoes() && !any_hit {
            return Err("no member that was running took itself for the leader".into());
        }
        if fault.action.has_target() && !any_hit {
            return Err("it hit nobody".into());
        }
        let busy = all.values().filter(|(_, played)| played.hit || !any_hit);
        let at_ms = busy.clone().map(|&(at_ms, _)| at_ms).min().unwrap_or_default();
        let ends = busy.clone().map(|(at_ms, played)| at_ms.saturating_add(played.took_ms));
        let end_ms = ends.max().unwrap_or(at_ms);
        let in_flight = busy.clone().find_map(|(_, played)| played.in_flight);
        Ok(PlayedFault {
            fault: line.clone(),
            members: all.iter().filter(|(_, it)| it.1.hit).filter_map(|it| it.0.member()).collect(),
            at_ms,
            took_ms: end_ms - at_ms,
            in_flight: in_flight.unwrap_or_else(|| timeline.in_flight_at(at_ms)),
            next_confirmation_ms: timeline.next_confirmation_ms(end_ms).map(|ms| ms - at_ms),
        })
    }

    /// The views that one member entered, and those of them that a Byzantine member led.
    fn views(&self, counters: &BTreeMap<String, f64>) -> (u64, u64) {
        let led_by = |m: u8| counters.get(&format!("{VIEWS_METRIC}{{leader=\"{m}\"}}"));
        let all: f64 = (0..=u8::MAX).take(self.plan.members).filter_map(led_by).sum();
        let theirs: f64 = self.plan.attackers.iter().filter_map(|id| led_by(id.0)).sum();
        (all as u64, theirs as u64)
    }

    fn mean_counters(&self) -> BTreeMap<String, f64> {
        let (members, mut means) = (self.counters().count() as f64, BTreeMap::new());
        let is_listed =
            |name: &str| !name.starts_with(STAGE_METRIC) && !name.starts_with(VIEWS_METRIC);
        for (name, rise) in
            self.counters().flatten().filter(|&(name, &rise)| rise != 0.0 && is_listed(name))
        {
            *means.entry(name.clone()).or_default() += rise / members;
        }
        means
    }
}

/// How far a member is from doing its part.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum State {
    Faulty,
    /// It has met no other fault since it was up.
    Killed,
    Restarted,
    Up,
}

impl State {
    fn after(self, what: &What) -> Self {
        match what {
            What::Up => Self::Up,
            What::Start if self == Self::Killed => Self::Restarted,
            What::Down { why } if self != Self::Faulty && why == Action::Kill.name() => {
                Self::Killed
            }
            What::Boot | What::Down { .. } | What::Exit { .. } => Self::Faulty,
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_000_000;

    /// Four members and the ledger come up before the start, and all play the one fault.
    fn run_with(fault: &str, hit: u8) -> Vec<Event> {
        let (down, attackers, faults) = (Vec::new(), Vec::new(), vec![fault.to_owned()]);
        let plan = Plan { start_unix_ms: START_MS, members: 4, quorum: 3, down, attackers, faults };
        let nodes = (0..4).map(|m| Node::Member(MemberId(m))).chain([Node::Ledger]);
        let events_of = |node| {
            let hit = node == Node::Member(MemberId(hit));
            let played =
                Played { row: 0, hit, took_ms: 5, dropped_unsynced_writes: None, in_flight: None };
            [(-900, What::Plan(plan.clone())), (-500, What::Up), (100, What::Played(played))]
                .map(|(ms, what)| Event { at_ms: START_MS.strict_add_signed(ms), node, what })
        };
        nodes.flat_map(events_of).collect()
    }

    fn report(events: &[Event]) -> ClusterReport {
        Events::of_run(events, START_MS).unwrap().report(&Timeline::default())
    }

    #[test]
    fn a_fault_is_skipped_if_a_host_did_not_play_it_or_no_leader_was_hit() {
        let mut events = run_with("100,kill,leader,", 2);
        assert_eq!(report(&events).faults[0].members, [MemberId(2)]);
        assert_eq!(report(&events).skipped_faults, [""; 0]);
        events.remove(2);
        assert!(report(&events).skipped_faults[0].contains("4 of 5"));
        assert!(report(&run_with("100,kill,leader,", 9)).skipped_faults[0].contains("leader"));
    }

    #[test]
    fn a_row_with_a_target_is_skipped_if_it_hit_nobody() {
        for row in ["100,restart,all,", "100,resume,leader,", "100,kill,1,", "100,restart,ledger,"]
        {
            assert_eq!(report(&run_with(row, 9)).skipped_faults, [format!("{row}: it hit nobody")]);
        }
        assert_eq!(report(&run_with("100,heal,,", 9)).skipped_faults, [""; 0]);
    }

    #[test]
    fn logs_that_are_missing_or_of_another_run_are_refused() {
        let events = run_with("100,kill,1,", 1);
        assert!(Events::of_run(&events[3..], START_MS).is_err());
        assert!(Events::of_run(&events, START_MS + 1).is_err());
        let mixed = [&events[3..], &run_with("100,kill,2,", 2)[..3]].concat();
        assert!(Events::of_run(&mixed, START_MS).is_err());
    }

    #[test]
    fn more_than_f_are_faulty_from_the_second_member_down_until_one_is_up() {
        let mut events = run_with("100,kill,1,", 1);
        let down = || What::Down { why: "kill".into() };
        for (ms, m, what) in [(100, 1, down()), (300, 2, down()), (700, 1, What::Up)] {
            events.push(Event { at_ms: START_MS + ms, node: Node::Member(MemberId(m)), what });
        }
        assert_eq!(Events::of_run(&events, START_MS).unwrap().beyond_f_ms(), [0..0, 300..700]);
    }

    #[test]
    fn a_member_that_runs_again_on_its_own_disk_does_not_excuse_the_next_fault() {
        for (why, excused) in [("kill", None), ("wipe", Some(300..700))] {
            let mut events = run_with("100,kill,1,", 1);
            let down = || What::Down { why: why.into() };
            let story =
                [(100, 1, down()), (200, 1, What::Start), (300, 2, down()), (700, 1, What::Up)];
            for (ms, m, what) in story {
                events.push(Event { at_ms: START_MS + ms, node: Node::Member(MemberId(m)), what });
            }
            let spans = Events::of_run(&events, START_MS).unwrap().beyond_f_ms();
            assert_eq!(spans.get(1), excused.as_ref(), "{why}");
        }
    }
}
