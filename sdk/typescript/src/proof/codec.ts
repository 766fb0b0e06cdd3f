// Section 1 of docs/spec/formats.md: the encoding. The other files here follow its later sections.

import { concatBytes } from "@noble/hashes/utils.js";

import { toHex } from "#primitives";

import { ensure } from "./error.js";
import { Position } from "./position.js";

/** Lower-case hexadecimal. Ids, keys and digests are kept so, because `===` then compares them. */
export type Hex = string;

export const VERSION = 1;
/** The files whose version is not `VERSION`. */
const FILE_VERSIONS: Record<string, number> = { LKAP: 2, LKEV: 3, LKFP: 2, LKPC: 2, LKSP: 2 };
export const ZERO: Hex = "00".repeat(32);

/** A cursor over untrusted bytes. Nothing is allocated before its bytes are known to be there. */
export class Reader {
  readonly #bytes: Uint8Array;
  readonly #view: DataView;
  #at = 0;

  constructor(bytes: Uint8Array) {
    // Anything else would read as no bytes, and so as a false proof.
    if (!(ArrayBuffer.isView(bytes) || (bytes as unknown) instanceof ArrayBuffer)) {
      throw new TypeError("what is to be verified must be a Uint8Array");
    }
    // A copy, so that a caller who reuses its buffer cannot change what was verified.
    this.#bytes = new Uint8Array(bytes);
    this.#view = new DataView(this.#bytes.buffer);
  }

  get at(): number {
    return this.#at;
  }

  get left(): number {
    return this.#bytes.length - this.#at;
  }

  get all(): Uint8Array {
    return this.#bytes;
  }

  /** All that was read since the cursor was at `start`. */
  since(start: number): Uint8Array {
    return this.#bytes.subarray(start, this.#at);
  }

  take(length: number): Uint8Array {
    return this.since(this.#skip(length));
  }

  hex(length: number): Hex {
    return toHex(this.take(length));
  }

  u8(): number {
    return this.#view.getUint8(this.#skip(1));
  }

  u32(): number {
    return this.#view.getUint32(this.#skip(4));
  }

  u64(): bigint {
    return this.#view.getBigUint64(this.#skip(8));
  }

  u128(): bigint {
    return (this.u64() << 64n) | this.u64();
  }

  flag(): boolean {
    const flag = this.u8();
    ensure(flag <= 1, "malformed", "a flag is neither 0 nor 1");
    return flag === 1;
  }

  version(expected = VERSION): void {
    const version = this.u8();
    ensure(version === expected, "version", `version ${version} is not known`);
  }

  bytes(): Uint8Array {
    return this.take(this.u32());
  }

  digest(): Hex {
    return this.hex(32);
  }

  id(): Hex {
    return this.hex(40);
  }

  position(): Position {
    return new Position(this.u64(), this.u32());
  }

  path(): Uint8Array[] {
    return this.repeat(this.u8(), () => this.take(32));
  }

  repeat<T>(count: number, read: (reader: Reader) => T): T[] {
    const items = [];
    while (items.length < count) items.push(read(this));
    return items;
  }

  #skip(length: number): number {
    ensure(length <= this.left, "malformed", "the input ends early");
    this.#at += length;
    return this.#at - length;
  }
}

/** Reads one value that fills `bytes`. */
export function decode<T>(bytes: Uint8Array, read: (reader: Reader) => T): T {
  const reader = new Reader(bytes);
  const value = read(reader);
  ensure(reader.left === 0, "malformed", "bytes are left over");
  return value;
}

export function decodeFile<T>(letters: string, bytes: Uint8Array, read: (reader: Reader) => T): T {
  return decode(bytes, (reader) => {
    readFileFront(letters, reader);
    return read(reader);
  });
}

function readLetters(letters: string, reader: Reader): void {
  const found = String.fromCharCode(...reader.take(4));
  ensure(found === letters, "malformed", `the file does not begin with ${letters}`);
}

export function readFileFront(letters: string, reader: Reader): void {
  readLetters(letters, reader);
  reader.version(FILE_VERSIONS[letters]);
}

/**
 * The same for a file that the ledger has signed, whose version is one higher if `isLong` says so of
 * its signatures.
 */
export function decodeLedgerFile<T>(
  letters: string,
  bytes: Uint8Array,
  read: (reader: Reader) => T,
  isLong: (value: T) => boolean,
): T {
  return decode(bytes, (reader) => {
    readLetters(letters, reader);
    const version = reader.u8();
    const step = version - (FILE_VERSIONS[letters] ?? VERSION);
    ensure(step === 0 || step === 1, "version", `version ${version} needs a later release`);
    const value = read(reader);
    ensure(step === Number(isLong(value)), "version", "its signatures have another version");
    return value;
  });
}

export function encodeLedgerFile(
  letters: string,
  isLong: boolean,
  ...fields: Uint8Array[]
): Uint8Array {
  const file = encodeFile(letters, ...fields);
  file[4]! += Number(isLong);
  return file;
}

export function encodeFile(letters: string, ...fields: Uint8Array[]): Uint8Array {
  const front = Uint8Array.of(0, 0, 0, 0, FILE_VERSIONS[letters] ?? VERSION);
  for (let index = 0; index < 4; index++) front[index] = letters.charCodeAt(index);
  return concatBytes(front, ...fields);
}

export function u32(value: number): Uint8Array {
  return Uint8Array.of(value >>> 24, value >>> 16, value >>> 8, value);
}

const U64 = new DataView(new ArrayBuffer(8));
const U64_BYTES = new Uint8Array(U64.buffer);

export function u64(value: bigint): Uint8Array {
  if (BigInt.asUintN(64, value) !== value) throw new RangeError(`${value} is not a u64`);
  U64.setBigUint64(0, value);
  return U64_BYTES.slice();
}
