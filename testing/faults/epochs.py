"""Episodes that change the committee as docs/operate/changes.md says, with a fault at each change.

They need a spare (--spares). A member that leaves becomes the next spare.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from node import Node
from system import http
from upgrade import UpgradeEpisodes

# Submits the signed plan, and returns at a random moment near the close.
Submit = Callable[[], Future[None]]
Fault = Callable[[Submit], None]
# A close takes about this long, from when a member has the plan.
CLOSE_SECONDS = 0.3
PATIENCE_SECONDS = 60


class EpochEpisodes(UpgradeEpisodes):
    epoch = 1
    # It does while the archive is down.
    leaver_may_wait = False
    # Each is played once before any is played again.
    faults_to_come: tuple[Fault, ...] = ()

    def epoch_replace(self) -> None:
        self._replace(*self._some(1))

    def _replace(self, leaver: Node, faults: Sequence[Fault] = ()) -> None:
        c, joiner = self.c, self.c.spares[0]
        seated = [joiner if it is leaver else it for it in c.members]
        self._change(seated, f"--replace={leaver.name}={joiner.entry}", faults=faults)

    def epoch_replace_by_a_newcomer(self) -> None:
        self._renew_spare()
        self.epoch_replace()

    def _renew_spare(self) -> None:
        """Sets it up anew, with new keys and no log."""
        c, spare = self.c, self.c.spares[0]
        c.kill([spare])
        c.play("wipe", [spare], c.set_up_spare, fault="dead")
        c.restart([spare])

    def epoch_raise_limits(self) -> None:
        limits = json.loads(Path(self.c.committee).read_text())["parameters"]
        lifetime_ms = limits["max_lifetime_ms"] + 1000 * self.epoch
        self._change(self.c.members, f"--max-lifetime-ms={lifetime_ms}")

    def epoch_add(self) -> None:
        joiner = self.c.spares[0]
        self._change([*self.c.members, joiner], f"--add={joiner.entry}")

    def epoch_remove(self) -> None:
        [leaver] = self._some(1)
        self._change(self._others([leaver]), f"--remove={leaver.name}")

    def epoch_rotate(self) -> None:
        self._rotate(self._some(1))

    def epoch_rotate_all(self) -> None:
        self._rotate(self.c.members)

    def epoch_move_to_ml_dsa(self) -> None:
        """Once certificates have moved, it only rotates the keys."""
        self.c.scheme = "ml-dsa-65"
        self._rotate(self.c.members, self._faults_but_the_ledgers())
        self._renew_spare()

    def _rotate(self, nodes: list[Node], faults: Sequence[Fault] = ()) -> None:
        scheme = f"--scheme={self.c.scheme}"
        for node in nodes:
            node.entry = node.config.with_name(f"entry-{self.epoch + 1}.json")
            key = self._key_flags(node, self.c.scheme)
            self._run("new-keys", *key, f"--out={node.entry}", on=node)
        entries = (f"--rotate={it.entry}" for it in nodes)
        self._change(self.c.members, scheme, *entries, faults=faults)
        for node in nodes:
            self._run("retire-keys", on=node, seconds=PATIENCE_SECONDS)

    def _key_flags(self, node: Node, scheme: str) -> list[str]:
        """For the command that makes its next key."""
        return [f"--scheme={scheme}"]

    def _run(self, *words: str, on: Node | None = None, seconds: float = 0) -> dict[str, Any]:
        """Runs `larkspur epoch`, as a client or on a member's host. It may fail for that long."""
        command = [
            "env",
            f"LARKSPUR_COMMITTEE={self.c.committee}",
            *self.c.client_settings(),
            self.args.larkspur,
            "--json",
            "epoch",
            *words,
        ]
        command = [*on.inside, *command, f"--config={on.config}"] if on else command
        end = time.time() + seconds
        while (
            done := subprocess.run(command, capture_output=True, text=True)
        ).returncode and time.time() < end:
            time.sleep(0.5)
        assert done.returncode == 0, (
            f"{command} exited with {done.returncode}: {done.stdout}{done.stderr}"
        )
        return dict(json.loads(done.stdout.splitlines()[-1]))

    def _change(self, seated: list[Node], *flags: str, faults: Sequence[Fault] = ()) -> None:
        """With `faults`, only one of those comes near the close."""
        c, plan = self.c, f"{self.c.work}/plan-{self.epoch}"
        self._expect_roles("before the change")
        self._run("plan", f"--out={plan}", *flags)
        sign = ["sign", plan, f"--digest={self._run('show', plan)['digest']}"]
        copies = {node: f"{plan}-{node.name}" for node in [*c.members, *seated]}
        c.each(copies, lambda node: self._run(*sign, f"--out={copies[node]}", on=node))

        def submit() -> Future[None]:
            keys = [json.loads(Path(it.entry).read_text())["certifying_key"] for it in seated]
            c.log_event("ledger", "change", certifying_keys=keys)
            watched = next(it for it in c.members if it.ready)
            closed: Future[None] = c.pool.submit(self._carry_out, *copies.values())
            while not closed.done() and not self._has_had_the_plan(watched):
                time.sleep(0.01)
            time.sleep(delay := self.random.uniform(0, CLOSE_SECONDS))
            self.detail += f", {delay * 1000:.0f} ms after the plan"
            return closed

        fault = self.random.choice(faults) if faults else self._next_fault()
        self.detail += (
            f"epoch {self.epoch + 1} has {[it.id for it in seated]}, {fault.__name__[1:]}"
        )
        fault(submit)
        self.epoch += 1
        c.seat(seated)
        self._expect_roles("after the change")
        # Seated again without its safety state, it would be one fault too many (N14).
        if fault == self._wipe and c.spares and not self.leaver_may_wait:
            self._renew_spare()
        self._depend_on([])

    def _carry_out(self, *copies: str) -> None:
        """`submit` gives up if all, or too many next members, are down. It is then run again."""
        end, was_all_down = time.time() + PATIENCE_SECONDS, False
        while not any(self.c.status(it).get("epoch", 0) > self.epoch for it in self.c.members):
            try:
                self._run("submit", *copies)
                return
            except AssertionError as error:
                was_all_down |= '"error":"unreachable' in str(error)
                was_all_down |= "would lack a quorum" in str(error) and "power_all" in self.detail
                if not was_all_down or time.time() > end:
                    raise
                time.sleep(0.5)

    def _has_had_the_plan(self, member: Node) -> bool:
        status = self.c.status(member)
        return bool(status.get("plan_submitted") or status.get("epoch", 0) > self.epoch)

    def _expect_roles(self, when: str) -> None:
        end = time.time() + PATIENCE_SECONDS
        for node in self.c.hosts:
            # One that has left looks for its log in the archive again, at each start and change.
            looks_again = node.had_seat and self.c.archive and self.c.archive.is_down
            roles = ["standby"] + ["leaving"] * bool(self.leaver_may_wait or looks_again)
            roles = ["ok"] if node in self.c.members else roles
            while (said := http(f"{node.admin}/readyz")[1].partition("\n")[0]) not in roles:
                if time.time() > end:
                    self.failures.append(f"{node.name} says {said} {when}")
                    break
                time.sleep(0.05)

    # The faults. Each returns once the epoch has closed.

    def _faults_but_the_ledgers(self) -> list[Fault]:
        """For a plan that `submit` takes only while the ledger answers."""
        return [self._no_fault, self._kill, self._sleeper, self._wipe, self._old_disk]

    def _next_fault(self) -> Fault:
        faults = [*self._faults_but_the_ledgers(), self._power_all, self._no_ledger]
        fault, *rest = self.faults_to_come or self.random.sample(faults, len(faults))
        self.faults_to_come = tuple(rest)
        return fault

    def _no_fault(self, submit: Submit) -> None:
        submit().result()

    def _kill(self, submit: Submit) -> None:
        nodes, closed = self._some(), submit()
        self.c.kill(nodes)
        closed.result()
        self.c.restart(nodes)

    def _power_all(self, submit: Submit) -> None:
        closed = submit()
        self.c.cut_power(self.c.nodes)
        self._restart_in_any_order(self.c.nodes)
        closed.result()

    def _sleeper(self, submit: Submit) -> None:
        """They are down from before the plan until the old epoch's links have closed (N11)."""
        nodes = [*self._some(), self.c.follower]
        self.c.cut_power(nodes)
        submit().result()
        time.sleep(6)
        self.c.restart(nodes)

    def _no_ledger(self, submit: Submit) -> None:
        self.c.cut_power([self.c.ledger])
        self._kill(submit)
        self._wait()
        self.c.restart([self.c.ledger])

    def _wipe(self, submit: Submit) -> None:
        nodes, closed = self._some(), submit()
        self.c.wipe(nodes)
        closed.result()

    def _old_disk(self, submit: Submit) -> None:
        """After they have taken part in the new epoch, their disks go back to the old one."""
        nodes = self._some()
        self.c.snapshot(nodes)
        submit().result()
        time.sleep(1)
        self.c.roll_back(nodes)
