"""Copies measured times into checks.toml, so that the longest checks really start first."""

import re

PASSED = re.compile(r"^([\w-]+?) *passed +\d+ +(\d+) ", re.MULTILINE)


def with_times(settings: str, times: str) -> str:
    """`times` is the table that a run prints. A check that failed keeps its old time."""
    measured = PASSED.findall(times)
    if not measured:
        raise ValueError("that is no table of times, or no check in it passed")
    for name, seconds in measured:
        line = re.compile(rf"^(\[{name}\]\n(?:.+\n)*?seconds = )\d+", re.MULTILINE)
        settings = line.sub(rf"\g<1>{max(int(seconds), 1)}", settings)
    return settings
