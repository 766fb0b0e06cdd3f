"""Runs users of the SDKs beside the recorders (--sdk-python), and judges what they were told.

Payers in Python, in TypeScript and on the command line pay the same orders, and are killed every
few seconds. A trader uses ordered streams, a reader follows them all at the follower, and a clerk
reconciles them. The settled log is read with `larkspur follow`.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import base64
import json
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from clerk import Clerk, Verdict
from cluster import Cluster
from ethereum import EthereumCluster
from system import DIES_WITH_US, http
from upgrade import DONE, CommandLine

PAYERS = ["payer-0", "payer-1", "typescript"]
RECEIPTS = 20
STALL_SECONDS = 20


class Line(NamedTuple):
    what: str
    payload: str
    position: str


def place(position: str) -> list[int]:
    return [int(it) for it in position.removesuffix(" or earlier").split(":")]


def judge(told: list[Line], settled: list[Line]) -> Iterator[Verdict]:
    """A line `pruned` gives a position that the reader was told it could not have."""
    positions, trades = defaultdict(list), Counter[str]()
    for entry in settled:
        positions[entry.payload].append(entry.position)
        if entry.payload.startswith("order"):
            yield "wallet_once", [f"{entry} again"] * (len(positions[entry.payload]) > 1)
        else:
            _, stream, number = entry.payload.split()
            yield "sdk_stream", [f"{entry} is out of turn"] * (int(number) != trades[stream])
            trades[stream] = int(number) + 1
    for line in told:
        found = positions[line.payload]
        problem = [f"{line} settled at {found}"]
        if line.what == "lapsed":
            yield "wallet_lapsed", problem * bool(found)
        elif line.what == "bound":
            yield "wallet_paid", problem * (not found or place(found[0]) > place(line.position))
        elif line.what not in ("read", "pruned"):
            name = "sdk_stream" if line.what == "traded" else "wallet_paid"
            yield name, problem * (found != [line.position])
    read = [it for it in told if it.what == "read"]
    pruned = {it.position for it in told if it.what == "pruned"}
    due = [it for it in settled if it.position not in pruned]
    yield "senders_feed", [f"{len(read)} of {len(due)} entries"] * (len(read) != len(due))
    for line, entry in zip(read, due, strict=False):
        yield "senders_feed", [f"{line} for {entry}"] * (line[1:] != entry[1:])


def falsify(told: list[Line], settled: list[Line]) -> Iterator[Verdict]:
    """Each check must find more wrong in a copy that is falsified for it."""

    def failures(name: str, told: list[Line], settled: list[Line]) -> int:
        return sum(bool(problems) for it, problems in judge(told, settled) if it == name)

    paid = next(it for it in told if it.what == "paid")
    trade = next(it for it in told if it.what == "read" and it.payload.startswith("trade"))
    for name, false_told, false_settled in [
        ("wallet_once", told, [*settled, paid]),
        ("wallet_paid", [*told, paid._replace(position="0:9999999")], settled),
        ("wallet_lapsed", [*told, paid._replace(what="lapsed")], settled),
        ("sdk_stream", told, settled[::-1]),
        ("senders_feed", [it for it in told if it[1:] != trade[1:]], settled),
    ]:
        is_caught = failures(name, false_told, false_settled) > failures(name, told, settled)
        yield "falsified", [f"not caught by {name}"] * (not is_caught)


class Customers:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.random = cluster, Random(cluster.args.seed)
        self.directory = Path(cluster.work, "customers")
        self.paid = self.directory / "paid"
        self.paid.mkdir(parents=True)
        self.larkspur = CommandLine(cluster, cluster.args.larkspur, self.directory)
        self.verdicts: list[Verdict] = []
        # An offline verifier needs them for a later key of the ledger.
        self.closing = [f"--closing-proofs={cluster.out}/epochs.lkcp"] * bool(cluster.args.spares)
        # Of each settled position.
        self.entries: dict[str, dict[str, Any]] = {}
        self.clerk = Clerk(cluster, self.directory)
        self.processes = {it: self._start(it) for it in [*PAYERS, "trader", "reader"]}
        self.is_over = threading.Event()
        self.crashes = threading.Thread(target=self._crash_payers, daemon=True)
        self.crashes.start()

    def _start(self, name: str) -> Any:
        c = self.cluster
        program = [c.args.sdk_python, Path(__file__).with_name("customer.py"), name.split("-")[0]]
        if name == "typescript":
            program = ["node", Path(__file__).with_name("payer.mjs")]
        command = [*DIES_WITH_US, *program, c.committee, self.paid, c.follower.url]
        command += [c.rpc_url, c.settlement_url] if isinstance(c, EthereumCluster) else []
        with (
            open(f"{c.out}/{name}.told", "ab") as told,
            open(f"{c.out}/logs/{name}.log", "ab") as log,
        ):
            return c.spawn(command, stdout=told, stderr=log)

    def _kill(self, name: str) -> None:
        process = self.processes.pop(name)
        self.verdicts.append(("sdk_no_crash", [f"{name} ended"] * (process.poll() is not None)))
        process.kill()
        process.wait()

    def _crash_payers(self) -> None:
        while not self.is_over.wait(self.random.uniform(1, 10)):
            self._kill(name := self.random.choice(PAYERS))
            self.processes[name] = self._start(name)

    def stop_sending(self) -> None:
        self.is_over.set()
        self.crashes.join()
        self.clerk.stop()
        for name in [*PAYERS, "trader"]:
            self._kill(name)

    def check(self) -> list[Verdict]:
        """All that they sent must have expired, and been absorbed if it was forced."""
        settled = list(self._settled())
        self._kill("reader")
        files = Path(self.cluster.out).glob("*.told")
        told = [Line(**json.loads(it)) for file in files for it in file.read_text().splitlines()]
        told = self._place_pruned(told)
        # So that a report shows how often a wallet got as far as a second attempt.
        self.verdicts += [("wallet_second_attempts", []) for _ in self.paid.glob("*.[1-9].lktx")]
        self.verdicts += self.clerk.check(list(self.entries.values()))
        receipts = self._check_receipts(settled)
        return [*self.verdicts, *judge(told, settled), *falsify(told, settled), *receipts]

    def _place_pruned(self, told: list[Line]) -> list[Line]:
        """Turns skipped heights into positions. Each comes with the follower's oldest then."""
        heights = {int(it.position): int(it.payload) for it in told if it.what == "pruned"}
        for height, oldest in heights.items():
            is_true = self.cluster.args.prune_by_archive and height < oldest
            problem = [f"{height} was called pruned, and the oldest was {oldest}"]
            self.verdicts.append(("senders_feed", problem * (not is_true)))
        skipped = [at for at, entry in self.entries.items() if int(entry["height"]) in heights]
        rest = [it for it in told if it.what != "pruned"]
        return rest + [Line("pruned", "", it) for it in skipped]

    def _settled(self) -> Iterator[Line]:
        """The customers' entries, up to one last transaction of our own."""
        last = self.larkspur.must("submit", "--lifetime=10", "--out=last.lkpc", "the end")["id"]
        follow = [self.larkspur.binary, "--json", "follow", "--settled", "--from-height=1"]
        follow += [f"--committee={self.cluster.committee}"]
        command = [*DIES_WITH_US, "env", *self.cluster.client_settings(), *follow]
        entry: dict[str, Any] = {}

        def end_a_stall() -> None:
            before = None
            while entry is not before:
                before = entry
                time.sleep(STALL_SECONDS)
            feed.kill()

        with self.cluster.spawn(command, stdout=subprocess.PIPE) as feed:
            threading.Thread(target=end_a_stall, daemon=True).start()
            for entry in map(json.loads, feed.stdout):
                if entry.get("id") == last:
                    feed.terminate()
                    return
                payload = base64.b64decode(entry.get("payload_base64", ""))
                if payload.startswith((b"order ", b"trade ")):
                    self.entries[entry["position"]] = entry
                    yield Line("settled", payload.decode(), entry["position"])
        raise AssertionError(f"the settled log stopped at height {entry.get('height')}")

    def _make_receipt(self, transaction: Path, file: Path, settled: list[Line]) -> list[Verdict]:
        """The ledger may say `pruned` of the id only if it has pruned that batch.

        It must then prove the position from its archive.
        """
        c, command = self.cluster, ["receipt", "--overwrite", f"--out={file}", str(transaction)]
        status, answer = self.larkspur(*command, "--wait")
        if status == DONE:
            return []
        assert answer.get("error", "").startswith("pruned"), f"{command}: {status} {answer}"
        signed = transaction.read_bytes()
        position = next(it.position for it in settled if it.payload.encode() in signed)
        is_pruned = int(self.entries[position]["height"]) < c.oldest_height(c.ledger)
        proof = file.with_name("settlement.json")
        ledger_url = json.loads(Path(c.committee).read_text())["ledger"]["url"]
        proof.write_text(http(f"{ledger_url}/v1/positions/{position}", timeout=10)[1])
        self.larkspur.must(*command, f"--proof={proof}", *self.closing)
        return [("receipts_pruned", [f"{position} is not pruned: {answer}"] * (not is_pruned))]

    def _check_receipts(self, settled: list[Line]) -> Iterator[Verdict]:
        """A receipt names the settled position, and verifies only until a field is changed."""
        entries = {(it.payload, it.position) for it in settled}
        file = self.directory / "receipt.json"
        for transaction in self.random.sample(sorted(self.paid.glob("*.lktx")), RECEIPTS):
            yield from self._make_receipt(transaction, file, settled)
            receipt = json.loads(file.read_text())
            is_true = (receipt["payload_text"], receipt["position"]) in entries
            yield "auditors_receipts", [f"{receipt} is false"] * (not is_true)
            for change in [
                {},
                {"position": "0:9999999"},
                {"payload_text": "order 0"},
                {"sender": receipt["network"]},
                {"sequenced_at": "1999" + receipt["sequenced_at"][4:]},
                {"settled_by": "1999" + receipt["settled_by"][4:]},
                {"settled_by_round": str(int(receipt["settled_by_round"]) - 1)},
            ]:
                file.write_text(json.dumps({**receipt, **change}))
                is_valid = self.larkspur("verify", str(file), *self.closing)[0] == DONE
                problem = [f"{receipt} with {change}: valid is {is_valid}"]
                yield "auditors_receipts", problem * (is_valid == bool(change))
