#!/usr/bin/env python3
"""The latency promise (P3) through crashes, at sizes that an idle machine of 32 cores can carry. About five minutes.

usage: latency.py [LARKSPUR]

It prints p50/p99 in ms for each 5 s, and exits with 1 if a window misses 300/1,000.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

LARKSPUR = sys.argv[1] if sys.argv[1:] else "target/release/larkspur"
# Members, transactions a second, the f-1 that fail beside the leader, and the f that fail once those are back.
COMMITTEES = [(31, 10_000, "1 5 9 13 17 21 25 29 4", "0 2 3 6 7 8 10 11 12 14"), (10, 40_000, "1 5", "0 3 6")]


def holds(name, members, flags, faults, trace=()):
    """Runs `larkspur bench` with these rows of faults. With a trace, only client 0 is timed."""
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder, "report.json")
        command = [LARKSPUR, "bench", f"--members={members}", "--round-seconds=5", "--topology=continent", *flags]
        for flag, rows in (("faults", faults), ("trace", trace)):
            if rows:
                Path(folder, flag).write_text("\n".join(rows) + "\n")
                command.append(f"--{flag}={folder}/{flag}")
        run = subprocess.run([*command, f"--report={report}"], capture_output=True, text=True)
        if run.returncode:
            print(name, members, "exit", run.returncode, (run.stdout + run.stderr)[-300:])
            return False
        figures = json.loads(report.read_text())
    timed = figures["by_client"]["0"] if trace else figures
    windows = [
        [float("inf") if it[key] is None else it[key] for key in ("p50_ms", "p99_ms")] for it in timed["windows"]
    ]
    print(name, members, "unknown", figures["unknown"], *(f"{p50:.0f}/{p99:.0f}" for p50, p99 in windows), flush=True)
    return not figures["unknown"] and all(p50 < 300 and p99 < 1000 for p50, p99 in windows)


def crashes(members, rate, first, second):
    freeze = ["8000,pause,leader,", f"8000,pause,{first},", "19000,resume,all,"]
    cascade = [f"{5000 + 700 * i},pause,leader," for i in range(members // 3)] + ["18000,resume,all,"]
    swap = [f"2000,kill,{first},", "14000,restart,all,", f"20000,kill,{second},"]
    for name, seconds, faults in (("freeze", 30, freeze), ("cascade", 25, cascade), ("swap", 30, swap)):
        yield holds(name, members, [f"--rate={rate}", f"--seconds={seconds}"], faults)


def burst():
    """A light client is timed while another sends 300,000 transactions in 0.9 s, and the leader loses power."""
    light = [(us, f"{us},{us % 100_003},200,submit,,0") for us in range(0, 15_000_000, 200)]
    heavy = [(us, f"{us},{us % 70_001},200,submit,,1") for us in range(6_000_000, 6_900_000, 3)]
    return holds("burst", 10, [], ["6900,kill,leader,power_loss"], [row for _, row in sorted(light + heavy)])


results = [result for committee in COMMITTEES for result in crashes(*committee)] + [burst()]
print(f"{sum(results)} of {len(results)} cases kept the promise")
sys.exit(not all(results))
