"""docs/spec/wallet-vectors.json, and what an order refuses."""

import json
from dataclasses import replace
from uuid import UUID

import pytest
from conftest import ROOT

from larkspur import Invalid, Order, SenderKey

VECTORS = json.loads((ROOT / "docs/spec/wallet-vectors.json").read_text())
KEY, NETWORK = SenderKey(bytes.fromhex(VECTORS["seed"])), bytes.fromhex(VECTORS["network"])


@pytest.mark.parametrize("it", VECTORS["orders"])
def test_an_order_has_its_encoding_and_its_attempts(it):
    schedule = {name: it[name] for name in ("tries", "step_ms", "ledger_only")}
    fields = it["name"], it["deadline_ms"], bytes.fromhex(it["payload"])
    order = Order(NETWORK, KEY.public, *fields, **schedule)
    assert order.encoded.hex() == it["hex"] and Order.decode(order.encoded) == order
    for attempt in it["attempts"]:
        assert order.attempt_id(attempt["number"]).hex() == attempt["id"]
        assert KEY._complete(order._attempt(attempt["number"])).encoded.hex() == attempt["hex"]


@pytest.mark.parametrize("it", VECTORS["invalid_orders"], ids=lambda it: it["why"])
def test_a_damaged_order_is_refused(it):
    with pytest.raises(Invalid):
        Order.decode(bytes.fromhex(it["hex"]))


def test_an_id_gives_the_name_and_the_deadline():
    first = VECTORS["ids"][0]
    for it in [*VECTORS["ids"], first | {"id": UUID(first["id"])}]:
        expected = Order(NETWORK, KEY.public, it["name"], it["deadline_ms"], b"5", tries=2)
        assert Order.from_id(NETWORK, KEY.public, it["id"], b"5", tries=2) == expected
    for id in [*VECTORS["invalid_ids"], None, 17]:
        with pytest.raises(ValueError):
            Order.from_id(NETWORK, KEY.public, id, b"5")


def test_a_wrong_field_is_named_and_no_buffer_is_kept():
    order = Order(NETWORK, KEY.public, "k", 10**12, reused := bytearray(b"pay 5"))
    reused[-1:] = b"9"
    assert order.payload == b"pay 5"
    for field, values in {
        "network": [NETWORK.hex(), b""],
        "sender": [KEY, KEY.public.hex()],
        "name": [17, b"k", "", "é" * 51],
        "deadline_ms": [None, 1.7e12, 1_700_000_000, "1700000000000"],
        "payload": ["text", 5, bytes(131_073)],
        "tries": [0, 1.5],
        "step_ms": [0, 2**32],
        "ledger_only": ["false"],
    }.items():
        for value in values:
            with pytest.raises((TypeError, ValueError), match=field):
                replace(order, **{field: value})
    with pytest.raises(ValueError):
        replace(order, name="\ud800")


@pytest.mark.parametrize("it", VECTORS["ids"])
def test_a_payload_may_have_the_id_only_as_the_orders_name_spells_it(it):
    name, swapped = it["name"].encode(), it["name"].swapcase().encode()
    for payload in b"pay 5 for " + name, name.replace(b"-", b""):
        assert Order.from_id(NETWORK, KEY.public, it["id"], payload).payload == payload
    for payload in swapped, swapped.replace(b"-", b""), bytearray(name + b" " + swapped + b"."):
        with pytest.raises(ValueError, match="another case"):
            Order.from_id(NETWORK, KEY.public, it["id"], payload)
