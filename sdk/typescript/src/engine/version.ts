import type { Place } from "../gen/api/runs_pb.js";
import type { Activation } from "../gen/api/workers_pb.js";

type Position = Pick<Place, "branch" | "number">;

/** The number of the step of the main line that a place is, or lies in. */
function mainLineNumber({ branch, number }: Position): number {
  return branch ? Number.parseInt(branch, 10) : number;
}

/** What an activation knows of the versions of its workflow's code. docs/protocol.md has the rules. */
export class Versions {
  /** The highest version whose path the code has been told to take. */
  needed = 0;
  readonly #declined: number[] = [];
  /** For each step of the main line that has left anything in the history: the lowest version under which it or a step in it began. */
  #began?: Map<number, number>;

  constructor(private readonly activation: Activation) {}

  /**
   * Whether the run takes a version's path in front of a place. All the branches of a parallel step get the answer for that step, and
   * after one no there is no yes for the same version. So a change that asks in several places is never half applied.
   */
  atLeast(version: number, next: Position): boolean {
    if (this.#declined.includes(version)) return false;
    this.#began ??= this.#readHistory();
    // The run's version is the lower one if an older holder has been lost since, perhaps in a call that left no stamp.
    if (Math.min(this.#began.get(mainLineNumber(next)) ?? Infinity, this.activation.version) < version) {
      this.#declined.push(version);
      return false;
    }
    this.needed = Math.max(this.needed, version);
    return true;
  }

  #readHistory(): Map<number, number> {
    const began = new Map<number, number>();
    for (const { place, version } of [...this.activation.history, ...this.activation.openSteps]) {
      const number = mainLineNumber(place!);
      began.set(number, Math.min(version, began.get(number) ?? version));
    }
    return began;
  }
}
