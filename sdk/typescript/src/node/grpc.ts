// As much of gRPC over HTTP/2 (RFC 9113) as one streaming call at a time needs.
//
// It replaces `node:http2`, in which a server can fail an assertion, and so abort the process. Here
// a member's bytes can only end its connection. Response headers are skipped and never decoded: a
// member refuses in messages, and every end of a call leaves the outcome in doubt.

import { isIP, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { connect as connectTls } from "node:tls";

import { connect } from "./connect.js";

const PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const [DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE] = [0, 1, 3, 4, 6, 7, 8];
const [END_STREAM, ACK, END_HEADERS, PADDED] = [1, 1, 4, 8];
const [ENABLE_PUSH, INITIAL_WINDOW_SIZE] = [2, 4];
const CANCEL = 8;
const MAX_STREAM_ID = 2 ** 31 - 1;
const FRAME_HEAD_BYTES = 9;
/** HTTP/2's default, which every server accepts, and may not exceed. */
const MAX_FRAME_BYTES = 16 << 10;
const DEFAULT_WINDOW_BYTES = 65_535;
/** The default would allow only 3,000 answers a second over a 70 ms round trip. */
const WINDOW_BYTES = 4 << 20;
const MESSAGE_HEAD_BYTES = 5;
/** An honest member's responses stay below this. */
const MAX_MESSAGE_BYTES = 4 << 20;
/**
 * A connection in use is pinged this often, and closed if nothing comes before the next time.
 * A NAT may forget all connections at once, and a submission must outlast two of these.
 */
const KEEPALIVE_MS = 5_000;
/** Bounds the memory for a member that asks for acknowledgements and does not read them. */
const MAX_UNSENT_WRITES = 1_000;
/** An unsent write keeps Node running, so between calls it may wait only this long. */
const IDLE_WRITE_MS = 1_000;
/** Between calls, a member has only pings and the end of the last call to send. */
const MAX_IDLE_FRAMES = 500;
/**
 * Bounds the time that useless frames can take: so many bytes are read in a period, and each frame
 * counts as `FRAME_COST_BYTES` more. That is 100 MB or 50,000 frames a second.
 */
const [READ_BYTES, READ_PERIOD_MS, FRAME_COST_BYTES] = [2 << 20, 20, 2 << 10];

/** A call that streams in both directions. */
export interface GrpcCall {
  /** Resolves, with the reason, when the call has ended and no more messages will come. */
  readonly ended: Promise<unknown>;
  /** Resolves once the message has left, or the call has ended. Write one at a time. */
  write(message: Uint8Array): Promise<void>;
  cancel(): void;
}

interface OpenCall {
  readonly id: number;
  readonly messages: MessageReader;
  readonly onMessage: (message: Uint8Array) => Promise<void>;
  readonly onEnd: (why: unknown) => void;
  /** The server's window for this call, less its initial size, which the server may change. */
  windowChange: number;
  /** What has been read since our window for this call was last refilled. */
  receivedBytes: number;
  /** Wakes a write that waits for a window. */
  wake?: () => void;
}

/** It does not keep Node running. */
export class GrpcConnection {
  readonly #url: URL;
  /** Its reason is the first that the connection was closed for. */
  readonly #closing = new AbortController();
  /** Resolves with `#socket`, or with nothing if no connection was made. */
  readonly #connected: Promise<Socket | void>;
  #socket: Socket | undefined;
  readonly #keepalive = setInterval(() => this.#checkAlive(), KEEPALIVE_MS).unref();
  #call: OpenCall | undefined;
  #nextId = 1;
  #isGoingAway = false;
  #wasUsed = false;
  #isPinged = false;
  #unsentWrites = 0;
  #idleWriteTimer: NodeJS.Timeout | undefined;
  #idleFrames = 0;
  /** The server's windows: what is left of the connection's, and what each call starts with. */
  #window = DEFAULT_WINDOW_BYTES;
  #initialWindow = DEFAULT_WINDOW_BYTES;
  /** What has been read since our window for the connection was last refilled. */
  #receivedBytes = 0;

  constructor(url: string) {
    this.#url = new URL(url);
    this.#connected = this.#connect().catch((error) => this.close(error));
    const settings = [setting(ENABLE_PUSH, 0), setting(INITIAL_WINDOW_SIZE, WINDOW_BYTES)];
    void this.#send(
      Buffer.from(PREFACE),
      frame(SETTINGS, 0, 0, Buffer.concat(settings)),
      frame(WINDOW_UPDATE, 0, 0, uint32(WINDOW_BYTES - DEFAULT_WINDOW_BYTES)),
    );
  }

  /** Whether it can take another call. */
  get isOpen(): boolean {
    const isClosed = this.#closing.signal.aborted || this.#socket?.destroyed;
    return !isClosed && !this.#isGoingAway && this.#nextId <= MAX_STREAM_ID;
  }

  /**
   * The call before must have ended. Nothing is read until `onMessage` resolves, and if it throws
   * then the call ends. On a closed connection it ends at once, with the reason for the closing.
   */
  call(path: string, headers: Record<string, string>, onMessage: OpenCall["onMessage"]): GrpcCall {
    const block = headerBlock({
      ":method": "POST",
      ":scheme": this.#url.protocol.slice(0, -1),
      ":authority": this.#url.host,
      ":path": path,
      "content-type": "application/grpc",
      te: "trailers",
      ...headers,
    });
    let onEnd!: OpenCall["onEnd"];
    const ended = new Promise((resolve) => (onEnd = resolve));
    const [id, messages] = [this.#nextId, new MessageReader()];
    const call = (this.#call = {
      id,
      messages,
      onMessage,
      onEnd,
      windowChange: 0,
      receivedBytes: 0,
    });
    this.#nextId += 2;
    this.#wasUsed = true;
    this.#idleFrames = 0;
    if (this.isOpen) void this.#send(frame(HEADERS, END_HEADERS, id, block));
    else this.close();
    return {
      ended,
      write: (message) => this.#write(call, message),
      cancel: () => this.#end(call, "the call was cancelled"),
    };
  }

  close(why: unknown = "the connection was closed"): void {
    clearInterval(this.#keepalive);
    this.#closing.abort(why);
    this.#socket?.destroy();
    if (this.#call) this.#end(this.#call, this.#closing.signal.reason);
  }

  async #connect(): Promise<Socket> {
    const { protocol, hostname, port } = this.#url;
    const [host, isTls] = [hostname.replace(/^\[(.*)\]$/, "$1"), protocol !== "http:"];
    const tcp = await connect(host, Number(port || (isTls ? 443 : 80)), this.#closing.signal);
    const socket = (this.#socket = isTls ? withTls(tcp, host) : tcp);
    socket.unref().on("error", () => {});
    this.#closing.signal.throwIfAborted();
    this.#read(socket).then(
      () => this.close(),
      (error) => this.close(error),
    );
    return socket;
  }

  #end(call: OpenCall, why: unknown, { wasReset = false } = {}): void {
    if (this.#call !== call) return;
    this.#call = undefined;
    call.wake?.();
    call.onEnd(why);
    // A handshake or a write that waits would keep Node running, and delay the next call.
    if (!this.isOpen || !this.#socket || this.#socket.writableLength > 0) this.close();
    else if (!wasReset) void this.#send(frame(RST_STREAM, 0, call.id, uint32(CANCEL)));
  }

  #checkAlive(): void {
    if (this.#isPinged) return this.close("the server does not answer pings");
    this.#isPinged = this.#wasUsed;
    this.#wasUsed = this.#call !== undefined;
    if (this.#isPinged) void this.#send(frame(PING, 0, 0, Buffer.alloc(8)));
  }

  /** Resolves when the frames have left, or never will. */
  async #send(...frames: Buffer[]): Promise<void> {
    if (++this.#unsentWrites > MAX_UNSENT_WRITES) return this.close("the server does not read");
    const socket = await this.#connected;
    if (!this.#call) {
      this.#idleWriteTimer ??= setTimeout(() => this.#checkIdleWrites(), IDLE_WRITE_MS).unref();
    }
    if (socket) await new Promise((written) => socket.write(Buffer.concat(frames), written));
    this.#unsentWrites--;
  }

  #checkIdleWrites(): void {
    this.#idleWriteTimer = undefined;
    if (!this.#call && this.#unsentWrites > 0) this.close("the server does not read");
  }

  async #write(call: OpenCall, message: Uint8Array): Promise<void> {
    let rest = Buffer.concat([Buffer.of(0), uint32(message.length), message]);
    while (rest.length > 0 && this.#call === call) {
      const room = Math.min(rest.length, this.#window, this.#initialWindow + call.windowChange);
      if (room <= 0) {
        await new Promise<void>((resolve) => (call.wake = resolve));
        continue;
      }
      const frames = [];
      for (let at = 0; at < room; at += MAX_FRAME_BYTES) {
        const payload = rest.subarray(at, Math.min(at + MAX_FRAME_BYTES, room));
        frames.push(frame(DATA, 0, call.id, payload));
      }
      rest = rest.subarray(room);
      this.#window -= room;
      call.windowChange -= room;
      await this.#send(...frames);
    }
  }

  /** Whatever is malformed throws, as does a read beyond the end of a payload. */
  async #read(socket: Socket): Promise<void> {
    let input = Buffer.alloc(0);
    let [costBytes, periodEndMs] = [0, 0];
    for await (const chunk of socket) {
      this.#isPinged = false;
      input = Buffer.concat([input, chunk]);
      while (input.length >= FRAME_HEAD_BYTES && !socket.destroyed) {
        const length = input.readUIntBE(0, 3);
        if (length > MAX_FRAME_BYTES) throw new Error("the server does not speak HTTP/2");
        if (input.length < FRAME_HEAD_BYTES + length) break;
        const payload = input.subarray(FRAME_HEAD_BYTES, FRAME_HEAD_BYTES + length);
        await this.#onFrame(input[3]!, input[4]!, uint31At(input, 5), payload);
        input = input.subarray(FRAME_HEAD_BYTES + length);
        if ((costBytes += FRAME_COST_BYTES + length) < READ_BYTES) continue;
        const earlyMs = periodEndMs - performance.now();
        if (earlyMs > 0) await sleep(earlyMs, undefined, { ref: false });
        [costBytes, periodEndMs] = [0, performance.now() + READ_PERIOD_MS];
      }
    }
  }

  async #onFrame(type: number, flags: number, id: number, payload: Buffer): Promise<void> {
    if (!this.#call && ++this.#idleFrames > MAX_IDLE_FRAMES) throw new Error("too many frames");
    // Frames may still come for a call that has ended.
    const call = this.#call?.id === id ? this.#call : undefined;
    if (type === DATA) {
      this.#receivedBytes = this.#refill(0, this.#receivedBytes + payload.length);
      if (call) call.receivedBytes = this.#refill(id, call.receivedBytes + payload.length);
      if (call) await this.#onData(call, flags & PADDED ? unpadded(payload) : payload);
    } else if (type === WINDOW_UPDATE) {
      if (id === 0) this.#window += uint31At(payload, 0);
      if (call) call.windowChange += uint31At(payload, 0);
    } else if (type === SETTINGS && !(flags & ACK)) {
      for (let at = 0; at < payload.length; at += 6) {
        if (payload.readUInt16BE(at) !== INITIAL_WINDOW_SIZE) continue;
        this.#initialWindow = uint31At(payload, at + 2);
      }
      void this.#send(frame(SETTINGS, ACK, 0, Buffer.alloc(0)));
    } else if (type === PING && !(flags & ACK)) {
      void this.#send(frame(PING, ACK, 0, payload.subarray(0, 8)));
    } else if (type === GOAWAY) {
      // A member that is stopping still answers the call that it has taken.
      this.#isGoingAway = true;
      if (!this.#call || this.#call.id > uint31At(payload, 0)) this.close("the server is leaving");
    } else if (type === RST_STREAM && call) {
      this.#end(call, "the server reset the call", { wasReset: true });
    }
    if (call && (type === DATA || type === HEADERS) && flags & END_STREAM) {
      this.#end(call, "the server ended the call");
    }
    this.#call?.wake?.();
  }

  async #onData(call: OpenCall, data: Buffer): Promise<void> {
    for (const message of call.messages.read(data)) {
      if (this.#call !== call) return;
      await call.onMessage(message).catch((error) => this.#end(call, error));
    }
  }

  /** Refills one of our windows if `usedBytes` of it are worth a frame. Returns what stays used. */
  #refill(id: number, usedBytes: number): number {
    if (usedBytes < WINDOW_BYTES / 4) return usedBytes;
    void this.#send(frame(WINDOW_UPDATE, 0, id, uint32(usedBytes)));
    return 0;
  }
}

/** Splits a call's data into messages. It copies, so that a few bytes never keep a large chunk. */
class MessageReader {
  #part = Buffer.alloc(MESSAGE_HEAD_BYTES);
  #isHead = true;
  #filled = 0;

  *read(data: Buffer): Generator<Uint8Array> {
    for (let at = 0; ;) {
      const copied = data.copy(this.#part, this.#filled, at);
      at += copied;
      if ((this.#filled += copied) < this.#part.length) return;
      const [part, wasHead] = [this.#part, this.#isHead];
      // The first byte would ask for decompression, which we did not offer.
      const nextBytes = wasHead ? part.readUIntBE(0, MESSAGE_HEAD_BYTES) : MESSAGE_HEAD_BYTES;
      if (nextBytes > MAX_MESSAGE_BYTES) throw new Error("a message is too large, or is not gRPC");
      [this.#part, this.#isHead, this.#filled] = [Buffer.alloc(nextBytes), !wasHead, 0];
      if (!wasHead) yield part;
    }
  }
}

function withTls(socket: Socket, host: string): Socket {
  const name = isIP(host) ? {} : { servername: host };
  return connectTls({ socket, host, ALPNProtocols: ["h2"], ...name });
}

function frame(type: number, flags: number, id: number, payload: Buffer): Buffer {
  return Buffer.concat([
    uint32((payload.length << 8) | type),
    Buffer.of(flags),
    uint32(id),
    payload,
  ]);
}

function setting(id: number, value: number): Buffer {
  return Buffer.concat([Buffer.of(0, id), uint32(value)]);
}

/** HPACK (RFC 7541) with no compression: an empty table, and then literals that are never indexed. */
function headerBlock(headers: Record<string, string>): Buffer {
  const fields = Object.entries(headers).flatMap((it) => [Buffer.of(0x10), ...it.map(literal)]);
  return Buffer.concat([Buffer.of(0x20), ...fields]);
}

function literal(text: string): Buffer {
  const bytes = Buffer.from(text);
  const length = [Math.min(bytes.length, 127)];
  for (let rest = bytes.length - 127; rest >= 0; rest = rest < 128 ? -1 : rest >> 7) {
    length.push(rest < 128 ? rest : 128 | (rest & 127));
  }
  return Buffer.concat([Buffer.from(length), bytes]);
}

function unpadded(payload: Buffer): Buffer {
  return payload.subarray(1, Math.max(1, payload.length - payload.readUInt8(0)));
}

function uint32(value: number): Buffer {
  const bytes = Buffer.alloc(4);
  bytes.writeUInt32BE(value);
  return bytes;
}

function uint31At(bytes: Buffer, at: number): number {
  return bytes.readUInt32BE(at) & 0x7fff_ffff;
}
