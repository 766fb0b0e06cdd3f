import {
  expect,
  expectBytes,
  expectCallOptions,
  expectPreconfirmation,
  expectTransaction,
  expectUrl,
  expectUrls,
} from "./arguments.js";
import { type CallOptions, DEFAULT_TIMEOUT_MS } from "./client.js";
import { Epochs, type Freshness } from "./epochs.js";
import { EthereumNode } from "./ethereum.js";
import {
  about,
  binary,
  type Json,
  type Key,
  open,
  parseJson,
  pathOf,
  readJson,
  readLines,
} from "./http.js";
import { Members, noAnswer } from "./members.js";
import type { Committee } from "./proof/committee.js";
import { Committees, type Trusted } from "./proof/epochs.js";
import { ensure, ProofError } from "./proof/error.js";
import { type Claim, findEvidence, mayBeAbandoned, verifyEvidence } from "./proof/evidence.js";
import { asFinal, type CertifiedHeader, type Header } from "./proof/header.js";
import { type ExpectedPayment, type Paid, roundIn, verifyPayment } from "./proof/payment.js";
import { UpperBound } from "./proof/position.js";
import {
  type Preconfirmation,
  preconfirmationOf,
  upgraded,
  verifyPreconfirmation,
} from "./proof/preconfirmation.js";
import {
  type AbsenceProof,
  claimedRound,
  decides,
  decodeSettlementProof,
  type FinalRound,
  joinSettlement,
  type LedgerProof,
  NEEDS_CHAIN,
  type Placed,
  rulesOut,
  verifyAbsenceProof,
  verifyFinalRound,
  verifyForcedProof,
  verifyForcedReceipt,
  verifySettlementProof,
} from "./proof/settlement.js";
import { checkSigned, type Transaction } from "./proof/transaction.js";
import { claimOf, isInItsBatch, reanchorer } from "./reanchor.js";
import { type Code, isFinal, Refusal } from "./refusal.js";
import { Restarts, type RestartWindow } from "./restart.js";
import { confirmIfRetired, requirePresentKey, signatureIn } from "./retired.js";
import { inboxOf, Searches, type Source } from "./search.js";
import { Sender } from "./sender.js";
import { MAX_TIMER_MS, Scope, sleep, within } from "./time.js";
import { abortable } from "./transport.js";
import { Verifier } from "./verifier.js";
import { SafetyViolation } from "./violation.js";

const POLL_MS = 1_000;
/** How long a follower has to itself, before the contract is asked for a forced proof. */
const FOLLOWER_HEAD_START_MS = 2_000;
/** An older pre-confirmation of an epoch that has closed may have been forged with retired keys. */
const RECENT_MS = 300_000;
const MAX_SETTLE_HEIGHTS = 256;
const PRESENTED_AT_ONCE = 16;

/** The ledger names a stage, and the stage names the proof that must come with it. */
/** A request that is unanswered for this long is made again. The ledger may wait for 20 s after a start. */
const ATTEMPT_MS = 30_000;

type Verify = (
  known: Committees,
  file: Uint8Array,
  roundDigest?: string,
) => LedgerProof | Promise<LedgerProof>;

const PROOFS = {
  accepted: verifyForcedReceipt,
  posted: async (committees: Committees, bytes: Uint8Array) => {
    const posted = await new Verifier(committees).preconfirmation(bytes);
    asFinal(posted.certified);
    return posted;
  },
  settled_ahead: verifyForcedProof,
  settled: verifySettlementProof,
};

/**
 * - `accepted`: it has a slot in the open round, and will settle there or earlier.
 * - `posted`: it is certified, and settles when the open round closes.
 * - `settled_ahead`: it is final, there or earlier, but the log before it still has a gap.
 * - `settled`: it is final at exactly that position, and so is all before it.
 */
export type Stage = keyof typeof PROOFS;

/** The strongest thing that the ledger can prove of a transaction. */
export interface InclusionStatus extends LedgerProof {
  readonly stage: Stage;
}

/** The answer to "may I sign a replacement?". It rests on the ledger, and on no member. */
export type Fate =
  /** No: it is final, behind the settled head or ahead of it. */
  | { readonly status: "settled"; readonly inclusion: InclusionStatus }
  /** Yes: it has no position and can never get one. The proof is verified, or on Ethereum unsigned. */
  | { readonly status: "dead"; readonly proof: AbsenceProof }
  /** Not yet: it may still settle. Send the same bytes again, or ask later. */
  | { readonly status: "unknown" };

/** The first two are for a network that settles on Ethereum. */
export interface LedgerOptions {
  /** A JSON-RPC node that you trust to say what is final. Without it, calls throw `needs_chain`. */
  ethereumUrl?: string;
  // Gains the answer "dead" for any transaction. Off because that reads gigabytes on a busy network.
  // Turn it on for a follower that you run (journals 880 and 1413).
  /**
   * `url` is your own follower, from which minutes of the log are read to show that a transaction has
   * not settled. Otherwise only a ledger-only transaction is ever found dead.
   */
  isOwnFollower?: boolean;
  /** Whom to ask where a ledger that does not answer has moved to. By default, every member. */
  memberUrls?: readonly string[];
}

/** Talks to the base ledger. Calls are tried again until their timeout, then throw a `Refusal`. */
export class Ledger {
  /** The pinned committee, and all that has been learnt since. */
  readonly committees: Committees;
  readonly #server: Members;
  readonly #epochs: Epochs;
  readonly #node: EthereumNode | undefined;
  readonly #isOwnFollower: boolean;
  readonly #searches = new Searches();
  readonly #restarts: Restarts;
  readonly #memberUrls: () => readonly string[];

  /** Without `url`, the ledger is where the newest committee's file says. */
  constructor(
    trusted: Trusted,
    url?: string,
    { ethereumUrl, isOwnFollower = false, memberUrls }: LedgerOptions = {},
  ) {
    expectUrl(url, "the ledger's address");
    expectUrl(ethereumUrl, "ethereumUrl");
    expectUrls(memberUrls, "memberUrls");
    this.committees = Committees.from(trusted);
    this.#memberUrls = () => memberUrls ?? this.committee.members.map((member) => member.url);
    // It may have moved, and then only the members can say where to.
    const search = () => url ?? this.#epochs.suspectAChange(this.#memberUrls());
    this.#server = new Members(
      this.committees,
      ({ ledger }) => [url ?? ledger.url],
      POLL_MS,
      search,
    );
    this.#epochs = new Epochs(this.committees, url);
    this.#node = EthereumNode.of(this.committees, ethereumUrl);
    this.#isOwnFollower = isOwnFollower && url !== undefined;
    this.#restarts = new Restarts(this.committees, {
      finalRound: (options) => this.finalRound(options),
      inbox: (round, options) => this.#search(options, (source) => inboxOf(source, round)),
      learnClosingProofs: (options) =>
        this.#search(options, ({ url }) => this.#epochs.catchUp(url)),
      force: (transaction, options) => this.force(transaction, options),
    });
  }

  /** The newest committee that it knows. */
  get committee(): Committee {
    return this.committees.newest;
  }

  /**
   * Verifies a `.lksp` or `.lkfp` file, with any new closing proofs fetched first, and the Ethereum node
   * asked. The ledger must confirm a proof under a key that it has retired. A `Refusal` says nothing
   * against the proof.
   */
  async verify(bytes: Uint8Array, options: CallOptions = {}): Promise<LedgerProof> {
    expectBytes(bytes, "the proof");
    expectCallOptions(options);
    const isForced = new TextDecoder().decode(bytes.subarray(0, 4)) === "LKFP";
    const verify = isForced ? verifyForcedProof : verifySettlementProof;
    const digest = await this.#prepareFor(claimedRound(bytes, true), options);
    const check = () => verify(this.committees, bytes, digest);
    const proof = await this.#epochs.verifiedByAnyone(this.#memberUrls(), check);
    await confirmIfRetired(this.committee, proof, (key) => this.inclusion(key, options));
    return proof;
  }

  /**
   * `verifyPayment`, with any new closing proofs fetched first, and the Ethereum node asked. A
   * pre-confirmation by a retired committee must be recent, or settled. The ledger must confirm a proof
   * under a key that it has retired. A `Refusal`, or a `ProofError` that `mayNeedClosingProofs`, says
   * nothing against the proof.
   */
  async verifyPayment(
    proof: Uint8Array,
    expected: ExpectedPayment,
    options: CallOptions = {},
  ): Promise<Paid> {
    expectBytes(proof, "the proof");
    expectCallOptions(options);
    const round = roundIn(proof)?.round;
    if (round === undefined) await this.#refreshIfDue("hour", options);
    const roundDigest = round === undefined ? round : await this.#prepareFor(round, options);
    const verify = () => verifyPayment(this.committees, proof, { roundDigest, ...expected });
    const paid = await this.#epochs.verifiedByAnyone(this.#memberUrls(), verify);
    if (!paid.preconfirmation) {
      const position = paid.position instanceof UpperBound ? paid.position.slot : paid.position;
      const old = { id: paid.transaction.id, position, bytes: proof };
      await confirmIfRetired(this.committee, old, (key) => this.inclusion(key, options));
      return paid;
    }
    const { epoch, logTimeMs } = paid.preconfirmation.certified.header;
    if (epoch === this.committee.epoch || Date.now() - Number(logTimeMs) < RECENT_MS) return paid;
    const [settled] = await this.settle([paid.preconfirmation], options).catch((error: unknown) => {
      ensure(!(error instanceof SafetyViolation), "mismatch", "the ledger has settled another log");
      throw error;
    });
    if (settled) return paid;
    throw new Refusal("pending", "Its committee has retired, and it has not settled.");
  }

  /** Gets what it takes to check this round: on Ethereum its digest, and otherwise the newest keys. */
  async #prepareFor(round: bigint, options: CallOptions): Promise<string | undefined> {
    const node = this.#node;
    if (node) return this.#insist(options, (signal) => node.digest(round, signal));
    if (this.committee.ledger.contract) return undefined;
    await this.#refreshIfDue("second", options);
    // After rival closing proofs, it cannot tell which key is the present one.
    this.#epochs.throwIfStopped();
    return undefined;
  }

  /** The refresh goes on if this call gives up. */
  async #refreshIfDue(
    freshness: Freshness,
    { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: CallOptions,
  ): Promise<void> {
    const scope = new Scope(signal);
    const isDone = await Promise.race([
      this.#epochs.refreshIfDue(this.#memberUrls, freshness).then(() => true),
      sleep(Math.min(timeoutMs, MAX_TIMER_MS), scope.signal),
    ]).finally(scope.close);
    signal?.throwIfAborted();
    if (!isDone) throw noAnswer();
  }

  /**
   * Sends a transaction past the committee. To force the same one again is always safe. On Ethereum,
   * have a wallet send its `forcingCall` instead.
   */
  async force(transaction: Transaction, options: CallOptions = {}): Promise<InclusionStatus> {
    expectTransaction(transaction);
    if (this.committee.ledger.contract)
      throw new TypeError("on Ethereum, a wallet sends its forcingCall");
    const send = (url: string, signal: AbortSignal) =>
      this.#served(transaction.id, url, "/v1/forced", signal, transaction);
    const answer = await this.#call("inbox_full", options, send, true);
    if (answer.status === "answered") return answer.value;
    throw answer.refusal;
  }

  /** Where an id or a position stands, or `undefined` if the ledger knows nothing of it yet. */
  async inclusion(key: Key, options: CallOptions = {}): Promise<InclusionStatus | undefined> {
    return this.#lookUp(key, options, this.#node);
  }

  /** With `node`, a slow follower loses to the contract, which has no settlement proofs. */
  async #lookUp(key: Key, options: CallOptions, node?: EthereumNode, isForFate = false) {
    const path = pathOf(key);
    const answer = await this.#call("not_found", options, (url, signal) => {
      const serving = this.#served(key, url, path, signal);
      if (!node || typeof key !== "string") return serving;
      return orFromContract(serving, node, key, signal, isForFate);
    });
    if (answer.status === "answered") return answer.value;
    if (answer.refusal.code === "not_found") return undefined;
    throw answer.refusal;
  }

  /** Waits until it is `settled`. That takes a round or two, so only `signal` limits the wait. */
  async waitSettled(key: Key, { signal }: { signal?: AbortSignal } = {}): Promise<InclusionStatus> {
    return this.#restarts.minding(undefined, signal, async () => {
      for (;;) {
        const status = await this.#lookUp(key, { signal, timeoutMs: Infinity });
        if (status?.stage === "settled") return status;
        await sleep(POLL_MS, signal);
      }
    });
  }

  /**
   * Those of the restarts that are under way, oldest first. A healthy network has none. While one is
   * open, `present` every pre-confirmation that has not settled.
   */
  async restartWindows(options: CallOptions = {}): Promise<RestartWindow[]> {
    const newest = await this.finalRound(options);
    return newest ? this.#restarts.windows(newest, options) : [];
  }

  /**
   * Forces these to the ledger, so that a restart keeps their positions. Each needs its transaction. It
   * is safe to repeat, and outlasts a full inbox. They were in time if the window is still open once it
   * has returned and another round has closed.
   */
  async present(
    held: readonly Preconfirmation[],
    { signal }: { signal?: AbortSignal } = {},
  ): Promise<void> {
    expect(Array.isArray(held), "the pre-confirmations", "in an array");
    held.forEach((each) => expectPreconfirmation(each));
    for (let done = 0; done < held.length; done += PRESENTED_AT_ONCE) {
      const some = held.slice(done, done + PRESENTED_AT_ONCE);
      await Promise.all(some.map((each) => this.#restarts.present(each, signal)));
    }
  }

  /**
   * Waits until the pre-confirmation has settled. A false one throws `SafetyViolation`, with evidence,
   * at the latest once the ledger has settled a batch with its log time or a later one. If a restart's
   * window opens meanwhile, it warns on the console, and presents the pre-confirmation.
   */
  async waitHonoured(
    preconfirmation: Preconfirmation,
    { signal }: { signal?: AbortSignal } = {},
  ): Promise<InclusionStatus> {
    expectPreconfirmation(preconfirmation);
    const wait = () => this.#untilHonoured(preconfirmation, signal);
    return this.#restarts.minding(preconfirmation, signal, wait);
  }

  async #untilHonoured(
    preconfirmation: Preconfirmation,
    signal?: AbortSignal,
  ): Promise<InclusionStatus> {
    const { id, position, certified } = preconfirmation;
    const { header } = certified;
    for (const options = { signal, timeoutMs: Infinity }; ; await sleep(POLL_MS, signal)) {
      // Asked first, so that the look-up sees at least what this round settled.
      const round = await this.finalRound(options);
      const status = await this.#lookUp(id, options).catch(async (error: unknown) => {
        // Ids are forgotten sooner than headers.
        if (!(error instanceof Refusal && error.code === "pruned")) throw error;
        const [proof] = await this.settle([preconfirmation], options);
        return proof && { ...proof, stage: "settled" as const };
      });
      if (status?.stage === "settled" && status.position.equals(position)) return status;
      if (!round || (round.settledHeight < header.height && !rulesOut(round, header))) continue;
      if (await this.#restarts.mayYetKeep(preconfirmation, round, options)) continue;
      const height = round.settledHeight < header.height ? round.settledHeight : header.height;
      await this.#refute(preconfirmation, await this.#settledHeader(height, options), signal);
    }
  }

  /**
   * The verified settlement proof of each pre-confirmation, or `undefined` if it is not settled yet.
   * The server sends one path for each batch. A false pre-confirmation throws `SafetyViolation`.
   * While a restart's window is open, it warns on the console.
   */
  async settle(
    held: readonly Preconfirmation[],
    options: CallOptions = {},
  ): Promise<(LedgerProof | undefined)[]> {
    expect(Array.isArray(held), "the pre-confirmations", "in an array");
    held.forEach((each) => expectPreconfirmation(each));
    const proofs = new Map<Preconfirmation, LedgerProof>();
    const joiner = (round: FinalRound, body: Json) => {
      const encodedRound = binary(body, "final_round");
      return (batch: readonly Preconfirmation[], headerPath: Uint8Array) =>
        joinSettlement(this.committees, round, { round: encodedRound, headerPath }, batch);
    };
    const prove = async (some: readonly Preconfirmation[]) => {
      for await (const page of this.#joinByHeight(some, joiner, options)) {
        for (const [each, joined] of page) {
          const proof = joined ?? (await this.#kept(each, options));
          if (!proof) {
            // Either the server has lied, or the committee has.
            const settled = await this.#settledHeader(each.certified.header.height, options);
            await this.#refute(each, settled, options.signal);
            throw new Refusal("internal", "The server's path does not lead to its round.");
          }
          proofs.set(each, proof);
        }
      }
      return some.filter((each) => !proofs.has(each));
    };
    let unsettled = await prove(held);
    if (unsettled.length > 0) {
      const round = await this.finalRound(options);
      // Only a round below their heights shows what a restart has kept above it.
      const isReached = ({ certified }: Preconfirmation) =>
        !!round && certified.header.height <= round.settledHeight;
      if (unsettled.some(isReached)) unsettled = await prove(unsettled);
      await this.#checkUnsettled(unsettled, round, proofs, options);
    }
    return held.map((each) => proofs.get(each));
  }

  /**
   * A settlement proof under the ledger's present key, for each `.lksp` or `.lkpc` file. It is
   * `undefined` for one that the ledger does not prove: a forged or damaged one, or one that has not
   * settled yet. The old files need not verify against the pinned committee.
   */
  async reanchor(
    old: readonly Uint8Array[],
    options: CallOptions = {},
  ): Promise<(LedgerProof | undefined)[]> {
    expect(Array.isArray(old), "the proofs", "in an array");
    expectCallOptions(options);
    const claims = old.map(claimOf);
    await this.#refreshIfDue("second", options);
    const proofs = new Map<Placed, LedgerProof | undefined>();
    const possible = claims.filter((it): it is Placed => !!it && it.certified.header.height > 0n);
    const joiner = (round: FinalRound, body: Json) => reanchorer(this.committees, round, body);
    for await (const page of this.#joinByHeight(possible, joiner, options)) {
      for (const [each, proof] of page) proofs.set(each, proof);
    }
    for (const each of possible) {
      if (!proofs.get(each)) proofs.set(each, await this.#settledInPlace(each, options));
    }
    return claims.map((each) => each && proofs.get(each));
  }

  /** The proof of the same id and position, which a restart may have kept (Z9). `claim` may be forged. */
  async #settledInPlace(claim: Placed, options: CallOptions): Promise<LedgerProof | undefined> {
    const [{ header }, { id, slot }] = [claim.certified, claim.inclusion];
    if (header.epoch >= this.committee.epoch || !isInItsBatch(claim)) return undefined;
    const status = await this.#lookUp(header.first.plus(slot), options).catch((error: unknown) => {
      if (!(error instanceof Refusal && ["void", "pruned"].includes(error.code))) throw error;
    });
    if (status?.stage !== "settled" || status.id !== id) return undefined;
    return { id, position: status.position, bytes: status.bytes };
  }

  /** Asks for the paths of the claims' batches, until one is not settled. Gives each claim with its proof. */
  async *#joinByHeight<T extends Placed>(
    claims: readonly T[],
    joiner: (
      round: FinalRound,
      body: Json,
    ) => (batch: readonly T[], path: Uint8Array) => (LedgerProof | undefined)[],
    options: CallOptions,
  ): AsyncGenerator<(readonly [T, LedgerProof | undefined])[]> {
    const byHeight = new Map<bigint, T[]>();
    for (const each of claims) {
      const { height } = each.certified.header;
      if (!byHeight.get(height)?.push(each)) byHeight.set(height, [each]);
    }
    const heights = BigUint64Array.from(byHeight.keys()).sort();
    for (let done = 0; done < heights.length;) {
      const asked = [...heights.subarray(done, done + MAX_SETTLE_HEIGHTS)];
      const answer = await this.#call("not_found", options, async (url, signal) => {
        const body = await readJson(await open(url, `/v1/settlements?heights=${asked}`, signal));
        const round = await this.#verifiedRound(url, binary(body, "final_round"), signal);
        const paths = body.header_paths;
        const fits = Array.isArray(paths) && paths.length >= 1 && paths.length <= asked.length;
        ensure(fits, "malformed", "the answer has no path, or too many");
        const join = joiner(round, body);
        return this.#epochs.verified(url, async () =>
          (paths as unknown[]).map((path, number) => {
            const batch = byHeight.get(asked[number]!)!;
            const proofs = join(batch, binary({ path }, "path"));
            return batch.map((each, at) => [each, proofs[at]] as const);
          }),
        );
      });
      if (answer.status !== "answered") {
        if (answer.refusal.code === "not_found") return;
        throw answer.refusal;
      }
      yield answer.value.flat();
      done += answer.value.length;
    }
  }

  /** Its proof, if a restart has kept its position under another header (Z8). */
  async #kept(held: Preconfirmation, options: CallOptions): Promise<LedgerProof | undefined> {
    const status = await this.#lookUp(held.position, options).catch((error: unknown) => {
      if (!(error instanceof Refusal && error.code === "void")) throw error;
    });
    if (status?.stage !== "settled" || status.id !== held.id) return undefined;
    const { id, position, bytes } = status;
    const isAnother = decodeSettlementProof(bytes).header.digest !== held.certified.header.digest;
    if (!isAnother) return undefined;
    // Without a restart, the two headers prove a fork.
    const isUnderWay = (await this.restartWindows(options)).length > 0;
    const hasEnded = this.committees.newest.epoch > held.certified.header.epoch;
    return isUnderWay || hasEnded ? { id, position, bytes } : undefined;
  }

  /** A false one may be at a height that the settled log never reaches. `proofs` gets those that are kept. */
  async #checkUnsettled(
    held: readonly Preconfirmation[],
    round: FinalRound | undefined,
    proofs: Map<Preconfirmation, LedgerProof>,
    options: CallOptions,
  ): Promise<void> {
    for (const each of held) {
      const { header } = each.certified;
      if (!round || !rulesOut(round, header)) continue;
      // Evidence is made of the encoding, so only that may accuse anyone. It is verified without the
      // closing proofs, which may be what it conflicts with.
      const certified = verifyPreconfirmation(this.committees.nearest(header.epoch), each.bytes);
      const isPassed = each.position.compare(round.settledHead) < 0;
      const kept = isPassed ? await this.#kept(certified, options) : undefined;
      if (kept) proofs.set(each, kept);
      if (kept || (await this.#restarts.mayYetKeep(each, round, options))) continue;
      const height = round.settledHeight < header.height ? round.settledHeight : header.height;
      await this.#refute(certified, await this.#settledHeader(height, options), options.signal);
    }
    await this.#restarts.look(round, options);
  }

  /**
   * `waitHonoured`, which then gives the pre-confirmation its final certificate. If a restart has kept its
   * position, the result has another header.
   */
  async upgrade(
    held: Preconfirmation,
    { signal }: { signal?: AbortSignal } = {},
  ): Promise<Preconfirmation> {
    const { header, inclusion } = decodeSettlementProof(
      (await this.waitHonoured(held, { signal })).bytes,
    );
    if (header.digest !== held.certified.header.digest && (await this.#kept(held, { signal }))) {
      const bridge = await this.#settledHeader(header.height, { signal });
      if (bridge.header.digest === header.digest)
        return preconfirmationOf(bridge, inclusion, held.transaction);
      throw new Refusal("internal", "The server's header is not that of its proof.");
    }
    const settled = await this.#settledHeader(held.certified.header.height, { signal });
    await this.#refute(held, settled, signal);
    return upgraded(held, settled)!;
  }

  /** Throws `SafetyViolation` if `held` conflicts with `settled`, a header that is no higher. */
  async #refute(held: Preconfirmation, settled: CertifiedHeader, signal?: AbortSignal) {
    const rival = this.committees.rivalIn(held.certified.header.epoch, settled);
    const evidence = findEvidence(held, { certified: rival });
    if (!evidence) return;
    const named = mayBeAbandoned(held, rival.header)
      ? await this.#withOpening(held, rival.header.height, { signal }).catch(() => undefined)
      : undefined;
    throw new SafetyViolation(held, named ?? evidence);
  }

  /** Evidence from the first settled batch of a later view than `early`'s, which is at most `past`. */
  async #withOpening(early: Claim, past: bigint, options: CallOptions) {
    let [before, parent]: [bigint, Header?] = [0n];
    while (past - before > 1n) {
      const middle: bigint = (before + past) / 2n;
      const { header } = await this.#settledHeader(middle, options);
      if (mayBeAbandoned(early, header)) past = middle;
      else [before, parent] = [middle, header];
    }
    const { certified, checkpoint } = await this.#firstInFeed(`height=${past}`, options, (body) =>
      this.#epochs.verifier.batch(binary(body, "batch")),
    );
    const opening = { header: certified.header, path: [], parent, checkpoint };
    const evidence = findEvidence(early, { certified }, opening);
    // A faulty ledger can serve headers of several chains.
    if (evidence) verifyEvidence(this.committees, evidence);
    return evidence;
  }

  /**
   * Says whether a replacement may be signed: only after `dead`. It needs no member. It takes the
   * whole transaction, because a mistyped id would be dead too. Its bytes leave the process only
   * once they can no longer get a position, so asking never makes a payment (O4).
   */
  async fate(transaction: Transaction, options: CallOptions = {}): Promise<Fate> {
    if (typeof transaction === "string") {
      throw new TypeError("fate needs the signed transaction: look an id up with `inclusion`");
    }
    expectTransaction(transaction);
    try {
      checkSigned(this.committee, transaction);
    } catch (error) {
      // This ledger knows nothing of one that is damaged or is another network's.
      throw error instanceof ProofError ? new Refusal(error.code, error.message) : error;
    }
    let round;
    try {
      const served = await this.#servedFate(transaction, options);
      if (served.status !== "dead" || !this.#node || transaction.ledgerOnly) return served;
      // So far that is the follower's word.
      round = served.proof.round;
    } catch (error) {
      const isPruned = error instanceof Refusal && error.code === "pruned";
      if (!isPruned || (this.#node && !this.#isOwnFollower)) throw error;
      round = await this.finalRound(options);
    }
    const hasPassed = round && decides(round, { ...transaction, ledgerOnly: false });
    return hasPassed ? this.#fateInLog(transaction, round!, options) : { status: "unknown" };
  }

  async #fateInLog(
    transaction: Transaction,
    round: FinalRound,
    options: CallOptions,
  ): Promise<Fate> {
    const position = await this.#search(options, (source) =>
      this.#searches.find(transaction, round, source),
    );
    if (!position) return deadBy(round, transaction);
    const inclusion = await this.inclusion(position, options);
    const isProved = inclusion?.id === transaction.id && inclusion.stage.startsWith("settled");
    return isProved ? { status: "settled", inclusion } : { status: "unknown" };
  }

  async #search<T>(options: CallOptions, read: (source: Source) => Promise<T>): Promise<T> {
    const answer = await this.#call(undefined, options, (url, signal) => {
      const roundDigest = async (number: bigint) => this.#node?.digest(number, signal);
      const verified = <V>(verify: () => V) => this.#epochs.verified(url, verify);
      return read({ url, signal, verifier: this.#epochs.verifierOf(url), verified, roundDigest });
    });
    if (answer.status === "answered") return answer.value;
    throw answer.refusal;
  }

  async #servedFate(transaction: Transaction, options: CallOptions): Promise<Fate> {
    const [{ id }, node] = [transaction, this.#node];
    const isUnforced = (node: EthereumNode, { round }: FinalRound) =>
      this.#insist(options, (signal) => node.showsUnforced(id, round, signal));
    if (node && transaction.ledgerOnly) {
      // Only a forced slot can give it a position, so the contract knows all (U6).
      const newest = await this.#insist(options, (signal) => node.newest(signal));
      if (!newest) return { status: "unknown" };
      if (await isUnforced(node, newest)) {
        return decides(newest, transaction) ? deadBy(newest, transaction) : { status: "unknown" };
      }
    }
    const lookUp = () => this.#lookUp(id, options, node, true);
    const restsOnFollower = node && this.#isOwnFollower && !transaction.ledgerOnly;
    // The contract gives a forced proof even while the follower is down.
    const inclusion = restsOnFollower ? await lookUp() : undefined;
    if (inclusion?.stage.startsWith("settled")) return { status: "settled", inclusion };
    // The look-up is repeated, so that it sees at least what this round settled.
    const round = restsOnFollower && (await this.finalRound(options));
    const status = await lookUp();
    if (status) {
      const final = status.stage === "settled" || status.stage === "settled_ahead";
      return final ? { status: "settled", inclusion: status } : { status: "unknown" };
    }
    if (node) {
      const isDead = round && decides(round, transaction) && (await isUnforced(node, round));
      return isDead ? deadBy(round, transaction) : { status: "unknown" };
    }
    const newest = await this.finalRound(options);
    if (newest && decides(newest, transaction)) return this.#proveAbsence(transaction, options);
    const { ledgerOnly, expiryMs } = transaction;
    if (ledgerOnly && expiryMs <= Date.now()) {
      // After an outage, with no committee to tell the time, the ledger's rounds pass an expiry only if
      // somebody asks about it (G25). So this asks about an empty transaction by a throwaway key.
      const empty = new Sender().sign(this.committee, "", { ledgerOnly, expiryMs });
      await this.#proveAbsence(empty, options).catch((error: unknown) => {
        if (!(error instanceof Refusal)) throw error;
      });
    }
    return { status: "unknown" };
  }

  async #proveAbsence(transaction: Transaction, options: CallOptions): Promise<Fate> {
    const answer = await this.#call("not_found", options, async (url, signal): Promise<Fate> => {
      const body = await readJson(await open(url, "/v1/absences", signal, transaction));
      try {
        const verify = () => verifyAbsenceProof(this.committee, binary(body, "proof"));
        const proof = await this.#epochs.verified(url, verify);
        ensure(proof.id === transaction.id, "mismatch", "the proof is of another transaction");
        requirePresentKey(this.committee, signatureIn(proof.bytes));
        return { status: "dead", proof };
      } catch (error) {
        if (error instanceof ProofError && error.code === "premature") return { status: "unknown" };
        throw error;
      }
    });
    if (answer.status === "answered") return answer.value;
    if (!["not_found", "already_sequenced"].includes(answer.refusal.code)) throw answer.refusal;
    return { status: "unknown" };
  }

  /** Waits until it is settled or dead: up to two rounds after its expiry, while the committee works. */
  async waitFate(
    transaction: Transaction,
    { signal }: { signal?: AbortSignal } = {},
  ): Promise<Exclude<Fate, { status: "unknown" }>> {
    return this.#restarts.minding(undefined, signal, async () => {
      for (;;) {
        const fate = await this.fate(transaction, { signal, timeoutMs: Infinity });
        if (fate.status !== "unknown") return fate;
        await sleep(POLL_MS, signal);
      }
    });
  }

  /** @internal Runs a wait of the caller's own, and warns if a restart's window opens meanwhile. */
  warningOfRestarts<T>(signal: AbortSignal, wait: () => Promise<T>): Promise<T> {
    return this.#restarts.minding(undefined, signal, wait);
  }

  /** The newest final round, which holds the settled head, or `undefined` before the first. */
  async finalRound(options: CallOptions = {}): Promise<FinalRound | undefined> {
    const answer = await this.#call(undefined, options, async (url, signal) => {
      const { settled } = await readJson(await open(url, "/v1/status", signal));
      if (!settled) return undefined;
      return this.#verifiedRound(url, binary(settled as Json, "final_round"), signal);
    });
    if (answer.status === "answered") return answer.value;
    throw answer.refusal;
  }

  async #verifiedRound(url: string, bytes: Uint8Array, signal: AbortSignal): Promise<FinalRound> {
    const digest = await this.#node?.digest(claimedRound(bytes, false), signal);
    const verify = () => verifyFinalRound(this.committee, bytes, digest);
    const round = await this.#epochs.verified(url, verify);
    requirePresentKey(this.committee, round.signature);
    return round;
  }

  async #insist<T>(options: CallOptions, request: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const answer = await this.#call(undefined, options, (_, signal) => request(signal));
    if (answer.status === "answered") return answer.value;
    throw answer.refusal;
  }

  /** The certified header that the ledger serves at a height that it has settled. */
  #settledHeader(height: bigint, options: CallOptions): Promise<CertifiedHeader> {
    return this.#firstInFeed(`headers_only=true&height=${height}`, options, async (body) => {
      const certified = await this.#epochs.verifier.certifiedHeader(
        binary(body, "certified_header"),
      );
      ensure(certified.header.height === height, "mismatch", "the header is of another height");
      return certified;
    });
  }

  async #firstInFeed<T>(
    query: string,
    options: CallOptions,
    verify: (line: Json) => Promise<T>,
  ): Promise<T> {
    const answer = await this.#call(undefined, options, async (url, signal) => {
      for await (const line of readLines(await open(url, `/v1/feed?${query}`, signal))) {
        const body = parseJson(line);
        if (body.type === "batch") return this.#epochs.verified(url, () => verify(body));
      }
      throw new Refusal("unreachable", "The feed ended.");
    });
    if (answer.status === "answered") return answer.value;
    throw answer.refusal;
  }

  async #served(
    key: Key,
    url: string,
    path: string,
    signal: AbortSignal,
    transaction?: Transaction,
  ): Promise<InclusionStatus> {
    const body = await readJson(await open(url, path, signal, transaction));
    const stage = body.stage as Stage;
    ensure(Object.hasOwn(PROOFS, stage), "malformed", "the stage is not known");
    const verify: Verify = PROOFS[stage];
    const [file, hasRound] = [binary(body, "proof"), stage.startsWith("settled")];
    const digest = hasRound
      ? await this.#node?.digest(claimedRound(file, true), signal)
      : undefined;
    const proof = await this.#epochs.verified(url, async () =>
      verify(this.committees, file, digest),
    );
    requirePresentKey(this.committee, signatureIn(file));
    const { id, position, bytes } = about(key, proof);
    return { stage, id, position, bytes };
  }

  #call<T>(
    alsoFinal: Code | undefined,
    options: CallOptions,
    request: (url: string, signal: AbortSignal) => Promise<T>,
    isSubmission = false,
  ) {
    expectCallOptions(options);
    ensure(!this.committee.ledger.contract || !!this.#node, "needs_chain", NEEDS_CHAIN);
    return this.#server.ask<T>({
      call: (url) =>
        abortable(async (signal) => {
          // Closing the scope ends a feed that has not been read to its end.
          const scope = new Scope(signal);
          const timer = setTimeout(scope.close, ATTEMPT_MS);
          return request(url, scope.signal).finally(() => (clearTimeout(timer), scope.close()));
        }),
      isFinal: (refusal) => isFinal(refusal) || [alsoFinal, "pruned"].includes(refusal.code),
      isSubmission,
      timeoutMs: options.timeoutMs ?? DEFAULT_TIMEOUT_MS,
      signal: options.signal,
    });
  }
}

/**
 * The better of what the contract proves and a follower's answer, which may be a lie or never come.
 * For a fate, `not_found` may also mean that the transaction has a slot in an open round. That round
 * will bring a forced proof, so a fate does not depend on the follower's answer.
 */
async function orFromContract(
  serving: Promise<InclusionStatus>,
  node: EthereumNode,
  id: string,
  signal: AbortSignal,
  isForFate: boolean,
): Promise<InclusionStatus> {
  const ignore = () => undefined;
  const early = await within(FOLLOWER_HEAD_START_MS, serving.catch(ignore));
  if (early?.stage.startsWith("settled")) return early;
  // A node may have dropped the round's events, which the follower's proof does not need.
  const forced = await node.forced(id, signal).catch(ignore);
  const served = await within(0, serving.catch(ignore));
  if (served?.stage.startsWith("settled")) return served;
  if (!forced) return serving;
  if (!forced.isSuperseded) {
    if (forced.proof) return { stage: "settled_ahead", ...forced.proof };
    if (!isForFate) return serving;
    return served ?? Promise.reject(new Refusal("not_found", "Its round is not final yet."));
  }
  return serving.catch((error: unknown) => {
    if (!(error instanceof Refusal && error.code === "not_found")) throw error;
    throw new Refusal("catching_up", "The follower lacks this settled transaction.");
  });
}

/** For a transaction that the client itself has found to be absent as of `round`. */
function deadBy(round: FinalRound, transaction: Transaction): Fate {
  return {
    status: "dead",
    proof: { id: transaction.id, transaction, round, bytes: new Uint8Array() },
  };
}
