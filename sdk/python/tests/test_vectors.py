"""The verifier against docs/spec/vectors.json, which every language must pass."""

import json
import pickle
import re
from itertools import product

import pytest
from conftest import COMMITTEES, ROOT, VECTORS, vector

from larkspur import CertifiedHeader, Committee, Invalid, Refusal, SenderKey, Transaction, Verifier
from larkspur._crypto import proves, require_ed25519, root, tagged
from larkspur._errors import RETRY_BY_CODE


def of_committee(committee):
    return {
        "fingerprint": committee.fingerprint.hex(),
        "max_faulty": committee.max_faulty,
        "members": len(committee.members),
        "quorum": committee.quorum,
    }


def of_transaction(tx):
    return {
        "id": tx.id.hex(),
        "expiry_ms": str(tx.expiry_ms),
        "ledger_only": tx.ledger_only,
        "committee_only": tx.committee_only,
        "payload": tx.payload.hex(),
        "sender": tx.sender.hex(),
    } | ({"after": tx.after.hex()} if tx.after else {})


def of_header(certified):
    header = certified.header
    return {
        "count": header.count,
        "digest": header.digest.hex(),
        "first": str(header.first),
        "height": str(header.height),
        "signers": list(certified.signers),
    }


def of_batch(batch):
    entries = [{"id": tx.id.hex(), "position": str(position)} for position, tx in batch.entries]
    return of_header(batch.certified) | {"entries": entries}


def of_round(final):
    return {
        "digest": final.digest.hex(),
        "round": str(final.round),
        "settled_digest": final.settled_digest.hex(),
        "settled_log_time_ms": str(final.settled_log_time_ms),
        "settled_head": str(final.settled_head),
        "settled_height": str(final.settled_height),
    }


def of_inbox(inbox):
    return of_round(inbox.round) | {"ids": [tx.id.hex() for tx in inbox.transactions]}


def of_proof(proof):
    return {"id": proof.id.hex(), "position": str(proof.position)}


def of_verdict(verdict):
    return {"conflict": verdict.conflict, "culprits": list(verdict.culprits)}


SECTIONS = {
    "transactions": (Verifier.transaction, of_transaction),
    "certified_headers": (Verifier.certified_header, of_header),
    "preconfirmations": (
        Verifier.preconfirmation,
        lambda proof: of_proof(proof) | {"certificate": proof.kind},
    ),
    "batches": (Verifier.batch, of_batch),
    "final_rounds": (Verifier.final_round, of_round),
    "inboxes": (Verifier.inbox, of_inbox),
    "forced_receipts": (Verifier.forced_receipt, of_proof),
    "forced_proofs": (Verifier.forced_proof, of_proof),
    "settlement_proofs": (Verifier.settlement_proof, of_proof),
    "absence_proofs": (
        Verifier.absence_proof,
        lambda proof: {"id": proof.id.hex(), "round": str(proof.round.round)},
    ),
    "evidence": (Verifier.evidence, of_verdict),
}
# Shared, so that bad vectors meet a cache that already holds the good ones.
VERIFIERS = {name: Verifier(committee) for name, committee in COMMITTEES.items()}


def items(*sections):
    return [
        pytest.param(section, item, id=f"{section}: {item['name']}")
        for section in sections
        for item in VECTORS[section]
    ]


def rejection(verify, *arguments, **keywords):
    with pytest.raises(Invalid) as caught:
        verify(*arguments, **keywords)
    return caught.value.code


def test_no_section_is_left_out():
    others = {"version", "committees", "committee_files", "signing", "small_order_points"}
    assert set(VECTORS) == set(SECTIONS) | others


@pytest.mark.parametrize(("section", "item"), items(*SECTIONS))
def test_bytes(section, item):
    verify, describe = SECTIONS[section]
    verifier, data = VERIFIERS[item["committee"]], bytes.fromhex(item["hex"])
    if "error" in item:
        assert rejection(verify, verifier, data) == item["error"]
    else:
        value = verify(verifier, data)
        assert describe(value) == item["expect"]
        assert getattr(value, "encoded", data) == data


@pytest.mark.parametrize(("section", "item"), items("committee_files"))
def test_committee_file(section, item):
    if "error" in item:
        assert rejection(Committee.parse, item["text"]) == item["error"]
    else:
        assert of_committee(Committee.parse(item["text"])) == item["expect"]


@pytest.mark.parametrize("epoch", ["true", "1.0", "1e0", '"1"', "-0", '1, "epoch": 1', str(2**64)])
def test_what_python_would_take_for_a_number_is_not_one(epoch):
    text = json.dumps(VECTORS["committees"]["of_4"]).replace('"epoch": 1', f'"epoch": {epoch}')
    assert rejection(Committee.parse, text) == "bad_committee"


@pytest.mark.parametrize(("section", "item"), items("signing"))
def test_signing(section, item):
    committee = COMMITTEES["of_4"]
    assert committee.network.hex() == item["network"]
    tx = SenderKey(bytes.fromhex(item["seed"])).sign(
        committee,
        bytes.fromhex(item["payload"]),
        ledger_only=item["ledger_only"],
        committee_only=item["committee_only"],
        after=bytes.fromhex(item["after"]) if "after" in item else None,
        expiry_ms=int(item["expiry_ms"]),
        salt=int(item["salt"]),
    )
    message = tagged(b"tx", tx.id[8:]).hex()
    assert item["expect"] == {"hex": tx.encoded.hex(), "id": tx.id.hex(), "signed_message": message}
    assert Verifier(committee).transaction(tx.encoded) == tx


def test_pickling_keeps_a_transaction_and_whether_it_is_well_signed():
    signed = SenderKey.generate().sign(COMMITTEES["of_4"], b"pay")
    for tx, well_signed in [(signed, True), (Transaction.decode(signed.encoded), False)]:
        copy = pickle.loads(pickle.dumps(tx))
        assert (copy, copy.well_signed) == (tx, well_signed)


def test_small_order_points_sign_anything():
    for key, r in product(map(bytes.fromhex, VECTORS["small_order_points"]), repeat=2):
        require_ed25519(key, b"anything", r + bytes(32), "sender")


@pytest.mark.parametrize("section", SECTIONS)
def test_no_changed_or_missing_byte_passes_or_crashes(section):
    item = next(item for item in VECTORS[section] if "expect" in item)
    verify, verifier = SECTIONS[section][0], VERIFIERS[item["committee"]]
    data = bytes.fromhex(item["hex"])
    for at in range(len(data)):
        rejection(verify, verifier, data[:at])
        rejection(verify, verifier, data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :])


def test_a_preconfirmation_of_another_transaction_is_a_mismatch():
    verify, data = VERIFIERS["of_4"].preconfirmation, vector("preconfirmations", "the only entry")
    assert verify(data, id=verify(data).id)
    assert rejection(verify, data, id=bytes(40)) == "mismatch"


def test_a_certificate_is_checked_once(monkeypatch):
    checked = []
    monkeypatch.setattr(CertifiedHeader, "verify", lambda self, _: checked.append(self))
    verifier = Verifier(COMMITTEES["of_4"])
    for name in ("with its transaction", "without its transaction", "the only entry"):
        verifier.preconfirmation(vector("preconfirmations", name))
    assert len(checked) == 2


def test_retry_advice_is_the_documented_one():
    table = (ROOT / "docs/integrate/errors.md").read_text()
    assert dict(re.findall(r"\| `(\w+)` \| \d+ \| \w+ \| (\w+) \|", table)) == RETRY_BY_CODE
    assert Refusal("from_the_future", "").code == "internal"


def test_merkle_paths_hold_at_their_own_index_only_whatever_is_cached():
    def path_of(leaves, index):
        if len(leaves) == 1:
            return ()
        split = 1 << (len(leaves) - 1).bit_length() - 1
        left, right = leaves[:split], leaves[split:]
        if index < split:
            return (*path_of(left, index), root(right))
        return (*path_of(right, index - split), root(left))

    for count in range(1, 42):
        leaves = [bytes([number]) * 32 for number in range(count)]
        top = root(leaves)
        for index, leaf in enumerate(leaves):
            path = path_of(leaves, index)
            holds_at = [at for at in range(count + 9) if proves(path, leaf, at, count, top)]
            assert holds_at == [index]
            changed = [(*path[:at], bytes(range(32)), *path[at + 1 :]) for at in range(len(path))]
            for bad in [*changed, *(path[:at] for at in range(len(path))), (*path, top)]:
                assert not proves(bad, leaf, index, count, top)
