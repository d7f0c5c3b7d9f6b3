// A run's first input may come from newer code, and have fields that this code's schema strips. It is gone once the run has continued as
// new, so those fields go into the next input. To block the run would not do, since a caller may well send more than a workflow reads.

import type { Codec } from "./codec.js";
import { droppedPart, mayDropParts } from "./dropped.js";
import { invalid } from "./errors.js";

type Fields = Record<string, unknown>;

/** One part of the input: as it is stored, and as the codec would write it back. */
interface Part {
  stored: unknown;
  kept: unknown;
  /** It has `[]` for any element of an array. */
  path: string;
}

/** A schema with more kinds of stripped fields than this, and one that it has renamed, has none passed on. */
const MAX_TRIED_NAMES = 64;

const isObject = (value: unknown): value is Fields => typeof value === "object" && value !== null && !Array.isArray(value);
const parse = (data: Uint8Array): unknown => JSON.parse(Buffer.from(data).toString());
const write = (value: unknown): Buffer => Buffer.from(JSON.stringify(value));
const sorted = (_: string, value: unknown) =>
  isObject(value) ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1))) : value;
const textOf = (value: unknown): string => JSON.stringify(value, sorted);

/** @internal Gives the next input with the fields of the first that the codec strips, or undefined if it gets none. */
export function passOn<T>(codec: Codec<T>, first: Uint8Array, next: Uint8Array): Uint8Array | undefined {
  if (droppedPart(codec, first) === undefined) return undefined;
  const readsAs = (data: Uint8Array, other: Uint8Array) => {
    try {
      return Buffer.compare(codec.encode(codec.decode(data)), codec.encode(codec.decode(other))) === 0;
    } catch {
      return false;
    }
  };
  const kept = parse(codec.encode(codec.decode(first)));
  const without = (isUnwanted: (name: string) => boolean) => {
    const whole = { stored: parse(first), kept, path: "" };
    for (const part of partsOf(whole)) for (const name of strippedFrom(part)) if (isUnwanted(name)) delete (part.stored as Fields)[name];
    return whole.stored;
  };
  // A field that the schema has renamed is not lost, and its old value must not come back.
  const names = new Set<string>();
  const renamesNone = readsAs(write(without((name) => !!names.add(name))), first);
  const isRenamed = (name: string) => names.size > MAX_TRIED_NAMES || !readsAs(write(without((other) => other === name)), first);
  const renamed = new Set(renamesNone ? [] : [...names].filter(isRenamed));
  const whole = { stored: without((name) => renamed.has(name)), kept, path: "" };
  if (!mayDropParts(codec, next)) return undefined;
  const [plain, full] = [write(parse(next)), write(carry(whole, parse(next)))];
  return !full.equals(plain) && readsAs(full, next) ? full : undefined;
}

function partWithin({ stored, kept, path }: Part, name: string, isElement: boolean): Part {
  const [own, known] = [stored, kept].map((value) =>
    typeof value === "object" && value && Object.hasOwn(value, name) ? (value as Fields)[name] : undefined,
  );
  return { stored: own, kept: known, path: isElement ? `${path}[]` : `${path}.${name}` };
}

function* partsOf(part: Part): Generator<Part> {
  const { kept } = part;
  if (isObject(kept)) yield part;
  if (typeof kept === "object" && kept) for (const name of Object.keys(kept)) yield* partsOf(partWithin(part, name, Array.isArray(kept)));
}

function strippedFrom({ stored, kept }: Part): string[] {
  return isObject(stored) && isObject(kept) ? Object.keys(stored).filter((name) => !Object.hasOwn(kept, name)) : [];
}

/**
 * An object keeps its fields if it is the whole input, if it is unchanged, or if it has a name and is the only changed one of its shape.
 * Content cannot tell any other edit from a replacement, so that is refused.
 */
function carry(whole: Part, input: unknown): unknown {
  const shapeOf = (value: unknown) => textOf(Object.keys(value as Fields).sort());
  const staying = new Set([...partsOf({ stored: input, kept: input, path: "" })].map(({ kept }) => textOf(kept)));
  const [unchanged, changed] = [new Map<string, Part[]>(), new Map<string, Part[]>()];
  for (const part of partsOf(whole)) {
    const [text, shape] = [textOf(part.kept), shapeOf(part.kept)];
    const [parts, keys] = staying.has(text) ? [unchanged, [text, part.path + text]] : [changed, [shape]];
    for (const key of keys) if (!parts.get(key)?.push(part)) parts.set(key, [part]);
  }
  /** The paths and the shapes of the objects whose origins are unknown, and the paths of those that were edited. */
  const [unknown, edited] = [new Set<string>(), new Set<string>()];
  const originOf = (here: Part, next: Fields): Part | undefined => {
    const text = textOf(next);
    const same = here.path
      ? (unchanged.get(here.path + text)?.shift() ?? (text === "{}" ? undefined : unchanged.get(text)?.[0]))
      : undefined;
    if (same) return same;
    const alike = isObject(here.kept) && !here.path.includes("[]") ? changed.get(shapeOf(here.kept)) : undefined;
    if (!here.path || (alike?.length === 1 && alike[0]!.kept === here.kept)) return (edited.add(here.path), here);
    return void unknown.add(here.path).add(shapeOf(next));
  };
  const fill = (here: Part, next: unknown): unknown => {
    if (Array.isArray(next)) return next.map((element, at) => fill(partWithin(here, String(at), true), element));
    if (!isObject(next)) return next;
    const origin = originOf(here, next);
    return Object.fromEntries([
      ...Object.entries(next).map(([name, value]) => [name, fill(partWithin(origin ?? here, name, false), value)]),
      ...(origin
        ? strippedFrom(origin).map((name) => [name, Object.hasOwn(next, name) ? next[name] : (origin.stored as Fields)[name]])
        : []),
    ]);
  };
  const full = fill(whole, input);
  for (const part of [...changed.values()].flat()) {
    const field = strippedFrom(part).find((name) => (part.stored as Fields)[name] !== null);
    if (field === undefined || edited.has(part.path) || !(unknown.has(part.path) || unknown.has(shapeOf(part.kept)))) continue;
    throw invalid(`continuing as new would erase the field "${field}" of input${part.path}: deploy code that has that field`);
  }
  return full;
}
