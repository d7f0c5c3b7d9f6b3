// Messages on the wire: each behind its length as a varint. A length of zero is a ping.

import { MAX_MESSAGE_BYTES } from "./limits.js";

/** The length zero, written in three bytes, by which a side says that it pings slowly. */
export const SLOW_PING = Uint8Array.of(0x80, 0x80, 0);

const MAX_LENGTH_BYTES = 5;
/** Is more than the varints of one framed call can take. */
const MAX_HEAD_BYTES = 32;

/** An encoded command or query, and where it goes. */
export interface Call {
  /** A "pop" is a command that the node is to abandon if the connection ends before its answer. */
  kind: "command" | "pop" | "query" | "stale query";
  slot: number;
  body: Uint8Array;
}

export function isCommand(kind: Call["kind"]): boolean {
  return kind === "command" || kind === "pop";
}

/** The keys of a Call's fields on the wire. */
const [TAG, SLOT, COMMAND, QUERY, STALE, ABANDON_ON_CLOSE] = [1 << 3, 2 << 3, (3 << 3) | 2, (4 << 3) | 2, 5 << 3, 7 << 3];

/** Gives the bytes of one write. The generated code would allocate twice for each call, and copy each body twice more. */
export function frameCalls(calls: [tag: number, call: Call][]): Uint8Array {
  const out = Buffer.allocUnsafe(calls.reduce((sum, [, { body }]) => sum + MAX_HEAD_BYTES + body.length, 0));
  let at = 0;
  for (const [tag, { kind, slot, body }] of calls) {
    const [flag, isSet] = [kind === "pop" ? ABANDON_ON_CLOSE : STALE, kind === "pop" || kind === "stale query"];
    const head = [TAG, tag, SLOT, slot, flag, isSet ? 1 : 0, isCommand(kind) ? COMMAND : QUERY, body.length];
    for (let number of [head.reduce((sum, each) => sum + varintBytes(each), body.length), ...head]) {
      for (; number >= 0x80; number = Math.floor(number / 0x80)) out[at++] = 0x80 + (number % 0x80);
      out[at++] = number;
    }
    out.set(body, at);
    at += body.length;
  }
  return out.subarray(0, at);
}

function varintBytes(number: number): number {
  return number < 0x80 ? 1 : 1 + varintBytes(Math.floor(number / 0x80));
}

/** Cuts a stream of bytes into messages. */
export class FrameReader {
  /** The peer's last ping was a slow one. */
  slow = false;
  #chunks: Uint8Array[] = [];
  /** How many more bytes the first message in `#chunks` needs. Until they are here, nothing is copied. */
  #missing = 0;

  /** Returns the messages that are now whole, and throws at a malformed length. */
  read(chunk: Uint8Array): Uint8Array[] {
    this.#chunks.push(chunk);
    if ((this.#missing -= chunk.length) > 0) return [];
    const joined = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    const data = new Uint8Array(joined.buffer, joined.byteOffset, joined.length); // whose slices cost less than a Buffer's
    const messages: Uint8Array[] = [];
    let start = 0;
    for (this.#missing = 0; start < data.length;) {
      let [at, length, more] = [start, 0, true];
      for (; more && at < data.length; at++) {
        length += (data[at]! & 0x7f) * 2 ** (7 * (at - start));
        more = data[at]! >= 0x80;
        if (length > MAX_MESSAGE_BYTES || at - start === MAX_LENGTH_BYTES) throw new Error("the node sent a malformed message length");
      }
      if (more || at + length > data.length) {
        this.#missing = more ? 1 : at + length - data.length;
        break;
      }
      if (length > 0) messages.push(data.subarray(at, at + length));
      else this.slow = at - start === SLOW_PING.length;
      start = at + length;
    }
    this.#chunks = start < data.length ? [data.subarray(start)] : [];
    return messages;
  }
}
