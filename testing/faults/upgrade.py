"""Episodes that upgrade a network which the released build has started (--released).

The recorders see it as one more outage. Beside them, a customer pays through the released command
line, and holds the new build to every proof that the released one gave.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import Cluster
from mirrors import DATA, MirrorEpisodes
from system import DIES_WITH_US, http

DEPOSIT_CENTS = 1_000_000
PAYERS = 4
# Exit codes of the command line.
DONE, DEAD = 0, 7


class CommandLine:
    """One build's `larkspur`, in a directory of keys and proofs."""

    def __init__(self, cluster: Cluster, binary: str, directory: Path) -> None:
        self.cluster, self.binary, self.directory = cluster, binary, directory

    def __call__(self, *words: str) -> tuple[int, dict[str, Any]]:
        """Returns the exit code, and the last object that it printed."""
        status, printed = self.run(*words)
        return status, printed[-1] if printed else {}

    def run(self, *words: str) -> tuple[int, list[dict[str, Any]]]:
        settings = [f"LARKSPUR_COMMITTEE={self.cluster.committee}", *self.cluster.client_settings()]
        command = ["env", *settings, "timeout", "60", self.binary, "--json", *words]
        done = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        printed = [it for it in (done.stderr + done.stdout).splitlines() if it.startswith("{")]
        return done.returncode, [json.loads(it) for it in printed]

    def must(self, *words: str, code: int = DONE) -> dict[str, Any]:
        status, answer = self(*words)
        assert status == code, f"{words} exited with {status}: {answer}"
        return answer


class Payments:
    """A copy of the payments application, from beside that `larkspur`."""

    def __init__(self, cluster: Cluster, larkspur: str, name: str, port: int, issuer: str) -> None:
        self.url = f"http://127.0.0.1:{port}/v1"
        flags = [f"--committee={cluster.committee}", f"--data={cluster.work}/{name}"]
        flags += [f"--issuer={issuer}", f"--listen=127.0.0.1:{port}"]
        command = [*DIES_WITH_US, f"{larkspur}-payments", "run", *flags]
        with open(f"{cluster.out}/logs/{name}.log", "ab") as log:
            self.process = cluster.spawn(command, stdout=log, stderr=log)

    def get(self, path: str) -> dict[str, Any]:
        status, text = http(f"{self.url}/{path}", timeout=10)
        return json.loads(text) if status == 200 else {}

    def wait_for(self, path: str) -> dict[str, Any]:
        end = time.time() + 60
        while not (answer := self.get(path)) and time.time() < end:
            time.sleep(0.1)
        return answer

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class UpgradeEpisodes(MirrorEpisodes):
    def long_upgrade(self) -> None:
        self._upgrade(lose_data=False)

    def long_upgrade_without_data(self) -> None:
        """Every member has lost `data`, so only the old mirrors have what was not posted."""
        self._upgrade(lose_data=True)

    def _upgrade(self, lose_data: bool) -> None:
        c, released = self.c, self.args.released
        assert released in c.ledger.command, "this episode needs --released, and is played once"
        directory = Path(c.work, "customer")
        directory.mkdir()
        old, new = (CommandLine(c, it, directory) for it in (released, self.args.larkspur))
        bank, ada = (old.must("sender-key", f"{it}.key")["sender"] for it in ("bank", "ada"))
        payments = Payments(c, released, "payments", 7700, bank)
        proofs = self._get_each_kind_of_proof(old, ada)

        # Each payment's directory, and what `submit` printed if it was confirmed.
        sent: dict[str, dict[str, Any]] = {}
        is_over = threading.Event()

        def pay(payer: int) -> None:
            kind, number = "early" if payer else "final", 0
            flags = ["--key=ada.key", f"--certificate={kind}", "--lifetime=20", "--timeout=2"]
            while not is_over.is_set():
                name, number = f"{kind}-{payer}-{number}", number + 1
                (directory / name).mkdir()
                status, answer = old(
                    "submit", *flags, f"--out={name}/proof", f"pay 1 {bank} {name}"
                )
                sent[name] = answer if status == DONE else {}

        with ThreadPoolExecutor(PAYERS) as pool:
            payers = [pool.submit(pay, it) for it in range(PAYERS)]
            try:
                self._build_backlog(old, proofs)
                executed = payments.wait_for("status")["executed"]["height"]
                old_hash = payments.wait_for(f"state-hashes/{executed}")
                c.kill(c.nodes, power_loss := self.random.random() < 0.5)
                payments.kill()
            finally:
                is_over.set()
        for payer in payers:
            payer.result()
        c.slow_syncs(c.members, 0)

        for node in c.nodes:
            node.command = [self.args.larkspur if it == released else it for it in node.command]
        for member in c.members if lose_data else []:
            member.disks[DATA].wipe()
        c.restart([c.ledger, c.follower])
        payments = Payments(c, self.args.larkspur, "payments", 7700, bank)
        self._restart_in_any_order(c.members)
        self._expect_ready(c.nodes, 90, "after the upgrade")
        c.end_external()
        self._await_both_copies()

        counts = self._check_proofs(new, proofs, sent, payments)
        balance = payments.get(f"accounts/{ada}").get("cents")
        self._expect(balance == str(DEPOSIT_CENTS - counts["paid"]), f"a balance of {balance}")
        fresh = Payments(c, self.args.larkspur, "fresh-payments", 7701, bank)
        newest = payments.wait_for("status")["executed"]["height"]
        for height in (executed, newest):
            hashes = [it.wait_for(f"state-hashes/{height}") for it in (payments, fresh)]
            hashes += [old_hash] * (height == executed)
            self._expect(all(it and it == hashes[0] for it in hashes), f"state hashes {hashes}")
        payments.kill()
        fresh.kill()
        self.detail += f"power loss: {power_loss}, {dict(counts)}"

    def _expect(self, holds: bool, otherwise: str) -> None:
        if not holds:
            self.failures.append(f"after the upgrade: {otherwise}")

    @staticmethod
    def _get_each_kind_of_proof(old: CommandLine, ada: str) -> dict[str, int]:
        """Returns their files, each with the exit code that `verify` must give."""
        old.must("submit", "--sign-only", "--lifetime=1", "--out=dead.lktx", "never sent")
        old.must("submit", "--key=bank.key", "--out=deposit.lkpc", f"deposit {DEPOSIT_CENTS} {ada}")
        old.must("force", "--out=forced.receipt", "forced")
        old.must("status", "--wait", "--out=forced.final", "forced.receipt")
        old.must("status", "--wait", "--out=deposit.settled", "deposit.lkpc")
        old.must("fate", "--wait", "--out=dead.absent", "dead.lktx", code=DEAD)
        valid = ["deposit.lkpc", "deposit.settled", "forced.receipt", "forced.final"]
        return {**dict.fromkeys(valid, DONE), "dead.absent": DEAD}

    def _build_backlog(self, old: CommandLine, proofs: dict[str, int]) -> None:
        """Leaves batches that are settled, only posted, not posted, and still being written."""
        c = self.c
        self._wait()
        c.stall_ledger()
        self._wait()
        old.must("force", "--out=open.receipt", "in the round that is open")
        proofs["open.receipt"] = DONE
        c.kill([c.ledger])
        time.sleep(self.args.away_seconds)
        c.begin_external("slow_disk")
        c.slow_syncs(c.members, self.random.choice([10, 40]))
        time.sleep(self.random.uniform(1, 2))

    def _check_proofs(
        self,
        new: CommandLine,
        proofs: dict[str, int],
        sent: dict[str, dict[str, Any]],
        payments: Payments,
    ) -> Counter[str]:
        counts = Counter(other_proofs=len(proofs))
        for file, code in proofs.items():
            kind = "absence" if code == DEAD else "payment"
            self._expect(
                new("verify", f"--kind={kind}", file)[0] == code, f"{file} does not verify"
            )
            if code == DONE:
                self._expect(new("status", "--wait", file)[0] == DONE, f"{file} is not final")
        for name, confirmed in sent.items():
            # The pre-confirmation, or else the signed transaction.
            [file] = map(str, (new.directory / name).iterdir())
            status, fate = new("fate", "--wait", file)
            if status == DEAD and not confirmed:
                counts["dead"] += 1
                continue
            self._expect(status == DONE, f"{file}: fate exits with {status}, {fate}")
            if status != DONE:
                break
            counts["paid"] += 1
            settled = new("status", "--wait", file)[1]
            result = payments.get(f"results/{settled.get('id')}?wait_ms=5000")
            self._expect(result.get("outcome") == "succeeded", f"{file} has the result {result}")
            answers = [settled, result]
            if confirmed:
                counts["confirmed"] += 1
                before = Path(file).read_bytes()
                shutil.copy(file, new.directory / "final.lkpc")
                answers += [confirmed, new("verify", file)[1], new("upgrade", "final.lkpc")[1]]
                counts["early"] += (new.directory / "final.lkpc").read_bytes() != before
            positions = {it.get("position") for it in answers}
            self._expect(len(positions) == 1 and None not in positions, f"{file}: {answers}")
        self._expect(counts["early"] > 0, "no early confirmation was checked")
        return counts
