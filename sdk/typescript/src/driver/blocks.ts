// Tells whose code has blocked the event loop, and for how long. Nobody else may be charged that time.

import { enclosing, type Enclosure } from "../enclosing.js";

/** A piece of code counts as blocking once it has run for longer. So a process that is only busy cannot hide a hang. */
const USUAL_PIECE_MS = 10;

let totalMs = 0;
const ownMs = new WeakMap<Enclosure, number>();
/** When the piece that is running began, which is 0 between turns, and whose it is. */
let beganMs = 0;
let owner: Enclosure | undefined;

/** Is called where one piece of code ends and another begins. It gives the time. */
export function beginPiece(): number {
  const now = performance.now();
  const ms = beganMs && now - beganMs - USUAL_PIECE_MS;
  if (ms > 0) {
    totalMs += ms;
    for (; owner; owner = owner.outer) ownMs.set(owner, (ownMs.get(owner) ?? 0) + ms);
  }
  beganMs = now;
  owner = enclosing.getStore();
  return now;
}

/** Is called when the event loop may go idle. */
export function endPieces(): void {
  beginPiece();
  beganMs = 0;
  owner = undefined;
}

/** The sum of all blocks so far, without those of one enclosure. It is kept only while the process holds a lease. */
export function blockedMs(except?: Enclosure): number {
  return totalMs - ((except && ownMs.get(except)) ?? 0);
}
