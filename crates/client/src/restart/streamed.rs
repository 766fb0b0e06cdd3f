//! What a client's streams have had confirmed. A wait presents these too (Z9), as a restart that kept only
//! the transaction that is waited for would settle it without its predecessors.

use std::collections::VecDeque;

use larkspur_proof::{Position, Preconfirmation};

/// The oldest are forgotten first, as those are the likeliest to have been posted.
const MAX_BYTES: usize = 64 << 20;
/// What one takes beside its transaction and its certificate.
const OVERHEAD_BYTES: usize = 1 << 10;

/// The newest pre-confirmations that have not been presented, in the order in which they came.
#[derive(Default)]
pub(crate) struct Streamed {
    held: VecDeque<(Preconfirmation, usize)>,
    bytes: usize,
    /// The highest position that was forgotten for lack of room.
    forgotten: Option<Position>,
}

impl Streamed {
    pub fn add(&mut self, held: Preconfirmation) {
        let (height, mut bytes) = (held.header().height, OVERHEAD_BYTES);
        bytes += held.transaction.as_ref().map_or(0, |it| it.bytes().len());
        if self.held.back().is_none_or(|(last, _)| last.header().height != height) {
            bytes += held.certified.certificate().encoded_bytes();
        }
        self.bytes += bytes;
        self.held.push_back((held, bytes));
        while self.bytes > MAX_BYTES {
            self.forgotten = self.forgotten.max(self.pop().map(|it| it.position()));
        }
    }

    fn pop(&mut self) -> Option<Preconfirmation> {
        let (oldest, bytes) = self.held.pop_front()?;
        self.bytes -= bytes;
        Some(oldest)
    }

    /// Those that are not behind the settled `head`. They stay until [`Self::remove_through`].
    pub fn unsettled(&mut self, head: Position) -> Vec<Preconfirmation> {
        if self.forgotten.take().is_some_and(|it| it >= head) {
            tracing::error!(
                "a stream's oldest unsettled pre-confirmations are no longer here: present them yourself"
            );
        }
        while self.held.front().is_some_and(|(it, _)| it.position() < head) {
            self.pop();
        }
        self.held.iter().map(|(it, _)| it.clone()).collect()
    }

    /// Removes this one and all that came before it.
    pub fn remove_through(&mut self, last: &Preconfirmation) {
        let count = self.held.iter().position(|(it, _)| it.id == last.id).map_or(0, |nth| nth + 1);
        (0..count).for_each(|_| _ = self.pop());
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn it_keeps_the_newest_within_its_bound_until_they_have_settled_or_been_presented() {
        let fixture = Fixture::new(4);
        let transactions = Vec::from_iter((0..3).map(|salt| fixture.transaction(salt, 9_000)));
        let batch = fixture.log().append(1, transactions);
        let [first, second, third] = [0, 1, 2].map(|entry| batch.preconfirmation(entry).unwrap());
        let (mut streamed, most) = (Streamed::default(), MAX_BYTES / OVERHEAD_BYTES);
        (0..=most).for_each(|_| streamed.add(first.clone()));
        [&second, &third].into_iter().for_each(|it| streamed.add(it.clone()));
        assert_eq!(streamed.unsettled(first.position()).len(), most);
        assert_eq!(streamed.unsettled(second.position()), [second.clone(), third.clone()]);
        streamed.remove_through(&second);
        assert_eq!(streamed.unsettled(first.position()), [third]);
    }
}
