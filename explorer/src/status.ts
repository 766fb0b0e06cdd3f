import {
  type CertifiedHeader,
  type Client,
  ProofError,
  type FinalRound,
  verifyCertifiedHeader,
  verifyFinalRound,
} from "@larkspur/sdk";

const TIMEOUT_MS = 4_000;

/** The member or follower that served this page, also behind a proxy that adds a path. */
export const SERVER_URL = new URL(".", location.href).href;

/** The part of `/v1/status` that nothing proves. A follower reports only `refusing`. */
interface Unverified {
  refusing: { code: string } | null;
  member?: number;
  view?: number;
  leader?: number;
  connected?: number[];
  recent_wait?: { p50_ms: number; p99_ms: number } | null;
}

export interface Status extends Unverified {
  certified: CertifiedHeader | undefined;
  settled: FinalRound | undefined;
}

export async function get(path: string): Promise<Response> {
  const response = await fetch(SERVER_URL + path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`the server answered ${response.status}`);
  return response;
}

/** Throws a `ProofError` if the server's heads do not verify against what `client` trusts. */
export async function fetchStatus(client: Client): Promise<Status> {
  const { certified, settled, ...unverified } = await (await get("v1/status")).json();
  return {
    ...(unverified as Unverified),
    certified: certified
      ? await catchingUp(client, () =>
          verifyCertifiedHeader(client.committees, bytes(certified.certified_header)),
        )
      : undefined,
    // The page has no Ethereum node, and shows nothing that it has not verified.
    settled:
      settled && !client.committee.ledger.contract
        ? await catchingUp(client, () =>
            verifyFinalRound(client.committees, bytes(settled.final_round)),
          )
        : undefined,
  };
}

/** Verifies again with the server's closing proofs, if the epoch or the ledger's key is not known. */
export async function catchingUp<T>(client: Client, verify: () => T): Promise<T> {
  try {
    return verify();
  } catch (error) {
    if (!(error instanceof ProofError && error.mayNeedClosingProofs)) throw error;
    // Without them, the error says what is needed.
    await client.refreshCommittees().catch(() => {});
    return verify();
  }
}

function bytes(base64: string): Uint8Array {
  return Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
}
