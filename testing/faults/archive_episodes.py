"""Episodes for a network whose members and ledger prune by the archive (--prune-by-archive)."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import re
import time

from archive import CHUNK_BATCHES
from disk import Disk
from epochs import EpochEpisodes
from system import http

RESTORE_SECONDS = 60


class ArchiveEpisodes(EpochEpisodes):
    def archive_down(self) -> None:
        """Nobody can reach it, for longer than any node would keep a batch without it."""
        with self.c.archive.outage():
            time.sleep(self.args.away_seconds / 2)
            self.power_some()
            time.sleep(self.args.away_seconds / 2)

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

    def _await_archive(self, height: int, otherwise: str) -> bool:
        end = time.time() + RESTORE_SECONDS
        while self.c.archive.height < height:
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
