// Work across partitions is kept by span and not by partition, because a span stays meaningful when its partition splits.

import { turnDue } from "../async.js";
import { codeOf } from "../errors.js";
import { Code } from "../gen/api/errors_pb.js";
import type { Driver } from "./driver.js";
import { MAX_PAGE, SLOTS } from "./limits.js";
import { isSingleRoute, nameSlot, routeOf } from "./route.js";

/** The least that a list fetches from one partition at a time. */
const MIN_PAGE = 16;

/** The slots from `slot` up to `slotEnd`. */
export interface Span {
  slot: number;
  slotEnd: number;
}

/** Where the names that begin with a prefix can live. */
export function spanOf(namespace: string, prefix = ""): Span {
  return isSingleRoute(namespace) || routeOf(prefix) !== prefix ? spanOfName(namespace, prefix) : { slot: 0, slotEnd: SLOTS };
}

export function spanOfName(namespace: string, name: string): Span {
  const slot = nameSlot(namespace, name);
  return { slot, slotEnd: slot + 1 };
}

/** Divides a span where partitions meet. */
export function cut(driver: Driver, span: Span): Span[] {
  const parts: Span[] = [];
  for (let slot = span.slot; slot < span.slotEnd; slot = parts.at(-1)!.slotEnd) {
    parts.push({ slot, slotEnd: Math.min(driver.owner(slot).slotEnd, span.slotEnd) });
  }
  return parts;
}

export function isMoved(error: unknown): boolean {
  return codeOf(error) === Code.MOVED;
}

/** Does something for each partition's part of a span, all at once. A part that has been split is cut up and tried again. */
export async function eachPart<T>(driver: Driver, span: Span, work: (part: Span) => Promise<T>): Promise<T[]> {
  const results = cut(driver, span).map(async (part) => {
    try {
      return [await work(part)];
    } catch (error) {
      if (isMoved(error)) return eachPart(driver, part, work);
      throw error;
    }
  });
  return (await Promise.all(results)).flat();
}

/** A list that every partition keeps in the same order, so that a place in it means the same in both halves of a split. */
export interface List<T, Place> {
  /** Gets about `limit` items after a place, and where to go on from unless they are the last. */
  fetch(part: Span, after: Place | undefined, limit: number): Promise<{ items: T[]; next?: Place | false }>;
  compare(a: T, b: T): number;
}

/** Yields the items of all partitions in order. It holds one page of each. */
export async function* merge<T, Place>(driver: Driver, span: Span, list: List<T, Place>, after?: Place): AsyncGenerator<T, void> {
  const parts = cut(driver, span);
  const limit = Math.max(Math.floor(MAX_PAGE / parts.length), MIN_PAGE);
  const sources = parts.map((part) => pages(driver, part, list, after, limit));
  const heads = await Promise.all(sources.map((source) => source.next()));
  for (;;) {
    let least = -1;
    heads.forEach((head, i) => {
      if (!head.done && (least < 0 || list.compare(head.value, heads[least]!.value!) < 0)) least = i;
    });
    if (least < 0) return;
    for (let turn; (turn = turnDue());) await turn;
    yield heads[least]!.value!;
    heads[least] = await sources[least]!.next();
  }
}

async function* pages<T, Place>(driver: Driver, part: Span, list: List<T, Place>, after: Place | undefined, limit: number) {
  try {
    for (;;) {
      const { items, next } = await list.fetch(part, after, limit);
      yield* items;
      if (!next) return;
      after = next;
    }
  } catch (error) {
    if (!isMoved(error)) throw error;
    yield* merge(driver, part, list, after);
  }
}

/** The cluster's order of names, which is that of their bytes in UTF-8. JavaScript's differs beyond U+FFFF. */
export function compareNames(a: string, b: string): number {
  let at = 0;
  while (at < a.length && a.charCodeAt(at) === b.charCodeAt(at)) at++;
  return (a.codePointAt(at) ?? -1) - (b.codePointAt(at) ?? -1);
}
