"""A shop that pays through the command line, and has only the first committee file (--till).

No server may deny a payment that has settled, or call a confirmed one dead. At the end, a new
client must be able to prove every one. A client of the stand-in that pins the newest committee file
must too, once it has re-anchored them.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

from clerk import Verdict
from cluster import Cluster
from system import http
from upgrade import DEAD, DONE, CommandLine

PAUSE_SECONDS = 0.2
# A denial may be 2.5 s out of date.
STALE_SECONDS = 3
# Half of the questions are about this many of the newest payments, which nodes are about to prune.
RECENT_PAYMENTS = 80
PROVING_SECONDS = 120
VERIFIED_PROOFS = 50


@dataclass
class Payment:
    file: Path
    id: str
    settled_at: float = float("inf")


class Till:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.random = cluster, Random(cluster.args.seed)
        self.directory = Path(cluster.work, "till")
        self.directory.mkdir()
        self.larkspur = CommandLine(cluster, cluster.args.larkspur, self.directory)
        self.ledger_url = json.loads(Path(cluster.committee).read_text())["ledger"]["url"]
        self.payments: list[Payment] = []
        self.verdicts: list[Verdict] = []
        self.is_over = threading.Event()
        steps = [self._pay, self._look_up, self._ask_fate, self._settle]
        self.loops = [cluster.pool.submit(self._repeat, it) for it in steps]

    def _repeat(self, step: Callable[[], None]) -> None:
        while not self.is_over.wait(PAUSE_SECONDS) and not self.cluster.is_over:
            step()

    def _pay(self) -> None:
        file = self.directory / f"{len(self.payments)}.lkpc"
        lifetime = f"--lifetime={self.cluster.args.lifetime_ms // 1000}"
        status, answer = self.larkspur("submit", lifetime, "--overwrite", f"--out={file}", "sale")
        if status == DONE:
            self.payments.append(Payment(file, answer["id"]))
        else:
            file.unlink(missing_ok=True)

    def _some(self, count: int) -> list[Payment]:
        among = self.random.choice([self.payments[:], self.payments[-RECENT_PAYMENTS:]])
        return self.random.sample(among, min(count, len(among)))

    def _look_up(self) -> None:
        for payment in self._some(10):
            for url in (self.cluster.settlement_url, self.ledger_url):
                is_due = time.time() > payment.settled_at + STALE_SECONDS
                status, text = http(f"{url}/v1/transactions/{payment.id}", timeout=0.3)
                # The stand-in also answers for what is only posted.
                if status == 200 and url != self.ledger_url:
                    payment.settled_at = min(payment.settled_at, time.time())
                if status and is_due:
                    problem = [f"{url} denied {payment.id} at {int(1000 * time.time())}"]
                    self.verdicts.append(("till_not_denied", problem * ('"not_found"' in text)))

    def _ask_fate(self) -> None:
        c = self.cluster
        flags = [f"--own-follower={c.settlement_url}"] if c.args.anvil else []
        for payment in self._some(1):
            status, answer = self.larkspur("fate", *flags, str(payment.file))
            self.verdicts.append(("till_not_dead", [f"{payment.id}: {answer}"] * (status == DEAD)))

    def _settle(self) -> None:
        """So that some proofs are under each of the ledger's keys."""
        for payment in self._some(1):
            self.larkspur("settle", str(payment.file))
            time.sleep(1)

    def _reanchor(self) -> list[Verdict]:
        newest, anchored = f"{self.directory}.json", Path(f"{self.directory}-anchored")
        self.larkspur.must("epoch", "fetch", f"--committee-out={newest}", "--out=all.lkcp")
        proofs = sorted(it.name for it in self.directory.glob("*.lksp"))
        _, said = self.larkspur("reanchor", *proofs, f"--out={anchored}", f"--committee={newest}")
        verdicts = [("till_reanchored", [str(said)] * (said.get("reanchored") != len(proofs)))]
        for file in self.random.sample(proofs, min(len(proofs), VERIFIED_PROOFS)):
            _, old = self.larkspur("verify", file, "--closing-proofs=all.lkcp")
            _, new = self.larkspur("verify", f"{anchored}/{file}", f"--committee={newest}")
            is_same = "position" in old and old["position"] == new.get("position")
            verdicts.append(("till_reanchored", [f"{old} became {new}"] * (not is_same)))
        return verdicts

    def check(self) -> list[Verdict]:
        self.is_over.set()
        for loop in self.loops:
            loop.result()
        assert self.payments, "the till had no payment confirmed"
        end = time.time() + PROVING_SECONDS
        while (said := self.larkspur("settle", "."))[0] != DONE and time.time() < end:
            time.sleep(1)
        unproved = [it for it in self.payments if not it.file.with_suffix(".lksp").exists()]
        problem = f"{len(unproved)} of {len(self.payments)} have no proof: {said}"
        proved: list[Verdict] = [("till_proved", [])] * (len(self.payments) - len(unproved))
        proved += [] if self.cluster.args.anvil else self._reanchor()
        return [*self.verdicts, *proved, ("till_proved", [problem] * bool(unproved))]
