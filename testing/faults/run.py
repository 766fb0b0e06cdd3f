#!/usr/bin/env python3
"""One audited run: records clients while nodes fail, and checks the records. Exits with 6 if a promise was broken."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from archive import CHUNK_BATCHES
from cluster import Cluster
from customers import Customers
from episodes import SHUFFLED
from ethereum import EthereumCluster
from stalls import Stalls
from summary import PROMISE_BROKEN, summarise
from system import DIES_WITH_US, http, now_ms, sh
from till import Till
from together import CombinedEpisodes

# No episode begins in the last seconds of the load, so that all nodes can return.
CALM_END_SECONDS = 45


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    flag, path = parser.add_argument, os.path.abspath

    def names(text):
        return text.split(",")

    flag("--out", required=True, type=path, help="where logs and reports go")
    flag("--tools", required=True, type=path, help="holds audit, mutated, switch and shim.so")
    flag("--larkspur", required=True, type=path)
    flag("--byzantine", type=path, help="larkspur-byzantine, which --attacks needs")
    flag("--released", type=path, help="the larkspur that starts the network, for the episodes `long_upgrade...`")
    flag("--anvil", type=path, help="settles on a local Ethereum chain, for the episodes `chain_...`; one recorder")
    flag("--provider", type=path, help="larkspur-provider, which --anvil needs, for the episodes `provider_...`")
    flag("--sdk-python", help="an interpreter that has the Python SDK, to run customers with")
    flag("--till", action="store_true", help="also pays through the command line, and at the end proves every payment")
    flag("--falsify", help="the test of testing/audit/tests/mutated to run on the record, as a check of the check")
    flag("--seed", type=int, default=random.randrange(1 << 30), help="repeats the faults, though not the timing")
    flag("--seconds", type=int, default=600, help="of load")

    flag("--episodes", type=names, help=f"in order, again and again; by default these, shuffled: {', '.join(SHUFFLED)}")
    flag("--fault-seconds", type=float, default=10)
    flag("--away-seconds", type=float, default=45, help="of the faults that must outlast the retention")
    flag("--gap-seconds", type=float, default=3, help="of calm, once all members are ready again")
    flag("--attacks", type=names, help="makes the last f members Byzantine, for the episodes `attack...`; or `all`")
    flag("--attackers", type=int, help="with --attacks: makes only so many Byzantine, for the episodes `copies_...`")
    flag("--ledger-disks", choices=["first", "second", "all"], default="all", help="those that are old or empty")

    flag("--rate", type=int, default=10_000, help="of all recorders together")
    flag("--recorders", type=int, default=2)
    flag("--payload-bytes", type=int, default=16)
    flag("--lifetime-ms", type=int, default=10_000)
    flag("--flood", type=int, default=25_000, help="what a recorder throws at one member about every two minutes")
    flag("--sdk-rate", type=int, default=0, help="of a steady load through the Rust SDK, beside the recorders")
    flag("--overload", type=int, default=150_000, help="the rate of an overload")

    flag("--members", type=int, default=4)
    flag("--spares", type=int, default=0, help="members in standby, for the episodes `epoch_...`")
    flag("--mirrors", action="store_true", help="gives each member a mirror, for the episodes `mirror_...`")
    flag("--archive", action="store_true", help="has the follower write an archive")
    flag("--prune-by-archive", action="store_true", help="and all others prune by it, for the episodes `archive_...`")
    flag("--watcher-archives", action="store_true", help="with --anvil: the watcher writes it, and the follower reads")
    flag("--name-follower", action="store_true", help="with --anvil: the committee file names it, and not the watcher")
    flag("--term-ms", type=int, default=10_000)
    flag("--retention-seconds", type=int, default=2)
    flag("--round-seconds", type=float, default=3)
    flag("--topology", choices=["continent", "loopback"], default="continent")
    flag("--mbit", type=int, default=0, help="each member's bandwidth to other members")
    flag("--node-cpus", help="the cores that nodes may use, as taskset takes them")
    flag("--set", action="append", default=[], help="one more setting for every member")
    flag("--init", action="append", default=[], help="one more flag for `larkspur init`")
    return parser.parse_args()


def say(cluster, text):
    print(f"{(now_ms() - cluster.start_ms) / 1000:6.1f}  {text}", flush=True)


def audit(cluster, command, flags, **options):
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
    program = [*DIES_WITH_US, f"{cluster.tools}/audit", "--committee", cluster.committee]
    return cluster.spawn([*program, *command, *flags], **options)


def start_recorder(cluster, args, number, until):
    flags = {
        "record": f"{cluster.work}/record-{number}",
        "recorder": number,
        "recorders": args.recorders,
        "rate": args.rate // args.recorders,
        "until": until,
        "outlast": f"{cluster.work}/playing",
        "lifetime_ms": args.lifetime_ms,
        "payload_bytes": args.payload_bytes,
        "drain_seconds": 8,
        "flood": args.flood,
        "follower": cluster.follower.url,
    }
    if args.released:  # It would refuse them, so they wait until the episodes are over.
        flags["ordered_from"] = until - CALM_END_SECONDS
    if cluster.settlement_url:
        flags["follower_settlement"] = cluster.settlement_url
    command = ["record", *(f"--spare={it.url}" for it in cluster.spares)]
    if not args.anvil:
        return audit(cluster, command, flags)
    recorder = audit(cluster, [*command, "--print-forced"], flags, stdout=subprocess.PIPE, text=True)
    cluster.force_from(recorder.stdout)
    return recorder


def play_episode(cluster, episodes, name):
    """An episode that cannot finish has failed, and is the last. The record is still checked."""
    try:
        getattr(episodes, name)()
    except Exception:
        episodes.failures.append(traceback.format_exc())
        episodes.ends_run = True
        cluster.end_outages()


def play(cluster, args, episodes, until):
    """Plays episodes until the time is up or a node is stuck, and returns what came of each."""
    played, queue = [], []
    while time.time() < until - CALM_END_SECONDS:
        queue = queue or list(args.episodes or episodes.random.sample(SHUFFLED, len(SHUFFLED)))
        name, began_ms = queue.pop(0), now_ms()
        is_long = name in ("away", "rollback_far", "wipe_all_in_turn")
        if is_long and time.time() > until - CALM_END_SECONDS - args.away_seconds:
            name = "calm"
        if name.startswith("long_upgrade") and played:
            name = "calm"
        cluster.write("faults.csv", f"# {name}")
        episodes.detail, episodes.failures = "", []
        play_episode(cluster, episodes, name)
        ended_ms = now_ms()
        late = cluster.wait_ready([*cluster.members, cluster.ledger], 5 if episodes.ends_run else 90)
        failures = episodes.failures + [f"{it.name} is stuck: {http(f'{it.admin}/readyz')[1].strip()}" for it in late]
        played.append({"name": name, "detail": episodes.detail, "began_ms": began_ms, "failures": failures})
        times = f"{(ended_ms - began_ms) / 1000:.1f} s, and ready {(now_ms() - ended_ms) / 1000:.1f} s later"
        say(cluster, "; ".join(filter(None, [f"{name}: {times}", episodes.detail, *failures])))
        if late or episodes.ends_run:
            break
        time.sleep(args.gap_seconds)
    return played


def idle_batches_a_second(cluster):
    """Nothing, unless every member is ready and honest."""
    if cluster.attackers or cluster.wait_ready(cluster.members, 0):
        return None
    first, seconds = cluster.members[0], 4
    before = cluster.status(first).get("certified")
    time.sleep(seconds)
    after = cluster.status(first).get("certified")
    return (after["height"] - before["height"]) / seconds if before and after else None


def archive_faults(cluster, args):
    """What `archive verify` finds wrong, up to the newest chunk that the archive must have by now."""
    if not cluster.archive:
        return None
    height = (cluster.status(cluster.follower).get("certified") or {}).get("height", 0)
    flags = [f"--committee={cluster.committee}", f"--to={max(height - 2 * CHUNK_BATCHES, 1)}"]
    flags += [f"--ethereum-url={cluster.rpc_url}"] if args.anvil else []
    command = [args.larkspur, "archive", "verify", cluster.archive.path, *flags]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    say(cluster, f"archive: {done.stdout.strip()[-300:]}")
    return done.stdout[-2000:] if done.returncode else None


def check(cluster, args, histories):
    """Checks the recorders' records and the SDK's histories against the ledger, and writes the reports."""
    checks, command = [], ["check"]
    if args.spares:  # The audit verifies them itself.
        proofs = f"{args.out}/epochs.lkcp"
        sh(args.larkspur, "epoch", "fetch", f"--committee={cluster.committee}", f"--out={proofs}")
        command = [f"--closing-proofs={proofs}", "check"]
    for number in range(args.recorders):
        flags = {
            "record": f"{cluster.work}/record-{number}",
            "faults": f"{args.out}/faults.csv",
            "events": f"{args.out}/events",
            "timeout_seconds": int(30 + 3 * args.round_seconds),
        }
        if cluster.archive:
            flags["archive"] = cluster.archive.path
        with open(f"{args.out}/report-{number}.json", "w") as report:
            checks.append(audit(cluster, command, flags, stdout=report))
    time.sleep(min(2 * args.round_seconds + 2, 130))
    statuses = []
    for number, history in enumerate(histories):
        flags = [f"--committee={cluster.committee}", f"--report={args.out}/load-{number}.json"]
        statuses.append(cluster.spawn([args.larkspur, "check", *flags, history], stdout=subprocess.DEVNULL).wait())
    statuses += [it.wait() for it in checks]
    assert set(statuses) <= {0, PROMISE_BROKEN}, f"a check could not do its work: {statuses}"


def falsify(cluster, args):
    """Falsifies the record in many ways, each of which the audit must catch."""
    links = {"record": f"{cluster.work}/record-0", **({"archive": cluster.archive.path} if cluster.archive else {})}
    for name, target in links.items():
        os.symlink(target, f"{args.out}/{name}")
    command = ["env", "RUST_BACKTRACE=0", f"AUDIT_RUN={args.out}", f"{args.tools}/mutated", args.falsify]
    with open(f"{args.out}/falsified", "w") as output:
        subprocess.run(command, stdout=output, stderr=output)
    for name in links:
        os.unlink(f"{args.out}/{name}")


def run(cluster, args):
    cluster.start()
    assert not cluster.wait_ready(cluster.nodes, 60), "the committee did not start"
    say(cluster, f"seed {args.seed}, working in {cluster.work}")
    until = int(time.time()) + args.seconds
    os.mkdir(f"{cluster.work}/playing")
    clients = [start_recorder(cluster, args, number, until) for number in range(args.recorders)]
    customers = args.sdk_python and Customers(cluster)
    till, stalls = args.till and Till(cluster), Stalls(cluster)
    time.sleep(6)
    episodes = CombinedEpisodes(cluster, args, random.Random(args.seed))
    if args.sdk_rate:
        steady = episodes.start_load(f"--rate={args.sdk_rate}", f"--seconds={int(until - time.time()) - 20}")
    played = play(cluster, args, episodes, until)
    os.rmdir(f"{cluster.work}/playing")
    if customers:
        customers.stop_sending()
    if args.sdk_rate:
        steady.wait()
    assert all(client.wait() == 0 for client in clients), "a recorder failed"
    honest = [it for it in cluster.nodes if it not in cluster.attackers]
    late = cluster.wait_ready(cluster.nodes, 90)
    verdicts = [("serves_again", [f"{it.name} says {http(f'{it.admin}/readyz')[1]}"] * (it in late)) for it in honest]
    verdicts += till.check() if till else []
    facts = {
        "verdicts": verdicts + stalls.verdicts,
        "args": vars(args),
        "start_ms": cluster.start_ms,
        "episodes": played,
        "idle_batches_a_second": idle_batches_a_second(cluster),
        "follower": http(f"{cluster.follower.url}/v1/status")[1],
        "archive_faults": archive_faults(cluster, args),
        "max_rss_mib": {it.name: it.max_rss_mib for it in honest},
        "counters": {it.name: it.earlier_counters + it.counters for it in honest},
    }
    with open(f"{args.out}/run.json", "w") as file:
        json.dump(facts, file)
    say(cluster, "checking")
    try:
        check(cluster, args, episodes.histories)
        verdicts = customers.check() if customers else []
    except (AssertionError, subprocess.CalledProcessError):  # As when a part of the log is lost.
        verdicts = [("checks_finish", [traceback.format_exc()])]
    with open(f"{args.out}/verdicts.json", "w") as file:
        json.dump(verdicts, file)
    if args.falsify:
        falsify(cluster, args)


def main():
    args = parse_arguments()
    if not os.environ.get("IN_NAMESPACE"):
        again = ["unshare", "--mount", "--net", sys.executable, "-B", *sys.argv, f"--seed={args.seed}"]
        os.execvpe("unshare", again, {**os.environ, "IN_NAMESPACE": "1"})
    work, memory = tempfile.mkdtemp(prefix="faults-"), tempfile.mkdtemp(prefix="faults-", dir="/dev/shm")
    cluster = None
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        cluster = (EthereumCluster if args.anvil else Cluster)(args, work, memory)
        run(cluster, args)
    finally:
        if cluster:
            cluster.close()
        shutil.rmtree(work)
        shutil.rmtree(memory)
    return PROMISE_BROKEN if summarise(args.out) else 0


if __name__ == "__main__":
    sys.exit(main())
