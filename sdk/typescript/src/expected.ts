// The cluster compares bytes, but one value has many spellings: a schema orders and fills in fields, and other languages escape other marks.

import { isDeepStrictEqual } from "node:util";
import { encode, json, type Codec } from "./codec.js";

const judges = new WeakMap<Uint8Array, (stored: Uint8Array) => boolean>();

/** @internal Encodes the condition of a swap. `check` is shown another spelling of it, and throws if that must not be replaced. */
export function expecting<T>(codec: Codec<T>, value: T, check: (stored: Uint8Array) => void): Uint8Array {
  const expected = encode(codec, value).subarray();
  judges.set(expected, (stored) => readAlike(codec, expected, stored) && (check(stored), true));
  return expected;
}

function readAlike<T>(codec: Codec<T>, expected: Uint8Array, stored: Uint8Array): boolean {
  try {
    // Decoded values may differ in what no comparison sees, such as private fields.
    const [ours, theirs] = [expected, stored].map((data) => Buffer.from(codec.encode(codec.decode(data))));
    return ours!.equals(theirs!) || (codec === json && isDeepStrictEqual(json.decode(expected), json.decode(stored)));
  } catch {
    return false;
  }
}

/** @internal */
export function isExpected(expected: Uint8Array, stored: Uint8Array): boolean {
  return Buffer.compare(expected, stored) === 0 || !!judges.get(expected)?.(stored);
}
