import { ignore, leaseClock } from "../async.js";
import type { Driver } from "../driver/driver.js";
import { MAX_TEXT_BYTES, MAX_VALUE_BYTES } from "../driver/limits.js";
import { codeOf, type KeelsonError } from "../errors.js";
import { Failure, refused } from "../failure.js";
import { Code, ErrorSchema } from "../gen/api/errors_pb.js";
import { Failure_Kind, StepKind, type Failure as Recorded } from "../gen/api/runs_pb.js";
import type { Activation, Event } from "../gen/api/workers_pb.js";
import { JobLease } from "../job-lease.js";
import { fromBinary } from "../protobuf.js";
import type { Track } from "./history.js";

/** By how much the leases are extended, and for how long that needs no other extension. */
const [EXTENSION_MS, TRUST_MS] = [30_000, 10_000];
/** For so long a queue surely tells that a lease has run out. Of its 30 days, one is left for long calls and wrong clocks. */
const LAPSES_KNOWN_MS = 29 * 86_400_000;
const WITHOUT_PAYLOAD = ["extend", "add", "delete"];
const WITHOUT_EFFECTS = [StepKind.WAIT, StepKind.VALUE, StepKind.JOIN, StepKind.WIN];

const mayEndLeases = ({ kind }: { kind: StepKind }): boolean => !WITHOUT_EFFECTS.includes(kind);

type Job = Event["effects"][number]["jobs"][number];

interface HeldJob {
  readonly job: Job;
  /** Stands for the step that has popped the job, and is the first of its jobs. */
  readonly first: Job;
  /** Set by a call, whose code may ack or release the job, and by a step that may have given its lease to someone else. */
  readonly mayBeAcked?: boolean;
  /** The lease is known to have ended without an ack or a release. */
  readonly ranOut?: boolean;
  /** The time of the pop, or of the latest call since, before which the lease had not run out. */
  readonly seenMs: number;
  /** The code was told of the loss of this job, or has popped it again. It then fails no call. */
  readonly reported?: boolean;
  /** Set for such a job and those that were popped with it. They are held until the next pop. */
  readonly givenUp?: boolean;
  /** Set in an arm for a job that may still fail a call of the forking branch. No pop drops it, since the arm may lose a race. */
  readonly inherited?: boolean;
  /** Set in the arms of a parallel step that came after the pop. */
  readonly shared?: SharedJobs;
}

/**
 * Any arm of a parallel step may rightly ack a job that was popped before it. So an end counts as a loss only if it came before the
 * first step that could do that. `inUse` says that such a step has begun under live leases.
 */
interface SharedJobs {
  readonly jobs: readonly Job[];
  inUse: boolean;
  check?: Promise<void>;
}

/**
 * The jobs that a branch holds: those that a step has popped, until a step acks or releases them.
 *
 * A replay must give the recorded jobs, whose leases may have ended. So their leases are extended before a call and while it runs,
 * and a call fails if one has run out. It also fails if one has ended in any other way, and the run cannot have been the cause.
 */
export class PoppedJobs {
  #held: readonly HeldJob[];
  /** When the last extension before a call was sent. */
  #extendedMs = -Infinity;

  constructor(parent?: PoppedJobs) {
    this.#held = parent ? parent.#held.map((held) => ({ ...held, inherited: !held.reported })) : [];
  }

  /** Is for the arms of a parallel step, before they begin. `tracks` gives their part of the history. */
  shareAmong(arms: readonly { popped: PoppedJobs }[], tracks: () => Track[]): void {
    const isFresh = ({ mayBeAcked, reported, shared }: HeldJob): boolean => !mayBeAcked && !reported && !shared;
    const jobs = this.#held.filter(isFresh).map(({ job }) => job);
    if (jobs.length === 0) return;
    const hasActed = (event: Event): boolean => mayEndLeases(event) && event.failure?.kind !== Failure_Kind.REFUSED;
    const shared = { jobs, inUse: tracks().some(({ events, open }) => events.some(hasActed) || (open && mayEndLeases(open))) };
    for (const { popped } of arms) popped.#held = popped.#held.map((held) => (isFresh(held) ? { ...held, shared } : held));
  }

  /** Gives what a live step must wait for, if anything. A call's own extension meets the same error. */
  checkShared(step: { kind: StepKind }, driver: Driver): Promise<unknown> | undefined {
    if (!this.areHeld || !mayEndLeases(step)) return undefined;
    const check = (shared: SharedJobs): Promise<void> =>
      (shared.check ??= extendAll(driver, shared.jobs)
        .catch(() => ["live"])
        .then((states) => void (shared.inUse = states.every((state) => state === "live"))));
    const checks = this.#held.flatMap(({ shared }) => (shared && !shared.inUse ? [check(shared)] : []));
    return checks.length > 0 ? Promise.all(checks) : undefined;
  }

  get areHeld(): boolean {
    return this.#held.length > 0;
  }

  get mustExtend(): boolean {
    return this.areHeld && leaseClock() - this.#extendedMs > TRUST_MS;
  }

  /** The jobs whose leases are not known to have run out. */
  get #live(): Job[] {
    return this.#held.filter(({ ranOut }) => !ranOut).map(({ job }) => job);
  }

  /** Takes account of a step's event. */
  note({ kind, failure, effects, timeMs }: Event): void {
    let mayHaveAcked = kind === StepKind.CALL;
    let popped: Job[] | undefined;
    for (const { kind, name, jobs } of effects) {
      if (kind === "pop") (popped ??= []).push(...jobs);
      else if (kind === "ack" || kind === "release") this.#held = this.#held.filter(({ job }) => job.lease !== name);
      else mayHaveAcked ||= !WITHOUT_PAYLOAD.includes(kind);
    }
    if (this.areHeld && mayHaveAcked)
      this.#held = this.#held.map((held) => ({ ...held, mayBeAcked: true, seenMs: kind === StepKind.CALL ? Number(timeMs) : held.seenMs }));
    if (failure?.kind === Failure_Kind.REFUSED && new Failure(failure).code === "lease_lost")
      this.#noteReport(failure.message + fromBinary(ErrorSchema, failure.details).message);
    if (popped) this.#take(popped.map((job, _, all) => ({ job, first: all[0]!, seenMs: Number(timeMs) })));
  }

  #noteReport(message: string): void {
    const isNamed = (held: HeldJob): boolean => isReportedBy(message, held);
    const named = new Set(this.#held.filter(isNamed).map(({ first }) => first));
    this.#held = this.#held.map((held) =>
      named.has(held.first) ? { ...held, reported: held.reported || isNamed(held), givenUp: true } : held,
    );
  }

  /**
   * Takes account of the arms of a parallel step, which have ended. The branch keeps those of its jobs that every arm still holds, and
   * takes over the arms' own. The code after a race does not act on a loser's, and has not heard what a loser was told.
   */
  join(arms: readonly { popped: PoppedJobs; lostRace: boolean }[]): void {
    const before = new Set(this.#held.map(({ job }) => job));
    for (const { popped, lostRace } of arms) {
      const theirs = new Map(popped.#held.map((held) => [held.job, held]));
      this.#held = this.#held.flatMap((held) => {
        const same = theirs.get(held.job);
        if (!same) return [];
        const reported = held.reported || (same.reported && !lostRace);
        const [givenUp, seenMs] = [held.givenUp || (same.givenUp && !lostRace), Math.max(held.seenMs, same.seenMs)];
        return { ...held, mayBeAcked: held.mayBeAcked || same.mayBeAcked, ranOut: held.ranOut || same.ranOut, reported, givenUp, seenMs };
      });
    }
    this.#take(arms.flatMap(({ popped, lostRace }) => (lostRace ? [] : popped.#held.filter(({ job }) => !before.has(job)))));
  }

  /** Adds jobs that have just been popped. A job that was popped twice is held under its later lease. */
  #take(jobs: readonly HeldJob[]): void {
    if (jobs.length === 0) return;
    const isOutdated = (old: Job): boolean => jobs.some(({ job }) => job.fencingToken > old.fencingToken && job.id === old.id);
    const kept = this.#held.filter(({ givenUp, inherited }) => !givenUp || inherited);
    this.#held = [...kept, ...jobs].map((held) => (isOutdated(held.job) ? { ...held, reported: true, givenUp: true } : held));
    this.#extendedMs = -Infinity;
  }

  /** Extends the leases if that is due, and gives the jobs whose leases are lost, unless the code has been told so. */
  async confirm(driver: Driver, nowMs: number): Promise<Job[]> {
    let ended: HeldJob[] = [];
    if (this.mustExtend) {
      const jobs = this.#live;
      this.#extendedMs = leaseClock();
      const states = new Map((await extendAll(driver, jobs)).map((state, i) => [jobs[i], state]));
      const mayBeOwn = ({ mayBeAcked, shared, seenMs }: HeldJob) => (mayBeAcked || shared?.inUse) && nowMs - seenMs <= LAPSES_KNOWN_MS;
      ended = this.#held.filter((held) => states.get(held.job) === "ended" && !mayBeOwn(held));
      this.#held = this.#held
        .filter(({ job }) => states.get(job) !== "ended")
        .map((held) => (states.get(held.job) === "run out" ? { ...held, ranOut: true } : held));
    }
    return [...ended, ...this.#held.filter(({ ranOut }) => ranOut)].filter(({ reported }) => !reported).map(({ job }) => job);
  }

  /** A queue's refusal names only the first lease that it meets. This gives the other lost jobs of that one's batch. */
  async lostWith(refusal: string, driver: Driver, nowMs: number): Promise<Job[]> {
    const named = this.#held.find((held) => isReportedBy(refusal, held));
    const rest = new PoppedJobs();
    rest.#held = this.#held.filter((held) => held.first === named?.first && held !== named && !held.reported);
    return rest.confirm(driver, nowMs).catch(() => []); // A job that is not known to be lost is not named.
  }

  /** Extends the leases while `isWanted` holds, also if the event loop is blocked, until the function that it gives is called. */
  keep(driver: Driver, isWanted: () => boolean): () => void {
    const jobs = this.#live;
    if (jobs.length === 0) return ignore;
    const leases = jobs.map(({ lease }) => new JobLease(driver, lease, EXTENSION_MS, this.#extendedMs));
    const timer = setInterval(() => (isWanted() ? extendAll(driver, jobs).catch(ignore) : stop()), TRUST_MS);
    const stop = (): void => (clearInterval(timer), leases.forEach(({ renewer }) => renewer.stop()));
    return stop;
  }
}

/** Whether a failure's message is the first to name a job. The protocol fixes how it names jobs. Quoting may have changed a lease's route. */
function isReportedBy(message: string, { job, reported }: HeldJob): boolean {
  return !reported && (message.includes(`the lease "${job.lease.split("@")[0]}@`) || message.includes(`the job ${job.id},`));
}

/** Names more jobs in a failure, so that they fail one step between them. Its details have the names if its message has no room. */
export function refusedWithJobs({ code, message }: { code: Code; message: string }, jobs: readonly Job[]): Recorded {
  const names = jobs.map(({ id }) => `; the job ${id}, too, is lost`).join("");
  const fits = Buffer.byteLength(message + names) <= MAX_TEXT_BYTES;
  return refused({ code, message: message + names }, fits ? "" : names.slice(0, MAX_VALUE_BYTES / 2));
}

/** Whether a history that was lost may have made calls for a job. */
export function lostHistoryHad({ callsInDoubt, eventsInDoubt, history }: Activation, job: Job): boolean {
  return callsInDoubt || history.slice(0, eventsInDoubt).some(({ effects }) => effects.some(({ jobs }) => jobs.includes(job)));
}

type LeaseState = "live" | "ended" | "run out";

function extendAll(driver: Driver, jobs: readonly Job[]): Promise<LeaseState[]> {
  const extend = ({ lease }: Job): Promise<LeaseState> =>
    driver.applyOne({ case: "extend", value: { lease, leaseMs: BigInt(EXTENSION_MS) } }, {}).then(
      () => "live",
      (error: KeelsonError) => {
        if (codeOf(error) !== Code.LEASE_LOST) throw error;
        return error.refusal.message.endsWith("it has run out") ? "run out" : "ended"; // The protocol fixes these words.
      },
    );
  return Promise.all(jobs.map(extend));
}
