// The feed of chosen senders, from a real follower.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Client, Committee, Sender, verifyPreconfirmation } from "@larkspur/sdk";

import { base64, serve } from "./fakes.js";
import { startNetwork } from "./network.js";
import { vectors } from "./vectors.js";

const network = await startNetwork();
const committee = Committee.parse(network.committeeText);
const follower = await network.startFollower();
const client = new Client(committee, { followerUrls: [follower] });
after(() => (client.close(), network.stop()));

const keys = Array.from({ length: 7 }, () => new Sender());
const senders = keys.slice(0, 2).map((key) => key.publicKey);
const summary = ({ position, transaction }) => `${position} ${transaction.id}`;

/** Returns the pre-confirmations of the chosen senders' among them. */
async function send(count) {
  const signed = Array.from({ length: count }, (_, n) =>
    keys[n % keys.length].sign(committee, `${n}`),
  );
  return (await Promise.all(signed.map((it) => client.submit(it))))
    .map((outcome) => outcome.preconfirmation)
    .filter(({ transaction }) => senders.includes(transaction.sender))
    .sort((a, b) => a.position.compare(b.position));
}

async function assertGives(client, expected, onFailover) {
  const given = [];
  const fromHeight = expected[0].certified.header.height;
  for await (const { entries = [] } of client.follow({ senders, fromHeight, onFailover })) {
    for (const entry of entries) {
      given.push(summary(entry));
      assert.equal(
        summary(verifyPreconfirmation(client.committees, entry.preconfirmation.bytes)),
        summary(entry),
      );
    }
    if (given.length >= expected.length) break;
  }
  assert.deepEqual(given, expected.map(summary));
}

test("it gives just their entries, each with a proof", async () => {
  await assertGives(client, [...(await send(1)), ...(await send(501))]);
});

test("pages give a span of time, and a follower that gives another span is left", async (t) => {
  const [earlier, expected, later] = [await send(5), await send(501), await send(5)];
  await assertGives(client, [...earlier, ...expected, ...later]);
  const [sinceMs, untilMs] = [expected, later].map(([it]) => it.certified.header.logTimeMs);
  const fromHeight = earlier[0].certified.header.height;
  const read = async (followerUrls) => {
    const search = new Client(committee, { followerUrls });
    for (;;) {
      const pages = [];
      try {
        for await (const page of search.findEntries({ senders, sinceMs, untilMs, fromHeight })) {
          pages.push(page);
        }
      } catch (error) {
        if (error.code === "catching_up") continue;
        throw error;
      }
      assert.equal(pages.at(-1).searchedUntilMs, untilMs);
      assert.equal(pages.at(-1).nextHeight, later[0].certified.header.height);
      return pages.flatMap((page) => page.batches.flatMap(({ entries }) => entries.map(summary)));
    }
  };
  assert.deepEqual(await read([follower]), expected.map(summary));

  const query = `senders=${senders}&height=${fromHeight}&until_ms=${untilMs}`;
  const wider = await (await fetch(`${follower}/v1/entries?${query}`)).text();
  const [liar] = (await serve(t, (response) => response.end(wider))).urls;
  assert.deepEqual(await read([liar, follower]), expected.map(summary));
  await assert.rejects(read([liar]), /other heights or times/);
  assert.throws(() => new Client(committee).findEntries({ senders }), /followerUrls/);
});

test("a follower that changes an excerpt, or adds another sender's entry, is left", async (t) => {
  const expected = await send(5);
  await assertGives(client, expected);
  const { header } = expected[0].certified;
  const excerptOf = async (senders) => {
    let text = "";
    const { body } = await fetch(
      `${follower}/v1/excerpts?senders=${senders}&height=${header.height}`,
    );
    for await (const bytes of body) {
      const [, rounds, found] =
        /^([^]*?)[^\n]*"excerpt":"(.*?)"/.exec((text += Buffer.from(bytes))) ?? [];
      if (found) return { rounds, bytes: Buffer.from(found, "base64") };
    }
  };
  const { rounds, bytes } = await excerptOf(senders);
  const at = bytes.indexOf(expected[0].transaction.bytes);
  const flipped = (at) => bytes.with(at, bytes.at(at) ^ 1);
  const changes = {
    "the certificate": flipped(at - 9),
    "a slot": flipped(at - 1),
    "a salt": flipped(at + 50),
    "a signature": flipped(at + expected[0].transaction.bytes.length - 40),
    "the end": flipped(-1),
    "the senders": (await excerptOf(keys.map((key) => key.publicKey))).bytes,
  };
  for (const [what, changed] of Object.entries(changes)) {
    const line = JSON.stringify({ type: "batch", excerpt: base64(changed) });
    const { urls } = await serve(t, (response) => response.write(`${rounds}${line}\n`));
    const left = [];
    const reader = new Client(committee, { followerUrls: [...urls, follower] });
    await assertGives(reader, expected, (url, { code }) => left.push([url, code]));
    assert.deepEqual(left[0], [urls[0], "internal"], what);
  }
});

test("it needs a follower, and a list of keys", async () => {
  await assert.rejects(new Client(committee).follow({ senders }).next(), { code: "unknown_path" });
  for (const bad of [[], "", senders[0], [`${senders[0]}&height=1`], Array(101).fill(senders[0])]) {
    assert.throws(() => client.follow({ senders: bad }), RangeError);
  }
});

test("a search ends though a follower would send empty pages for ever", async (t) => {
  const { urls } = await serve(t, (response, url) => {
    const next_height = Number(url.searchParams.get("height")) + 1;
    response.end(JSON.stringify({ excerpts: [], next_height, searched_until_ms: 0 }));
  });
  const pages = new Client(committee, { followerUrls: urls }).findEntries({ senders });
  for (let taken = 0; taken < 10_000; taken++) await pages.next();
  await assert.rejects(pages.next(), /in a row were empty/);
});

test("a last page needs a header that shows that it covers the span", async (t) => {
  const { certified } = await new Client(committee).upgrade((await send(1))[0]);
  const [ours, reachedMs] = [base64(certified.bytes), Number(certified.header.logTimeMs) + 1];
  const foreign = base64(Buffer.from(vectors.certified_headers[0].hex, "hex"));
  for (const [certified_header, searched_until_ms, untilMs, why] of [
    [ours, reachedMs, reachedMs],
    [ours, 1_000, 2_000, { code: "catching_up" }],
    [ours, reachedMs + 1, reachedMs + 1, /beyond/],
    [foreign, 1, 1, /network/],
    [undefined, reachedMs, reachedMs, /upgrade/],
  ]) {
    const page = {
      excerpts: [],
      next_height: 1,
      searched_until_ms,
      is_last: true,
      certified_header,
    };
    const { urls } = await serve(t, (response) => response.end(JSON.stringify(page)));
    const next = new Client(committee, { followerUrls: urls })
      .findEntries({ senders, untilMs })
      .next();
    await (why ? assert.rejects(next, why) : next);
  }
});
