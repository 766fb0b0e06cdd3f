// A member that attacks Node's own HTTP client. An exception that nobody catches fails the test.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Client, Ledger, verifyPreconfirmation } from "@larkspur/sdk";

import { confirms, serve } from "./fakes.js";
import { committees, vector } from "./vectors.js";

const committee = committees.of_4;
const good = verifyPreconfirmation(committee, vector("preconfirmations", "with its transaction"));

const OK = "HTTP/1.1 200 OK\r\n";
const ANSWERS = {
  "many content encodings": `${OK}content-encoding: ${"gzip,".repeat(5)}gzip\r\n\r\n{}`,
  "a false content encoding": `${OK}content-encoding: gzip\r\n\r\n{}`,
  "a change of protocol": "HTTP/1.1 101 OK\r\nconnection: upgrade\r\nupgrade: other\r\n\r\n",
  "a redirection": "HTTP/1.1 307 OK\r\nlocation: /\r\ncontent-length: 0\r\n\r\n",
  "only an interim answer": "HTTP/1.1 100 Continue\r\n\r\n",
  "a short body": `${OK}content-length: 9\r\n\r\n{}`,
  "a bad chunk": `${OK}transfer-encoding: chunked\r\n\r\n1\r\n{\r\nz\r\n`,
  "two answers": `${OK}content-length: 2\r\n\r\n{}`.repeat(2),
  "bytes after the answer": `${OK}content-length: 2\r\n\r\n{}nonsense`,
  "endless headers": `${OK}a: ${"b".repeat(1 << 20)}`,
  "no HTTP": "nonsense",
};

for (const [name, answer] of Object.entries(ANSWERS)) {
  test(`a member that sends ${name} only fails`, { timeout: 30_000 }, async (t) => {
    const server = createServer((socket) => {
      socket.on("error", () => {}).once("data", () => socket.end(answer));
    });
    t.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    const faulty = `http://127.0.0.1:${server.address().port}`;

    const { urls } = await serve(t, confirms(good));
    const client = new Client(committee, { memberUrls: [faulty, ...urls], hedgeAfterMs: 60_000 });
    assert.deepEqual(await client.lookup(good.id), good);

    const stop = new AbortController();
    const options = { signal: stop.signal, silenceMs: 60_000, onFailover: () => stop.abort() };
    const feed = new Client(committee, { memberUrls: [faulty] }).follow(options);
    assert.equal((await feed.next()).done, true);
  });
}

test("a request that the ledger never answers is made again", { timeout: 20_000 }, async (t) => {
  const server = createServer((socket) => socket.on("error", () => {}));
  t.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const ledger = new Ledger(committee, `http://127.0.0.1:${server.address().port}`);

  t.mock.timers.enable({ apis: ["setTimeout"] });
  const round = ledger.finalRound({ timeoutMs: Infinity });
  const [ignored] = await once(server, "connection");
  const ticking = setInterval(() => t.mock.timers.tick(1_000), 10);
  t.after(() => (clearInterval(ticking), ignored.destroy()));
  server.on("connection", (socket) => socket.end(`${OK}content-length: 2\r\n\r\n{}`));
  assert.equal(await round, undefined);
});

// With `node:http2` it aborted within about 16 s, at a time that depended on the garbage collector.
test("a member cannot abort Node with a header block that never ends", async (t) => {
  const program = fileURLToPath(new URL("aborting-member.js", import.meta.url));
  const [stop, run] = [new AbortController(), promisify(execFile)];
  t.after(() => stop.abort());
  const options = { timeout: 40_000, signal: stop.signal };
  const runs = Array.from({ length: 3 }, () => run(process.execPath, [program], options));
  const { signal, stderr } = await Promise.race(runs.map((it) => it.catch((error) => error)));
  assert.equal(signal, "SIGTERM", stderr.match(/Assertion failed.*/)?.[0] ?? stderr);
});
