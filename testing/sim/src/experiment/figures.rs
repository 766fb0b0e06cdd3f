//! What an experiment measured.

use std::{collections::BTreeMap, fmt, ops::Range};

use larkspur_proof::MemberId;
use larkspur_protocol::View;

use super::{Experiment, WARM_UP_MS};
use crate::{Answer, Fault, Outcome, Scenario, Target};

/// The latency promise (P3) is for each period of this length.
const PROMISE_MS: u64 = 5_000;

impl Experiment {
    /// The figures of a run of [`Self::scenario`].
    pub fn figures(&self, outcome: &Outcome) -> Figures {
        let scenario = self.scenario();
        let measured = WARM_UP_MS..scenario.healed_ms;
        let answers = outcome.answers.iter().filter(|it| !is_cut_short(&scenario, it));
        let answers = Vec::from_iter(answers);
        let sent_in = |period: Range<u64>| {
            Latency::of(answers.iter().copied().filter(|it| period.contains(&it.sent_ms)))
        };
        let last_start_ms = measured.end.saturating_sub(PROMISE_MS).max(measured.start);
        let starts_ms = (measured.start..=last_start_ms).step_by(500);
        let periods = starts_ms.map(|at_ms| sent_in(at_ms..measured.end.min(at_ms + PROMISE_MS)));
        let all = outcome.answers.iter().chain(&outcome.flood_answers);
        let ever_confirmed = all.clone().filter_map(confirmed_ms).count().max(1) as f64;
        let confirmed = all.filter_map(confirmed_ms).filter(|at_ms| measured.contains(at_ms));
        let views = outcome.views.iter().filter(|(_, it)| measured.contains(&it.at_ms));
        let mut first_ms = BTreeMap::new();
        for (&(_, height), &at_ms) in &outcome.published_ms {
            first_ms.entry(height).and_modify(|it| *it = at_ms.min(*it)).or_insert(at_ms);
        }
        let slow = outcome.published_ms.iter().filter(|((host, height), _)| {
            [&self.slow, &self.sick].iter().any(|it| it.contains(&(*host as u8)))
                && measured.contains(&first_ms[height])
        });
        let mut lags_ms = Vec::from_iter(slow.map(|((_, height), at_ms)| at_ms - first_ms[height]));
        lags_ms.sort_unstable();
        let mut times_ms = Vec::from_iter(confirmed.chain([measured.end]));
        times_ms.sort_unstable();
        let second = |at_ms: u64| {
            let [from, to] =
                [at_ms, at_ms + 1_000].map(|ms| times_ms.partition_point(|it| *it < ms));
            (sent_in(at_ms..at_ms + 1_000), (to - from) as u64 * self.scale)
        };
        let bytes = |direction: usize| {
            let each = |it: &[u64; 2]| it[direction] / (ever_confirmed as u64 * self.scale);
            let mut bytes = Vec::from_iter(outcome.bytes.values().map(each));
            bytes.sort_unstable();
            Some([*bytes.first()?, bytes[bytes.len() / 2], *bytes.last()?])
        };
        Figures {
            seconds: measured.clone().step_by(1_000).map(second).collect(),
            bytes: bytes(0).zip(bytes(1)),
            gap_ms: times_ms.windows(2).map(|it| it[1] - it[0]).max().unwrap_or(self.ms),
            lag_ms: lags_ms.last().map(|&most_ms| (lags_ms[lags_ms.len() / 2], most_ms)),
            clients: sent_in(measured.clone()),
            worst: periods.fold(Latency::default(), Latency::worse),
            flood: (self.flood > 0).then(|| Latency::of(outcome.flood_answers.iter())),
            confirmed_per_second: (times_ms.len() - 1) as u64 * self.scale * 1_000
                / (measured.end - measured.start).max(1),
            views: views.map(|(view, it)| (*view, it.at_ms - WARM_UP_MS, it.is_after_tc)).collect(),
            deposed: outcome.deposed.len(),
            checked: outcome.work.signatures as f64 / ever_confirmed,
            group: outcome.work.signatures * self.scale / outcome.work.checks.max(1),
            served: outcome.work.served as f64 / ever_confirmed,
        }
    }
}

/// Whether the member froze or was cut off before it answered. A real client would have gone to another.
fn is_cut_short(scenario: &Scenario, answer: &Answer) -> bool {
    let (member, answered_ms) = (MemberId(answer.host as u8), confirmed_ms(answer));
    scenario.faults.iter().any(|it| {
        matches!(it.fault, Fault::Pause | Fault::Partition)
            && matches!(it.target, Target::Members(all) if all.contains(member))
            && answer.sent_ms < it.at_ms + it.for_ms
            && answered_ms.is_none_or(|at_ms| at_ms >= it.at_ms)
    })
}

fn confirmed_ms(answer: &Answer) -> Option<u64> {
    answer.confirmed_early_ms.or(answer.confirmed_ms)
}

/// How long confirmed transactions took from their member, and how many were not confirmed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency {
    /// The median.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
    /// The longest.
    pub most_ms: u64,
    /// How many in a thousand were refused, rounded up.
    pub refused_permille: usize,
}

impl Latency {
    fn of<'a>(answers: impl Iterator<Item = &'a Answer>) -> Self {
        let all = Vec::from_iter(answers.map(|it| Some(confirmed_ms(it)? - it.sent_ms)));
        let mut waits_ms = Vec::from_iter(all.iter().flatten().copied());
        waits_ms.sort_unstable();
        let [p50_ms, p99_ms, most_ms] = [50, 99, 100].map(|percent| {
            let rank = waits_ms.len().saturating_sub(1) * percent / 100;
            waits_ms.get(rank).copied().unwrap_or(u64::MAX)
        });
        let refused_permille = ((all.len() - waits_ms.len()) * 1_000).div_ceil(all.len().max(1));
        Self { p50_ms, p99_ms, most_ms, refused_permille }
    }

    fn worse(self, other: Self) -> Self {
        Self {
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
            most_ms: self.most_ms.max(other.most_ms),
            refused_permille: self.refused_permille.max(other.refused_permille),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, most_ms, refused_permille } = *self;
        if most_ms == u64::MAX {
            return f.write_str("none confirmed");
        }
        let refused = refused_permille as f64 / 10.0;
        write!(f, "{p50_ms}/{p99_ms} ms, at most {most_ms}, {refused}% refused")
    }
}

/// What an [`Experiment`] measured.
#[derive(Clone, Debug)]
pub struct Figures {
    /// The measured clients' latency.
    pub clients: Latency,
    /// Each of those figures in the 5 s in which it was worst.
    pub worst: Latency,
    /// For each second: the latency of what was sent in it, and how many were confirmed in it.
    pub seconds: Vec<(Latency, u64)>,
    /// With limited bandwidth, what members received and sent for each confirmed transaction, in bytes:
    /// the least, the median and the most.
    pub bytes: Option<([u64; 3], [u64; 3])>,
    /// The longest time in which nothing was confirmed.
    pub gap_ms: u64,
    /// How much later than the first member the sick and the slow ones published a batch: the median, and the most.
    pub lag_ms: Option<(u64, u64)>,
    /// The flood's.
    pub flood: Option<Latency>,
    /// Of both together, in ordinary transactions.
    pub confirmed_per_second: u64,
    /// The views that began, how far into the measurement, and whether after a TC.
    pub views: Vec<(View, u64, bool)>,
    /// How many healthy leaders lost their views by a TC.
    pub deposed: usize,
    /// The signatures that all members checked, for each confirmed transaction. Admission is left out.
    pub checked: f64,
    /// How many of them were checked together, on average.
    pub group: u64,
    /// The transactions that they served on request, for each confirmed one.
    pub served: f64,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { clients, worst, flood, confirmed_per_second, views, deposed, .. } = self;
        write!(f, "{clients} | worst 5 s {}/{}", worst.p50_ms, worst.p99_ms)?;
        write!(f, " | longest gap {} ms", self.gap_ms)?;
        if let Some((median_ms, most_ms)) = self.lag_ms {
            write!(f, " | slow members {median_ms} ms behind, at most {most_ms}")?;
        }
        if let Some((received, sent)) = self.bytes {
            write!(f, " | bytes each: in {received:?}, out {sent:?}")?;
        }
        if let Some(flood) = flood {
            write!(f, " | flood {flood}")?;
        }
        let Self { checked, group, served, .. } = self;
        write!(f, " | checked {checked:.1} times in groups of {group}, served {served:.2} times")?;
        write!(f, " | {confirmed_per_second} a second | {deposed} deposed | views")?;
        views.iter().try_for_each(|(view, at_ms, is_after_tc)| {
            write!(f, " {view}@{at_ms}{}", if *is_after_tc { "(TC)" } else { "" })
        })
    }
}
