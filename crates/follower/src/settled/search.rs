//! Binary search over an archive's objects, any of which may be lost.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::TryFutureExt;
use larkspur_api::{Code, Refusal};
use larkspur_proof::Round;
use tokio::time::Instant;

/// A search gives up after this many objects that it cannot read, or at one after this long.
const MAX_UNREADABLE: usize = 128;
const PATIENCE: Duration = Duration::from_secs(5);

/// Where a search has ended.
pub struct Found {
    /// The lowest number of which the condition is known to hold, or else the end of the range.
    pub first: u64,
    /// Present if the number before that could not be read.
    pub gap: Option<Refusal>,
}

/// Looks for the first of `numbers` for which `holds` is true. Each object has `per_object` numbers,
/// counted from 1, and one that cannot be read hides no other.
pub async fn first_around_gaps<F: Future<Output = Result<bool, Refusal>>>(
    mut numbers: Range<u64>,
    per_object: u64,
    holds: impl Fn(u64) -> F,
) -> Found {
    let (began, mut unreadable, mut gap) = (Instant::now(), BTreeSet::new(), None::<Refusal>);
    while let Some(probe) = next_probe(&numbers, per_object, &unreadable) {
        match holds(probe).await {
            Ok(true) => numbers.end = probe,
            Ok(false) => numbers.start = probe + 1,
            Err(refusal) => {
                unreadable.insert(probe - (probe - 1) % per_object);
                gap = gap.filter(|it| it.code != Code::Pruned).or(Some(refusal));
                if unreadable.len() >= MAX_UNREADABLE || began.elapsed() > PATIENCE {
                    break;
                }
            }
        }
    }
    if next_probe(&numbers, per_object, &unreadable).is_some() {
        gap = gap.filter(|it| it.code != Code::Pruned).or(Some(gave_up()));
    }
    Found { first: numbers.end, gap: gap.filter(|_| !numbers.is_empty()) }
}

/// The first round that `find` gives for any of `rounds`, if it gives one for every later one too. It
/// fails with `pruned` if there are none, and otherwise if an earlier one may be unreadable.
pub async fn first_among<F: Future<Output = Result<Option<Round>, Refusal>>>(
    rounds: &[Round],
    find: impl Fn(Round) -> F,
) -> Result<Option<Round>, Refusal> {
    let holds = |nth: u64| find(rounds[nth as usize - 1]).map_ok(|found| found.is_some());
    let Found { first, gap } = first_around_gaps(1..rounds.len() as u64 + 1, 1, holds).await;
    match (gap, rounds.get(first as usize - 1)) {
        (Some(gap), _) if gap.code != Code::Pruned => Err(gap),
        (_, Some(&round)) => find(round).await,
        _ if rounds.is_empty() => Err(Code::Pruned.into()),
        _ => Ok(None),
    }
}

/// The gap of a search that has not tried every object. It is not `pruned`, as one may be intact.
pub fn gave_up() -> Refusal {
    Refusal::new(Code::Internal, "the archive lacks too many objects to search it")
}

/// The middle of a run of `numbers` between the objects that begin at `unreadable`. The runs at the
/// ends come first, as one long gap is the likeliest.
fn next_probe(numbers: &Range<u64>, per_object: u64, unreadable: &BTreeSet<u64>) -> Option<u64> {
    let starts = [0].into_iter().chain(unreadable.iter().map(|it| it + per_object));
    let ends = unreadable.iter().copied().chain([u64::MAX]);
    let runs = starts.zip(ends).map(|(start, end)| start.max(numbers.start)..end.min(numbers.end));
    let run = runs
        .filter(|it| !it.is_empty())
        .max_by_key(|it| (it.start == numbers.start || it.end == numbers.end, it.end - it.start))?;
    Some(run.start.midpoint(run.end))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn assert_found(sought: u64, end: u64, is_lost: impl Fn(u64) -> bool + Copy) {
        let holds = |at| async move {
            if is_lost(at) { Err(Code::Pruned.into()) } else { Ok(at >= sought) }
        };
        let Found { first, gap } = first_around_gaps(1..end, 3, holds).await;
        assert_eq!(Some(first), (sought..).find(|&it| it == end || !is_lost(it)));
        assert_eq!(gap.is_some(), first > 1 && is_lost(first - 1));
    }

    #[tokio::test(start_paused = true)]
    async fn no_set_of_lost_objects_hides_another() {
        for (lost, sought) in (0..256_u32).flat_map(|lost| (1..=25).map(move |it| (lost, it))) {
            assert_found(sought, 25, |at| lost >> ((at - 1) / 3) & 1 == 1).await;
        }
        for sought in [1, 3_000, 3_001, 999_000, 999_001, 999_002] {
            assert_found(sought, 1_000_000, |at| (3_001..=999_000).contains(&at)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_that_gives_up_does_not_say_pruned() {
        for (end, read_s, code) in [
            (1_000, 0, Code::Internal),
            (9, 3, Code::Internal),
            (129, 0, Code::Pruned),
            (2, 9, Code::Pruned),
        ] {
            let holds = |_| async move {
                tokio::time::sleep(Duration::from_secs(read_s)).await;
                Err(Code::Pruned.into())
            };
            assert_eq!(first_around_gaps(1..end, 1, holds).await.gap.unwrap().code, code);
        }
    }
}
