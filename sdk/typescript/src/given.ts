// Code with a higher version may drop or convert what a lower one has put into a run's input, but not what the run's caller has given.
// So each next input comes with the names under which the caller's values still stand, as docs/protocol.md says of given_names.

import type { Loss } from "./converted.js";
import { leavesOf, treeOf, worthOf } from "./tree.js";
import { NO_BYTES } from "./wire.js";
import { holdsNothing } from "./write-back.js";

const MAX_NAMES = 1023;
const NONE_GIVEN = Buffer.alloc(1);
const ZEROS = new Set([null, false, 0, ""].map(worthOf));

/** The CRC-32 of a name with its ASCII letters in lower case. Node has one of its own only from version 20.15 on. */
function checksumOf(name: string): number {
  let crc = ~0;
  for (const byte of Buffer.from(name)) {
    crc ^= byte >= 0x41 && byte <= 0x5a ? byte + 0x20 : byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return ~crc >>> 0;
}

/** @internal Says who has made which parts of a run's input. */
export class Origin {
  /** The version that has made the input. A first input has none, and nor has one with a passed_on. */
  readonly maker?: number;
  /** Undefined stands for all names. */
  readonly #given?: Set<number>;

  constructor({ inputVersion, passedOn, givenNames }: { inputVersion?: number; passedOn: Uint8Array; givenNames: Uint8Array }) {
    if (inputVersion === undefined || passedOn.length > 0) return;
    this.maker = inputVersion;
    const list = Buffer.from(givenNames);
    const [mark = 0, ...names] = Array.from({ length: list.length >> 2 }, (_, at) => list.readUInt32BE(4 * at));
    // An SDK that sends nothing does not say what is left of the caller's, so all may be.
    if (list.equals(NONE_GIVEN) || (mark === 0 && list.length % 4 === 0 && names.length > 0)) this.#given = new Set(names);
  }

  #has(name: string): boolean {
    return this.#given?.has(checksumOf(name)) ?? true;
  }

  guards({ part, name }: Loss, version: number): boolean {
    return this.maker === undefined || this.maker >= version || leavesOf(part, name).some(([name]) => this.#has(name));
  }

  namesIn(present: Uint8Array, next: Uint8Array): Uint8Array {
    if (holdsNothing(next)) return NO_BYTES;
    if (this.#given?.size === 0 || holdsNothing(present)) return NONE_GIVEN;
    const [before, after] = [treeOf(present), treeOf(next)];
    if (before === undefined || after === undefined) return Buffer.alloc(4); // Nothing says which parts have stayed.
    const sums = new Map<string, number>();
    const sumOf = (name: string) => sums.get(name) ?? sums.set(name, checksumOf(name)).get(name)!;
    const leaves = leavesOf(after).map(([name, leaf]) => [sumOf(name), worthOf(leaf)] as const);
    const [now, stayed, moved] = [new Set(leaves.map(String)), new Set<number>(), new Set<string>()];
    for (const [name, leaf] of leavesOf(before)) {
      const [sum, worth] = [sumOf(name), worthOf(leaf)];
      if (this.#given?.has(sum) === false) continue;
      if (now.has(String([sum, worth]))) stayed.add(sum);
      else if (!ZEROS.has(worth)) moved.add(worth);
    }
    for (const [sum, worth] of leaves) if (moved.has(worth)) stayed.add(sum);
    if (stayed.size === 0) return NONE_GIVEN;
    const names = stayed.size > MAX_NAMES ? [] : [...stayed].sort((a, b) => a - b);
    const list = Buffer.alloc(4 + 4 * names.length);
    names.forEach((name, at) => list.writeUInt32BE(name, 4 + 4 * at));
    return list;
  }
}
