//! What must hold of members' memory throughout, and of everything soon after the faults heal.

use larkspur_proof::{Height, Round};
use larkspur_protocol::Footprint;

use super::World;
use crate::{
    Promise,
    oracle::{Verdict, ensure},
};

/// How long the committee has to recover. Attacks go on, and dead members stay dead.
const RECOVERY_MS: u64 = 60_000;

/// The most that a member may ever hold, and the most once it has recovered.
const MOST: Footprint = Footprint { blocks: 512, bundles: 1_024, uncertified: 256, unsynced: 512 };
const MOST_AT_REST: Footprint = Footprint { blocks: 64, uncertified: 16, unsynced: 16, ..MOST };

fn fits(held: Footprint, most: Footprint) -> bool {
    held.blocks <= most.blocks
        && held.bundles <= most.bundles
        && held.uncertified <= most.uncertified
        && held.unsynced <= most.unsynced
}

/// How far the certified log and the ledger were when the faults healed.
#[derive(Clone, Copy)]
pub struct Goal {
    height: Height,
    round: Round,
}

impl World<'_> {
    pub(super) fn check_bounds(&mut self) -> Verdict {
        let honest = self.hosts.iter().filter(|host| host.is_honest);
        for (host, process) in honest.filter_map(|h| Some((h.address.host, h.process.as_ref()?))) {
            let held = process.replica.footprint();
            ensure!(fits(held, MOST), Promise::Bounded, "{host} holds {held:?}");
        }
        Ok(())
    }

    /// Once the faults have healed, ends the run when all is well again, or it is too late.
    pub(super) fn check_healing(&mut self) -> Verdict {
        if self.now_ms <= self.scenario.healed_ms {
            return Ok(());
        }
        // P2: what has an early certificate must become final, and settle.
        let height = self.log.height().max(self.log.early.highest().height);
        let reached = Goal { height, round: self.ledger.last_round() };
        let is_late = self.now_ms >= self.scenario.healed_ms + RECOVERY_MS;
        if !self.epochs.are_over() {
            self.is_over |= is_late;
            return if is_late { self.check_epochs_over(height) } else { Ok(()) };
        }
        let (goal, seated) = (*self.goal.get_or_insert(reached), self.epochs.newest().machines());
        let is_live = |host: &usize| {
            let host = &self.hosts[*host];
            host.is_honest && !host.is_dead && seated.contains(host.address.member)
        };
        let live: Vec<_> = (0..self.hosts.len()).filter(is_live).collect();
        for &host in &live {
            let process = self.hosts[host].process.as_ref();
            if process.is_some_and(|process| process.status.refusing.is_none())
                && let Some(probe) = self.clients.probe(host, self.unix_ms())
            {
                self.submit(host, vec![probe]);
            }
        }
        let verdict = live.iter().try_for_each(|&host| self.check_recovered(host, goal));
        let verdict = verdict.and_then(|()| self.check_settled(goal));
        let verdict = verdict.and_then(|()| self.check_epochs_over(goal.height));
        self.is_over |= verdict.is_ok() || is_late || self.is_beyond_f();
        if is_late { verdict } else { Ok(()) }
    }

    fn check_recovered(&self, host: usize, goal: Goal) -> Verdict {
        let Some(process) = &self.hosts[host].process else {
            return Promise::Progress.broken(format!("{host} is not running"));
        };
        let status = process.status;
        let is_back = status.voting
            && process.voted_ms > self.scenario.healed_ms
            && status.certified >= goal.height
            && status.absorbed >= goal.round
            && status.lane.transactions == 0
            && self.clients.is_served_by(host);
        ensure!(is_back, Promise::Progress, "{host} has not recovered: {status:?}");
        let held = process.replica.footprint();
        ensure!(fits(held, MOST_AT_REST), Promise::Bounded, "{host} still holds {held:?}");
        let dropped = self.clients.awaited(host).filter(|id| !self.log.has(id)).count();
        ensure!(dropped == 0, Promise::Answered, "{host} never answered for {dropped}");
        Ok(())
    }

    fn check_settled(&self, goal: Goal) -> Verdict {
        let settled = self.ledger.settled_height();
        ensure!(settled >= goal.height, Promise::Settled, "only {settled} batches are settled");
        Ok(())
    }
}
