"""The verifier against docs/spec/ethereum-vectors.json, whose rounds are checked by a digest."""

import json

import pytest
from conftest import ROOT
from test_vectors import SECTIONS, rejection

from larkspur import Committee, Verifier

VECTORS = json.loads((ROOT / "docs/spec/ethereum-vectors.json").read_text())
VERIFIER = Verifier(Committee.parse(json.dumps(VECTORS.pop("committee"))))
ITEMS = [
    pytest.param(section, item, id=f"{section}: {item['name']}")
    for section, items in VECTORS.items()
    for item in items
]


@pytest.mark.parametrize(("section", "item"), ITEMS)
def test_bytes(section, item):
    (verify, describe), data = SECTIONS[section], bytes.fromhex(item["hex"])
    digest = item["round_digest"] and bytes.fromhex(item["round_digest"])
    if "error" in item:
        assert rejection(verify, VERIFIER, data, round_digest=digest) == item["error"]
    else:
        said = describe(verify(VERIFIER, data, round_digest=digest))
        assert said.items() >= item["expect"].items()
