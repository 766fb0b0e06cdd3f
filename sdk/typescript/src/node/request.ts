// HTTP without `fetch`. Node 20's decodes whatever `content-encoding` a server names, and a bad one
// throws where nobody can catch it, or leaves the read waiting for ever. This decodes none.

import * as http from "node:http";
import * as https from "node:https";
import type { Duplex } from "node:stream";

import type { HttpRequest } from "../transport.js";
import { connect } from "./connect.js";

/** Node hands a request's options to the agent, all but `signal`. */
type Target = { host: string; port: number | string; connectSignal: AbortSignal };

/** The settings of Node's global agents. */
const POOL = { keepAlive: true, timeout: 5_000 };

export const request: HttpRequest = requestWith(POOL);
/** On a connection of its own, which is closed after the answer. */
export const requestAndClose: HttpRequest = requestWith({ keepAlive: false });

/** Makes an agent get its TCP connections from `connect`. An HTTPS agent then adds its TLS. */
function racing(agent: http.Agent): http.Agent {
  const withTls = agent instanceof https.Agent ? agent.createConnection.bind(agent) : undefined;
  const createConnection = (target: Target, done: (error: unknown, socket?: Duplex) => void) => {
    connect(target.host, Number(target.port), target.connectSignal)
      .then((socket) => withTls?.({ ...target, socket } as https.RequestOptions) ?? socket)
      .then((socket) => done(null, socket), done);
  };
  return Object.assign(agent, { createConnection });
}

function requestWith(pool: http.AgentOptions): HttpRequest {
  const [httpAgent, httpsAgent] = [racing(new http.Agent(pool)), racing(new https.Agent(pool))];
  return (url, signal, post) =>
    new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const target = new URL(url);
      const [client, agent] =
        target.protocol === "https:" ? [https, httpsAgent] : [http, httpAgent];
      const method = post ? { method: "POST", headers: post.headers } : {};
      const options = { ...method, agent, connectSignal: signal };
      const call = client.request(target, options);
      // With no error, which could reach a socket that has gone back to the pool and has no listener.
      const abort = () => call.destroy();
      signal.addEventListener("abort", abort);
      call.on("response", (body) =>
        resolve({ ok: body.statusCode === 200, status: body.statusCode!, body }),
      );
      call.on("error", reject);
      call.on("close", () => {
        signal.removeEventListener("abort", abort);
        reject(new Error("the connection was closed"));
      });
      call.end(post?.body);
    });
}
