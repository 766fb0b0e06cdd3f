//! When an honest member acknowledges, reports and votes.

use super::{
    Lanes, Rule,
    bundle::{self, BLOCKS, Bundle, Bundles, RIVALS},
    state::{LEASE, Member, Stage, State},
};

impl Lanes {
    /// Has every member send all that it may. A message obliges its receiver to nothing, so a run in
    /// which some are late, lost or never sent can reach no QC that this one cannot.
    pub(super) fn send_all(&self, state: &mut State) {
        let open = !state.passed();
        for at in 0..state.members.len() {
            let new = self.acknowledges(state, &state.members[at]);
            for named in &mut state.members[at].acknowledged {
                *named = (*named | new) & open;
            }
        }
        for age in 0..LEASE {
            let oldest = if self.keeps(Rule::ReportKeepsStamp) { age } else { LEASE - 1 };
            let reports = |is_unaware| self.reports(state, is_unaware, oldest, self.faulty);
            let reports = [reports(false), if self.forget { reports(true) } else { 0 }];
            let relayed =
                if self.keeps(Rule::RelayReports) { self.reported(state, oldest) } else { 0 };
            for member in &mut state.members {
                let new = reports[usize::from(member.is_unaware)] | relayed;
                member.reported[age] = (member.reported[age] | new) & open;
            }
        }
        for (depth, lane) in state.open_heights() {
            let used = if self.keeps(Rule::LeaseAtParent) { depth } else { 0 };
            let reported = self.reported(state, LEASE - 1 - used);
            for (index, block) in BLOCKS.iter().enumerate() {
                if self.is_valid(lane, block) {
                    for member in &mut state.members {
                        let is_stored = self.is_stored(block, self.durable(member), reported);
                        member.votes[depth] |= u8::from(is_stored) << index;
                    }
                }
            }
        }
    }

    /// The bundles that a member treats as being on its disks.
    fn durable(&self, member: &Member) -> Bundles {
        match member.writing {
            Some((_, Stage::Memory)) if !self.keeps(Rule::SyncFirst) => member.copies(),
            Some((_, Stage::DataDisk)) if !self.keeps(Rule::MirrorFirst) => member.copies(),
            _ => member.disks,
        }
    }

    /// M2.
    fn acknowledges(&self, state: &State, member: &Member) -> Bundles {
        let held = self.durable(member);
        let skipped = if self.keeps(Rule::SkipCommittedAncestors) { state.committed } else { 0 };
        let has_ancestors =
            self.unchained || self.obeys(Rule::HoldAncestors, Bundle::First.is_in(held | skipped));
        if has_ancestors { held } else { held & RIVALS }
    }

    /// M3: what a member reports, given acknowledgements up to `age`, and `byzantine` false ones.
    pub(super) fn reports(
        &self,
        state: &State,
        is_unaware: bool,
        age: usize,
        byzantine: usize,
    ) -> Bundles {
        let needed = self.quorum_if(Rule::QuorumAcknowledges);
        bundle::those(|bundle| {
            let is_by_cursor = !self.keeps(Rule::AcknowledgeByName) && bundle.is_in(RIVALS);
            let counted = if is_by_cursor { RIVALS } else { bundle.bit() };
            let heard =
                |it: &Member| it.acknowledged[age] | if is_unaware { it.forgotten } else { 0 };
            state.count(|member| heard(member) & counted != 0) + byzantine >= needed
        })
    }

    /// M5: the bundles that have f+1 reports up to `age`, once the Byzantine members add theirs.
    fn reported(&self, state: &State, age: usize) -> Bundles {
        let needed = self.one_honest_if(Rule::HonestReport);
        bundle::those(|bundle| {
            state.count(|member| bundle.is_in(member.reported[age])) + self.faulty >= needed
        })
    }

    /// M5. In a chained lane, the reports of the tip stand for its ancestors too.
    pub(super) fn is_stored(&self, block: &[Bundle], held: Bundles, reported: Bundles) -> bool {
        let has_reported_tip = block.last().is_some_and(|tip| tip.is_in(reported));
        bundle::set_of(block) & !(held | reported) == 0 || (!self.unchained && has_reported_tip)
    }

    /// Whether a block continues a lane that has `before` (B4).
    pub(super) fn is_valid(&self, before: Bundles, block: &[Bundle]) -> bool {
        let added = bundle::set_of(block);
        let lane = before | added;
        let descends = !Bundle::Second.is_in(added)
            || Bundle::First.is_in(lane)
            || (self.unchained && lane & RIVALS != 0)
            || (!self.keeps(Rule::CheckDescent) && before != 0);
        let exists = added & !bundle::set_of(&self.bundles) == 0;
        exists && added & bundle::passed(before) == 0 && descends
    }

    /// The blocks of an open height that have a QC. Each stands for another view, and any may commit.
    pub(super) fn with_qc(
        &self,
        state: &State,
        depth: usize,
    ) -> impl Iterator<Item = &'static [Bundle]> {
        let has_qc = move |index: usize| {
            state.count(|it| it.votes[depth] >> index & 1 == 1) + self.faulty >= self.quorum()
        };
        (0..BLOCKS.len()).filter(move |&index| has_qc(index)).map(|index| BLOCKS[index])
    }

    /// The bundles that have a QC or are committed, and that the ledger does not have yet.
    pub(super) fn ordered(&self, state: &State) -> Bundles {
        let blocks = state.open_heights().flat_map(|(depth, _)| self.with_qc(state, depth));
        blocks.fold(state.unsettled(), |set, block| set | bundle::set_of(block))
    }
}
