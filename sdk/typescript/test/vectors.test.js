import assert from "node:assert/strict";
import { describe, test } from "node:test";

import * as sdk from "@larkspur/sdk";

import { describeCommittee, SECTIONS } from "./sections.js";
import { committees, fromHex, toHex, vector, vectors } from "./vectors.js";

function expectOf(item, run) {
  test(item.name, () => {
    if (item.error) assert.throws(run, { name: "ProofError", code: item.error });
    else assert.deepEqual(run(), item.expect);
  });
}

test("no section of the vectors is left out", () => {
  const others = ["version", "committees", "committee_files", "signing", "small_order_points"];
  assert.deepEqual(Object.keys(vectors).sort(), [...Object.keys(SECTIONS), ...others].sort());
});

for (const [section, [verify, say]] of Object.entries(SECTIONS)) {
  describe(section, () => {
    for (const item of vectors[section]) {
      expectOf(item, () => say(verify(committees[item.committee], fromHex(item.hex))));
    }

    test("every cut, and an extra byte, is malformed", () => {
      const { committee, hex } = vectors[section].find((item) => item.expect);
      const cuts = Array.from({ length: hex.length / 2 }, (_, length) => hex.slice(0, 2 * length));
      for (const bad of [...cuts, `${hex}00`]) {
        assert.throws(() => verify(committees[committee], fromHex(bad)), { code: "malformed" });
      }
    });
  });
}

describe("committee_files", () => {
  for (const item of vectors.committee_files) {
    expectOf(item, () => describeCommittee(sdk.Committee.parse(item.text)));
  }
});

test("a committee file is read more strictly than JSON.parse would", () => {
  const file = vectors.committees.of_4;
  const edited = (from, to) => JSON.stringify(file).replace(from, to);
  const withEpoch = (epoch) => edited('"epoch":1', `"epoch":${epoch}`);
  assert.equal(sdk.Committee.parse(withEpoch(2n ** 64n - 1n)).epoch, 2n ** 64n - 1n);
  const bad = [
    ...["1.0", "1e0", '"1"', '"n1"', "-1", 2n ** 64n, '1,"epoch":1'].map(withEpoch),
    edited("member-0", "\\ud800"),
    JSON.stringify({ ...file, ledger: [file.ledger.key, file.ledger.url] }),
  ];
  for (const text of bad) assert.throws(() => sdk.Committee.parse(text), { code: "bad_committee" });
});

test("a committee file's bytes must be UTF-8, with no byte order mark", () => {
  const file = Buffer.from(JSON.stringify(vectors.committees.of_4));
  assert.equal(sdk.Committee.parse(file).fingerprint, committees.of_4.fingerprint);
  const invalid = Buffer.from(file).fill(
    0xff,
    file.indexOf("member-0"),
    file.indexOf("member-0") + 1,
  );
  for (const bad of [invalid, invalid.toString(), Buffer.from(`\ufeff${file}`)]) {
    assert.throws(() => sdk.Committee.parse(bad), { code: "bad_committee" });
  }
});

test("proofs of possession that are right only in sum are refused", () => {
  const file = structuredClone(vectors.committees.of_4);
  const [, second, third] = file.members;
  [second.possession, third.possession] = [third.possession, second.possession];
  assert.throws(() => sdk.Committee.parse(JSON.stringify(file)), /member 1 has no proof/);
});

test("the program's own use of the pairing library changes no verdict", async () => {
  const { default: mcl } = await import("mcl-wasm");
  await mcl.init(mcl.BN254);
  const { fingerprint } = sdk.Committee.parse(JSON.stringify(vectors.committees.of_4));
  assert.equal(fingerprint, committees.of_4.fingerprint);
});

describe("signing", () => {
  for (const item of vectors.signing) {
    test(item.name, () => {
      assert.equal(item.network, committees.of_4.network);
      const options = {
        expiryMs: BigInt(item.expiry_ms),
        salt: BigInt(item.salt),
        ledgerOnly: item.ledger_only,
        committeeOnly: item.committee_only,
        after: item.after,
      };
      const { id, bytes } = new sdk.Sender(fromHex(item.seed)).sign(
        committees.of_4,
        fromHex(item.payload),
        options,
      );
      assert.deepEqual([id, toHex(bytes)], [item.expect.id, item.expect.hex]);
    });
  }
});

test("any two points of small order make a valid signature", () => {
  const plain = vector("transactions", "plain");
  for (const key of vectors.small_order_points) {
    for (const r of vectors.small_order_points) {
      plain.set(fromHex(key), 18);
      plain.set(fromHex(r + "00".repeat(32)), plain.length - 64);
      assert.equal(sdk.verifyTransaction(committees.of_4, plain).sender, key);
    }
  }
});

test("no changed byte of a pre-confirmation passes, even with its certificate remembered", () => {
  const good = vector("preconfirmations", "with its transaction");
  sdk.verifyPreconfirmation(committees.of_4, good);
  good.forEach((byte, index) => {
    const bad = good.with(index, byte ^ 1);
    assert.throws(
      () => sdk.verifyPreconfirmation(committees.of_4, bad),
      sdk.ProofError,
      `${index}`,
    );
  });
});

test("what was verified does not change with the caller's buffer", () => {
  const buffer = vector("preconfirmations", "with its transaction");
  const { bytes } = sdk.verifyPreconfirmation(committees.of_4, buffer);
  buffer.fill(0);
  assert.equal(toHex(bytes), toHex(vector("preconfirmations", "with its transaction")));
});

test("positions sort by round and then by offset, and not as fractions", () => {
  const sorted = ["1:9", "1:10", "2:0", "18446744073709551615:4294967295"];
  const positions = sorted.toReversed().map(sdk.Position.parse);
  assert.deepEqual(positions.sort((a, b) => a.compare(b)).map(String), sorted);
  for (const bad of ["1", "1:", "-1:0", "1:4294967296", "18446744073709551616:0"]) {
    assert.throws(() => sdk.Position.parse(bad), { code: "malformed" });
  }
});
