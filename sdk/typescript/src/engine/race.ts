import type { Attempt } from "./attempt.js";

export const LOST_RACE = "another branch has won the race";

/**
 * What the arms of a racing parallel step share. Home decides it, and fails the losers' steps. But a call gets there only after its code
 * has run, so the worker must keep the losers from beginning one, and aborts the signals of those under way.
 */
export class Race {
  #decided = false;
  /** The calls under way in its arms, and in the races within those. */
  readonly #calls = new Set<Attempt>();

  /**
   * `undoError` tells what the losers' compensations have thrown, once all arms have ended. `outer` is the race that this one lies in,
   * if its loss stops this one's arms.
   */
  constructor(
    readonly undoError: () => string,
    private readonly outer?: Race,
  ) {}

  /** Every arm that still takes steps has lost. */
  get lost(): boolean {
    return this.#decided || !!this.outer?.lost;
  }

  decide(): void {
    this.#decided = true;
    for (const attempt of this.#calls) attempt.abort(new DOMException(LOST_RACE, "AbortError"));
  }

  /** Runs the code of a call. */
  async during<T>(attempt: Attempt, code: () => Promise<T>): Promise<T> {
    this.#calls.add(attempt);
    try {
      return await (this.outer ? this.outer.during(attempt, code) : code());
    } finally {
      this.#calls.delete(attempt);
    }
  }
}
