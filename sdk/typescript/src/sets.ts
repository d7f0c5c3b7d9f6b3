// An array's order is part of its value, and a set's is not. JSON spells both alike, so the value that a codec has read decides.

import { types } from "node:util";

/**
 * @internal Tells by a member's name whether its array may be a set. A codec may rename a field, so in a value that holds a Set or a
 * Map, all may be but those that it holds only as arrays.
 */
export function setsIn(value: unknown): (name: string) => boolean {
  const [sets, arrays, seen] = [new Set<string>(), new Set<string>(), new Set<object>()];
  const search = (part: unknown, name: string): void => {
    if (typeof part !== "object" || part === null || ArrayBuffer.isView(part) || seen.has(part)) return;
    seen.add(part);
    if (types.isSet(part) || types.isMap(part) || Array.isArray(part)) {
      (Array.isArray(part) ? arrays : sets).add(name);
      part.forEach((item: unknown, key: unknown) => search(item, types.isMap(part) && typeof key === "string" ? key : name));
    } else {
      for (const [label, inner] of Object.entries(part)) search(inner, label);
    }
  };
  search(value, "");
  return (name) => sets.has(name) || (sets.size > 0 && !arrays.has(name));
}
