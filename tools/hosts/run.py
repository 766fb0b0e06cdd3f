#!/usr/bin/env python3
"""Plays one host's part in a series of benchmark runs on many machines.

Start it once on every host, with the same plan and the same folder from `larkspur init`.
The hosts meet at the ledger's host before and after each run, and that one prints the figures.
A member whose power is cut carries on when its command is given again.
docs/performance.md has the commands, and plans/ the plans behind its figures.
"""

import argparse
import base64
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
import urllib.parse
import urllib.request
from pathlib import Path

DEFAULTS = {
    "binary": "larkspur",  # in --binaries
    "rate": 40_000,
    "seconds": 30,
    "round_seconds": 10,
    "lead_seconds": 10,  # from starting the processes to the first transaction
    "load": [],  # more flags for `larkspur load`
    "set": {},  # keys of member.toml, as in {"tuning.block_ms": 10}
    "down": [],  # members that are never started
    # Each is {"at_s", "action", "members"}. "with_leader" waits until one of those members leads.
    # "only_leader" spares all but the leader, from this fault and the later ones.
    # "power_cut" freezes the member at that instant, and asks for its host's power to be cut.
    "faults": [],
}
# In a member's folder: the name and start of a run in which it may lose power.
INTERRUPTED = "interrupted.json"


class Meeting:
    """Every host brings a note and waits for the others. The ledger's host gets all the notes."""

    def __init__(self, address, guests):
        self.address, self.guests = address, guests
        self.server = socket.create_server(("", address[1]), backlog=256) if guests else None

    def meet(self, note=None):
        """Returns the time at which the last host came, and the notes."""
        if self.server:
            files = [self.server.accept()[0].makefile("rw") for _ in range(self.guests)]
            notes, now = [json.loads(file.readline()) for file in files], time.time()
            for file in files:
                print(now, file=file, flush=True)
            return now, notes
        while True:
            try:
                file = socket.create_connection(self.address).makefile("rw")
                break
            except ConnectionError:
                time.sleep(0.2)
        print(json.dumps(note), file=file, flush=True)
        return float(file.readline()), []


def http(url, method="GET"):
    with urllib.request.urlopen(urllib.request.Request(url, method=method), timeout=30) as answer:
        return answer.read().decode()


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def usage(process):
    """A process's CPU seconds so far, and its peak memory in MiB."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    peak = next((int(line.split()[1]) for line in lines if line.startswith("VmHWM")), 0)
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), peak / 1024


class Host:
    """What all three roles have: a fresh folder, a log, and at most one long-lived process."""

    def __init__(self, args, run, folder, is_fresh=True):
        self.args, self.run, self.process = args, run, None
        self.binary, self.dir = str(args.binaries.resolve() / run["binary"]), args.work / folder
        if is_fresh:
            shutil.rmtree(self.dir, ignore_errors=True)
            shutil.copytree(args.net / folder, self.dir)
        for key in self.dir.glob("*.key"):
            key.chmod(0o600)
        self.committee = json.loads((self.dir / "committee.json").read_text())
        self.log = open(args.out / f"{run['name']}.{folder}.log", "a")

    def spawn(self, *words):
        words = [self.binary, *map(str, words)]
        self.process = subprocess.Popen(words, cwd=self.dir, stdout=self.log, stderr=self.log)
        return self.process

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()


class Ledger(Host):
    def __init__(self, args, run):
        super().__init__(args, run, "ledger")

    def play(self, start):
        port = urllib.parse.urlparse(self.committee["ledger"]["url"]).port
        self.spawn(
            *"ledger --committee committee.json --key ledger.key --data data".split(),
            *["--listen", f"0.0.0.0:{port}", "--admin-listen", f"127.0.0.1:{port + 1}"],
            *["--round-seconds", self.run["round_seconds"]],
        )
        for fault in self.run["faults"]:
            if fault["action"].startswith("ledger_"):
                sleep_until(start + fault["at_s"])
                http(f"http://127.0.0.1:{port + 1}/{fault['action'].removeprefix('ledger_')}", "POST")

    def report(self, notes):
        tallies = [note["tally"] for note in notes if "tally" in note]
        for number, tally in enumerate(tallies):
            (self.dir / f"{number}.tally").write_bytes(base64.b64decode(tally))
        path = self.args.out.resolve() / f"{self.run['name']}.json"
        self.spawn("check", "--report", path, "--merge", *self.dir.glob("*.tally")).wait()
        report = json.loads(path.read_text())
        members = report["hosts"] = [note for note in notes if "cpu_s" in note]
        cpu_s = sum(member["cpu_s"] for member in members) / len(members)
        report["cpu_us_per_tx"] = round(cpu_s * 1e6 / max(1, report["confirmed"]), 2)
        report["max_rss_mib"] = round(max(member["rss_mib"] for member in members))
        report["run"], report["ledger_rss_mib"] = self.run, self.peak_mib
        path.write_text(json.dumps(report))
        keys = "p50_ms p99_ms max_gap_ms offered refused unknown settled cpu_us_per_tx max_rss_mib"
        print(self.run["name"], *(f"{key}={report[key]}" for key in keys.split()), end=" ")
        worst = lambda key: max(window[key] or float("inf") for window in report["windows"])
        print(f"worst_window={worst('p50_ms')}/{worst('p99_ms')}", str(report["violations"])[:200], flush=True)

    def stop(self):
        self.peak_mib = round(usage(self.process)[1])
        super().stop()


class Member(Host):
    def __init__(self, args, run, is_fresh=True):
        super().__init__(args, run, f"member-{args.index}", is_fresh)
        config = tomllib.loads((self.dir / "member.toml").read_text())
        flat = {key: value for key, value in config.items() if not isinstance(value, dict)}
        for table in config.keys() - flat.keys():
            flat |= {f"{table}.{key}": value for key, value in config[table].items()}
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in (flat | run["set"]).items()]
        (self.dir / "member.toml").write_text("".join(lines))
        self.api = "http://127.0.0.1:" + config["api_listen"].rsplit(":", 1)[1]
        self.admin = "http://" + config["admin_listen"]
        self.cpu_s, self.rss_mib, self.events = 0, 0, []

    def play(self, start):
        if self.args.index in self.run["down"]:
            return {}
        if any(fault["action"] == "power_cut" for fault in self.run["faults"]):
            (self.dir / INTERRUPTED).write_text(json.dumps([self.run["name"], start]))
            os.sync()
        self.spawn("member", "--config", "member.toml")
        sleep_until(start)
        self.cpu_s, before = -usage(self.process)[0], self.counters()
        for fault in self.run["faults"]:
            if self.args.index in fault.get("members", []):
                sleep_until(start + fault["at_s"])
                if fault.get("only_leader") and self.leader() != self.args.index:
                    break
                if fault.get("with_leader"):
                    self.wait_for_leader_among(fault["members"])
                self.events.append([round(time.time() - start, 3), fault["action"]])
                self.suffer(fault, start)
        return self.finish(start, before)

    def play_on(self, start):
        """After a power cut: the run ends only once the member is back."""
        self.spawn("member", "--config", "member.toml")
        self.events.append([round(time.time() - start, 3), "power is back"])
        self.note_when_ready(start)
        return self.finish(start, {})

    def finish(self, start, before):
        sleep_until(start + self.run["seconds"])
        self.account()
        counters = {name: value - before.get(name, 0) for name, value in self.counters().items()}
        note = {"member": self.args.index, "cpu_s": self.cpu_s, "rss_mib": self.rss_mib}
        return note | {"counters": counters, "events": self.events}

    def leader(self):
        return json.loads(http(f"{self.api}/v1/status"))["leader"]

    def wait_for_leader_among(self, members):
        """All of them see the same view begin, and go a third of the way into its term."""
        for awaited in (False, True):
            while (self.leader() in members) != awaited:
                time.sleep(0.005)
        time.sleep(0.3)

    def suffer(self, fault, start):
        action = fault["action"]
        if action == "kill":
            self.account()
            self.stop()
        elif action == "restart":
            self.spawn("member", "--config", "member.toml")
            threading.Thread(target=self.note_when_ready, args=[start], daemon=True).start()
        elif action in ("pause", "resume"):
            self.process.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGCONT)
        elif action == "power_cut":
            self.process.send_signal(signal.SIGSTOP)
            print(f"{self.run['name']}: cut the power of member {self.args.index}", flush=True)
            signal.pause()
        else:
            verb = {"partition": "add", "heal": "del"}[action]
            others = (m for i, m in enumerate(self.committee["members"]) if i not in fault["members"])
            hosts = (socket.gethostbyname(m["peer_address"].rsplit(":", 1)[0]) for m in others)
            routes = "".join(f"route {verb} blackhole {host}/32\n" for host in hosts)
            subprocess.run(["ip", "-batch", "-"], input=routes, text=True, check=True)

    def note_when_ready(self, start):
        while True:
            try:
                http(f"{self.admin}/readyz")
                return self.events.append([round(time.time() - start, 3), "ready"])
            except OSError:
                time.sleep(0.05)

    def account(self):
        if self.process.poll() is None:
            cpu_s, rss_mib = usage(self.process)
            self.cpu_s, self.rss_mib = self.cpu_s + cpu_s, max(self.rss_mib, rss_mib)
        else:
            self.events.append([None, f"ended with {self.process.returncode}"])

    def counters(self):
        try:
            lines = http(f"{self.admin}/metrics").splitlines()
        except OSError:
            return {}
        pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        lines = Path("/proc/net/snmp").read_text().splitlines()
        tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
        pairs = [*pairs, *((f"tcp_{name}", tcp[name]) for name in ("OutSegs", "RetransSegs"))]
        return {name: float(value) for name, value in pairs}


class Load(Host):
    """Share `index` of `--loads`: region index mod 4, and part index / 4 of it."""

    def __init__(self, args, run):
        super().__init__(args, run, "member-0")

    def play(self, start):
        regions, index, run = min(self.args.loads, 4), self.args.index, self.run
        self.spawn(
            *["load", "--committee", "committee.json", "--history", "history", "--seed", int(start)],
            *["--start-unix-ms", int(start * 1000), "--regions", regions, "--region", index % regions],
            *["--part", f"{index // regions}/{self.args.loads // regions}"],
            *([] if "--trace" in run["load"] else ["--rate", run["rate"], "--seconds", run["seconds"]]),
            *run["load"],
        ).wait()
        self.spawn(*"check --committee committee.json --tally tally history".split()).wait()
        tally = self.dir / "tally"
        return {"tally": base64.b64encode(tally.read_bytes()).decode()} if tally.exists() else {}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path, help="a JSON list of runs: see DEFAULTS")
    parser.add_argument("role", choices=["ledger", "member", "load"])
    parser.add_argument("index", type=int, help="which member, or which share of the load")
    parser.add_argument("--net", type=Path, required=True, help="what `larkspur init` wrote")
    parser.add_argument("--binaries", type=Path, required=True, help="a folder of builds")
    parser.add_argument("--work", type=Path, required=True, help="a folder on the disk to measure")
    parser.add_argument("--out", type=Path, required=True, help="a folder for logs and reports")
    parser.add_argument("--loads", type=int, default=4, help="how many hosts make load")
    args = parser.parse_args()

    committee = json.loads((args.net / "committee.json").read_text())
    ledger = urllib.parse.urlparse(committee["ledger"]["url"])
    guests = len(committee["members"]) + args.loads if args.role == "ledger" else 0
    meeting = Meeting((ledger.hostname, ledger.port + 2), guests)
    runs = [DEFAULTS | run for run in json.loads(args.plan.read_text())]
    interrupted = args.work / f"{args.role}-{args.index}" / INTERRUPTED
    if interrupted.exists():
        name, start = json.loads(interrupted.read_text())
        run, *runs = itertools.dropwhile(lambda run: run["name"] != name, runs)
        host = Member(args, run, is_fresh=False)
        meeting.meet(host.play_on(start))
        host.stop()
        shutil.rmtree(host.dir)
    for run in runs:
        host = {"ledger": Ledger, "member": Member, "load": Load}[args.role](args, run)
        try:
            _, notes = meeting.meet(host.play(meeting.meet()[0] + run["lead_seconds"]))
        finally:
            host.stop()
        if args.role == "ledger":
            host.report(notes)
        shutil.rmtree(host.dir)


if __name__ == "__main__":
    main()
