import { Bell, Halt, Room, sleep, within } from "../async.js";
import { MAX_ABANDONED_ATTEMPTS, PROBATIONS_AT_ONCE } from "../driver/limits.js";
import { ProbationTerms_Isolation as Level, type Probation as Told, type ProbationTerms } from "../gen/api/workers_pb.js";
import { YoungMap } from "../young.js";
import type { Attempt } from "./attempt.js";
import { LEASE_MS, STOP_GRACE_MS } from "./config.js";
import { HAND_BACK, type Execution } from "./execution.js";
import { LateSuccesses } from "./late.js";

/** The steps' code that one worker is running, and the room that it makes for runs on probation. */
export class Workload {
  /** The runs that are on probation beside a few others, and the one whose turn it is to be alone. */
  readonly few = new Room(PROBATIONS_AT_ONCE);
  readonly turn = new Room(1);
  /** Has a way to let in each run that waits for room among the few. */
  readonly uninvited = new Set<Halt>();
  /** A run is alone. Meanwhile the worker claims nothing, and hands other runs back. */
  isolating = false;
  /** Rings when that is over. */
  readonly reopened = new Bell();
  readonly late = new LateSuccesses();
  readonly #running = new YoungMap<Attempt, Execution>();
  readonly #left = new Bell();
  /** Counts, by the step's name, the code that has outlasted its time-out and has not settled. */
  readonly #abandoned = new Map<string, number>();
  #totalAbandoned = 0;
  /** A promise that has been collected will never settle, and takes no memory. */
  readonly #collected = new FinalizationRegistry<string>((name) => this.#countAbandoned(name, -1));

  /**
   * Lets in a run beyond the few. Each of their probations that ends lets in two, so when thousands were lost together and are
   * harmless, their number doubles with each round of calls.
   */
  invite(): void {
    for (const invitation of this.uninvited) {
      this.uninvited.delete(invitation);
      if (!invitation.aborted) return invitation.abort("invited");
    }
  }

  add(attempt: Attempt, run: Execution): void {
    this.#running.set(attempt, run);
  }

  remove(attempt: Attempt): void {
    this.#running.delete(attempt);
    this.#left.ring();
  }

  /** Finds the attempt that is being made at a call. */
  attemptAt(key: string): Attempt | undefined {
    return [...this.#running.keys()].find((attempt) => attempt.key === key);
  }

  /** Counts code as abandoned for as long as it may still settle. */
  abandon(name: string, code: Promise<unknown>): void {
    this.#countAbandoned(name, 1);
    this.#collected.register(code, name, code);
    const settled = () => (this.#collected.unregister(code), this.#countAbandoned(name, -1));
    code.then(settled, settled);
  }

  #countAbandoned(name: string, change: number): void {
    const count = (this.#abandoned.get(name) ?? 0) + change;
    this.#totalAbandoned += change;
    if (count > 0) this.#abandoned.set(name, count);
    else this.#abandoned.delete(name);
  }

  /** Bounds what abandoned code keeps in memory. As with calls, steps of one name get half of what the others leave. */
  hasTooManyAbandoned(name: string): boolean {
    return (this.#abandoned.get(name) ?? 0) >= MAX_ABANDONED_ATTEMPTS - this.#totalAbandoned;
  }

  /** Ends the code that is running, as when the worker stops: it may finish for a moment, and is then told to stop. */
  async clear(): Promise<void> {
    const emptied = async (limit: AbortSignal) => {
      while (this.#running.size > 0 && !limit.aborted) await this.#left.next(limit);
    };
    await within(STOP_GRACE_MS, undefined, emptied);
    for (const run of this.#running.values()) run.stop(HAND_BACK);
    await within(STOP_GRACE_MS, undefined, emptied);
  }
}

/**
 * A run that has lost a lease may be what killed its last worker, so its activation begins with a probation. The run's home decides
 * the terms, and draws the conclusions. The worker's part is to keep other runs as far away as the terms ask, and to tell home when
 * the code begins and when it has proved harmless.
 */
export class Probation {
  /** The worker is kept free for this run. */
  alone = false;
  readonly #workload: Workload;
  readonly #over = new Halt();
  #hasRoom = false;
  #beganMs = 0;
  /** These watch the event loop while the code of a run that is alone may block it. */
  #watch?: NodeJS.Timeout;
  #lookedMs = Infinity;
  #hasStalled = false;

  constructor(
    private readonly run: Execution,
    private readonly terms: ProbationTerms,
  ) {
    this.#workload = run.lease!.config.workload;
  }

  get isOver(): boolean {
    return this.#over.aborted;
  }

  /** Resolves once the run's code may begin, or the run has stopped. */
  async begin(): Promise<void> {
    const [{ run, terms }, workload] = [this, this.#workload];
    const { logger, stopping } = run.lease!.config;
    const room = terms.isolation === Level.ALONE ? workload.turn : terms.isolation === Level.FEW ? workload.few : undefined;
    const entered = room && (await this.#enter(room));
    // The suspects that are in line go first. They may be thousands, and would otherwise be handed back for each run that is alone.
    if (entered && room === workload.turn && (await workload.few.enter(PROBATIONS_AT_ONCE, this.#over))) {
      workload.few.leave(PROBATIONS_AT_ONCE);
    }
    if (this.#over.aborted) return entered ? room.leave(1) : undefined;
    [this.#hasRoom, this.#beganMs] = [!!entered, performance.now()];
    if (room === workload.turn) this.alone = workload.isolating = true;
    if (stopping.aborted || run.mustMakeRoom) return run.stop(HAND_BACK);
    if (this.alone) {
      const name = `${run.activation.workflow}/${run.id}`;
      logger.warn(`keelson: workers have died with the run ${name}, so this one sets all else aside to try it alone`);
      await workload.clear();
    }
    await this.tell({ case: "begin", value: true }, entered === false);
    if (this.alone && !run.stopped) {
      this.#look();
      this.#watch = setInterval(() => this.#look(), LEASE_MS / 10).unref();
    }
    void this.#outlive(Number(terms.lengthMs));
  }

  #look(): void {
    this.#hasStalled ||= performance.now() - this.#lookedMs > (LEASE_MS * 2) / 3;
    this.#lookedMs = performance.now();
  }

  /** Is for a run that has left the worker. It tells whether the run was to be alone, and cannot have cost the worker its lease. */
  acquit(): boolean {
    clearInterval(this.#watch);
    this.#look();
    return this.terms.isolation === Level.ALONE && !this.#hasStalled;
  }

  /**
   * Resolves once home has taken note. If that is not sure, it stops the run.
   *
   * Home may be down for long, and runs of other partitions must not wait for it. So after a lease's time without an answer the room is
   * given back. A run that still needs it is handed back, since its code would not run on the terms that home has set.
   */
  async tell(stage: Told["stage"], crowded = false): Promise<void> {
    const { run } = this;
    if (run.stopped) return;
    const impatience = setTimeout(() => {
      if (stage.case !== "survived" && this.terms.isolation !== Level.NONE) run.stop(HAND_BACK);
      this.end();
    }, LEASE_MS).unref();
    try {
      const result = await run.lease!.config.driver.applyOne({ case: "probation", value: { hold: run.activation.hold, stage, crowded } });
      run.canceled ||= result.case === "probation" && result.value.cancelRequested;
    } catch {
      run.stop(HAND_BACK);
    } finally {
      clearTimeout(impatience);
    }
  }

  /** Gives back the room that was made for the run. It may be called many times. */
  end(): void {
    if (this.#over.aborted) return;
    this.#over.abort("over");
    const workload = this.#workload;
    if (this.alone) {
      this.alone = workload.isolating = false;
      workload.reopened.ring();
      // Other runs get as much time as this one has taken. Otherwise a line of innocent suspects would stop all other work.
      setTimeout(() => workload.turn.leave(1), performance.now() - this.#beganMs).unref();
    } else if (this.terms.isolation === Level.FEW) {
      workload.invite();
      if (this.#hasRoom) workload.few.leave(1);
      else workload.invite();
    }
  }

  /** Resolves to false if the run was invited in without room, or the probation has ended. */
  async #enter(room: Room): Promise<boolean> {
    const { few, uninvited } = this.#workload;
    const invitation = new Halt();
    const entering = room.enter(1, invitation);
    if (entering === true) return true;
    if (room === few) uninvited.add(invitation);
    this.#over.listen(() => invitation.abort("over"));
    return entering.finally(() => uninvited.delete(invitation));
  }

  async #outlive(ms: number): Promise<void> {
    await sleep(ms, this.#over);
    if (!this.#over.aborted) await this.tell({ case: "survived", value: true });
    this.end();
  }
}
