// Connecting to a name that has several addresses, by "happy eyeballs" (RFC 8305).
//
// Node 20 abandons an attempt when it starts the next, so it never reaches a server that is more
// than 250 ms away if the last address is unusable. Here the attempts race.

import { type Socket, connect as connectTcp, isIP } from "node:net";

import { addressesOf } from "./names.js";

/** The next address is tried after this long, or as soon as an attempt fails. */
const ATTEMPT_DELAY_MS = 250;
/** Bounds the sockets that a member can make us open with one name. */
const MAX_ADDRESSES = 16;

/** The first TCP connection to be made. `signal` matters only until then. */
export function connect(host: string, port: number, signal: AbortSignal): Promise<Socket> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const attempts = new Set<Socket>();
    const failures: string[] = [];
    let timer: NodeJS.Timeout | undefined;

    const stop = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", abort);
      for (const socket of attempts) socket.destroy();
      attempts.clear();
    };
    const fail = (error: unknown) => (stop(), reject(error));
    const abort = () => fail(new Error("the connection was closed"));
    const tryNext = (untried: string[]) => {
      clearTimeout(timer);
      const address = untried.shift();
      if (address === undefined) {
        if (attempts.size === 0) fail(new Error(failures.join(", ")));
        return;
      }
      timer = setTimeout(tryNext, ATTEMPT_DELAY_MS, untried);
      const socket = connectTcp({ host: address, port, noDelay: true });
      attempts.add(socket);
      socket.on("error", ({ message }) => {
        if (!attempts.delete(socket)) return;
        failures.push(message);
        tryNext(untried);
      });
      socket.on("connect", () => {
        attempts.delete(socket);
        stop();
        resolve(socket);
      });
    };

    signal.addEventListener("abort", abort);
    addressesOf(host)
      .then((addresses) => {
        if (!signal.aborted) tryNext(alternating(addresses).slice(0, MAX_ADDRESSES));
      })
      .catch(fail);
  });
}

/** The resolver's order, but with IPv4 and IPv6 in turn. */
function alternating(addresses: readonly string[]): string[] {
  const counts: Record<number, number> = {};
  return addresses
    .map((address) => ({
      address,
      turn: (counts[isIP(address)] = (counts[isIP(address)] ?? 0) + 1),
    }))
    .sort((a, b) => a.turn - b.turn)
    .map(({ address }) => address);
}
