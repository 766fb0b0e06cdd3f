"""Every guide's paying program pays once. The Rust guide's is among the system tests."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import ROOT, run_dev

from larkspur import Client, Order, SenderKey, Wallet

BINARY = Path(os.environ["LARKSPUR_BIN"]).resolve()


def block(guide, containing):
    blocks = re.findall(r"^```\w+\n(.*?)^```", (ROOT / guide).read_text(), re.DOTALL | re.MULTILINE)
    return next(it for it in blocks if containing in it)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Nothing else pays on it. Its directory has all that the guides expect to find."""
    with run_dev(tmp_path_factory.mktemp("guides")) as dev:
        subprocess.run([BINARY, "sender-key", "me.key"], cwd=dev.dir, check=True)
        (dev.dir / "node_modules/@larkspur").mkdir(parents=True)
        (dev.dir / "node_modules/@larkspur/sdk").symlink_to(ROOT / "sdk/typescript")
        yield dev


@pytest.mark.parametrize(
    "guide, containing, interpreter",
    [
        ("docs/integrate/python.md", "order 17", [sys.executable, "-u", "-c"]),
        ("docs/integrate/typescript.md", "order 17", ["node", "--input-type=module", "-e"]),
        ("docs/start/cli.md", "larkspur pay", ["bash", "-ec"]),
        ("docs/start/cli.md", "--lines", ["bash", "-ec"]),
    ],
)
def test_through_a_kill_and_a_power_cut(network, guide, containing, interpreter):
    # The driver follows one payment, so the list has one line.
    program = block(guide, containing).replace(r"pay 2 to Bo\n", "")
    command = [ROOT / "tools/guides/crashes.py", BINARY, network.dir, *interpreter, program]
    env = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    subprocess.run([sys.executable, *command], env=env, check=True)


def test_the_readme_has_the_guides_program():
    readme, guide = "sdk/python/README.md", "docs/integrate/python.md"
    assert block(readme, "order 17") == block(guide, "order 17")


def new_ids():
    """A UUIDv7 and a ULID."""
    now_ms = time.time_ns() // 1_000_000
    digits, alphabet = f"{now_ms:012x}", "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
    ulid = "".join(alphabet[now_ms >> shift & 31] for shift in range(45, -1, -5))
    return f"{digits[:8]}-{digits[8:]}-7cc3-98c4-dc0c0c07398f", f"{ulid}TSV4RRFFQ69G5FAV"


async def test_the_guides_refuse_a_requests_id_in_the_other_case_and_never_rewrite_it(network):
    names = {"Order": Order, "Wallet": Wallet, "committee": network.committee}
    names["key"] = key = SenderKey(bytes([7] * 32))
    exec(block("docs/integrate/python.md", "async def pay("), names)
    request = block("docs/integrate/typescript.md", "const orderFor")
    order_for = re.search(r"const orderFor.*?\n\n", request, re.DOTALL)[0]
    script = f"""
        import {{ Order }} from "@larkspur/sdk";
        const committee = {{ network: "{network.committee.network.hex()}" }};
        const sender = {{ publicKey: "{key.public.hex()}" }};
        {order_for}
        console.log(orderFor(process.argv[1]).attemptId(0));"""
    node = ["node", "--input-type=module", "-e", script]
    async with Client(network.committee) as client:
        for id in new_ids():
            # The order that the guides of 0.3.0 paid.
            old = Order.from_id(
                network.committee.network, key.public, id, f"pay 5 for {id}".encode()
            )
            paid = await names["pay"](Wallet(client, key), id)
            said = subprocess.check_output([*node, id], cwd=network.dir, text=True)
            assert paid.transaction.id.hex() == said.strip() == old.attempt_id(0).hex()

            # They paid this too, with another payload, so to correct it would be to pay it again.
            other = id.swapcase()
            with pytest.raises(ValueError, match="case"):
                await names["pay"](Wallet(client, key), other)
            ran = subprocess.run([*node, other], cwd=network.dir, capture_output=True, text=True)
            assert ran.returncode != 0 and "case" in ran.stderr and not ran.stdout
