//! A schedule of faults, and the file that holds one.

mod random;

use std::{fmt, fs::File, io::Read, path::Path};

use larkspur_proof::{MemberId, MemberSet};
pub use random::{random, random_on_ethereum};

use crate::{Error, error::Doing, table::Table};

/// A fault, or the end of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// SIGKILL.
    Kill,
    /// SIGKILL, and unsynced writes are lost if the host can do that.
    PowerLoss,
    /// Starts the targets that are down.
    Restart,
    /// Starts the targets that are down, without the writes that they had not synced.
    RestartAfterPowerLoss,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Kills, then starts with the same keys and an empty disk.
    Wipe,
    /// Saves a crash-consistent copy of the disk.
    SnapshotDisk,
    /// Restarts on that copy, or on the disk as `init` made it if none was saved.
    RollbackDisk,
    /// Cuts the targets off from the other members, replacing any earlier cut.
    Partition,
    /// The targets' packets to other members and to the ledger are lost.
    Mute,
    /// Other members' packets to the targets are lost.
    Deafen,
    /// Ends the partition, and all muting and deafening.
    Heal,
    /// Takes all the free space on the targets' disks, and keeps taking it.
    FillDisk,
    /// Gives that space back.
    FreeDisk,
    /// Sets the targets' wall clocks this many milliseconds ahead of the true time.
    SkewClock(i64),
    /// Lets the targets run for only this percentage of the time, also after a restart. 100 ends it.
    SlowCpu(u8),
    /// Caps the targets' links at this many Mbit/s in each direction. 0 ends it.
    CapLink(u32),
    /// Marks the start of a fault of this name, which something other than the runner causes.
    External(&'static str),
    /// Marks its end.
    ExternalEnd,
    /// The ledger finalizes nothing.
    LedgerStall,
    /// It carries on.
    LedgerResume,
    /// Begins an epoch in which new members, with new keys and empty disks, have the targets' numbers.
    Replace,
    /// Begins an epoch in which the targets have new keys.
    Rotate,
    /// Begins an epoch in which every member has new keys, and certifies with ML-DSA-65.
    ChangeScheme,
}

const SKEW_CLOCK: &str = "skew_clock";
const SLOW_CPU: &str = "slow_cpu";
const CAP_LINK: &str = "cap_link";
const WITH_LEADER: &str = "with_leader";

/// Each action that takes no number, with its `action` and `arg` in a fault file.
const SPELLINGS: &[(Action, &str, &str)] = &[
    (Action::Kill, "kill", ""),
    (Action::PowerLoss, "kill", "power_loss"),
    (Action::Restart, "restart", ""),
    (Action::RestartAfterPowerLoss, "restart", "power_loss"),
    (Action::Pause, "pause", ""),
    (Action::Resume, "resume", ""),
    (Action::Wipe, "wipe", ""),
    (Action::SnapshotDisk, "snapshot_disk", ""),
    (Action::RollbackDisk, "rollback_disk", ""),
    (Action::Partition, "partition", ""),
    (Action::Mute, "mute", ""),
    (Action::Deafen, "deafen", ""),
    (Action::Heal, "heal", ""),
    (Action::FillDisk, "fill_disk", ""),
    (Action::FreeDisk, "free_disk", ""),
    (Action::External("power_some"), "external", "power_some"),
    (Action::External("power_members"), "external", "power_members"),
    (Action::External("power_ledger"), "external", "power_ledger"),
    (Action::External("power_all"), "external", "power_all"),
    (Action::External("loss"), "external", "loss"),
    (Action::External("slow_disk"), "external", "slow_disk"),
    (Action::ExternalEnd, "external_end", ""),
    (Action::LedgerStall, "ledger_stall", ""),
    (Action::LedgerResume, "ledger_resume", ""),
    (Action::Replace, "replace", ""),
    (Action::Rotate, "rotate", ""),
    (Action::ChangeScheme, "change_scheme", ""),
];

impl Action {
    fn named(name: &str, arg: &str) -> Option<Self> {
        match name {
            SKEW_CLOCK => arg.parse::<i32>().ok().map(|ms| Self::SkewClock(ms.into())),
            SLOW_CPU => arg.parse().ok().filter(|it| (1..=100).contains(it)).map(Self::SlowCpu),
            CAP_LINK => arg.parse().ok().map(Self::CapLink),
            _ => SPELLINGS.iter().find(|it| (it.1, it.2) == (name, arg)).map(|it| it.0),
        }
    }

    /// Its `action` and `arg` in a fault file.
    fn spelling(self) -> (&'static str, String) {
        match self {
            Self::SkewClock(ms) => return (SKEW_CLOCK, ms.to_string()),
            Self::SlowCpu(percent) => return (SLOW_CPU, percent.to_string()),
            Self::CapLink(mbit_per_s) => return (CAP_LINK, mbit_per_s.to_string()),
            _ => {}
        }
        let entry = SPELLINGS.iter().find(|(action, ..)| *action == self);
        entry.map(|&(_, name, arg)| (name, arg.to_owned())).expect("every action is listed")
    }

    pub(crate) fn name(self) -> &'static str {
        self.spelling().0
    }

    pub(crate) fn cuts_power(self) -> bool {
        matches!(self, Self::PowerLoss | Self::RestartAfterPowerLoss)
    }

    pub(crate) fn is_of_ledger(self) -> bool {
        matches!(self, Self::LedgerStall | Self::LedgerResume)
    }

    /// Whether it is a change of committee, which takes no member down.
    pub(crate) fn begins_epoch(self) -> bool {
        matches!(self, Self::Replace | Self::Rotate | Self::ChangeScheme)
    }

    /// Whether it only changes a member's speed. A slow member is not faulty, so it excuses nothing.
    pub(crate) fn changes_speed(self) -> bool {
        matches!(self, Self::SlowCpu(_) | Self::CapLink(_))
    }

    pub(crate) fn has_target(self) -> bool {
        !(self.is_of_ledger() || matches!(self, Self::Heal | Self::External(_) | Self::ExternalEnd))
    }

    fn may_hit_ledger(self) -> bool {
        use Action::*;
        matches!(
            self,
            Kill | Restart | Pause | Resume | FillDisk | FreeDisk | SlowCpu(_) | CapLink(_)
        )
    }

    /// Whether it ends a fault, instead of starting one.
    pub(crate) fn undoes(self) -> bool {
        use Action::*;
        let restarts = matches!(self, Restart | RestartAfterPowerLoss);
        restarts
            || matches!(self, SlowCpu(100) | CapLink(0))
            || matches!(self, Resume | Heal | FreeDisk | SkewClock(0) | LedgerResume | ExternalEnd)
    }

    /// Whether it can be played only where each process has a machine of its own.
    pub(crate) fn needs_machine(self) -> bool {
        matches!(
            self,
            Self::Mute | Self::Deafen | Self::FillDisk | Self::FreeDisk | Self::SkewClock(_)
        )
    }
}

/// Whom an action hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Whoever leads at that moment. The lead moves on, so for an action that undoes another
    /// (restart, resume, rollback) it is whoever was hit under this name before.
    Leader,
    /// Every member.
    All,
    /// These members.
    Members(MemberSet),
    /// These members. If none of them leads, the leader takes the place of the highest-numbered.
    WithLeader(MemberSet),
    /// The ledger.
    Ledger,
}

impl Target {
    /// The members with these numbers.
    pub fn members(numbers: impl IntoIterator<Item = u8>) -> Self {
        Self::Members(numbers.into_iter().map(MemberId).collect())
    }
}

/// One line of a fault file, which is also how it is displayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// When, from the start of the load.
    pub at_ms: u64,
    /// What.
    pub action: Action,
    /// To whom.
    pub target: Target,
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list =
            |set: &MemberSet| set.iter().map(|id| id.to_string()).collect::<Vec<_>>().join(" ");
        match self {
            Self::Leader => f.write_str("leader"),
            Self::All => f.write_str("all"),
            Self::Ledger => f.write_str("ledger"),
            Self::Members(set) => f.write_str(&list(set)),
            Self::WithLeader(set) => write!(f, "{} {WITH_LEADER}", list(set)),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (action, arg) = self.action.spelling();
        write!(f, "{},{action},{},{arg}", self.at_ms, self.target)
    }
}

/// The members that a schedule may cut the power of.
pub(crate) fn may_lose_power(faults: &[Fault]) -> MemberSet {
    let targets = faults.iter().filter(|it| it.action.cuts_power()).map(|it| match it.target {
        Target::Members(members) => members.0,
        Target::Leader | Target::WithLeader(_) | Target::All => u128::MAX,
        Target::Ledger => 0,
    });
    MemberSet(targets.fold(0, |all, members| all | members))
}

/// Reads the fault file of a committee of `members`, and puts it in order of time.
pub fn read(path: &Path, members: usize) -> Result<Vec<Fault>, Error> {
    parse(&path.display().to_string(), File::open(path).doing_to("open", path)?, members)
}

/// Reads back what a fault displays as.
pub(crate) fn parse_line(line: &str, members: usize) -> Result<Fault, Error> {
    let faults = parse("a schedule", line.as_bytes(), members)?;
    faults.first().copied().ok_or_else(|| Error::Input("the row is empty".into()))
}

fn parse(name: &str, input: impl Read, members: usize) -> Result<Vec<Fault>, Error> {
    let (mut table, mut faults) = (Table::new(name, "at_ms", input), Vec::new());
    while table.advance()? {
        let Some(action) = Action::named(table.text(1), table.text(3)) else {
            return Err(table.error("there is no such action, or it does not take that arg"));
        };
        let target = if action.has_target() { target(&table, members)? } else { Target::All };
        if target == Target::Ledger && !action.may_hit_ledger() {
            return Err(table.error("this action cannot hit the ledger"));
        }
        faults.push(Fault { at_ms: table.number(0, "at_ms")?, action, target });
    }
    faults.sort_by_key(|fault| fault.at_ms);
    Ok(faults)
}

fn target(table: &Table<impl Read>, members: usize) -> Result<Target, Error> {
    let member = |text: &str| match text.parse::<u8>() {
        Ok(number) if usize::from(number) < members.min(u128::BITS as usize) => {
            Ok(MemberId(number))
        }
        _ => Err(table.error(format!("a target is not one of the {members} members"))),
    };
    let set = |list: &str| list.split_whitespace().map(member).collect::<Result<_, _>>();
    match table.text(2) {
        "" => Err(table.error("this action needs a target")),
        "leader" => Ok(Target::Leader),
        "all" => Ok(Target::All),
        "ledger" => Ok(Target::Ledger),
        text => match text.strip_suffix(WITH_LEADER).filter(|list| !list.is_empty()) {
            Some(list) => set(list).map(Target::WithLeader),
            None => set(text).map(Target::Members),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_action_reads_back_as_it_is_written() {
        let fault = |(&(action, ..), at_ms): (&(Action, _, _), _)| {
            let target = if action.has_target() { Target::members([0, 3]) } else { Target::All };
            Fault { at_ms, action, target }
        };
        let faults: Vec<_> = SPELLINGS.iter().zip(0..).map(fault).collect();
        let file: String = faults.iter().rev().map(|fault| format!("{fault}\n")).collect();
        assert_eq!(parse("f", file.as_bytes(), 4).unwrap(), faults);
    }

    #[test]
    fn every_kind_of_target_and_a_skew_read_back_as_they_are_written() {
        for line in ["1,pause,0 3 with_leader,", "2,fill_disk,ledger,", "3,skew_clock,all,-4000"] {
            assert_eq!(parse_line(line, 4).unwrap().to_string(), line);
        }
    }

    #[test]
    fn a_speed_reads_back_as_it_is_written_and_must_be_in_range() {
        for line in ["1,slow_cpu,leader,50", "2,slow_cpu,ledger,100", "3,cap_link,1 2,250"] {
            assert_eq!(parse_line(line, 4).unwrap().to_string(), line);
        }
        for bad in
            ["slow_cpu,1,0", "slow_cpu,1,101", "slow_cpu,1,0.5", "cap_link,1,", "cap_link,1,-1"]
        {
            assert!(parse_line(&format!("1,{bad}"), 4).is_err(), "{bad}");
        }
    }

    #[test]
    fn the_header_and_empty_last_fields_are_optional() {
        let file = "at_ms,action,target,arg\n5,kill,leader,power_loss\n6,heal\n7,restart,\"1 2\"\n";
        let faults = parse("f", file.as_bytes(), 4).unwrap();
        assert_eq!(
            faults[0],
            Fault { at_ms: 5, action: Action::PowerLoss, target: Target::Leader }
        );
        assert_eq!((faults[1].action, faults[2].target), (Action::Heal, Target::members([1, 2])));
    }

    #[test]
    fn a_fault_that_cannot_be_played_is_refused() {
        for bad in [
            "1,explode,all,",
            "1,kill,4,",
            "1,kill,,",
            "1,kill,1,gently",
            "soon,kill,1,",
            "1,wipe,ledger,",
            "1,skew_clock,1,",
            "1,kill,with_leader,",
        ] {
            assert!(parse("f", bad.as_bytes(), 4).is_err(), "{bad}");
        }
    }
}
