// HTTP without `fetch`. Node 20's decodes whatever `content-encoding` a server names, and a bad one
// throws where nobody can catch it, or leaves the read waiting for ever. This decodes none.

import * as http from "node:http";
import * as https from "node:https";

import type { HttpRequest } from "../transport.js";

export const request: HttpRequest = (url, signal, post) =>
  new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const target = new URL(url);
    const options = post ? { method: "POST", headers: post.headers } : {};
    const call = (target.protocol === "https:" ? https : http).request(target, options);
    // With no error, which could reach a socket that has gone back to the pool and has no listener.
    const abort = () => call.destroy();
    signal.addEventListener("abort", abort);
    call.on("response", (body) => resolve({ ok: body.statusCode === 200, body }));
    call.on("error", reject);
    call.on("close", () => {
      signal.removeEventListener("abort", abort);
      reject(new Error("the connection was closed"));
    });
    call.end(post?.body);
  });
