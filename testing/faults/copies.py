"""Episodes that try to lose a payload of a network with fewer copies (docs/operate/copies.md).

Each is played while nothing is kept elsewhere, so that the members have the only copies. They need
--prune-by-archive, and a `bare_parts_from_mbit` below the load.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import json
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager

from disk import damage
from keys import KeyEpisodes
from node import Node
from system import http

# A member is ready only once it has fetched all the batches that it owes.
READY_SECONDS = 90


class CopiesEpisodes(KeyEpisodes):
    def copies_outage(self) -> None:
        """No other fault, for a run with Byzantine members."""
        with self._nothing_kept():
            self._wait(0.5)

    def copies_lose_disks_in_turn(self) -> None:
        """Every honest member gets an empty or an old disk, as soon as those before are ready."""
        with self._nothing_kept():
            self._lose_disks_in_turn()

    def copies_power_members(self) -> None:
        """All lose power, and so forget their claims. Some come back empty, or only later."""
        c = self.c
        with self._nothing_kept():
            for lost in (self._tolerated(), []):
                late = [] if lost else self._tolerated()
                c.cut_power(c.members)
                c.wipe(lost)
                self._restart_in_any_order(self._others(lost + late))
                self._await_members(self._others(late), "after the power cut")
                self._wait(0.5)
                c.restart(late)
                self._await_members(c.members, "once all were back")

    def copies_flap(self) -> None:
        """Members with empty disks lose power again and again, while they owe batches."""
        c = self.c
        with self._nothing_kept():
            c.wipe(nodes := self._tolerated())
            for _ in range(4):
                time.sleep(self.random.uniform(0.3, 2.5))
                c.cut_power(nodes)
                c.restart(nodes)
            self._await_members(nodes, "after they had flapped")
            c.wipe(self._tolerated(self._others(nodes)))
            self._await_members(c.members, "after the next wipe")

    def copies_damage(self) -> None:
        """Members come back with a damaged log file, in turn."""
        c = self.c
        with self._nothing_kept():
            for _ in range(3):
                c.kill(nodes := self._tolerated())
                for node in nodes:
                    logs = [it for it in node.disks[0].files() if it.suffix == ".log"]
                    fullest = max(logs, key=lambda it: len(it.read_bytes().rstrip(b"\0")))
                    self.detail += f"{node.name}: {damage(fullest, self.random)}. "
                c.play("damage_disk", nodes, lambda node: node.disks[0].sync(), down=True)
                c.restart(nodes)
                self._await_members(c.members, "after their damage")

    def copies_replace(self) -> None:
        """The leaver has copies that its successor lacks, and the others then lose theirs."""
        c, [leaver] = self.c, self._tolerated()[:1]
        with self._nothing_kept():
            self.leaver_may_wait = True
            self._replace(leaver, faults=[self._no_fault, self._kill, self._wipe, self._old_disk])
            self._lose_disks_in_turn()
        self.leaver_may_wait = False
        self._expect_roles("once its batches were kept")
        self._renew_spare()
        c.wait_ready(c.spares, READY_SECONDS)

    def copies_switch(self) -> None:
        """From a quorum of copies to the fewest, or back."""
        newest = f"{self.c.work}/committee-{self.epoch}.json"
        self._run("fetch", f"--committee-out={newest}")
        with open(newest) as file:
            copies = "quorum" if "copies" in json.load(file) else self.c.f + 2
        self.detail += f"to {copies} copies, "
        self._change(self.c.members, f"--copies={copies}", faults=self._faults_but_the_ledgers())

    def _tolerated(self, among: list[Node] | None = None) -> list[Node]:
        """As many honest members as make f with the Byzantine ones."""
        honest = [it for it in among or self.c.members if it not in self.c.attackers]
        count = self.c.f - len(self.c.attackers)
        return list(self._some(count, honest)) if count else []

    def _lose_disks_in_turn(self) -> None:
        c, left = self.c, list(self.c.members)
        while nodes := self._tolerated(left) if left else []:
            left = [it for it in left if it not in nodes]
            if self.random.random() < 0.6:
                c.wipe(nodes)
            else:
                c.snapshot(nodes)
                self._wait(0.5)
                c.roll_back(nodes)
            self._await_members(c.members, f"after {[it.id for it in nodes]} lost their disks")

    def _await_members(self, members: list[Node], when: str) -> None:
        """Those that wait for the ledger are told to go on, as their operators would."""
        end = time.time() + READY_SECONDS
        while late := self.c.wait_ready(members, 1):
            said = {it.name: http(f"{it.admin}/readyz")[1].strip() for it in late}
            assert time.time() < end, f"{when}, members say {said}"
            self._go_on_without_ledger(late, time.time() + 0.1)

    def _bare_batches(self) -> int:
        texts = (http(f"{it.admin}/metrics")[1] for it in self._others(self.c.attackers))
        return sum(map(int, re.findall(r"\nlarkspur_bare_batches_total (\d+)", "".join(texts))))

    @contextmanager
    def _nothing_kept(self) -> Iterator[None]:
        """Afterwards f members are down, and the rest must supply all the payloads."""
        c = self.c
        keepers = [c.archiver] if self.args.anvil else [c.ledger, c.follower]
        c.kill(keepers)
        before = self._bare_batches()
        if c.attackers:
            self.attack()
            self.detail += ". "
        else:
            self._wait()
        if self._bare_batches() == before:
            self.failures.append("no member stored a bare part, so nothing was tested")
        yield
        down = self._tolerated()
        c.cut_power(down)
        height = max(c.status(it).get("certified", {}).get("height", 0) for it in c.members)
        c.restart(keepers)
        self._await_archive(height, f"without {[it.id for it in down]}, the log was not archived")
        c.restart(down)
