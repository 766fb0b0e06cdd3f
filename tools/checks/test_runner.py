"""Tests of the schedule, in simulated time, and of the runner, with real processes."""

import os
import subprocess
import sys
import tempfile
import tomllib
import unittest
from pathlib import Path

from record import with_times
from schedule import Check, Schedule, select

HERE = Path(__file__).resolve().parent
TABLES = tomllib.loads((HERE / "../../checks.toml").read_text())
CHECKS = select([Check(name, **table) for name, table in TABLES.items()], [])


class Scheduling(unittest.TestCase):
    def test_on_any_machine_every_check_runs_and_each_timed_one_has_its_cores(self) -> None:
        for size in range(1, 65):
            schedule, now, ends = Schedule(CHECKS, set(range(size))), 0, {}
            while schedule.waiting or schedule.running:
                ends |= {it.name: now + it.seconds for it in schedule.start()}
                for check in schedule.running:
                    self.assert_may_run(check, schedule, size)
                first = min(schedule.running, key=lambda it: ends[it.name])
                now = ends[first.name]
                schedule.end(first, passed=True)
            self.assertEqual(schedule.passed, {it.name for it in CHECKS})

    def assert_may_run(self, check: Check, schedule: Schedule, size: int) -> None:
        cores = schedule.cores_of(check)
        self.assertTrue(cores)
        self.assertLessEqual(set(check.needs), schedule.passed)
        if check.has_deadlines:
            self.assertEqual(len(cores), min(check.cores or size, size))
            self.assertLessEqual({it.name for it in CHECKS if it.kind == "build"}, schedule.passed)
            for other in schedule.running:
                may_share = other is check or (check.lends_cores and other.kind == "background")
                self.assertEqual(cores.isdisjoint(schedule.cores_of(other)), not may_share)
        if check.kind == "alone":
            self.assertEqual(schedule.running, [check])

    def test_a_named_check_brings_what_it_needs(self) -> None:
        self.assertEqual([it.name for it in select(CHECKS, ["demo"])], ["release-build", "demo"])
        self.assertRaisesRegex(ValueError, "no check is named dmeo", select, CHECKS, ["dmeo"])

    def test_a_timed_check_must_ask_for_cores(self) -> None:
        self.assertRaisesRegex(ValueError, "must have `cores`", Check, "it", "timed", 1, "true")


class Recording(unittest.TestCase):
    def test_only_the_times_of_checks_that_passed_change(self) -> None:
        settings = (HERE / "../../checks.toml").read_text()
        times = "lint  passed  1  4321  9  shared\naudit-lint  FAILED  1  2  3  shared\n"
        expected = TABLES | {"lint": TABLES["lint"] | {"seconds": 4321}}
        self.assertEqual(tomllib.loads(with_times(settings, times)), expected)
        self.assertRaisesRegex(ValueError, "no table of times", with_times, settings, settings)


class Running(unittest.TestCase):
    def run_checks(self, checks: str) -> tuple[int, list[str]]:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "checks.toml").write_text(checks)
            command = [sys.executable, str(HERE / "run.py")]
            ran = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=120)
        return ran.returncode, (ran.stdout + ran.stderr).splitlines()

    def test_a_failure_fails_the_run_and_is_explained_in_the_last_lines(self) -> None:
        status, lines = self.run_checks("""
            [broken]
            kind = "build"
            seconds = 1
            run = "echo 'panicked at a.rs'; echo 'the reason'; seq 1000; false | true; echo after"
            [next]
            kind = "compute"
            needs = ["broken"]
            seconds = 1
            run = "true"
            [last]
            kind = "alone"
            needs = ["next"]
            seconds = 1
            run = "true"
            [unrelated]
            kind = "timed"
            cores = 1
            seconds = 1
            run = "true"
        """)
        self.assertEqual((status, lines[-1]), (1, "1 passed, 3 failed"))
        self.assertIn("the reason", lines[-30:])
        self.assertNotIn("after", lines)

    def test_a_failed_test_is_reported_once_and_while_its_check_still_runs(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "checks.toml").write_text("""
                [tests]
                kind = "compute"
                seconds = 1
                run = '''
                    echo '  PASS [ 1s] first'; echo '  FAIL [ 1s] second'
                    timeout 60 bash -c 'until [[ -e seen ]]; do sleep 0.01; done'
                    echo '  FAIL [ 1s] second'
                '''
            """)
            command = [sys.executable, str(HERE / "run.py")]
            with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as runner:
                assert runner.stdout
                first = next(it for it in runner.stdout if "tests:" in it)
                self.assertIn("FAIL [ 1s] second", first)
                self.assertIn("running", Path(folder, "target/checks/times.txt").read_text())
                Path(folder, "seen").touch()
                self.assertNotIn("second", runner.stdout.read().replace("seconds", ""))

    def test_a_backtrace_does_not_push_a_long_message_out_of_the_last_lines(self) -> None:
        _, lines = self.run_checks("""
            [broken]
            kind = "compute"
            seconds = 1
            run = '''
                echo 'panicked at a.rs'; seq 10; echo 'the reason'; echo '    stack backtrace:'
                printf '      %s: poll\\n          at b.rs\\n' {1..50}
                false
            '''
        """)
        self.assertIn("the reason", lines[-5:])

    def test_a_background_check_runs_at_idle_priority_on_the_cores_that_it_is_lent(self) -> None:
        cores = len(os.sched_getaffinity(0))
        status, lines = self.run_checks(f"""
            [timed]
            kind = "timed"
            cores = {cores}
            lends_cores = true
            seconds = 2
            run = "timeout 60 bash -c 'until [[ -e seen ]]; do sleep 0.01; done'"
            [background]
            kind = "background"
            seconds = 1
            run = "(($(nproc) == {cores})); [[ $(chrt --pid $$) == *SCHED_IDLE* ]]; touch seen"
        """)
        self.assertEqual((status, lines[-1]), (0, "2 passed, 0 failed"), lines)

    def test_a_check_that_is_killed_fails(self) -> None:
        status, lines = self.run_checks('it = { kind = "alone", seconds = 1, run = "kill -9 $$" }')
        self.assertEqual((status, lines[-1]), (1, "0 passed, 1 failed"))

    def test_a_computing_process_leaves_a_timed_check_its_core_and_then_gets_it_back(self) -> None:
        if len(os.sched_getaffinity(0)) < 4:
            self.skipTest("with so few cores, these checks run one at a time")
        status, lines = self.run_checks("""
            [build]
            kind = "build"
            seconds = 1
            run = "until [[ -s before ]]; do sleep 0.01; done"
            [compute]
            kind = "compute"
            seconds = 1
            run = '''
                (
                    nproc >before
                    until [[ -e began ]]; do sleep 0.01; done
                    nproc >during
                    timeout 60 bash -c 'until (($(nproc) > $(<during))); do sleep 0.01; done'
                ) &
                wait $!
            '''
            [timed]
            kind = "timed"
            cores = 1
            seconds = 1
            run = '''
                touch began
                until [[ -s during ]]; do sleep 0.01; done
                (($(nproc) == 1))
            '''
        """)
        self.assertEqual((status, lines[-1]), (0, "3 passed, 0 failed"), lines)
