//! The list of runs as look-ups use it, so that finding the runs of one second takes a binary search.

use std::ops::{Deref, Range};

use super::{flushed::Flushed, memtable::Key, run::Run};

pub struct Searchable {
    flushed: Flushed,
    seconds: Seconds,
}

impl Searchable {
    pub fn new(flushed: Flushed) -> Self {
        Self { seconds: Seconds::of(flushed.runs.iter().map(Run::buckets)), flushed }
    }

    /// The runs that may have `key`.
    pub fn runs_for(&self, key: Key) -> impl Iterator<Item = &Run> {
        self.flushed.runs[self.seconds.places(key.bucket)]
            .iter()
            .filter(move |run| run.may_have(key))
    }
}

impl Deref for Searchable {
    type Target = Flushed;

    fn deref(&self) -> &Flushed {
        &self.flushed
    }
}

/// Runs mostly follow each other in time, but a forced id may reach the log long after its expiry.
struct Seconds {
    /// For each run, the last second in it or in any earlier one.
    last_so_far: Vec<u64>,
    /// For each run, the first second in it or in any later one.
    first_from_here: Vec<u64>,
}

impl Seconds {
    fn of(spans: impl Iterator<Item = (u64, u64)>) -> Self {
        let (mut first_from_here, mut last_so_far): (Vec<_>, Vec<_>) = spans.unzip();
        for at in 1..last_so_far.len() {
            last_so_far[at] = last_so_far[at].max(last_so_far[at - 1]);
        }
        for at in (1..first_from_here.len()).rev() {
            first_from_here[at - 1] = first_from_here[at - 1].min(first_from_here[at]);
        }
        Self { last_so_far, first_from_here }
    }

    /// No run outside these places has an id that expires in `second`.
    fn places(&self, second: u64) -> Range<usize> {
        let start = self.last_so_far.partition_point(|&last| last < second);
        start..self.first_from_here.partition_point(|&first| first <= second).max(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_places_have_every_run_of_a_second_and_few_others() {
        let spans = [(1, 3), (4, 6), (2, 2), (7, 9), (5, 12), (20, 21), (22, 30)];
        let seconds = Seconds::of(spans.into_iter());
        for (place, (first, last)) in spans.into_iter().enumerate() {
            assert!((first..=last).all(|second| seconds.places(second).contains(&place)));
        }
        assert_eq!([1, 8, 21].map(|second| seconds.places(second)), [0..1, 3..5, 5..6]);
        assert!([0, 15, 31].into_iter().all(|second| seconds.places(second).is_empty()));
    }
}
