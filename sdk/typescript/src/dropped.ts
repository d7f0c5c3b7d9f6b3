// A schema may strip the fields that it does not know, so code that reads a value and stores it again would erase what newer code has
// put there. A stripped field looks just like one that the schema has renamed, so it is not put back: the write is refused.

import { bytes, isExact, json, numbersIn, reading, text, type Codec } from "./codec.js";

/** @internal Whether a codec is known to write back all that it reads. */
export function keepsAll(codec: Codec<unknown>): boolean {
  return codec === json || codec === text || codec === bytes;
}

/** @internal Whether a codec could drop a part of some data, which takes an object or an array in JSON. */
export function mayDropParts(codec: Codec<unknown>, data: Uint8Array): boolean {
  if (keepsAll(codec)) return false;
  const first = data.find((byte) => byte > 0x20);
  return first === 0x7b || first === 0x5b;
}

/** @internal Names a field that has a value in some JSON, and that would be gone if the codec read that and wrote it again. */
export function droppedPart<T>(codec: Codec<T>, data: Uint8Array, dropping: readonly string[] = []): string | undefined {
  if (!mayDropParts(codec, data)) return undefined;
  let before: unknown, after: unknown;
  try {
    const again = codec.encode(codec.decode(data));
    if (Buffer.compare(data, again) === 0) return undefined;
    [before, after] = [data, again].map((written): unknown => JSON.parse(Buffer.from(written).toString()));
  } catch {
    return undefined; // It is not JSON, or is not of this codec's kind.
  }
  // Fields are counted without the indexes of arrays, since a codec may write a set in another order.
  const lost = new Map<string, number>();
  const unwanted = dropping.map(patternOf);
  const count = (path: string, value: unknown, by: number): void => {
    if (Array.isArray(value)) return value.forEach((element) => count(`${path}[]`, element, by));
    if (typeof value !== "object" || value === null) return;
    for (const [name, field] of Object.entries(value)) {
      const at = (path && `${path}.`) + name.replaceAll(".", "\\.");
      if (field === null || unwanted.some((pattern) => pattern.test(at))) continue;
      lost.set(at, (lost.get(at) ?? 0) + by);
      count(at, field, by);
    }
  };
  count("", before, 1);
  count("", after, -1);
  return [...lost].find(([, times]) => times > 0)?.[0];
}

/** A dot within a name, as of an address that is a record's key, is escaped in a path. */
const WILDCARDS: Record<string, string> = { "*": String.raw`(?:\\\.|[^.])*`, ".": String.raw`\\?\.` };

function patternOf(field: string): RegExp {
  return new RegExp(`^${field.replace(/\W/g, (mark) => WILDCARDS[mark] ?? `\\${mark}`)}$`);
}

/** @internal Whether some JSON may have a number that was rounded when this process, or another, read it. */
export function mayBeRounded(written: Uint8Array): boolean {
  return reading.hasRounded || /[\d.]{15}/.test(Buffer.from(written).toString());
}

/** @internal Whether some JSON has a number with more digits than JavaScript holds, which other JSON lacks. */
export function hasFinerNumber(stored: Uint8Array, other: Uint8Array): boolean {
  const others = new Set(numbersIn(Buffer.from(other).toString()));
  return numbersIn(Buffer.from(stored).toString()).some((number) => !isExact(number) && !others.has(number));
}

/** @internal Names a number in some JSON that has more digits than JavaScript holds, and that the JSON which replaces it has rounded. */
export function roundedNumber(stored: Uint8Array, written: Uint8Array): string | undefined {
  const before = Buffer.from(stored).toString();
  if (!/[\d.]{16}/.test(before)) return undefined;
  const after = new Set(numbersIn(Buffer.from(written).toString()));
  return numbersIn(before).find((number) => !isExact(number) && !after.has(number) && after.has(String(Number(number))));
}
