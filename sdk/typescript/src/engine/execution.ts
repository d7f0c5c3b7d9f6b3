import { inspect } from "node:util";
import { Bell, drained, ignore, never, paced } from "../async.js";
import { partOf } from "../driver/driver.js";
import { enclosing } from "../enclosing.js";
import { invalid } from "../errors.js";
import { newFailure } from "../failure.js";
import { Failure_Kind, type Failure } from "../gen/api/runs_pb.js";
import type { Activation, Event, Finish, Yield } from "../gen/api/workers_pb.js";
import { Branch } from "./branch.js";
import { STUCK_MS, type Handler } from "./config.js";
import { describeStep, History } from "./history.js";
import type { Lease } from "./lease.js";
import type { FirstReads } from "./prefetch.js";
import type { Step } from "./step.js";
import { Versions } from "./version.js";
import type { Probation } from "./probation.js";
import type { Seat } from "./window.js";

type Remarks = Partial<Pick<Finish, "hasCompensations" | "undoError" | "givenNames">>;

const UNDO_ERRORS_SINCE = 14;
const GIVEN_NAMES_SINCE = 14;

/** How a worker's hold on a run ends. There is none if the partition has already taken the run back. */
export type Exit = { finish: Finish["outcome"]; remarks?: Remarks } | { yield: Yield["reason"] } | undefined;

export const HAND_BACK: Exit = { yield: { case: "handBack", value: true } };

export const MISMATCH_ADVICE = "; the run goes on as soon as a worker has code that matches its history";

/** The panic or mismatch in an exit, if there is one. */
export function troubleOf(exit: Exit): Failure | undefined {
  const reason = exit && "yield" in exit ? exit.yield : undefined;
  return reason?.case === "blocked" ? reason.value : undefined;
}

/**
 * One activation of a workflow: its code runs from the top.
 *
 * 1. Replay. Steps that are in the history give what was recorded. A branch that comes to a new step stalls until all of the
 *    history has been matched, so code that does not fit applies nothing.
 * 2. Live steps, until the run stops: its code ends or panics, every branch waits, or the hold is lost. The first reason counts,
 *    and decides the exit. From then on no step of it settles, so there is nothing that user code could catch.
 * 3. Once no step's code is running any more, `ended` is given the exit.
 */
export class Execution {
  readonly id: string;
  readonly history: History;
  readonly versions: Versions;
  canceled: boolean;
  /** Set once home has said so. */
  historyFull = false;
  /** Set once a step has started one. */
  hasChildren = false;
  /** The one branch that may keep the run beside its abandoned code. Several would hardly ever let go at once. */
  keeper: string | undefined;
  stopped = false;
  /** The last step that the code asked for, and that the history has no outcome of. */
  asked?: Step;
  /** Counts the outside calls in progress. */
  calling = 0;
  /** Resolves once the advice to continue as new is recorded. The code does not await that, so whatever follows it does. */
  advice?: Promise<unknown>;
  /** Counts the arms of the parallel steps that have begun and are not joined. */
  branches = 0;
  /** Set once a branch waits for the others to finish their steps, so that the run can be handed back. */
  standingDown = false;
  probation?: Probation;
  /** Those of its steps, which never return once it has stopped. */
  seats?: Set<Seat>;
  firstReads?: FirstReads;
  #exit: Exit;
  /** The attempts whose code is running. */
  #attempts?: Set<{ abort(reason: Error): void }>;
  /** Counts the branches that have neither ended nor forked. Of those, some stall until the replay is over. */
  #live = 1;
  #stalled = 0;
  /** Counts the branches that are between steps, and has when `blockIfStuck` first saw that unchanged. */
  #betweenSteps = 0;
  #stillSinceMs?: number;
  #replayed?: Bell;
  /** The branches with nothing to do that is worth staying in memory for, and the news that each has taken into account. */
  #idle?: Map<Branch, bigint>;

  /** Without a lease, the history is only checked against the code. */
  constructor(
    readonly activation: Activation,
    /** The version that the worker has of the workflow's code. */
    readonly codeVersion: number,
    readonly lease: Lease | undefined,
    private readonly ended: (exit: Exit) => void,
  ) {
    this.id = activation.hold!.runId;
    this.history = new History(activation);
    this.versions = new Versions(activation);
    this.canceled = activation.cancelRequested;
  }

  /** Another run has to be alone on this worker, so this one must be handed back. */
  get mustMakeRoom(): boolean {
    return !!this.lease?.config.workload.isolating && !this.probation?.alone;
  }

  /** The worker or the run is to begin no further step. */
  get mustStandDown(): boolean {
    return this.standingDown || this.lease!.config.stopping.aborted || this.mustMakeRoom;
  }

  async play(handler: Handler): Promise<void> {
    try {
      const { activation, history } = this;
      // Many runs come with one claim. A probation has its own line, and its time counts from when that lets it begin.
      if (this.lease && !this.probation) await paced(undefined);
      if (this.probation) await this.probation.begin();
      else if (this.mustMakeRoom) this.stop(HAND_BACK);
      for (const event of activation.history) if (event.resultApart > 0 && !this.stopped) await this.#fetchResult(event);
      if (this.stopped) return;
      this.lease?.config.observe?.(activation.first ? "acknowledged" : history.unmatched > 0 ? "replayed" : "found", activation);
      const main = new Branch(this, "");
      await this.finish(main, await enclosing.run(this, handler, main, activation.input));
    } catch (bug) {
      await this.panic(bug);
    }
  }

  /** Completes an event whose result is kept apart from the history. */
  async #fetchResult(event: Event): Promise<void> {
    if (!this.lease) throw new Error("the run cannot be replayed, since some results were too much for its history, and are kept apart");
    const kind = { case: "awaitStep", value: { hold: this.activation.hold, place: event.place } } as const;
    const reply = await this.lease.config.driver.ask({ kind }).catch(ignore);
    const whole = reply && partOf(reply, "step").event;
    if (whole) [event.result, event.failure, event.resultApart] = [whole.result, whole.failure, 0];
    else this.stop(HAND_BACK);
  }

  /** Refuses a request through the client from between the steps. It blocks the run too, since the code could catch the error. */
  check(): never {
    const error = invalid(
      "the client was used between a workflow's steps, where the request would be made again at every replay: " +
        "read and write in run.commit, through its Tx, or else in run.call",
    );
    void this.panic(error);
    throw error;
  }

  /** The cluster takes reports of what compensations have thrown. */
  get reportsUndoErrors(): boolean {
    return !!this.lease?.config.driver.hasFormat(UNDO_ERRORS_SINCE);
  }

  /** Ends the run, whose code has come to an end. */
  async finish(main: Branch, outcome: Finish["outcome"], remarks?: Remarks): Promise<never> {
    main.end();
    if (this.advice) await this.advice;
    await drained(); // A function that nobody has awaited may be about to start a step, which blocks the run.
    if (this.history.unmatched > 0) return this.mismatch(`${this.history.describeUnmatched()}, but the code has ended`);
    if (!this.lease?.config.driver.hasFormat(GIVEN_NAMES_SINCE)) delete remarks?.givenNames;
    return this.leave({ finish: outcome, remarks });
  }

  /** Ends the activation, unless it has ended. */
  stop(exit?: Exit): void {
    if (this.stopped) return;
    this.stopped = true;
    this.#exit = exit;
    this.firstReads?.end();
    this.seats?.forEach((seat) => seat.leave(0));
    if (!this.#attempts?.size) return this.ended(exit);
    for (const attempt of this.#attempts) attempt.abort(new Error("the worker no longer holds the run"));
  }

  /** Is `stop` for a branch, which must await or return this. */
  leave(exit?: Exit): Promise<never> {
    this.stop(exit);
    return never();
  }

  /** Blocks the run, until a fix is deployed. A text is a misuse of the SDK. */
  panic(bug: unknown): Promise<never> {
    const story = typeof bug === "string" ? bug : inspect(bug);
    if (this.stopped && !troubleOf(this.#exit)) {
      const run = `${this.activation.workflow}/${this.id}`;
      if (this.#exit && "finish" in this.#exit) {
        // No replay will show this mistake again, so this line is the only sign of it, and is never held back.
        this.lease?.config.logger.error(`keelson: the code of the run ${run} went on, without effect, after the run had ended: ${story}`);
      } else {
        this.lease?.config.warn(
          `the code of the run ${run} went on, without effect, after it had left this worker. It must await nothing but steps: ${story}`,
        );
      }
    }
    this.stop({ yield: { case: "blocked", value: newFailure(Failure_Kind.PANIC, `panic: ${story}`) } });
    enclosing.getStore()?.blocked?.(this);
    return never();
  }

  /** Blocks the run, because its code does not fit its history. */
  mismatch(what: string): Promise<never> {
    const message = `run ${this.activation.workflow}/${this.id}, ${what}${MISMATCH_ADVICE}`;
    return this.leave({ yield: { case: "blocked", value: newFailure(Failure_Kind.MISMATCH, message) } });
  }

  beginAttempt(attempt: { abort(reason: Error): void }): void {
    (this.#attempts ??= new Set()).add(attempt);
  }

  endAttempt(attempt: { abort(reason: Error): void }): void {
    if (this.#attempts?.delete(attempt) && this.stopped && this.#attempts.size === 0) this.ended(this.#exit);
  }

  /** Notes that the code has asked for one more step of the history. */
  matched(): void {
    if (--this.history.unmatched === 0) this.#replayed?.ring();
  }

  /** Holds back a step that is not recorded until the whole history has been matched. */
  async stall(): Promise<void> {
    this.#stalled++;
    this.#review();
    await (this.#replayed ??= new Bell()).next();
    this.#stalled--;
  }

  /** Notes that there are so many more branches, or fewer. */
  branched(change: number): void {
    this.#live += change;
    this.#review();
  }

  /** Notes that a branch has gone on into the workflow's code, or has come from there to a step or to its end. 0 excuses its wait so far. */
  moved(change: 1 | 0 | -1): void {
    this.#betweenSteps += change;
    this.#stillSinceMs = undefined;
  }

  /** Is called after each renewal, so that a process which was frozen blames no run. Blocking shows why the run stands, and frees its place. */
  blockIfStuck(): void {
    if (this.stopped || this.#betweenSteps === 0) return;
    if (performance.now() - (this.#stillSinceMs ??= performance.now()) < STUCK_MS) return;
    void this.panic(`the workflow's code has neither taken a step nor returned for ${STUCK_MS / 1000} s: it must await nothing but steps`);
  }

  get alone(): boolean {
    return this.#live === 1;
  }

  rest(branch: Branch, news: bigint): void {
    (this.#idle ??= new Map()).set(branch, news);
    this.#review();
  }

  wake(branch: Branch): void {
    this.#idle?.delete(branch);
  }

  /** Stops the run if no branch can move it on. */
  #review(): void {
    if (this.stopped) return;
    if (this.#stalled === this.#live && this.history.unmatched > 0) {
      void this.mismatch(`${this.history.describeUnmatched()}, code asked for ${describeStep(this.asked!)}`);
    } else if (this.#idle?.size === this.#live) {
      const least = [...this.#idle.values()].reduce((a, b) => (a < b ? a : b));
      this.stop(this.standingDown || this.lease!.config.stopping.aborted ? HAND_BACK : { yield: { case: "waiting", value: least } });
    }
  }
}
