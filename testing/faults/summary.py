#!/usr/bin/env python3
"""Adds up what one or more runs left in their directories, and prints it. Exits with 6 if a promise was broken.

usage: summary.py DIRECTORY...

Slow windows are listed with how idle the cores were, and break no promise: one machine is a poor judge of them.
"""

import json
import re
import sys
from collections import Counter
from pathlib import Path

PROMISE_BROKEN = 6
BLAME_COUNTERS = ["peer_violations_total", "peer_throttles_total"]
# These rise only with a Byzantine member or a damaged disk, so any that did is shown.
QUIET_COUNTERS = [*BLAME_COUNTERS, "disk_damage_total", "follower_conflicts_total"]
NEVER = 2**32 - 1
MAX_EXAMPLES = 3
MAX_STOP_MS = 8000
MAX_RSS_MIB = 4096
# After this long without an answer, a recorder tries another member.
FAILOVER_MS = 350


class Run:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.facts = json.loads((self.directory / "run.json").read_text())
        self.args, self.episodes = self.facts["args"], self.facts["episodes"]
        self.reports, self.loads = self.read_all("report-*.json"), self.read_all("load-*.json")
        self.idle = [tuple(map(int, line.split())) for line in (self.directory / "cpu").read_text().splitlines()]
        self.name, self.checked, self.violated = self.directory.name, Counter(), Counter()
        for name, checked, violated in self.tallies():
            self.checked[name] += checked
            self.violated[name] += violated

    def read_all(self, pattern):
        """A check that could not finish leaves an empty report, and fails `checks_finish`."""
        return [json.loads(text) for path in sorted(self.directory.glob(pattern)) if (text := path.read_text())]

    def print(self, text):
        """With times in seconds from the start of the run."""
        print(re.sub(r"\b1\d{12}\b", lambda it: f"{(int(it[0]) - self.facts['start_ms']) / 1000:.3f}s", text))

    def risen(self, counter):
        return {node: counters[counter] for node, counters in self.facts["counters"].items() if counters.get(counter)}

    def players_checks(self):
        """What the player judges for itself: each check's name, and what it found wrong."""
        facts = self.facts
        for episode in self.episodes:
            yield episode["name"], [f"at {episode['began_ms']}: {it}" for it in episode["failures"]]
        yield "no_alarm", [facts["follower"]] * ('"alarms":[]' not in facts["follower"])
        if self.args.get("archive") or self.args.get("prune_by_archive"):
            yield "archive_verify", list(filter(None, [facts["archive_faults"]]))
        if (batches := facts["idle_batches_a_second"]) is not None:
            yield "idle_batches", [f"{batches:.1f} a second"] * (not 0.5 <= batches <= 3)
        for node, mib in facts["max_rss_mib"].items():
            yield "memory", [f"{node} took {mib} MiB"] * (mib > MAX_RSS_MIB)
            if not self.args["attacks"]:
                yield "no_blame", [f"{node}: {name}" for name in BLAME_COUNTERS if node in self.risen(name)]
        if self.args.get("falsify"):
            output = (self.directory / "falsified").read_text()
            yield "falsified", [output[-1000:]] * (" 1 passed" not in output)
        for verdicts in [facts["verdicts"], *self.read_all("verdicts.json")]:
            yield from verdicts
        for load in self.loads:
            yield "sdk_load", [it for it in load["violations"] if not it.startswith("P3")]
        for event in map(json.loads, (self.directory / "events").read_text().splitlines()):
            if event["event"] == "terminated":
                yield "sigterm", [event] * (event["status"] != 0 or event["took_ms"] > MAX_STOP_MS)

    def tallies(self):
        """Each check's name, how often it was applied, and how often it failed."""
        for report in self.reports:
            yield from ((name, it["checked"], it["violations"]) for name, it in report["checks"].items())
        yield from (("windows", 1, self.is_slow(*latencies)) for _, _, *latencies in self.windows())
        yield from ((name, 1, bool(problems)) for name, problems in self.players_checks())

    def broken_promises(self):
        shown = Counter()
        for name, problems in self.players_checks():
            shown[name] += bool(problems)
            yield from (f"{name}: {it}" for it in problems if shown[name] <= MAX_EXAMPLES)
        for report in self.reports:
            for name, tally in report["checks"].items():
                if name != "p3_fast":
                    yield from (
                        f"{name} ({tally['violations']}): {it}" for it in tally.get("examples", [])[:MAX_EXAMPLES]
                    )

    def windows(self):
        """Each 5 s in which latency was promised: whose it is, when it began, and its p50 and p99."""
        worst = {}
        for window in (it for report in self.reports for it in report["windows"]):
            if window["after"] == "promised" and window["transactions"] >= 1000:
                p50, p99 = worst.get(window["from_ms"], (0, 0))
                worst[window["from_ms"]] = max(p50, window["p50_ms"]), max(p99, window["p99_ms"])
        yield from (("recorders' windows", at_ms, *latencies) for at_ms, latencies in sorted(worst.items()))
        for window in self.loads[0]["windows"] if self.args["sdk_rate"] else []:
            at_ms = self.loads[0]["start_unix_ms"] + 1000 * window["start_s"]
            yield "SDK's windows", at_ms, window["p50_ms"] or NEVER, window["p99_ms"] or NEVER

    def is_slow(self, p50_ms, p99_ms):
        if self.args["attacks"]:  # The bound of docs/spec/liveness.md, with 2f faulty leaders in a row.
            return p99_ms >= 900 + 550 * 2 * ((self.args["members"] - 1) // 3) + FAILOVER_MS
        return p50_ms >= 300 or p99_ms >= 1000

    def print_slow(self, whose, at_ms, p50_ms, p99_ms):
        begun = [f"{it['name']} {it['detail'][:60]}".strip() for it in self.episodes if it["began_ms"] <= at_ms + 5000]
        seconds = [it for it in self.idle if at_ms <= it[0] <= at_ms + 6000]
        idle = min((it[1] for it in seconds), default="?")
        stolen = max((percent for it in seconds for percent in it[2:]), default="?")
        latencies = f"{p50_ms}/{p99_ms} ms".replace(str(NEVER), "never")
        cores = f"cores {idle}% idle, {stolen}% stolen"
        self.print(f"slow in the {whose} at {at_ms}, in {(['start'] + begun)[-1]}: {latencies}, {cores}")

    def print_loads_and_counters(self):
        for load in self.loads:
            keys = "offered confirmed refused unknown settled peak_in_flight max_gap_ms refusal_max_ms".split()
            print("SDK load:", ", ".join(f"{key} {load[key]}" for key in keys))
        for name in QUIET_COUNTERS:
            if risen := self.risen(name):
                print(f"{name}: {risen}")


def summarise(*directories):
    """Returns whether a promise was broken."""
    checked, violated, counts, episodes, is_broken = Counter(), Counter(), Counter(), Counter(), False
    for run in map(Run, directories):
        memory = f"at most {max(run.facts['max_rss_mib'].values())} MiB"
        print(f"== {run.directory.name}: seed {run.args['seed']}, {len(run.episodes)} episodes, {memory}")
        run.print_loads_and_counters()
        episodes.update(it["name"] for it in run.episodes)
        for report in run.reports:
            counts.update(report["counts"])
            counts.update({f"refusal {code}": count for code, count in report["refusals"].items()})
        checked.update({name: count for name, count in run.checked.items() if name not in episodes})
        violated.update(run.violated)
        for whose, at_ms, p50_ms, p99_ms in run.windows():
            if run.is_slow(p50_ms, p99_ms):
                run.print_slow(whose, at_ms, p50_ms, p99_ms)
        for problem in run.broken_promises():
            is_broken = True
            run.print(f"BROKEN {problem}")
    tallies = (f"{name} {n:,}" + (f" ({violated[name]:,})" if violated[name] else "") for name, n in checked.items())
    print("checked (violations):", ", ".join(tallies))
    print("counts:", ", ".join(f"{name} {n:,}" for name, n in sorted(counts.items())))
    print("episodes:", ", ".join(f"{name} {n}" for name, n in sorted(episodes.items())))
    return is_broken


if __name__ == "__main__":
    sys.exit(PROMISE_BROKEN if summarise(*sys.argv[1:]) else 0)
