import { MAX_DURATION_MS } from "./driver/limits.js";
import { invalid, messageOf } from "./errors.js";
import { CodecError, isSealed } from "./payload.js";

/** How values of some type are stored. `decode` must go on reading what older code wrote. */
export interface Codec<T> {
  /** Gives the stored form. It throws for a value that has none. */
  encode(value: T): Uint8Array;
  /** Undoes `encode`. It must copy whatever it keeps of `data`. */
  decode(data: Uint8Array): T;
}

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/**
 * A string in UTF-8, without the quotes of JSON. This is how the Go SDK stores a `string`. Like Go, it also reads a string that was
 * stored as JSON. So it stores as JSON the rare string that would itself be mistaken for that.
 */
export const text: Codec<string> = {
  encode: (value) => Buffer.from(unquoted(value) === undefined ? value : JSON.stringify(value)),
  decode(data) {
    const written = decoder.decode(data);
    return unquoted(written) ?? written;
  },
};

function unquoted(written: string): string | undefined {
  try {
    return written.startsWith('"') && written.endsWith('"') ? (JSON.parse(written) as string) : undefined;
  } catch {
    return undefined;
  }
}

/**
 * The arguments of a declaration that names no codec. One for strings must name it, `text` as a rule: JSON cannot read the plain text
 * that Go and the command line write, and would take the text 123 for a number.
 */
export type UnlessText<T> = 0 extends 1 & T ? [] : [T] extends [string] ? [codec: Codec<T>] : [];

/** Bytes as they are. This is how the Go SDK stores a `[]byte`. */
export const bytes: Codec<Uint8Array> = {
  encode: (value) => new Uint8Array(value),
  decode: (data) => new Uint8Array(data),
};

/**
 * JSON, and no bytes at all for undefined. It refuses what JSON would quietly lose, such as a Map or NaN. It is the default, and
 * naming it keeps a type as it is, where otherwise that becomes `Stored`.
 */
export const json: Codec<any> = {
  encode(value) {
    const written = JSON.stringify(value); // first, since it refuses a circle
    refuseLosses(value);
    return Buffer.from(written ?? "");
  },
  decode(data) {
    if (data.length === 0) return undefined;
    const written = decoder.decode(data);
    let value: unknown;
    try {
      value = JSON.parse(written);
    } catch (cause) {
      throw new Error(`${messageOf(cause)}: for a plain string use the codec "text", and for bytes "bytes"`, { cause });
    }
    refuseRounding(written);
    return value;
  },
};

/** Throws if valid JSON has, at any depth, a whole number that would not be written back with the same digits. */
function refuseRounding(written: string): void {
  if (!/\d{16}/.test(written)) return;
  // Without the escapes, each quote begins or ends a string, whose digits are of no concern.
  for (const [token] of written.replace(/\\./g, "").matchAll(/"[^"]*"|[-\d][-+.\deE]*/g)) {
    if (/^-?\d{16,}$/.test(token) && String(Number(token)) !== token) {
      throw new Error(`a number cannot hold ${token}: have it written as a string, or decode it to a BigInt with a codec of your own`);
    }
  }
}

/** What a T is once it has been through JSON: a Date is a string, and an object has no methods. */
export type Stored<T> = unknown extends T
  ? T
  : T extends Plain | void
    ? T
    : T extends { toJSON(): infer Form }
      ? Form
      : T extends Function
        ? undefined
        : { [Key in keyof T]: Stored<T[Key]> };

type Plain = string | number | boolean | null | undefined | readonly Plain[] | { readonly [key: string]: Plain };

function refuseLosses(value: unknown): void {
  if (typeof value === "number" && !Number.isFinite(value)) throw new Error(`JSON would turn ${value} into null`);
  if (typeof value !== "object" || value === null || "toJSON" in value) return;
  if (value instanceof Promise) throw new Error("it holds a promise: await that first");
  if (value instanceof Map || value instanceof Set || value instanceof ArrayBuffer || ArrayBuffer.isView(value)) {
    throw new Error(`JSON has no ${value.constructor.name}: use an array or a plain object, or give a codec`);
  }
  for (const part of Array.isArray(value) ? value : Object.values(value)) refuseLosses(part);
}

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
  if (isSealed(data)) throw new CodecError(`${kind} "${name}" was stored with a payload codec, and this client cannot decode it`);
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
