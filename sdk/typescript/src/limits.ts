import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Client } from "./client.js";
import { numeric } from "./codec.js";
import { partOf } from "./driver/driver.js";
import { MAX_WAIT_MS, SLOTS } from "./driver/limits.js";
import { compareNames, merge, spanOf } from "./driver/spans.js";
import { giveUp, invalid } from "./errors.js";
import {
  Usage_Cause,
  type Limit as LimitMessage,
  type LimitSchema,
  type LimitScope,
  type Usage as UsageMessage,
} from "./gen/api/fairness_pb.js";
import { checkOptions } from "./options.js";
import type { RequestOptions } from "./scope.js";
import { Tx } from "./tx.js";
import { wordOf } from "./words.js";

/** A change of limits passes through all partitions in the order of their slots, so the last one knows what is in force everywhere. */
const LAST_SLOT = { slot: SLOTS - 1, slotEnd: SLOTS };

/**
 * Bounds the work of a queue or a workflow across the whole cluster. Work that it holds back waits, and takes turns by its fairness
 * key. A job or run must pass both the limit of its key and the one for all keys together.
 */
export interface Limit {
  /** The name of the queue that it is for. */
  queue?: string;
  /** Or else that of the workflow. */
  workflow?: string;
  /** Makes it the limit of one fairness key. */
  key?: string;
  /** Makes it the limit of every key that has none of its own, each counted for itself. */
  eachKey?: boolean;
  /** How many jobs may be leased, or runs may have begun and not ended, at once. */
  concurrency?: number;
  /** How many may be leased, or may begin, in a second. */
  rate?: number;
  /** How many may go at once in spite of the rate. The default is one, plus what the rate allows in 100 ms. */
  burst?: number;
}

/** Chooses a limit, and which of its bounds go. With neither, all of it does. */
export interface LimitRemoval extends Pick<Limit, "queue" | "workflow" | "key" | "eachKey"> {
  /** Removes the concurrency. */
  concurrency?: boolean;
  /** Removes the rate, and its burst. */
  rate?: boolean;
}

/** Counts the work under one limit, or for a limit on each key that of one key. */
export interface Usage {
  /** What applies. */
  limit: Limit;
  /** Work that has been let through, and has not ended. */
  active: number;
  /** Work that waits to be let through. */
  held: number;
  /** Which bound holds it back. */
  cause?: "concurrency" | "rate";
}

/** Chooses among usages. The default is all that have work. */
export interface UsageFilter extends RequestOptions, Pick<Limit, "queue" | "workflow"> {
  /** Only limits that hold work back. */
  held?: boolean;
}

/** See `Client.limits`. */
export class Limits {
  readonly #client: Client;

  /** @internal */
  constructor(client: Client) {
    this.#client = client;
  }

  /**
   * Sets the bounds that are given, which must be above 0, and leaves the others of that limit as they are. It needs a concurrency or a
   * rate. It resolves once the change holds everywhere.
   */
  async set(limit: Limit, options?: RequestOptions): Promise<void> {
    checkOptions(limit, "queue", "workflow", "key", "eachKey", "concurrency", "rate", "burst");
    const { queue, workflow, key, eachKey, concurrency, rate, burst } = limit;
    for (const [name, value] of Object.entries({ concurrency, rate, burst })) numeric(name, value ?? 0);
    for (const [name, bound] of Object.entries({ concurrency, rate })) {
      if (bound !== undefined && !(bound > 0))
        throw invalid(`the ${name} is ${bound}, and must be above 0: a limit cannot halt work, and limits.remove removes a bound`);
    }
    if (burst !== undefined && rate === undefined) throw invalid("a burst needs a rate");
    if ((concurrency ?? rate) === undefined) throw invalid("a limit needs a concurrency or a rate: to lift one, use limits.remove");
    const kept = { keepConcurrency: concurrency === undefined, keepRate: rate === undefined, keepBurst: burst === undefined };
    await this.#change({ scope: { queue, workflow, key, eachKey }, concurrency, rate, burst, ...kept }, options);
  }

  /** Removes a limit, or one of its bounds, if that is there. It resolves once the change holds everywhere. */
  async remove(removal: LimitRemoval, options?: RequestOptions): Promise<void> {
    checkOptions(removal, "queue", "workflow", "key", "eachKey", "concurrency", "rate");
    const { queue, workflow, key, eachKey, concurrency, rate } = removal;
    const [keepConcurrency, keepRate] = [Boolean(rate && !concurrency), Boolean(concurrency && !rate)];
    await this.#change({ scope: { queue, workflow, key, eachKey }, keepConcurrency, keepRate, keepBurst: keepRate }, options);
  }

  async #change(limit: MessageInitShape<typeof LimitSchema>, { signal }: RequestOptions = {}): Promise<void> {
    const { driver } = this.#client;
    Tx.checkOutside();
    const result = await driver.applyOne({ case: "setLimit", value: limit }, {}, signal);
    const minVersion = result.case === "setLimit" ? result.value.version : 0n;
    for (let version = 0n; version < minVersion;) {
      const asking = driver.ask(
        { ...LAST_SLOT, waitMs: MAX_WAIT_MS, kind: { case: "listLimits", value: { minVersion, limit: 1 } } },
        signal,
      );
      ({ version } = partOf(await asking.catch((error: unknown) => Promise.reject(giveUp(error, true))), "listLimits"));
    }
  }

  /** Yields the namespace's limits: those of queues first, then by name and key. */
  async *list({ signal }: RequestOptions = {}): AsyncGenerator<Limit, void> {
    const { driver } = this.#client;
    const all = merge<LimitMessage, LimitScope>(driver, LAST_SLOT, {
      compare: compareLimits,
      fetch: async (part, after, limit) => {
        const page = partOf(await driver.ask({ ...part, kind: { case: "listLimits", value: { after, limit } } }, signal), "listLimits");
        return { items: page.limits, next: page.more && page.limits.at(-1)?.scope };
      },
    });
    for await (const limit of all) yield limitOf(limit);
  }

  /** Yields in the order of `list`. */
  async *usage({ queue, workflow, held, signal }: UsageFilter = {}): AsyncGenerator<Usage, void> {
    const { driver } = this.#client;
    const all = merge<UsageMessage, LimitScope>(driver, spanOf(driver.namespace), {
      compare: (a, b) => compareLimits(a.limit!, b.limit!),
      fetch: async (part, after, limit) => {
        const kind = { case: "listUsage", value: { queue, workflow, held, after, limit } } as const;
        const page = partOf(await driver.ask({ ...part, kind }, signal), "listUsage");
        return { items: page.usages, next: page.more && page.after };
      },
    });
    for await (const usage of all) {
      const cause = usage.cause ? (wordOf(Usage_Cause, usage.cause) as Usage["cause"]) : undefined;
      yield { limit: limitOf(usage.limit!), active: Number(usage.active), held: Number(usage.held), cause };
    }
  }
}

/** @internal It leaves out what is not set. */
export function limitOf({ scope, concurrency, rate, burst }: LimitMessage): Limit {
  const { queue, workflow, key, eachKey } = scope!;
  return Object.fromEntries(Object.entries({ queue, workflow, key, eachKey, concurrency, rate, burst }).filter(([, value]) => value));
}

function compareLimits(a: LimitMessage, b: LimitMessage): number {
  const order = ({ queue, workflow, key, eachKey }: LimitScope) =>
    `${queue ? "q" + queue : "w" + workflow}\0${key}${eachKey ? "\x01" : ""}`;
  return compareNames(order(a.scope!), order(b.scope!));
}
