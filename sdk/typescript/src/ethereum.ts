// The settlement contract, by plain JSON-RPC to a node that the caller trusts: docs/spec/ethereum.md.

import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { request } from "#runtime";

import { type Json, readJson } from "./http.js";
import { decode, type Hex } from "./proof/codec.js";
import type { Contract } from "./proof/committee-file.js";
import { Committees, type Trusted } from "./proof/epochs.js";
import { type FinalRound, readFinalRound } from "./proof/settlement.js";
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
/** The errors with which providers limit the rate. The pauses before a call is repeated grow by a step. */
const [RATE_LIMITS, MAX_RETRIES, RETRY_STEP_MS] = [[429, -32005], 7, 250];
const WORD_BYTES = 32;
const ROUND_HEADER_BYTES = 216;
/** An offset, a length and the padded header. */
const NEWEST_ROUND_WORDS = 9;

const word = (value: bigint | number) => value.toString(16).padStart(2 * WORD_BYTES, "0");

/** What a wallet's `eth_sendTransaction` needs to force `transaction`. Add 350,000 to its gas. */
export function forcingCall(
  trusted: Trusted,
  { bytes }: Transaction,
): { chainId: string; to: string; data: string } {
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

/** The node has answered, but not with what was asked for. */
class NoResult extends Refusal {}

function roundIn(answer: Uint8Array): FinalRound | undefined {
  const header = answer.subarray(2 * WORD_BYTES, 2 * WORD_BYTES + ROUND_HEADER_BYTES);
  if (header.length < ROUND_HEADER_BYTES) return undefined;
  return decode(concatBytes(header, new Uint8Array(64)), readFinalRound);
}

/** Every answer is as of the node's finalized block. */
export class EthereumNode {
  readonly #url: string;

  private constructor(
    readonly contract: Contract,
    url: string,
  ) {
    this.#url = url;
  }

  /** `undefined` without a URL, or if the network has the stand-in ledger. */
  static of(committees: Committees, url: string | undefined): EthereumNode | undefined {
    const { contract } = committees.pinned.ledger;
    return contract && url !== undefined ? new EthereumNode(contract, url) : undefined;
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
    const newest = roundIn(answer);
    return later && newest ? this.#searchNewest(later, newest, signal) : newest;
  }

  /** Whether one block has `round`, and no forced slot for the transaction with this id. */
  async showsUnforced(id: Hex, round: bigint, signal: AbortSignal): Promise<boolean> {
    const block = await this.#block("finalized", signal);
    const [slot] = await this.#callFrom(block, SLOT_OF + id.slice(-2 * WORD_BYTES), [2], signal);
    return !slot.some(Boolean) && ((await this.newest(signal, block))?.round ?? 0n) >= round;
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
    const number = Number(`0x${bytesToHex(answer)}`);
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
    const [block, topics] = [`0x${closedIn.toString(16)}`, [CLOSED, `0x${word(round)}`]];
    const filter = { address: this.contract.address, topics, fromBlock: block, toBlock: block };
    const data = ((await this.#ask("eth_getLogs", [filter], signal)) as Json[])[0]?.data ?? "0x";
    const found = roundIn(hexToBytes(String(data).slice(2)));
    if (found?.digest === bytesToHex(digest)) return found;
    throw new Refusal("unreachable", `The Ethereum node lacks the event of round ${round}.`);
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

  async #ask(method: string, params: unknown[], signal: AbortSignal): Promise<unknown> {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    const headers = { "content-type": "application/json" };
    for (let retries = 0; ; retries++) {
      const response = await request(this.#url, signal, { headers, body });
      const { result, error } = await readJson(response).catch((cause): Json => {
        if (response.ok) throw cause;
        return {};
      });
      if (result !== undefined && result !== null) return result;
      // A gateway's 429 has no JSON-RPC error.
      const { code, message = "it refuses the request" } = (error ?? {}) as Json;
      const isLimited = code === undefined ? !response.ok : RATE_LIMITS.includes(Number(code));
      if (!isLimited || retries === MAX_RETRIES)
        throw new NoResult("unreachable", `The Ethereum node says: ${message}`);
      await sleep((retries + 1) * RETRY_STEP_MS, signal);
    }
  }
}
