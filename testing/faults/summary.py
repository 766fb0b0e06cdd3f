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
# These rise only with a Byzantine member or a damaged disk, so any that did is shown.
QUIET_COUNTERS = ["peer_violations_total", "peer_throttles_total", "disk_damage_total", "follower_conflicts_total"]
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

    def read_all(self, pattern):
        return [json.loads(path.read_text()) for path in sorted(self.directory.glob(pattern))]

    def print(self, text):
        """With times in seconds from the start of the run."""
        print(re.sub(r"\b1\d{12}\b", lambda it: f"{(int(it[0]) - self.facts['start_ms']) / 1000:.3f}s", text))

    def risen(self, counter):
        return {node: counters[counter] for node, counters in self.facts["counters"].items() if counters.get(counter)}

    def broken_promises(self):
        for episode in self.episodes:
            yield from (f"in {episode['name']} at {episode['began_ms']}: {it}" for it in episode["failures"])
        if '"alarms":[]' not in self.facts["follower"]:
            yield f"follower: {self.facts['follower']}"
        if faults := self.facts.get("archive_faults"):
            yield f"archive: {faults}"
        if (batches := self.facts["idle_batches_a_second"]) is not None and not 0.5 <= batches <= 3:
            yield f"the idle committee certified {batches:.1f} batches a second"
        yield from (f"{node} took {mib} MiB" for node, mib in self.facts["max_rss_mib"].items() if mib > MAX_RSS_MIB)
        if not self.args["attacks"]:
            for name in ("peer_violations_total", "peer_throttles_total"):
                yield from (f"{node} blamed an honest peer: {name}" for node in self.risen(name))
        for load in self.loads:
            yield from (f"SDK load: {it}" for it in load["violations"] if not it.startswith("P3"))
        for event in map(json.loads, (self.directory / "events").read_text().splitlines()):
            if event["event"] == "terminated" and (event["status"] != 0 or event["took_ms"] > MAX_STOP_MS):
                yield f"SIGTERM: {event}"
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
        begun = [f"{it['name']} {it['detail']}".strip() for it in self.episodes if it["began_ms"] <= at_ms + 5000]
        idle = min((percent for ms, percent in self.idle if at_ms <= ms <= at_ms + 6000), default="?")
        latencies = f"{p50_ms}/{p99_ms} ms".replace(str(NEVER), "never")
        self.print(f"slow in the {whose} at {at_ms}, in {(['start'] + begun)[-1]}: {latencies}, cores {idle}% idle")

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
            checked.update({name: tally["checked"] for name, tally in report["checks"].items()})
            violated.update({name: tally["violations"] for name, tally in report["checks"].items()})
        for whose, at_ms, p50_ms, p99_ms in run.windows():
            checked[whose] += 1
            if run.is_slow(p50_ms, p99_ms):
                violated[whose] += 1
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
