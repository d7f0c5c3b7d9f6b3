import type { Job as JobMessage } from "./gen/api/queues_pb.js";

/** A payload, and the lease under which it is worked on. Unless it is acked, it is handed out again when the lease ends. */
export interface Job<T> {
  /** What its push answered. */
  id: string;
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
}

/** @internal */
export function rawJobOf({ id, payload, lease, fencingToken, attempt, pushedAtMs, lastError }: JobMessage): Job<Uint8Array> {
  return { id, payload, lease, fencingToken: Number(fencingToken), attempt, pushedAt: new Date(Number(pushedAtMs)), lastError };
}
