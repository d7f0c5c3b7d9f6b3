import type { Client } from "./client.js";
import { brand } from "./copies.js";
import type { EffectInit } from "./driver/driver.js";
import { invalid, KeelsonError, refuse } from "./errors.js";
import { Consistency, type Result } from "./gen/api/command_pb.js";
import { Code } from "./gen/api/errors_pb.js";
import type { EffectRecord } from "./gen/api/workers_pb.js";
import { rawJobOf } from "./job.js";
import type { Sealer } from "./payload.js";
import type { Outbox, Tx } from "./tx.js";

/** Where a read takes place: on its own and at once, or as part of a transaction or step. */
export type ReadScope = Client | Tx;

/** Where a write takes place. A step can also send it to another route, through its outbox. */
export type Scope = Client | Tx | Outbox;

/** What a write gives: its answer through a `Client`, a `Pending` one in a `Tx`, and none through an outbox. */
export type Answer<S extends Scope, T> = S extends Client ? T : S extends Tx ? Pending<T> : void;

/** What a transaction or step gives, if its function returns a T. */
export type Committed<T> = T extends Pending<infer Value> ? Value : T;

/** Options of every request. In a `Tx` they have no effect: the transaction or step has its own. */
export interface RequestOptions {
  /** Gives the request up. Without one it is retried, through any node, for as long as that is safe. */
  signal?: AbortSignal;
}

/** Options of a read. */
export interface ReadOptions extends RequestOptions {
  /**
   * Lets a follower answer. It may miss other clients' latest writes, but never anything that this client has written or seen.
   *
   * It takes the read off the leader, a gain that was not measured. It is off because the read is then not linearizable. Turn it on
   * where a slightly old answer will do. See journal/design/gateway.md.
   */
  stale?: boolean;
}

/** Options of a write. */
export interface WriteOptions extends RequestOptions {
  /**
   * Makes the write apply once even if another process, or this one after a restart, makes it again. A repeat gets the first
   * answer, for a day unless the cluster is set otherwise. Retries within one call are safe without this. A `Tx` refuses it.
   */
  idempotencyKey?: string;
  /** @internal Keeps the write from the payload codec, since the cluster must be able to read it. */
  plain?: boolean;
}

/** @internal What the answers of one attempt at a Tx share. It has no results unless that attempt commits. */
export interface Commit {
  results?: Result[];
  sealer: Sealer;
}

/** The answer to a write in a `Tx`, which is known only after the commit. Return it from the transaction's or step's function. */
export class Pending<T> {
  static {
    brand(this, "Pending");
  }

  readonly #effect: number;
  readonly #commit: Commit;

  /** @internal */
  constructor(effect: number, commit: Commit) {
    this.#effect = effect;
    this.#commit = commit;
  }

  /** The answer, once `Client.transact` has committed. A step cannot use this, since its function does not run at a replay. */
  get value(): T {
    const result = this.#commit.results?.[this.#effect];
    if (!result) throw invalid("a write in a Tx has an answer only after the commit: return it from the function");
    return answerOf(result, this.#commit.sealer) as T;
  }

  /** @internal The number would point at the wrong write in any other Tx. */
  effectIn(commit: object): number {
    if (commit !== this.#commit) throw invalid("a step can return only the answer to one of its own writes, in the same attempt");
    return this.#effect;
  }

  /** @internal A template string or a comparison would otherwise use "[object Object]" as the answer. */
  [Symbol.toPrimitive](): T {
    return this.value;
  }

  /** @internal */
  toJSON(): never {
    throw new Error("the answer to a write is not known yet, so it cannot be part of a step's result: return it by itself");
  }
}

/** @internal The scope makes the effect, and its promise is passed on as it is, so that a Tx knows of a failure that nobody awaits. */
export function write<S extends Scope, T>(scope: S, effect: () => EffectInit, options?: WriteOptions): Promise<Answer<S, T>> {
  return scope.write(effect, options) as Promise<Answer<S, T>>;
}

/** @internal */
export function answerOf({ kind }: Result, sealer: Sealer): unknown {
  switch (kind.case) {
    case "put":
      return Number(kind.value.version);
    case "add":
      return sumOf(kind.value.number);
    case "append":
      return Number(kind.value.firstOffset);
    case "push":
      return kind.value.jobId;
    case "pop":
      if (kind.value.lost > 0) {
        const message = "the transaction has committed, but the lease of the job that it popped was lost before the answer came";
        throw new KeelsonError({ ...refuse(Code.LEASE_LOST, message).refusal, outcomeUnknown: true });
      }
      return kind.value.jobs[0] && rawJobOf(kind.value.jobs[0], sealer);
    case "start":
      return { uid: kind.value.uid, created: kind.value.created };
    case "signal":
      return kind.value.accepted;
    default:
      return undefined;
  }
}

/** @internal The same answer, from a run's history. */
export function recordedAnswerOf({ kind, position, number, jobs, uid }: EffectRecord, sealer: Sealer): unknown {
  if (kind === "push") return jobs[0]?.id;
  if (kind === "pop") return jobs[0] && rawJobOf(jobs[0], sealer);
  if (kind === "start") return { uid, created: number === 1n };
  if (kind === "signal") return number === 1n;
  return kind === "add" ? sumOf(number) : kind === "put" || kind === "append" ? Number(position) : undefined;
}

function sumOf(sum: bigint): number {
  if (Number.isSafeInteger(Number(sum))) return Number(sum);
  const message = `the add has applied, but a number cannot hold its sum of ${sum}: give it a min and a max`;
  throw new KeelsonError({ ...refuse(Code.OUT_OF_BOUNDS, message).refusal, outcomeUnknown: true });
}

/** @internal */
export function consistencyOf(options?: ReadOptions): Consistency {
  return options?.stale ? Consistency.STALE : Consistency.LINEARIZABLE;
}
