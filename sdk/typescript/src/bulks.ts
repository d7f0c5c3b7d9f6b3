import type { MessageInitShape } from "@bufbuild/protobuf";
import { Backoff } from "./async.js";
import type { Client } from "./client.js";
import { encode } from "./codec.js";
import { partOf } from "./driver/driver.js";
import { SLOTS } from "./driver/limits.js";
import { compareNames, eachPart, merge } from "./driver/spans.js";
import { giveUp, invalid, KeelsonError, refuse } from "./errors.js";
import { Bulk_Action as Action, BulkInfo_Status as Status, type BulkInfo as Share, type BulkSchema } from "./gen/api/bulk_pb.js";
import { Code } from "./gen/api/errors_pb.js";
import { checkOptions } from "./options.js";
import type { RequestOptions } from "./scope.js";
import { filterOf, requireSearch, type RunFilter } from "./search.js";
import type { Signal } from "./signal.js";
import { Tx } from "./tx.js";
import { wordOf } from "./words.js";

/** A bulk action has a share in every partition, even in a namespace with one route. */
const ALL_SLOTS = { slot: 0, slotEnd: SLOTS };

/** Chooses the runs of a bulk action. It must not be empty: for all runs, set `unfinished`. */
export type BulkFilter = Omit<RunFilter, "signal">;

/** Options of a bulk action. */
export interface BulkOptions extends RequestOptions {
  /** The most runs a second. The default is 2,000. Each partition gets a share by its slots. */
  rate?: number;
  /** Is shown with the runs that are canceled, terminated or paused. */
  reason?: string;
}

/** The progress of a bulk action. */
export interface BulkInfo {
  /** As it was begun. */
  id: string;
  /** What it does to each run. */
  action: Exclude<Lowercase<keyof typeof Action>, "unspecified">;
  /** Once it has completed, each run has had its order. A canceled one may still be doing its compensations. */
  status: Exclude<Lowercase<keyof typeof Status>, "unspecified">;
  /** By the cluster's clock. */
  createdAt: Date;
  /** Counts the runs that it has been done to. */
  treated: number;
  /** Counts those that have matched but refused it, as one with too many unread signals does. */
  refused: number;
  /** Why one of them did. */
  refusal?: string;
}

/**
 * See `Client.bulks`. A bulk action does one thing to each unfinished run that a filter finds. The cluster carries it out by itself,
 * and treats no run twice. A run must still match in the log entry that treats it, and one that is started after the call has resolved
 * is left out.
 *
 * The id is your name for the action. It makes the call safe to repeat, and another action with it fails as `"already_exists"` until
 * the retention of runs has passed since its end.
 */
export class Bulks {
  readonly #client: Client;

  /** @internal */
  constructor(client: Client) {
    this.#client = client;
  }

  /** Begins to do `Runs.cancel` to each run. */
  cancel(id: string, filter: BulkFilter, options?: BulkOptions): Promise<BulkInfo> {
    return this.#start(id, Action.CANCEL, filter, options);
  }

  /** Begins to do `Runs.terminate` to each run. */
  terminate(id: string, filter: BulkFilter, options?: BulkOptions): Promise<BulkInfo> {
    return this.#start(id, Action.TERMINATE, filter, options);
  }

  /** Begins to do `Runs.pause` to each run. */
  pause(id: string, filter: BulkFilter, options?: BulkOptions): Promise<BulkInfo> {
    return this.#start(id, Action.PAUSE, filter, options);
  }

  /** Begins to do `Runs.resume` to each run. */
  resume(id: string, filter: BulkFilter, options?: BulkOptions): Promise<BulkInfo> {
    return this.#start(id, Action.RESUME, filter, options);
  }

  /**
   * Begins to delete each run that has ended, replaced ones too, and frees its id. It counts as `refused` a run that is live, that a
   * parent or a fork still needs, or that owes a compensation, unless the filter asks for those. See docs/guides/deleting.md.
   */
  delete(id: string, filter: BulkFilter, options?: BulkOptions): Promise<BulkInfo> {
    return this.#start(id, Action.DELETE, filter, options);
  }

  /** Begins to send each run a signal, whose payload may have up to 16 KiB. */
  async signal<T>(id: string, filter: BulkFilter, kind: Signal<T>, payload: T, options?: BulkOptions): Promise<BulkInfo> {
    return this.#start(id, Action.SIGNAL, filter, options, { signal: kind.name, payload: encode(kind.codec, payload) });
  }

  /** Gives an action's progress, or fails as `"not_found"`. */
  describe(id: string, { signal }: RequestOptions = {}): Promise<BulkInfo> {
    return this.#poll(id, signal);
  }

  /** Is `describe`, once the action has completed or was stopped. */
  result(id: string, { signal }: RequestOptions = {}): Promise<BulkInfo> {
    return this.#poll(id, signal, "slotsOver");
  }

  /** Ends an action early, and undoes nothing. Once it has resolved, no further run is treated. */
  async stop(id: string, { signal }: RequestOptions = {}): Promise<BulkInfo> {
    Tx.checkOutside();
    const { driver } = this.#client;
    if (!id) throw invalid("the bulk action's id is empty");
    requireSearch(driver);
    let wrote = false;
    try {
      await eachPart(driver, ALL_SLOTS, async (part) => {
        const { bulks } = partOf(await driver.ask({ ...part, kind: { case: "listBulks", value: { id } } }, signal), "listBulks");
        if (bulks.length === 0) return; // If it has yet to come here, the first partition's order to stop follows it.
        await driver.applyOne({ case: "stopBulk", value: { id } }, { slot: part.slot }, signal);
        wrote = true;
      });
      return await this.result(id, { signal });
    } catch (error) {
      throw perhapsApplied(error, wrote);
    }
  }

  /** Yields all actions in the order of their ids. */
  async *list({ signal }: RequestOptions = {}): AsyncGenerator<BulkInfo, void> {
    for await (const shares of this.#shares("", signal)) yield infoOf(shares);
  }

  async #start(id: string, action: Action, filter: BulkFilter, options: BulkOptions = {}, message = {}): Promise<BulkInfo> {
    checkOptions(options, "rate", "reason");
    const { rate = 0, reason, signal } = options;
    if (rate >>> 0 !== rate) throw invalid(`the rate is ${rate}, and must be a whole number from 0 to below 2^32`);
    for (const [name, value] of Object.entries(filter) as [string, unknown][]) {
      if (name === "signal") throw invalid('a bulk action\'s filter has no condition "signal": the name of a signal goes in awaitedSignal');
      // A search passes over an empty condition, which here would widen the action.
      const isEmpty = (value ?? "") === "" || (name === "tags" && Object.keys(value!).length === 0);
      if (isEmpty) throw invalid(`the condition "${name}" is empty: give it a value, or leave it out`);
    }
    const bulk = { id, action, filter: filterOf(filter), rate, reason, ...message }; // The caller's filter may change at any await.
    await this.#client.write(() => ({ case: "bulk", value: bulk }), { signal });
    try {
      if (action === Action.DELETE) await this.#spread(bulk, signal);
      return await this.#poll(id, signal, "slotsBegun");
    } catch (error) {
      throw perhapsApplied(error, true);
    }
  }

  /** Tells each partition of a deletion. On full disks, the order that they pass on may wait behind data. */
  async #spread(bulk: MessageInitShape<typeof BulkSchema> & { id: string }, signal?: AbortSignal): Promise<void> {
    const { driver } = this.#client;
    const { value: shares } = await this.#shares(bulk.id, signal).next();
    if (!shares || shares[0]!.status === Status.STOPPED || sum(shares, "slotsBegun") === SLOTS) return;
    const value = { ...bulk, begunAtMs: shares[0]!.createdAtMs, begunDigest: shares[0]!.digest };
    await eachPart(driver, ALL_SLOTS, async ({ slot }) => slot > 0 && driver.applyOne({ case: "bulk", value }, { slot }, signal));
  }

  async #poll(id: string, signal?: AbortSignal, everywhere?: "slotsBegun" | "slotsOver"): Promise<BulkInfo> {
    if (!id) throw invalid("the bulk action's id is empty");
    for (const pause = new Backoff(); ; await pause.wait(signal)) {
      const { value: shares } = await this.#shares(id, signal).next();
      if (!shares) throw refuse(Code.NOT_FOUND, `there is no bulk action "${id}": it has not begun, or its retention is over`);
      if (!everywhere || sum(shares, everywhere) === SLOTS) return infoOf(shares);
    }
  }

  /** Yields the partitions' shares of each action, in the order of their slots. It is gone once the first, which has the request, is. */
  async *#shares(id: string, signal?: AbortSignal): AsyncGenerator<Share[], void> {
    const { driver } = this.#client;
    requireSearch(driver);
    const all = merge<Share, string>(driver, ALL_SLOTS, {
      compare: (a, b) => compareNames(a.bulk!.id, b.bulk!.id),
      fetch: async (part, after, limit) => {
        const page = partOf(await driver.ask({ ...part, kind: { case: "listBulks", value: { id, after, limit } } }, signal), "listBulks");
        return { items: page.bulks, next: page.more && page.after };
      },
    });
    let shares: Share[] = [];
    for await (const share of all) {
      if (share.bulk!.action) {
        if (shares.length > 0) yield shares;
        shares = [share];
      } else if (share.bulk!.id === shares[0]?.bulk!.id && share.createdAtMs === shares[0].createdAtMs) shares.push(share);
    }
    if (shares.length > 0) yield shares;
  }
}

function sum(shares: Share[], field: "treated" | "refused" | "slotsBegun" | "slotsOver"): number {
  return shares.reduce((total, share) => total + Number(share[field]), 0);
}

function infoOf(shares: Share[]): BulkInfo {
  const { bulk, createdAtMs } = shares[0]!;
  const ending = shares.some(({ status }) => status === Status.STOPPED) ? "stopped" : "completed";
  return {
    id: bulk!.id,
    action: wordOf(Action, bulk!.action) as BulkInfo["action"],
    status: sum(shares, "slotsOver") < SLOTS ? "running" : ending,
    createdAt: new Date(Number(createdAtMs)),
    treated: sum(shares, "treated"),
    refused: sum(shares, "refused"),
    refusal: shares.find(({ refusal }) => refusal)?.refusal,
  };
}

/** Corrects the error of one of several requests, unless none has written and it is a refusal that all of them would get. */
function perhapsApplied(error: unknown, wrote: boolean): unknown {
  const isFinal = error instanceof KeelsonError && [Code.INVALID, Code.DENIED, Code.NOT_FOUND].includes(error.refusal.code);
  if (!isFinal) return giveUp(error, true);
  return wrote ? new KeelsonError({ ...error.refusal, outcomeUnknown: true }) : error;
}
