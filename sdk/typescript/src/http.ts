// HTTP calls to servers that may be Byzantine: every body is bounded, and no field is taken on trust.

import { fromBase64, toBase64 } from "#primitives";
import { request, requestAndClose } from "#runtime";

import { expect } from "./arguments.js";
import type { Hex } from "./proof/codec.js";
import { ensure, ProofError } from "./proof/error.js";
import { Position } from "./proof/position.js";
import type { Transaction } from "./proof/transaction.js";
import { Refusal, refusalIn } from "./refusal.js";
import { authorization, type HttpResponse } from "./transport.js";

/** Room for the largest batch in base64. */
const MAX_LINE_CHARS = 23 << 20;
/** Room for a proof with the largest transaction. */
const MAX_ANSWER_CHARS = 1 << 20;
/** Room for the proofs of all that one request can hold. */
const MAX_LIST_CHARS = 4 << 20;
/** Far more values than any answer has. Millions would take `JSON.parse` seconds, and gigabytes. */
const MAX_VALUES = 100_000;

export type Json = Record<string, unknown>;

/** A transaction's id, or a position. */
export type Key = Hex | Position;

/** GETs `path`, or POSTs a transaction to it. Throws the server's `Refusal`, if it gives one. */
export function open(
  url: string,
  path: string,
  signal: AbortSignal,
  transaction?: Transaction,
): Promise<HttpResponse> {
  if (transaction) return post(url, path, signal, { transaction: toBase64(transaction.bytes) });
  return accepted(request(url.replace(/\/$/, "") + path, signal));
}

export function post(
  url: string,
  path: string,
  signal: AbortSignal,
  body: Json,
  token = "",
): Promise<HttpResponse> {
  const headers = { "content-type": "application/json", ...authorization(token) };
  return accepted(
    request(url.replace(/\/$/, "") + path, signal, { headers, body: JSON.stringify(body) }),
  );
}

async function accepted(pending: Promise<HttpResponse>): Promise<HttpResponse> {
  const response = await pending;
  if (!response.ok) throw refusalIn(await readJson(response));
  return response;
}

/** GETs `path`, and keeps no connection afterwards if the platform allows that. */
export async function getAndClose(url: string, path: string, signal: AbortSignal): Promise<Json> {
  const response = await requestAndClose(url.replace(/\/$/, "") + path, signal);
  const body = await readJson(response);
  if (!response.ok) throw refusalIn(body);
  return body;
}

export async function readJson(response: HttpResponse): Promise<Json> {
  return parseJson(await readText(response, MAX_ANSWER_CHARS));
}

/** For an answer that may be as large as a batch. */
export async function readLargeJson(response: HttpResponse): Promise<Json> {
  return parseJson(await readText(response, MAX_LINE_CHARS));
}

/** Its items may be anything. */
export async function readJsonList(response: HttpResponse, moreChars = 0): Promise<Json[]> {
  const { list } = parseJson(`{"list":${await readText(response, MAX_LIST_CHARS + moreChars)}}`);
  if (!Array.isArray(list)) throw new Refusal("internal", "The answer is not a list.");
  return list;
}

async function readText(response: HttpResponse, maxChars: number): Promise<string> {
  let text = "";
  for await (const chunk of chunks(response)) {
    text += chunk;
    if (text.length > maxChars) throw new Refusal("internal", "The answer is too long.");
  }
  return text;
}

/** The body's whole lines. */
export async function* readLines(response: HttpResponse): AsyncGenerator<string, void> {
  let line = "";
  for await (const chunk of chunks(response)) {
    for (const [index, piece] of chunk.split("\n").entries()) {
      if (index > 0) {
        yield line;
        line = "";
      }
      line += piece;
    }
    if (line.length > MAX_LINE_CHARS) throw new Refusal("internal", "A line is too long.");
  }
}

async function* chunks(response: HttpResponse): AsyncGenerator<string, void> {
  const decoder = new TextDecoder();
  for await (const bytes of response.body) yield decoder.decode(bytes, { stream: true });
}

export function parseJson(text: string): Json {
  if (hasTooManyValues(text)) throw new Refusal("internal", "The answer has too many values.");
  try {
    if (text.trimStart().startsWith("{")) return JSON.parse(text);
  } catch {
    // It is refused below.
  }
  throw new Refusal("internal", "The answer is not a JSON object.");
}

/** It counts the marks in strings too, which base64 does not have. */
function hasTooManyValues(text: string): boolean {
  let left = MAX_VALUES;
  for (const mark of "[{,") {
    for (let at = text.indexOf(mark); at >= 0 && left >= 0; at = text.indexOf(mark, at + 1)) left--;
  }
  return left < 0;
}

/** The bytes of a base64 field. */
export function binary(body: Json, field: string): Uint8Array {
  const text = body[field];
  try {
    if (typeof text === "string") return fromBase64(text);
  } catch {
    // It is refused below.
  }
  throw new ProofError("malformed", `${field} is not base64`);
}

/** Where members and the ledger alike look `key` up. */
export function pathOf(key: Key): string {
  if (key instanceof Position) return `/v1/positions/${key}`;
  expect(typeof key === "string", "the key", "an id in hexadecimal, or a Position");
  ensure(/^[0-9a-f]{80}$/i.test(key), "malformed", "an id has 80 hex digits");
  return `/v1/transactions/${key}`;
}

/** A server could answer with a good proof of something else. */
export function about<T extends { id: Hex; position: Position }>(key: Key, proof: T): T {
  const asked =
    key instanceof Position ? key.equals(proof.position) : key.toLowerCase() === proof.id;
  ensure(asked, "mismatch", "the proof is of another transaction");
  return proof;
}
