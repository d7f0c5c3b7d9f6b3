import type { Client } from "./client.js";
import { decode, encode, json, millis, numeric, type Codec, type Stored, type UnlessText } from "./codec.js";
import { consumeJobs, type ConsumeOptions } from "./consume.js";
import { Backoff, leaseClock } from "./async.js";
import { partOf } from "./driver/driver.js";
import { DEFAULT_JOB_LEASE_MS, MAX_PAGE, storable } from "./driver/limits.js";
import { countJobs } from "./driver/pop.js";
import { prepareRenewer } from "./driver/renewer.js";
import { eachPart, merge, spanOf, type Span } from "./driver/spans.js";
import { giveUp, invalid, KeelsonError, messageOf } from "./errors.js";
import type { Job as JobMessage, QueueInfo as QueueCounts, RedriveCursor } from "./gen/api/queues_pb.js";
import { JobLease } from "./job-lease.js";
import { rawJobOf, type Job } from "./job.js";
import { checkOptions } from "./options.js";
import { isSealed } from "./payload.js";
import { write, type Answer, type Pending, type RequestOptions, type Scope, type WriteOptions } from "./scope.js";
import { Tx } from "./tx.js";

/** Where and when a job is ready. The default is anywhere, at once. */
export interface PushOptions extends WriteOptions {
  /**
   * Where the job lives, and so which names can share a Tx with its ack. The default is the route of `runId` or `orderKey`, or
   * else that of the Tx, or else any.
   */
  route?: string;
  /** Makes it ready only after so long. */
  delayMs?: number;
  /** From 0 to 255. Higher goes first, strictly so within a partition. */
  priority?: number;
  /** Jobs with one order key are handed out one at a time, in the order pushed. If one becomes a run, the next waits for its end. */
  orderKey?: string;
  /** Ready jobs of one priority take turns by this key, so that one tenant cannot starve the rest. Limits can name it. */
  fairnessKey?: string;
  /** How many leases may end without an ack before the job is a dead letter. The default is 10. */
  maxAttempts?: number;
  /** Names the run that the job becomes, if a worker starts workflows from this queue. */
  runId?: string;
}

/** About the lease, and which jobs will do. */
export interface PopOptions extends RequestOptions {
  /** How long the job is the caller's. The default is 30 seconds. */
  leaseMs?: number;
  /** Only jobs that live there. */
  route?: string;
}

/** Options of `Queue.release`. */
export interface ReleaseOptions extends WriteOptions {
  /** What went wrong. It becomes the job's `lastError`. */
  error?: unknown;
  /** When the job is ready again. By default the delay doubles with each attempt. */
  delayMs?: number;
}

/** Counts a queue's jobs. */
export interface QueueInfo {
  /** They can be popped. */
  ready: number;
  /** They are delayed, or behind another with the same order key. */
  waiting: number;
  /** Somebody is working on them. */
  leased: number;
  /** They have used up their attempts. */
  dead: number;
  /** They wait for a limit. */
  held: number;
}

/** One dead letter, or all. All must be asked for, so that a missing id cannot delete them. */
export type DeadLetters = { jobId: string; all?: never } | { all: true; jobId?: never };

/** A job, or just its lease. What is done with one fails with `"lease_lost"` once the lease has ended, and in a Tx the commit does. */
export type Leased = Pick<Job<unknown>, "lease">;

/** Declares a queue. It exists from its first push. Payloads are JSON by default. */
export function queue<T>(name: string, ...codec: UnlessText<T>): Queue<Stored<T>>;
/** Declares a queue with a codec. */
export function queue<T>(name: string, codec: Codec<T>): Queue<T>;
export function queue<T>(name: string, codec: Codec<T> = json): Queue<T> {
  return new Queue(name, codec);
}

/** A handle on a work queue whose jobs each carry a T. The jobs are spread over all partitions, and consumers see them as one queue. */
export class Queue<T> {
  /** As it was declared. */
  readonly name: string;
  /** How its payloads are stored. */
  readonly codec: Codec<T>;

  /** @internal */
  constructor(name: string, codec: Codec<T>) {
    this.name = name;
    this.codec = codec;
  }

  /** Adds a job, and answers with its id. */
  push<S extends Scope>(scope: S, payload: T, options: PushOptions = {}): Promise<Answer<S, string>> {
    const { route, priority = 0, orderKey, fairnessKey, maxAttempts = 0, runId } = options;
    const job = () => ({ queue: this.name, payload: encode(this.codec, payload), delayMs: millis("delayMs", options.delayMs) });
    const push = () =>
      Object.assign(job(), {
        route,
        priority: numeric("priority", priority),
        orderKey,
        fairnessKey,
        maxAttempts: numeric("maxAttempts", maxAttempts),
        runId,
      });
    const make = () => {
      checkOptions(options, "route", "delayMs", "priority", "orderKey", "fairnessKey", "maxAttempts", "runId");
      return { case: "push", value: push() } as const;
    };
    return write<S, string>(scope, make, options);
  }

  /**
   * Waits until a job is ready in any partition, and leases it. Most programs want `consume`. It passes over a job whose lease ran
   * out on its way here, so ask for far more than a round trip. If the payload cannot be decoded, the error has the leased
   * `Job<Uint8Array>` as its `job`, so that it can be released.
   */
  async pop(client: Client, options: PopOptions = {}): Promise<Job<T>> {
    checkOptions(options, "leaseMs", "route");
    Tx.checkOutside();
    if (client.sealer.codec) await prepareRenewer(options.signal);
    for (;;) {
      const { jobs } = await client.popper.pop({ ...this.#pop(options), limit: 1 }, options.signal);
      try {
        return await this.#open(client, jobs[0]!, options);
      } catch (error) {
        if (!(error instanceof KeelsonError && error.code === "lease_lost")) throw error;
      }
    }
  }

  /**
   * Leases a ready job of one route, without waiting. It gives undefined if there is none, and fails with `"lease_lost"` if two leases
   * run out on their way here. It decodes as `pop` does.
   */
  popFrom(client: Client, options: PopOptions & { route: string }): Promise<Job<T> | undefined>;
  /**
   * In a Tx the route is that of the other names. The job is known only after the commit, and then needs `decode`. If the commit's
   * answer was so slow that the lease is lost, the other writes stand, and taking the job throws `"lease_lost"`. In a workflow step
   * the answer is the recorded one, and the run holds the job until it is acked or released. During calls the worker extends the lease.
   * If that has run out, the next call fails with `"lease_lost"` and is not made.
   */
  popFrom(tx: Tx, options?: PopOptions): Promise<Pending<Job<Uint8Array> | undefined>>;
  popFrom(scope: Client | Tx, options: PopOptions = {}): Promise<unknown> {
    const pop = () => {
      checkOptions(options, "leaseMs", "route");
      return { case: "pop", value: this.#pop(options) } as const;
    };
    if (scope instanceof Tx) return scope.write(pop);
    if (!options.route) return Promise.reject(invalid("popFrom needs a route outside a Tx: use pop to take a job from anywhere"));
    return this.#popNow(scope, options);
  }

  async #popNow(client: Client, options: PopOptions): Promise<Job<T> | undefined> {
    checkOptions(options, "leaseMs", "route");
    Tx.checkOutside();
    if (client.sealer.codec) await prepareRenewer(options.signal);
    const [job] = await client.popper.popNow({ ...this.#pop(options), limit: 1 }, options.signal);
    return job && this.#open(client, job, options);
  }

  /** Decodes a job that has just been popped, and keeps its lease for as long as the payload codec takes. */
  async #open(client: Client, stored: JobMessage, options: PopOptions): Promise<Job<T>> {
    const [leaseMs, began] = [Number(this.#pop(options).leaseMs), leaseClock()];
    const lease = client.sealer.codec && new JobLease(client.driver, stored.lease, leaseMs, began);
    const job = rawJobOf(stored, client.sealer);
    try {
      if (isSealed(job.payload)) this.decode(job); // It throws. The codec's trouble is no fault of the job, and costs it no attempt.
      if (leaseClock() - began > leaseMs / 3) await this.extend(client, job, leaseMs, { signal: options.signal });
    } catch (error) {
      await client.driver.giveBack([stored]);
      throw error;
    } finally {
      lease?.renewer.stop();
    }
    return this.#decodeLeased(job);
  }

  #decodeLeased(job: Job<Uint8Array>): Job<T> {
    try {
      return this.decode(job);
    } catch (error) {
      // It is not enumerable, so that a log of the error shows neither the payload nor the lease.
      throw Object.defineProperty(error, "job", { value: job });
    }
  }

  /** Decodes the payload of a job that was popped in a Tx. */
  decode(job: Job<Uint8Array>): Job<T> {
    return { ...job, payload: decode(this.codec, job.payload, "the job", job.id) };
  }

  /** Ends a job for good. */
  ack<S extends Client | Tx>(scope: S, job: Leased, options?: WriteOptions): Promise<Answer<S, void>> {
    return write<S, void>(scope, () => ({ case: "ack", value: { lease: job.lease } }), options);
  }

  /** Makes a job's lease last at least so long from now. */
  extend<S extends Client | Tx>(scope: S, job: Leased, leaseMs: number, options?: WriteOptions): Promise<Answer<S, void>> {
    return write<S, void>(scope, () => ({ case: "extend", value: { lease: job.lease, leaseMs: millis("leaseMs", leaseMs) } }), options);
  }

  /** Gives a job back. */
  release<S extends Client | Tx>(scope: S, job: Leased, options: ReleaseOptions = {}): Promise<Answer<S, void>> {
    const release = () => ({
      lease: job.lease,
      delayMs: options.delayMs === undefined ? undefined : millis("delayMs", options.delayMs),
      error: options.error === undefined ? "" : storable(messageOf(options.error)),
    });
    const make = () => {
      checkOptions(options, "error", "delayMs");
      return { case: "release", value: release() } as const;
    };
    return write<S, void>(scope, make, options);
  }

  /**
   * Calls `handle` for the queue's jobs until the signal aborts or the client is closed, then waits for the calls under way and
   * resolves. It leases only as many jobs as it can start at once, and extends each lease while `handle` runs. A job is acked if
   * `handle` returns, and released if it throws.
   *
   * The signal that `handle` is given aborts `stopTimeoutMs` after the consumer's, or when the lease is lost. A job that is cut short by
   * a stop is given back, and loses no attempt. `handle` may ack the job itself, in a
   * Tx with the writes that the job stands for: they then apply exactly once.
   */
  async consume(
    client: Client,
    handle: (job: Job<T>, context: { signal: AbortSignal }) => unknown,
    options: ConsumeOptions = {},
  ): Promise<void> {
    checkOptions(options, "leaseMs", "route", "concurrency", "logger", "stopTimeoutMs");
    if (typeof handle !== "function") throw invalid(`the handler of the queue "${this.name}" is not a function`);
    return client.serve(options.signal, async (stop) =>
      consumeJobs({ ...options, ...this.#pop(options), client, source: this, handle }, stop),
    );
  }

  /** Adds up the counts of all partitions. */
  async describe(client: Client, { signal }: RequestOptions = {}): Promise<QueueInfo> {
    const parts = await eachPart(client.driver, spanOf(client.namespace), (part) => this.#count(client, part, signal));
    const sum = (count: keyof QueueInfo) => parts.reduce((total, part) => total + Number(part[count]), 0);
    return {
      ready: sum("ready"),
      waiting: sum("waiting"),
      leased: sum("leased"),
      dead: sum("dead"),
      held: sum("held"),
    };
  }

  /** Yields the jobs that have used up their attempts. Their payloads may be why, and so are left for `decode`. */
  async *dead(client: Client, { signal }: RequestOptions = {}): AsyncGenerator<Job<Uint8Array>, void> {
    const all = merge<JobMessage, string>(client.driver, spanOf(client.namespace), {
      compare: (a, b) => parseInt(a.id) - parseInt(b.id),
      fetch: async (part, after, limit) => {
        const kind = { case: "listDead", value: { queue: this.name, after, limit } } as const;
        const page = partOf(await client.driver.ask({ ...part, kind }, signal), "listDead");
        return { items: page.jobs, next: page.more && page.after };
      },
    });
    for await (const job of all) yield rawJobOf(job, client.sealer);
  }

  /** Makes one dead letter ready again, with fresh attempts, or all of them. It answers with how many. */
  redrive(client: Client, options: RequestOptions & DeadLetters): Promise<number> {
    return this.#redrive(client, options, false);
  }

  /** Deletes one dead letter for good, or all of them. It answers with how many. */
  discard(client: Client, options: RequestOptions & DeadLetters): Promise<number> {
    return this.#redrive(client, options, true);
  }

  async #redrive(client: Client, options: RequestOptions & DeadLetters, discard: boolean): Promise<number> {
    if (!options?.jobId === !options?.all) throw invalid("name one dead letter with { jobId }, or say { all: true }");
    checkOptions<{ jobId?: string; all?: true }, "jobId" | "all">(options, "jobId", "all");
    const { jobId, signal } = options;
    const { driver } = client;
    // The partitions are taken side by side. So when one fails, the others' commands may be under way, and no more must follow.
    let [total, underWay, failed] = [0, 0, false];
    const revive = async (slot: number, page: { limit?: number; slotEnd?: number; next?: RedriveCursor }) => {
      Tx.checkOutside();
      if (failed) return undefined;
      underWay++;
      const result = await driver
        .applyOne({ case: "redrive", value: { queue: this.name, jobId, discard, ...page } }, { slot }, signal)
        .catch((error: unknown) => {
          if (error instanceof KeelsonError && !error.outcomeUnknown) underWay--;
          throw error;
        });
      underWay--;
      const done = result.case === "redrive" ? result.value : undefined;
      total += done?.jobs ?? 0;
      return done;
    };
    if (jobId) return revive(0, {}).then(() => total);
    // The cursor sets an end, even if the jobs die again as fast as they are revived. It means the same in both halves of a split.
    const reviveAll = async ({ slot, slotEnd }: Span, next?: RedriveCursor): Promise<void> => {
      do {
        const done = await revive(slot, { limit: MAX_PAGE, slotEnd, next });
        if (done?.slotEnd) {
          await reviveAll({ slot: done.slotEnd, slotEnd }, next);
          slotEnd = done.slotEnd;
        }
        next = done?.next;
      } while (next);
    };
    await eachPart(driver, spanOf(client.namespace), async (part) => {
      if ((await this.#count(client, part, signal)).dead > 0) await reviveAll(part);
    }).catch((error: unknown) => {
      failed = true;
      const saysSo = error instanceof KeelsonError && error.outcomeUnknown;
      throw total + underWay > 0 && !saysSo ? giveUp(error, true) : error;
    });
    return total;
  }

  #pop({ leaseMs, route }: PopOptions) {
    return { queue: this.name, leaseMs: millis("leaseMs", leaseMs) || BigInt(DEFAULT_JOB_LEASE_MS), route };
  }

  async #count(client: Client, part: Span, signal?: AbortSignal): Promise<QueueCounts> {
    for (const pause = new Backoff(); ; await pause.wait(signal)) {
      const counts = await countJobs(client.driver, this.name, part, 0, signal);
      if (!counts.overcounted) return counts;
    }
  }
}
