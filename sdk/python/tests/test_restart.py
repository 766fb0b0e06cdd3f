"""Holders in Python and TypeScript, while a committee that has lost its disks is restarted."""

import asyncio
import json
import os
import shutil
import signal
import tomllib
from asyncio.subprocess import PIPE
from contextlib import AsyncExitStack

import pytest
from conftest import NETWORK, ROOT, run_dev

from larkspur import Client, Confirmed, SafetyViolation, SenderKey

KEY = SenderKey.generate()
TIMEOUT_S = 120
WINDOW_S = 10
# A pre-confirmation then takes two pieces or more.
FLAGS = "--round-seconds=0.5", f"--max-lifetime-ms={WINDOW_S}000", "--max-payload-bytes=500"

# It waits for the first file, presents the second by hand, and leaves the third.
TYPESCRIPT = """
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Committee, Ledger, SafetyViolation, verifyPreconfirmation } from "@larkspur/sdk";

const [, file, ...files] = process.argv;
const committee = Committee.parse(readFileSync(file));
const read = (path) => verifyPreconfirmation(committee, readFileSync(path));
const [waited, presented, left] = files.map(read);
const ledger = new Ledger(committee);
const waiting = ledger.waitHonoured(waited);
while (!(await ledger.restartWindows()).some((it) => it.isOpen)) {
  await new Promise((resolve) => setTimeout(resolve, 200));
}
await ledger.present([presented]);
assert.ok((await waiting).position.equals(waited.position));
await ledger.waitHonoured(presented);
for (const client of [ledger, new Ledger(committee)]) {
  const proofs = await client.settle([waited, presented]);
  assert.ok([waited, presented].every((it, nth) => it.position.equals(proofs[nth].position)));
  await assert.rejects(client.waitHonoured(left), SafetyViolation);
  const upgraded = await client.upgrade(presented);
  assert.ok(verifyPreconfirmation(committee, upgraded.bytes).position.equals(presented.position));
  const [anchored, none] = await client.reanchor([presented.bytes, left.bytes]);
  assert.ok(anchored.position.equals(presented.position) && !none);
}
"""


class Operators:
    """They follow docs/operate/restart.md."""

    def __init__(self, dev):
        self.dev, self.dir = dev, dev.dir / "larkspur-dev"

    def start(self, *arguments, **options):
        command = os.environ["LARKSPUR_BIN"], "--json", *arguments
        env = os.environ | {"LARKSPUR_COMMITTEE": "committee.json"}
        return asyncio.create_subprocess_exec(*command, cwd=self.dir, env=env, **options)

    async def run(self, text):
        process = await self.start(*text.split(), stdout=PIPE)
        output, _ = await process.communicate()
        assert process.returncode == 0, text
        return json.loads(output.splitlines()[-1])

    def every(self, pattern):
        return " ".join(pattern.format(number) for number in range(4))

    async def announce(self):
        committee = self.dev.committee
        entries = json.loads((self.dir / "committee.json").read_text())["members"]
        for n, entry in enumerate(entries):
            old = tomllib.loads((self.dir / f"member-{n}/member.toml").read_text())
            where = f"--peer-address {entry['peer_address']} --url {entry['url']}"
            await self.run(f"setup member --dir new-{n} --name {entry['name']} {where}")
            ports = " ".join(
                f"--{it}-listen {old[f'{it}_listen']}" for it in ("peer", "api", "admin")
            )
            first = f"--committee committee.json --fingerprint {committee.fingerprint.hex()}"
            await self.run(f"setup join --dir new-{n} {first} --standby {ports}")
        plan = await self.run(f"restart plan {self.every('new-{}/entry.json')} --window {WINDOW_S}")
        for n in range(4):
            both = f"--config member-{n}/member.toml --new-config new-{n}/member.toml"
            await self.run(
                f"restart approve restart.lkrp {both} --digest {plan['digest']} -o {n}.a"
            )
        await self.run(f"restart announce restart.lkrp {self.every('{}.a')}")

    async def carry_out(self, stack):
        for n in range(4):
            own = f"--config member-{n}/member.toml"
            await self.run(f"restart sign restart.lkrp {own} --lost --abandon -o {n}.s")
        await self.run(f"restart submit restart.lkrp {self.every('{}.s')}")
        for n in range(4):
            member = await self.start("member", "--config", f"new-{n}/member.toml")
            stack.push_async_callback(member.wait)
            stack.callback(member.kill)


@pytest.mark.skipif(NETWORK is not None, reason="it starts a network of its own")
async def test_waits_present_what_they_hold_and_end_at_the_same_position(tmp_path, caplog):
    with run_dev(tmp_path, FLAGS) as dev:
        async with asyncio.timeout(TIMEOUT_S), AsyncExitStack() as stack:
            await restart(dev, await stack.enter_async_context(Client(dev.committee)), stack)
    assert "the committee is being restarted" in caplog.text


async def lose_the_disks(dev, client):
    """Returns pre-confirmations that no batch is left of."""

    async def pay():
        return (await client.submit(KEY.sign(dev.committee, b"pay"))).preconfirmation

    await client.wait_settled(await pay())
    # A member has at most 16 posts unanswered, and the ledger may still find those in its sockets.
    os.kill(dev.ledger_pid, signal.SIGSTOP)
    for _ in range(30):
        await pay()
        await asyncio.sleep(0.05)
    held = [await pay() for _ in range(5)]
    stream = client.stream(KEY)
    for payload in (b"cancel", b"place"):
        held.append((await (await stream.send(stream.sign(payload)))).preconfirmation)
    for number, pid in enumerate(dev.pids[:4]):
        os.kill(pid, signal.SIGKILL)
        await asyncio.sleep(0.1)
        shutil.rmtree(dev.dir / f"larkspur-dev/member-{number}/data")
    os.kill(dev.ledger_pid, signal.SIGCONT)
    return held


async def restart(dev, client, stack):
    left, waited, presented, *theirs, cancel, place = await lose_the_disks(dev, client)
    files = [dev.dir / f"{number}.lkpc" for number in range(3)]
    for file, held in zip(files, [*theirs, left], strict=True):
        file.write_bytes(held.encoded)
    script = (
        "node",
        "--input-type=module",
        "-e",
        TYPESCRIPT,
        dev.dir / "larkspur-dev/committee.json",
    )
    typescript = await asyncio.create_subprocess_exec(
        *script, *files, cwd=ROOT / "sdk/typescript", stderr=PIPE
    )
    stack.callback(lambda: typescript.returncode is None and typescript.kill())
    waiting, operators = asyncio.create_task(client.wait_settled(waited)), Operators(dev)
    waiting_in_stream = asyncio.create_task(client.wait_settled(place))

    assert await client.restart_windows() == []
    await operators.announce()
    [window] = await client.restart_windows()
    assert window.is_open and window.epoch == 1
    await client.present([presented])
    while (await client.restart_windows())[0].is_open:
        await asyncio.sleep(0.2)
    await operators.carry_out(stack)

    proof = await waiting
    assert proof.position == waited.position and proof.header != waited.certified.header
    assert (await waiting_in_stream).position == place.position
    assert [proof.position for proof in await client.settle([cancel])] == [cancel.position]
    assert await client.restart_windows() == []
    # The new members refuse until they have caught up.
    while True:
        outcome = await client.submit(KEY.sign(dev.committee, b"later"))
        if isinstance(outcome, Confirmed):
            break
        await asyncio.sleep(0.2)
    await client.wait_settled(outcome.preconfirmation)
    for each in (client, await stack.enter_async_context(Client(dev.committee))):
        proofs = await each.settle([waited, presented])
        assert [proof.position for proof in proofs] == [waited.position, presented.position]
        with pytest.raises(SafetyViolation):
            await each.settle([left])
        upgraded = await each.upgrade(presented)
        assert upgraded.position == presented.position and upgraded.kind == "final"
        anchored, none = await each.reanchor([presented.encoded, left.encoded])
        assert (anchored.position, none) == (presented.position, None)
    _, said = await typescript.communicate()
    assert typescript.returncode == 0 and b"is being restarted" in said, said.decode()
