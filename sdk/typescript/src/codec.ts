import { inspect, types } from "node:util";
import { shared } from "./copies.js";
import { MAX_DURATION_MS } from "./driver/limits.js";
import { DecodeError, invalid, messageOf, UnheldNumber } from "./errors.js";
import { unheldNumber } from "./numbers.js";
import { CodecError, isSealed } from "./payload.js";
import { NO_BYTES } from "./wire.js";

/** How values of some type are stored. `decode` must go on reading what older code wrote. */
export interface Codec<T> {
  /** Gives the stored form. It throws for a value that has none. */
  encode(value: T): Uint8Array;
  /** Undoes `encode`. It must copy whatever it keeps of `data`. */
  decode(data: Uint8Array): T;
}

const decoder = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });

/**
 * A string in UTF-8, without the quotes of JSON. This is how the Go SDK stores a `string`. Like Go, it also reads a string that was
 * stored as JSON. So it stores as JSON the rare string that would itself be mistaken for that, and one that was cut in the middle of
 * a surrogate pair, which UTF-8 cannot hold.
 */
export const text: Codec<string> = shared<Codec<string>>("text", {
  encode: (value) => Buffer.from(unquoted(value) === undefined && !/\p{Cs}/u.test(value) ? value : JSON.stringify(value)),
  decode(data) {
    const written = decoder.decode(data);
    return unquoted(written) ?? written;
  },
});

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
  encode(value) {
    if (!types.isUint8Array(value)) throw new Error('the codec "bytes" needs a Uint8Array');
    return Buffer.from(value); // A small copy lies in Node's pool, and so costs no allocation of its own.
  },
  decode: (data) => new Uint8Array(data),
};

/**
 * JSON, and no bytes at all for undefined. It refuses what JSON would quietly lose, such as a Map, an Error or NaN, and to read a number
 * that JavaScript would round. It is the default, and naming it keeps a type as it is, where otherwise that becomes `Stored`.
 */
export const json: Codec<any> = {
  encode(value) {
    const written = JSON.stringify(value); // first, since it refuses a circle
    refuseLosses(value);
    return written === undefined ? NO_BYTES : Buffer.from(written);
  },
  decode(data) {
    if (data.length === 0) return undefined;
    const written = decoder.decode(data).replace(/^\ufeff/, ""); // Some editors begin a file with a byte order mark.
    let value: unknown;
    try {
      value = JSON.parse(written);
    } catch (cause) {
      throw new Error(`${messageOf(cause)}: for a plain string use the codec "text", and for bytes "bytes"`, { cause });
    }
    const number = unheldNumber(written);
    if (number)
      throw new UnheldNumber(`a number cannot hold ${number}: have it written as a string, or decode it with a codec of your own`);
    return value;
  },
};

/**
 * JSON that `parse` must accept, such as the `parse` of a schema. Types are gone at run time, so only this can tell that what older
 * code stored does not fit the new. If `parse` throws, a read fails, a signal is set aside, and a step's recorded result blocks its run.
 * It gets undefined for a step that had no result. A value that it would not accept back is not stored.
 */
export function checked<T>(parse: (value: unknown) => T): Codec<T> {
  const decode = (data: Uint8Array) => parse(json.decode(data));
  const encode = (value: T) => {
    const data = json.encode(value);
    decode(data);
    return data;
  };
  encodersOfChecked.add(encode);
  return { encode, decode };
}

const encodersOfChecked = shared("encodersOfChecked", new WeakSet<object>());

/** @internal Whether a codec is known to write a value's own fields, under their own names. */
export function writesAsItIs(codec: Codec<unknown>): boolean {
  return encodersOfChecked.has(codec.encode);
}

/** What a T is once it has been through JSON: a Date is a string, an object has no methods, and an array has null for undefined. */
export type Stored<T> = unknown extends T
  ? T
  : T extends Plain | void
    ? T
    : T extends { toJSON(): infer Form }
      ? Form
      : T extends Function
        ? undefined
        : T extends readonly unknown[]
          ? { [Index in keyof T]: Element<T[Index]> }
          : { [Key in keyof T]: Stored<T[Key]> };

type Element<T> = T extends void ? null : Stored<T>;

type Plain = string | number | boolean | null | readonly Plain[] | { readonly [key: string]: Plain | undefined };

/** `isOwnForm` is for what a `toJSON` has given. JSON does not ask that for its own again. */
function refuseLosses(value: unknown, isOwnForm = false): void {
  if (typeof value === "number" && !Number.isFinite(value)) throw new Error(`JSON would turn ${value} into null`);
  if (typeof value === "function" || typeof value === "symbol") throw new Error(`JSON has no ${typeof value}`);
  if (typeof value !== "object" || value === null) return;
  if (value instanceof Date && Number.isNaN(value.getTime())) throw new Error("JSON would turn an invalid Date into null");
  for (const builtIn of [Date, URL]) {
    if (!(value instanceof builtIn) || value.toJSON !== builtIn.prototype.toJSON) continue;
    const [field] = Object.keys(value);
    if (field !== undefined) throw new Error(`JSON would keep only the text of a ${builtIn.name}, and not its field "${field}"`);
  }
  if (!isOwnForm && "toJSON" in value && typeof value.toJSON === "function") {
    const form: unknown = value.toJSON("");
    refuseOverlookedFields(value, value.toJSON, form);
    return refuseLosses(form, true);
  }
  if (Array.isArray(value)) {
    refuseArrayFields(value);
    return value.forEach((element) => refuseLosses(element));
  }
  if (value instanceof Promise) throw new Error("it holds a promise: await that first");
  const parts = Object.values(value);
  // JSON keeps only enumerable fields. Built-in objects such as a Map, an Error or a Response have a tag, and keep their data elsewhere.
  const tag = Object.prototype.toString.call(value);
  if (tag !== "[object Object]") {
    throw new Error(`JSON has no ${tag.slice("[object ".length, -1)}: use an array or a plain object, or give a codec`);
  }
  if (parts.length === 0 && isOfAClass(value)) {
    throw new Error(`a ${value.constructor?.name} would be stored as {}, since it has no public field: give it toJSON, or give a codec`);
  }
  refuseHiddenData(value);
  for (const part of parts) if (typeof part !== "function") refuseLosses(part); // An object may lose its methods.
}

/**
 * JSON keeps only an object's own enumerable fields. So whatever else can be read from the object must be the same on one that has
 * nothing but those: a getter may work something out from them, but may not show data that is kept elsewhere.
 */
function refuseHiddenData(value: object): void {
  const lost = (what: string) => new Error(`a ${value.constructor?.name} would be stored without ${what}: give it toJSON, or give a codec`);
  let copy: object | undefined;
  for (let level = Object.getPrototypeOf(value); level && !isRootPrototype(level); level = Object.getPrototypeOf(level)) {
    const field = Object.hasOwn(level, "constructor") && privateFieldOf(level.constructor);
    if (field) throw lost(`its private field ${field}`);
    for (const [name, { get, enumerable, value: inherited }] of Object.entries(Object.getOwnPropertyDescriptors(level))) {
      if (Object.hasOwn(value, name)) continue;
      if (enumerable && isData(inherited) && !Object.hasOwn(level, "constructor")) throw lost(`the field "${name}" that it inherits`);
      if (!get || String(get).includes("this.#")) continue; // A copy has no private methods.
      copy ??= Object.setPrototypeOf({ ...value }, Object.getPrototypeOf(value));
      const shown = shownBy(get, copy!);
      if (shown !== "private" && shown !== shownBy(get, value)) throw lost(`what its getter "${name}" gives`);
    }
  }
}

function isRootPrototype(level: object): boolean {
  return Object.getPrototypeOf(level) === null && Object.hasOwn(level, "isPrototypeOf");
}

/** Only the kind of a result is compared, since a getter may read the clock. One that throws gives nothing. */
function shownBy(get: () => unknown, value: object): string {
  try {
    return typeof (get.call(value) ?? undefined);
  } catch (error) {
    // These are V8's words for a private member that a copy lacks, which a getter may reach through another.
    return /private (member|method) #|Receiver must be an instance of/.test(messageOf(error)) ? "private" : "undefined";
  }
}

const privateFields = new WeakMap<Function, string | undefined>();

const USED_PRIVATE_NAME = /\bthis\.(#[\p{ID_Continue}$]+)/gu;
/** A static member, an accessor, a method, or a cache that is filled when it is first needed. */
const PRIVATE_NAME_WITHOUT_DATA = /(?<=\b(?:static|get|set)\s*)#[\p{ID_Continue}$]+|#[\p{ID_Continue}$]+(?=\s*(?:\(|\?\?=|\|\|=))/gu;

/** Names a private field in which a class keeps its instances' data. Only its text tells. */
function privateFieldOf(type: unknown): string | undefined {
  if (typeof type !== "function") return undefined;
  if (!privateFields.has(type)) {
    const source = Function.prototype.toString.call(type);
    const others = new Set(source.match(PRIVATE_NAME_WITHOUT_DATA));
    privateFields.set(type, [...source.matchAll(USED_PRIVATE_NAME)].find((use) => !others.has(use[1]!))?.[1]);
  }
  return privateFields.get(type);
}

function isData(part: unknown): boolean {
  return part !== undefined && typeof part !== "function";
}

function refuseArrayFields(array: unknown[]): void {
  const keys = Object.keys(array); // The indexes come first.
  for (let key = keys.pop(); key !== undefined && !/^\d+$/.test(key); key = keys.pop()) {
    if (isData(Reflect.get(array, key))) throw new Error(`JSON would keep only the elements of an array, and not its field "${key}"`);
  }
}

/**
 * A `toJSON` of the object or of its own class may leave out what it likes. One that comes from a base class was written without a
 * thought for the subclass, so each field must be in the form that it has given, or be one that it asks for by name or makes use of.
 */
function refuseOverlookedFields(value: object, toJSON: Function, form: unknown): void {
  const isField = Object.hasOwn(value, "toJSON");
  if (isField ? !isFieldOfABase(value, toJSON) : Object.hasOwn(Object.getPrototypeOf(value), "toJSON")) return;
  const isInForm = (field: string) => typeof form === "object" && form !== null && Object.hasOwn(form, field);
  const absent = Object.keys(value).filter((field) => !isInForm(field) && isData(Reflect.get(value, field)));
  if (absent.length === 0) return;
  const whole = isField ? undefined : watch(toJSON, value);
  for (const field of absent) {
    const isUsed = whole
      ? whole.read.has(field) && (!whole.listsFields || missesField(toJSON, value, field, whole))
      : boundUsesField(toJSON, value, field, form);
    if (isUsed) continue;
    const name = value.constructor?.name;
    const verb = whole?.failed || isUsed === undefined ? "might" : "would";
    throw new Error(`a ${name} ${verb} be stored without its field "${field}" by a toJSON that it inherits: give ${name} its own`);
  }
}

/** An arrow function, or a bound method, is a field of the object whichever class has made it. Only the classes' texts tell which. */
function isFieldOfABase(value: object, toJSON: Function): boolean {
  const textOf = (code: unknown) => (typeof code === "function" ? Function.prototype.toString.call(code) : "");
  const isBound = toJSON.name.startsWith("bound ");
  const own: object | null = Object.getPrototypeOf(value);
  for (let level = own; level && Object.getPrototypeOf(level); level = Object.getPrototypeOf(level)) {
    if (isBound ? Object.hasOwn(level, "toJSON") : textOf(level.constructor).includes(textOf(toJSON))) return level !== own;
  }
  return false;
}

/**
 * Such a function sees no proxy and no copy. So for one call the field itself notes a read by name, and is left out of lists.
 * There is no answer for a frozen object.
 */
function boundUsesField(toJSON: Function, value: object, field: string, form: unknown): boolean | undefined {
  const [original, held, written] = [Object.getOwnPropertyDescriptor(value, field)!, Reflect.get(value, field), JSON.stringify(form)];
  let read = false;
  if (!Reflect.defineProperty(value, field, { enumerable: false, get: () => ((read = true), held) })) return undefined;
  try {
    return JSON.stringify(toJSON.call(value, "")) !== written || read;
  } catch {
    return true; // It cannot do without the field.
  } finally {
    Object.defineProperty(value, field, original);
  }
}

/** What a `toJSON` did with an object. */
interface Watched {
  read: Set<string | symbol>;
  listsFields: boolean;
  /** It has thrown, as it does at a private field, which a proxy lacks. What it would have read after that is not known. */
  failed: boolean;
  written?: string;
}

function watch(toJSON: Function, value: object): Watched {
  const watched: Watched = { read: new Set(), listsFields: false, failed: false };
  const proxy = new Proxy(value, {
    get: (target, field, receiver) => (watched.read.add(field), Reflect.get(target, field, receiver)),
    ownKeys: (target) => ((watched.listsFields = true), Reflect.ownKeys(target)),
  });
  try {
    watched.written = JSON.stringify(toJSON.call(proxy, ""));
  } catch {
    watched.failed = true;
  }
  return watched;
}

/** A `toJSON` that lists the fields reads also those that it then drops. So it is tried on a copy that lacks one. */
function missesField(toJSON: Function, value: object, field: string, whole: Watched): boolean {
  const others: PropertyDescriptorMap = Object.getOwnPropertyDescriptors(value);
  delete others[field];
  const { read, written } = watch(toJSON, Object.create(Object.getPrototypeOf(value), others));
  return read.has(field) || written !== whole.written;
}

/** It does not compare with Object.prototype, since each vm context has its own, and some test runners use those. */
function isOfAClass(value: object): boolean {
  const prototype: unknown = Object.getPrototypeOf(value);
  return prototype !== null && Object.getPrototypeOf(prototype) !== null;
}

/** @internal */
export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  try {
    const data = codec.encode(value);
    // A write keeps the bytes, while a codec of the user's may change them or use them again.
    return [json, text, bytes].includes(codec) ? data : Buffer.from(data);
  } catch (cause) {
    throw invalid(`the value cannot be stored: ${messageOf(cause)}`, { cause });
  }
}

/** @internal `kind` and `name` say whose value it is. */
export function decode<T>(codec: Codec<T>, data: Uint8Array, kind: string, name: string): T {
  if (isSealed(data))
    throw new CodecError(`${kind} "${name}" was stored with a payload codec that this client cannot decode, or without its own`);
  try {
    return codec.decode(data);
  } catch (cause) {
    throw new DecodeError(`${kind} "${name}" cannot be decoded: ${messageOf(cause)}`, { cause });
  }
}

/** @internal Refuses what arithmetic would take for a number without a word, such as a Date, a string, null or NaN. */
export function numeric(what: string, value: unknown): number {
  if (typeof value !== "number" || Number.isNaN(value)) throw invalid(`${what} is ${inspect(value)}, and must be a number`);
  return value;
}

/** @internal A whole number, as messages carry it. */
export function whole(what: string, number: number): bigint;
/** @internal */
export function whole(what: string, number: number | undefined): bigint | undefined;
export function whole(what: string, number: number | undefined): bigint | undefined {
  if (number === undefined) return undefined;
  if (!Number.isSafeInteger(number)) throw invalid(`${what} is ${inspect(number)}, and must be a whole number within ±(2^53 - 1)`);
  return BigInt(number);
}

/** @internal A length of time. It is rounded up, since 0 often means "never" or "the default". */
export function millis(what: string, ms = 0): bigint {
  if (numeric(what, ms) < 0) throw invalid(`${what} is ${ms}, and must be 0 or more`);
  return BigInt(Math.ceil(Math.min(ms, MAX_DURATION_MS)));
}

/** @internal 0 means none. */
export function dateOf(ms: bigint): Date | undefined {
  return ms ? new Date(Number(ms)) : undefined;
}

/** @internal Adding anything but a string to a prefix would give all such callers one name, such as "carts/undefined". */
export function fullName(prefix: string, name: string): string {
  if (typeof name !== "string") throw invalid(`the name after "${prefix}" is ${inspect(name)}, and must be a string`);
  return prefix + name;
}
