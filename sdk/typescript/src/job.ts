import { createHash } from "node:crypto";
import { Undelivered_Reason, type Job as JobMessage, type Undelivered as UndeliveredMessage } from "./gen/api/queues_pb.js";
import type { Sealer } from "./payload.js";
import { wordOf } from "./words.js";

/** A payload, and the lease under which it is worked on. Unless it is acked, it is handed out again when the lease ends. */
export interface Job<T> {
  /** What its push answered. */
  id: string;
  /** Is for outside services. Every attempt has the same, and no job of any namespace shares it. */
  idempotencyKey: string;
  /** What was pushed. */
  payload: T;
  /** Proves the hold on the job. It can be passed to another process. A dead letter has none. */
  lease: string;
  /** Rises with each lease of the job, so that outside systems can refuse a former holder. */
  fencingToken: number;
  /** Counts from 1. */
  attempt: number;
  /** By the cluster's clock. */
  pushedAt: Date;
  /** What the last release said. */
  lastError: string;
  /** Only in the queue `undelivered`. */
  undelivered?: Undelivered;
}

/** Something that Keelson accepted and then could not deliver. */
export interface Undelivered {
  /** Why not. docs/guides/signals.md explains each reason. */
  reason: Exclude<Lowercase<keyof typeof Undelivered_Reason>, "unspecified">;
  /** Such as "signal", "start", "compensation" or "add". */
  kind: string;
  /** The run id, or the key, that it was for. */
  target: string;
  /** That of the run which it was for, or which had taken a start's id. It finds that run even after another has replaced it. */
  uid?: string;
  /** A compensation's step, if one is known. */
  step?: string;
  /** A signal's name. */
  signal?: string;
  /** A signal's key. */
  signalKey?: string;
  /** The workflow of a start. */
  workflow?: string;
  /** The queue of a start that was a job. */
  queue?: string;
}

function undeliveredOf({ reason, kind, target, uid, step, signal, signalKey, workflow, queue }: UndeliveredMessage): Undelivered {
  const names = Object.entries({ uid, step, signal, signalKey, workflow, queue }).filter(([, name]) => name);
  return { reason: wordOf(Undelivered_Reason, reason) as Undelivered["reason"], kind, target, ...Object.fromEntries(names) };
}

/** @internal An id is unique only in one namespace of one cluster. This must never change, and must be the same in every SDK. */
export function jobKey(namespace: string, id: string, pushedAtMs: bigint): string {
  return createHash("sha256").update(`${namespace}\0${id}\0${pushedAtMs}`).digest("hex").slice(0, 32);
}

/** @internal A payload that cannot be opened stays sealed, so that only its own job fails, when it is decoded. */
export function rawJobOf(
  { id, payload, lease, fencingToken, attempt, pushedAtMs, lastError, undelivered }: JobMessage,
  sealer: Sealer,
): Job<Uint8Array> {
  const job = {
    id,
    idempotencyKey: jobKey(sealer.namespace, id, pushedAtMs),
    payload: sealer.forJob(undelivered).openOrMark(payload),
    lease,
    fencingToken: Number(fencingToken),
    attempt,
    pushedAt: new Date(Number(pushedAtMs)),
    lastError: sealer.showText(lastError),
  };
  return undelivered ? { ...job, undelivered: undeliveredOf(undelivered) } : job;
}
