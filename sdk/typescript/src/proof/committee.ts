// Section 3: the committee, against which everything else is checked.

import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { blsHolds, type BlsKey, blsKey, blsSum, fromHex, sha256, toHex } from "#primitives";

import { type Hex, u32, u64 } from "./codec.js";
import {
  type CommitteeFile,
  type Member,
  type Parameters,
  parseCommitteeFile,
  type Schemes,
} from "./committee-file.js";
import { hash, ML_DSA_SIGNATURE_BYTES, mlDsaHolds, POP, SIG, tagged } from "./crypto.js";
import { ensure, ProofError } from "./error.js";
import {
  checkLedgerSignature,
  isByRetiredKey,
  type Dated,
  follow,
  lastNumber,
  mayBecome,
  schemeOf,
  SCHEMES,
  type Succession,
  type TrustedKey,
} from "./succession.js";

/** Half a minute of batches at the default pace. Beyond it the oldest is forgotten. */
const REMEMBERED_CERTIFICATES = 1024;
export const [MAX_BLS_SUCCESSOR_BYTES, MAX_ML_DSA_MEMBERS] = [96_000, 50];
const MAX_SUCCESSOR_BYTES = 294_000;
const KINDS_OF_KEY = ["certifying", "identity", "ledger"] as const;

export const NEEDS_CHAIN =
  "this network settles on Ethereum, so checking a round takes an Ethereum node";

/** A checked committee file. Keep it: it is slow to make, and remembers good certificates. */
export class Committee implements CommitteeFile {
  readonly network: Hex;
  readonly epoch: bigint;
  readonly protocol: number | undefined;
  readonly parameters: Parameters;
  readonly ledger: CommitteeFile["ledger"];
  readonly schemes: Schemes | undefined;
  readonly copies: number | undefined;
  readonly ledgerSuccessions: readonly Succession[];
  readonly members: readonly Member[];
  /** f: how many members may be faulty. */
  readonly maxFaulty: number;
  /** How many must sign a certificate. */
  readonly quorum: number;
  /** What people compare, to know that they hold the same committee. */
  readonly fingerprint: Hex;
  /** None if the members certify with ML-DSA-65. */
  readonly #keys: BlsKey[];
  readonly #goodCertificates = new Set<string>();
  /** Oldest first. Only a committee that was learnt from closing proofs has any. */
  #retiredKeys: readonly TrustedKey[] = [];

  /** Checks a committee file, with every proof of possession. That blocks for about 6 ms a member, or 50 in a browser. */
  static parse(source: string | Uint8Array): Committee {
    // By default the decoder would hide a byte order mark, which the specification forbids.
    const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
    const text = typeof source === "string" ? source : decoder.decode(source);
    ensure(!text.startsWith("\ufeff"), "bad_committee", "the file begins with a byte order mark");
    const file = parseCommitteeFile(text);
    checkSchemes(file);
    checkMembers(file.members);
    checkParameters(file.parameters);
    if (file.ledger.contract) {
      const fits = file.protocol !== undefined && file.parameters.maxPayloadBytes <= 65_536;
      ensure(fits, "bad_committee", "a contract needs version 2, and payloads of at most 64 KiB");
    }
    return new Committee(file, hasBls(file) ? possessedKeys(file.members) : []);
  }

  /** @internal A worker thread's copy of a committee that its parent has checked. */
  static ofChecked(file: CommitteeFile): Committee {
    return new Committee(
      file,
      hasBls(file) ? file.members.map((member) => blsKey(member.certifyingKey)!) : [],
    );
  }

  private constructor(file: CommitteeFile, keys: BlsKey[]) {
    this.#keys = keys;
    this.network = file.network;
    this.epoch = file.epoch;
    this.protocol = file.protocol;
    this.parameters = file.parameters;
    this.ledger = file.ledger;
    this.schemes = file.schemes;
    this.copies = file.copies;
    this.ledgerSuccessions = file.ledgerSuccessions;
    this.members = file.members;
    this.maxFaulty = Math.floor((file.members.length - 1) / 3);
    this.quorum = Math.floor((file.members.length + this.maxFaulty) / 2) + 1;
    this.fingerprint = fingerprint(file);
  }

  /** How often the ledger's key has been replaced. */
  get ledgerKeyNumber(): number {
    return lastNumber(this.ledgerSuccessions);
  }

  /** @internal Checks the next epoch's file, and that it may take over at a header of this date. */
  successor(file: Uint8Array, closing: Required<Omit<Dated, "expiryMs">>): Committee {
    ensure(file.length <= MAX_SUCCESSOR_BYTES, "bad_committee", "the successor's file is too long");
    const next = Committee.parse(file);
    const fits = !hasBls(next) || file.length <= MAX_BLS_SUCCESSOR_BYTES;
    ensure(fits, "bad_committee", "the successor's file is too long");
    ensure(next.protocol !== undefined, "bad_committee", "a successor must name its protocol");
    const continues =
      next.network === this.network && this.#handsLedgerTo(next) && next.epoch === this.epoch + 1n;
    ensure(continues, "bad_committee", "it is not the next epoch of this network and ledger");
    for (const name of Object.keys(this.parameters) as (keyof Parameters)[]) {
      ensure(next.parameters[name] >= this.parameters[name], "bad_committee", `${name} has fallen`);
    }
    const [before, after] = [schemesOf(this), schemesOf(next)];
    const keepsUp = KINDS_OF_KEY.every((kind) => mayBecome(before[kind], after[kind]));
    ensure(
      keepsUp && !(this.schemes && !next.schemes),
      "bad_committee",
      "it moves back to an earlier version or scheme",
    );
    next.#retiredKeys = this.#retiredKeys;
    if (next.ledgerKeyNumber > this.ledgerKeyNumber) {
      const expiryMs = closing.timeMs + BigInt(this.parameters.maxLifetimeMs);
      next.#retiredKeys = [
        ...this.#retiredKeys,
        { ...this.#ledgerKey(), last: { ...closing, expiryMs } },
      ];
    }
    return next;
  }

  /** Members cannot appoint a ledger. */
  #handsLedgerTo(next: Committee): boolean {
    if (next.ledgerKeyNumber <= this.ledgerKeyNumber) {
      return next.ledgerKeyNumber === this.ledgerKeyNumber && ledgerId(next) === ledgerId(this);
    }
    try {
      return follow(this.network, this.#ledgerKey(), next.ledgerSuccessions) === next.ledger.key;
    } catch (error) {
      if (error instanceof ProofError) return false;
      throw error;
    }
  }

  #ledgerKey(): TrustedKey {
    ensure(this.ledger.key !== undefined, "needs_chain", NEEDS_CHAIN);
    return { number: this.ledgerKeyNumber, key: this.ledger.key };
  }

  /** @internal Whether a signature of the ledger claims to be by an earlier key, or by a rival. */
  hasRetiredSigner(signature: Uint8Array): boolean {
    return !this.ledger.contract && isByRetiredKey(signature, this.#ledgerKey());
  }

  /** @internal `dates` are those of all that `message` is to prove. */
  checkLedgerSigned(message: Uint8Array, signature: Uint8Array, dates: readonly Dated[]): void {
    const known = [...this.#retiredKeys, this.#ledgerKey()];
    checkLedgerSignature(this.network, known, message, signature, dates);
  }

  /** @internal */
  checkNetwork(network: Hex): void {
    ensure(network === this.network, "wrong_network", "it was made for another network");
  }

  /** @internal Section 6, steps 3 to 5. `signers` has no repeats, as it comes from a bitmap. */
  checkCertificate(digest: Hex, signers: readonly number[], signature: Hex): void {
    const certificate = `${digest} ${signers} ${shortened(signature)}`;
    if (this.#goodCertificates.has(certificate)) return;

    const tooFew = `${signers.length} members signed, and a quorum is ${this.quorum}`;
    ensure(signers.length >= this.quorum, "too_few_signers", tooFew);
    const areMembers = signers.every((member) => member < this.members.length);
    ensure(areMembers, "bad_signature", "a signer is not a member");
    const holds = this.#signed(digest, signers, signature);
    ensure(holds, "bad_signature", "the committee's signature does not verify");

    this.#goodCertificates.add(certificate);
    if (this.#goodCertificates.size > REMEMBERED_CERTIFICATES) {
      const [oldest] = this.#goodCertificates;
      this.#goodCertificates.delete(oldest!);
    }
  }

  /** The keys alone decide the scheme. A signature of the other has the wrong length. */
  #signed(digest: Hex, signers: readonly number[], signature: Hex): boolean {
    if (hasBls(this)) {
      const key = blsSum(signers.map((member) => this.#keys[member]!));
      return signature.length === 2 * 48 && blsHolds(SIG, [{ key, message: digest, signature }]);
    }
    const [message, shares] = [tagged("share", fromHex(digest)), fromHex(signature)];
    const share = (at: number) =>
      shares.subarray(at * ML_DSA_SIGNATURE_BYTES, (at + 1) * ML_DSA_SIGNATURE_BYTES);
    return (
      shares.length === signers.length * ML_DSA_SIGNATURE_BYTES &&
      signers.every((member, at) =>
        mlDsaHolds(this.members[member]!.certifyingKey, message, share(at)),
      )
    );
  }
}

/** Whether its members certify with BLS, and not with ML-DSA-65. */
export function hasBls(file: CommitteeFile): boolean {
  return schemesOf(file).certifying === "bls";
}

/** As a key of a cache. Long signatures would fill it. */
export function shortened(hex: Hex): Hex {
  return hex.length > 2 * ML_DSA_SIGNATURE_BYTES ? `#${toHex(sha256(fromHex(hex)))}` : hex;
}

function schemesOf({ schemes, ledger }: CommitteeFile): Schemes {
  const usual = ledger.contract ? "contract" : "ed25519";
  return schemes ?? { certifying: "bls", identity: "ed25519", ledger: usual };
}

function checkSchemes(file: CommitteeFile): void {
  const [schemes, { key, contract }] = [schemesOf(file), file.ledger];
  const why =
    "ml-dsa-65 cannot be used with the Ethereum contract, which verifies only BLS and Ed25519";
  ensure(!contract || !Object.values(schemes).includes("ml-dsa-65"), "bad_committee", why);
  ensure(schemes.identity === "ed25519", "bad_committee", "identity keys must be in ed25519");
  const agree = file.members.every(
    (it) => schemes.certifying === (it.possession ? "bls" : "ml-dsa-65"),
  );
  ensure(agree, "bad_committee", `a certifying key does not have the scheme ${schemes.certifying}`);
  const isSmall = hasBls(file) || file.members.length <= MAX_ML_DSA_MEMBERS;
  ensure(isSmall, "bad_committee", "with ml-dsa-65 certificates, it may have at most 50 members");
  const fits = schemes.ledger === (contract ? "contract" : schemeOf(key));
  ensure(fits, "bad_committee", `the ledger does not have the scheme ${schemes.ledger}`);
  const last = file.ledgerSuccessions.at(-1);
  ensure(
    !last || last.key === key,
    "bad_committee",
    "the last succession must name the ledger's key",
  );
}

function checkMembers(members: readonly Member[]): void {
  const size = members.length;
  ensure(size >= 4 && size <= 100, "bad_committee", "a committee has 4 to 100 members");
  for (const key of ["name", "identityKey", "certifyingKey"] as const) {
    const distinct = new Set(members.map((member) => member[key]));
    ensure(distinct.size === size, "bad_committee", "two members share a name or a key");
  }
}

function checkParameters({
  maxPayloadBytes,
  maxSegmentLength,
  maxForcedPerRound,
}: Parameters): void {
  const inRange =
    maxPayloadBytes <= 131_072 &&
    maxSegmentLength <= 2 ** 31 &&
    maxForcedPerRound >= 1 &&
    maxForcedPerRound <= Math.min(16_384, maxSegmentLength);
  ensure(inRange, "bad_committee", "a parameter is out of range");
}

/** Without the proof, one member could publish a key that cancels the others', and certify alone. */
function possessedKeys(members: readonly Member[]): BlsKey[] {
  const lacksProof = (number: number) => `member ${number} has no proof that it holds its key`;
  const proofs = members.map(({ certifyingKey, possession }, number) => {
    const key = blsKey(certifyingKey);
    ensure(key !== undefined, "bad_committee", lacksProof(number));
    return { key, message: certifyingKey, signature: possession };
  });
  if (!blsHolds(POP, proofs)) {
    throw new ProofError(
      "bad_committee",
      lacksProof(proofs.findIndex((it) => !blsHolds(POP, [it]))),
    );
  }
  return proofs.map(({ key }) => key);
}

/** What makes a round true, as a fingerprint has it. */
function ledgerId({ ledger: { key, contract } }: CommitteeFile): Hex {
  if (!contract) return key;
  const { chainId, address, roundSeconds } = contract;
  return bytesToHex(u64(BigInt(chainId))) + address.slice(2) + bytesToHex(u32(roundSeconds));
}

function fingerprint(file: CommitteeFile): Hex {
  const { network, epoch, protocol, parameters, ledger, schemes, members } = file;
  const front = concatBytes(
    hexToBytes(network),
    u64(epoch),
    u32(parameters.maxPayloadBytes),
    u32(parameters.maxLifetimeMs),
    u32(parameters.maxSegmentLength),
    u32(parameters.maxForcedPerRound),
  );
  const [ledgerKind, ledgerBytes] = [
    schemes
      ? Uint8Array.of(
          ...KINDS_OF_KEY.map((kind) => SCHEMES.indexOf(schemes[kind])),
          ...u32(lastNumber(file.ledgerSuccessions)),
        )
      : Uint8Array.of(ledger.contract ? 1 : 0),
    hexToBytes(ledgerId(file)),
  ];
  const identities = members.map((member) => {
    const name = utf8ToBytes(member.name);
    return concatBytes(u32(name.length), name, hexToBytes(member.identityKey));
  });
  const keys = members.map((member) => hexToBytes(member.certifyingKey));
  if (protocol === undefined) {
    const entries = identities.flatMap((identity, member) => [identity, keys[member]!]);
    return hash("committee", concatBytes(front, ledgerBytes, ...entries));
  }
  const copies = file.copies === undefined ? [] : [u32(file.copies)];
  const details = concatBytes(u32(protocol), ledgerKind, ledgerBytes, ...identities, ...copies);
  const digest = hexToBytes(hash(schemes ? "committee-details/v2" : "committee-details", details));
  return hash("committee/v3", concatBytes(front, digest, ...keys));
}
