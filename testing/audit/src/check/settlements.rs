//! Settlement proofs, singly and in bulk, from the ledger and from a follower in its place.

use anyhow::{Context, Result, ensure};
use prost::Message;

use super::{CLOCK_SLACK_MS, Call, Check, Checker, MAX_LAG_MS, schedule::Host, survey::Tracked};
use crate::{
    format::{FinalRound, Input, Position, decode},
    record::{Heights, Query, Server},
    wire::{UNREACHABLE, v1},
};

/// A follower asks the ledger once a second.
const MAX_SETTLED_LAG_MS: u64 = MAX_LAG_MS + 1000;

impl Checker<'_> {
    pub(super) fn host_of(&self, server: Server) -> Host {
        match server {
            Server::Ledger if !self.faults.seen.is_follower_named => Host::Ledger,
            _ => Host::Member(self.faults.urls.len() as u8),
        }
    }

    /// On Ethereum, what answers at the ledger's URL is a follower too.
    fn is_stand_in(&self, server: Server) -> bool {
        server == Server::Ledger && !self.is_on_ethereum()
    }

    pub(super) fn settlement(
        &mut self,
        server: Server,
        query: Query,
        call: Call,
        answer: Result<&[u8], &str>,
    ) -> Result<()> {
        let server = if self.faults.seen.is_follower_named { Server::Follower } else { server };
        if let Err(code) = answer {
            *self.report.refusals.entry(format!("settlement {code}")).or_default() += 1;
            if self.may_decline(server, code, call) {
                return Ok(());
            }
        }
        match (query, answer) {
            (Query::Status, Ok(answer)) => {
                self.see_round_at_front(&v1::LedgerStatus::decode(answer)?.final_round);
            }
            (Query::Status, Err(code)) => {
                let example = || format!("{server:?} has the status {code}, {call:?}");
                self.report.judge(Check::P4TrueRefusal, false, example);
            }
            (Query::Settle(heights), Ok(answer)) => {
                let answer = v1::SettleResponse::decode(answer)?;
                self.see_round_at_front(&answer.final_round);
                self.report.count("header_paths", answer.header_paths.len());
                let verdict = self.check_paths(heights, &answer);
                self.report.accept(Check::BulkProofs, &format!("{server:?}, {call:?}"), verdict);
            }
            (Query::Settle(Heights { first, .. }), Err(code)) => {
                self.check_denial(server, query, code, first, call);
            }
            (Query::Lookup { serial, position }, _) => {
                self.settlement_lookup(server, serial, position, call, answer)?;
            }
        }
        Ok(())
    }

    fn may_decline(&self, server: Server, code: &str, call: Call) -> bool {
        let is_excused = if self.is_stand_in(server) {
            self.ledger_may_decline(code, call)
        } else {
            matches!(code, UNREACHABLE | "overloaded" | "catching_up" | "stalled")
                || (code == "shutting_down" && self.faults.was_stopping(self.host_of(server), call))
        };
        let is_damaged = server == Server::Follower
            && self.faults.has("damage_disk", self.host_of(server), &(0..call.answered_ms));
        is_excused || (code == "internal" && (is_damaged || self.was_archive_down(call)))
    }

    fn check_paths(&self, heights: Heights, answer: &v1::SettleResponse) -> Result<()> {
        let round = decode(&answer.final_round, FinalRound::read)?;
        let count = answer.header_paths.len() as u64;
        ensure!((1..=heights.count).contains(&count), "{count} paths for {heights:?}");
        for (height, path) in heights.each().zip(&answer.header_paths) {
            let header = &self.log.batch(height).context("a path of no settled batch")?.header;
            let path = decode(path, Input::path)?;
            let leads = header.is_under(path, round.settled_height, round.settled_root);
            ensure!(leads, "the path of height {height} is false");
        }
        Ok(())
    }

    fn settlement_lookup(
        &mut self,
        server: Server,
        serial: u32,
        position: Option<Position>,
        call: Call,
        answer: Result<&[u8], &str>,
    ) -> Result<()> {
        let Some(code) = answer.err().filter(|_| position.is_some() || !self.is_stand_in(server))
        else {
            self.report.count("proofs_from_a_follower", (!self.is_stand_in(server)).into());
            return self.ledger_lookup(serial, call, answer);
        };
        let tracked = self.survey.tracked(serial)?.clone();
        let is_forgotten = (code, position) == ("pruned", None)
            && (self.may_prune(&tracked, call)
                || self.may_forget(&tracked, call)
                || self.may_have_skipped(server, &tracked, call));
        if !is_forgotten {
            let height = tracked.settled.map_or(u64::MAX, |slot| slot.height);
            self.check_denial(server, Query::Lookup { serial, position }, code, height, call);
        }
        Ok(())
    }

    /// Whether a batch from before a wiped watcher's log could hold this id. That log begins no later
    /// than the batch that had settled when the watcher was ready again.
    fn may_have_skipped(&mut self, server: Server, tracked: &Tracked, call: Call) -> bool {
        if server != Server::Ledger || self.is_stand_in(server) {
            return false;
        }
        let mut outages = self.faults.outages(Host::Ledger).iter();
        let wiped = outages
            .rfind(|it| it.start <= call.answered_ms && self.faults.has("wipe", Host::Ledger, it));
        let ready = wiped.map(|it| Call { answered_ms: it.end.min(call.answered_ms), ..call });
        let first = ready.and_then(|it| self.log.batch(self.settled_height_by(it)));
        let may = first.is_some_and(|it| {
            let lifetime_ms = self.committee.parameters.max_lifetime_ms;
            tracked.recipe.expiry_ms <= it.header.log_time_ms + lifetime_ms
        });
        self.report.count("ids_from_before_a_wipe", may.into());
        may
    }

    /// The server gave no proof of something at `height`.
    fn check_denial(&mut self, server: Server, query: Query, code: &str, height: u64, call: Call) {
        let is_true = match code {
            "not_found" => !self.must_have_settled(server, height, call),
            "pruned" => {
                let lacks_archive =
                    self.faults.seen.archived.is_empty() && !self.is_stand_in(server);
                (lacks_archive || self.was_archive_down(call) || self.was_chunk_lost(height, call))
                    && height <= self.settled_height_by(call)
            }
            _ => false,
        };
        let settled_ms = self.survey.settled.reached_ms(height);
        let example = || {
            format!(
                "{server:?} said {code} to {query:?}, {call:?}. Height {height} settled at {settled_ms:?}"
            )
        };
        self.report.judge(Check::SettledServed, is_true, example);
    }

    /// A follower cannot know of a round that closed just before the ledger failed.
    fn must_have_settled(&self, server: Server, height: u64, call: Call) -> bool {
        let Some(settled_ms) = self.survey.settled.reached_ms(height) else { return false };
        if self.is_stand_in(server) {
            return settled_ms < call.asked_ms;
        }
        let mut outages = self.intervals.outages.clone();
        outages.sort_by_key(|it| it.start);
        let due_ms = outages.iter().fold(settled_ms + MAX_SETTLED_LAG_MS, |due_ms, it| {
            let later_ms = it.end.saturating_add(MAX_SETTLED_LAG_MS);
            if it.start <= due_ms { due_ms.max(later_ms) } else { due_ms }
        });
        due_ms.saturating_add(CLOCK_SLACK_MS) < call.asked_ms
    }
}
