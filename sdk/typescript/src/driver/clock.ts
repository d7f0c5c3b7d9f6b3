/** A time of first sending with which no copy of a command can be applied. The refusal tells the cluster's time. */
export const LONG_AGO_MS = 1n;
/** How much of the retry window a wrong clock may take away. */
const TOLERANCE_MS = 10_000;
/** Well within what a partition lets a clock be ahead. */
const HARMLESS_LEAD_MS = 3_600_000;

/**
 * Relates this machine's wall clock to the cluster's time. A client that learned of its wrong clock only from the refusal of a command
 * might have sent a copy that went unanswered, and could not begin again.
 */
export class ClusterClock {
  /** What to add to the wall clock, and how far that was ahead of the monotonic one then. There is none while the clock is in doubt. */
  #reading?: { offsetMs: number; aheadMs: number };

  /**
   * Trusts this machine's clock if a node's agrees with it. It takes off a lead that no late greeting can explain, since a partition
   * must take a command from the future for one of any age. `dialedMs` is on the monotonic clock.
   */
  constructor(nodeMs: bigint, dialedMs: number) {
    const now = Date.now();
    const gapMs = nodeMs === 0n ? 0 : Number(nodeMs) - now;
    if (Math.abs(gapMs) > TOLERANCE_MS) return;
    const offsetMs = Math.min(0, gapMs + Math.ceil(performance.now() - dialedMs) + 1);
    this.#reading = { offsetMs, aheadMs: now - performance.now() };
  }

  /** Keeps a clock that is a little ahead. A partition's time may trail and then jump, so to follow it back could make a right clock slow. */
  set(clusterMs: bigint): void {
    const now = Date.now();
    const gapMs = Number(clusterMs) - now;
    this.#reading = { offsetMs: gapMs < 0 && gapMs >= -HARMLESS_LEAD_MS ? 0 : gapMs, aheadMs: now - performance.now() };
  }

  /** Gives LONG_AGO_MS if the clock has not been checked, or has been stepped since. */
  now(): bigint {
    const now = Date.now();
    if (!this.#reading || Math.abs(now - performance.now() - this.#reading.aheadMs) > TOLERANCE_MS) return LONG_AGO_MS;
    return BigInt(now + this.#reading.offsetMs);
  }
}
