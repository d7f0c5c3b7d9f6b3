// The cluster compares bytes, but one value has many spellings: a schema orders and fills in fields, and other languages escape other marks.

import { isDeepStrictEqual } from "node:util";
import { json, type Codec } from "./codec.js";
import { encodeSettled } from "./write-back.js";

const judges = new WeakMap<Uint8Array, { isAlike(stored: Uint8Array): boolean; replacing(stored: Uint8Array): Uint8Array }>();

/** @internal Encodes the condition of a swap. `replacing` is shown another spelling of it, and gives what to write over that, or throws. */
export function expecting<T>(codec: Codec<T>, value: T, replacing: (stored: Uint8Array) => Uint8Array): Uint8Array {
  const expected = encodeSettled(codec, value).subarray();
  judges.set(expected, { isAlike: (stored) => readAlike(codec, expected, stored), replacing });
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
  return Buffer.compare(expected, stored) === 0 || !!judges.get(expected)?.isAlike(stored);
}

/** @internal What a swap writes over the value that it has expected, if that is stored in another spelling. It throws for a loss. */
export function replacementOf(expected: Uint8Array, stored: Uint8Array): Uint8Array | undefined {
  return Buffer.compare(expected, stored) === 0 ? undefined : judges.get(expected)?.replacing(stored);
}
