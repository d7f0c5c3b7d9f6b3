// Code that reads a value and stores it again would erase what its schema strips or converts. That is refused.

import { inspect } from "node:util";
import { bytes, encode, json, text, writesAsItIs, type Codec } from "./codec.js";
import { Comparison, excerpt, Origins, strayShortTime, type Loss } from "./converted.js";
import type { EffectInit } from "./driver/driver.js";
import { invalid, messageOf } from "./errors.js";
import type { Effect } from "./gen/api/command_pb.js";
import { isRecord, jsonOf, treeOf, type Tree } from "./tree.js";

/** @internal Whether a codec is known to write back all that it reads. */
export function keepsAll(codec: Codec<unknown>): boolean {
  return codec === json || codec === text || codec === bytes;
}

/** @internal Has both spellings of a part, and the ways out. */
export function describe({ path, part, fate }: Loss): string {
  return `it is stored as ${excerpt(part)} and ${fate}, or if it may go, name "${path.replaceAll("\\.", ".")}" in the option "dropping"`;
}

/** @internal Gives what to write in place of `stored`: `written`, with the times that the codec has cut. Or it gives a guarded loss. */
export function writtenOver<T>(
  codec: Codec<T>,
  stored: Uint8Array,
  written: Uint8Array,
  dropping?: readonly string[],
  guards: (loss: Loss) => boolean = () => true,
): Uint8Array | Loss {
  const { found, again = null, whole = null } = reread(codec, stored, dropping);
  found.losses = found.losses.filter(guards);
  const now = found.losses.length === 0 && found.cuts.length > 0 ? treeOf(written) : undefined;
  if (now === undefined) return found.losses[0] ?? written;
  const kept = new Origins(found, again, whole).putBack(now);
  const loss = found.losses[0] ?? strayShortTime(found.cuts, whole, now, kept);
  if (loss || jsonOf(kept) === jsonOf(now)) return loss ?? written;
  // The codec must read what is put back as what the code has written. It does not so read a string that only looks like a time.
  const [data, check] = [Buffer.from(jsonOf(kept)), new Comparison(found.drops)];
  try {
    check.compare(treeOf(writtenBack(codec, data)) ?? null, treeOf(writtenBack(codec, written)) ?? null);
  } catch {
    return found.cuts[0]!;
  }
  return check.losses[0] ?? check.cuts[0] ?? data;
}

/** @internal Finds a part of a stored value that the codec would leave out. */
export function droppedPart<T>(codec: Codec<T>, data: Uint8Array, dropping?: readonly string[]): Loss | undefined {
  return reread(codec, data, dropping).found.losses.find((loss) => loss.isUnread);
}

/**
 * @internal Encodes a value that may be written back. The strings that the codec only tidies get their tidy form, so that it can write
 * back what it has stored. Nothing changes unless it reads that as the same value, and could write it back.
 */
export function encodeSettled<T>(codec: Codec<T>, value: T): Uint8Array {
  const written = encode(codec, value);
  if (!writesAsItIs(codec) && written[0] !== 0x7b && written[0] !== 0x5b) return written; // It is no object or array in JSON.
  const { found, again } = reread(codec, written);
  if (found.losses.length === 0 || again === undefined || !found.losses.every((loss) => isTidying(loss.part, loss.again))) return written;
  const settled = Buffer.from(jsonOf(tidied(treeOf(written)!, again)));
  const check = reread(codec, settled);
  if (check.found.losses.length > 0 || jsonOf(check.again ?? treeOf(settled)!) !== jsonOf(again)) return written;
  untidy.set(settled, written);
  return settled;
}

/** Whether only a string's case or the space around it has changed. */
function isTidying(given: Tree, again?: Tree): again is string {
  return typeof given === "string" && typeof again === "string" && given.trim().toLowerCase() === again.trim().toLowerCase();
}

function tidied(given: Tree, again: Tree = null): Tree {
  if (Array.isArray(given) && Array.isArray(again)) return given.map((item, at) => tidied(item, again[at]));
  if (!isRecord(given) || !isRecord(again)) return isTidying(given, again) ? again : given;
  return Object.fromEntries(Object.entries(given).map(([name, part]) => [name, tidied(part, again[name])]));
}

const untidy = new WeakMap<Uint8Array, Uint8Array>();

/** @internal Gives a put or a start with its value as it was before `encodeSettled`, which is how another SDK or release sends it. */
export function asGiven({ kind }: Effect): EffectInit | undefined {
  const given = kind.case === "put" ? untidy.get(kind.value.value) : kind.case === "start" ? untidy.get(kind.value.input) : undefined;
  if (given && kind.case === "put") return { case: "put", value: { ...kind.value, value: given } };
  return given && kind.case === "start" ? { case: "start", value: { ...kind.value, input: given } } : undefined;
}

/** With JSON that had to be compared, it also gives what the codec writes, without and with the digits that it cuts. */
function reread<T>(
  codec: Codec<T>,
  stored: Uint8Array,
  dropping: readonly string[] = [],
): { found: Comparison; again?: Tree; whole?: Tree } {
  const patterns = dropping.map(patternOf);
  const found = new Comparison((path) => patterns.some((pattern) => pattern.test(path)));
  if (keepsAll(codec) || holdsNothing(stored) || dropping.includes("") || dropping.includes("*")) return { found };
  const lose = (fate: string) => {
    found.losses.push({ path: "", name: "", part: treeOf(stored) ?? shown(stored), fate, isUnread: true });
    return { found };
  };
  let data: Uint8Array;
  try {
    data = writtenBack(codec, stored);
  } catch (error) {
    return lose(`the codec cannot read it and write it again (${messageOf(error)}): deploy code that can`);
  }
  if (Buffer.compare(stored, data) === 0) return { found };
  const [before, again] = [treeOf(stored), treeOf(data)];
  if (before === undefined || again === undefined)
    return lose(`the codec writes it as ${excerpt(shown(data))}: deploy code that writes the same bytes`);
  return { found, again, whole: found.compare(before, again) };
}

const shown = (data: Uint8Array): string => Buffer.from(data.subarray(0, 64)).toString("latin1");

/** @internal It knows each SDK's form of no value. */
export function holdsNothing(data: Uint8Array): boolean {
  return data.length === 0 || (data.length === 2 && data[0] === 0x7b && data[1] === 0x7d);
}

/** A schema may refuse a value until the code has changed it, as one with a default of Infinity. The value then shows what would be written. */
function writtenBack<T>(codec: Codec<T>, stored: Uint8Array): Uint8Array {
  const value = codec.decode(stored);
  if (!writesAsItIs(codec)) return codec.encode(value);
  try {
    // Equal bytes have lost nothing, which spares the codec's own search for losses.
    return Buffer.from(JSON.stringify(value) ?? "").equals(stored) ? stored : json.encode(value);
  } catch {
    return Buffer.from(JSON.stringify(value, (_, part: unknown) => asJson(part)));
  }
}

function asJson(part: unknown): unknown {
  if (part instanceof Set) return [...part];
  if (part instanceof Map) return Object.fromEntries(part);
  if (typeof part === "bigint") return Number.isSafeInteger(Number(part)) ? Number(part) : String(part);
  return typeof part === "number" && !Number.isFinite(part) ? String(part) : part;
}

/** @internal Refuses a `dropping` that is no list of names. */
export function checkDropping(dropping: unknown = []): void {
  if (!Array.isArray(dropping) || dropping.some((name) => typeof name !== "string"))
    throw invalid(`the option "dropping" is ${inspect(dropping)}, and must be an array of names`);
}

/** A dot within a name is escaped in a path. */
const WILDCARDS: Record<string, string> = { "*": String.raw`(?:\\\.|[^.])*`, ".": String.raw`\\?\.` };

function patternOf(field: string): RegExp {
  return new RegExp(`^${field.replace(/\W/g, (mark) => WILDCARDS[mark] ?? `\\${mark}`)}$`);
}
