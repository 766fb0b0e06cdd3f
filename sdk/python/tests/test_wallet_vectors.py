"""What a wallet with no network says of the directories that all three SDKs are tested on."""

import json

import pytest
from conftest import ROOT

from larkspur import Client, Committee, DamagedWallet, Options, SenderKey, Wallet

VECTORS = json.loads((ROOT / "docs/spec/wallet-vectors.json").read_text())
CASES = [
    pytest.param(network["committee"], case, id=case["name"])
    for network in VECTORS["networks"]
    for case in network["directories"]
]


@pytest.mark.parametrize(("file", "case"), CASES)
async def test_a_directory(file, case, tmp_path):
    for name, data in case["files"].items():
        (tmp_path / name).write_bytes(bytes.fromhex(data))

    async def said(call, *arguments):
        async with Client(Committee.parse(json.dumps(file)), Options(deadline_s=0.2)) as client:
            wallet = Wallet(client, SenderKey(bytes.fromhex(VECTORS["seed"])), tmp_path)
            try:
                if call is Wallet.unfinished:
                    return "listed" if call(wallet) else "unlisted"
                return type(await call(wallet, *arguments)).__name__.lower()
            except DamagedWallet:
                return "damaged"
            except FileNotFoundError:
                return "missing"

    assert await said(Wallet.unfinished) == case["unfinished"]
    assert await said(Wallet.cancel, "k") == case["outcome"]
    assert await said(Wallet.pay, "k", VECTORS["payload"].encode()) == case["outcome"]
