// Checks of what callers pass in. JavaScript has no compiler to make them, and a wrong value that got
// as far as a shared connection would fail the calls of others.

import { isBytes } from "@noble/hashes/utils.js";

import type { CallOptions } from "./client.js";
import { Position } from "./proof/position.js";
import type { Preconfirmation } from "./proof/preconfirmation.js";
import type { Transaction } from "./proof/transaction.js";

/** Throws a `TypeError` unless `holds`. */
export function expect(holds: boolean, name: string, expected: string): void {
  if (!holds) throw new TypeError(`${name} must be ${expected}`);
}

export function expectBytes(bytes: Uint8Array, name: string): void {
  expect(isBytes(bytes), name, "a Uint8Array");
}

export function expectTransaction(it: Transaction | undefined): void {
  const isWhole = isBytes(it?.bytes) && typeof it.id === "string" && isBytes(it.signature);
  expect(isWhole, "the transaction", "one from `sign`, or from `verifyTransaction` of saved bytes");
}

export function expectPreconfirmation(it: Preconfirmation | undefined): void {
  const isWhole = isBytes(it?.bytes) && it.position instanceof Position && !!it.certified?.header;
  expect(isWhole, "the pre-confirmation", "one from `submit`, or from `verifyPreconfirmation`");
}

/** An optional number of milliseconds. */
export function expectDuration(ms: number | undefined, name: string): void {
  if (ms === undefined) return;
  expect(typeof ms === "number", name, "a number of milliseconds");
  if (Number.isNaN(ms)) throw new RangeError(`${name} is NaN`);
}

/** An optional list of URLs. */
export function expectUrls(urls: readonly string[] | undefined, name: string): void {
  if (urls === undefined) return;
  expect(Array.isArray(urls), name, "an array of URLs");
  for (const url of urls) expectUrl(url, `each of ${name}`);
}

/** An optional URL. It may be relative, as in a page. */
export function expectUrl(url: string | undefined, name: string): void {
  expect(url === undefined || typeof url === "string", name, "a URL, as a string");
}

export function expectCallOptions(options: CallOptions): void {
  expect(typeof options === "object" && options !== null, "the options", "an object");
  const { timeoutMs, signal } = options;
  expectDuration(timeoutMs, "timeoutMs");
  const isSignal = signal == null || typeof signal.throwIfAborted === "function";
  expect(isSignal, "signal", "an AbortSignal");
}
