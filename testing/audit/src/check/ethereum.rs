//! On Ethereum, rounds have no signature. So they are held against the contract itself.

use anyhow::Result;

use super::{CLOCK_SLACK_MS, Check, Checker};

impl Checker<'_> {
    pub(super) fn is_on_ethereum(&self) -> bool {
        self.committee.settles_on_a_contract()
    }

    /// Every round is the contract's, and nobody showed one before it was final (U2).
    pub(super) fn check_on_chain(&mut self) {
        for (index, round) in self.log.rounds.iter().enumerate() {
            let (number, finalized) = (round.header.round, self.faults.seen.finalized.get(index));
            let shown_ms = self.survey.rounds.reached_ms(number);
            let holds = finalized.is_some_and(|&(final_ms, digest)| {
                digest == round.header.digest
                    && shown_ms.is_none_or(|it| final_ms <= it + CLOCK_SLACK_MS)
            });
            let final_ms = finalized.map(|it| it.0);
            let example = || format!("round {number}: shown at {shown_ms:?}, final {final_ms:?}");
            self.report.judge(Check::OnChain, holds, example);
        }
    }

    /// A slot in a finalized block stands for a receipt.
    pub(super) fn check_slots_on_chain(&mut self) -> Result<()> {
        for &(serial, position) in &self.faults.seen.slots {
            let tracked = self.survey.tracked(serial)?.clone();
            self.slot(&tracked, self.survey.workload.id(tracked.recipe), position);
            self.report.count("slots_on_chain", 1);
        }
        Ok(())
    }
}
