// A run's first input may come from newer code, and have fields that this code's schema strips. It is gone once the run has continued as
// new, so those fields go into the next input. To block the run would not do, since a caller may well send more than a workflow reads.
// Those of inner objects are not passed on: nothing here tells which object has become which.

import { randomUUID } from "node:crypto";
import type { Codec } from "./codec.js";
import { droppedPart } from "./dropped.js";

type Field = [name: string, value: unknown];

/** A schema that strips more fields than this, and has renamed one, has none passed on. */
const MAX_TRIED_NAMES = 64;
/** A number is kept as a text that begins with this, so that it is not rounded. */
const DIGITS = randomUUID();
const TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[-+.\deE]*/g;

function fieldsOf(data: Uint8Array): Field[] | undefined {
  const text = Buffer.from(data)
    .toString()
    .replace(TOKENS, (token) => (token.startsWith('"') ? token : `"${DIGITS}${token}"`));
  return text.trimStart().startsWith("{") ? Object.entries(JSON.parse(text) as object) : undefined;
}

const write = (fields: Field[]): Uint8Array =>
  Buffer.from(JSON.stringify(Object.fromEntries(fields)).replace(new RegExp(`"${DIGITS}([^"]*)"`, "g"), "$1"));

/** @internal Gives the next input with the fields of the first that the codec strips, or undefined if it gets none. */
export function passOn<T>(codec: Codec<T>, first: Uint8Array, next: Uint8Array): Uint8Array | undefined {
  if (droppedPart(codec, first) === undefined) return undefined;
  const writtenBack = (data: Uint8Array) => Buffer.from(codec.encode(codec.decode(data)));
  const readsAs = (fields: Field[], other: Uint8Array) => {
    try {
      return writtenBack(write(fields)).equals(writtenBack(other));
    } catch {
      return false;
    }
  };
  const [stored, known, fields] = [first, writtenBack(first), next].map(fieldsOf);
  if (!stored || !known || !fields) return undefined;
  const taken = new Set([...known, ...fields].map(([name]) => name));
  const isUnread = (some: Set<Field>) =>
    readsAs(
      stored.filter((field) => !some.has(field)),
      first,
    );
  let unknown = stored.filter(([name]) => !taken.has(name));
  // A field that the schema has renamed is not lost, and its old value must not come back.
  if (!isUnread(new Set(unknown))) unknown = unknown.length > MAX_TRIED_NAMES ? [] : unknown.filter((field) => isUnread(new Set([field])));
  const full = [...fields, ...unknown];
  return unknown.length > 0 && readsAs(full, next) ? write(full) : undefined;
}
