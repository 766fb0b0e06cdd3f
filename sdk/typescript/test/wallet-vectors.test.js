// What a wallet with no network says of the directories that all three SDKs are tested on.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Client, Committee, Sender, Wallet } from "@larkspur/sdk";

const path = new URL("../../../docs/spec/wallet-vectors.json", import.meta.url);
const { seed, payload, networks } = JSON.parse(readFileSync(path, "utf8"));

function storeOf(files) {
  const held = new Map(Object.entries(files).map(([name, hex]) => [name, Buffer.from(hex, "hex")]));
  return {
    read: async (name) => held.get(name),
    create: async (name, bytes) => held.get(name) ?? held.set(name, bytes).get(name),
    names: async () => [...held.keys()],
  };
}

for (const network of networks) {
  const committee = Committee.parse(JSON.stringify(network.committee));
  for (const { name, files, outcome, unfinished } of network.directories) {
    test(name, async () => {
      const [store, options] = [storeOf(files), { timeoutMs: 200 }];
      const open = () =>
        new Wallet(new Client(committee), new Sender(Buffer.from(seed, "hex")), store);
      const said = (call) =>
        call.then(
          (it) => it.status ?? (it.length ? "listed" : "unlisted"),
          (error) => error.code ?? error,
        );
      assert.equal(await said(open().unfinished()), unfinished);
      assert.equal(await said(open().cancel("k", options)), outcome);
      assert.equal(await said(open().pay("k", payload, options)), outcome);
    });
  }
}
