// What the client needs of its platform, for browsers. In Node, `#runtime` resolves to
// node/runtime.ts, which has worker threads and gRPC.

import { type Runner, TASKS } from "./tasks.js";
import type { Committee } from "./proof/committee.js";
import type { HttpRequest, OpenStream } from "./transport.js";

/** A certificate check blocks the thread here, so a feed spaces its checks by this much. */
export const DEFAULT_CHECK_EVERY_MS: number = 100;

export function runnerFor(committee: Committee): Runner {
  return async (task, bytes, later) => TASKS[task](later ?? committee, bytes);
}

export const request: HttpRequest = async (url, signal, post) => {
  const method = post ? "POST" : "GET";
  const response = await fetch(url, { signal, redirect: "error", method, ...post });
  return { ok: response.ok, status: response.status, body: bodyOf(response) };
};

/** A page cannot close a connection that `fetch` has opened. The ledger does, when it runs short. */
export const requestAndClose: HttpRequest = request;

async function* bodyOf(response: Response): AsyncGenerator<Uint8Array, void> {
  const reader = response.body?.getReader();
  while (reader) {
    const { done, value } = await reader.read();
    if (done) return;
    yield value;
  }
}

/** Browsers cannot speak gRPC. */
export const openStream: OpenStream | undefined = undefined;
