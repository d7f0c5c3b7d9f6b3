import { isMessage } from "@bufbuild/protobuf";
import { drained, never, paced, turnDue } from "../async.js";
import { MAX_BRANCHES, MAX_NAME_BYTES } from "../driver/limits.js";
import { noteProgress } from "../driver/renewer.js";
import { refused } from "../failure.js";
import { Code } from "../gen/api/errors_pb.js";
import { StepKind } from "../gen/api/runs_pb.js";
import { EventSchema, type Event } from "../gen/api/workers_pb.js";
import { create } from "../protobuf.js";
import { HAND_BACK, type Execution } from "./execution.js";
import { describeStep, placeName, type Track } from "./history.js";
import { PoppedJobs } from "./jobs.js";
import type { FirstReads } from "./prefetch.js";
import { Race } from "./race.js";
import { Step } from "./step.js";
import { SignalUse } from "./unused-signal.js";
import { Usage } from "./usage.js";

/** The shares of a history at which code is advised to continue as new, and at which the worker warns. */
const [ADVISE_AT, WARN_AT] = [0.4, 0.5];
/** The name of the step that records that advice. It is the same in every SDK. */
const ADVICE = "keelson: continue as new";

/**
 * One line of a run's steps: the main line, or one arm of a parallel step. Its steps follow one another, so their numbers are the
 * same at every replay. Each resolves to the event that records it, or never, if the run stops first.
 */
export class Branch {
  /** All further steps are compensations, which a cancel does not stop. */
  compensating: boolean;
  /** The time of the latest event. */
  lastMs: bigint;
  /** This activation has recorded a step before this point, so no former holder has come as far. */
  advanced: boolean;
  readonly used: Usage;
  readonly popped: PoppedJobs;
  readonly signals: SignalUse;
  /** The branch's `win` has failed. */
  lostRace = false;
  readonly #track: Track;
  /** The history has the end of a parallel step that this branch lies in. */
  readonly #joined: boolean;
  #next = 0;
  #race?: Race;
  /** The race is part of a compensation, so that its loss stops compensating steps too. */
  readonly #inCompensation: boolean;
  /** Counts the branch's calls and parallel steps by name, for idempotency keys. */
  #occurrences?: Map<string, number>;
  #busy?: Step | "ended";

  constructor(
    readonly run: Execution,
    readonly path: string,
    parent?: Branch,
    /** What the key paths of its steps begin with. */
    private readonly keyScope = "",
  ) {
    run.moved(1);
    this.#track = run.history.track(path);
    this.#joined = !!parent && (parent.#joined || !!parent.#track.next);
    this.#inCompensation = this.compensating = parent?.compensating ?? false;
    this.used = new Usage(parent?.used.steps, parent?.used.bytes, parent?.used.storedBytes, parent?.used.warned);
    this.popped = new PoppedJobs(parent?.popped);
    this.signals = new SignalUse(parent?.racing && parent.signals);
    this.advanced = parent?.advanced ?? false;
    this.lastMs = parent?.lastMs ?? (run.activation.dueSinceMs || run.activation.createdAtMs);
  }

  /** Whether the history shows that an earlier activation went on from here. */
  get passed(): boolean {
    return this.#joined || !!this.#track.next || this.run.history.hasBranchesAt(this.path + this.#next);
  }

  /** The innermost race whose loss would stop the branch. */
  get racing(): Race | undefined {
    return this.compensating && !this.#inCompensation ? undefined : this.#race;
  }

  /** The kind of the step that the history has next, if it has one. */
  get nextKind(): StepKind | undefined {
    return this.#track.next?.kind;
  }

  /** The keys that came with the run, while the step in progress may use them. */
  get firstReads(): FirstReads | undefined {
    return this.run.firstReads?.for(this);
  }

  /** Does one step: it gives the recorded event if there is one, and otherwise what `live` gives. `signal` is what a plain wait is for. */
  take(kind: StepKind, name: string, live: (step: Step) => Promise<Event>, signal?: string): Promise<Event> {
    const step = this.#begin(kind, name);
    if (!step || !this.#assign(step)) return never();
    const recorded = this.#replay(step);
    return (recorded ? this.#pacedReplay(recorded) : this.#goLive(step, live)).then((event) => this.#complete(event, signal));
  }

  /**
   * Runs so many branches at once, and records a join when all have returned. `code` must not reject. If the run has no room for the
   * branches, none begins, and the join is recorded with a failure.
   */
  async parallel(name: string, count: number, code: (index: number, arm: Branch) => Promise<void>, race = this.racing): Promise<Event> {
    const [step, begun] = [this.#begin(StepKind.JOIN, name), this.passed];
    if (!step || !this.#assign(step)) return never();
    const { next } = this.#track;
    const recorded = isMessage(next, EventSchema) ? next : undefined;
    if (begun) {
      if (!recorded) this.run.branches += count;
    } else {
      // Until the replay is over, some branches that are open may not have been counted.
      if (this.path || count > MAX_BRANCHES) await this.#goLive(step, async () => create(EventSchema));
      const message = this.#openBranches(step, count);
      if (message)
        return this.#complete(await this.#goLive(step, () => step.record({ failure: refused({ code: Code.TOO_LARGE, message }) })));
    }
    if (!recorded?.failure) await this.#fork(step, count, code, race);
    const undoError = race !== this.racing && !this.compensating && this.run.reportsUndoErrors ? race!.undoError() : undefined;
    const join = await (this.#replay(step) ?? this.#goLive(step, () => step.record({ undoError })));
    if (!recorded) this.run.branches -= count;
    return this.#complete(join);
  }

  /** Is `parallel` for arms that each end with `win`. */
  race(name: string, count: number, code: (index: number, arm: Branch) => Promise<void>, undoError: () => string): Promise<Event> {
    return this.parallel(name, count, code, new Race(undoError, this.racing));
  }

  /** The step by which an arm of a race tells that it is done. It fails unless the arm is the first. Only compensations may follow it. */
  async win(name: string): Promise<Event> {
    const event = await this.take(StepKind.WIN, name, (step) => step.record({}));
    this.lostRace = !isWin(event);
    if (!this.lostRace) this.#race!.decide();
    return event;
  }

  /**
   * Counts the arms of a new parallel step, or says why there would be too many. Home has the same bounds, but finds out only at a
   * step of an arm that is one too many, and has no room to record that step's failure either. The run would then have to end without
   * its compensations. Whether there is room depends on how far other branches have come, so the refusal is recorded.
   */
  #openBranches({ name, place }: Step, count: number): string | undefined {
    const open = this.run.branches;
    if (armPath(place, count).length > MAX_NAME_BYTES)
      return `the parallel step "${name}" is nested too deeply: do some of the work in children`;
    if (open + count > MAX_BRANCHES) {
      const problem = `the parallel step "${name}" has ${count} branches, the run has ${open} open, and the limit is ${MAX_BRANCHES}`;
      return `${problem}: do them in batches, or as children`;
    }
    this.run.branches += count;
    return undefined;
  }

  async #fork(step: Step, count: number, code: (index: number, arm: Branch) => Promise<void>, race?: Race): Promise<void> {
    let running = count;
    if (count > 1) this.run.branched(count - 1);
    const arms = Array.from(
      { length: count },
      (_, index) => new Branch(this.run, armPath(step.place, index), this, `${step.keyPath}\t${index}\t`),
    );
    for (const arm of arms) arm.#race = race;
    if (race !== this.racing && arms.some((arm) => arm.#track.events.some(isWin))) race!.decide();
    this.popped.shareAmong(arms, () => this.run.history.tracksAt(placeName(step.place)));
    const play = async (arm: Branch, index: number) => {
      noteProgress(); // No continuation lies between the beginnings of two arms.
      await code(index, arm);
      arm.end();
      if (--running > 0) this.run.branched(-1); // The last arm passes its life back to the branch that forked.
    };
    await Promise.all(arms.map(play));
    const { steps, bytes, storedBytes } = this.used;
    this.popped.join(arms);
    if (this.racing) this.signals.join(arms);
    for (const { used } of arms) {
      this.used.steps += used.steps - steps;
      this.used.bytes += used.bytes - bytes;
      this.used.storedBytes += used.storedBytes - storedBytes;
      this.used.warned ||= used.warned;
    }
  }

  /** A yes is recorded, and a no shows in the step that follows it. So a replay gets the same answers. */
  shouldContinueAsNew(): boolean {
    if (!this.isFreeFor("shouldContinueAsNew") || this.path || this.compensating) return false;
    const [{ run }, { next }] = [this, this.#track];
    if (next?.kind !== StepKind.VALUE || next.name !== ADVICE) {
      if (this.used.fullness < ADVISE_AT) return false;
      // Earlier releases recorded no yes, and a cancel has turned theirs into compensations.
      if (this.passed) return run.canceled && this.#compensatesNext;
      if (!run.lease) return run.canceled;
      // One of their workers may have begun a call here, which the next generation would make again under another key.
      if (!this.advanced && !run.activation.settled) return false;
    }
    const step = new Step(this, StepKind.VALUE, ADVICE);
    const recorded = this.#assign(step) && this.#replay(step);
    this.#count(recorded || create(EventSchema, { name: ADVICE }));
    if (recorded) return !recorded.failure;
    run.advice = this.#goLive(step, () => step.record({})).then(({ failure }) => failure && run.leave(HAND_BACK));
    return true;
  }

  /** Whether the next step in the history is a compensation, or a parallel step of compensations. */
  get #compensatesNext(): boolean {
    return this.#track.next?.compensating ?? this.run.history.tracksAt(`${this.#next}`).every(({ next }) => !next || next.compensating);
  }

  #count(event: Event): void {
    const { used, run } = this;
    used.add(event);
    if (used.warned || used.fullness < WARN_AT) return;
    used.warned = true;
    const advice = "and the run will be blocked when it is full: continue as new before that";
    if (!this.passed) run.lease?.config.warn(`the history of the run ${run.activation.workflow}/${run.id} is half full, ${advice}`);
  }

  /** Whether the run takes the path that a version of the code has introduced here. */
  versionAtLeast(version: number): boolean {
    const { run } = this;
    if (!this.isFreeFor("versionAtLeast")) return false;
    if (Number.isInteger(version) && version <= run.codeVersion)
      return run.versions.atLeast(version, { branch: this.path, number: this.#next });
    void run.panic(
      `the code asks for version ${version}, but the worker was given it as version ${run.codeVersion}: raise the workflow's version`,
    );
    return false;
  }

  /** Closes a branch whose code has returned. */
  end(): void {
    if (this.#busy instanceof Step) void this.run.panic(`the workflow's code ended during the step "${this.#busy.name}": await each step`);
    this.#busy = "ended";
    this.run.moved(-1);
    if (this.#track.next) void this.run.mismatch(`${this.#track.describeNext()}, but the code has ended`);
  }

  /**
   * Whether the branch is free for something. If it is not, the run panics. An error would not do: code could catch it, and go on
   * in an order that depends on timing.
   */
  isFreeFor(what: string): boolean {
    const busy = this.#busy;
    if (busy === "ended" && !this.path) {
      void this.run.panic(`${what} was started after the workflow's code had returned: await every function that takes steps`);
    } else if (busy === "ended") {
      void this.run.panic(`${what} was given the run of a branch that has ended: use the one that was passed to the calling function`);
    } else if (busy?.kind === StepKind.JOIN) {
      void this.run.panic(
        `${what} was started during the parallel step "${busy.name}": await that, and in its branches use their own runs`,
      );
    } else if (busy) {
      void this.run.panic(
        `${what} was started during the step "${busy.name}": await each step before the next, and start none inside another's code. ` +
          "For steps at the same time use run.parallel, run.race or run.select, in place of Promise.all or Promise.race",
      );
    }
    return !this.run.stopped;
  }

  #begin(kind: StepKind, name: string): Step | undefined {
    if (!this.isFreeFor(`the step "${name}"`)) return undefined;
    if (!isStepName(name)) {
      void this.run.panic(`a step's name must have 1 to ${MAX_NAME_BYTES} bytes, and no control characters or halves of surrogate pairs`);
      return undefined;
    }
    this.run.moved(-1);
    return (this.#busy = new Step(this, kind, name));
  }

  /** The branch stays busy for at least one turn of the microtask queue, so that a misuse shows at a replay too. */
  #complete(event: Event, signal?: string): Event | Promise<never> {
    if (this.run.stopped) return never();
    if (event.timeMs > this.lastMs) this.lastMs = event.timeMs;
    this.#count(event);
    this.popped.note(event);
    if (this.racing) this.signals.note(event, signal);
    this.run.hasChildren ||= event.kind === StepKind.CHILD;
    this.#busy = undefined;
    this.run.moved(1);
    return event;
  }

  /** Gives the step the next place, which the history must not have given to another. */
  #assign(step: Step): boolean {
    step.place = { branch: this.path, number: this.#next++ };
    if (step.kind === StepKind.CALL || step.kind === StepKind.JOIN) {
      const identity = `${step.kind} ${step.name}`;
      const before = (this.#occurrences ??= new Map()).get(identity) ?? 0;
      this.#occurrences.set(identity, before + 1);
      step.keyPath = `${this.keyScope}${step.name}\t${before}`;
    }
    const { next } = this.#track;
    if (next && (next.kind !== step.kind || next.name !== step.name || next.place!.number !== step.place.number)) {
      void this.run.mismatch(`${this.#track.describeNext()}, code asked for ${describeStep(step)}`);
    }
    return !this.run.stopped;
  }

  #replay(step: Step): Event | undefined {
    const event = this.#track.takeEvent();
    if (event || (step.open = this.#track.takeOpen())) this.run.matched();
    if (event && this.run.lease?.config.observe) step.observe(this.passed ? "replayed" : "found", event);
    return event;
  }

  /** A replay goes straight on while its slice lasts. The code between the steps of a long history could otherwise add up to a lease. */
  #pacedReplay(event: Event): Promise<Event> {
    return this.run.lease && turnDue() ? paced(event) : Promise.resolve(event);
  }

  async #goLive(step: Step, live: (step: Step) => Promise<Event>): Promise<Event> {
    const { run } = this;
    if (run.advice) await run.advice;
    run.asked = step;
    // A Promise.all, a missing await, or a branch that fails on its last recorded result shows here, before the step has done anything.
    if (run.history.unmatched > 0) await run.stall();
    await drained();
    const check = run.lease && this.popped.checkShared(step, run.lease.config.driver);
    if (check) await check;
    if (run.stopped || !run.lease) return run.leave(HAND_BACK);
    run.firstReads?.begin(this, step.kind === StepKind.COMMIT && !step.open);
    if (run.mustStandDown) return step.standDown();
    const isNewWait = step.kind === StepKind.WAIT && !step.open && (!run.canceled || this.compensating);
    const objection = isNewWait && this.racing && this.signals.objectionTo(step.name);
    if (objection) return run.panic(objection);
    try {
      return await paced(await live(step));
    } catch (bug) {
      return run.panic(bug); // Only the observer, which is the user's code, can throw here.
    }
  }
}

function isWin({ kind, failure }: Event): boolean {
  return kind === StepKind.WIN && !failure;
}

function isStepName(name: string): boolean {
  if (typeof name !== "string" || !/^[^\0-\x1f\x7f]+$/.test(name) || !name.isWellFormed()) return false;
  return 3 * name.length <= MAX_NAME_BYTES || Buffer.byteLength(name) <= MAX_NAME_BYTES;
}

function armPath(parallel: Step["place"], index: number): string {
  return `${placeName(parallel)}.${index}/`;
}
