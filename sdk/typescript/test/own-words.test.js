// A member that refuses with every code, and with each text that the client uses itself.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

import { Metadata } from "@grpc/grpc-js";
import { Client, verifyPreconfirmation } from "@larkspur/sdk";

import * as grpc from "./fakes-grpc.js";
import * as http from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const good = verifyPreconfirmation(committee, vector("preconfirmations", "with its transaction"));

const root = new URL("../src/", import.meta.url);
const sources = readdirSync(root, { recursive: true })
  .filter((name) => name.endsWith(".ts"))
  .map((name) => readFileSync(new URL(name, root), "utf8"))
  .join("");
const all = (pattern) => [...new Set(Array.from(sources.matchAll(pattern), (it) => it[1]))];
const CODES = all(/^  (\w+): "(?:never|check_fate|elsewhere|later)",$/gm);
const TEXTS = all(/new Refusal\(\s*"\w+",\s*["`]([^"`$]+)/g);
assert.ok(CODES.length > 30 && TEXTS.length > 10);

const submits = async (client) => (await client.submit(good.transaction)).status === "confirmed";
async function follows(client) {
  for await (const { header } of client.follow({ fromHeight: 1n })) return header.height === 1n;
}

const line = (body) => (response) => response.write(`${JSON.stringify(body)}\n`);
const feeds = line({ type: "batch", batch: http.base64(vector("batches", "five entries")) });
const refusesRequest = (lie) => (response) => http.answers(lie)(response.writeHead(400));
const refusesOne = (refusal) => (call, number) =>
  call.write({ refused: [{ numbers: [number], refusal }] });
const breaks =
  ({ code, message }) =>
  (call) => {
    const metadata = new Metadata();
    metadata.set("larkspur-code", code);
    call.emit("error", { code: 2, details: message, metadata });
  };

for (const [name, fakes, lies, honest, succeeds] of [
  ["a request to submit", http, refusesRequest, http.confirms(good), submits],
  ["a transaction in a stream", grpc, refusesOne, grpc.confirms(good), submits],
  ["a whole stream", grpc, breaks, grpc.confirms(good), submits],
  ["to open a feed", http, refusesRequest, feeds, follows],
  ["within a feed", http, (lie) => line({ type: "error", ...lie }), feeds, follows],
]) {
  test(`nothing changes if a member refuses ${name} in the client's own words`, async (t) => {
    let lie;
    const { urls, calls } = await fakes.serve(t, (...call) => lies(lie)(...call), honest);
    for (lie of CODES.flatMap((code) => TEXTS.map((message) => ({ code, message })))) {
      const client = new Client(committee, { memberUrls: urls, httpOnly: fakes === http });
      assert.ok(await succeeds(client).finally(() => client.close()), JSON.stringify(lie));
    }
    assert.ok(calls.includes(0));
  });
}
