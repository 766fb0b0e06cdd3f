// What `JSON.stringify` makes of the SDK's values. By itself it throws at a `bigint`.

import { toBase64 } from "#primitives";

const PROTOTYPE = {
  toJSON(this: object): object {
    const plain = (value: unknown) =>
      typeof value === "bigint"
        ? `${value}`
        : value instanceof Uint8Array
          ? toBase64(value)
          : value;
    return Object.fromEntries(Object.entries(this).map(([name, value]) => [name, plain(value)]));
  },
};

/** A copy with a `toJSON`. By default, `bigint` fields become decimal strings, and bytes base64. */
export function withJson<T extends object>(value: T, prototype: object = PROTOTYPE): T {
  return Object.assign(Object.create(prototype), value);
}
