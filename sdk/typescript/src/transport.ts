// What the HTTP and gRPC transports have in common.

import type { CertificateKind } from "./proof/header.js";
import type { Preconfirmation } from "./proof/preconfirmation.js";
import type { Transaction } from "./proof/transaction.js";
import type { Verifier } from "./verifier.js";

/** One request to one server. */
export interface Call<T> {
  /** The verified answer. After `cancel`, it may never settle. */
  readonly result: Promise<T>;
  cancel(): void;
}

/** Makes a `Call` of work that takes an `AbortSignal`. */
export function abortable<T>(work: (signal: AbortSignal) => Promise<T>): Call<T> {
  const controller = new AbortController();
  return { result: work(controller.signal), cancel: () => controller.abort() };
}

/**
 * A bearer token, or a function that returns the current one for the member at `url`. The function
 * is called for each request, so it should keep its result until that is about to expire.
 */
export type Token = string | ((url: string) => string | Promise<string>);

/** The current token, or "" if there is none. */
export async function currentToken(token: Token | undefined, url: string): Promise<string> {
  return (typeof token === "function" ? await token(url) : (token ?? "")).trim();
}

export function authorization(token: string): { authorization?: string } {
  return token ? { authorization: `Bearer ${token}` } : {};
}

/** A GET, or else a POST. It follows no redirection, and `signal` also ends the reading of the body. */
export type HttpRequest = (
  url: string,
  signal: AbortSignal,
  post?: { headers: Record<string, string>; body: string },
) => Promise<HttpResponse>;

export interface HttpResponse {
  readonly ok: boolean;
  readonly status: number;
  readonly body: AsyncIterable<Uint8Array>;
}

/** Submits transactions to one member. */
export interface Submitter {
  /** `onSilence` is called once, if the member stops sending answers and heartbeats meanwhile. */
  submit(transaction: Transaction, onSilence: () => void): Call<Preconfirmation>;
  /** Closes the connection. A later `submit` opens another. */
  close(): void;
}

export type OpenStream = (
  url: string,
  verifier: Verifier,
  token: Token | undefined,
  silenceMs: number,
  certificate: CertificateKind,
) => Submitter;
