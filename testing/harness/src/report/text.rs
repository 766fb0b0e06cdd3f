//! A report as people read it.

use std::fmt::{self, Display, Formatter};

use larkspur_proof::MemberId;

use super::{ClusterReport, Counts, Report};
use crate::proxy::PacketCounts;

pub(super) fn latency(ms: Option<f64>) -> String {
    ms.map_or("infinite".to_owned(), |ms| format!("{ms:.1} ms"))
}

impl Display for Counts {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { offered, confirmed, refused, unknown } = self;
        write!(f, "{offered} offered, {confirmed} confirmed, {refused} refused, {unknown} unknown")
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_windows(f)?;
        writeln!(f, "\nsubmitted   {}; {} settled", self.counts, self.settled)?;
        for (code, count) in &self.refusals {
            writeln!(f, "            {count} refused as {code}")?;
        }
        if self.counts.refused > 0 {
            let (p50, p99, max) = (self.refusal_p50_ms, self.refusal_p99_ms, self.refusal_max_ms);
            writeln!(f, "refusals    came after {p50} ms at p50, {p99} at p99 and {max} at most")?;
        }
        if self.forced > 0 {
            let (accepted, settled, rounds) =
                (self.forced, self.forced_settled, self.forced_max_rounds);
            writeln!(
                f,
                "forced      {accepted} accepted, {settled} settled within {rounds} rounds"
            )?;
        }
        let (p50, p99) = (latency(self.p50_ms), latency(self.p99_ms));
        let (gap_ms, gap_at_s) = (self.max_gap_ms, self.max_gap_at_ms as f64 / 1e3);
        writeln!(
            f,
            "latency     p50 {p50}, p99 {p99}; longest gap {gap_ms} ms, at {gap_at_s:.1} s"
        )?;
        writeln!(f, "early       {} were confirmed by an early certificate", self.confirmed_early)?;
        for (client, it) in self.by_client.iter().filter(|_| self.by_client.len() > 1) {
            let (p50, p99) = (latency(it.p50_ms), latency(it.p99_ms));
            writeln!(f, "client {client:<5}{}; p50 {p50}, p99 {p99}", it.counts)?;
        }
        if let Some(stages) = &self.stages_ms {
            let each: Vec<_> =
                stages.0.iter().map(|(stage, ms)| format!("{stage} {ms:.1}")).collect();
            writeln!(f, "stages, ms  {}", each.join(", "))?;
        }
        let (rate, peak) = (self.confirmed_per_s, self.peak_in_flight);
        writeln!(f, "throughput  {rate:.0} confirmed a second; at most {peak} in flight")?;
        writeln!(f, "copies      {} of each payload", self.copies)?;
        if let (Some(cpu_us), Some(rss_mib)) = (self.cpu_us_per_tx, self.max_rss_mib) {
            writeln!(
                f,
                "members     {cpu_us:.1} us of CPU a transaction; at most {rss_mib:.0} MiB"
            )?;
        }
        let (p99, max, seed) = (self.late_p99_ms, self.late_max_ms, self.seed);
        writeln!(f, "generator   late by {p99} ms at p99 and {max} ms at most; seed {seed}")?;
        if let Some(cluster) = &self.cluster {
            cluster.fmt(f)?;
        }
        if self.violations.is_empty() && !self.are_processes_judged {
            let missing = match self.cluster {
                Some(_) => "The event logs do not show whether every process recovers",
                None => "Only --events can show a process that crashed or is stuck",
            };
            return write!(f, "\nClients saw no promise broken. {missing}.");
        }
        if self.violations.is_empty() {
            return write!(f, "\nEvery promise was kept.");
        }
        self.violations.iter().try_for_each(|violation| write!(f, "\nBROKEN  {violation}"))
    }
}

impl Report {
    fn write_windows(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "   from   offered confirmed   refused   unknown         p50         p99")?;
        for window in &self.windows {
            let Counts { offered, confirmed, refused, unknown } = window.counts;
            write!(f, "{:5} s{offered:10}{confirmed:10}{refused:10}{unknown:10}", window.start_s)?;
            let note = if window.beyond_f { "  more than f were faulty" } else { "" };
            writeln!(f, "{:>12}{:>12}{note}", latency(window.p50_ms), latency(window.p99_ms))?;
        }
        Ok(())
    }
}

impl Display for ClusterReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let numbers = |members: &[MemberId]| members.iter().map(|id| id.0).collect::<Vec<_>>();
        if let Some(cores) = self.harness_cores {
            writeln!(f, "harness     {cores:.1} cores")?;
        }
        if let Some(PacketCounts { delivered, lost, dropped }) = self.packets {
            writeln!(f, "packets     {delivered} delivered, {lost} lost, {dropped} dropped")?;
        }
        if !self.attackers.is_empty() {
            let (attackers, led, views) =
                (numbers(&self.attackers), self.attacker_views_led, self.views);
            let advice = if led == 0 { ", so make the run longer" } else { "" };
            writeln!(f, "attackers   {attackers:?} led {led} of {views} views{advice}")?;
        }
        if !self.down.is_empty() {
            writeln!(f, "down        {:?}", numbers(&self.down))?;
        }
        for played in &self.faults {
            let (at_s, in_flight) = (played.at_ms as f64 / 1e3, played.in_flight);
            write!(
                f,
                "fault       {} at {at_s:.2} s hit {:?}",
                played.fault,
                numbers(&played.members)
            )?;
            match played.next_confirmation_ms {
                Some(ms) => writeln!(f, " with {in_flight} in flight; confirming {ms} ms later")?,
                None => writeln!(f, " with {in_flight} in flight")?,
            }
        }
        match self.power_loss_dropped_unsynced_writes {
            Some(true) => writeln!(f, "power loss  dropped unsynced writes")?,
            Some(false) => {
                writeln!(f, "power loss  was only a kill: this host cannot drop writes")?
            }
            None => {}
        }
        self.time_table.fmt(f)?;
        self.skipped_faults.iter().try_for_each(|why| writeln!(f, "\nSKIPPED {why}"))?;
        self.stuck.iter().try_for_each(|why| writeln!(f, "\nSTUCK   {why}"))?;
        self.unexpected_exits.iter().try_for_each(|exit| writeln!(f, "\nEXITED  {exit}"))
    }
}
