"""Episodes for a network whose members and ledger prune by the archive (--prune-by-archive)."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import re
import time
from collections.abc import Callable

from archive import CHUNK_BATCHES
from disk import Disk
from epochs import EpochEpisodes
from node import Node
from system import http

RESTORE_SECONDS = 60
PRUNING_SECONDS = 120
# The scrub's pace (X12). A smaller object counts as a MiB.
SCRUB_MIB_A_SECOND = 8


class ArchiveEpisodes(EpochEpisodes):
    def archive_down(self) -> None:
        """Nobody can reach it, for longer than any node would keep a batch without it."""
        with self.c.archive.outage():
            time.sleep(self.args.away_seconds / 2)
            self.power_some()
            time.sleep(self.args.away_seconds / 2)

    def archive_unmounted(self) -> None:
        """A wiped follower may fill the empty directory, but that has no mark (X15)."""
        with self.c.archive.outage(is_unmounted=True):
            time.sleep(self.args.away_seconds / 3)
            self.c.wipe([self.c.follower])
            time.sleep(self.args.away_seconds * 2 / 3)

    def archive_loses_chunks(self) -> None:
        """It loses objects that it has acknowledged, while they are unsettled and so not due."""
        c, archive = self.c, self.c.archive
        c.stall_ledger()
        height = max(c.status(it).get("certified", {}).get("height", 0) for it in c.members)
        height += 4 * CHUNK_BATCHES - height % CHUNK_BATCHES
        if not self._await_archive(height, "the archive fell behind"):
            c.resume_ledger()
            return
        chunks = self.random.sample(range(height // CHUNK_BATCHES)[-3:], 2)
        for folder, chunk in zip(["batches", "headers"], chunks, strict=True):
            archive.lose(folder, chunk)
        self.detail += f"chunks {chunks}"
        c.resume_ledger()
        self._await_archive(height, "the follower did not write them again")

    def archive_loses_newest_chunks(self) -> None:
        """Just after an outage, when those are due, and nodes are verifying them."""
        archive = self.c.archive
        self.archive_down()
        newest = range(archive.height // CHUNK_BATCHES)[-3:]
        time.sleep(self.args.gap_seconds)
        self._lose_verified(newest, self._scrub_seconds())

    def archive_loses_chunks_of_one_member(self) -> None:
        """All others have verified and pruned them, while that member was down."""
        c, [keeper] = self.c, self._some(1)
        end = c.status(keeper)["certified"]["height"] // CHUNK_BATCHES
        c.kill([keeper])
        if self._await_pruned([it for it in c.nodes if it is not keeper], end * CHUNK_BATCHES):
            self._lose_verified(range(end)[-4:-1], RESTORE_SECONDS)
        c.end_outages()

    def archive_loses_pruned_chunks(self) -> None:
        """Every node has pruned them. The scrub must repair them from a second archive."""
        c, follower = self.c, self.c.follower
        if not self._await_pruned(c.nodes, 2 * CHUNK_BATCHES):
            return
        pruned = range((min(map(c.oldest_height, c.nodes)) - 1) // CHUNK_BATCHES)
        c.kill([follower])
        follower.command.append(f"--read-archive={c.archive.back_up()}")
        c.restart([follower])
        self._expect_ready([follower], RESTORE_SECONDS, "with a second archive")
        self._lose_verified(pruned, self._scrub_seconds())
        c.kill([follower])
        follower.command.pop()
        c.restart([follower])

    def _lose_verified(self, among: range, repair_seconds: float) -> None:
        """Two of these chunks are lost. Any node that is down then returns."""
        archive, chunks = self.c.archive, self.random.sample(among, 2)
        began = time.time()
        with archive.loss_of_verified(chunks):
            self.c.restart(self.c.having("dead"))
            self._await(lambda: all(map(archive.has, chunks)), repair_seconds, "they stayed lost")
        self.detail += f"chunks {chunks}, for {time.time() - began:.0f} s"

    def _scrub_seconds(self) -> float:
        """Two passes, as each begins at a random place."""
        objects = self.c.archive.disk.files()
        mib = sum(max(it.stat().st_size / 2**20, 1) for it in objects if it.name.isdigit())
        return float(RESTORE_SECONDS + 2 * mib / SCRUB_MIB_A_SECOND)

    def _await_pruned(self, nodes: list[Node], height: int) -> bool:
        def have_pruned() -> bool:
            return all(self.c.oldest_height(it) > height for it in nodes)

        return self._await(have_pruned, PRUNING_SECONDS, f"not all pruned height {height}")

    def _await_archive(self, height: int, otherwise: str) -> bool:
        return self._await(lambda: self.c.archive.height >= height, RESTORE_SECONDS, otherwise)

    def _await(self, holds: Callable[[], bool], seconds: float, otherwise: str) -> bool:
        end = time.time() + seconds
        while not holds():
            if time.time() > end:
                self.failures.append(otherwise)
                return False
            time.sleep(0.1)
        return True

    def archive_power_all(self) -> None:
        """Its disk loses power together with every node."""
        c = self.c
        c.cut_power(c.nodes)
        c.archive.cut_power()
        self._restart_in_any_order(c.nodes)

    def archive_feeds_a_wiped_member(self) -> None:
        """The ledger is down, and the follower loses its disk too."""
        self.c.wipe([self.c.follower])
        self.long_wipe_without_ledger()

    def ledger_restore_from_nothing(self) -> None:
        self._restore_ledger(from_backup=False)

    def ledger_restore_from_a_backup(self) -> None:
        self.c.snapshot([self.c.ledger])
        self._wait(self.random.choice([0.3, 3]))
        self._restore_ledger(from_backup=True)

    def _restore_ledger(self, from_backup: bool) -> None:
        """Both directories are lost. `ledger restore` then loses power up to twice."""
        c, ledger = self.c, self.c.ledger
        c.cut_power([ledger])
        c.each(ledger.disks, Disk.roll_back if from_backup else Disk.wipe)
        shared = "--(committee|key|data|mirror|archive|retention-seconds)="
        flags = [it for it in ledger.command if re.match(shared, it)]
        command = [self.args.larkspur, "ledger", "restore", *flags]
        for _ in range(interruptions := self.random.randrange(3)):
            process = ledger.spawn(*command)
            time.sleep(self.random.uniform(0, self.random.choice([0.05, 0.5])))
            process.kill()
            c.each(ledger.disks, Disk.cut_power)
            process.wait()
            c.each(ledger.disks, Disk.restore_power)
        self.detail += f"{interruptions} interruptions"
        if status := ledger.spawn(*command).wait():
            self.failures.append(f"`ledger restore` exited with {status}")
        # It says that it is ready while calls still wait for its catch-up.
        ledger.faults.add("restoring")
        c.restart([ledger])
        end = time.time() + RESTORE_SECONDS
        while "larkspur_ledger_catching_up 0" not in http(f"{ledger.admin}/metrics")[1]:
            if time.time() > end:
                self.failures.append("the restored ledger did not catch up")
                break
            time.sleep(0.1)
        ledger.faults.discard("restoring")
