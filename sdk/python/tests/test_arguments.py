"""A wrong argument fails its own call, at once, and leaves the client working."""

import asyncio
import inspect

import pytest
from test_byzantine import (  # noqa: F401
    COMMITTEE,
    DOWN,
    PROOF,
    TRANSACTION,
    VERIFIER,
    client_class,
    confirms,
    connect,
)

from larkspur import Client, Confirmed, Options, Position, Refusal, SenderKey

NEVER_RIGHT = [None, 7.5, {}]
NOT_TRANSACTIONS = [*NEVER_RIGHT, TRANSACTION.encoded, TRANSACTION.encoded.hex(), PROOF]
NOT_PROOFS = [*NEVER_RIGHT, PROOF.encoded, TRANSACTION]
NOT_BYTES = [*NEVER_RIGHT, 7, PROOF.encoded.hex(), PROOF]
NOT_KEYS = [*NEVER_RIGHT, PROOF.id.hex(), TRANSACTION, Position(-1, 0)]
WRONG_OPTIONS = {
    "certificate": "FINAL",
    "deadline_s": "30",
    "hedge_after_s": float("nan"),
    "silence_s": -1,
    "max_in_flight": 0,
    "token": 7,
    "prefer": "01",
    "member_urls": ["http://member"],
    "follower_urls": "http://follower",
    "ledger_url": 7,
    "root_certificates": "ca.pem",
}


async def test_a_wrong_argument_raises_and_leaves_the_client_working(connect):  # noqa: F811
    client = await connect(confirms(), DOWN, DOWN, DOWN, max_in_flight=1)
    stream = client.stream(SenderKey.generate())
    paid = {"sender": None, "payload": TRANSACTION.payload}
    for call, values in [
        (client.submit, NOT_TRANSACTIONS),
        (lambda it: client.send_all([it]), NOT_TRANSACTIONS),
        (stream.send, NOT_TRANSACTIONS),
        (client.force, NOT_TRANSACTIONS),
        (client.fate, NOT_TRANSACTIONS),
        (client.wait_fate, NOT_TRANSACTIONS),
        (client.upgrade, NOT_PROOFS),
        (lambda it: client.settle([it]), NOT_PROOFS),
        (client.lookup, NOT_KEYS),
        (client.inclusion, NOT_KEYS),
        (client.wait_settled, NOT_KEYS),
        (client.verify, NOT_BYTES),
        (lambda it: client.verify_payment(it, **paid), NOT_BYTES),
        (VERIFIER.preconfirmation, NOT_BYTES),
        (VERIFIER.settlement_proof, NOT_BYTES),
        (lambda it: VERIFIER.preconfirmation(PROOF.encoded, id=it), [PROOF.id.hex()]),
        (lambda it: VERIFIER.payment(PROOF.encoded, **paid | it), [{"sender": "ab"}]),
        (lambda it: VERIFIER.payment(PROOF.encoded, **paid | it), [{"payload": "pay"}]),
        (client.stream, NEVER_RIGHT),
        (lambda it: client.stream(SenderKey.generate(), lifetime_ms=it), [200.5, "200"]),
        (client.follow, ["7", 7.5, PROOF]),
        (Client, [*NEVER_RIGHT, "committee.json"]),
        (lambda it: Client(COMMITTEE, it), [{"deadline_s": 1}]),
        (lambda name: Options(**{name: WRONG_OPTIONS[name]}), WRONG_OPTIONS),
    ]:
        for value in values:
            with pytest.raises((TypeError, ValueError)):
                if inspect.isawaitable(answer := call(value)):
                    await asyncio.wait_for(answer, 30)
    assert await client.submit(TRANSACTION) == Confirmed(TRANSACTION, PROOF)


async def test_a_feed_of_senders_names_the_option_that_it_needs(connect):  # noqa: F811
    client = await connect(DOWN, DOWN, DOWN, DOWN)
    with pytest.raises(Refusal, match="follower_urls"):
        client.follow_senders([TRANSACTION.sender])
