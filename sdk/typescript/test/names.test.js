// Host names whose servers are silent, or do not know them.

import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { addressesOf } from "../dist/node/names.js";
import { serveNames } from "./name-server.js";

test("silent names take none of the system's threads, and delay no other name", async (t) => {
  const system = t.mock.method(dns.promises, "lookup", () => new Promise(() => {}));
  const zone = { "dead-0.test": null, "dead-1.test": null, "live.test": ["127.0.0.2"] };
  const { ignored } = await serveNames(t, zone);
  let failures = 0;
  const dead = Array.from({ length: 50 }, (_, n) =>
    assert.rejects(addressesOf(`dead-${n % 2}.test`), /no name server/).then(() => failures++),
  );
  while (new Set(ignored).size < 2) await setTimeout(10);
  assert.deepEqual([await addressesOf("live.test"), failures], [["127.0.0.2"], 0]);
  await Promise.all(dead);
  assert.equal(system.mock.callCount(), 0);
  assert.ok(ignored.length < dead.length, "callers share one look-up");
});

test("the last good answer is used until another comes", async (t) => {
  const zone = { "moving.test": ["127.0.0.2"] };
  const { ignored } = await serveNames(t, zone);
  assert.deepEqual(await addressesOf("moving.test"), ["127.0.0.2"]);
  zone["moving.test"] = null;
  while (ignored.length === 0) assert.deepEqual(await addressesOf("moving.test"), ["127.0.0.2"]);
  zone["moving.test"] = ["127.0.0.3"];
  while ((await addressesOf("moving.test"))[0] !== "127.0.0.3");
});

test("names that DNS does not know go to the system, one at a time", async (t) => {
  await serveNames(t, {});
  let running = 0;
  t.mock.method(dns.promises, "lookup", async () => {
    assert.equal(++running, 1);
    await setTimeout(50).then(() => running--);
    return [{ address: "127.0.0.4" }];
  });
  assert.deepEqual(await Promise.all(["a", "b"].map(addressesOf)), [["127.0.0.4"], ["127.0.0.4"]]);
});

test("the hosts file comes first", async (t) => {
  await serveNames(t, { localhost: ["127.0.0.9"] });
  assert.ok((await addressesOf("localhost")).includes("127.0.0.1"));
});
