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

/** The selectors of `roundDigest(uint64)`, `newestRound()`, `slotOf(bytes32)` and `force(bytes)`. */
const [ROUND_DIGEST, NEWEST_ROUND, SLOT_OF, FORCE] = [
  "d123ce4a",
  "b17a495f",
  "a73dd29d",
  "4965c9d5",
];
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
    const digest = await this.#call(ROUND_DIGEST + word(round), "finalized", [1], signal);
    if (digest.some(Boolean)) return bytesToHex(digest);
    throw new Refusal("catching_up", `Round ${round} is not final at the Ethereum node.`, 1_000);
  }

  async newest(signal: AbortSignal, block: unknown = "finalized"): Promise<FinalRound | undefined> {
    const answer = await this.#call(NEWEST_ROUND, block, [2, NEWEST_ROUND_WORDS], signal);
    const header = answer.subarray(2 * WORD_BYTES, 2 * WORD_BYTES + ROUND_HEADER_BYTES);
    if (header.length === 0) return undefined;
    return decode(concatBytes(header, new Uint8Array(64)), readFinalRound);
  }

  /** Whether one block has `round`, and no forced slot for the transaction with this id. */
  async showsUnforced(id: Hex, round: bigint, signal: AbortSignal): Promise<boolean> {
    const { hash } = (await this.#ask(
      "eth_getBlockByNumber",
      ["finalized", false],
      signal,
    )) as Json;
    const block = { blockHash: hash };
    const slot = await this.#call(SLOT_OF + id.slice(-2 * WORD_BYTES), block, [2], signal);
    return !slot.some(Boolean) && ((await this.newest(signal, block))?.round ?? 0n) >= round;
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
    const { result, error } = await readJson(await request(this.#url, signal, { headers, body }));
    if (result !== undefined && result !== null) return result;
    throw new Refusal(
      "unreachable",
      `The Ethereum node says: ${(error as Json | undefined)?.message}`,
    );
  }
}
