// Failover, hedging and refusals, against scripted members. Every test runs over both transports.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client, Sender, verifyPreconfirmation } from "@larkspur/sdk";

import * as grpc from "./fakes-grpc.js";
import * as http from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const good = verifyPreconfirmation(committee, vector("preconfirmations", "with its transaction"));
const summary = ({ status, refusal }) => `${status} ${refusal.code} ${refusal.retry}`;

describe("HTTP", () => defineTests(http, { httpOnly: true }));
describe("gRPC", () => defineTests(grpc, {}));

function defineTests(fakes, transport) {
  const { floods, freezes, hangsUp, inTurn, nonsense, refuses, serve } = fakes;
  const confirms = fakes.confirms(good);
  const forges = fakes.confirms(good, (bytes) => bytes.with(300, bytes[300] ^ 1));

  /** Unless a test is about hedging, a busy machine must not set it off. */
  async function clientOf(t, behaviours, hedgeAfterMs = 60_000, options = {}) {
    const { urls, ...seen } = await serve(t, ...behaviours);
    const client = new Client(committee, {
      memberUrls: urls,
      hedgeAfterMs,
      ...transport,
      ...options,
    });
    t.after(() => client.close());
    return { client, urls, ...seen };
  }

  test("a client that asks for a final certificate never takes an early one", async (t) => {
    const early = verifyPreconfirmation(committee, vector("preconfirmations", "early"));
    for (const certificate of ["early", "final"]) {
      const members = [fakes.confirms(early), confirms];
      const { client } = await clientOf(t, members, undefined, { certificate });
      const { preconfirmation } = await client.submit(good.transaction);
      assert.equal(preconfirmation.certified.kind, certificate);
    }
  });

  const FAULTS = {
    "is overloaded": refuses("overloaded"),
    "falsely refuses for good": refuses("bad_signature"),
    "hangs up": hangsUp,
    "forges a certificate": forges,
    "answers nonsense": nonsense,
    "answers without end": floods,
  };

  for (const [fault, behaviour] of Object.entries(FAULTS)) {
    test(`a member that ${fault} is passed over, and not asked first again`, async (t) => {
      const { client, calls } = await clientOf(t, [behaviour, confirms]);
      assert.deepEqual(await client.submit(good.transaction), {
        status: "confirmed",
        preconfirmation: good,
      });
      await client.submit(good.transaction);
      assert.deepEqual(calls, [0, 1, 1]);
    });
  }

  test("frozen members are hedged against", async (t) => {
    const { client } = await clientOf(t, [freezes, freezes, confirms], 20);
    assert.equal((await client.submit(good.transaction)).status, "confirmed");
  });

  test("a refusal that may pass is tried again", async (t) => {
    const { client } = await clientOf(t, [inTurn(refuses("segment_full"), confirms)]);
    assert.equal((await client.submit(good.transaction)).status, "confirmed");
  });

  test("a final refusal takes f+1 members who agree", async (t) => {
    const { client, calls } = await clientOf(t, [
      refuses("malformed"),
      refuses("expired"),
      refuses("expired"),
      confirms,
    ]);
    assert.equal(summary(await client.submit(good.transaction)), "refused expired check_fate");
    assert.deepEqual(calls, [0, 1, 2]);
  });

  test("if a member may have taken it, only a fault of the bytes is final", async (t) => {
    const summaries = {
      bad_signature: "refused bad_signature never",
      expired: "unknown expired check_fate",
    };
    for (const [code, expected] of Object.entries(summaries)) {
      const { client } = await clientOf(t, [hangsUp, refuses(code), refuses(code)]);
      assert.equal(summary(await client.submit(good.transaction)), expected);
    }
  });

  test("when all refuse until time runs out, it is refused with advice", async (t) => {
    const overloaded = refuses("overloaded", 5_000);
    const { client, calls } = await clientOf(t, [overloaded, overloaded]);
    assert.equal(
      summary(await client.submit(good.transaction, { timeoutMs: 3_000 })),
      "refused overloaded elsewhere",
    );
    assert.deepEqual(calls, [0, 1]);
  });

  for (const [fault, behaviour] of Object.entries({
    freezes,
    "hangs up": hangsUp,
    "says pending": refuses("pending"),
  })) {
    test(`if one member ${fault}, others' refusals leave the outcome unknown`, async (t) => {
      const { client } = await clientOf(
        t,
        [behaviour, refuses("expired"), refuses("overloaded")],
        20,
      );
      assert.equal((await client.submit(good.transaction, { timeoutMs: 400 })).status, "unknown");
    });
  }

  test("a good proof of another transaction confirms nothing", async (t) => {
    const { client } = await clientOf(t, [confirms]);
    const mine = new Sender().sign(committee, "mine");
    assert.equal((await client.submit(mine, { timeoutMs: 1_000 })).status, "unknown");
  });

  test("a caller can abort", async (t) => {
    const controller = new AbortController();
    const { client } = await clientOf(t, [() => controller.abort()]);
    await assert.rejects(client.submit(good.transaction, { signal: controller.signal }), {
      name: "AbortError",
    });
  });

  test("submissions beyond maxInFlight wait for room, and aborting makes some", async (t) => {
    const controller = new AbortController();
    const called = fakes.signal();
    const { client, calls } = await clientOf(t, [inTurn(called.resolve, confirms)], 60_000, {
      maxInFlight: 1,
    });
    const first = client.submit(good.transaction, { signal: controller.signal });
    const second = client.submit(good.transaction);
    await called.promise;
    assert.equal(await Promise.race([client.ready(), second, setTimeout(100, "waits")]), "waits");
    assert.deepEqual(calls, [0]);
    controller.abort();
    await assert.rejects(first, { name: "AbortError" });
    assert.equal((await second).status, "confirmed");
  });

  test("a renewed token is used from the next submission on", async (t) => {
    let token = "first";
    const { client, tokens } = await clientOf(t, [confirms], 60_000, { token: () => token });
    await client.submit(good.transaction);
    token = "second";
    await client.submit(good.transaction);
    assert.deepEqual(tokens, ["first", "second"]);
  });

  test("a stream that began without a token is not used with one", async (t) => {
    let token = "";
    const callers = [];
    const notes = (call, ...rest) => (callers.push(call), confirms(call, ...rest));
    const { client, tokens } = await clientOf(t, [notes], 60_000, { token: () => token });
    await client.submit(good.transaction);
    token = "first";
    assert.equal((await client.submit(good.transaction)).status, "confirmed");
    assert.equal(tokens.at(-1), "first");
    assert.notEqual(callers[0], callers.at(-1));
  });

  test("each member is shown the token that the function gives for it", async (t) => {
    const token = async (url) => `for-${new URL(url).port}`;
    const { client, urls, tokens } = await clientOf(t, [refuses("overloaded"), confirms], 60_000, {
      token,
    });
    await client.submit(good.transaction);
    assert.deepEqual(tokens, await Promise.all(urls.map(token)));
  });
}

test("a call that has fallen silent is replaced, although a submission waits on it", async (t) => {
  let lost;
  const { urls } = await grpc.serve(t, (call, number) => {
    if (call !== (lost ??= call)) grpc.confirms(good)(call, number);
  });
  const client = new Client(committee, { memberUrls: urls });
  t.after(() => client.close());
  assert.equal((await client.submit(good.transaction, { timeoutMs: 90_000 })).status, "confirmed");
});
