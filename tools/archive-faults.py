#!/usr/bin/env python3
"""Plays faults of an S3 archive under load, and fails if anything is pruned and then lost.

    crates/archive/test-s3.sh tools/archive-faults.py target/release/larkspur

Four members, the ledger and a follower all prune by one archive, as soon as they may. They reach
it through a proxy that plays each fault in turn. After each, the archive itself must have all that
the ledger or the follower has pruned. Then the ledger and a member lose their disks, and come back
from the archive. At the end, every answer that a client got must be in the settled log.
"""

import argparse
import http.client
import http.server
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from typing import ClassVar

ARCHIVE = "s3://archive/log"
FAULTS = ["down", "forgets", "wrong_bytes", "loses", "rots"]
FAULT_SECONDS = 25
TIMEOUT_SECONDS = 120
EXIT_INVALID = 3


def s3(method: str, path: str, body: bytes = b"") -> None:
    """Changes an object behind the proxy's back."""
    user = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    command = f"curl -sSf --noproxy * -X {method} --aws-sigv4 aws:amz:us-east-1:s3 -u {user}"
    command += " -H x-amz-content-sha256:UNSIGNED-PAYLOAD -H content-type:application/octet-stream"
    url = os.environ["AWS_ENDPOINT_URL"] + path
    subprocess.run([*command.split(), "--data-binary", "@-", url], input=body, check=True)


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    fault = ""
    hits: ClassVar[Counter[str]] = Counter()
    # Objects that were written during this fault, and that it has yet to hit.
    fresh: ClassVar[dict[str, int]] = {}
    has_deleted_head = False
    writing_head = threading.Lock()

    def forward(self) -> None:
        sent = self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.fault == "down":
            self.hits["down"] += 1
            self.send_error(503)
            return
        server = http.client.HTTPConnection(os.environ["AWS_ENDPOINT_URL"].removeprefix("http://"))
        # A reader may see good bytes for a moment, before the fault destroys them.
        server.request(self.command, self.path, sent, dict(self.headers))
        answer = server.getresponse()
        body = self.spoil(len(sent), answer.read()) if answer.status < 300 else answer.read()
        server.close()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def spoil(self, sent_bytes: int, body: bytes) -> bytes:
        fault, is_data = self.fault, "/batches/" in self.path
        if fault == "wrong_bytes" and is_data and body:
            self.hits[fault] += 1
            middle = len(body) // 2
            return body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1 :]
        is_hit = fault == "forgets" or (fault in ("loses", "rots") and is_data)
        if self.command == "PUT" and self.path.endswith("/head"):
            Proxy.has_deleted_head = False
        if self.command == "PUT" and is_hit:
            self.fresh[self.path] = sent_bytes
        # A writer asks for the length of a new object, and reads a replaced one back at once.
        is_acknowledged = self.command == "HEAD" or (
            self.command == "PUT" and "if-none-match" not in self.headers
        )
        if is_acknowledged and is_hit and (size := self.fresh.pop(self.path, 0)):
            self.hits[fault] += 1
            Proxy.has_deleted_head |= self.path.endswith("/head")
            s3("PUT", self.path, bytes(size)) if fault == "rots" else s3("DELETE", self.path)
        return body

    do_GET = do_HEAD = forward

    def do_PUT(self) -> None:
        with self.writing_head if self.path.endswith("/head") else nullcontext():
            self.forward()

    def log_message(self, format: str, *args: object) -> None:
        pass


class Network:
    def __init__(self, binary: str, port: int, proxy_port: int) -> None:
        self.binary, self.port = binary, port
        self.proxied = {**os.environ, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy_port}"}
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, arguments: str, code: int = 0) -> str:
        command = [self.binary, "--json", *arguments.split()]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == code, f"{arguments}: {done.stdout} {done.stderr}"
        return done.stdout

    def start(self, name: str, arguments: str) -> None:
        with open(f"{name}.log", "ab") as log:
            command = [self.binary, *arguments.split()]
            self.running[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.proxied)

    def kill(self, name: str) -> None:
        self.running[name].kill()
        self.running.pop(name).wait()

    def get(self, offset: int, path: str) -> str:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.port + offset}{path}") as answer:
            return str(answer.read().decode())

    def of_ledger(self, metric: str) -> int:
        return int(self.get(1, "/metrics").split(f"\nlarkspur_ledger_{metric} ")[1].split()[0])

    def oldest(self) -> list[int]:
        """The first height that the ledger, the follower and each member keep."""
        statuses = [json.loads(self.get(it, "/v1/status")) for it in (2, 200, 201, 202, 203)]
        return [self.of_ledger("oldest_height"), *(int(it["oldest_height"]) for it in statuses)]

    def verify_pruned(self, when: str) -> None:
        oldest = self.oldest()
        print(f"{when}: the ledger, the follower and the members keep from {oldest}", flush=True)
        pruned = max(oldest[0], oldest[1], min(oldest[2:])) - 1
        # No writer can keep a head that the store deletes, and `verify` must report just that.
        with Proxy.writing_head:
            expected = ["head is missing"] * Proxy.has_deleted_head
            code = EXIT_INVALID if expected else 0
            lines = self.run(f"archive verify {ARCHIVE} --to {pruned}", code).splitlines()
        *faults, summary = map(json.loads, lines)
        assert summary["batches"] == pruned and [it["message"] for it in faults] == expected, lines

    def prunes_on(self) -> None:
        settled = self.of_ledger("settled_height")
        until(f"all prune batch {settled}", lambda: min(self.oldest()) > max(settled, 1))


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if holds():
                return
        except OSError:
            pass
        time.sleep(0.5)
    raise TimeoutError(what)


def play(net: Network, rate: int, seconds: int) -> None:
    settings = f'--set archives=["{ARCHIVE}"] --set retention_seconds=1 --set warm_memory_mib=0'
    net.run(f"init --dir net --base-port {net.port} --max-lifetime-ms 10000 {settings}")
    files = "--key net/ledger/ledger.key --data net/ledger/data --mirror net/ledger/data-mirror"
    files += f" --archive {ARCHIVE} --retention-seconds 1"
    ledger = f"ledger {files} --note-dir . --round-seconds 2 --listen 127.0.0.1:{net.port}"
    ledger += f" --admin-listen 127.0.0.1:{net.port + 1}"
    net.start("ledger", ledger)
    for member in range(4):
        net.start(f"member-{member}", f"member --config net/member-{member}/member.toml")
    follower = f"follower --data follower --listen 127.0.0.1:{net.port + 2} --max-connections 99"
    net.start("follower", f"{follower} --archive {ARCHIVE} --retention-seconds 1")
    until("the members are ready", lambda: [net.get(300 + it, "/readyz") for it in range(4)])
    net.start("load", f"load --rate {rate} --seconds {seconds} --ahead-mib 64 --history history")
    net.prunes_on()
    for fault in FAULTS:
        Proxy.fault = fault
        time.sleep(FAULT_SECONDS)
        until("the ledger says that it waits", lambda: net.of_ledger("waits_for_archives"))
        assert Proxy.hits[fault], f"{fault} never happened"
        net.verify_pruned(f"{fault} ({Proxy.hits[fault]} times)")
        Proxy.fault = ""
        net.prunes_on()
        net.verify_pruned("healed")

    for name in ("ledger", "member-3"):
        net.kill(name)
        for directory in ("data", "data-mirror"):
            shutil.rmtree(f"net/{name}/{directory}", ignore_errors=True)
    net.start("member-3", "member --config net/member-3/member.toml")
    print("restored:", net.run(f"ledger restore {files}"), flush=True)
    net.start("ledger", ledger)
    until("both are back", lambda: net.get(1, "/readyz") and net.get(303, "/readyz"))
    net.prunes_on()
    assert net.running["load"].poll() is None, "the load ended before the faults"
    assert net.running["load"].wait() == 0
    report = json.loads(net.run("check history"))
    print({key: report[key] for key in ("offered", "confirmed", "settled", "violations")})
    print(net.run(f"archive verify {ARCHIVE}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--rate", type=int, default=15_000)
    parser.add_argument("--seconds", type=int, default=480)
    parser.add_argument("--base-port", type=int, default=24_000)
    args = parser.parse_args()
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    os.chdir(directory := tempfile.mkdtemp())
    os.environ["LARKSPUR_COMMITTEE"] = "net/committee.json"
    print(f"After a failure, the logs stay in {directory}.", flush=True)
    net = Network(args.binary, args.base_port, proxy.server_port)
    try:
        play(net, args.rate, args.seconds)
    finally:
        for name in list(net.running):
            net.kill(name)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
