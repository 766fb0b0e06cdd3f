// The SDK's own HTTP/2, against a member that writes raw frames, and against Node's server.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer as createHttp2Server } from "node:http2";
import { createServer } from "node:net";
import { test } from "node:test";
import { promisify } from "node:util";

import { GrpcConnection } from "../dist/node/grpc.js";

const [DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY] = [0, 1, 3, 4, 6, 7];

function frame(type, flags, stream, payload = []) {
  const head = Buffer.of(0, payload.length >> 8, payload.length, type, flags, 0, 0, 0, stream);
  return Buffer.concat([head, Buffer.from(payload)]);
}

/** A connection to `server`, and a function that makes a call whose `messages` are collected. */
async function connect(t, server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  const connection = new GrpcConnection(`http://127.0.0.1:${server.address().port}`);
  t.after(() => (connection.close(), server.close()));
  const call = (headers = {}, onMessage = () => {}) => {
    const messages = [];
    const collect = async (message) => onMessage(messages.push(message));
    return { ...connection.call("/path", headers, collect), messages };
  };
  return { connection, call };
}

const raw = (serve) => createServer((socket) => serve(socket.on("error", () => {})));

test("the SDK does not load Node's HTTP/2", async () => {
  const program = `await import("@larkspur/sdk"); console.log(process.moduleLoadList.join())`;
  const run = promisify(execFile);
  const { stdout } = await run(process.execPath, ["--input-type=module", "-e", program]);
  assert.match(stdout, /NativeModule tls/);
  assert.doesNotMatch(stdout, /NativeModule http2/);
});

test("calls share a connection, whatever the windows and the lengths of headers", async (t) => {
  const server = createHttp2Server({ settings: { initialWindowSize: 999, headerTableSize: 0 } });
  const tokens = [];
  server.on("stream", (stream, headers) => {
    tokens.push(headers.authorization);
    stream.on("error", () => {}).respond();
    stream.pipe(stream);
  });
  const { call } = await connect(t, server);
  // Together these exceed the client's windows.
  const sent = [0, 1, 16_379, 16_380, 3 << 20, 2 << 20].map((it) => Buffer.alloc(it, `${it}`));
  const sentTokens = [126, 127, 254, 255, 5_000].map((length) => "t".repeat(length));
  for (const [at, authorization] of sentTokens.entries()) {
    const expected = at === 1 ? sent : sent.slice(0, 4);
    const echo = call({ authorization }, (count) => count === expected.length && echo.cancel());
    for (const message of expected) await echo.write(message);
    await echo.ended;
    assert.deepEqual(echo.messages, expected);
  }
  assert.deepEqual(tokens, sentTokens);
});

test("a member that is leaving is heard to the end of its call", async (t) => {
  const frames = [
    frame(GOAWAY, 0, 0, [0, 0, 0, 1, 0, 0, 0, 0]),
    frame(DATA, 0, 3, [9, 9, 9, 9, 9]),
    frame(DATA, 8, 1, [2, 0, 0, 0, 0, 1, 0, 0]),
    frame(DATA, 0, 1, [7]),
    frame(HEADERS, 5, 1),
  ];
  const server = raw((socket) => socket.write(Buffer.concat(frames)));
  const { connection, call } = await connect(t, server);
  const { ended, messages } = call();
  assert.match(await ended, /ended the call/);
  assert.deepEqual([messages, connection.isOpen], [[Buffer.of(7)], false]);
});

for (const [name, bytes] of Object.entries({
  "HTTP/1.1": "HTTP/1.1 400 Bad Request\r\n\r\n",
  "a compressed message": frame(DATA, 0, 1, [1, 0, 0, 0, 1, 0]),
  "the head of a huge message": frame(DATA, 0, 1, [0, 0, 0x40, 0, 1]),
  "a reset": frame(RST_STREAM, 0, 1, [0, 0, 0, 7]),
  "a GOAWAY that leaves it out": frame(GOAWAY, 0, 0, Array(8).fill(0)),
  "half a setting": frame(SETTINGS, 0, 0, [0, 4, 0]),
})) {
  test(`a call that is answered with ${name} ends`, async (t) => {
    const server = raw((socket) => socket.write(bytes));
    const { ended, messages } = (await connect(t, server)).call();
    assert.doesNotMatch(`${await ended}`, /pings/);
    assert.deepEqual(messages, []);
  });
}

test("a member that pings and never reads loses its connection", async (t) => {
  const pings = Buffer.concat(Array(1_000).fill(frame(PING, 0, 0, Array(8).fill(0))));
  const flood = (socket) => socket.write(pings, (error) => error || setImmediate(flood, socket));
  const { call } = await connect(t, raw(flood));
  assert.match(await call().ended, /does not read/);
});

test("a member that answers no ping loses its connection", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const { connection, call } = await connect(t, raw(Boolean));
  const { ended } = call();
  t.mock.timers.tick(5_000);
  assert.ok(connection.isOpen);
  t.mock.timers.tick(5_000);
  assert.match(await ended, /pings/);
});

test("random frames can only end a call", async (t) => {
  for (let seed = 0; seed < 300; seed++) {
    const frames = Array.from({ length: 20 }, (_, at) => {
      const [type, flags, id, size, ...rest] = createHash("sha256")
        .update(`${seed} ${at}`)
        .digest();
      const payload = rest.slice(0, size % 13).map((byte) => (byte < 200 ? 0 : byte & 7));
      return frame(type % 11, flags & 0x2c, id % 2, payload);
    });
    const server = raw((socket) => socket.resume().end(Buffer.concat(frames)));
    const { write, ended } = (await connect(t, server)).call();
    await Promise.all([write(Buffer.alloc(100_000)), ended]);
  }
});
