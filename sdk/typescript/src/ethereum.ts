// The settlement contract, by plain JSON-RPC to a node that the caller trusts: docs/spec/ethereum.md.

import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { expectTransaction } from "./arguments.js";
import { request } from "#runtime";

import { type Json, readLargeJson } from "./http.js";
import { decode, type Hex } from "./proof/codec.js";
import type { Contract } from "./proof/committee-file.js";
import { Committees, type Trusted } from "./proof/epochs.js";
import { Position } from "./proof/position.js";
import {
  encodeForcedProof,
  type FinalRound,
  type Inbox,
  type LedgerProof,
  readFinalRound,
  verifyInbox,
} from "./proof/settlement.js";
import type { Transaction } from "./proof/transaction.js";
import { Refusal } from "./refusal.js";
import { sleep } from "./time.js";

/** The selectors of `roundDigest(uint64)`, `newestRound()`, `slotOf(bytes32)` and `force(bytes)`. */
const [ROUND_DIGEST, NEWEST_ROUND, SLOT_OF, FORCE] = [
  "d123ce4a",
  "b17a495f",
  "a73dd29d",
  "4965c9d5",
];
/** That of `closedInBlock(uint64)`, and the topic of `Closed(uint64,bytes)`. */
const CLOSED_IN_BLOCK = "590d34b7";
const CLOSED = "0x973518273bd54055e8cb28911d6081895c6662436e5d1b7672f85d700f26ed3b";
/** The topic of `Forced(uint64,uint32,bytes)`. */
const FORCED = "0x1317fe0dd8adc5ea463b279088e28c9bfb3d0a2f21d93afdd363d2dbf5e227e5";
/** The errors with which providers limit the rate. All but the first may also mean a search that is too wide. */
const [TOO_MANY_REQUESTS, UNAVAILABLE, ANY_LIMIT] = [429, 503, -32005];
/** The pauses before a call is repeated grow by a step. */
const [MAX_RETRIES, RETRY_STEP_MS] = [7, 250];
/** Unfinished searches are kept for this many rounds. */
const MAX_SEARCHES = 4;
const WORD_BYTES = 32;
const ROUND_HEADER_BYTES = 216;
/** An offset, a length and the padded header. */
const NEWEST_ROUND_WORDS = 9;

const word = (value: bigint | number) => value.toString(16).padStart(2 * WORD_BYTES, "0");

/** What a wallet's `eth_sendTransaction` needs to force `transaction`. Add 350,000 to its gas. */
export function forcingCall(
  trusted: Trusted,
  transaction: Transaction,
): { chainId: string; to: string; data: string } {
  expectTransaction(transaction);
  const { bytes } = transaction;
  const { contract } = Committees.from(trusted).newest.ledger;
  if (!contract) throw new TypeError("this network has the stand-in ledger: use Ledger.force");
  const padding = "00".repeat(-bytes.length & (WORD_BYTES - 1));
  const data = `0x${FORCE}${word(WORD_BYTES)}${word(bytes.length)}${bytesToHex(bytes)}${padding}`;
  return { chainId: `0x${contract.chainId.toString(16)}`, to: contract.address, data };
}

/** A block after the finalized one. It has all of that one's rounds and slots, unchanged. */
interface Later {
  block: unknown;
  finalNumber: number;
}

type Blocks = [first: number, last: number];
/** The events that a search has found in each range of blocks, or `undefined` if it had no answer for one. */
type Pages = Map<string, Uint8Array[] | undefined>;

/** The node has answered, but not with what was asked for. */
class NoResult extends Refusal {}

/** A forced slot in a finalized block. */
export interface Forced {
  /** It comes once the round is final too. */
  readonly proof?: LedgerProof;
  /** The settled head has passed it and it may be void, so only the log has the position. */
  readonly isSuperseded: boolean;
}

function numberAt(answer: Uint8Array, index: number): number {
  return Number(`0x${bytesToHex(answer.subarray(index * WORD_BYTES, (index + 1) * WORD_BYTES))}`);
}

function encodedRoundIn(answer: Uint8Array): Uint8Array | undefined {
  const header = answer.subarray(2 * WORD_BYTES, 2 * WORD_BYTES + ROUND_HEADER_BYTES);
  return header.length < ROUND_HEADER_BYTES ? undefined : concatBytes(header, new Uint8Array(64));
}

/** It follows its slot's offset, an offset in the event, and its length. */
function transactionIn(event: Uint8Array): Uint8Array {
  return event.subarray(3 * WORD_BYTES, 3 * WORD_BYTES + numberAt(event, 2));
}

/** Every answer is as of the node's finalized block. */
export class EthereumNode {
  readonly #url: string;
  readonly #searches = new Map<bigint, Pages>();
  #lastInbox: [inbox: Inbox, encodedRound: Uint8Array] | undefined;

  private constructor(
    readonly committees: Committees,
    readonly contract: Contract,
    url: string,
  ) {
    this.#url = url;
  }

  /** `undefined` without a URL, or if the network has the stand-in ledger. */
  static of(committees: Committees, url: string | undefined): EthereumNode | undefined {
    const { contract } = committees.pinned.ledger;
    return contract && url !== undefined ? new EthereumNode(committees, contract, url) : undefined;
  }

  /** Throws `catching_up` if the round is not final at this node, which blames nobody. */
  async digest(round: bigint, signal: AbortSignal): Promise<Hex> {
    const [digest, later] = await this.#callFrom(
      undefined,
      ROUND_DIGEST + word(round),
      [1],
      signal,
    );
    if (digest.some(Boolean) && (!later || (await this.#finalClose(later, round, signal))))
      return bytesToHex(digest);
    throw new Refusal("catching_up", `Round ${round} is not final at the Ethereum node.`, 1_000);
  }

  async newest(signal: AbortSignal, finalized?: Json): Promise<FinalRound | undefined> {
    const words = [2, NEWEST_ROUND_WORDS];
    const [answer, later] = await this.#callFrom(finalized, NEWEST_ROUND, words, signal);
    const encoded = encodedRoundIn(answer);
    const newest = encoded && decode(encoded, readFinalRound);
    return later && newest ? this.#searchNewest(later, newest, signal) : newest;
  }

  /** Whether one block has `round`, and no forced slot for the transaction with this id. */
  async showsUnforced(id: Hex, round: bigint, signal: AbortSignal): Promise<boolean> {
    const block = await this.#block("finalized", signal);
    const [slot] = await this.#callFrom(block, SLOT_OF + id.slice(-2 * WORD_BYTES), [2], signal);
    return !slot.some(Boolean) && ((await this.newest(signal, block))?.round ?? 0n) >= round;
  }

  /** What the contract alone proves of a transaction, if that has a forced slot. */
  async forced(id: Hex, signal: AbortSignal): Promise<Forced | undefined> {
    // Behind one URL there may be several nodes, so the slot and the head are of one block.
    const block = await this.#block("finalized", signal);
    const [slot] = await this.#callFrom(block, SLOT_OF + id.slice(-2 * WORD_BYTES), [2], signal);
    const [round, offset] = [BigInt(numberAt(slot, 0)), numberAt(slot, 1)];
    if (!round) return undefined;
    const newest = await this.newest(signal, block);
    if (!newest || newest.round < round) return { isSuperseded: false };
    if (this.#lastInbox?.[0].round.round !== round)
      this.#lastInbox = await this.#inbox(block, round, signal);
    const [[inbox, encodedRound], position] = [this.#lastInbox, new Position(round, offset)];
    const found = inbox.transactions[offset];
    if (found?.id !== id) return undefined;
    return {
      proof: { id, position, bytes: encodeForcedProof(encodedRound, inbox, offset) },
      isSuperseded: newest.settledHead.compare(position) > 0 && !found.ledgerOnly,
    };
  }

  /** A final round and what it forced, from the contract's events. */
  async #inbox(block: Json, round: bigint, signal: AbortSignal): Promise<[Inbox, Uint8Array]> {
    const ask = async (selector: Hex, round: bigint) =>
      (await this.#callFrom(block, selector + word(round), [1], signal))[0];
    const first = numberAt(await ask(CLOSED_IN_BLOCK, round - 1n), 0);
    const last = numberAt(await ask(CLOSED_IN_BLOCK, round), 0);
    const digest = bytesToHex(await ask(ROUND_DIGEST, round));
    const closed = await this.#closed(round, last, digest, signal);
    const pages: Pages = this.#searches.get(round) ?? new Map();
    if (this.#searches.set(round, pages).size > MAX_SEARCHES)
      this.#searches.delete(this.#searches.keys().next().value!);
    const count = decode(closed, readFinalRound).forced;
    const events = await this.#forcedEvents(round, pages, [first, last], count, signal);
    // If they turn out incomplete, the next attempt must ask again.
    this.#searches.delete(round);
    const forced = events.sort((a, b) => numberAt(a, 0) - numberAt(b, 0)).map(transactionIn);
    return [verifyInbox(this.committees, concatBytes(closed, ...forced), digest), closed];
  }

  /**
   * The answer at the finalized block, or else at a later one, which is then given too. A node keeps
   * the state of only its newest blocks, which late finality can outlast.
   */
  async #callFrom(
    finalized: Json | undefined,
    data: Hex,
    words: number[],
    signal: AbortSignal,
  ): Promise<[Uint8Array, Later?]> {
    try {
      const at = finalized ? { blockHash: finalized.hash } : "finalized";
      return [await this.#call(data, at, words, signal)];
    } catch (error) {
      if (!(error instanceof NoResult)) throw error;
      const finalNumber = Number((finalized ?? (await this.#block("finalized", signal))).number);
      const latest = await this.#block("latest", signal);
      if (!(Number(latest.number) > finalNumber)) throw error;
      const block = { blockHash: latest.hash };
      return [await this.#call(data, block, words, signal), { block, finalNumber }];
    }
  }

  /** The block that closed `round`, or 0 unless that is final. */
  async #finalClose(later: Later, round: bigint, signal: AbortSignal): Promise<number> {
    const answer = await this.#call(CLOSED_IN_BLOCK + word(round), later.block, [1], signal);
    const number = numberAt(answer, 0);
    return number <= later.finalNumber ? number : 0;
  }

  /** The newest final round, by bisection among those up to `last`. */
  async #searchNewest(
    later: Later,
    last: FinalRound,
    signal: AbortSignal,
  ): Promise<FinalRound | undefined> {
    let [round, closedIn, highest] = [0n, 0, last.round];
    while (round < highest) {
      const middle = (round + highest) / 2n + 1n;
      const block = await this.#finalClose(later, middle, signal);
      if (block) [round, closedIn] = [middle, block];
      else highest = middle - 1n;
    }
    if (round === 0n) return undefined;
    if (round === last.round) return last;
    const digest = await this.#call(ROUND_DIGEST + word(round), later.block, [1], signal);
    return decode(await this.#closed(round, closedIn, bytesToHex(digest), signal), readFinalRound);
  }

  /** The encoded round, from the event of its close. */
  async #closed(
    round: bigint,
    block: number,
    digest: Hex,
    signal: AbortSignal,
  ): Promise<Uint8Array> {
    for (const event of await this.#events(CLOSED, round, [block, block], signal)) {
      const encoded = encodedRoundIn(event);
      if (encoded && decode(encoded, readFinalRound).digest === digest) return encoded;
    }
    throw new Refusal("unreachable", `The Ethereum node lacks the event of round ${round}.`);
  }

  /**
   * The data of a round's events in these blocks, until the `missing` ones are found. Providers limit
   * the range of a search, so one that had no answer is halved. Each outcome is noted in `pages`, by
   * which a later attempt goes on where this one failed or was aborted.
   */
  async #forcedEvents(
    round: bigint,
    pages: Pages,
    [first, last]: Blocks,
    missing: number,
    signal: AbortSignal,
  ): Promise<Uint8Array[]> {
    const key = `${first}-${last}`;
    if (!pages.has(key)) {
      // No pause helped the whole range, so that limit is not on the rate.
      const waitedOut = pages.size > 0 && first < last ? [TOO_MANY_REQUESTS] : undefined;
      try {
        pages.set(key, await this.#events(FORCED, round, [first, last], signal, waitedOut));
      } catch (error) {
        if (!(first < last)) throw error;
        if (!pages.has(key)) pages.set(key, undefined);
        if (!(error instanceof Refusal) || signal.aborted) throw error;
      }
    }
    const page = pages.get(key);
    if (page) return page;
    const middle = Math.floor((first + last) / 2);
    const earlier = await this.#forcedEvents(round, pages, [first, middle], missing, signal);
    const left = missing - earlier.length;
    if (left <= 0) return earlier;
    return earlier.concat(await this.#forcedEvents(round, pages, [middle + 1, last], left, signal));
  }

  /** The data of a round's events in these blocks, by one search. */
  async #events(
    topic: string,
    round: bigint,
    blocks: Blocks,
    signal: AbortSignal,
    waitedOut?: number[],
  ): Promise<Uint8Array[]> {
    const [fromBlock, toBlock] = blocks.map((it) => `0x${it.toString(16)}`);
    const filter = {
      address: this.contract.address,
      topics: [topic, `0x${word(round)}`],
      fromBlock,
      toBlock,
    };
    const events = (await this.#ask("eth_getLogs", [filter], signal, waitedOut)) as Json[];
    return events.map(({ data }) => hexToBytes(String(data).slice(2)));
  }

  async #block(tag: string, signal: AbortSignal): Promise<Json> {
    return (await this.#ask("eth_getBlockByNumber", [tag, false], signal)) as Json;
  }

  /**
   * The contract's answer, which has one of these numbers of `words`. Any other is the node's own,
   * and shows nothing: it may lack the block, or the contract.
   */
  async #call(
    data: Hex,
    block: unknown,
    words: number[],
    signal: AbortSignal,
  ): Promise<Uint8Array> {
    const { address, chainId } = this.contract;
    const [found, answer] = await Promise.all([
      this.#ask("eth_chainId", [], signal),
      this.#ask("eth_call", [{ to: address, data: `0x${data}` }, block], signal),
    ]);
    if (Number(found) !== chainId) {
      const why = `The Ethereum node is on chain ${Number(found)}, not on chain ${chainId}.`;
      throw new Refusal("wrong_network", why);
    }
    const bytes = hexToBytes(String(answer).slice(2));
    if (words.includes(bytes.length / WORD_BYTES)) return bytes;
    const why = "The Ethereum node has no whole answer from the contract.";
    throw new Refusal("catching_up", why, 1_000);
  }

  async #ask(
    method: string,
    params: unknown[],
    signal: AbortSignal,
    waitedOut = [TOO_MANY_REQUESTS, UNAVAILABLE, ANY_LIMIT],
  ): Promise<unknown> {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const headers = { "content-type": "application/json" };
    for (let retries = 0; ; retries++) {
      const response = await request(this.#url, signal, { headers, body });
      const { result, error } = await readLargeJson(response).catch((cause): Json => {
        if (response.ok) throw cause;
        return {};
      });
      if (result !== undefined && result !== null) return result;
      const { code, message = "it refuses the request" } = (error ?? {}) as Json;
      const isLimited = waitedOut.includes(response.status) || waitedOut.includes(Number(code));
      if (!isLimited || retries === MAX_RETRIES)
        throw new NoResult("unreachable", `The Ethereum node says: ${message}`);
      await sleep((retries + 1) * RETRY_STEP_MS, signal);
    }
  }
}
