// Messages on the wire: each behind its length as a varint. A length of zero is a ping.

import { MAX_MESSAGE_BYTES } from "./limits.js";

/** The length zero, written in three bytes, by which a side says that it pings slowly. */
export const SLOW_PING = Uint8Array.of(0x80, 0x80, 0);

const MAX_LENGTH_BYTES = 5;

/** Joins messages into the bytes of one write. */
export function frame(messages: Uint8Array[]): Uint8Array {
  const out = Buffer.allocUnsafe(messages.reduce((sum, message) => sum + MAX_LENGTH_BYTES + message.length, 0));
  let at = 0;
  for (const message of messages) {
    let length = message.length;
    for (; length >= 0x80; length >>>= 7) out[at++] = length | 0x80;
    out[at++] = length;
    out.set(message, at);
    at += message.length;
  }
  return out.subarray(0, at);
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
