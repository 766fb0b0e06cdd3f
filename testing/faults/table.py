#!/usr/bin/env python3
"""Writes the results of one commit's runs into docs/promises.md, and prints a table of the runs.

usage: table.py COMMIT DIRECTORY...

A row's check names, in backticks, what to count: checks of the audit or the player, and episodes.
If runs follow `in`, only those count. What follows `Not:` is a part that no run checks, and what
follows `Known:` is a bug that the runs do not aim at. A row that names no check is left as it is.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import re
import sys
from pathlib import Path

from summary import NEVER, Run

PAGE = Path(__file__).resolve().parents[2] / "docs/promises.md"
# These are times, which one machine judges poorly.
TIMED = {"p3_fast", "windows"}


def tally(name: str, runs: list[Run]) -> tuple[int, int]:
    return sum(it.checked[name] for it in runs), sum(it.violated[name] for it in runs)


def result(check: str, runs: list[Run]) -> str:
    counted, is_partial, _ = check.partition("Not:")
    names, _, scope = (re.findall(r"([\w-]+)`", it) for it in counted.partition(" in `"))
    runs = [it for it in runs if it.name in scope or not (scope or it.name == "control")]
    tallies = {name: tally(name, runs) for name in names}
    if failed := {name: it for name, it in tallies.items() if it[1]}:
        counts = ", ".join(f"`{name}` {it[1]:,} of {it[0]:,}" for name, it in failed.items())
        return f"**{'Missed' if failed.keys() <= TIMED else 'Failed'}**: {counts}"
    unplayed = [f"`{name}`" for name, (checked, _) in tallies.items() if not checked]
    if len(unplayed) == len(names):
        return "**Not checked**"
    held = f"Held{' in part' if is_partial or unplayed else ''}: {tallies[names[0]][0]:,}"
    held += f". Not played: {', '.join(unplayed)}" if unplayed else ""
    return held + ". **Has a known exception**" * ("Known:" in check)


def row_of(run: Run) -> str:
    windows = [latencies for _, _, *latencies in run.windows()]
    worst = ", ".join(f"{max(it):,}" for it in zip(*windows, strict=True))
    failed = [f"`{it}` {n:,} of {run.checked[it]:,}" for it, n in run.violated.items() if n]
    verdict = "**Failed**: " + ", ".join(failed) if failed else "Held"
    if run.name == "control":
        verdict = "Failed, as it must" if run.violated["p2_settles_there"] else "**Blind**"
    cells = [
        f"`{run.name}`",
        str(run.args["seed"]),
        f"{run.args['members']}, {run.args['rate']:,}",
        str(len(run.episodes)),
        f"{sum(it['counts']['confirmed'] for it in run.reports):,}",
        f"{sum(it[1] for it in run.idle) // len(run.idle)}%",
        worst.replace(f"{NEVER:,}", "never"),
        verdict,
    ]
    return f"| {' | '.join(cells)} |\n"


def fill(page: str, commit: str, runs: list[Run]) -> str:
    def fill_row(row: re.Match[str]) -> str:
        return f"{row[1]} | {result(row[2], runs)} |"

    page = re.sub(r"(?m)^(\| [BD]\d+ \| [^|]+ \| (`[^|]+)) \|[^|\n]*\|$", fill_row, page)
    return re.sub(r"(?<=results are of commit `)\w+", commit, page)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    all_runs = [Run(it) for it in sys.argv[2:]]
    PAGE.write_text(fill(PAGE.read_text(), sys.argv[1], all_runs))
    print("".join(map(row_of, all_runs)), end="")
