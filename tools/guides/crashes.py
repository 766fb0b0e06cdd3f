#!/usr/bin/env python3
"""Runs a guide's paying program through kills and power cuts, and checks that it pays once.

Each trial is a new debt, on an empty disk. The program is killed before its Nth write or sync. It
runs again until it prints a position, and the power then fails. A last run must print the same one.
N rises until the program pays before it is killed. The log must have nothing but those payments.

A power cut needs root, loop devices and mkfs.ext4. Without them it is only a kill.
"""

import argparse
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

PAYMENT = re.compile(r"(?:confirmed:?|paid)(?:.* at)? (\d+:\d+)")


def succeeds(*command: str | Path) -> bool:
    found = shutil.which(command[0])
    return bool(found) and subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0


@contextmanager
def mounted(image: Path) -> Iterator[Path]:
    """Its journal is written only for a sync. If it cannot be mounted, gives a plain directory."""
    root = image.with_suffix("")
    root.mkdir()
    is_mounted = succeeds("mount", "-o", "loop,commit=600", image, root)
    try:
        yield root
    finally:
        if is_mounted:
            subprocess.run(["umount", "--lazy", root], check=True)


def pay(command: Sequence[str], disk: Path, variables: dict[str, str]) -> str | None:
    """Kills the program once it prints a position, and returns that. `None` if it died first."""
    env = os.environ | variables
    with subprocess.Popen(
        command, cwd=disk, env=env, stdout=subprocess.PIPE, text=True, process_group=0
    ) as program:
        try:
            for line in program.stdout or ():
                if found := PAYMENT.search(line):
                    return found[1]
            if program.wait() != -signal.SIGKILL:
                sys.exit(f"the program exited with {program.returncode}, and did not pay")
            return None
        finally:
            with suppress(ProcessLookupError):
                os.killpg(program.pid, signal.SIGKILL)


def trial(command: Sequence[str], files: Path, shim: Path, die_at: int) -> tuple[str, bool]:
    """The debt's position, and whether the first run was killed before it had paid."""
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        before, after = scratch / "before.img", scratch / "after.img"
        succeeds("mkfs.ext4", "-q", before, "8M")
        disk = stack.enter_context(mounted(before))
        for file in files.iterdir():
            (disk / file.name).symlink_to(file)
        subprocess.run(["sync", "--file-system" if disk.is_mount() else "--", disk], check=True)
        first = pay(command, disk, {"LD_PRELOAD": str(shim), "DIE_AT": str(die_at)})
        told = first or pay(command, disk, {})
        if disk.is_mount():
            # What is only in the page cache has not reached the image.
            shutil.copy(before, after)
            disk = stack.enter_context(mounted(after))
        else:
            print("this host cannot drop unsynced writes: the power cut is a kill", file=sys.stderr)
        # A deadline may come from a clock in whole seconds, which would hide a second order.
        time.sleep(1)
        again = pay(command, disk, {})
    if told is None or again != told:
        sys.exit(f"after a kill at call {die_at}, one debt is paid at {told} and at {again}")
    return told, first is None


def positions_in_log(larkspur: Path, files: Path) -> list[str]:
    until = f"--until={time.time_ns() // 1_000_000 + 1_000}"
    command = [str(larkspur), "follow", "--json", "--from-height=1", until]
    lines = map(json.loads, subprocess.check_output(command, cwd=files).splitlines())
    return [it["position"] for it in lines if it["type"] == "transaction"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path, help="the binary")
    parser.add_argument("files", type=Path, help="each disk links to these, such as larkspur-dev")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    earlier, positions = positions_in_log(args.larkspur, args.files), []
    with tempfile.TemporaryDirectory() as built:
        source, shim = Path(__file__).with_name("die.c"), Path(built, "die.so")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
        for die_at in itertools.count(1):
            position, was_killed = trial(args.command, args.files, shim, die_at)
            positions.append(position)
            if not was_killed:
                break
    if len(positions) == 1:
        sys.exit("the program paid before it wrote or synced anything")
    if (found := positions_in_log(args.larkspur, args.files)) != earlier + positions:
        sys.exit(f"the debts are paid at {positions}, but the log has {found[len(earlier) :]}")
    print(f"{len(positions)} debts are paid once each")


if __name__ == "__main__":
    main()
