"""Differential test: gives the same mutated inputs to every verifier, and compares their verdicts.

The inputs are the specification's vectors with a few bytes changed. Each verifier is a program that
reads lines of `SECTION COMMITTEE HEX`, and prints for each a JSON object: the `expect` that the
vectors would hold for that input, or its `error`. They must agree on both.
"""

import argparse
import json
import os
import random
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
VECTORS = json.loads((ROOT / "docs/spec/vectors.json").read_text())
EPOCH_VECTORS = json.loads((ROOT / "docs/spec/epoch-vectors.json").read_text())
KEY_VECTORS = json.loads((ROOT / "docs/spec/key-vectors.json").read_text())
NOT_INPUTS = {"version", "committees", "verifiers", "signing", "small_order_points"}
BODY_FRONT = (390, 440)
KEY_FRONT = 480

VERIFIERS = {
    "rust": [ROOT / "target/release/examples/verdicts"],
    "python": [sys.executable, ROOT / "sdk/python/tests/verdicts.py"],
    "typescript in Node": ["node", ROOT / "sdk/typescript/test/verdicts.js"],
    "typescript for browsers": [
        "node",
        "--conditions=browser",
        ROOT / "sdk/typescript/test/verdicts.js",
    ],
}

# What UTF-8 decoders and JSON parsers are known to treat differently.
AWKWARD_TEXT = [
    *(b"\x80", b"\xff", b"\xc3", b"\xe2\x82", b"\xc0\xaf", b"\xed\xa0\x80", b"\xf4\x90\x80\x80"),
    *(char.encode() for char in "\ufeff\ufffd\uffff\u2028\u00a0\u0663\U0001f600\0\t\n\x0c\x7f \\"),
    *(rb"\ufffd", rb"\ud800", rb"\udc00", rb"\ud83d\ude00", rb"\u0000", rb"\u0030", rb"\/", rb"\x"),
]
TEXT_PLACES = [b'"name":"', b'"url":"', b'"peer_address":"', b'"network":"', b'"epoch":', b'"', b""]


def change_bytes(data, rng):
    """Replaces a few short stretches: with noise, an extreme, or another part of the input."""
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 3])):
        at, source = rng.randint(0, len(data)), rng.randint(0, len(data))
        length = rng.choice([1, 1, 2, 4, 8, 48])
        fills = [rng.randbytes(length), b"\0" * length, b"\xff" * length, data[source:][:length]]
        data[at : at + rng.choice([length, length, length, 0, 2 * length])] = rng.choice(fills)
    return bytes(data)


def insert_text(data, rng):
    place = rng.choice(TEXT_PLACES)
    start = rng.choice([0, rng.randint(0, len(data))])
    at = max(data.find(place, start), 0) + len(place)
    return data[:at] + rng.choice(AWKWARD_TEXT) + data[at:]


def draw_input(vectors, rng):
    section = rng.choice(sorted(set(vectors) - NOT_INPUTS))
    valid = [item for item in vectors[section] if "expect" in item]
    item = rng.choice(rng.choice([valid, vectors[section]]))
    if "text" in item:
        data = rng.choice([change_bytes, insert_text])(item["text"].encode(), rng)
    elif section == "transactions" and rng.random() < 0.25:
        # Chance rarely hits the flags, which decide how the rest is read.
        data = bytes.fromhex(item["hex"][:2] + f"{rng.randrange(16):02x}" + item["hex"][4:])
    elif section == "batches" and rng.random() < 0.5:
        # The same goes for the version and the parts, which follow the certified header.
        data = bytearray.fromhex(item["hex"])
        data[min(rng.randrange(*BODY_FRONT), len(data) - 1)] ^= 1 << rng.randrange(8)
    elif vectors is KEY_VECTORS and rng.random() < 0.5:
        # And for the lengths and the successions, which come before kilobytes of ML-DSA.
        data = bytes.fromhex(item["hex"])
        data = change_bytes(data[:KEY_FRONT], rng) + data[KEY_FRONT:]
    else:
        data = change_bytes(bytes.fromhex(item["hex"]), rng)
    return f"{section} {item.get('committee', '-')} {data.hex()}\n"


def verdicts(command, inputs):
    output = subprocess.check_output(command, input="".join(inputs).encode())
    return [json.loads(line) for line in output.splitlines()]


def disagreements_in(inputs):
    """Also counts the agreed verdicts."""
    results = [verdicts(command, inputs) for command in VERIFIERS.values()]
    agreed, disagreements = Counter(), []
    for line, *said in zip(inputs, *results, strict=True):
        if all(verdict == said[0] for verdict in said):
            agreed[said[0].get("error", "accepted")] += 1
        else:
            disagreements.append((line, dict(zip(VERIFIERS, said, strict=True))))
    return agreed, disagreements


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--inputs", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=min(os.cpu_count(), 8))
    options = parser.parse_args()

    rng = random.Random(options.seed)
    inputs = [draw_input(VECTORS, rng) for _ in range(options.inputs)]
    inputs += [draw_input(EPOCH_VECTORS, rng) for _ in range(options.inputs // 4)]
    inputs += [draw_input(KEY_VECTORS, rng) for _ in range(options.inputs // 8)]
    shards = [inputs[job :: options.jobs] for job in range(options.jobs)]
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(disagreements_in, shards))
    agreed = sum((counts for counts, _ in results), Counter())
    disagreements = [each for _, found in results for each in found]

    for line, said in disagreements[:5]:
        print(line + "".join(f"  {name}: {verdict}\n" for name, verdict in said.items()))
    patterns = Counter(
        f"{line.split()[0]}: "
        + ", ".join(f"{name} {each.get('error', 'accepted')}" for name, each in said.items())
        for line, said in disagreements
    )
    for pattern, count in patterns.most_common():
        print(f"{count} disagreements in {pattern}")
    print(f"agreed: {dict(agreed.most_common())}")
    print(f"{agreed.total()} passed, {len(disagreements)} failed")
    return 1 if disagreements else 0


if __name__ == "__main__":
    sys.exit(main())
