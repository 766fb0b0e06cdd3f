"""Finds nodes that are stuck and do not say so.

A node is stuck if its log has not grown for a while, although even an idle committee makes a batch
a second. It must then have logged a warning, and not be ready. If the archive has not grown, its
writer must have logged one.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import re
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from clerk import Verdict
from cluster import Cluster
from node import Node
from system import http

STUCK_SECONDS = 40


@dataclass
class Progress:
    state: object
    since: float
    log_bytes: int
    is_judged: bool = False


class Stalls:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.progress: dict[tuple[str, str], Progress] = {}
        self.verdicts: list[Verdict] = []
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        c = self.cluster
        while not c.is_over:
            time.sleep(1)
            for node in {*c.members, c.follower, c.ledger} - {*c.attackers}:
                self._note(node, "log", self._height(node))
            if c.archive:
                self._note(c.archiver, "archive", c.archive.height)

    def _height(self, node: Node) -> object:
        code, text = http(f"{node.url}/v1/status", timeout=0.3)
        status = json.loads(text) if code == 200 else {}
        # Of a member or follower, a watcher, or the stand-in.
        return (status.get("certified") or status).get("height", status.get("posted_height"))

    def _note(self, node: Node, what: str, height: object) -> None:
        log, state = Path(self.cluster.out, "logs", f"{node.name}.log"), (node.generation, height)
        last = self.progress.get((node.name, what))
        if not last or last.state != state or node.faults & {"dead", "frozen", "stalled"}:
            self.progress[node.name, what] = Progress(state, time.time(), log.stat().st_size)
        elif time.time() > last.since + STUCK_SECONDS and not last.is_judged:
            last.is_judged = True
            stuck = f"{node.name}'s {what} has stood still since {int(1000 * last.since)}, and it"
            has_warned = re.search(rb"\b(WARN|ERROR)\b", log.read_bytes()[last.log_bytes :])
            is_ready = what == "log" and http(f"{node.admin}/readyz")[0] == 200
            problems = [f"{stuck} logs no warning"] * (not has_warned)
            self.verdicts.append(("no_silent_halt", problems + [f"{stuck} is ready"] * is_ready))
