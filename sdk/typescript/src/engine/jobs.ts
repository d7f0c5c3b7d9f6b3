import { ignore, leaseClock } from "../async.js";
import type { Driver } from "../driver/driver.js";
import { codeOf, type KeelsonError } from "../errors.js";
import { Failure } from "../failure.js";
import { Code } from "../gen/api/errors_pb.js";
import { Failure_Kind, StepKind } from "../gen/api/runs_pb.js";
import type { Activation, Event } from "../gen/api/workers_pb.js";
import { JobLease } from "../job-lease.js";
import type { Track } from "./history.js";

/** By how much the leases are extended, and for how long that needs no other extension. */
const [EXTENSION_MS, TRUST_MS] = [30_000, 10_000];
const WITHOUT_PAYLOAD = ["extend", "add", "delete"];
const WITHOUT_EFFECTS = [StepKind.WAIT, StepKind.VALUE, StepKind.JOIN, StepKind.WIN];

const mayEndLeases = ({ kind }: { kind: StepKind }): boolean => !WITHOUT_EFFECTS.includes(kind);

type Job = Event["effects"][number]["jobs"][number];

/**
 * The jobs of a branch's last step that popped, but for those that a later step has acked or released.
 *
 * A replay must give the recorded jobs, whose leases may have ended. So their leases are extended before a call and while it runs,
 * and a call fails if one has run out. The first also fails if one has ended in any other way, since nobody else can have had it.
 */
export class PoppedJobs {
  #jobs: readonly Job[];
  /** A step may have given a lease to someone else, who may rightly have ended it. */
  #passedOn: boolean;
  /** A call has ended, whose code may have acked or released a job. */
  #called: boolean;
  /** A job whose lease is known to have ended without an ack or a release. */
  #ranOut?: Job;
  /** Those of the jobs that the arms of a parallel step have popped. */
  #joined: readonly Job[] = [];
  /** Those that an arm has made a call for, and may have left on purpose. They are only extended. */
  #left: readonly Job[];
  /** No pop makes a branch forget these three, since they may concern the jobs of the branch that has forked it. */
  #hasPopped = false;
  #everPassedOn = false;
  #mayHaveAcked = false;
  /** The code after a race does not act on a loser's jobs. */
  #lostRace = false;
  /** When the last extension before a call was sent. */
  #extendedMs = -Infinity;
  /**
   * Any arm of a parallel step may rightly ack a job that was popped before it. So a loss counts only if it came before the first
   * step that could do that. `inUse` says that such a step has begun under live leases.
   */
  #shared?: { inUse: boolean; check?: Promise<void> };

  constructor(parent?: PoppedJobs) {
    this.#jobs = parent ? parent.#jobs : [];
    this.#passedOn = !!parent && parent.#passedOn;
    this.#called = !!parent && parent.#called;
    this.#left = parent ? parent.#left : [];
    this.#ranOut = parent && parent.#ranOut;
    this.#shared = parent && parent.#shared;
  }

  /** Is for the arms of a parallel step, before they begin. `tracks` gives their part of the history. */
  shareAmong(arms: readonly { popped: PoppedJobs }[], tracks: () => Track[]): void {
    if (!this.areNeeded || this.#shared) return;
    const hasActed = (event: Event): boolean => mayEndLeases(event) && event.failure?.kind !== Failure_Kind.REFUSED;
    const shared = { inUse: tracks().some(({ events, open }) => events.some(hasActed) || (open && mayEndLeases(open))) };
    for (const { popped } of arms) popped.#shared = shared;
  }

  /** Gives what a live step must wait for, if anything. A call's own extension meets the same error. */
  checkShared(step: { kind: StepKind }, driver: Driver): Promise<void> | undefined {
    const shared = this.#shared;
    if (!shared || shared.inUse || !mayEndLeases(step)) return undefined;
    return (shared.check ??= extendAll(driver, this.#jobs)
      .catch(() => ["live"])
      .then((states) => void (shared.inUse = states.every((state) => state === "live"))));
  }

  /** Whether a call may begin only while the leases are live. */
  get areNeeded(): boolean {
    return this.#jobs.length > 0 && !this.#passedOn && !this.#called;
  }

  get areHeld(): boolean {
    return this.#jobs.length > 0;
  }

  get mayStopCall(): boolean {
    return this.mustExtend || !!this.#ranOut;
  }

  get mustExtend(): boolean {
    return this.#jobs.length > 0 && leaseClock() - this.#extendedMs > TRUST_MS;
  }

  /** Takes account of a step's event. After a refused ack or extension, the code knows of the loss. */
  note({ kind, failure, effects }: Event): void {
    this.#called ||= kind === StepKind.CALL;
    this.#mayHaveAcked ||= kind === StepKind.CALL;
    if (failure?.kind === Failure_Kind.REFUSED && new Failure(failure).code === "lease_lost") this.#passedOn = this.#everPassedOn = true;
    this.#lostRace ||= kind === StepKind.WIN && !!failure;
    let popped: Job[] | undefined;
    for (const { kind, name, jobs } of effects) {
      if (kind === "pop") (popped ??= []).push(...jobs);
      else if (kind === "ack" || kind === "release")
        [this.#jobs, this.#mayHaveAcked] = [this.#jobs.filter(({ lease }) => lease !== name), true];
      else if (!WITHOUT_PAYLOAD.includes(kind)) this.#passedOn = this.#everPassedOn = true;
    }
    if (popped) this.#begin(popped);
  }

  /**
   * Takes account of the arms of a parallel step, which have ended. Their jobs are kept beside the branch's own. They take the
   * place of an earlier join's, if a call may have been made for those.
   */
  join(arms: readonly PoppedJobs[]): void {
    for (const arm of arms) {
      this.#hasPopped ||= arm.#hasPopped;
      this.#everPassedOn ||= arm.#everPassedOn;
      this.#mayHaveAcked ||= arm.#mayHaveAcked;
      if (arm.#hasPopped) {
        this.#called ||= arm.#mayHaveAcked;
        this.#passedOn ||= arm.#everPassedOn;
      } else {
        this.#called ||= arm.#called;
        this.#passedOn ||= arm.#passedOn || (!arm.#ranOut && this.#jobs.some((job) => !arm.#jobs.includes(job)));
        this.#ranOut ??= arm.#ranOut;
      }
    }
    const poppers = arms.filter((arm) => arm.#hasPopped && !arm.#lostRace);
    if (poppers.length === 0) return;
    const ownOf = (arm: PoppedJobs): Job[] =>
      [...arm.#jobs, ...(arm.#ranOut ? [arm.#ranOut] : [])].filter((job) => job !== this.#ranOut && !this.#jobs.includes(job));
    const [givers, theirs] = [poppers.filter((arm) => ownOf(arm).length > 0), poppers.flatMap(ownOf)];
    const left = givers.flatMap((arm) => (arm.#called ? arm.#jobs : arm.#left)).filter((job) => theirs.includes(job));
    const dropped = this.#called || this.#passedOn ? this.#joined : [];
    const own = this.#jobs.filter((job) => !dropped.includes(job));
    const joined = [...theirs, ...own.filter((job) => this.#joined.includes(job))];
    left.push(...own.filter((job) => this.#joined.includes(job) || this.#left.includes(job)));
    const ranOut = this.#ranOut && !dropped.includes(this.#ranOut) ? this.#ranOut : undefined;
    // After a call its own may have been left, and the later calls be only for the arms' jobs.
    const [passedOn, called] = own.length > 0 || ranOut ? [this.#passedOn || this.#called, this.#called || !!this.#shared] : [false, false];
    this.#begin([...theirs, ...own]);
    [this.#joined, this.#left, this.#ranOut, this.#called] = [joined, left, ranOut, called];
    this.#passedOn = passedOn || givers.some((arm) => arm.#passedOn);
  }

  #begin(jobs: readonly Job[]): void {
    [this.#jobs, this.#hasPopped, this.#passedOn, this.#called] = [jobs, true, false, false];
    [this.#ranOut, this.#extendedMs, this.#joined] = [undefined, -Infinity, []];
  }

  /** Extends the leases if that is due, and gives a job whose lease is lost, if there is one and the run itself cannot have ended it. */
  async confirm(driver: Driver): Promise<Job | undefined> {
    let ended: Job | undefined;
    if (this.mustExtend) {
      const jobs = this.#jobs;
      this.#extendedMs = leaseClock();
      const states = await extendAll(driver, jobs);
      this.#jobs = jobs.filter((_, i) => states[i] === "live");
      const first = (state: LeaseState): Job | undefined => jobs.find((job, i) => states[i] === state && !this.#left.includes(job));
      this.#ranOut ??= first("run out");
      if (!this.#called && !this.#shared?.inUse) ended = first("ended");
    }
    return this.#passedOn ? undefined : (this.#ranOut ?? ended);
  }

  /** Extends the leases while `isWanted` holds, also if the event loop is blocked, until the function that it gives is called. */
  keep(driver: Driver, isWanted: () => boolean): () => void {
    const jobs = this.#jobs;
    if (jobs.length === 0) return ignore;
    const leases = jobs.map(({ lease }) => new JobLease(driver, lease, EXTENSION_MS, this.#extendedMs));
    const timer = setInterval(() => (isWanted() ? extendAll(driver, jobs).catch(ignore) : stop()), TRUST_MS);
    const stop = (): void => (clearInterval(timer), leases.forEach(({ renewer }) => renewer.stop()));
    return stop;
  }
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
