import { jitter } from "./attempt.js";

const MIN_POSTPONE_MS = 500;
const MAX_POSTPONE_MS = 30_000;
/** The pace at which steps come back. Each return costs a claim and an attempt, which are wasted while the crowd lasts. */
const RETURN_INTERVAL_MS = 20;

/**
 * Spaces out the returns of the steps that a worker puts off. Such a step has not failed, and what it waits for may be free at any
 * moment. If each backed off by itself, the last of a backlog would sleep the longest, with nobody left in their way. So those that
 * wait for the same thing come back one after another, and a step sleeps for long only if many come back before it.
 */
export class Postponements {
  /** For each key or step name, when the next step would return, less the shortest delay. Times that have passed are dropped. */
  readonly #next = new Map<string, number>();

  /** The delay is at most half as long as the step has been due, or the pace would hold back a burst that its key could take quickly. */
  delay(awaited: string, dueMs: number): bigint {
    const now = performance.now();
    for (const [name, next] of this.#next) if (next <= now) this.#next.delete(name);
    const behindMs = (this.#next.get(awaited) ?? now) - now;
    const paced = BigInt(Math.ceil(MIN_POSTPONE_MS + behindMs));
    const longest = jitter(Math.min(Math.max(dueMs / 2, MIN_POSTPONE_MS), MAX_POSTPONE_MS));
    if (paced > longest) return longest;
    this.#next.set(awaited, now + behindMs + RETURN_INTERVAL_MS);
    return paced;
  }
}

/** For how long a call waits for a slot behind so many others, before it is put off. A short line is soon left, since another worker may be idle. */
export function slotTimeoutMs(ahead: number): number {
  return Math.min(MIN_POSTPONE_MS + ahead * RETURN_INTERVAL_MS, MAX_POSTPONE_MS);
}
