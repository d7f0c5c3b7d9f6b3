import { MAX_DURATION_MS } from "./driver/limits.js";
import { invalid, messageOf } from "./errors.js";

/** How values of some type are stored. `decode` must go on reading what older code wrote. */
export interface Codec<T> {
  /** Gives the stored form. It throws for a value that has none. */
  encode(value: T): Uint8Array;
  /** Undoes `encode`. It must copy whatever it keeps of `data`. */
  decode(data: Uint8Array): T;
}

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** A string in UTF-8, without the quotes of JSON. This is how the Go SDK stores a `string`. */
export const text: Codec<string> = {
  encode: (value) => Buffer.from(value),
  decode: (data) => decoder.decode(data),
};

/** Bytes as they are. This is how the Go SDK stores a `[]byte`. */
export const bytes: Codec<Uint8Array> = {
  encode: (value) => new Uint8Array(value),
  decode: (data) => new Uint8Array(data),
};

/** @internal The default: JSON, and no bytes at all for undefined. */
export const json: Codec<any> = {
  encode: (value) => Buffer.from(JSON.stringify(value) ?? ""),
  decode(data) {
    try {
      return data.length > 0 ? JSON.parse(decoder.decode(data)) : undefined;
    } catch (cause) {
      throw new Error(`${messageOf(cause)}: for a plain string use the codec "text", and for bytes "bytes"`, { cause });
    }
  },
};

/** @internal */
export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  try {
    return codec.encode(value);
  } catch (cause) {
    throw invalid(`the value cannot be stored: ${messageOf(cause)}`, { cause });
  }
}

/** @internal `kind` and `name` say whose value it is. */
export function decode<T>(codec: Codec<T>, data: Uint8Array, kind: string, name: string): T {
  try {
    return codec.decode(data);
  } catch (cause) {
    throw new Error(`${kind} "${name}" cannot be decoded: ${messageOf(cause)}`, { cause });
  }
}

/** @internal A whole number, as messages carry it. */
export function whole(what: string, number: number): bigint;
/** @internal */
export function whole(what: string, number: number | undefined): bigint | undefined;
export function whole(what: string, number: number | undefined): bigint | undefined {
  if (number === undefined) return undefined;
  if (!Number.isSafeInteger(number)) throw invalid(`${what} is ${number}, and must be a whole number within ±(2^53 - 1)`);
  return BigInt(number);
}

/** @internal A length of time. It is rounded up, since 0 often means "never" or "the default". */
export function millis(what: string, ms = 0): bigint {
  if (!(ms >= 0)) throw invalid(`${what} is ${ms}, and must be 0 or more`);
  return BigInt(Math.ceil(Math.min(ms, MAX_DURATION_MS)));
}

/** @internal 0 means none. */
export function dateOf(ms: bigint): Date | undefined {
  return ms ? new Date(Number(ms)) : undefined;
}
