"""A customer at the command line. It pays the orders of customer.py, and reconciles them."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from cluster import Cluster
from system import now_ms
from upgrade import DONE, CommandLine

# As customer.py has them.
SEED, LIFETIME_MS, ORDERS_A_SECOND = "07" * 32, 5000, 5
SENDER = "ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c"
UNKNOWN = 5
# A check's name, and what it found wrong.
Verdict = tuple[str, list[str]]


class Reconciled(NamedTuple):
    since_ms: int
    # As far as the report says that it has searched.
    until_ms: int
    rows: list[dict[str, Any]]


class Clerk:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster, self.directory, self.random = cluster, directory, Random(cluster.args.seed)
        self.larkspur = CommandLine(cluster, cluster.args.larkspur, directory)
        (directory / "clerk.key").touch(0o600)
        (directory / "clerk.key").write_text(SEED)
        self.reports: list[Reconciled] = []
        self.is_over = threading.Event()
        steps = [self._pay, self._reconcile]
        self.loops = [cluster.pool.submit(self._repeat, it) for it in steps]

    def _repeat(self, step: Callable[[], None]) -> None:
        while not self.is_over.wait(0.5) and not self.cluster.is_over:
            step()

    def stop(self) -> None:
        self.is_over.set()
        for loop in self.loops:
            loop.result()

    def _pay(self) -> None:
        age_ms = self.random.uniform(0, self.random.choice([300, 30_000]))
        number = int((now_ms() - age_ms) * ORDERS_A_SECOND / 1000)
        name, file = f"order {number}", f"{number}.lkor"
        flags = [
            f"--deadline-ms={number * 1000 // ORDERS_A_SECOND + LIFETIME_MS}",
            f"--tries={1 if number % 10 == 0 else 4}",
            f"--step-ms={LIFETIME_MS}",
            *["--ledger-only"] * (number % 10 == 1),
        ]
        key = "--key=clerk.key"
        self.larkspur.must("order", name, key, f"--name={name}", *flags, f"--out={file}")
        goal = self.random.choice([[], [], ["--force"], ["--outcome"]])
        own = [f"--own-follower={self.cluster.settlement_url}"] * bool(self.cluster.args.anvil)
        _, lines = self.larkspur.run("pay", file, key, "--timeout=4", *own, *goal)
        for line in (it for it in lines if it.get("outcome") in ("paid", "lapsed")):
            position = line.get("position", "")
            what = "bound" if position.endswith("earlier") else line["outcome"]
            with open(f"{self.cluster.out}/clerk.told", "a") as told:
                print(json.dumps({"what": what, "payload": name, "position": position}), file=told)

    def _reconcile(self) -> None:
        """Some of its times reach back beyond the follower's log, and some are still to come."""
        since_ms = now_ms() - self.random.randrange(self.random.choice([8_000, 60_000]))
        until_ms = since_ms + self.random.randrange(1, 4_000)
        paid = sorted(self.directory.glob("paid/*.lktx"))[-100:]
        listed = map(str, self.random.sample(paid, min(len(paid), 5)))
        search = [f"--sender={SENDER}", f"--source={self.cluster.follower.url}"]
        search += [f"--since={since_ms}", f"--until={until_ms}"]
        report = self.directory / f"report-{since_ms}-{until_ms}"
        flags = ["--format=json", f"--out={report}"]
        status, lines = self.larkspur.run("reconcile", *listed, *search, *flags)
        if status in (DONE, UNKNOWN) and report.exists():
            searched_ms = next(int(it["searched_until_ms"]) for it in lines if "unlisted" in it)
            rows = [json.loads(it) for it in report.read_text().splitlines()]
            self.reports.append(Reconciled(since_ms, min(until_ms, searched_ms), rows))
            report.unlink()

    def check(self, settled: list[dict[str, Any]]) -> Iterator[Verdict]:
        """`settled` has all the key's entries, as `larkspur follow` prints them."""
        by_id = {it["id"]: it for it in settled}
        for since_ms, until_ms, rows in self.reports:
            due = {it["id"] for it in settled if since_ms <= int(it["log_time_ms"]) < until_ms}
            lacking = due - {it["id"] for it in rows}
            problem = f"{since_ms} to {until_ms} lacks {len(lacking)} of {len(due)}"
            yield "reconciled_all", [problem] * bool(lacking)
            for row in rows:
                # Whatever it lists has been paid, so nothing is dead.
                entry = by_id.get(row["id"])
                is_true = entry is not None and row["status"] != "dead"
                if entry and row["status"] == "settled":
                    is_true = row["position"] == entry["position"]
                yield "reconciled_truly", [f"{row} for {entry}"] * (not is_true)
