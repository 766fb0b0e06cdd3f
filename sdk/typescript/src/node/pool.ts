// Worker threads that sign and verify, so that the event loop never waits for a signature or a Merkle tree.

import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

import type { Task, Runner } from "../tasks.js";
import type { Committee } from "../proof/committee.js";
import { ProofError } from "../proof/error.js";
import type { File, Reply, Request } from "./worker.js";

const MAX_THREADS = Math.min(Math.max(availableParallelism() - 1, 1), 6);
/** Tasks travel together up to these bounds, which spreads the cost of a message. */
const MAX_REQUEST_TASKS = 64;
const MAX_REQUEST_BYTES = 64 << 10;
/** One request runs and one waits, so that a thread does not idle while the event loop is busy. */
const MAX_REQUESTS_PER_THREAD = 2;

interface Job {
  readonly committee: Committee;
  readonly task: Task;
  readonly bytes: Uint8Array;
  resolve(result: Uint8Array | void): void;
  reject(error: Error): void;
}

interface Thread {
  readonly worker: Worker;
  ready: boolean;
  /** The fingerprints of the committees that it has been sent. */
  readonly known: Set<string>;
  /** The jobs of each unanswered request, oldest first. */
  readonly requests: Job[][];
}

const pools = new WeakMap<Committee, Pool>();
const collected = new FinalizationRegistry<Pool>((pool) => pool.close());

/** All users of a committee share its threads, which end when it is garbage-collected. */
export function runnerFor(committee: Committee): Runner {
  if (!pools.has(committee)) {
    const pool = new Pool({ ...committee });
    pools.set(committee, pool);
    collected.register(committee, pool);
  }
  return (task, bytes, later) => pools.get(committee)!.run(later ?? committee, task, bytes);
}

/** Starts one thread at once, and more when tasks have to wait. Idle threads let Node exit. */
class Pool {
  readonly #file: File;
  readonly #threads = new Set<Thread>();
  /** It holds only tasks that a caller is waiting for. */
  readonly #queue: Job[][] = [];
  #lastRequestBytes = 0;
  #scheduled = false;
  #closing = false;

  constructor(file: File) {
    this.#file = file;
    this.#startThread();
  }

  run(committee: Committee, task: Task, bytes: Uint8Array): Promise<Uint8Array | void> {
    return new Promise((resolve, reject) => {
      let jobs = this.#queue.at(-1);
      if (
        !jobs ||
        jobs[0]!.committee !== committee ||
        jobs.length >= MAX_REQUEST_TASKS ||
        this.#lastRequestBytes >= MAX_REQUEST_BYTES
      ) {
        this.#queue.push((jobs = []));
        this.#lastRequestBytes = 0;
      }
      jobs.push({ committee, task, bytes, resolve, reject });
      this.#lastRequestBytes += bytes.length;
      if (!this.#scheduled) setImmediate(() => this.#dispatch());
      this.#scheduled = true;
    });
  }

  /** Ends the threads, once the tasks under way are done. */
  close(): void {
    this.#closing = true;
    this.#dispatch();
  }

  #dispatch(): void {
    this.#scheduled = false;
    const threads = [...this.#threads];
    const allBusy = threads.every(({ ready, requests }) => ready && requests.length > 0);
    if (this.#queue.length > 0 && allBusy && threads.length < MAX_THREADS) this.#startThread();

    for (let depth = 1; depth <= MAX_REQUESTS_PER_THREAD; depth++) {
      for (const thread of threads) {
        const jobs = thread.ready && thread.requests.length < depth && this.#queue.shift();
        if (jobs) send(thread, jobs);
      }
    }
    for (const { worker, requests } of this.#threads) {
      if (requests.length + this.#queue.length > 0) worker.ref();
      else if (this.#closing) void worker.terminate();
      else worker.unref();
    }
  }

  #startThread(): void {
    // Some of the parent's flags, such as --input-type, would stop a worker from starting.
    const options = { workerData: this.#file, execArgv: [] };
    const worker = new Worker(new URL("./worker.js", import.meta.url), options);
    const thread: Thread = {
      worker,
      ready: false,
      known: new Set([this.#file.fingerprint]),
      requests: [],
    };
    this.#threads.add(thread);
    worker.on("message", (reply: Reply) => {
      thread.ready = true;
      const jobs = thread.requests.shift() ?? [];
      this.#dispatch();
      jobs.forEach((job, index) => {
        const result = reply[index];
        if (!result || result instanceof Uint8Array) job.resolve(result);
        else job.reject(new ProofError(result.code, result.message));
      });
    });
    worker.on("error", (cause) => {
      this.#threads.delete(thread);
      // The queue fails too, or a worker that cannot start would be restarted without end.
      const error = new Error(`A worker thread failed: ${cause}`, { cause });
      for (const job of [...thread.requests, ...this.#queue.splice(0)].flat()) job.reject(error);
    });
    worker.unref();
  }
}

function send({ worker, known, requests }: Thread, jobs: Job[]): void {
  const lengths = jobs.map((job) => job.bytes.length);
  const bytes = new Uint8Array(lengths.reduce((sum, length) => sum + length));
  let at = 0;
  for (const job of jobs) {
    bytes.set(job.bytes, at);
    at += job.bytes.length;
  }
  const { committee } = jobs[0]!;
  const { fingerprint } = committee;
  const file = known.has(fingerprint) ? undefined : { ...committee };
  known.add(fingerprint);
  const request: Request = {
    fingerprint,
    file,
    tasks: jobs.map((job) => job.task),
    bytes,
    lengths,
  };
  worker.postMessage(request, [bytes.buffer]);
  requests.push(jobs);
}
