//! What must hold in every state, and what some state must show.

use stateright::Property;

use super::{
    Segments,
    state::{self, LIFETIME, SEGMENT_LENGTH, State, Tx},
};

pub(super) fn always() -> Vec<Property<Segments>> {
    vec![
        Property::always("P1: no position is given twice", |_, state: &State| {
            state.entries().is_sorted_by(|(earlier, _), (later, _)| earlier < later)
        }),
        Property::always("P1: no transaction has two positions", |_, state: &State| {
            Tx::ALL
                .into_iter()
                .all(|tx| state.entries().filter(|(_, e)| e.tx == tx && !e.is_void).count() <= 1)
        }),
        Property::always(
            "P2: the ledger accepts each certified batch",
            |model: &Segments, state: &State| {
                state.log.get(state.ledger.posted).is_none_or(|batch| model.accepts(state, batch))
            },
        ),
        Property::always("P5: the committee's entries are unexpired", |_, state: &State| {
            state.log.iter().all(|batch| {
                batch.entries.iter().all(|e| e.is_forced || e.tx.expiry() >= batch.log_time)
            })
        }),
        Property::always(
            "P5: an honest committee's log has no expiry over a lifetime ahead",
            |model: &Segments, state: &State| {
                let fits = |batch: &state::Batch| {
                    batch.entries.iter().all(|e| e.tx.expiry() <= batch.log_time + LIFETIME)
                };
                model.byzantine || state.log.iter().all(fits)
            },
        ),
        Property::always("P8: the log has each slot that it has passed", |_, state: &State| {
            let mut passed = state.slots().filter(|(slot, _)| *slot < state::end(&state.log));
            passed.all(|slot| state.entries().any(|(at, e)| (at, e.tx) == slot && e.is_forced))
        }),
        Property::always("P8: a void slot's transaction came earlier", |_, state: &State| {
            state.entries().filter(|(_, entry)| entry.is_void).all(|(slot, void)| {
                state.entries().any(|(at, e)| at < slot && e.tx == void.tx && !e.is_void)
            })
        }),
        Property::always("P8: a ledger-only slot is exact", |_, state: &State| {
            let mut slots = state.slots().filter(|(_, tx)| *tx == Tx::LedgerOnly);
            slots.all(|(slot, tx)| {
                state.entries().all(|(at, e)| e.tx != tx || (at == slot && !e.is_void))
            })
        }),
        Property::always("P8: no segment is too long", |_, state: &State| {
            let positions = state.entries().map(|(at, _)| at);
            positions.chain(state.slots().map(|(at, _)| at)).all(|at| at.offset < SEGMENT_LENGTH)
        }),
    ]
}

pub(super) fn sometimes() -> Vec<Property<Segments>> {
    vec![
        Property::sometimes("a void settles", |_, state: &State| {
            state::entries(&state.log[..state.ledger.settled]).any(|(_, entry)| entry.is_void)
        }),
        Property::sometimes(
            "two rounds are settled ahead of a silent committee",
            |_, state: &State| {
                state.log.is_empty() && state.slots().any(|(slot, _)| slot.round == 2)
            },
        ),
        Property::sometimes(
            "a forced transaction is absorbed after its expiry",
            |_, state: &State| {
                state
                    .log
                    .iter()
                    .any(|batch| batch.entries.iter().any(|e| e.tx.expiry() < batch.log_time))
            },
        ),
        Property::sometimes("the committee fills a segment", |_, state: &State| {
            state.entries().any(|(at, entry)| !entry.is_forced && at.offset + 1 == SEGMENT_LENGTH)
        }),
    ]
}

/// What only an honest committee shows, as the model keeps no index or unposted batch for Byzantine members.
pub(super) fn sometimes_if_honest() -> Vec<Property<Segments>> {
    vec![
        Property::sometimes("a certified tail waits behind a final slot", |_, state: &State| {
            let mut tail = state::entries(&state.log[state.ledger.posted..]);
            tail.any(|(at, _)| state.slots().any(|(slot, _)| at.round < slot.round))
        }),
        Property::sometimes("an id is forgotten", |_, state: &State| {
            state.entries().any(|(_, entry)| !state.ids.contains(&entry.tx))
        }),
    ]
}

pub(super) fn of_signed_order() -> Vec<Property<Segments>> {
    fn position(state: &State, tx: Tx) -> Option<state::Position> {
        state.entries().find(|(_, entry)| entry.tx == tx).map(|(at, _)| at)
    }
    vec![
        Property::always(
            "D7: an ordered transaction follows its predecessor",
            |_, state: &State| {
                let first = position(state, Tx::Early);
                position(state, Tx::Late).is_none_or(|at| first.is_some_and(|first| first < at))
            },
        ),
        Property::always(
            "P1: a member that has forgotten ids decides as one that has not",
            |model: &Segments, state: &State| {
                let next = state::log_time(&state.log) + 1;
                model.is_in_order(Tx::Late, next, |tx| state.ids.contains(&tx))
                    == model.is_in_order(Tx::Late, next, |tx| position(state, tx).is_some())
            },
        ),
        Property::sometimes("an ordered transaction gets a position", |_, state: &State| {
            position(state, Tx::Late).is_some()
        }),
    ]
}
