// What the event loop and the thread of renewer.ts tell each other.

import type { EffectInit, QueryInit } from "./driver.js";

/** The places in their shared memory. Times are the event loop's `performance.now`. */
export const enum Loop {
  /** It is 0 between turns. */
  TURN_BEGAN_MS,
  /** Counts the callbacks and the pieces of the user's code that have begun. */
  PROGRESS,
  /** For how long the code that is running may block. */
  MAY_BLOCK_MS,
  /** How far the lease clock was ahead when the turn began. It only grows. */
  CLOCK_LEAD_MS,
  LENGTH,
}

/** Is the same in all threads. */
export function processClock(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}

/** How the thread reaches a driver's cluster. */
export interface Destination {
  addrs: string[];
  token?: string;
  caFile?: string;
  namespace: string;
  layout: Uint8Array;
}

/**
 * The command that renews a lease. With a `slotEnd`, it goes to each partition from `slot` to below that. A call's question whether
 * it may go on travels in the same way.
 */
export interface Renewal {
  effect: EffectInit | Extract<QueryInit["kind"], { case: "awaitStep" }>;
  slot?: number;
  slotEnd?: number;
}

export interface Order extends Renewal {
  destination: number;
  leaseMs: number;
}

/** The changes since the last update, by id. A lease without an order is renewed no more. */
export interface Update {
  destinations: Map<number, Destination>;
  orders: Map<number, Order | undefined>;
}

/** A renewal that was granted. `leadMs` is that of the lease clock before it was sent. */
export interface Grant {
  id: number;
  sentMs: number;
  answeredMs: number;
  leadMs: number;
  news?: News;
}

/** The answer to a call's question, if its run has been canceled or taken from the worker. */
export type News = "canceled" | "lost";
