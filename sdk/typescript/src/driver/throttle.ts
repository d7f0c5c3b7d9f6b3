import { Room, type Abort } from "../async.js";
import type { Command } from "../gen/api/command_pb.js";
import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";

/** A throttle lets between these many commands be under way. */
const [LEAST_UNDER_WAY, MOST_UNDER_WAY] = [4, 2048];
/** It grows by one for so many answers. */
const ANSWERS_PER_GROWTH = 8;

export type Writes = Pick<Command, "effects" | "conditions">;

export function onlyAddsWork({ effects, conditions }: Partial<Writes>): boolean {
  return !!effects?.length && !conditions?.length && effects.every(({ kind }) => kind.case === "push" || kind.case === "start");
}

/** Names what a command adds to, if a busy leader paces it. */
function backlogOf(command: Command): string | undefined {
  const first = command.effects[0]?.kind;
  if (!first || command.step || command.conditions.length > 0) return undefined;
  if (first.case === "push" && onlyAddsWork(command)) return `queue ${first.value.queue}`;
  if (first.case === "start" && onlyAddsWork(command)) return `workflow ${first.value.workflow}`;
  return command.effects.every(({ kind }) => kind.case === "signal") ? "signals" : undefined;
}

/** Whether a refusal is that of a leader which goes on, but has no time for the command. */
export function isBusy(refusal: Refusal): boolean {
  return refusal.code === Code.OVERLOADED && refusal.leaderCommits && !refusal.diskFull;
}

/** Halves how many commands may be under way at a busy leader's refusal, and lets that grow with its answers: see docs/protocol.md. */
export class Throttle {
  passes = 0;
  underWay = 0;
  limit = MOST_UNDER_WAY;
  /** Counts the halvings. The commands that were under way at one do not cause another. */
  cuts = 0;
  /** The last, which explains a command that is given up in line. */
  refusal?: Refusal;
  /** These rooms are only lines. They have space for nobody until `admit` makes it. */
  readonly refused = new Room(0);
  readonly fresh = new Room(0);

  admit(): void {
    for (const line of [this.refused, this.fresh]) {
      for (; !line.hasSpace(0) && this.underWay + 1 <= this.limit; this.underWay++) line.leave(1);
    }
  }
}

/** One command's way through a throttle. It gets its number only once it has entered, or the partition would keep every later reply. */
export class Pass {
  readonly #throttle: Throttle;
  #underWay = false;
  #cutsBefore = 0;

  /** Gives none for a command that no leader paces. `all` has the throttles that some command has a pass for. */
  static for(command: Command, all: Map<string, Throttle>): Pass | undefined {
    const backlog = backlogOf(command);
    return backlog === undefined ? undefined : new Pass(backlog, all);
  }

  private constructor(
    private readonly backlog: string,
    private readonly all: Map<string, Throttle>,
  ) {
    all.set(backlog, (this.#throttle = all.get(backlog) ?? new Throttle()));
    this.#throttle.passes++;
  }

  get refusal(): Refusal | undefined {
    return this.#throttle.refusal;
  }

  /** Is or resolves to true once the command may be sent, or to false if the signal aborts first. Those that were refused go first. */
  enter(signal?: Abort, wasRefused = false): true | Promise<boolean> {
    const throttle = this.#throttle;
    if (throttle.underWay + 1 <= throttle.limit && throttle.refused.hasSpace(0)) {
      throttle.underWay++;
      this.#cutsBefore = throttle.cuts;
      return (this.#underWay = true);
    }
    const turn = (wasRefused ? throttle.refused : throttle.fresh).enter(1, signal);
    throttle.admit();
    return Promise.resolve(turn).then((entered) => ((this.#cutsBefore = throttle.cuts), (this.#underWay = entered)));
  }

  /** Takes a busy leader's refusal, and enters again. */
  noteBusy(refusal: Refusal, signal?: Abort): true | Promise<boolean> {
    const throttle = this.#throttle;
    if (this.#cutsBefore === throttle.cuts) {
      throttle.limit = Math.max(Math.min(throttle.limit, throttle.underWay) / 2, LEAST_UNDER_WAY);
      throttle.cuts++;
    }
    [this.#underWay, throttle.underWay, throttle.refusal] = [false, throttle.underWay - 1, refusal];
    return this.enter(signal, true);
  }

  /** Must be called once, whether or not the command has entered. */
  leave(): void {
    const throttle = this.#throttle;
    if (--throttle.passes === 0) this.all.delete(this.backlog);
    if (!this.#underWay) return;
    throttle.underWay--;
    throttle.limit = Math.min(throttle.limit + 1 / ANSWERS_PER_GROWTH, MOST_UNDER_WAY);
    throttle.admit();
  }
}
