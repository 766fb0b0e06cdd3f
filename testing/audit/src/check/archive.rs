//! The archive has the settled log, and nobody prunes what it lacks.

use anyhow::{Result, ensure};

use super::{Call, Check, Checker, schedule::Host, survey::Tracked};
use crate::format::{
    archive::{self, CHUNK_HEIGHTS},
    sha256,
};

/// A chunk that has been whole for this long when the record ends must be in the archive.
const MAX_ARCHIVE_LAG_MS: u64 = 10_000;

impl Checker<'_> {
    /// Takes the archive, after the settled batches. `read` gives the object that has a name.
    pub fn archive(&mut self, read: impl Fn(&str) -> Result<Vec<u8>>) {
        let committee = self.committee;
        let read =
            |name: &str| anyhow::Ok(archive::contents(name, &read(name)?, committee)?.to_vec());
        let head = read("head").and_then(|contents| {
            archive::head(&contents).map(|(certified, round)| (certified.header, round))
        });
        let Some((head, last_round)) = self.report.accept(Check::ArchiveWhole, "head", head) else {
            return;
        };
        let certified = self.survey.certified.steps();
        let due_ms = certified.last().map_or(0, |it| it.0).saturating_sub(MAX_ARCHIVE_LAG_MS);
        let due = certified.iter().rfind(|it| it.0 < due_ms).map_or(0, |it| it.1);
        let due = due - due % CHUNK_HEIGHTS;
        let due_round = self.log.batch(due).map_or(0, |it| it.header.first.round);
        let example = || format!("it ends at {} and round {last_round}, of {due}", head.height);
        let is_recent = head.height >= due && last_round >= due_round;
        self.report.judge(Check::ArchiveWhole, is_recent, example);

        let settled = self.log.rounds.last().map_or(0, |it| it.header.settled_height);
        for number in 0..head.height.min(settled) / CHUNK_HEIGHTS {
            let [headers, bodies] =
                ["headers", "batches"].map(|it| read(&archive::name(it, number)));
            let verdict = headers.and_then(|headers| self.check_chunk(number, &headers, &bodies?));
            self.report.accept(Check::ArchiveWhole, &format!("chunk {number}"), verdict);
        }
        for settled in self.log.rounds.iter().take(last_round as usize) {
            let name = archive::name("rounds", settled.header.round);
            let verdict = read(&name).and_then(|contents| {
                let round = archive::round(&contents, committee)?;
                ensure!(round.digest == settled.header.digest, "it is not the ledger's");
                Ok(())
            });
            self.report.accept(Check::ArchiveWhole, &name, verdict);
        }
    }

    fn check_chunk(&mut self, number: u64, headers: &[u8], bodies: &[u8]) -> Result<()> {
        let heights = number * CHUNK_HEIGHTS + 1..;
        let chunk = archive::chunk(headers, bodies)?;
        for (height, (certified, body)) in heights.zip(&chunk) {
            if let (Some((voucher, _)), 0) = (&certified.voucher, certified.seal.signers) {
                // X17: its certificate is that of a later header of the chunk.
                certified.sealed(self.committee)?;
                let mut direct = chunk.iter().filter(|(it, _)| it.voucher.is_none());
                ensure!(direct.any(|(it, _)| it.header.digest == voucher.digest), "no certificate");
            } else {
                self.certificates.add(certified.bytes, self.committee, &mut self.report);
            }
            let settled = self.log.batch(height).map(|it| (it.header.digest, it.data));
            let archived = (certified.header.digest, sha256(&[body]));
            ensure!(settled == Some(archived), "height {height} is not what settled");
        }
        Ok(())
    }

    /// The most that the archive can have had when the call was answered. Nothing, if the run has none.
    fn archived_by(&self, call: Call) -> Option<u64> {
        let looks = &self.faults.seen.archived;
        let next = looks.partition_point(|&(at_ms, _)| at_ms < call.answered_ms);
        looks.get(next).or(looks.last()).map(|&(_, height)| height)
    }

    /// A member on an empty disk begins in the settled log, and has not pruned what lies before.
    pub(super) fn check_archived_first(&mut self, member: u8, oldest: u64, call: Call) {
        let Some(archived) = self.archived_by(call).filter(|_| oldest > 1) else { return };
        let host = Host::Member(member);
        let mut outages = self.faults.outages(host).iter();
        let wiped =
            outages.rfind(|it| it.start <= call.answered_ms && self.faults.has("wipe", host, it));
        let skipped = wiped.filter(|_| !self.is_follower(member)).map_or(0, |outage| {
            self.settled_height_by(Call { answered_ms: outage.end.min(call.answered_ms), ..call })
        });
        let example =
            || format!("member {member} begins at {oldest}, with {archived} archived, {call:?}");
        self.report.judge(Check::ArchivedFirst, oldest <= archived.max(skipped) + 1, example);
    }

    /// Whether its id could be in a batch that the ledger was free to prune (G28).
    pub(super) fn check_ledger_pruned(&mut self, tracked: &Tracked, call: Call) {
        let archived = self.archived_by(call).unwrap_or(0).min(self.settled_height_by(call));
        let is_true =
            self.faults.seen.ledger_retention_ms.zip(self.log.batch(archived)).is_some_and(
                |(retention_ms, last)| {
                    let pruned_ms =
                        last.header.log_time_ms.min(call.answered_ms.saturating_sub(retention_ms));
                    let closed = self.log.closed_by(call.answered_ms).last();
                    let expiry_ms = tracked.recipe.expiry_ms;
                    expiry_ms <= pruned_ms + self.committee.parameters.max_lifetime_ms
                        && closed.is_some_and(|it| expiry_ms < it.header.closed_ms)
                },
            );
        let example = || format!("the ledger said pruned of {tracked:?}, {call:?}");
        self.report.judge(Check::LedgerPruned, is_true, example);
    }

    /// Whether the archive lacked the chunk of this height during the call.
    pub(super) fn was_chunk_lost(&self, height: u64, call: Call) -> bool {
        self.faults.seen.archive_losses.iter().any(|(chunk, during)| {
            chunk + 1 == height.div_ceil(CHUNK_HEIGHTS)
                && during.start <= call.answered_ms
                && call.asked_ms <= during.end
        })
    }

    /// Whether the archive could not be read during the call.
    pub(super) fn was_archive_down(&self, call: Call) -> bool {
        let mut outages = self.faults.seen.archive_outages.iter();
        outages.any(|it| it.start <= call.answered_ms && call.asked_ms <= it.end)
    }
}
