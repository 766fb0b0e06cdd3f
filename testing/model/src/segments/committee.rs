//! The committee's rules, as `log.rs`, `state.rs` and `catch_up.rs` have them, and what a committee
//! that keeps none could sign.

use super::{
    Rule, Segments,
    state::{self, Batch, Entry, LIFETIME, Position, SEGMENT_LENGTH, State, Time, Tx},
};

impl Segments {
    /// Absorbing rounds (B3): the rounds that a block of this log time may absorb.
    pub(super) fn absorbable(&self, state: &State, log_time: Time) -> impl Iterator<Item = usize> {
        let (next, rounds) = (state::end(&state.log).round + 1, &state.ledger.rounds);
        (next..=rounds.len() + 1).filter(move |&round| {
            let closed = rounds.get(round - 1).map(|round| round.closed);
            self.obeys(Rule::AbsorbInOrder, round == next)
                && self.obeys(Rule::AbsorbOnlyFinal, closed.is_some())
                && self.obeys(Rule::AbsorbAfterClose, closed.is_none_or(|at| at <= log_time))
        })
    }

    /// Sequencing (S1 to S6): what a committed block becomes.
    pub(super) fn derive(
        &self,
        state: &mut State,
        log_time: Time,
        round: Option<usize>,
        lane: Option<Tx>,
    ) {
        let first = round.map_or(state::end(&state.log), |round| Position { round, offset: 0 });
        let mut batch = Batch { log_time, first, entries: Vec::new() };
        if let Some(round) = round {
            let round = state.ledger.rounds.get(round - 1);
            state.closed = round.map_or(state.closed, |round| round.closed);
            for &tx in round.map_or(&state.ledger.open, |round| &round.forced) {
                if self.keeps(Rule::ForcedNeverExpires) || tx.expiry() >= log_time {
                    let is_void = !state.ids.insert(tx) && self.keeps(Rule::VoidARepeat);
                    batch.entries.push(Entry { tx, is_forced: true, is_void });
                }
            }
        }
        if let Some(tx) = lane
            && self.obeys(Rule::LeaveLedgerOnly, tx != Tx::LedgerOnly)
            && self.obeys(Rule::DropExpired, tx.expiry() >= log_time)
            && self.obeys(Rule::DropLongLived, tx.expiry() <= log_time + LIFETIME)
            && self.obeys(Rule::StopAtSegmentLength, batch.end().offset < SEGMENT_LENGTH)
            && self.is_in_order(tx, log_time, |before| state.ids.contains(&before))
            && self.obeys(Rule::FirstPositionOnly, state.ids.insert(tx))
        {
            batch.entries.push(Entry { tx, is_forced: false, is_void: false });
        }
        // The index may forget later than this, but forgetting at once is the worst case.
        let before = if self.keeps(Rule::ForgetByClose) { state.closed } else { log_time };
        state.ids.retain(|tx| tx.expiry() >= before);
        state.log.push(batch);
    }

    /// Signed order (S6), as decided by a member whose index `knows` these ids.
    pub(super) fn is_in_order(&self, tx: Tx, log_time: Time, knows: impl Fn(Tx) -> bool) -> bool {
        self.predecessor(tx).is_none_or(|before| {
            self.obeys(Rule::FollowPredecessor, knows(before))
                && self.obeys(Rule::PredecessorUnexpired, before.expiry() >= log_time)
        })
    }

    /// Where an empty log starts (R4): a member with an empty disk learns ids only from the batches
    /// since it starts.
    pub(super) fn rebuild(&self, state: &mut State) {
        let is_needless = |batch: &&Batch| match self.keeps(Rule::RebuildByBound) {
            true => batch.log_time + LIFETIME < state.closed,
            false => batch.log_time < state.closed,
        };
        let start = state.log.iter().take_while(is_needless).count();
        let live = state::entries(&state.log[start..]).filter(|(_, entry)| !entry.is_void);
        state.ids =
            live.map(|(_, entry)| entry.tx).filter(|tx| tx.expiry() >= state.closed).collect();
    }
}

/// The batches that a Byzantine committee could post next: at the log's end or the start of any
/// segment, with up to two entries called forced, void or not, and one of its own.
pub(super) fn forgeries(log: &[Batch], rounds: usize) -> Vec<Batch> {
    let forced = |is_void| Tx::ALL.map(|tx| Entry { tx, is_forced: true, is_void });
    let forced = [forced(false), forced(true)].concat();
    let mut openings = vec![Vec::new()];
    for &first in &forced {
        openings.push(vec![first]);
        openings.extend(forced.iter().map(|&second| vec![first, second]));
    }
    let starts = (0..=rounds).map(|round| Position { round, offset: 0 });
    let mut batches = Vec::new();
    for first in starts.chain([state::end(log)]) {
        // `Header::check` lets forced entries stand only at the start of a segment.
        for opening in openings.iter().filter(|opening| opening.is_empty() || first.offset == 0) {
            for own in Tx::ALL.map(Some).into_iter().chain([None]) {
                let own = own.map(|tx| Entry { tx, is_forced: false, is_void: false });
                let entries = opening.iter().copied().chain(own).collect();
                batches.push(Batch { log_time: state::log_time(log) + 1, first, entries });
            }
        }
    }
    batches
}
