import { ensure } from "./error.js";

export const MAX_U32 = 2 ** 32 - 1;
export const MAX_U64 = 2n ** 64n - 1n;

/** A place in the log, written `1042:17`. Positions sort by round, then offset. */
export class Position {
  constructor(
    readonly round: bigint,
    readonly offset: number,
  ) {}

  static parse(text: string): Position {
    const [, round, offset] = /^(\d{1,20})[:.](\d{1,10})$/.exec(text) ?? [];
    ensure(round !== undefined, "malformed", "a position is written like 1042:17");
    const position = new Position(BigInt(round), Number(offset));
    const fits = position.round <= MAX_U64 && position.offset <= MAX_U32;
    ensure(fits, "malformed", "the position is out of range");
    return position;
  }

  /** Negative if this one comes first, positive if `other` does, and 0 if they are equal. */
  compare(other: Position): number {
    return Number(this.round - other.round) || this.offset - other.offset;
  }

  equals(other: Position): boolean {
    return this.compare(other) === 0;
  }

  /** The position `slots` further on in the same segment. */
  plus(slots: number): Position {
    return new Position(this.round, this.offset + slots);
  }

  toString(): string {
    return `${this.round}:${this.offset}`;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** The transaction is at its forced `slot`, unless the committee has sequenced it earlier. */
export class UpperBound {
  constructor(readonly slot: Position) {}

  toString(): string {
    return `${this.slot} or earlier`;
  }

  toJSON(): string {
    return this.toString();
  }
}
