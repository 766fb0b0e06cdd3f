// How connections are made, how often, and what is left of them when nobody waits for an answer.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer as createHttpServer } from "node:http";
import { connect, createServer, Socket } from "node:net";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";

import { Client, Sender } from "@larkspur/sdk";

import { GrpcConnection } from "../dist/node/grpc.js";
import { request } from "../dist/node/request.js";
import { refuses, serve } from "./fakes-grpc.js";
import { serveNames } from "./name-server.js";
import { committees, vectors } from "./vectors.js";

const committee = committees.of_4;
const PING = Buffer.of(0, 0, 8, 6, 0, 0, 0, 0, 0, ...Array(8).fill(0));

async function listen(t, server, port = 0, host = "127.0.0.1") {
  await once(server.listen(port, host), "listening");
  t.after(() => server.close());
  return server.address().port;
}

const resolveTo = (t, ...hosts) => serveNames(t, { "member.test": hosts });

/** An HTTP/1.1 server whose queue of connections is full, so no handshake ends until `accept`. */
async function slowServer(t) {
  const program = `
    const { parentPort, workerData } = require("node:worker_threads");
    const server = require("node:http").createServer((_, response) => response.end());
    server.listen({ host: "127.0.0.1", port: 0, backlog: 1 }, () => {
      parentPort.postMessage(server.address().port);
      Atomics.wait(workerData, 0, 0);
    });`;
  const gate = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(program, { eval: true, workerData: gate });
  const [port] = await once(worker, "message");
  const queued = [0, 1].map(() => connect(port, "127.0.0.1"));
  t.after(() => (queued.forEach((socket) => socket.destroy()), worker.terminate()));
  await Promise.all(queued.map((socket) => once(socket, "connect")));
  return { port, accept: () => (Atomics.store(gate, 0, 1), Atomics.notify(gate, 0)) };
}

/** Each resolves if it has reached an HTTP/1.1 server. */
const REACH = {
  async gRPC(url) {
    const { ended } = new GrpcConnection(url).call("/", {}, async () => {});
    assert.match(`${await ended}`, /does not speak HTTP\/2|ECONNRESET|EPIPE/);
  },
  async HTTP(url) {
    const { ok, body } = await request(url, new AbortController().signal);
    body.destroy();
    assert.ok(ok);
  },
};

for (const [name, reach] of Object.entries(REACH)) {
  test(`${name} waits for a slow address, though the next one fails`, async (t) => {
    const { port, accept } = await slowServer(t);
    await resolveTo(t, "127.0.0.1", "127.0.0.2");
    await Promise.all([reach(`http://member.test:${port}`), setTimeout(700).then(accept)]);
  });

  test(`${name} does not wait for a silent address, if the next one answers`, async (t) => {
    const { port } = await slowServer(t);
    const second = createHttpServer((_, response) => response.end());
    // No other test calls from this address, so the same port is free there.
    await listen(t, second, port, "127.254.0.2");
    await resolveTo(t, "127.0.0.1", "127.254.0.2");
    await reach(`http://member.test:${port}`);
  });

  test(`${name} says why each address failed`, async (t) => {
    await resolveTo(t, "127.0.0.2", "127.0.0.3");
    await assert.rejects(reach("http://member.test:1"), /127\.0\.0\.2:1.*127\.0\.0\.3:1/);
  });
}

/** The outcome of a program that submits to `member.test`, once it has exited by itself. */
async function outcomeOfProgram(t, hosts, port, options = {}, timeoutMs = 30_000) {
  const program = `
    import dns from "node:dns";
    import { Client, Committee, Sender } from "@larkspur/sdk";
    const [file, nameServer, options, timeoutMs] = JSON.parse(process.argv[1]);
    dns.setServers([nameServer]);
    const committee = Committee.parse(JSON.stringify(file));
    const client = new Client(committee, options);
    console.log((await client.submit(new Sender().sign(committee, ""), { timeoutMs })).status);`;
  const memberUrls = [`http://member.test:${port}`];
  const { address } = await resolveTo(t, ...hosts);
  const input = [vectors.committees.of_4, address, { memberUrls, ...options }, timeoutMs];
  const flags = ["--input-type=module", "-e", program, JSON.stringify(input)];
  return (await promisify(execFile)(process.execPath, flags, { timeout: 60_000 })).stdout.trim();
}

test("a program exits that has reached a member at its second address", async (t) => {
  const { port } = new URL((await serve(t, refuses("oversized"))).urls[0]);
  assert.equal(await outcomeOfProgram(t, ["127.0.0.2", "127.0.0.1"], port), "refused");
});

test("a program exits that has given up while it was connecting", async (t) => {
  const { port } = await slowServer(t);
  for (const httpOnly of [false, true]) {
    assert.equal(await outcomeOfProgram(t, ["127.0.0.1"], port, { httpOnly }, 300), "unknown");
  }
});

test("a member whose connections fail is tried five times a second at most", async (t) => {
  let connections = 0;
  const server = createServer((socket) => (connections++, socket.destroy()));
  const client = new Client(committee, {
    memberUrls: [`http://127.0.0.1:${await listen(t, server)}`],
  });
  const transaction = new Sender().sign(committee, "");
  const [startMs, outcomes] = [performance.now(), []];
  while (outcomes.length < 100 || connections < 2) {
    outcomes.push(client.submit(transaction, { timeoutMs: 100 }));
    await setTimeout(5);
  }
  for (const { status } of await Promise.all(outcomes)) assert.equal(status, "unknown");
  assert.ok(connections <= 1 + (performance.now() - startMs) / 200, `${connections} connections`);
});

/** A connection whose one call the member has reset, and the member's end of it. */
async function idleConnection(t) {
  const server = createServer();
  const connection = new GrpcConnection(`http://127.0.0.1:${await listen(t, server)}`);
  const { ended } = connection.call("/", {}, async () => {});
  const [socket] = await once(server, "connection");
  t.after(() => (connection.close(), socket.destroy()));
  await once(socket.on("error", Boolean), "data");
  socket.write(Buffer.of(0, 0, 4, 3, 0, 0, 0, 0, 1, 0, 0, 0, 0));
  await ended;
  assert.ok(connection.isOpen);
  return { connection, socket, closed: new Promise((resolve) => socket.on("close", resolve)) };
}

test("an idle connection is closed if a write does not leave", { timeout: 60_000 }, async (t) => {
  // Only the rule under test may close it, and not the lack of an answer to a ping.
  t.mock.timers.enable({ apis: ["setInterval"] });
  const { socket, closed } = await idleConnection(t);
  // As when the member has let the client's socket fill to the last byte.
  const { _write } = Socket.prototype;
  t.mock.method(Socket.prototype, "_write", function (...write) {
    if (this === socket) _write.apply(this, write);
  });
  socket.write(PING);
  await closed;
});

test("an idle connection answers pings, and is closed by a flood", async (t) => {
  const { connection, socket } = await idleConnection(t);
  socket.write(PING);
  await once(socket, "data");
  assert.ok(connection.isOpen);
  const unknownFrames = Buffer.concat(Array(1_000).fill(Buffer.of(0, 0, 0, 99, 0, 0, 0, 0, 0)));
  // A client that reads as far as this ping answers it.
  let isAnswered = false;
  socket.on("data", (bytes) => (isAnswered ||= bytes.includes("the last")));
  socket.write(Buffer.concat([unknownFrames, PING.subarray(0, 9), Buffer.from("the last")]));
  while (connection.isOpen && !isAnswered) await setImmediate();
  assert.ok(!isAnswered);
});
