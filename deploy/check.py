"""Runs compose.yaml's commands as plain processes, under a real Prometheus, and checks that every
metric, query and runbook section that the alerts, the dashboard and the docs name is really there.
"""

import json
import os
import random
import re
import shlex
import socket
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import yaml

DEPLOY = Path(__file__).resolve().parent
DOCS = DEPLOY.parent / "docs/operate"
BINARY = os.environ["LARKSPUR_BIN"]
ALERTS = (DEPLOY / "prometheus/alerts.yml").read_text()
DASHBOARD = (DEPLOY / "grafana/dashboard.json").read_text()
RULES = [rule for group in yaml.safe_load(ALERTS)["groups"] for rule in group["rules"]]
PORTS = [7000, 7001, 7800, 7900, 7990] + [base + m for base in (7100, 7200, 7300) for m in range(4)]
CLOCK_UNIT = DEPLOY / "systemd/larkspur-clock.service"
PROMETHEUS_PORT = 7990


def check_alerts_are_tested_and_explained():
    tested = re.findall(r"alertname: (\w+)", (DEPLOY / "prometheus/alerts.test.yml").read_text())
    headings = re.findall(r"^## (.*)", (DOCS / "runbook.md").read_text(), re.MULTILINE)
    sections = {"runbook.md#" + heading.lower().replace(" ", "-") for heading in headings}
    for rule in RULES:
        name = rule["alert"]
        assert name in tested, f"{name} has no unit test"
        assert name in (DOCS / "monitoring.md").read_text(), f"{name} is not in monitoring.md"
        assert rule["annotations"]["runbook"] in sections, f"{name} has no section in the runbook"


def check_the_units_commands_parse():
    for unit in set((DEPLOY / "systemd").iterdir()) - {CLOCK_UNIT}:
        command = re.search(r"^ExecStart=\S+(.*)", unit.read_text().replace("\\\n", ""), re.M)[1]
        # An unknown flag fails before --help is reached.
        subprocess.run([BINARY, *command.split(), "--help"], check=True, stdout=subprocess.DEVNULL)


def check_the_units_wait_for_the_clock() -> None:
    for unit in set((DEPLOY / "systemd").iterdir()) - {CLOCK_UNIT}:
        for key in ("Wants", "After"):
            assert re.search(rf"^{key}=.*{CLOCK_UNIT.name}", unit.read_text(), re.M), unit
    command = re.search(r"^ExecStart=-(.*)", CLOCK_UNIT.read_text(), re.M)[1]
    with tempfile.TemporaryDirectory() as folder:
        # It says no the first time, and yes from then on.
        fake = Path(folder, "timedatectl")
        fake.write_text("#!/bin/sh\nmkdir no 2>&- || mkdir yes\necho NTPSynchronized=$(ls -d [ny]* | tail -1)\n")
        fake.chmod(0o755)
        env = os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"}
        subprocess.run(command, shell=True, check=True, cwd=folder, env=env)
        assert Path(folder, "yes").exists(), "it did not wait"


def free_shift():
    """What to add to PORTS to make them all free, and in the range that docs/testing.md gives this check."""
    while True:
        shift = random.randrange(8_000, 12_000)
        try:
            for port in PORTS:
                socket.create_server(("127.0.0.1", port + shift)).close()
            return shift
        except OSError:
            continue


class Network:
    """The services of compose.yaml, with loopback for their hosts and other ports."""

    def __init__(self, stack):
        self.stack, self.shift = stack, free_shift()
        self.dir = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (self.dir / "larkspur").symlink_to(BINARY)
        services = yaml.safe_load(self.localised("compose.yaml"))["services"]
        self.env = os.environ | services["client"]["environment"]
        self.env["PATH"] = f"{self.dir}:{self.env['PATH']}"
        self.env["LARKSPUR_NOTE_DIR"] = str(self.dir)

        self.run(*services["init"]["entrypoint"], *services["init"]["command"])
        for service in services.values():
            if "restart" in service:
                self.start("larkspur", *shlex.split(service["command"]))
        for name in ("prometheus.yml", "alerts.yml"):
            (self.dir / name).write_text(self.localised(f"prometheus/{name}"))
        self.prometheus = f"127.0.0.1:{PROMETHEUS_PORT + self.shift}"
        self.start(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=tsdb",
            "--log.level=warn",
            f"--web.listen-address={self.prometheus}",
        )

    def localised(self, name):
        text = (DEPLOY / name).read_text()
        text = re.sub(r"\b7\d\d\d\b", lambda port: str(int(port[0]) + self.shift), text)
        hosts = (
            r"0\.0\.0\.0|10\.213\.0\.6|member-\{m\}|(?<=--ledger-host )ledger"
            r"|(member-\d|ledger|watcher|follower)(?=:\d)"
        )
        return re.sub(hosts, "127.0.0.1", text)

    def run(self, *command):
        subprocess.run(command, cwd=self.dir, env=self.env, check=True, stdout=subprocess.DEVNULL)

    def start(self, *command):
        env = self.env | {"LARKSPUR_LOG": "error"}
        process = self.stack.enter_context(subprocess.Popen(command, cwd=self.dir, env=env))
        self.stack.callback(process.kill)

    def ask(self, path, **parameters):
        url = f"http://{self.prometheus}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        return json.loads(get(url))["data"]

    def values(self, query):
        return [row["value"][1] for row in self.ask("query", query=query)["result"]]


def get(url):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(url, timeout=30) as response:
        return response.read().decode()


def until(what, holds):
    deadline, failure = time.monotonic() + 120, None
    while time.monotonic() < deadline:
        try:
            if holds():
                return
        except OSError as error:
            failure = error
        time.sleep(0.5)
    raise AssertionError(f"this never became true: {what}") from failure


def check_every_named_metric_is_exported(network):
    exported = set(network.ask("label/__name__/values"))
    exported |= {name.removesuffix("_bucket") for name in exported}
    texts = {"alerts.yml": ALERTS, "dashboard.json": DASHBOARD}
    texts |= {name: (DOCS / name).read_text() for name in ("monitoring.md", "runbook.md")}
    for source, text in texts.items():
        # A name before `::` is a crate's, in a filter for logs.
        named = set(re.findall(r"\blarkspur_\w+\b(?!::)", text))
        # Only a watcher on Ethereum has these. The system tests of posting look for them.
        named = {name for name in named if not name.startswith("larkspur_watcher_poster_")}
        # This watcher has no archive. One that has exports what the follower does.
        named = {name.replace("_watcher_archive_", "_follower_archive_") for name in named}
        assert named and named <= exported, f"{source} names {named - exported}"


def check_no_series_is_exported_twice(network):
    for target in network.ask("targets")["activeTargets"]:
        lines = get(target["scrapeUrl"]).splitlines()
        series = [line.rpartition(" ")[0] for line in lines if not line.startswith("#")]
        twice = {name for name in series if series.count(name) > 1}
        assert not twice, f"{target['labels']['job']} exports {twice} twice"


def check_promtool_accepts_every_targets_metrics(network):
    for target in network.ask("targets")["activeTargets"]:
        metrics = get(target["scrapeUrl"])
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


def check_every_panel_has_data(network):
    def has_data(query):
        network.run("larkspur", "submit", "pay 5 to Bo")
        return set(network.values(query)) - {"NaN"}

    for panel in json.loads(DASHBOARD)["panels"]:
        for target in panel["targets"]:
            query = target["expr"].replace("$__rate_interval", "1m")
            until(f"{query} has data", lambda query=query: has_data(query))


def check_no_page_is_due_in_a_healthy_network(network):
    # Left out: those that judge the machine, and those that need a longer history.
    names = ("Down", "NotReady", "NoCertificates", "NoMemberToSpare", "WrongClock", "PeerViolation")
    names += ("LedgerStalled", "PromiseBroken", "WatcherBlind", "CertificateNotServed")
    names += ("ArchiveBehind", "ArchiveFailing", "ArchiveLostObjects")
    queries = {rule["alert"]: rule["expr"] for rule in RULES}
    for name in names:
        query = queries[f"Larkspur{name}"]
        until(f"{name} is quiet", lambda query=query: not network.values(query))


def main():
    check_alerts_are_tested_and_explained()
    check_the_units_wait_for_the_clock()
    check_the_units_commands_parse()
    with ExitStack() as stack:
        network = Network(stack)
        until("all seven are scraped", lambda: network.values("sum(up)") == ["7"])
        until("all four are ready", lambda: network.values("sum(larkspur_ready)") == ["4"])
        check_every_named_metric_is_exported(network)
        check_no_series_is_exported_twice(network)
        check_promtool_accepts_every_targets_metrics(network)
        check_every_panel_has_data(network)
        check_no_page_is_due_in_a_healthy_network(network)
    print("Every metric, panel and alert checked out against a running network.")


if __name__ == "__main__":
    main()
