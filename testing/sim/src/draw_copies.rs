//! From a seed to a scenario with fewer copies.

use std::ops::Range;

use larkspur_proof::{MemberSet, Parameters};

use crate::{Attack, Fault, Flood, Kind, LastWrite, Planned, Scenario, Target, rng::Rng};

/// A high load is remembered for this long (R21, J1).
const HIGH_LOAD_MS: u64 = 11_000;

impl Scenario {
    /// In these seeds the committee has fewer copies, and its load counts as high for all or part of the
    /// run. Each has the scenario of a seed of one of the other ranges besides.
    pub const COPIES_SEEDS: Range<u64> = 94_000_000_000..94_400_000_000;

    pub(crate) fn with_fewer_copies(nth: u64) -> Self {
        let ranges = [
            0..1,
            0..1,
            0..1,
            Self::EPOCH_SEEDS,
            Self::EPOCH_SEEDS,
            Self::DAMAGE_SEEDS,
            Self::HISTORY_SEEDS,
            Self::EARLY_SEEDS,
            Self::ALL_ATTACKS_SEEDS,
            Self::ORDERED_SEEDS,
            Self::ON_CHAIN_SEEDS,
            Self::LOADED_SEEDS,
        ];
        let rng = &mut Rng::new(Self::COPIES_SEEDS.start + nth);
        let size = rng.one_of(&[5, 7, 7, 7, 7, 7, 10, 10, 10, 13]);
        let mut scenario =
            Self::draw_with(ranges[nth as usize % ranges.len()].start + nth, Some(size));
        scenario.copies = draw_copies(scenario.size, rng);
        for change in &mut scenario.changes {
            change.copies = draw_copies(change.machines.len(), rng).filter(|_| rng.percent(75));
        }
        scenario.draw_high_load(rng);
        scenario.draw_attacks_on_copies(rng);
        scenario.draw_losses(rng);
        scenario
    }

    /// Mostly every load counts as high. Otherwise a short flood is, so manifests begin and end.
    fn draw_high_load(&mut self, rng: &mut Rng) {
        let is_passing = self.changes.is_empty() && self.size <= 7 && rng.percent(15);
        self.tuning.bare_parts_from_mbit = Some(is_passing.into());
        if is_passing {
            let (at_ms, members) = (rng.within(0..=2_000), self.honest());
            self.floods.push(Flood { at_ms, for_ms: 600, members, per_ms: 2, payload_bytes: 64 });
            self.parameters = Parameters { max_forced_per_round: 8, ..Parameters::default() };
            self.traffic.odd_percent = 0;
            // The faults come while manifests begin, or while they end.
            let later_ms = rng.one_of(&[0, HIGH_LOAD_MS]);
            self.faults.iter_mut().for_each(|planned| planned.at_ms += later_ms);
            self.healed_ms = (self.healed_ms + later_ms).max(at_ms + 600);
        }
    }

    fn draw_attacks_on_copies(&mut self, rng: &mut Rng) {
        if self.changes.is_empty()
            && self.dishonest().is_empty()
            && !self.on_chain
            && rng.percent(50)
        {
            // With fewer than f, there is room for lost disks too.
            let count = rng.within(1..=self.max_faulty() as u64);
            self.byzantine = rng.some_of(self.everyone(), count as usize);
        }
        if !self.byzantine.is_empty() {
            self.attacks.truncate(rng.index(3));
            for _ in 0..rng.within(1..=2) {
                self.attacks
                    .insert(rng.index(self.attacks.len() + 1), rng.one_of(Attack::ON_COPIES));
            }
        }
        if self.attacks.contains(&Attack::ManifestStockpile) {
            self.parameters.max_payload_bytes = Parameters::default().max_payload_bytes;
        }
    }

    /// Members lose disks in turn, lose power together and fall behind, often while nothing settles.
    fn draw_losses(&mut self, rng: &mut Rng) {
        let everyone = self.everyone();
        let (honest, healed_ms) = (self.honest(), self.healed_ms);
        let mut add = |at_ms: u64, for_ms: u64, members: MemberSet, fault| {
            let (for_ms, target) = (for_ms.min(healed_ms - at_ms), Target::Members(members));
            self.faults.push(Planned { at_ms, for_ms, target, fault });
        };
        if rng.percent(60) {
            add(0, healed_ms, everyone, Fault::LedgerStall);
        }
        for _ in 0..rng.one_of(&[0, 2, 6, 12]) {
            let (at_ms, member) = (rng.within(0..=healed_ms - 1), rng.some_of(honest, 1));
            add(at_ms, rng.within(1..=600), member, rng.one_of(&[Fault::Wipe, Fault::Rollback]));
        }
        let lags = [
            Fault::Partition,
            Fault::LinksDown,
            Fault::Deaf(Some(Kind::Bundle)),
            Fault::Deaf(Some(Kind::Checked)),
            Fault::Deaf(Some(Kind::OrderVote)),
            Fault::SlowJobs(1_500),
        ];
        for _ in 0..rng.within(0..=4) {
            let at_ms = rng.within(0..=healed_ms - 1);
            let count =
                rng.one_of(&[1, 2, (everyone.len() - 1) / 3, everyone.len()]).min(honest.len());
            let last_write = rng.one_of(&[LastWrite::Lost, LastWrite::Torn, LastWrite::Kept]);
            let (for_ms, fault) = match rng.percent(50) {
                true => (rng.within(1..=300), Fault::Crash(last_write)),
                false => (rng.within(300..=1_500), rng.one_of(&lags)),
            };
            add(at_ms, for_ms, rng.some_of(honest, count), fault);
        }
    }
}

/// Mostly the fewest. A committee of four has no choice.
fn draw_copies(size: usize, rng: &mut Rng) -> Option<u32> {
    let max_faulty = (size - 1) / 3;
    let (fewest, quorum) = (max_faulty as u64 + 2, (size + max_faulty) as u64 / 2 + 1);
    let most = if rng.percent(80) { fewest } else { quorum - 1 };
    (fewest < quorum).then(|| rng.within(fewest..=most) as u32)
}
