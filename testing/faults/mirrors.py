"""Episodes for members that have mirrors (--mirrors).

No node loses more than one of its two disks at a time. The audit is told only of kills and
restarts, so it excuses nothing that is lost.
"""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import re
import shutil
import time
from collections.abc import Callable
from random import Random

from cluster import Cluster
from disk import Disk, damage, flip_bit
from episodes import Episodes
from node import Node
from system import http

# What befalls one disk of a node that is down. It returns a note of each file that it changed.
Fault = Callable[[Disk, Random], list[str]]
DATA, MIRROR = 0, 1
# A missing copy must be noticed within a minute, and these logs are short.
REPAIR_SECONDS = 60
# Within the first record of the ledger's file `rounds`.
FIRST_ROUND_BYTE = 40


def spare(_disk: Disk, _random: Random) -> list[str]:
    return []


def wipe(disk: Disk, _random: Random) -> list[str]:
    disk.wipe()
    return []


def roll_back(disk: Disk, _random: Random) -> list[str]:
    disk.roll_back()
    return []


def damage_one(disk: Disk, random: Random) -> list[str]:
    return [damage(random.choice(disk.files()), random)]


def damage_newest(disk: Disk, random: Random) -> list[str]:
    return [
        damage(path, random) for path in [it for it in disk.files() if it.suffix == ".log"][-3:]
    ]


def damage_many(disk: Disk, random: Random) -> list[str]:
    return [damage(path, random) for path in disk.files() if random.random() < 0.35]


def mix_with_old(disk: Disk, random: Random) -> list[str]:
    """Some files are those of the snapshot."""
    pairs = [
        (disk.snapshot / path.relative_to(disk.data), path)
        for path in disk.files()
        if random.random() < 0.35
    ]
    return [f"{shutil.copyfile(old, path).name} stale" for old, path in pairs if old.exists()]


def lacking(cluster: Cluster, node: Node) -> float:
    """How much the node says that it has in one copy only, or 1 if it does not answer."""
    names = (
        "ledger_missing_copies|ledger_damaged_batches"
        if node is cluster.ledger
        else "unmirrored_batches"
    )
    found = re.findall(rf"^larkspur_(?:{names}) (\S+)", http(f"{node.admin}/metrics")[1], re.M)
    return sum(map(float, found)) if found else 1


class MirrorEpisodes(Episodes):
    def _await_both_copies(self) -> None:
        """As the runbook has an operator do before the next disk goes."""
        end = time.time() + REPAIR_SECONDS
        while late := [it.name for it in [*self.c.members, self.c.ledger] if lacking(self.c, it)]:
            if time.time() > end:
                self.failures.append(f"{', '.join(late)} had one copy for {REPAIR_SECONDS} s")
                return
            time.sleep(0.1)

    def _lose_one_disk_each(self, faults: list[tuple[Fault, int]], most_flaps: int) -> None:
        """All die, often with batches that are not posted, and each returns with one bad disk."""
        c, pick = self.c, self.random
        assert self.args.mirrors, "this episode needs --mirrors"
        nodes = [*c.members, c.ledger]
        self._await_both_copies()
        if fresh := [
            it
            for it in nodes
            if pick.random() < 0.5 or not all(d.snapshot.exists() for d in it.disks)
        ]:
            c.snapshot(fresh)
        c.begin_external("chaos")
        if stop_ledger := pick.choice([None, None, c.kill, c.kill, c.pause]):
            stop_ledger([c.ledger])
        c.kill(self._some() if pick.random() < 0.3 else [])
        c.slow_syncs(c.members, pick.choice([0, 0, 10, 40]))
        time.sleep(pick.choice([0.1, 1, 4, 10]))
        c.kill(c.nodes, pick.random() < 0.7)
        c.slow_syncs(c.members, 0)

        plan = {node: pick.choice(faults) for node in nodes}

        def strike(node: Node) -> list[str]:
            fault, side = plan[node]
            notes = fault(node.disks[side], pick)
            node.disks[side].sync()
            self.detail += f"{node.name}: {fault.__name__} {node.disks[side].root.name}. "
            return [f"{node.name}: {note}" for note in notes]

        notes = {node: strike(node) for node in nodes}
        c.write("faults.csv", "# " + "; ".join(note for some in notes.values() for note in some))
        if damaged := [node for node in nodes if notes[node]]:
            c.play("damage_disk", damaged, down=True)
        if pick.random() < 0.6:
            c.restart([c.ledger])
        self._restart_in_any_order(c.nodes)
        for _ in range(pick.randint(0, most_flaps)):
            time.sleep(pick.uniform(0, 1.5))
            hit = pick.sample(nodes, pick.randint(1, len(nodes)))
            c.kill(hit, pick.random() < 0.7)
            for node in hit:
                if plan[node][0] is wipe and pick.random() < 0.3:
                    strike(node)
            c.restart(hit)
        c.wait_ready(nodes, 60)
        c.end_external()

    def mirror_all_lose_data(self) -> None:
        self._lose_one_disk_each([(wipe, DATA)], 3)

    def mirror_all_lose_mirrors(self) -> None:
        self._lose_one_disk_each([(wipe, MIRROR), (roll_back, MIRROR)], 3)

    def mirror_mixed(self) -> None:
        losses = [(fault, side) for fault in (wipe, roll_back) for side in (DATA, MIRROR)]
        self._lose_one_disk_each([(spare, DATA), *losses], 3)

    def mirror_damage(self) -> None:
        damages = [
            (fault, side)
            for fault in (damage_one, damage_newest, damage_many)
            for side in (DATA, MIRROR)
        ]
        self._lose_one_disk_each([(wipe, DATA), *damages], 2)

    def mirror_stale_files(self) -> None:
        stale = [(mix_with_old, DATA), (mix_with_old, MIRROR)]
        self._lose_one_disk_each([*stale, (damage_many, DATA), (roll_back, DATA)], 2)

    def mirror_deleted_while_running(self) -> None:
        """Each running node loses one disk's files. Once all say they are whole, the other goes."""
        side = self.random.choice([DATA, MIRROR])
        nodes = [*self.c.members, self.c.ledger]
        self._await_both_copies()
        self.c.play("damage_disk", nodes)
        for node in nodes:
            for path in node.disks[side].files():
                path.unlink(missing_ok=True)
        # The ledger's stores count their lost batches only at their next check.
        time.sleep(3)
        self._lose_one_disk_each([(wipe, 1 - side)], 0)

    def mirror_replaced_beside_rot(self) -> None:
        """A disk of the ledger is replaced with no wait for a scrub, and the other has unseen rot.

        The ledger must refuse to start until the old disk is back.
        """
        c, side = self.c, self.random.choice([DATA, MIRROR])
        replaced, staying = c.ledger.disks[side], c.ledger.disks[1 - side]
        c.kill([c.ledger])
        flip_bit(staying.data / "rounds", FIRST_ROUND_BYTE)
        staying.sync()
        replaced.displace()
        replaced.wipe()
        c.ledger.replaced_disk, refusals = replaced, c.ledger.refused_disks
        c.restart([c.ledger])
        c.wait_ready([c.ledger], 60)
        if c.ledger.refused_disks == refusals:
            self.failures.append("the ledger gave up the last copy of a round")
        self._await_both_copies()
