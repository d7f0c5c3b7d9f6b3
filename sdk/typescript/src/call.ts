import { createHash } from "node:crypto";
import type { Client } from "./client.js";
import type { Attempt } from "./engine/attempt.js";
import { refuse } from "./errors.js";
import { Code } from "./gen/api/errors_pb.js";
import { checkOptions, refuseIdempotencyKey } from "./options.js";
import type { Committed, RequestOptions } from "./scope.js";
import { Tx } from "./tx.js";

/** The first format in which every node takes a token with its namespace's mark. */
const MARKED_TOKENS_SINCE = 14;

/** What the code of a call is given. */
export interface CallContext {
  /** The same in every attempt, and in no other step of any run. Pass it on to the service that you call. */
  readonly idempotencyKey: string;
  /**
   * Aborts at the attempt's time-out, and about a second after the worker has lost the run, as to a terminate or a pause. A worker
   * that is cut off from the cluster aborts it after about ten seconds.
   * A cancel lets the attempt finish, so that its result can be compensated, unless the call is `cancelable`.
   */
  readonly signal: AbortSignal;
  /**
   * Is `Client.transact` with one more condition: this attempt is still its run's current one. So a call can save its progress in keys
   * and its output in streams, and go on from there in its next attempt, without writing anything twice. The run's history does not
   * grow. The names must have the run's route.
   *
   * It rejects as `"lease_lost"`, and applies nothing, once the worker has lost the run, the attempt has failed or been abandoned, or
   * the call is recorded. A cancel stops no checkpoint, but the call's `signal` does: for a last one after that, pass another.
   * An attempt that has checkpointed cannot succeed after it has been abandoned.
   */
  readonly checkpoint: <T>(code: (tx: Tx) => T | Promise<T>, options?: RequestOptions) => Promise<Committed<T>>;
  /**
   * Lets another program checkpoint for this attempt. That sends the token as the condition `attempt` of a transaction, over HTTP or
   * with `keelson tx`.
   */
  readonly attemptToken: () => string;
}

/** @internal Its parts are made only when asked for, since most calls need none. */
export class Context implements CallContext {
  readonly #attempt: Attempt;
  readonly #client: Client;

  constructor(
    readonly idempotencyKey: string,
    attempt: Attempt,
    client: Client,
  ) {
    this.#attempt = attempt;
    this.#client = client;
    Object.defineProperties(this, OWN_PARTS);
  }

  get signal(): AbortSignal {
    return this.#attempt.signal;
  }

  get checkpoint(): CallContext["checkpoint"] {
    return async (code, options = {}) => {
      checkOptions(options);
      refuseIdempotencyKey(options, "read the call's progress in the checkpoint");
      const [token, signal] = [this.#token(), options.signal ?? this.signal];
      signal.throwIfAborted();
      return Tx.transact(this.#client, code, signal, token);
    };
  }

  get attemptToken(): () => string {
    return () => {
      const [token, { driver }] = [this.#token(), this.#client];
      if (!driver.hasFormat(MARKED_TOKENS_SINCE)) return token;
      // A run in another namespace may have the same token.
      const mark = createHash("sha256").update(driver.namespace).digest("hex").slice(0, 8);
      return token.replace(/^(?:\d+:){3}/, `$&${mark}_`);
    };
  }

  #token(): string {
    const attempt = this.#attempt;
    attempt.usedToken = true;
    if (attempt.step) return attempt.step.token;
    throw refuse(Code.LEASE_LOST, "the checkpoint's attempt is over: its code has returned, or has outlasted its time-out");
  }
}

/** A copy such as `{ ...context, ttlMs }` takes only own properties, and must not lose the signal. */
const OWN_PARTS = Object.fromEntries(
  ["signal", "checkpoint", "attemptToken"].map((name) => [
    name,
    { ...Object.getOwnPropertyDescriptor(Context.prototype, name), enumerable: true },
  ]),
);
