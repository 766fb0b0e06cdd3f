// The two messages of the `Submit` stream in member.proto. They are read field by field, and not
// with generated code, so that decoding stops at the first answer that the member does not owe.

import protobuf from "protobufjs/minimal.js";

import { ensure } from "../proof/error.js";
import type { CertificateKind } from "../proof/header.js";
import { Refusal } from "../refusal.js";

export interface Confirmed {
  number: number;
  entry: number;
  path: Uint8Array;
}

export interface ConfirmedInBatch {
  certifiedHeader: Uint8Array;
  entries: Confirmed[];
}

export interface SubmitResponse {
  confirmed: ConfirmedInBatch[];
  refused: { numbers: number[]; refusal: Refusal }[];
  /** How many transactions it answers. An empty response is a heartbeat. */
  answers: number;
}

const NO_BYTES = new Uint8Array();
const varint = (field: number) => field << 3;
const delimited = (field: number) => (field << 3) | 2;

/** A `token` that is not empty replaces the stream's. */
export function encodeRequest(
  transactions: readonly Uint8Array[],
  token: string,
  certificate: CertificateKind,
): Uint8Array {
  const writer = protobuf.Writer.create();
  for (const transaction of transactions) writer.uint32(delimited(1)).bytes(transaction);
  if (token) writer.uint32(delimited(2)).string(token);
  if (certificate === "final") writer.uint32(varint(3)).uint32(1);
  return writer.finish();
}

/**
 * Every part of a response must use up one of the `owed` answers. Otherwise a Byzantine member
 * could keep the client busy without end.
 */
export function decodeResponse(bytes: Uint8Array, owed: number): SubmitResponse {
  const response: SubmitResponse = { confirmed: [], refused: [], answers: 0 };
  const countAnswer = () =>
    ensure(++response.answers <= owed, "malformed", "it answers more than was sent");
  forEachField(bytes, (tag, reader) => {
    if (tag === delimited(1)) response.confirmed.push(readConfirmed(reader.bytes(), countAnswer));
    else if (tag === delimited(2)) response.refused.push(readRefused(reader.bytes(), countAnswer));
  });
  ensure(response.answers > 0 || bytes.length === 0, "malformed", "it answers nothing");
  return response;
}

function readConfirmed(bytes: Uint8Array, countAnswer: () => void): ConfirmedInBatch {
  const group: ConfirmedInBatch = { certifiedHeader: NO_BYTES, entries: [] };
  forEachField(bytes, (tag, reader) => {
    if (tag === delimited(1)) group.certifiedHeader = reader.bytes();
    else if (tag === delimited(2)) {
      countAnswer();
      group.entries.push(readEntry(reader.bytes()));
    }
  });
  ensure(group.entries.length > 0, "malformed", "it confirms nothing");
  return group;
}

function readEntry(bytes: Uint8Array): Confirmed {
  const confirmed: Confirmed = { number: 0, entry: 0, path: NO_BYTES };
  forEachField(bytes, (tag, reader) => {
    if (tag === varint(1)) confirmed.number = readNumber(reader);
    else if (tag === varint(2)) confirmed.entry = reader.uint32();
    else if (tag === delimited(3)) confirmed.path = reader.bytes();
  });
  return confirmed;
}

function readRefused(bytes: Uint8Array, countAnswer: () => void): SubmitResponse["refused"][0] {
  const numbers: number[] = [];
  let refusal: Uint8Array = NO_BYTES;
  const add = (reader: protobuf.Reader) => {
    countAnswer();
    numbers.push(readNumber(reader));
  };
  forEachField(bytes, (tag, reader) => {
    if (tag === varint(1)) add(reader);
    else if (tag === delimited(2)) refusal = reader.bytes();
    else if (tag === delimited(1)) {
      for (const packed = protobuf.Reader.create(reader.bytes()); packed.pos < packed.len;)
        add(packed);
    }
  });
  ensure(numbers.length > 0, "malformed", "it refuses nothing");
  return { numbers, refusal: readRefusal(refusal) };
}

function readRefusal(bytes: Uint8Array): Refusal {
  let [code, message, retryAfterMs] = ["internal", "The server gave no reason.", 0];
  forEachField(bytes, (tag, reader) => {
    if (tag === delimited(1)) code = reader.string();
    else if (tag === delimited(2)) message = reader.string();
    else if (tag === varint(3)) retryAfterMs = reader.uint32();
  });
  return new Refusal(code, message, retryAfterMs);
}

function readNumber(reader: protobuf.Reader): number {
  return protobuf.util.LongBits.from(reader.uint64()).toNumber(true);
}

/** Skips each field that `read` leaves unread. */
function forEachField(bytes: Uint8Array, read: (tag: number, reader: protobuf.Reader) => void) {
  const reader = protobuf.Reader.create(bytes);
  while (reader.pos < reader.len) {
    const tag = reader.uint32();
    const start = reader.pos;
    read(tag, reader);
    if (reader.pos === start) reader.skipType(tag & 7);
  }
}
