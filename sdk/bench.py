#!/usr/bin/env python3
"""Measures the TypeScript and Python SDKs against a live committee, and prints one JSON report.

Install both SDKs first, with --install. Each scenario is one process, and payloads have 256 bytes.

  sign       signs, and sends nothing
  single     signs one at a time, submits, and verifies answers, as fast as the client takes them
  bulk       the same with the calls for many at once: `signAll` in TypeScript, `send_all` in Python
  presigned  the same as bulk, with the signing done beforehand
  helper     Python only: the same as bulk, with the signing done by a second process
  paced      bulk in TypeScript and helper in Python, open-loop at --rate; `ms` is from the due time
  http_stream  TypeScript only: one ordered stream over HTTP, with 2,000 transactions waiting
  orders     decodes saved orders and pays them with one wallet, 2,000 calls at a time
  backlog    the same with all calls made at once
  relay      submits what someone else signed, so it checks the sender's signature and does not sign
  verify     verifies the relay's pre-confirmation files offline, with their senders' signatures
  follow     follows the full feed while `larkspur load` plays --feed-rate; `ms` is behind log time
  catch_up   reads the stored log from height 1, as fast as it can

`per_s` counts verified transactions, from the first one sent to the last one answered. `ms` is p50
and p99. `cpu_us` is the CPU time of the whole process for each transaction. `loop_ms` is p99 and
the maximum of Node's event-loop delay. `failed` counts transactions that were not confirmed.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

SDK = Path(__file__).resolve().parent
PROGRAMS = {
    "typescript": ["node", SDK / "typescript/bench.js"],
    "python": [SDK / "python/.venv/bin/python", SDK / "python/bench.py"],
}
# The load signs ahead before it starts, and members raise their intake gradually.
LOAD_LEAD_S, LOAD_RAMP_S = 4, 2


def install():
    steps = [
        ("typescript", "npm ci --ignore-scripts --no-audit --no-fund && npm run build"),
        ("python", "python3 -m venv .venv && .venv/bin/pip install --quiet ."),
    ]
    for folder, command in steps:
        subprocess.run(command, shell=True, cwd=SDK / folder, check=True)


def start(language, scenario, seconds, rate, scratch):
    arguments = [scratch / "dev/committee.json", scenario, seconds, rate, scratch / "proofs"]
    return subprocess.Popen(map(str, PROGRAMS[language] + arguments), stdout=subprocess.PIPE)


def result_of(process):
    return json.loads(process.communicate()[0])


def follow_under_load(options, scratch):
    """Both languages follow at once, so that they see the same log."""
    seconds = LOAD_RAMP_S + options.seconds + 3
    start_ms = int((time.time() + LOAD_LEAD_S) * 1000)
    flags = [f"--rate={options.feed_rate}", f"--seconds={seconds}", f"--start-unix-ms={start_ms}"]
    flags += [f"--committee={scratch}/dev/committee.json", f"--history={scratch}/history"]
    with subprocess.Popen([options.larkspur, "load", "--json", *flags], stdout=subprocess.DEVNULL):
        time.sleep(LOAD_LEAD_S + LOAD_RAMP_S)
        followers = {name: start(name, "follow", options.seconds, 0, scratch) for name in PROGRAMS}
        return {name: result_of(process) for name, process in followers.items()}


def measure(options, scratch):
    report = {language: {} for language in PROGRAMS}
    short = max(options.seconds // 2, 1)
    lengths = {"sign": 1, "single": short, "bulk": options.seconds, "presigned": short}
    lengths |= {"helper": options.seconds, "paced": options.seconds, "relay": short, "verify": 0}
    lengths |= {"orders": short, "backlog": short, "http_stream": 1}
    for language, results in report.items():
        for scenario, seconds in lengths.items():
            if (language, scenario) not in (("typescript", "helper"), ("python", "http_stream")):
                process = start(language, scenario, seconds, options.rate, scratch)
                results[scenario] = result_of(process)
    for language, result in follow_under_load(options, scratch).items():
        report[language]["follow"] = result
        report[language]["catch_up"] = result_of(start(language, "catch_up", 3, 0, scratch))
    return report


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--install", action="store_true", help="install both SDKs, and stop")
    parser.add_argument("--larkspur", default=SDK.parent / "target/release/larkspur")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--feed-rate", type=int, default=40_000)
    options = parser.parse_args()
    if options.install:
        return install()

    report = {name: vars(options)[name] for name in ("members", "seconds", "rate", "feed_rate")}
    report |= {"cores": os.cpu_count(), "load_before": round(os.getloadavg()[0], 1)}
    with tempfile.TemporaryDirectory() as scratch:
        flags = ["--json", "--base-port=0", f"--members={options.members}", f"--dir={scratch}/dev"]
        with subprocess.Popen([options.larkspur, "dev", *flags], stdout=subprocess.PIPE) as dev:
            try:
                dev.stdout.readline()
                report |= measure(options, Path(scratch))
            finally:
                dev.send_signal(signal.SIGINT)
                dev.communicate()
    print(json.dumps(report, separators=(",", ":")))


if __name__ == "__main__":
    main()
