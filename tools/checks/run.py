"""Runs the checks of checks.toml side by side. Their logs and times go to target/checks."""

import argparse
import contextlib
import os
import re
import resource
import signal
import sys
import time
import tomllib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from record import with_times
from schedule import Check, Schedule, select

# Where a test runner or a compiler begins to say what is wrong.
COMPLAINT = re.compile(r"panicked at|^error\b|^E  |^FAILED|^Traceback|^\s*✖ ")
COMPLAINT_LINES, MOST_COMPLAINT_LINES, LAST_LINES, LINE_WIDTH = 5, 25, 15, 400
# Where nextest, pytest, Node or a script of ours says that one test has failed.
FAILED_TEST = re.compile(
    r"^ *(FAIL|TIMEOUT|SIG[A-Z]+|ABORT) \[|^\S+::.* (FAILED|ERROR)\b|^FAILED\b|^\s*(✖|not ok) "
)
POLL_SECONDS = 0.1
BACKTRACE = re.compile(
    r"^ *stack backtrace:\n(?: +(?:\d+: |at ).*\n)*(?: *note: Some details .*\n)?", re.MULTILINE
)


@dataclass
class Run:
    """A check that has started."""

    check: Check
    pid: int
    cores: set[int]
    log: Path
    began: float
    seconds: float = 0
    cpu_seconds: float = 0
    passed: bool | None = None
    read_bytes: int = 0
    failed_tests: set[str] = field(default_factory=set)

    @property
    def result(self) -> str:
        return {None: "running", True: "passed", False: "FAILED"}[self.passed]

    def newly_failed_tests(self) -> list[str]:
        """Of the whole lines that its log has gained. A summary that repeats one is left out."""
        with self.log.open("rb") as log:
            log.seek(self.read_bytes)
            gained = log.read()
        gained = gained[: gained.rfind(b"\n") + 1]
        self.read_bytes += len(gained)
        lines = filter(FAILED_TEST.search, gained.decode(errors="replace").splitlines())
        new = [it for it in dict.fromkeys(map(str.strip, lines)) if it not in self.failed_tests]
        self.failed_tests.update(new)
        return new

    def output(self) -> str:
        """Its log without Rust's backtraces, which would bury the messages."""
        return BACKTRACE.sub("", self.log.read_text(errors="replace"))


def launch(check: Check, cores: set[int], log: Path) -> Run:
    command = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    command += ["chrt", "--idle", "0"] * (check.kind == "background")
    command += ["bash", "-euo", "pipefail", "-c", check.run]
    files = [
        (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
        (os.POSIX_SPAWN_OPEN, 1, str(log), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644),
        (os.POSIX_SPAWN_DUP2, 1, 2),
    ]
    # Python ignores these two, and its children would inherit that.
    signals = [signal.SIGPIPE, signal.SIGXFSZ]
    pid = os.posix_spawnp(command[0], command, os.environ, file_actions=files, setsigdef=signals)
    return Run(check, pid, cores, log, time.monotonic())


def family_of(pid: int) -> list[int]:
    """A process and all its descendants."""
    children = defaultdict(list)
    for process in filter(str.isdigit, os.listdir("/proc")):
        # A process may end at any time.
        with contextlib.suppress(OSError):
            parent = Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1]
            children[int(parent)].append(int(process))
    family = [pid]
    for member in family:
        family += children[member]
    return family


def threads_of(pid: int) -> list[int]:
    try:
        return [int(it) for it in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return []


def move(run: Run, cores: set[int]) -> None:
    """Repeats until none is elsewhere: a thread that starts meanwhile may have the old cores."""
    is_done = False
    while not is_done:
        is_done = True
        for thread in (it for process in family_of(run.pid) for it in threads_of(process)):
            with contextlib.suppress(ProcessLookupError):
                if os.sched_getaffinity(thread) != cores:
                    os.sched_setaffinity(thread, cores)
                    is_done = False


def excerpt(log: str) -> str:
    """The last complaints in a log, and its last lines."""
    lines = log.splitlines()
    body, end = lines[:-LAST_LINES], lines[-LAST_LINES:]
    starts = [at for at, line in enumerate(body) if COMPLAINT.search(line)]
    shown = {at for start in starts for at in range(start, min(start + COMPLAINT_LINES, len(body)))}
    complaints = [body[at] for at in sorted(shown)[-MOST_COMPLAINT_LINES:]]
    return "\n".join(it[:LINE_WIDTH] for it in complaints + ["..."] * bool(body) + end)


def spans(cores: set[int]) -> str:
    """As in "0-3,8"."""
    firsts = sorted(it for it in cores if it - 1 not in cores)
    lasts = sorted(it for it in cores if it + 1 not in cores)
    return ",".join(f"{a}-{b}" if a < b else str(a) for a, b in zip(firsts, lasts, strict=True))


class Runner:
    def __init__(self, checks: list[Check], logs: Path) -> None:
        self.schedule = Schedule(checks, os.sched_getaffinity(0))
        self.logs = logs
        self.began = time.monotonic()
        self.runs: list[Run] = []
        self.running: dict[int, Run] = {}
        self.not_run: list[Check] = []

    def run_all(self) -> None:
        while True:
            self.start()
            if not self.running:
                break
            self.save_times()
            self.wait_for_one()
        self.not_run += self.schedule.waiting

    def wait_for_one(self) -> None:
        """Until a check ends, it reports each test that fails."""
        while True:
            pid, status, usage = os.wait4(-1, os.WNOHANG)
            for run in self.running.values():
                for line in run.newly_failed_tests():
                    self.say(f"{run.check.name}: {line[:LINE_WIDTH]} (see {run.log})")
            if pid:
                return self.end(self.running.pop(pid), status, usage)
            time.sleep(POLL_SECONDS)

    def start(self) -> None:
        starting = self.schedule.start()
        for run in self.running.values():
            if not run.check.has_deadlines:
                move(run, self.schedule.cores_of(run.check))
        is_first_timed = not any(it.check.has_deadlines for it in self.runs)
        if is_first_timed and any(it.has_deadlines for it in starting):
            # The builds leave gigabytes to be written, and a member's sync would queue behind them.
            os.sync()
        for check in starting:
            run = launch(check, self.schedule.cores_of(check), self.logs / f"{check.name}.log")
            self.runs.append(run)
            self.running[run.pid] = run
            self.say(f"{check.name} starts on cores {spans(run.cores)}")

    def end(self, run: Run, status: int, usage: resource.struct_rusage) -> None:
        run.seconds = time.monotonic() - run.began
        run.cpu_seconds = usage.ru_utime + usage.ru_stime
        run.passed = status == 0
        self.not_run += self.schedule.end(run.check, run.passed)
        if not run.passed:
            print(run.output())
        self.say(f"{run.check.name} {run.result} in {run.seconds:.0f} s")

    def stop(self) -> None:
        for pid in self.running:
            for process in family_of(pid):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process, signal.SIGTERM)

    def say(self, text: str) -> None:
        print(f"[{time.monotonic() - self.began:4.0f} s] {text}", flush=True)

    def times(self) -> str:
        rows = [f"{'check':<24}{'result':<9}{'start':>6}{'seconds':>9}{'CPU seconds':>13}  cores"]
        for run in self.runs:
            rows.append(
                f"{run.check.name:<24}{run.result:<9}"
                f"{run.began - self.began:6.0f}{run.seconds:9.0f}{run.cpu_seconds:13.0f}  "
                + (spans(run.cores) if run.check.has_deadlines else "shared")
            )
        rows += [f"{it.name:<24}NOT RUN, as it needs {' '.join(it.needs)}" for it in self.not_run]
        rows.append(f"{time.monotonic() - self.began:.0f} s in all. The logs are in {self.logs}.")
        return "\n".join(rows)

    def save_times(self) -> None:
        (self.logs / "times.txt").write_text(self.times() + "\n")

    def report(self) -> bool:
        """Prints the times, then why each check failed, then the counts. True if all passed."""
        self.save_times()
        print(f"\n{self.times()}")
        failed = [it for it in self.runs if not it.passed]
        for run in failed:
            print(f"\n=== {run.check.name} FAILED\n{excerpt(run.output())}")
        failures = len(failed) + len(self.not_run)
        print(f"\n{len(self.runs) - len(failed)} passed, {failures} failed")
        return failures == 0


def main() -> None:
    parser = argparse.ArgumentParser(prog="./test.sh", description=__doc__)
    parser.add_argument("check", nargs="*", help="run only these, and what they need")
    parser.add_argument(
        "--record-times",
        type=Path,
        metavar="TIMES",
        help="run nothing, but copy the times of a whole run into checks.toml, from its times.txt",
    )
    args, settings, logs = parser.parse_args(), Path("checks.toml"), Path("target/checks")
    try:
        if args.record_times:
            settings.write_text(with_times(settings.read_text(), args.record_times.read_text()))
            return
        tables = tomllib.loads(settings.read_text())
        checks = select([Check(name, **table) for name, table in tables.items()], args.check)
    except (OSError, TypeError, ValueError) as error:
        parser.error(f"checks.toml: {error}")
    logs.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runner = Runner(checks, logs)
    try:
        runner.run_all()
    except KeyboardInterrupt:
        sys.exit(f"Interrupted. The logs are in {logs}.")
    finally:
        runner.stop()
    sys.exit(not runner.report())


if __name__ == "__main__":
    main()
