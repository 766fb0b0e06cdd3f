"""Episodes in which features meet, on either ledger. They need --prune-by-archive and a spare."""

# The rest of the player has no annotations.
# mypy: allow-untyped-calls

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress

from copies import CopiesEpisodes
from disk import Disk, flip_bit
from node import Node
from system import http

Outage = Callable[[], AbstractContextManager[None]]
# How long an operator waits for a leaver to be released, before it repairs the archive.
LEAVING_SECONDS = 25
# Longer than a node may be stuck in silence.
CATCH_UP_SECONDS = 90
EVENTS = [
    "epoch_replace_by_a_newcomer",
    "epoch_rotate_all",
    "epoch_raise_limits",
    "wipe_all_in_turn",
    "rollback",
    "follower_wipe",
    "damage",
    "rot",
    "power_all",
    "silence",
    "fall_behind",
]
EVENTS_OF_THE_STAND_IN = ["ledger_replace_key", "epoch_move_to_ml_dsa"]


class CombinedEpisodes(CopiesEpisodes):
    # Each is played once before any is played again.
    events_to_come: tuple[str, ...] = ()

    def together(self) -> None:
        """Two changes or faults in a row, often while the archive or the follower is down."""
        if len(self.events_to_come) < 2:
            drawn = EVENTS + EVENTS_OF_THE_STAND_IN * (not self.args.anvil)
            self.events_to_come += tuple(self.random.sample(drawn, len(drawn)))
        events, self.events_to_come = self.events_to_come[:2], self.events_to_come[2:]
        outages: dict[str, Outage] = {
            "nothing": nullcontext,
            "the archive": self.c.archive.outage,
            "the follower": lambda: self._without(self.c.follower),
        }
        down = self.random.choice(sorted(outages))
        self.detail += f"with {down} down"
        # A leaver waits for the archive, and so for its writer (X13).
        writes = down == "the follower" and self.c.archiver is self.c.follower
        self.leaver_may_wait = writes or down == "the archive"
        with outages[down]():
            for event in events:
                self.detail += f"; {event} "
                getattr(self, event)()
                self._expect_ready(self.c.members, 90, f"after {event}")
        self.leaver_may_wait = False
        self._expect_roles(f"once {down} is back")

    def replace_without_the_writer(self) -> None:
        """The leaver must wait while the archive lacks its last batches, and no longer (X13)."""
        c, [leaver] = self.c, self._some(1)
        self._renew_spare()
        self.leaver_may_wait = True
        with self._without(c.archiver):
            self._replace(leaver, faults=[self._no_fault, self._kill])
            if self._is_released(leaver):
                self.failures.append(f"{leaver.name} left, with an archive of {c.archive.height}")
        self.leaver_may_wait = False
        self._expect_roles("once the writer is back")

    @contextmanager
    def _without(self, node: Node) -> Iterator[None]:
        self.c.cut_power([node])
        yield
        self.c.restart([node])

    @staticmethod
    def _is_released(leaver: Node) -> bool:
        end = time.time() + LEAVING_SECONDS
        while http(f"{leaver.admin}/readyz")[1].strip() != "standby":
            if time.time() > end:
                return False
            time.sleep(0.1)
        return True

    def rot(self) -> None:
        """Bits flip under running nodes of every kind: in each index, and in one other file."""
        c = self.c
        nodes = [*self._some(), c.follower, c.ledger]
        for node in nodes:
            files = node.disks[0].files()
            other = self.random.choice(files)
            self.detail += f"{node.name}: {other.name}. "
            for path in {other, *(it for it in files if it.suffix == ".ids")}:
                with suppress(FileNotFoundError):
                    length = len(path.read_bytes().rstrip(b"\0"))
                    flip_bit(path, self.random.randrange(max(length, 1)))
        c.play("damage_disk", nodes, down=True)
        self._wait(2)

    def fall_behind(self) -> None:
        """f members catch up from bare parts (R21), and f others then lose their disks."""
        c, slow = self.c, self._some()
        c.play("narrow_link", slow, fault="network")
        c.limit_downlinks(slow, max(self.args.rate * self.args.payload_bytes * 8 // 3_000_000, 1))
        self._wait(2)
        c.limit_downlinks(slow, 0)
        c.heal()
        if not c.wait_ready(c.members, CATCH_UP_SECONDS):
            c.wipe(self._some(among=self._others(slow)))

    def lose_the_ledgers_host(self) -> None:
        """The node that the committee file names loses all its disks."""
        if self.args.anvil:
            self.c.replace_ledger_disks("wipe", "all", Disk.wipe)
        else:
            self.ledger_restore_from_nothing()

    def lose_the_archivers_disk(self) -> None:
        """No member has the first batch by then, so it must read its own archive."""
        c = self.c
        if not self._await_pruned(c.members, 1):
            return
        if c.archiver is c.follower:
            c.wipe([c.follower])
        else:
            self.lose_the_ledgers_host()
        self._expect_ready([c.archiver], CATCH_UP_SECONDS, "after it lost its disk")

    def replace_all_without_archive(self) -> None:
        self._replace_all(self.c.archive.outage)

    def replace_all_without_follower(self) -> None:
        """The archive can be read, but stands still."""
        self._replace_all(self._follower_cut_off)

    @contextmanager
    def _follower_cut_off(self) -> Iterator[None]:
        """Unlike a kill, this outlasts the restarts that come with a change."""
        self.c.cut([self.c.follower])
        yield
        self.c.heal()

    def _replace_all(self, without: Outage) -> None:
        """Each leaver's disk goes as soon as it is released, and so do both followers' disks."""
        c = self.c
        with ExitStack() as outage:
            outage.enter_context(without())
            time.sleep(self.args.away_seconds)
            # Otherwise the first joiner would have the whole log, from its time in standby.
            self._renew_spare()
            for leaver in list(c.members):
                if leaver is c.members[-1]:
                    self._wipe_followers()
                self.leaver_may_wait = True
                self._replace(leaver)
                self.leaver_may_wait = False
                if not self._is_released(leaver):
                    self.detail += ", and the leaver waits for the archive"
                    self._wipe_followers()
                    outage.close()
                    self._expect_roles("once the archive is back")
                    return
                self._expect_kept(f"{leaver.name} was released")
                self._renew_spare()
                self.detail += "; "

    def _expect_kept(self, when: str) -> None:
        """Some member's log, or the stand-in's, must reach back to the archive's end (X13)."""
        c = self.c
        keepers = c.members if self.args.anvil else [*c.members, c.ledger]
        self._expect_ready(keepers, CATCH_UP_SECONDS, f"after {when}")
        oldest = min(filter(None, map(c.oldest_height, keepers)))
        if oldest > c.archive.height + 1:
            heights = f"{c.archive.height + 1} to {oldest - 1}"
            self.failures.append(f"{when}, and no member or archive has heights {heights}")

    def _wipe_followers(self) -> None:
        self.c.wipe([self.c.follower])
        if self.args.anvil:
            self.lose_the_ledgers_host()
