// A worker thread of pool.ts. It runs the tasks that it is sent, and returns their results.

import { parentPort, workerData } from "node:worker_threads";

import { type Task, TASKS } from "../tasks.js";
import type { CommitteeFile } from "../proof/committee-file.js";
import { Committee } from "../proof/committee.js";
import { ProofError, type ProofErrorCode } from "../proof/error.js";

export type File = CommitteeFile & { readonly fingerprint: string };

export interface Request {
  /** Of the committee that the tasks are for. */
  readonly fingerprint: string;
  /** That committee, unless this thread has it already. */
  readonly file: File | undefined;
  readonly tasks: readonly Task[];
  /** The inputs, joined. */
  readonly bytes: Uint8Array;
  readonly lengths: readonly number[];
}

/** For each task of a request, its result or its error. The first reply is empty, and means "ready". */
export type Reply = (Uint8Array | void | { code: ProofErrorCode; message: string })[];

const committees = new Map([[workerData.fingerprint, Committee.ofChecked(workerData)]]);
const port = parentPort!;

port.on("message", ({ fingerprint, file, tasks, bytes, lengths }: Request) => {
  if (file) committees.set(fingerprint, Committee.ofChecked(file));
  const committee = committees.get(fingerprint)!;
  let at = 0;
  const reply: Reply = tasks.map((task, index) => {
    try {
      return TASKS[task](committee, bytes.subarray(at, (at += lengths[index]!)));
    } catch (error) {
      if (error instanceof ProofError) return { code: error.code, message: error.message };
      throw error;
    }
  });
  port.postMessage(reply);
});
port.postMessage([] satisfies Reply);
