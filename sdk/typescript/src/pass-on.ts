// A run's first input may come from newer code, and have fields that this code's schema strips. It is gone once the run has continued as
// new, so those fields go into the next input. To block the run would not do, since a caller may well send more than a workflow reads.
// Those of an inner object go wherever the code has put that very object. One that the code has made gets none, since nothing tells
// whether it stands for an old one.

import { randomUUID } from "node:crypto";
import type { Codec } from "./codec.js";
import { crc32 } from "./driver/route.js";
import { droppedPart } from "./dropped.js";

type Field = [name: string, value: unknown];

/** A schema that strips more fields than this, and has renamed one, has none passed on. */
const MAX_TRIED_NAMES = 64;
const MAX_NAMES = 1024;
/** A codec may link objects into a long chain, which their JSON does not have. */
const MAX_DEPTH = 64;
/** A number is kept as a text that begins with this, so that it is not rounded. */
const DIGITS = randomUUID();
const TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[-+.\deE]*/g;

/** Gives undefined for all but an object or an array. */
function read(data: Uint8Array): any {
  const text = Buffer.from(data)
    .toString()
    .replace(TOKENS, (token) => (token.startsWith('"') ? token : `"${DIGITS}${token}"`));
  return /^\s*[{[]/.test(text) ? JSON.parse(text) : undefined;
}

const write = (value: unknown): Uint8Array => Buffer.from(JSON.stringify(value).replace(new RegExp(`"${DIGITS}([^"]*)"`, "g"), "$1"));

const isObject = (value: unknown): value is Record<string, unknown> => typeof value === "object" && value !== null;
const isRecord = (value: unknown): value is Record<string, unknown> => isObject(value) && !Array.isArray(value);

/** @internal Where an inner object should be in its input's JSON, and the fields that it had then. */
export interface Place {
  value: object;
  path: string[];
  fields: Field[];
}

/** @internal An input as it is stored, and its inner objects. */
export interface Input {
  data: Uint8Array;
  places: Place[];
}

/** @internal Lists the inner objects as they are now, since the code may move them later. */
export function placesIn(input: unknown): Place[] {
  const [places, around, visits] = [[] as Place[], new Set<object>(), new Map<object, number>()];
  const visit = (value: unknown, path: string[]): void => {
    if (!isObject(value) || ArrayBuffer.isView(value) || "toJSON" in value || around.has(value)) return;
    const fields = Object.entries(value);
    if (path.length > 0 && isRecord(value)) places.push({ value, path, fields });
    visits.set(value, (visits.get(value) ?? 0) + 1);
    if (visits.get(value)! > 2 || path.length >= MAX_DEPTH) return; // Twice shows that its parts are shared too.
    around.add(value);
    for (const [name, part] of fields) if (isObject(part)) visit(part, [...path, name]);
    around.delete(value);
  };
  visit(input, []);
  return places;
}

function recordAt(data: unknown, path: string[]): Record<string, unknown> | undefined {
  const found = path.reduce((outer, name) => (isObject(outer) && Object.hasOwn(outer, name) ? outer[name] : undefined), data);
  return isRecord(found) ? found : undefined;
}

/** Gives undefined if the codec has put something else there. */
function written(data: unknown, { path, fields }: Place): Record<string, unknown> | undefined {
  const found = recordAt(data, path);
  return agrees(found, Object.fromEntries(fields.filter(([, part]) => !isObject(part)))) ? found : undefined;
}

/** Whether reading has left everything where it was. A schema may sort or filter what it is given. */
function agrees(stored: unknown, known: unknown): boolean {
  if (!isObject(stored) || !isObject(known)) return stored === null || meaningOf(stored) === meaningOf(known);
  if (Array.isArray(stored) && stored.length !== known.length) return false;
  return Object.entries(known).every(([name, part]) => !Object.hasOwn(stored, name) || agrees(stored[name], part));
}

/** Other SDKs spell numbers and times otherwise. */
function meaningOf(data: unknown): unknown {
  if (typeof data !== "string") return data;
  return data.startsWith(DIGITS) ? Number(data.slice(DIGITS.length)) : (/^\d{4}-\d\d-\d\dT/.test(data) && Date.parse(data)) || data;
}

/** Gives the first input without the unknown fields of its inner objects, and the next one with them. */
function moveInner(first: Input, known: unknown, next: Input): { rest: unknown; full: unknown } | undefined {
  const [stored, rest, full] = [first.data, first.data, next.data].map(read);
  if (!isObject(known) || (Array.isArray(known) && !agrees(stored, known))) return undefined;
  // The fields at the top are judged one by one, so that one which the schema rewrites does not cost the others theirs.
  const names = new Set(Object.keys(known).filter((name) => agrees(stored[name], known[name])));
  const origins = new Map<object, Place | undefined>();
  // One object for several stored ones is none of them.
  for (const place of first.places) origins.set(place.value, origins.has(place.value) ? undefined : place);
  let hasMoved = false;
  for (const place of next.places) {
    const origin = origins.get(place.value);
    if (!origin || !names.has(origin.path[0]!)) continue;
    const [old, kept, now] = [recordAt(stored, origin.path), written(known, origin), written(full, place)];
    if (!old || !kept || !now) continue;
    for (const name of Object.keys(old).filter((name) => !(name in kept) && !(name in now))) {
      [now[name], hasMoved] = [old[name], true];
      delete recordAt(rest, origin.path)![name];
    }
  }
  return hasMoved ? { rest, full } : undefined;
}

/** @internal Gives the next input with the fields of the first that the codec strips, or undefined if it gets none. */
export function passOn<T>(codec: Codec<T>, first: Input, next: Input): Uint8Array | undefined {
  if (droppedPart(codec, first.data) === undefined) return undefined;
  const writtenBack = (data: Uint8Array) => Buffer.from(codec.encode(codec.decode(data)));
  const readsAs = (value: unknown, other: Input) => {
    try {
      return writtenBack(write(value)).equals(writtenBack(other.data));
    } catch {
      return false;
    }
  };
  const [stored, known] = [first.data, writtenBack(first.data)].map(read);
  const moved = moveInner(first, known, next);
  const inner = moved && readsAs(moved.rest, first) && readsAs(moved.full, next) ? write(moved.full) : undefined;
  const fields = read(inner ?? next.data);
  if (!isRecord(stored) || !isRecord(known) || !isRecord(fields)) return inner;
  const [all, taken] = [Object.entries(stored), new Set([known, fields].flatMap(Object.keys))];
  const isUnread = (some: Set<Field>) => readsAs(Object.fromEntries(all.filter((field) => !some.has(field))), first);
  let unknown = all.filter(([name]) => !taken.has(name));
  // A field that the schema has renamed is not lost, and its old value must not come back.
  if (!isUnread(new Set(unknown))) unknown = unknown.length > MAX_TRIED_NAMES ? [] : unknown.filter((field) => isUnread(new Set([field])));
  const full = { ...fields, ...Object.fromEntries(unknown) };
  return unknown.length > 0 && readsAs(full, next) ? write(full) : inner;
}

/** Gives the outermost fields that `full` has and `own` lacks, each with its object and the sum of its path. */
function extraFields(full: unknown, own: unknown, path = 0): [holder: Record<string, unknown>, name: string, path: number][] {
  if (!isObject(full) || !isObject(own)) return [];
  return Object.keys(full).flatMap((name) => {
    const inner = crc32(`/${name}`, path);
    return Object.hasOwn(own, name) ? extraFields(full[name], own[name], inner) : [[full, name, inner]];
  });
}

/** @internal Gives `Finish.passedOn` for an input that the code has made as `own`. */
export function namesPassedOn(full: Uint8Array, own: Uint8Array): Uint8Array {
  const fields = extraFields(read(full), read(own));
  const pathsFit = fields.length <= MAX_NAMES; // A field that is left out would block the run.
  const sums = [...new Set(fields.map(([, name, path]) => (pathsFit ? path : crc32(name))))].slice(0, MAX_NAMES);
  const names = Buffer.alloc(4 * sums.length);
  sums.forEach((sum, i) => names.writeUInt32BE(sum, 4 * i));
  return names;
}

/** @internal Takes the fields that the codec strips out of an input, if its maker had only passed them on. */
export function withoutPassedOn<T>(codec: Codec<T>, data: Uint8Array, passedOn: Uint8Array): Uint8Array {
  if (passedOn.length === 0 || droppedPart(codec, data) === undefined) return data;
  const [names, stored] = [Buffer.from(passedOn), read(data)];
  const sums = new Set(Array.from({ length: names.length >> 2 }, (_, i) => names.readUInt32BE(4 * i)));
  for (const [holder, name, path] of extraFields(stored, read(codec.encode(codec.decode(data)))))
    if (sums.has(path) || sums.has(crc32(name))) delete holder[name];
  return write(stored);
}
