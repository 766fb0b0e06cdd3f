//! The faults were really played. The fault runner is part of the code under test, so its log is
//! held against the schedule, and against what the recorder saw for itself.

use super::{CLOCK_SLACK_MS, Call, Check, Checker, faults::Change, schedule::Host};

/// A row that is played later than this does not count as played.
const MAX_LATE_MS: u64 = 2000;

impl Checker<'_> {
    /// A process that is dead or frozen by the schedule answers nothing.
    pub(super) fn check_silence(&mut self, host: Host, call: Call, has_answered: bool) {
        let mut spans = self.faults.stopped.iter().filter(|(it, _)| *it == host);
        if spans.any(|(_, span)| {
            span.start + CLOCK_SLACK_MS <= call.asked_ms
                && call.answered_ms + CLOCK_SLACK_MS <= span.end
        }) {
            let example =
                || format!("{host:?} answered while it should have been stopped, {call:?}");
            self.report.judge(Check::FaultsPlayed, !has_answered, example);
        }
    }

    pub(super) fn check_faults_played(&mut self) {
        let (faults, report) = (self.faults, &mut self.report);
        let members = (0..faults.urls.len() as u8).map(Host::Member);
        let is_on_time = |due_ms, at_ms| {
            (due_ms..=due_ms + MAX_LATE_MS + CLOCK_SLACK_MS).contains(&(at_ms + CLOCK_SLACK_MS))
        };
        for (number, row) in faults.schedule.0.iter().enumerate() {
            // Every member has routes to change when others are cut off or deafened.
            let is_for_all = ["partition", "deafen"].contains(&&*row.action);
            let hosts = if is_for_all { members.clone().collect() } else { row.targets.clone() };
            for host in hosts.into_iter().filter(|&host| host != Host::All) {
                let played = faults.played.get(&(number, host));
                let holds = played.is_some_and(|during| is_on_time(row.due_ms, during.start));
                let example = || format!("{host:?} played {row:?} during {played:?}");
                report.judge(Check::FaultsPlayed, holds, example);
            }
        }
        // An outage excuses much, so a host may claim one only for a fault of the schedule.
        for line in
            faults.lines.iter().filter(|it| it.change == Change::Down && it.host != Host::All)
        {
            if line.why != "boot" && !line.why.starts_with("exit_") {
                let mut rows = faults.schedule.0.iter().filter(|row| row.action == line.why);
                let holds = rows.any(|row| {
                    let is_hit = row.action == "partition" || row.targets.contains(&line.host);
                    is_hit && is_on_time(row.due_ms, line.at_ms)
                });
                report.judge(Check::FaultsPlayed, holds, || format!("{line:?} is in no row"));
            }
        }
        // A host whose power was cut shows it by starting again.
        for (name, span) in faults.schedule.external() {
            let span = span.start..span.end.saturating_add(MAX_LATE_MS);
            let has_booted = |host| {
                let mut lines = faults.lines.iter();
                lines.any(|it| it.host == host && it.why == "boot" && span.contains(&it.at_ms))
            };
            let booted = members.clone().filter(|&member| has_booted(member)).count();
            let holds = match name {
                "power_some" => booted >= self.committee.f(),
                "power_members" => booted == members.len(),
                "power_ledger" => has_booted(Host::Ledger),
                "power_all" => booted == members.len() && has_booted(Host::Ledger),
                _ => continue,
            };
            report
                .judge(Check::FaultsPlayed, holds, || format!("{name} did not happen in {span:?}"));
        }
    }
}
