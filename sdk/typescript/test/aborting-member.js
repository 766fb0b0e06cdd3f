// A program for transport.test.js: a client whose process makes garbage, and a member that stops
// reading and then sends a header block that never ends. It runs until it is killed, or aborts.

import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Sender } from "@larkspur/sdk";

import { committees } from "./vectors.js";

const [HEADERS, SETTINGS, WINDOW_UPDATE, CONTINUATION] = [1, 4, 8, 9];

function frame(kind, flags, stream, payload = "") {
  const head = Buffer.of(0, 0, payload.length, kind, flags, 0, 0, 0, stream);
  return Buffer.concat([head, Buffer.from(payload, "latin1")]);
}

const server = createServer(async (socket) => {
  socket.on("error", () => {});
  // With such windows the client writes until the socket is full.
  socket.write(frame(SETTINGS, 0, 0, "\0\x04\x7f\0\0\0"));
  socket.write(Buffer.concat([frame(SETTINGS, 1, 0), frame(WINDOW_UPDATE, 0, 0, "\x70\0\0\0")]));
  socket.on("data", function stopReading(bytes) {
    if (!bytes.includes("xxxxxxxx")) return;
    socket.off("data", stopReading).pause();
    const endless = Array(20).fill(frame(CONTINUATION, 0, 1));
    const block = Buffer.concat([frame(HEADERS, 0, 1, "\x88\0\x03abc\x03def"), ...endless]);
    setTimeout(() => socket.write(block), 100);
    setTimeout(() => socket.destroy(), 600);
  });
});
await once(server.listen(0, "127.0.0.1"), "listening");

(function makeGarbage() {
  Array.from({ length: 20 }, () => Buffer.alloc(1 << 20));
  setImmediate(makeGarbage);
})();

const [committee, sender] = [committees.of_4, new Sender()];
const memberUrls = Array(4).fill(`http://127.0.0.1:${server.address().port}`);
for (;;) {
  const client = new Client(committee, { memberUrls });
  const submit = () =>
    client.submit(sender.sign(committee, "x".repeat(60_000)), { timeoutMs: 400 });
  const ended = Promise.allSettled(Array.from({ length: 150 }, submit));
  await sleep(500);
  client.close();
  await ended;
}
