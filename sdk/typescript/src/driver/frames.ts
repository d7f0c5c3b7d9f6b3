// Messages on the wire: each behind its length as a varint. A length of zero is a ping.

import { varintBytes } from "../wire.js";
import { MAX_MESSAGE_BYTES } from "./limits.js";

/** The length zero, written in three bytes, by which a side says that it pings slowly. */
export const SLOW_PING = Uint8Array.of(0x80, 0x80, 0);

/** In so many bytes, it says that the node pings quickly. */
const QUICK_PING_BYTES = 4;

const MAX_LENGTH_BYTES = 5;
/** Is more than the varints of one framed call can take. */
const MAX_HEAD_BYTES = 40;

/** An encoded command or query, and where it goes. */
export interface Call {
  /** A "pop" is a command that the node is to abandon if the connection ends before its answer. */
  kind: "command" | "pop" | "query" | "stale query";
  slot: number;
  body: Uint8Array;
  /** The node is taken for the leader, and is not to forward the call. */
  direct?: boolean;
  /** A node that has just failed as the leader. */
  suspect?: number;
}

export function isCommand(kind: Call["kind"]): boolean {
  return kind === "command" || kind === "pop";
}

/** The keys of a Call's fields on the wire. */
const [TAG, SLOT, COMMAND, QUERY] = [1 << 3, 2 << 3, (3 << 3) | 2, (4 << 3) | 2];
const [STALE, ABANDON_ON_CLOSE, DIRECT, SUSPECT] = [5 << 3, 7 << 3, 8 << 3, 9 << 3];
/** Each call is written with six keys, and two of its values are flags. */
const KEYS_AND_FLAGS_BYTES = 8;

/** Gives the bytes of one write. Encoding each as a message would copy its body once more. */
export function frameCalls(calls: [tag: number, call: Call][]): Uint8Array {
  const out = Buffer.allocUnsafe(calls.reduce((sum, entry) => sum + MAX_HEAD_BYTES + entry[1].body.length, 0));
  let at = 0;
  const varint = (number: number) => {
    for (; number >= 0x80; number = Math.floor(number / 0x80)) out[at++] = 0x80 | number;
    out[at++] = number;
  };
  const field = (key: number, value: number) => ((out[at++] = key), varint(value));
  calls.forEach((entry) => {
    const tag = entry[0];
    const { kind, slot, body, direct, suspect = 0 } = entry[1];
    varint(KEYS_AND_FLAGS_BYTES + varintBytes(tag) + varintBytes(slot) + varintBytes(suspect) + varintBytes(body.length) + body.length);
    field(TAG, tag);
    field(SLOT, slot);
    field(kind === "pop" ? ABANDON_ON_CLOSE : STALE, kind === "pop" || kind === "stale query" ? 1 : 0);
    field(DIRECT, direct ? 1 : 0);
    field(SUSPECT, suspect);
    field(isCommand(kind) ? COMMAND : QUERY, body.length);
    out.set(body, at);
    at += body.length;
  });
  return out.subarray(0, at);
}

/** Cuts a stream of bytes into messages. */
export class FrameReader {
  /** The peer's last ping was a slow one. */
  slow = false;
  #quick = false;
  #chunks: Uint8Array[] = [];
  /** How many more bytes the first message in `#chunks` needs. Until they are here, nothing is copied. */
  #missing = 0;
  #begunMs = 0;

  /** The peer has promised to say something every 40 ms, and is between messages. */
  get isQuick(): boolean {
    return this.#quick && this.#chunks.length === 0;
  }

  /** For how long an unfinished message has been arriving. */
  get unfinishedMs(): number {
    return this.#chunks.length > 0 ? performance.now() - this.#begunMs : 0;
  }

  /** Returns the messages that are now whole, and throws at a malformed length. */
  read(chunk: Uint8Array): Uint8Array[] {
    this.#chunks.push(chunk);
    if ((this.#missing -= chunk.length) > 0) return [];
    const joined = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    const data = new Uint8Array(joined.buffer, joined.byteOffset, joined.length); // whose slices cost less than a Buffer's
    const messages: Uint8Array[] = [];
    let start = 0;
    for (this.#missing = 0; start < data.length;) {
      let at = start;
      let length = 0;
      let more = true;
      for (let scale = 1; more && at < data.length; at++, scale *= 0x80) {
        length += (data[at]! & 0x7f) * scale;
        more = data[at]! >= 0x80;
        if (length > MAX_MESSAGE_BYTES || at - start === MAX_LENGTH_BYTES) throw new Error("the node sent a malformed message length");
      }
      if (more || at + length > data.length) {
        this.#missing = more ? 1 : at + length - data.length;
        break;
      }
      if (length > 0) messages.push(data.subarray(at, at + length));
      else [this.slow, this.#quick] = [at - start === SLOW_PING.length, at - start === QUICK_PING_BYTES];
      start = at + length;
    }
    if (start < data.length) this.#begunMs = performance.now();
    this.#chunks = start < data.length ? [data.subarray(start)] : [];
    return messages;
  }
}
