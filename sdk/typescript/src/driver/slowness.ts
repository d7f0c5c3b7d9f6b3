// A cluster that is behind answers everything late. To take that for a failure would add to its load, since calls would be sent again,
// and by a longer way. So whatever waits on a link is given more time, by as much as that link's answers have lately taken. A link whose
// answers were prompt is left as soon as ever, and so is a node that is dead or frozen, which the pings find.

/** So many times the slowest answer is added to each patience, up to MAX_ALLOWANCE_MS. */
const FACTOR = 2;
const MAX_ALLOWANCE_MS = 10_000;
/** An answer is remembered for so long beyond the allowance that it gives. */
const MEMORY_MS = 2000;

/** How long a link's answers have lately taken. It goes by the time of sweeps. */
export class Slowness {
  allowanceMs = 0;
  #forgetAtMs = 0;
  /** Of the answers since the last sweep. */
  #slowestMs = 0;

  /** Is for an answer from the log. */
  note(tookMs: number): void {
    if (tookMs > this.#slowestMs) this.#slowestMs = tookMs;
  }

  sweep(nowMs: number): void {
    const neededMs = Math.min(FACTOR * this.#slowestMs, MAX_ALLOWANCE_MS);
    this.#slowestMs = 0;
    if (neededMs >= this.allowanceMs || nowMs > this.#forgetAtMs)
      [this.allowanceMs, this.#forgetAtMs] = [neededMs, nowMs + neededMs + MEMORY_MS];
  }

  /** Is for a link that has had no answer yet. */
  inherit(from: Slowness | undefined): void {
    if (from && from.allowanceMs > this.allowanceMs) [this.allowanceMs, this.#forgetAtMs] = [from.allowanceMs, from.#forgetAtMs];
  }
}
