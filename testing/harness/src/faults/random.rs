//! Schedules of faults drawn from a seed.

use std::time::Duration;

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{Action, Fault, Target};

const PAUSE_BETWEEN_MS: std::ops::Range<u64> = 300..2500;
const OUTAGE_MS: std::ops::Range<u64> = 300..4000;

/// Each action that starts an episode, with the one that ends it.
const EPISODES: [(Action, Option<Action>); 7] = [
    (Action::Kill, Some(Action::Restart)),
    (Action::PowerLoss, Some(Action::Restart)),
    (Action::Pause, Some(Action::Resume)),
    (Action::Partition, Some(Action::Heal)),
    (Action::LedgerStall, Some(Action::LedgerResume)),
    (Action::SnapshotDisk, Some(Action::RollbackDisk)),
    (Action::Wipe, None),
];

/// One episode after another for `duration`, each ended before the next begins.
///
/// Only f members, drawn once, ever lose their disks: nobody can tell from outside when such a
/// member has recovered, and the promises hold for f. A quorum that keeps its disks always remains,
/// so the other faults may hit anyone, and now and then everyone.
pub fn random(seed: u64, members: usize, duration: Duration) -> Vec<Fault> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let max_faulty = (members.saturating_sub(1) / 3).max(1);
    let mut everyone: Vec<_> = (0..members as u8).collect();
    everyone.shuffle(&mut random);
    let (mut faults, mut at_ms) = (Vec::new(), 0);
    loop {
        at_ms += random.random_range(PAUSE_BETWEEN_MS);
        let end_ms = at_ms + random.random_range(OUTAGE_MS);
        if Duration::from_millis(end_ms) > duration {
            return faults;
        }
        let (action, undo) = EPISODES[random.random_range(0..EPISODES.len())];
        let (count, draw) = (random.random_range(1..=max_faulty), random.random_range(0..6));
        let mut some_of = |these: &[u8]| Target::members(these.sample(&mut random, count).copied());
        let target = match (action, draw) {
            (Action::Wipe | Action::SnapshotDisk, _) => some_of(&everyone[..max_faulty]),
            (Action::LedgerStall, _) | (_, 0) => Target::All,
            (_, 1 | 2) => Target::Leader,
            _ => some_of(&everyone),
        };
        faults.push(Fault { at_ms, action, target });
        faults.extend(undo.map(|action| {
            let target = if action.has_target() { target } else { Target::All };
            Fault { at_ms: end_ms, action, target }
        }));
        at_ms = end_ms;
    }
}

/// The same for a contract, which cannot be told to stall. Its only poster is paused instead.
pub fn random_on_ethereum(seed: u64, members: usize, duration: Duration) -> Vec<Fault> {
    let of_poster = |fault: Fault| match fault.action {
        Action::LedgerStall => Fault { action: Action::Pause, target: Target::Ledger, ..fault },
        Action::LedgerResume => Fault { action: Action::Resume, target: Target::Ledger, ..fault },
        _ => fault,
    };
    random(seed, members, duration).into_iter().map(of_poster).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_than_f_members_ever_lose_their_disks() {
        for seed in 0..50 {
            let faults = random(seed, 10, Duration::from_secs(600));
            let losers = faults.iter().map(|fault| match (fault.action, fault.target) {
                (Action::Wipe | Action::RollbackDisk, Target::Members(set)) => set.0,
                (Action::Wipe | Action::RollbackDisk, _) => u128::MAX,
                _ => 0,
            });
            assert!((1..=3).contains(&losers.fold(0, |all, set| all | set).count_ones()));
        }
    }

    #[test]
    fn on_ethereum_each_stall_of_the_ledger_becomes_a_pause_of_the_poster() {
        let [usual, faults] =
            [random, random_on_ethereum].map(|it| it(7, 4, Duration::from_secs(300)));
        let stalls = usual.iter().filter(|it| it.action.is_of_ledger()).count();
        assert!(stalls > 0 && !faults.iter().any(|it| it.action.is_of_ledger()));
        assert_eq!(faults.iter().filter(|it| it.target == Target::Ledger).count(), stalls);
    }

    #[test]
    fn a_schedule_can_be_saved_and_played_again() {
        let faults = random(7, 31, Duration::from_secs(300));
        assert_eq!(faults, random(7, 31, Duration::from_secs(300)));
        let file: String = faults.iter().map(|fault| format!("{fault}\n")).collect();
        assert_eq!(crate::faults::parse("f", file.as_bytes(), 31).unwrap(), faults);
    }
}
