import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  Client,
  ForkError,
  verifyBatch,
  verifyEvidence,
  verifyPreconfirmation,
} from "@larkspur/sdk";

import {
  answers,
  base64,
  floods,
  freezes,
  refuses,
  nonsense,
  repeats,
  serve as serveAll,
} from "./fakes.js";
import { committees, vector } from "./vectors.js";

/** A request for a member's status goes to its behaviour's `status`, if it has one. */
function serve(t, ...behaviours) {
  const routed = (behave) => (response, url) =>
    (url.pathname === "/v1/status" ? (behave.status ?? nonsense) : behave)(response, url);
  return serveAll(t, ...behaviours.map(routed));
}

const committee = committees.of_4;
const NAMES = ["five entries", "empty", "vouched for", "forced entries and a void slot"];
const log = NAMES.map((name) => vector("batches", name));

const batchLine = (bytes) => ({ type: "batch", batch: base64(bytes) });
const round = { type: "round", final_round: base64(vector("final_rounds", "the first")) };
const sends =
  (...lines) =>
  (response) =>
    response.write(lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
const sendsBatches = (...batches) => sends(...batches.map(batchLine));
const honest = (response, url) =>
  sendsBatches(...log.slice(url.searchParams.get("height") - 1))(response);

/** Follows up to the last height, and returns what was seen. */
async function follow(t, behaviours, options = {}) {
  const { urls } = await serve(t, ...behaviours);
  const seen = { heights: [], rounds: [], failovers: [] };
  const onFailover = (_, { code }) => seen.failovers.push(code);
  const client = new Client(committee, { memberUrls: urls });
  for await (const event of client.follow({
    fromHeight: 1n,
    silenceMs: 60_000,
    onFailover,
    ...options,
  })) {
    if (event.type === "round") seen.rounds.push(event.round.round);
    else if (seen.heights.push(Number(event.header.height)) === log.length) break;
  }
  return seen;
}

/** The second batch with a later log time, which still follows the first. */
const uncertified = log[1].with(32, log[1][32] + 1);

const FAULTS = {
  "starts too late": [sendsBatches(log[1]), "gap"],
  "skips a batch": [sendsBatches(log[0], log[2]), "gap"],
  "repeats a batch": [sendsBatches(log[0], log[0]), "gap"],
  "changes a batch's data": [sendsBatches(vector("batches", "reordered")), "internal"],
  "ends on a forged header": [sendsBatches(log[0], uncertified), "internal"],
  "hides a forged header before a real one": [
    sendsBatches(log[0], uncertified, log[2]),
    "internal",
  ],
  "falls behind": [sends(batchLine(log[0]), { type: "error", code: "catching_up" }), "catching_up"],
  "ends in the middle of a line": [(response) => response.end('{"type":'), "unreachable"],
  "sends a line without end": [floods, "internal"],
  "sends a line that is no object": [(response) => response.end('"text"\n'), "internal"],
  "sends a line of countless values": [
    sends(
      { ...batchLine(log[0]), pad: Array(200_000).fill([]) },
      { type: "error", code: "stalled" },
    ),
    "internal",
  ],
  "has pruned it": [refuses("pruned"), "pruned"],
};

for (const [fault, [behaviour, why]] of Object.entries(FAULTS)) {
  test(`the feed goes on elsewhere when a member ${fault}`, async (t) => {
    const { heights, failovers } = await follow(t, [behaviour, honest]);
    assert.deepEqual({ heights, failovers }, { heights: [1, 2, 3, 4], failovers: [why] });
  });
}

test("an error from onFailover ends the feed, and leaves no gap", async (t) => {
  let calls = 0;
  const onFailover = () => assert.notEqual(++calls, 1, "the logger is down");
  const options = { onFailover, silenceMs: 500, signal: AbortSignal.timeout(60_000) };
  await assert.rejects(follow(t, [sendsBatches(log[0]), honest], options), /the logger is down/);
});

test("fromHeight may be a number or a string, and is refused if it is no height", async (t) => {
  const client = new Client(committee, { memberUrls: (await serve(t, honest)).urls });
  for (const fromHeight of [-1n, 1.5, NaN, 2 ** 53, 2n ** 64n, "", "one", true]) {
    assert.throws(() => client.follow({ fromHeight }), RangeError);
  }
  for (const fromHeight of [1, "1"]) {
    assert.deepEqual((await follow(t, [honest], { fromHeight })).heights, [1, 2, 3, 4]);
  }
});

test("silence is left, and old rounds do not break it", async (t) => {
  const chatters = (response) => {
    const timer = setInterval(sends(round), 50, response);
    response.on("close", () => clearInterval(timer));
  };
  const roundFirst = (response, url) => (sends(round)(response), honest(response, url));
  const { heights, rounds } = await follow(t, [freezes, chatters, roundFirst], { silenceMs: 500 });
  assert.deepEqual({ heights, rounds }, { heights: [1, 2, 3, 4], rounds: [1n] });
});

test("a member cannot hold the feed by repeating a true round without pause", async (t) => {
  const attack = repeats(`${JSON.stringify(round)}\n`);
  const options = { silenceMs: 2_000, signal: AbortSignal.timeout(20_000) };
  assert.deepEqual((await follow(t, [attack, honest], options)).heights, [1, 2, 3, 4]);
});

test("a member cannot hold the feed by sending each batch just before its silence is up", async (t) => {
  // The batches are 20 ms of log time apart.
  const drips = (response) => {
    const left = [...log];
    const timer = setInterval(() => sendsBatches(...left.splice(0, 1))(response), 600);
    response.on("close", () => clearInterval(timer));
  };
  const { heights, failovers } = await follow(t, [drips, honest], { silenceMs: 1_000 });
  assert.deepEqual([heights, failovers[0]], [[1, 2, 3, 4], "stalled"]);
});

test("a batch that no member can send in time, as our own link is slow, still comes", async (t) => {
  const slow = (response, url) => {
    const timer = globalThis.setTimeout(honest, 700, response, url);
    response.on("close", () => clearTimeout(timer));
  };
  const options = { silenceMs: 400, signal: AbortSignal.timeout(30_000) };
  assert.deepEqual((await follow(t, [slow, slow, slow, slow], options)).heights, [1, 2, 3, 4]);
});

const headerOf = (batch) => verifyBatch(committee, batch).certified;
/** `behaviour`, with this certified header in its status. */
const showing = (bytes, behaviour) =>
  Object.assign((...call) => behaviour(...call), {
    status: answers({ certified: { certified_header: base64(bytes) } }),
  });
/** It sends the log a batch a second, which is within a `silenceMs` of 5 s. */
const replays = (response) => {
  const left = [...log];
  const timer = setInterval(() => sendsBatches(...left.splice(0, 1))(response), 1_000);
  response.on("close", () => clearInterval(timer));
};

test("a member is left when another proves that it is ahead", async (t) => {
  const ahead = showing(headerOf(log[3]).bytes, honest);
  const { heights, failovers } = await follow(t, [replays, ahead], { silenceMs: 5_000 });
  assert.deepEqual({ heights, failovers }, { heights: [1, 2, 3, 4], failovers: ["stalled"] });
});

test("a silent member is left as soon as another proves to be ahead, whatever the limit", async (t) => {
  const ahead = showing(headerOf(log[3]).bytes, honest);
  const members = [sendsBatches(log[0]), freezes, freezes, ahead];
  const options = { silenceMs: 3_600_000, signal: AbortSignal.timeout(60_000) };
  const { heights, failovers } = await follow(t, members, options);
  assert.deepEqual({ heights, failovers }, { heights: [1, 2, 3, 4], failovers: ["stalled"] });
});

/** Sends the log with each line padded to 200 kB, so many bytes at a time, 50 times a second. */
const sendsAt = (bytes) => (response, url) => {
  const lines = log.slice(url.searchParams.get("height") - 1).map(batchLine);
  let left = lines.map((line) => `${JSON.stringify(line).padEnd(200_000)}\n`).join("");
  const timer = setInterval(() => {
    response.write(left.slice(0, bytes));
    left = left.slice(bytes);
  }, 20);
  response.on("close", () => clearInterval(timer));
};

for (const sources of [1, 4]) {
  test(`a feed of ${sources} abandons no batch that is slow on our own link`, async (t) => {
    const narrow = showing(headerOf(log[3]).bytes, sendsAt(4_000));
    const { heights, failovers } = await follow(t, Array(sources).fill(narrow), { silenceMs: 800 });
    assert.deepEqual({ heights, failovers }, { heights: [1, 2, 3, 4], failovers: [] });
  });
}

test("a member cannot hold the feed by trickling a batch that is too large for a trial", async (t) => {
  const options = { silenceMs: 2_000, signal: AbortSignal.timeout(60_000) };
  const { heights, failovers } = await follow(t, [sendsAt(10), sendsAt(5_000)], options);
  assert.deepEqual({ heights, failovers }, { heights: [1, 2, 3, 4], failovers: ["stalled"] });
});

test("a member cannot hold the feed by sending other lines faster than a rival's batch", async (t) => {
  const junk = repeats(`${JSON.stringify({ type: "news" }).padEnd(30_000)}\n`);
  const options = { silenceMs: 800, signal: AbortSignal.timeout(60_000) };
  assert.deepEqual((await follow(t, [junk, sendsAt(4_000)], options)).heights, [1, 2, 3, 4]);
});

test("a claim to be ahead without a certificate moves no feed", async (t) => {
  const { bytes } = headerOf(log[3]);
  const boasts = showing(bytes.with(32, bytes[32] + 1), honest);
  const { heights, failovers } = await follow(t, [replays, boasts], { silenceMs: 5_000 });
  assert.deepEqual({ heights, failovers }, { heights: [1, 2, 3, 4], failovers: [] });
});

test("a member cannot start a feed of the newest at an old batch", async (t) => {
  const startsOld = showing(headerOf(log[0]).bytes, sendsBatches(...log));
  const { urls } = await serve(t, startsOld, showing(headerOf(log[2]).bytes, honest));
  const client = new Client(committee, { memberUrls: urls });
  const feed = client.follow();
  const { header } = (await feed.next()).value;
  await feed.return();
  assert.equal(header.height, 3n);

  // With the clock stopped at 0, only the certified header tells the time.
  let nowMs = 0;
  t.mock.method(Date, "now", () => nowMs);
  assert.equal(client.stalenessMs(header.logTimeMs - 7n), 7);
  nowMs = Number(header.logTimeMs) + 9;
  assert.equal(client.stalenessMs(header.logTimeMs), 9);
});

test("a reader's own pauses are not held against the member", async (t) => {
  let response;
  const { urls } = await serve(t, (opened) => sendsBatches(log[0])((response = opened)));
  const failovers = [];
  const options = { fromHeight: 1n, silenceMs: 2_000, onFailover: (url) => failovers.push(url) };
  const feed = new Client(committee, { memberUrls: urls }).follow(options);
  await feed.next();
  await setTimeout(2_500);
  sendsBatches(log[1])(response);
  assert.deepEqual([(await feed.next()).value.header.height, failovers], [2n, []]);
  await feed.return();
});

test("a member cannot keep the rounds back", async (t) => {
  const file = vector("preconfirmations", "the largest round");
  const { certified } = verifyPreconfirmation(committee, file);
  const attack = sends({ type: "batch", certified_header: base64(certified.bytes) });
  const controller = new AbortController();
  const options = {
    headersOnly: true,
    fromHeight: undefined,
    silenceMs: 2_000,
    signal: controller.signal,
  };
  const { heights, failovers } = await follow(t, [attack, () => controller.abort()], options);
  assert.deepEqual([heights, failovers[0]], [[], "stalled"]);
});

test("the feed fails once f+1 members have pruned it and none has more", async (t) => {
  await assert.rejects(follow(t, [refuses("pruned"), refuses("pruned")]), { code: "pruned" });
});

test("a certified fork ends the feed with evidence", async (t) => {
  // The file's two claims are headers of 390 bytes, each followed by a flag.
  const file = vector("evidence", "another parent");
  const headers = [file.subarray(5, 395), file.subarray(397, 787)];
  const lines = headers.map((bytes) => ({ type: "batch", certified_header: base64(bytes) }));
  const options = { headersOnly: true, fromHeight: undefined };
  await assert.rejects(follow(t, [sends(...lines)], options), (error) => {
    assert.ok(error instanceof ForkError);
    assert.deepEqual(verifyEvidence(committee, error.evidence), verifyEvidence(committee, file));
    return true;
  });
});

test("aborting ends the feed without an error", async (t) => {
  const controller = new AbortController();
  const { heights } = await follow(t, [() => controller.abort()], { signal: controller.signal });
  assert.deepEqual(heights, []);
});

const roundLine = (name) => ({ type: "round", final_round: base64(vector("final_rounds", name)) });

for (const sentAfter of [0, 1, 3]) {
  test(`a round that settles another log is raised, if sent after ${sentAfter} batches`, async (t) => {
    const lines = log
      .map(batchLine)
      .toSpliced(sentAfter, 0, roundLine("of a log that forks at height 1"));
    await assert.rejects(follow(t, [sends(...lines)]), { name: "SettledElsewhere" });
  });
}

test("a round is given after the last batch that it settles", async (t) => {
  const { urls } = await serve(t, sends(round, ...log.map(batchLine)));
  const types = [];
  for await (const { type } of new Client(committee, { memberUrls: urls }).follow()) {
    if (types.push(type) === 5) break;
  }
  assert.deepEqual(types, ["batch", "batch", "batch", "round", "batch"]);
});

/** Serves its log and no round, as a member does whose log the ledger has rejected. */
const mismatches = (response, url) => {
  const lines = log
    .slice(url.searchParams.get("height") - 1)
    .map((batch) => ({ ...batchLine(batch), certified_header: base64(headerOf(batch).bytes) }));
  sends(...lines, { type: "error", code: "ledger_mismatch" })(response);
};
const hasClosed = (name) => answers({ settled: roundLine(name) });
const FORKED = "of a log that forks at height 1";

/** The heights that a feed gives, which asks `ledger` often, until `ledger` has had `calls` calls. */
async function followBeside(t, ledger, members, fromHeight, calls = Infinity) {
  const { setInterval } = globalThis;
  t.mock.method(globalThis, "setInterval", (work, ms) => setInterval(work, Math.min(ms, 200)));
  const controller = new AbortController();
  const heights = [];
  const counted = (response) => {
    if (heights.at(-1) === log.length && --calls === 0) controller.abort();
    ledger(response);
  };
  const [ledgerUrl] = (await serveAll(t, counted)).urls;
  const client = new Client(committee, {
    memberUrls: (await serve(t, ...members)).urls,
    ledgerUrl,
  });
  t.after(() => controller.abort());
  for await (const { header } of client.follow({ fromHeight, signal: controller.signal })) {
    heights.push(Number(header.height));
  }
  return heights;
}

for (const fromHeight of [1n, 4n]) {
  test(`a round that the members keep back is raised in a feed from ${fromHeight}`, async (t) => {
    const members = [refuses("pruned"), mismatches];
    await assert.rejects(followBeside(t, hasClosed(FORKED), members, fromHeight), {
      name: "SettledElsewhere",
    });
  });
}

const HARMLESS_LEDGERS = {
  agrees: hasClosed("the first"),
  "is forged": hasClosed("another signer"),
  "is frozen": freezes,
};

for (const [what, ledger] of Object.entries(HARMLESS_LEDGERS)) {
  test(`a feed goes on beside a ledger that ${what}`, async (t) => {
    assert.deepEqual(await followBeside(t, ledger, [mismatches], 1n, 5), [1, 2, 3, 4]);
  });
}

test("a feed keeps no connection to the ledger between polls", async (t) => {
  const sockets = [];
  const ledger = (response) => {
    sockets.push(response.socket);
    // The feed must close it even if the ledger would not.
    hasClosed("the first")(response.setHeader("connection", "keep-alive"));
  };
  await followBeside(t, ledger, [mismatches], 1n, 5);
  assert.equal(new Set(sockets).size, sockets.length);
  await Promise.all(sockets.map((it) => it.closed || new Promise((end) => it.on("close", end))));
});

test("a header without a certificate is not held against the ledger", async (t) => {
  const { bytes } = headerOf(log[1]);
  const forged = { type: "batch", certified_header: base64(bytes.with(32, bytes[32] + 1)) };
  const forges = (response, url) =>
    (url.searchParams.get("height") === "2" ? sends(forged) : mismatches)(response, url);
  assert.deepEqual(await followBeside(t, hasClosed(FORKED), [forges], 4n, 5), [4]);
});
