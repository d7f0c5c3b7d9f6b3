// A schema may strip the fields that it does not know, so code that reads a value and stores it again would erase what newer code has
// put there. Nothing tells where such a field belongs in an edited value, so it is not put back: the write is refused. Only the codec
// and the stored bytes decide that.

import { inspect } from "node:util";
import { bytes, json, text, writesAsItIs, type Codec } from "./codec.js";
import { invalid } from "./errors.js";
import { roundedNumber } from "./numbers.js";

/** @internal Whether a codec is known to write back all that it reads. */
export function keepsAll(codec: Codec<unknown>): boolean {
  return codec === json || codec === text || codec === bytes;
}

/** @internal Only of JSON can anyone but its codec tell what it holds. No bytes at all stand for undefined there. */
export function isJson(data: Uint8Array): boolean {
  try {
    return data.length === 0 || (JSON.parse(textOf(data)), true);
  } catch {
    return false;
  }
}

/** @internal */
export const textOf = (data: Uint8Array): string => new TextDecoder().decode(data);

/** @internal A part of a stored value, and what to do about its loss. */
export interface Dropped {
  kind: "field" | "number";
  part: string;
  advice: string;
}

/** @internal Finds a part of some JSON that would be gone if the codec read that and wrote it again. A null is no part. */
export function droppedPart<T>(codec: Codec<T>, data: Uint8Array, dropping: readonly string[] = []): Dropped | undefined {
  if (keepsAll(codec)) return undefined;
  let stored: string, again: string | undefined, before: unknown, after: unknown;
  try {
    [stored, again] = [textOf(data), writtenBack(codec, codec.decode(data))];
    if (stored === again) return undefined;
    [before, after] = [JSON.parse(stored), JSON.parse(again || "null")];
  } catch {
    return undefined; // It is not JSON, or is not of this codec's kind.
  }
  const path = missing(before, after, "", dropping.map(patternOf));
  if (path !== undefined) {
    const needed = again === undefined ? "codec can encode the value as it has read it" : "schema has that field or keeps unknown ones";
    const advice = `deploy code whose ${needed}, or if it is not wanted, name it in the option "dropping"`;
    return { kind: "field", part: `"${path}"`, advice };
  }
  const number = roundedNumber(stored, again ?? "");
  if (number) return { kind: "number", part: number, advice: "the codec would round that, so have it written as a string" };
}

/**
 * @internal A codec may refuse a value until the code has changed it, as one with a default of Infinity. The value then shows what would be
 * written, unless the codec may pick or rename its fields. Then nothing is known to come back.
 */
export function writtenBack<T>(codec: Codec<T>, value: T): string | undefined {
  try {
    return textOf(codec.encode(value));
  } catch {
    try {
      return writesAsItIs(codec) ? JSON.stringify(value, (_, part: unknown) => asJson(part)) : undefined;
    } catch {
      return undefined;
    }
  }
}

function asJson(part: unknown): unknown {
  if (part instanceof Set) return [...part];
  if (part instanceof Map) return Object.fromEntries(part);
  return typeof part === "bigint" || (typeof part === "number" && !Number.isFinite(part)) ? String(part) : part;
}

const isObject = (value: unknown): value is Record<string, unknown> => typeof value === "object" && value !== null;

function missing(old: unknown, kept: unknown, path: string, unwanted: RegExp[]): string | undefined {
  const isPart = path !== "" || !isObject(old); // Of an object at the top, the fields are named.
  if (old === null || (isPart && unwanted.some((pattern) => pattern.test(path)))) return undefined;
  if (isPart && (kept === null || kept === undefined)) return path;
  if (!isObject(old)) return undefined;
  for (const [part, other, at] of Array.isArray(old) ? elementsOf(old, kept, path) : fieldsOf(old, kept, path)) {
    const found = missing(part, other, at, unwanted);
    if (found !== undefined) return found;
  }
}

/** A part as it is stored, as it is written back, and its path. */
type Pair = [old: unknown, kept: unknown, path: string];

function fieldsOf(old: Record<string, unknown>, kept: unknown, path: string): Pair[] {
  return Object.entries(old).map(([name, field]) => [
    field,
    isObject(kept) && !Array.isArray(kept) && Object.hasOwn(kept, name) ? kept[name] : undefined,
    pathOf(path, name),
  ]);
}

/** @internal */
export const pathOf = (parent: string, name: string): string => (parent && `${parent}.`) + name.replaceAll(".", "\\.");

/**
 * A codec may sort an array. So each element that comes back whole is left out with its copy, and the others are paired in order.
 * If those have changed places too, nothing says which is which, and each must fit into all.
 */
function* elementsOf(old: unknown[], kept: unknown, path: string): Iterable<Pair> {
  const written: unknown[] = Array.isArray(kept) ? kept : [kept];
  const [before, after] = [old.map((each) => formOf(each)), written.map((each) => formOf(each))];
  const [changed, others] = [unmatched(old, before, after), unmatched(written, after, before)];
  const inOrder = changed.length > others.length || !haveMoved(changed, others);
  const shapes = inOrder ? undefined : [...new Map(others.map((each) => [formOf(each, () => ""), each])).values()];
  for (const [at, each] of changed.entries()) for (const other of shapes ?? [others[at]]) yield [each, other, `${path}[]`];
}

/** The elements for which the other array has no copy left, in their place or elsewhere. */
function unmatched(elements: unknown[], forms: string[], otherForms: string[]): unknown[] {
  const spare = new Map<string, number>();
  const count = (form: string, by: number) => spare.set(form, (spare.get(form) ?? 0) + by).get(form)!;
  for (const [at, form] of otherForms.entries()) if (form !== forms[at]) count(form, 1);
  return elements.filter((each, at) => each !== null && forms[at] !== otherForms[at] && count(forms[at]!, -1) < 0);
}

/** Whether a value within one element comes back only within another. */
function haveMoved(old: unknown[], kept: unknown[]): boolean {
  const own = kept.map((each) => new Set(leavesOf(each, "")));
  const all = new Set(own.flatMap((leaves) => [...leaves]));
  return old.some((each, at) => leavesOf(each, "").some((leaf) => all.has(leaf) && !own[at]!.has(leaf)));
}

/** The order within an inner array tells nothing, since that may be sorted too. */
function leavesOf(value: unknown, path: string): string[] {
  if (Array.isArray(value)) return value.flatMap((each) => leavesOf(each, `${path}[]`));
  if (isObject(value)) return Object.entries(value).flatMap(([name, part]) => leavesOf(part, `${path}.${name}`));
  return value === null ? [] : [`${path}=${JSON.stringify(value)}`];
}

/** Values that differ only in the order of their fields, or in fields that are null, have one form. */
function formOf(value: unknown, ofLeaf: (leaf: unknown) => string = JSON.stringify): string {
  if (!isObject(value)) return ofLeaf(value);
  if (Array.isArray(value)) return `[${value.map((each) => formOf(each, ofLeaf))}]`;
  const names = Object.keys(value).filter((name) => value[name] !== null);
  return `{${names.sort().map((name) => JSON.stringify(name) + formOf(value[name], ofLeaf))}}`;
}

/** @internal Refuses a `dropping` that is no list of names. */
export function checkDropping(dropping: unknown = []): void {
  if (!Array.isArray(dropping) || dropping.some((name) => typeof name !== "string"))
    throw invalid(`the option "dropping" is ${inspect(dropping)}, and must be an array of names`);
}

/** A dot within a name, as of an address that is a record's key, is escaped in a path. */
const WILDCARDS: Record<string, string> = { "*": String.raw`(?:\\\.|[^.])*`, ".": String.raw`\\?\.` };

/** @internal */
export function patternOf(field: string): RegExp {
  return new RegExp(`^${field.replace(/\W/g, (mark) => WILDCARDS[mark] ?? `\\${mark}`)}$`);
}
