// What the client needs of its platform, for Node. ../runtime.ts is the same for browsers.

import type { OpenStream } from "../transport.js";
import { GrpcSubmitter } from "./stream.js";

export { runnerFor } from "./pool.js";
export { request, requestAndClose } from "./request.js";

export const DEFAULT_CHECK_EVERY_MS: number = 0;

export const openStream: OpenStream | undefined = (...settings) => new GrpcSubmitter(...settings);
