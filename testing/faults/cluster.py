"""A committee, a follower and a ledger on one machine, and the faults that can be played on them.

Faults are logged as they are played, as the schedule and the event log that testing/audit reads.
It needs root, and changes nothing outside its own namespaces but for one loop device a disk.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archive import Archive
from disk import Disk
from network import CONTINENT, Network, enter_new_namespace
from node import ADMIN_PORT, BASE_PORT, Node
from system import DIES_WITH_US, http, now_ms, sh

TRANSACTION_OVERHEAD_BYTES = 170
MAX_LOG_BYTES_IN_MEMORY = 2 << 30
SETTLEMENT_PORT = BASE_PORT + 2


class Cluster:
    def __init__(self, args, work, memory):
        """Files that are needed only during the run go in `work` and `memory`."""
        self.args, self.out, self.tools, self.work, self.memory = args, args.out, args.tools, work, memory
        self.node_cpus = args.node_cpus or ",".join(map(str, os.sched_getaffinity(0)))
        self.start_ms, self.rows, self.is_over = now_ms(), 0, False
        self.fingerprint = None
        # Of the certifying keys, and of the ledger's.
        is_ml_dsa = "--scheme=ml-dsa-65" in args.init
        self.scheme, self.ledger_scheme = ("ml-dsa-65", "ml-dsa-65") if is_ml_dsa else ("bls", "ed25519")
        self.logging = threading.RLock()
        os.makedirs(f"{self.out}/logs")
        names = ("events", "faults.csv", "metrics", "cpu")
        self.files = {name: open(f"{self.out}/{name}", "w", buffering=1) for name in names}

        def disk(name, images=memory):
            return Disk(f"{images}/{name}.img", f"{work}/{name}")

        def member(m):
            suffixes = ["", "-mirror"] if args.mirrors else [""]
            return Node(self, m, f"member-{m}", [disk(f"member-{m}{it}") for it in suffixes])

        # All that run `larkspur member`, with or without a seat.
        self.hosts = [member(m) for m in range(args.members + args.spares)]
        self.seat(self.hosts[: args.members])
        self.follower = Node(self, len(self.hosts), "follower", [disk("follower")])
        # The ledger's disks are in memory too if they fit, where other programs cannot slow them.
        log_bytes = args.rate * args.seconds * (args.payload_bytes + TRANSACTION_OVERHEAD_BYTES)
        images = memory if log_bytes < MAX_LOG_BYTES_IN_MEMORY else work
        self.ledger = Node(self, len(self.hosts) + 1, "ledger", [disk("ledger", images), disk("ledger-mirror", images)])
        self.archive = Archive(self, disk("archive", images)) if args.archive or args.prune_by_archive else None
        self.archiver = self.ledger if args.watcher_archives else self.follower
        self.nodes = [*self.hosts, self.follower, self.ledger]
        self.attackers = self.members[self.n - (args.attackers or self.f) :] if args.attacks else []
        # This thread stays in the clients' namespace, so the threads that it starts from here on are there too.
        _, self.clients_tun = enter_new_namespace(len(self.nodes))
        self.pool, self.spawner = ThreadPoolExecutor(2 * self.n + 8), ThreadPoolExecutor(1)
        self.network = Network(f"{memory}/switch")

    def seat(self, members):
        """Notes who the members are from now on, in the committee's order."""
        self.members, self.spares = members, [it for it in self.hosts if it not in members]
        for member in members:
            member.had_seat = True
        self.n = len(members)
        self.f = (self.n - 1) // 3
        self.quorum = (self.n + self.f) // 2 + 1

    def start(self):
        self._start_switch()
        if self.archive:
            self.archive.start()
        self._lay_out()
        attackers, spares = [it.id for it in self.attackers], [it.url for it in self.spares]
        self.log_event("ledger", "plan", start_unix_ms=self.start_ms, attackers=attackers, spares=spares)
        threading.Thread(target=self._watch_cpu, daemon=True).start()
        for node in [*self.members, self.follower, self.ledger, *self.spares]:
            if node in self.spares:  # Joining needs a network that runs.
                self.wait_ready([*self.members, self.ledger], 60)
                self.set_up_spare(node)
            node.log("boot")
            node.start()
            threading.Thread(target=node.watch, daemon=True).start()

    def close(self):
        self.is_over = True
        for node in self.nodes:
            node.faults.add("dead")
            node.kill()
            for disk in node.disks:
                if disk.root.is_mount():
                    disk.unmount()
        if self.archive:
            self.archive.disk.unmount()

    def _start_switch(self):
        for sender in self.nodes:
            for receiver in self.nodes:
                a, b = (0 if it is self.ledger else it.index % 4 for it in (sender, receiver))
                self.network.add_round_trip(
                    sender, receiver, CONTINENT[a][b] if self.args.topology == "continent" else 1
                )
        for member in self.hosts:
            self.network.limit_uplink(member, self.args.mbit)
        tuns = [node.tun for node in self.nodes] + [self.clients_tun]
        threads = 1 + self.n // 10 + self.n // 7
        switch = [f"{self.tools}/switch", self.network.path, threads, *tuns]
        self.spawn(["nice", "-n-10", *DIES_WITH_US, *switch], pass_fds=tuns)

    def _lay_out(self):
        args, net = self.args, Path(self.work, "net")
        larkspur = args.released or args.larkspur
        settings = [
            f"admin_listen='0.0.0.0:{ADMIN_PORT}'",
            "min_free_disk_mib=256",
            "warm_memory_mib=32",
            f"retention_seconds={args.retention_seconds}",
            f"tuning.term_ms={args.term_ms}",
            *([f"archives=['{self.archive.path}']"] if args.prune_by_archive else []),
            *args.set,
        ]
        hosts = [f"--hosts={','.join(it.ip for it in self.members)}", f"--ledger-host={self.ledger.ip}"]
        shape = [f"--members={self.n}", f"--base-port={BASE_PORT}", f"--topology={args.topology}"]
        init = ["env", "LARKSPUR_LOG=error", larkspur, "init"]  # It would warn that the mirror shares a disk.
        sh(*init, f"--dir={net}", *hosts, *shape, *(f"--set={it}" for it in settings), *args.init)
        self.choose_ledger(net)
        self.committee = shutil.copy(net / "committee.json", self.out)
        # A binary from before the ledger had a mirror can be run too, as a control.
        has_mirror = (net / "ledger/data-mirror").exists()
        if not has_mirror:
            self.ledger.disks.pop()
        self.each([disk for node in self.nodes for disk in node.disks], Disk.format)
        for node in [*self.members, self.ledger]:
            for disk, directory in zip(node.disks, ["data", "data-mirror"]):
                # A member makes its mirror at its first start.
                if (net / node.name / directory).exists():
                    sh("cp", "-a", net / node.name / directory, disk.data)
                    disk.sync()

        for member, entry in zip(self.members, json.loads(Path(self.committee).read_text())["members"]):
            member.url, member.entry = entry["url"], net / member.name / "entry.json"
            member.entry.write_text(json.dumps(entry))
            member.config = net / member.name / "member.toml"
            data = "\n".join(f'{key} = "{disk.data}"' for key, disk in zip(["data", "mirror"], member.disks))
            member.config.write_text(re.sub(r"(?m)^data = .*", data, member.config.read_text()))
            member.command = [larkspur, "member", "--config", member.config]
        for spare in self.spares:
            spare.url = f"http://{spare.ip}:{BASE_PORT + 200 + spare.index}"

        follower = self.follower
        follower.url = f"http://{follower.ip}:{BASE_PORT}"
        follower.command = self._server(larkspur, "follower", follower)
        follower.command.append(f"--retention-seconds={args.retention_seconds}")
        if self.archive:
            flag = "--archive" if self.archiver is follower else "--read-archive"
            follower.command.append(f"{flag}={self.archive.path}")
        # The released follower serves no settlement.
        self.settlement_url = None if args.released else f"http://{follower.ip}:{SETTLEMENT_PORT}"
        if self.settlement_url:
            follower.command.append(f"--ledger-listen=0.0.0.0:{SETTLEMENT_PORT}")
        self.ledger.url = f"http://{self.ledger.ip}:{BASE_PORT}"
        self.ledger.command = self.ledger_command(larkspur, net)

    def _server(self, larkspur, role, node):
        ports = [f"--listen=0.0.0.0:{BASE_PORT}", f"--admin-listen=0.0.0.0:{ADMIN_PORT}"]
        return [larkspur, role, *ports, f"--committee={self.committee}", f"--data={node.disks[0].data}"]

    def choose_ledger(self, net):
        """`init` has already laid out the stand-in."""

    def client_settings(self):
        """What the command line needs in its environment, beside the committee file."""
        return []

    def ledger_command(self, larkspur, net):
        args, pruning = self.args, []
        if args.prune_by_archive:
            pruning = [f"--archive={self.archive.path}", f"--retention-seconds={args.retention_seconds}"]
            self.log_seen("ledger_retention", ms=1000 * args.retention_seconds)
        return [
            "LARKSPUR_TEST_CONTROLS=true",
            f"LARKSPUR_NOTE_DIR={self.work}",
            *self._server(larkspur, "ledger", self.ledger),
            *(f"--mirror={disk.data}" for disk in self.ledger.disks[1:]),
            f"--key={net}/ledger/ledger.key",
            f"--round-seconds={args.round_seconds}",
            "--min-free-disk-mib=256",
            *pruning,
        ]

    def set_up_spare(self, node):
        """Gives a host that is not running new keys, empty disks, and the first member's settings."""
        directory, first = Path(tempfile.mkdtemp(prefix=node.name, dir=self.work)), Path(self.work, "net/member-0")
        node.config, node.entry = directory / "member.toml", directory / "entry.json"
        node.had_seat = False
        peer_port, api_port = (BASE_PORT + it + node.index for it in (100, 200))
        node.command = [self.args.larkspur, "member", "--config", node.config]
        setup = [self.args.larkspur, "--json", "setup"]
        addresses = [f"--peer-address={node.ip}:{peer_port}", f"--url={node.url}"]
        sh(*setup, "member", f"--dir={directory}", f"--name={node.name}", f"--scheme={self.scheme}", *addresses)
        own = {"peer_listen": f"0.0.0.0:{peer_port}", "api_listen": f"0.0.0.0:{api_port}"}
        settings = (first / "member.toml").read_text()
        for key, value in [*own.items(), *zip(["data", "mirror"], (it.data for it in node.disks))]:
            settings = re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', settings)
        node.config.write_text("joins_later = true\n" + settings)
        # Asked only once, as the first member's keys may be retired later.
        self.fingerprint = self.fingerprint or json.loads(
            subprocess.check_output([*setup, "check", f"--dir={first}", f"--committee={self.committee}"])
        )["fingerprint"]
        self.each(node.disks, Disk.wipe)
        trust = [f"--committee={self.committee}", f"--fingerprint={self.fingerprint}"]
        sh(*setup, "join", "--standby", f"--dir={directory}", *trust)

    def _watch_cpu(self):
        """Notes the percent of each second in which our cores were idle, and in which the hypervisor took them."""
        cores, before = {f"cpu{it}" for it in os.sched_getaffinity(0)}, None
        while not self.is_over:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            ticks = [list(map(int, row[1:9])) for row in rows if row[0] in cores]
            sums = sum(it[3] + it[4] for it in ticks), sum(it[7] for it in ticks), sum(map(sum, ticks))
            if before:
                idle, stolen, total = (now - then for now, then in zip(sums, before))
                self.write("cpu", f"{now_ms()} {100 * idle // max(total, 1)} {100 * stolen // max(total, 1)}")
            before = sums
            time.sleep(1)

    def spawn(self, command, **options):
        """Starts a process from one lasting thread, because it dies with the thread that started it."""
        command = [str(it) for it in command]
        return self.spawner.submit(subprocess.Popen, command, stdin=subprocess.DEVNULL, **options).result()

    def each(self, items, action):
        return list(self.pool.map(action, items))

    # What can be seen of the nodes.

    def status(self, node):
        """A member's or the follower's status, or nothing."""
        code, text = http(f"{node.url}/v1/status", timeout=0.3)
        return json.loads(text) if code == 200 else {}

    def oldest_height(self, node):
        """The first that it keeps, or 0 if it has none or does not answer."""
        if node is self.ledger and not self.args.anvil:
            url, pattern = f"{node.admin}/metrics", r"\nlarkspur_ledger_oldest_height (\d+)"
        else:
            url, pattern = f"{node.url}/v1/status", r'"oldest_height":"?(\d+)'
        found = re.search(pattern, http(url, timeout=5)[1])
        return int(found[1]) if found else 0

    def leader(self):
        """By the word of a member that is ready."""
        statuses = (self.status(it) for it in self.members if it.ready)
        return self.members[next((it["leader"] for it in statuses if it), 0)]

    def having(self, fault):
        return [it for it in self.nodes if fault in it.faults]

    def wait_ready(self, nodes, seconds):
        """Returns the honest ones that are still not ready."""
        end = time.time() + seconds
        while (late := [it for it in nodes if not it.ready and it not in self.attackers]) and time.time() < end:
            time.sleep(0.05)
        return late

    # The schedule and the event log.

    def write(self, file, line):
        with self.logging:
            self.files[file].write(line + "\n")

    def log_event(self, node, event, at_ms=None, **fields):
        self.write("events", json.dumps({"at_ms": at_ms or now_ms(), "node": node, "event": event, **fields}))

    def log_seen(self, what, at_ms=None, **fields):
        """Tells the audit what the player saw for itself."""
        self.log_event("ledger", "seen", at_ms, what=what, **fields)

    def _add_row(self, action, nodes, arg):
        with self.logging:
            targets = " ".join(str(it.id) for it in nodes)
            self.write("faults.csv", f"{now_ms() - self.start_ms},{action},{targets},{arg}")
            self.rows += 1
            return self.rows - 1

    def play(self, action, nodes, effect=lambda node: None, arg="", fault=None, down=False):
        """Adds a row to the schedule, and plays it on all the nodes at once.

        With `fault`, they count as down until it is cleared and they are ready. With `down`, until they are ready.
        """
        rows = {}
        # A row names either members or the ledger.
        for group in ([it for it in nodes if it is not self.ledger], [it for it in nodes if it is self.ledger]):
            if group:
                rows.update(dict.fromkeys(group, self._add_row(action, group, arg)))

        def play_on(node):
            began_ms = now_ms()
            if fault or down:
                node.go_down(action, fault)
            effect(node)
            self.log_event(node.id, "played", began_ms, row=rows[node], took_ms=now_ms() - began_ms)

        self.each(nodes, play_on)

    def begin_external(self, name):
        """Begins a time in which latency is not promised."""
        self._add_row("external", [], name)

    def end_external(self):
        self._add_row("external_end", [], "")

    # Faults of processes.

    def kill(self, nodes, power_loss=False):
        if power_loss:  # All stop in one instant, before any disk is cut.
            self.play("pause", nodes, lambda node: node.signal(signal.SIGSTOP), fault="dead")
        self.play("kill", nodes, lambda node: node.kill(power_loss), "power_loss" if power_loss else "", "dead")

    def cut_power(self, nodes):
        self.kill(nodes, power_loss=True)

    def terminate(self, nodes):
        def terminate(node):
            if process := node.process:
                began_ms = now_ms()
                node.signal(signal.SIGTERM)
                try:
                    status = process.wait(20)
                except subprocess.TimeoutExpired:
                    status = None
                node.log("terminated", status=status, took_ms=now_ms() - began_ms)
            node.kill()

        self.play("terminate", nodes, terminate, fault="dead")

    def restart(self, nodes):
        self.play("restart", nodes, Node.start)

    def pause(self, nodes):
        self.play("pause", nodes, lambda node: node.signal(signal.SIGSTOP), fault="frozen")

    def resume(self, nodes):
        def resume(node):
            node.signal(signal.SIGCONT)
            node.faults.discard("frozen")

        self.play("resume", nodes, resume)

    def end_outages(self):
        self.restart(self.having("dead"))
        self.resume(self.having("frozen"))
        self.heal()

    def skew(self, nodes, ms):
        def skew(node):
            node.set_shim("skew_ms", ms)
            if not ms:
                node.faults.discard("skew")

        self.play("skew_clock", nodes, skew, ms, "skew" if ms else None)

    def stall_ledger(self):
        self.play("ledger_stall", [self.ledger], lambda _: self._tell_ledger("stall"), fault="stalled")

    def resume_ledger(self):
        self.play("ledger_resume", [self.ledger], lambda _: self._tell_ledger("resume"))
        self.ledger.faults.discard("stalled")

    def _tell_ledger(self, order):
        status, text = http(f"{self.ledger.admin}/{order}", post=True, timeout=10)
        assert 200 <= status < 300, f"the ledger did not {order}: {status} {text}"

    def attack(self, attacks):
        """Starts the Byzantine members again, with these attacks."""
        self.kill(self.attackers)
        flags = [f"--attack={attacks}", f"--attackers={','.join(str(it.id) for it in self.attackers)}"]
        for node in self.attackers:
            node.command = [self.args.byzantine, *flags, "--config", node.config]
        self.restart(self.attackers)

    def start_relay(self, member, victims):
        """Puts relay.py at the peer address of a member that is down. Returns its process."""
        targets = [f"{it.ip}:{BASE_PORT + 100 + it.index}" for it in victims]
        relay = Path(__file__).with_name("relay.py")
        return member.spawn(sys.executable, relay, BASE_PORT + 100 + member.index, *targets)

    # Faults of disks.

    def _replace_disks(self, action, nodes, replace, beyond_f=False):
        lacking = [it for it in self.members if it.lacks_safety_state or it in nodes]
        assert beyond_f or len(lacking) <= self.f, "more than f members would lack their safety state"

        def restart_on_other_disk(node):
            with node.lock:
                node.kill()
                node.lacks_safety_state = True
                for disk in node.disks:
                    replace(disk)
                node.start()

        self.play(action, nodes, restart_on_other_disk, fault="dead")

    def wipe(self, nodes):
        """Starts members or the follower again, on empty disks."""
        self._replace_disks("wipe", nodes, Disk.wipe)

    def roll_back(self, nodes, beyond_f=False):
        """Starts members or the follower again, on their last snapshots."""
        self._replace_disks("rollback_disk", nodes, Disk.roll_back, beyond_f)

    def ledger_disks(self, which):
        """`which` is first, second or all. A ledger without a mirror has one disk, which is each of those."""
        disks = self.ledger.disks
        return {"first": disks[:1], "second": disks[-1:], "all": disks}[which]

    def replace_ledger_disks(self, action, which, replace):
        """Kills the ledger, and starts it again once `replace` has been done to those disks."""

        def restart_on_other_disks(node):
            with node.lock:
                node.kill()
                for disk in self.ledger_disks(which):
                    replace(disk)
                node.start()

        self.play(action, [self.ledger], restart_on_other_disks, which, "dead")

    def snapshot(self, nodes):
        def snapshot(node):
            with node.lock:
                node.signal(signal.SIGSTOP)
                time.sleep(0.05)
                for disk in node.disks:
                    disk.take_snapshot()
                if "frozen" not in node.faults:
                    node.signal(signal.SIGCONT)
                for disk in node.disks:
                    disk.sync()

        self.play("snapshot_disk", nodes, snapshot, down=True)

    def fill(self, nodes, leave_mib=0, which="all"):
        """`which` chooses among the ledger's disks."""

        def fill(node):
            with node.lock:
                for disk in self.ledger_disks(which) if node is self.ledger else node.disks:
                    disk.fill(leave_mib << 20)

        self.play("fill_disk", nodes, fill, leave_mib, "full")

    def free(self, nodes):
        def free(node):
            with node.lock:
                for disk in node.disks:
                    disk.free()
                node.faults.discard("full")

        self.play("free_disk", nodes, free)

    def slow_syncs(self, nodes, ms):
        """With a negative time, syncs do nothing and report success."""
        self.play("slow_syncs", nodes, lambda node: node.set_shim("sync_ms", ms), ms)

    def slow_reads(self, nodes, us):
        self.play("slow_reads", nodes, lambda node: node.set_shim("read_us", us), us)

    # Faults of the network. `heal` ends all loss.

    def mute(self, nodes):
        self.play("mute", nodes, lambda node: self.network.lose([node], self.nodes), fault="network")

    def deafen(self, nodes):
        self.play("deaf", nodes, lambda node: self.network.lose(self.members, [node]), fault="network")

    def cut(self, nodes, others=None, percent=100):
        """Loses that much of the nodes' traffic with `others`, or with all."""
        others = others or self.nodes
        arg = f"{percent}% with {' '.join(str(it.id) for it in others)}"
        self.play("cut", nodes, lambda node: self.network.lose_both_ways([node], others, percent), arg, "network")

    def split(self, side):
        others = [it for it in self.members if it not in side]
        without_quorum = [node for group in (side, others) if len(group) < self.quorum for node in group]
        self.play("split", without_quorum, arg=" ".join(str(it.id) for it in side), fault="network")
        self.network.lose_both_ways(side, others)

    def cut_link(self, one, other):
        self.play("cut_link", [one, other])
        self.network.lose_both_ways([one], [other])

    def heal(self):
        self.network.lose_nothing()
        self.play("heal", self.hosts, lambda node: node.faults.discard("network"))
        self.follower.faults.discard("network")

    def lengthen_routes(self, nodes, ms):
        """Adds to their round trips with every other member. No link breaks."""

        def lengthen(node):
            for other in (it for it in self.members if it not in nodes):
                self.network.add_round_trip(node, other, ms)
                self.network.add_round_trip(other, node, ms)

        self.play("lengthen_routes", nodes, lengthen, ms)

    def limit_downlinks(self, nodes, mbit):
        self.play("limit_downlink", nodes, lambda node: self.network.limit_downlink(node, mbit), mbit)
