"""Which check starts when, and on which cores. It does no I/O."""

from dataclasses import dataclass, field
from typing import Literal, get_args

Kind = Literal["build", "compute", "background", "timed", "alone"]


@dataclass(frozen=True)
class Check:
    """One table of checks.toml, whose opening comment describes the fields."""

    name: str
    kind: Kind
    seconds: int
    run: str
    needs: list[str] = field(default_factory=list)
    cores: int = 0
    lends_cores: bool = False
    on_request: bool = False

    def __post_init__(self) -> None:
        if self.kind not in get_args(Kind):
            raise ValueError(f"{self.name} has an unknown kind, {self.kind}")
        if (self.kind == "timed") != (self.cores > 0):
            raise ValueError(f"{self.name} must have `cores` if it is timed, and only then")
        if self.lends_cores and not self.cores:
            raise ValueError(f"{self.name} has no cores to lend")

    @property
    def has_deadlines(self) -> bool:
        return self.kind in ("timed", "alone")


def select(checks: list[Check], names: list[str]) -> list[Check]:
    """The named checks, or by default all, and whatever they need."""
    by_name = {it.name: it for it in checks}
    wanted = list(names) or [it.name for it in checks if not it.on_request]
    for name in wanted:
        if name not in by_name:
            raise ValueError(f"no check is named {name}; there are: {' '.join(by_name)}")
        wanted += [it for it in by_name[name].needs if it not in wanted]
    return [it for it in checks if it.name in wanted]


class Schedule:
    """Gives each timed check cores of its own. The other checks share the rest."""

    def __init__(self, checks: list[Check], cores: set[int]) -> None:
        self.waiting = sorted(checks, key=lambda it: (it.kind != "build", -it.seconds))
        self.running: list[Check] = []
        self.passed: set[str] = set()
        self._all = cores
        self._held: dict[str, set[int]] = {}

    def cores_of(self, check: Check) -> set[int]:
        """For a check without deadlines, this changes whenever a timed check starts or ends."""
        if check.kind == "background":
            lent = (self._held[it.name] for it in self.running if it.lends_cores)
            return self._shared().union(*lent)
        return self._held.get(check.name) or self._shared()

    def start(self) -> list[Check]:
        """Starts every check that can start now, the longest first."""
        started = []
        for check in list(self.waiting):
            if self.passed.issuperset(check.needs) and self._has_room_for(check):
                if check.has_deadlines:
                    self._held[check.name] = set(sorted(self._shared())[-self._width(check) :])
                self.waiting.remove(check)
                self.running.append(check)
                started.append(check)
        return started

    def end(self, check: Check, passed: bool) -> list[Check]:
        """Frees the check's cores. Returns the checks that can never start because it failed."""
        self.running.remove(check)
        self._held.pop(check.name, None)
        if passed:
            self.passed.add(check.name)
            return []
        lost = [check]
        for cause in lost:
            lost += [it for it in self.waiting if cause.name in it.needs]
            self.waiting = [it for it in self.waiting if it not in lost]
        return lost[1:]

    def _shared(self) -> set[int]:
        return self._all.difference(*self._held.values())

    def _width(self, check: Check) -> int:
        return min(check.cores or len(self._all), len(self._all))

    def _has_room_for(self, check: Check) -> bool:
        unfinished = {it.kind for it in self.waiting + self.running}
        if check.kind == "alone":
            return not self.running and unfinished == {"alone"}
        if check.kind == "timed":
            # A quarter of the cores keeps the computing going.
            kept = -(-len(self._all) // 4) if "compute" in unfinished else 0
            kept = max(kept, "background" in unfinished and not check.lends_cores)
            return "build" not in unfinished and self._width(check) + kept <= len(self._shared())
        # Each of these starts a job for every core, so a small machine's memory holds only a few.
        sharing = sum(not it.has_deadlines for it in self.running)
        return sharing < max(len(self._all) // 2, 1)
