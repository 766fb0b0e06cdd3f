"""The verifier against docs/spec/epoch-vectors.json and key-vectors.json."""

import json
import random
from contextlib import suppress

import pytest
from conftest import ROOT
from test_fuzz import RUNS, changed, survives
from test_vectors import SECTIONS, of_committee, rejection

from larkspur import Committee, Committees, Header, Invalid, Verifier
from larkspur._encoding import decode

EPOCHS = json.loads((ROOT / "docs/spec/epoch-vectors.json").read_text())
KEYS = json.loads((ROOT / "docs/spec/key-vectors.json").read_text())
TRUSTED = EPOCHS["verifiers"] | KEYS["verifiers"]


def trusted(name):
    entry = TRUSTED[name]
    committees = Committees(Committee.parse(json.dumps(entry["committee"])))
    with suppress(Invalid):
        committees.learn(bytes.fromhex(entry["closing_proofs"]))
    assert bool(committees.rivals) == (name == "stopped")
    return committees


def epoch_vector(section, name):
    return next(bytes.fromhex(item["hex"]) for item in EPOCHS[section] if item["name"] == name)


def learn(verifier, data):
    committees = verifier.committees.copy()
    committees.learn(data)
    return committees.newest


EPOCH_VERIFIERS = {name: Verifier(trusted(name)) for name in TRUSTED}
EPOCH_SECTIONS = SECTIONS | {
    "closing_proofs": (
        learn,
        lambda newest: {"epoch": str(newest.epoch), "fingerprint": newest.fingerprint.hex()},
    ),
    "header_pairs": (
        lambda _, data: decode(data, lambda reader: (Header.read(reader), Header.read(reader))),
        lambda it: {"follows": it[1].follows(it[0]), "may_lead_to": it[0].may_lead_to(it[1])},
    ),
}
INPUTS = sorted({*EPOCHS, *KEYS} - {"version", "verifiers", "committee_files"})


@pytest.mark.parametrize(
    ("section", "item"),
    [
        pytest.param(section, item, id=f"{section}: {item['name']}")
        for section in INPUTS
        for item in EPOCHS.get(section, []) + KEYS.get(section, [])
    ],
)
def test_bytes(section, item):
    verify, describe = EPOCH_SECTIONS[section]
    verifier, data = EPOCH_VERIFIERS[item["committee"]], bytes.fromhex(item["hex"])
    if "error" in item:
        assert rejection(verify, verifier, data) == item["error"]
    else:
        assert describe(verify(verifier, data)) == item["expect"]


@pytest.mark.parametrize(
    "item", EPOCHS["committee_files"] + KEYS["committee_files"], ids=lambda item: item["name"]
)
def test_committee_file(item):
    if "error" in item:
        assert rejection(Committee.parse, item["text"]) == item["error"]
    else:
        assert of_committee(Committee.parse(item["text"])) == item["expect"]


def test_a_file_for_a_later_release_names_it():
    [item] = [it for it in KEYS["committee_files"] if it["name"] == "for a later release"]
    with pytest.raises(Invalid, match=r"needs Larkspur '9\.1' or later"):
        Committee.parse(item["text"])


def test_changed_closing_proofs_raise_only_invalid():
    rng = random.Random(0)
    for item in rng.choices(EPOCHS["closing_proofs"], k=RUNS):
        data = changed(bytes.fromhex(item["hex"]), rng)
        survives(learn, EPOCH_VERIFIERS[item["committee"]], data)


def test_a_remembered_certificate_is_refused_once_a_closing_proof_rules_it_out():
    verifier = Verifier(trusted("1"))
    forged = epoch_vector("preconfirmations", "a closing header's child in its epoch")
    verifier.preconfirmation(forged)
    verifier.committees.learn(epoch_vector("closing_proofs", "one"))
    assert rejection(verifier.preconfirmation, forged) == "outside_epoch"


def test_what_was_learnt_is_a_file_for_an_offline_verifier():
    assert trusted("1_to_3").closing_proofs == epoch_vector("closing_proofs", "two")
