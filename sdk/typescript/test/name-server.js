// A name server on loopback.

import { createSocket } from "node:dgram";
import dns from "node:dns";
import { once } from "node:events";

const A = 1;

/**
 * Makes this process ask a new server until the test ends. `zone` maps each name to its IPv4
 * addresses, or to `null` if queries for it are ignored. Other names do not exist.
 */
export async function serveNames(t, zone) {
  const [socket, before, ignored] = [createSocket("udp4"), dns.getServers(), []];
  socket.on("message", (query, { port, address }) => {
    const labels = [];
    let at = 12;
    for (; query[at] > 0; at += 1 + query[at])
      labels.push(query.subarray(at + 1).subarray(0, query[at]));
    const name = labels.join(".").toLowerCase();
    if (zone[name] === null) return ignored.push(name);
    const found = query.readUInt16BE(at + 1) === A ? (zone[name] ?? []) : [];
    const head = [0x81, name in zone ? 0x80 : 0x83, 0, 1, 0, found.length, 0, 0, 0, 0];
    const records = found.flatMap((it) => [
      0xc0,
      12,
      0,
      A,
      0,
      1,
      0,
      0,
      0,
      0,
      0,
      4,
      ...it.split("."),
    ]);
    const answer = [...query.subarray(0, 2), ...head, ...query.subarray(12, at + 5), ...records];
    socket.send(Buffer.from(answer), port, address);
  });
  await once(socket.bind(0, "127.0.0.1"), "listening");
  const address = `127.0.0.1:${socket.address().port}`;
  dns.setServers([address]);
  t.after(() => (dns.setServers(before), socket.close()));
  return { address, ignored };
}
