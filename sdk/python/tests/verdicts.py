"""The Python side of sdk/differential: prints a verdict for each line of standard input."""

import json
import sys

from test_epochs import EPOCH_SECTIONS, EPOCH_VERIFIERS
from test_vectors import VERIFIERS, of_committee

from larkspur import Committee, Invalid


def verify(section, committee, data):
    if section == "committee_files":
        return of_committee(Committee.parse(data))
    method, describe = EPOCH_SECTIONS[section]
    return describe(method((VERIFIERS | EPOCH_VERIFIERS)[committee], data))


for line in sys.stdin:
    section, committee, digits = line.rstrip("\n").split(" ")
    try:
        print(json.dumps({"expect": verify(section, committee, bytes.fromhex(digits))}))
    except Invalid as error:
        print(json.dumps({"error": error.code}))
