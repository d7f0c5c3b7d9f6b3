import { inspect } from "node:util";
import { brand } from "./copies.js";
import { Code, ErrorSchema, type Error as Refusal } from "./gen/api/errors_pb.js";
import { create } from "./protobuf.js";

/** Why a request failed. The codes are stable, and docs/errors.md says what to do about each. */
export type ErrorCode = Exclude<Lowercase<keyof typeof Code>, "unspecified" | "moved">;

/** The error of a request. If an `AbortSignal` ended it, the signal's reason is its `cause`. */
export class KeelsonError extends Error {
  static {
    brand(this, "KeelsonError");
  }

  override readonly name = "KeelsonError";
  /** What went wrong, such as `"conflict"`. */
  readonly code: ErrorCode;
  /**
   * False if the request changed nothing, and never will. True if it may have applied, or may yet:
   * then repeat it only if it is harmless twice, or has an idempotency key.
   */
  readonly outcomeUnknown: boolean;
  /** A stream's end after a conflict, or its first offset kept after `"truncated"`. */
  readonly offset: number;
  /** Goes with `offset` after `"truncated"`. */
  readonly epoch: number;
  /** Says, after `"truncated"`, that all records below `offset` were erased on purpose. */
  readonly erased: boolean;
  readonly #refusal: Refusal;

  /** @internal */
  constructor(refusal: Refusal, options?: ErrorOptions) {
    const code = codeName(refusal.code);
    super(`${refusal.message} (${code}, ${refusal.outcomeUnknown ? "outcome unknown" : "not applied"})`, options);
    this.code = code;
    this.outcomeUnknown = refusal.outcomeUnknown;
    this.offset = Number(refusal.offset);
    this.epoch = Number(refusal.epoch);
    this.erased = refusal.erased;
    this.#refusal = refusal;
  }

  /** @internal */
  get refusal(): Refusal {
    return this.#refusal;
  }
}

/** @internal Where slots live is no concern of the caller's, and a newer node may have codes that this SDK lacks. */
export function codeName(code: Code): ErrorCode {
  return code === Code.MOVED ? "unavailable" : ((Code[code]?.toLowerCase() ?? "internal") as ErrorCode);
}

/** @internal An error that says "not applied". */
export function refuse(code: Code, message: string, options?: ErrorOptions): KeelsonError {
  return new KeelsonError(create(ErrorSchema, { code, message }), options);
}

/** @internal A mistake in the calling code that the SDK has found by itself. In a workflow, it blocks the run. */
export class Misuse extends KeelsonError {
  static {
    brand(this, "Misuse");
  }
}

/** @internal A stored value does not fit the code that reads it. */
export class DecodeError extends Error {
  static {
    brand(this, "DecodeError");
  }
}

/** @internal A sound value has a number that only other code can read. So it blocks a run, and is never the outcome of a step. */
export class UnheldNumber extends Error {
  static {
    brand(this, "UnheldNumber");
  }
}

/** @internal Reads the answer to a request that has applied. If that fails, the caller must not take the request for unapplied. */
export function afterApplying<T>(read: () => T): T {
  try {
    return read();
  } catch (error) {
    throw Object.assign(error as Error, { outcomeUnknown: true });
  }
}

/** @internal */
export function invalid(message: string, options?: ErrorOptions): KeelsonError {
  return new Misuse(create(ErrorSchema, { code: Code.INVALID, message }), options);
}

/** @internal */
export function codeOf(error: unknown): Code | undefined {
  return error instanceof KeelsonError ? error.refusal.code : undefined;
}

/** @internal Whether the very same request may succeed if it is sent again. */
export function isRetryable(code: Code): boolean {
  return code === Code.OVERLOADED || code === Code.UNAVAILABLE || code === Code.MOVED;
}

/** @internal The error of a request that its own client or one of its own parts has ended with `cause`. `last` is its latest refusal. */
export function giveUp(cause: unknown, outcomeUnknown: boolean, last?: Refusal): KeelsonError {
  if (!(cause instanceof KeelsonError && cause.code === "unauthenticated")) return interrupted(cause, outcomeUnknown, last);
  return new KeelsonError(create(ErrorSchema, { code: cause.refusal.code, message: cause.refusal.message, outcomeUnknown }), { cause });
}

/** @internal The error of a request that a signal has ended. The reason may be another client's error, so it never decides the code. */
export function interrupted(reason: unknown, outcomeUnknown: boolean, last?: Refusal): KeelsonError {
  const [code, message] = [last?.code ?? Code.UNAVAILABLE, messageOf(reason) + (last ? `, after: ${last.message}` : "")];
  return new KeelsonError(create(ErrorSchema, { code, message, outcomeUnknown }), { cause: reason });
}

/** @internal */
export function messageOf(thrown: unknown): string {
  if (thrown instanceof Error) return typeof thrown.message === "string" ? thrown.message || String(thrown.name) : inspect(thrown.message);
  return typeof thrown === "string" ? thrown : inspect(thrown, { depth: 1 });
}
