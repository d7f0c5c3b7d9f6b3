import { Failure_Kind, StepKind } from "../gen/api/runs_pb.js";
import type { Event } from "../gen/api/workers_pb.js";

const USES_SIGNAL = [StepKind.CALL, StepKind.COMMIT, StepKind.CHILD];

/**
 * Follows the signals that a branch reads within a race. It must use each before it waits again. If it lost during such a wait, nobody
 * could tell whether its code had dealt with the signal or had only kept it, so home could neither give the signal back nor forget it.
 */
export class SignalUse {
  /** The last of them, until a call, a commit or a start has succeeded. */
  #unused?: { name: string };
  /** The history has a wait after an unused signal. Such a branch began under an SDK that allowed it, and goes on. */
  #waitedOn: boolean;
  /** A call, a commit or a start has failed as canceled. Further waits then fail at once. */
  #stopped: boolean;

  constructor(parent?: SignalUse) {
    this.#unused = parent && parent.#unused;
    this.#waitedOn = !!parent && parent.#waitedOn;
    this.#stopped = !!parent && parent.#stopped;
  }

  /** Says why a new wait blocks the run, if it does. */
  objectionTo(wait: string): string | undefined {
    if (!this.#unused || this.#waitedOn || this.#stopped) return undefined;
    return (
      `a branch of a race has read the signal "${this.#unused.name}", and waits again at "${wait}" before a call, a commit or a start ` +
      "has used it: the signal would be lost with the race, so commit it first, or use a select in place of the race"
    );
  }

  /** Takes account of a step. `signal` is what a plain wait was for. */
  note({ kind, failure, source, updateId }: Event, signal?: string): void {
    if (kind === StepKind.WAIT) {
      this.#waitedOn ||= !!this.#unused;
      const name = source?.signal || signal;
      if (name && !failure && !updateId) this.#unused = { name };
    } else if (USES_SIGNAL.includes(kind)) {
      if (!failure) this.#unused = undefined;
      this.#stopped ||= failure?.kind === Failure_Kind.CANCELED;
    } else if (kind === StepKind.SET_ASIDE) {
      this.#unused = undefined;
    }
  }

  /**
   * Takes account of the arms of a parallel step, which have ended. Any of them may have used the branch's signal, or read another.
   * Home settles those of an inner race's losers.
   */
  join(arms: readonly { signals: SignalUse; lostRace: boolean }[]): void {
    const before = this.#unused;
    for (const { signals, lostRace } of arms) {
      const theirs = lostRace && signals.#unused !== before ? undefined : signals.#unused;
      this.#waitedOn ||= signals.#waitedOn;
      this.#stopped ||= signals.#stopped && !lostRace;
      if (theirs !== before && (theirs || this.#unused === before)) this.#unused = theirs;
    }
  }
}
