import { create } from "@bufbuild/protobuf";
import { leaseClock, onAbort, OVER, within } from "../async.js";
import { codeOf, giveUp, interrupted, KeelsonError } from "../errors.js";
import type { Layout } from "../gen/api/cluster_pb.js";
import { Consistency, type Effect, type Result } from "../gen/api/command_pb.js";
import { Code, ErrorSchema } from "../gen/api/errors_pb.js";
import type { Job, QueueInfo } from "../gen/api/queues_pb.js";
import { partOf, type Driver } from "./driver.js";
import { MAX_WAIT_MS } from "./limits.js";
import { cut, isMoved, spanOf, type Span } from "./spans.js";

/** Bounds how long an abandoned pop, which can take no job, goes on taking up room at the leader. */
const PARKED_POP_MS = 5000;
/** How long a pop over many partitions spends on one that does not answer. For one that has been slow, it grows up to the second. */
const PART_PATIENCE_MS = 2000;
const MAX_PART_PATIENCE_MS = 16_000;
/** How long a finder is kept for new callers after the last one has left, and how many are. */
const IDLE_FINDER_MS = 60_000;
const MAX_IDLE_FINDERS = 64;
/** Bounds the attempts that a pop without a wait uses up, if its lease is shorter than a round trip. */
const MAX_LATE_POPS = 2;

export interface PopRequest {
  queue: string;
  limit: number;
  leaseMs: bigint;
  route?: string;
}

/** Leases that began no earlier than `since`, on the monotonic clock. */
export interface Popped {
  jobs: Job[];
  since: number;
}

/** Those of one pop, which are trusted for `trustedMs` from `since`. */
interface Leases extends Popped {
  leaseMs: bigint;
  trustedMs: number;
}

function isDoubtful({ jobs, since, trustedMs }: Leases): boolean {
  return jobs.length > 0 && leaseClock() - since >= trustedMs;
}

export async function countJobs(driver: Driver, queue: string, part: Span, waitMs: number, signal?: AbortSignal): Promise<QueueInfo> {
  const consistency = waitMs ? Consistency.HINT : Consistency.LINEARIZABLE;
  return partOf(await driver.ask({ ...part, waitMs, consistency, kind: { case: "describeQueue", value: { queue } } }, signal), "queue");
}

/** Takes jobs from whichever partitions have them. */
export class Popper {
  readonly #driver: Driver;
  readonly #finders = new Map<string, { finder: JobFinder; callers: number }>();
  /** The queues whose finders have no callers, the longest idle first, each with the timer that ends it. */
  readonly #idle = new Map<string, NodeJS.Timeout>();

  constructor(driver: Driver) {
    this.#driver = driver;
  }

  /** Waits for at least one job. Partitions with ready jobs take turns, and one that is down does not hold up the others. */
  async pop(request: PopRequest, signal?: AbortSignal): Promise<Popped> {
    const all = spanOf(this.#driver.namespace);
    for (;;) {
      // Where only one leader can have jobs, the pop waits there, and shares an entry with the push.
      const onePlace = request.route || this.#driver.owner(all.slot).slotEnd >= all.slotEnd;
      const popped = await (onePlace ? this.#popLive(request, all.slot, PARKED_POP_MS, signal) : this.#popAnywhere(request, signal));
      if (popped?.jobs.length) return popped;
    }
  }

  /** Does not wait, and gives no jobs only if the route had none. */
  async popNow(request: PopRequest, signal?: AbortSignal): Promise<Job[]> {
    for (let late = 0; late < MAX_LATE_POPS;) {
      const { jobs, repeated, taken } = await this.#popLive(request, 0, 0, signal);
      // A repeated pop may be empty only because a node has abandoned it.
      if (jobs.length > 0 || (!repeated && taken === 0)) return jobs;
      if (!repeated) late++;
    }
    const message = `the queue "${request.queue}" had jobs, but their leases ran out on their way here: ask for a longer lease`;
    throw new KeelsonError(create(ErrorSchema, { code: Code.LEASE_LOST, message, outcomeUnknown: true })); // The jobs have lost attempts.
  }

  /**
   * Leaves in a transaction's results only the jobs whose leases are known to be live, and counts the others as lost. The transaction
   * has committed, so a failure here costs only the jobs.
   */
  async keepLive(effects: Effect[], results: Result[], since: number, signal?: AbortSignal): Promise<void> {
    const pops = results.flatMap(({ kind }, i) => {
      const effect = effects[i]!.kind;
      if (kind.case !== "pop" || effect.case !== "pop") return [];
      const { leaseMs } = effect.value;
      return [{ result: kind.value, jobs: [...kind.value.jobs], leaseMs, since, trustedMs: Number(leaseMs) / 2 }];
    });
    // Each extension takes time, in which the leases of the other pops age.
    for (let pop; (pop = pops.find(isDoubtful));) {
      const leases = pop;
      await this.#extendAll(leases, signal).catch(() => this.#driver.giveBack(leases.jobs.splice(0)));
      pop.result.lost += pop.result.jobs.length - pop.jobs.length;
      pop.result.jobs = [...pop.jobs];
    }
  }

  async #popAnywhere(request: PopRequest, signal?: AbortSignal): Promise<Popped | undefined> {
    const { queue } = request;
    const kept = this.#finders.get(queue) ?? { finder: new JobFinder(this.#driver, queue), callers: 0 };
    this.#finders.set(queue, kept);
    clearTimeout(this.#idle.get(queue));
    this.#idle.delete(queue);
    kept.callers++;
    try {
      return await this.#popFound(kept.finder, request, signal);
    } finally {
      if (--kept.callers === 0) this.#idle.set(queue, setTimeout(() => this.#endFinder(queue), IDLE_FINDER_MS).unref());
      if (this.#idle.size > MAX_IDLE_FINDERS) this.#endFinder(this.#idle.keys().next().value!);
    }
  }

  async #popFound(finder: JobFinder, request: PopRequest, signal?: AbortSignal): Promise<Popped | undefined> {
    const part = await finder.claim(request.limit, signal);
    // With a fixed limit, a slow partition's jobs would be taken and given back for ever, however long their callers were willing to wait.
    const patienceMs = Math.min(Math.max(2 * part.tookMs, PART_PATIENCE_MS), MAX_PART_PATIENCE_MS);
    const asked = performance.now();
    let popped: Popped | undefined;
    const pop = (limit: AbortSignal) =>
      this.#popLive(request, part.span.slot, 0, limit).catch((error: unknown) => {
        if (!limit.aborted || signal?.aborted) throw error;
        return undefined;
      });
    try {
      // To give up on an answer that is arriving would not take it off its link. But a partition that is down sends none.
      const progress = { bell: this.#driver.connection.slowAnswer, counts: this.#driver.staysAvailable(part.span.slot) };
      popped = await within(patienceMs, signal, pop, progress);
    } finally {
      if (!signal?.aborted) part.tookMs = performance.now() - asked;
      finder.popped(part, !!popped?.jobs.length, !!signal?.aborted);
    }
    return popped;
  }

  /**
   * Gives only jobs whose leases are known to be live. There are two reasons to doubt one, and in both cases it is extended, or
   * else left out. Its answer may have been so long on its way that another consumer has the job by now. Or the pop was sent more
   * than once, and a node that lost its connection to us has given the job back.
   */
  async #popLive(
    request: PopRequest,
    slot: number,
    waitMs: number,
    signal?: AbortSignal,
  ): Promise<Popped & { repeated: boolean; taken: number }> {
    const since = leaseClock();
    const { reply, repeated } = await this.#driver.pop(
      { slot, waitMs, effects: [{ kind: { case: "pop", value: { ...request } } }] },
      signal,
    );
    const result = reply.results[0]!.kind;
    const { leaseMs } = request;
    const leases = { jobs: result.case === "pop" ? result.value.jobs : [], leaseMs, since, trustedMs: repeated ? 0 : Number(leaseMs) / 2 };
    const taken = leases.jobs.length;
    try {
      while (isDoubtful(leases)) await this.#extendAll(leases, signal);
      signal?.throwIfAborted();
    } catch (error) {
      await this.#driver.giveBack(leases.jobs);
      throw signal?.aborted ? interrupted(signal.reason, true) : giveUp(error, true);
    }
    return { jobs: leases.jobs, since: leases.since, repeated, taken };
  }

  /** Leaves out the jobs whose leases are lost. No code has seen those, so they get their attempts back. */
  async #extendAll(leases: Leases, signal?: AbortSignal): Promise<void> {
    leases.since = leaseClock();
    leases.trustedMs = Number(leases.leaseMs);
    const kept = await Promise.all(leases.jobs.map((job) => this.#extend(job, leases.leaseMs, signal)));
    const lost = leases.jobs.filter((_, i) => !kept[i]);
    leases.jobs = leases.jobs.filter((_, i) => kept[i]);
    if (lost.length > 0) await this.#driver.giveBack(lost);
  }

  async #extend({ lease }: Job, leaseMs: bigint, signal?: AbortSignal): Promise<boolean> {
    try {
      await this.#driver.applyOne({ case: "extend", value: { lease, leaseMs } }, {}, signal);
      return true;
    } catch (error) {
      if (codeOf(error) === Code.LEASE_LOST || codeOf(error) === Code.TOO_OLD) return false;
      throw error;
    }
  }

  #endFinder(queue: string): void {
    clearTimeout(this.#idle.get(queue));
    this.#idle.delete(queue);
    this.#finders.get(queue)?.finder.life.abort(OVER);
    this.#finders.delete(queue);
  }
}

/** A part of a queue is being counted, has jobs that no caller has claimed yet, or is being popped from. Then it is counted again. */
interface Part {
  span: Span;
  counting: boolean;
  unclaimed: number;
  popping: number;
  /** How long the last pop from it lasted, unless its caller cut that short. */
  tookMs: number;
}

interface Caller {
  jobs: number;
  resolve(part: Part): void;
  reject(error: unknown): void;
}

/**
 * Knows where one queue has ready jobs. Parking a pop at every partition would lease a job from each when one was wanted, and
 * use up their attempts. So what is parked is a count, which takes nothing and is shared by all callers.
 */
class JobFinder {
  /** Ends its counts, once it has no callers. */
  readonly life = new AbortController();
  readonly #callers = new Set<Caller>();
  #layout?: Layout;
  /** In the order of their turns. */
  #parts: Part[] = [];
  /**
   * Is set from when a caller gives up in the middle of a pop until another gets a job. The oldest caller is likely to be the next
   * to give up, so a job could otherwise be given back by one after the other for ever.
   */
  #favorNewest = false;

  constructor(
    private readonly driver: Driver,
    private readonly queue: string,
  ) {}

  /** Waits for a part that seems to have jobs. The caller must then say what it has `popped`. */
  claim(jobs: number, signal?: AbortSignal): Promise<Part> {
    return new Promise((resolve, reject) => {
      const caller: Caller = { jobs, resolve: (part) => (forget(), resolve(part)), reject: (error) => (forget(), reject(error)) };
      this.#callers.add(caller);
      const forget = onAbort(signal, () => (this.#callers.delete(caller), reject(interrupted(signal?.reason, false))));
      this.#serve();
    });
  }

  popped(part: Part, any: boolean, gaveUp: boolean): void {
    this.#favorNewest = !any && (this.#favorNewest || gaveUp);
    part.popping--;
    if (!any) part.unclaimed = 0;
    this.#serve();
  }

  #serve(): void {
    if (this.#callers.size === 0) return;
    if (this.#layout !== this.driver.connection.layout) {
      this.#layout = this.driver.connection.layout;
      const spans = cut(this.driver, spanOf(this.driver.namespace));
      this.#parts = spans.map((span) => ({ span, counting: false, unclaimed: 0, popping: 0, tookMs: 0 }));
    }
    for (const caller of this.#favorNewest ? [...this.#callers].reverse() : this.#callers) {
      const at = this.#parts.findIndex((part) => part.unclaimed > 0);
      if (at < 0) break;
      const part = this.#parts.splice(at, 1)[0]!;
      this.#parts.push(part);
      part.unclaimed = Math.max(part.unclaimed - caller.jobs, 0);
      part.popping++;
      this.#callers.delete(caller);
      caller.resolve(part);
    }
    for (const part of this.#parts) if (!part.counting && part.unclaimed + part.popping === 0) void this.#count(part);
  }

  async #count(part: Part): Promise<void> {
    part.counting = true;
    try {
      part.unclaimed = Number((await countJobs(this.driver, this.queue, part.span, MAX_WAIT_MS, this.life.signal)).ready);
    } catch (error) {
      if (!isMoved(error)) {
        this.#callers.forEach((caller) => caller.reject(error));
        this.#callers.clear();
      }
    }
    part.counting = false;
    this.#serve();
  }
}
