import { decode, encode, json, type Stored } from "./codec.js";
import { brand } from "./copies.js";
import { storable } from "./driver/limits.js";
import { isTooNew } from "./driver/too-new.js";
import { codeName, KeelsonError, messageOf, type ErrorCode, Misuse, UnheldNumber } from "./errors.js";
import { ErrorSchema, type Code } from "./gen/api/errors_pb.js";
import { Failure_Kind, FailureSchema, type Failure as Recorded } from "./gen/api/runs_pb.js";
import { CodecError } from "./payload.js";
import { create, fromBinary, toBinary } from "./protobuf.js";

/**
 * Why a step or a run did not succeed:
 *
 * - `"application"`: its own code threw.
 * - `"timeout"`: a wait's timer came first.
 * - `"canceled"`: the run was canceled, or the branch has lost a race. Let this pass, and the compensations are done.
 * - `"terminated"`: the run was ended from outside, without running any more code.
 * - `"refused"`: Keelson would not accept the step, and none of its writes applied. `Failure.code` says why.
 * - `"panic"`: the workflow's code has a bug. The run is blocked, and goes on by itself when mended code is deployed.
 * - `"mismatch"`: the code does not fit the run's input or history, or has too low a version. The run is blocked likewise.
 * - `"crashed"`: workers die soon after they begin the run's code. It is tried in isolation, and then paused.
 */
export type FailureKind = Lowercase<keyof typeof Failure_Kind>;

/** The codes of Keelson's own errors begin with one of these: the second is for a `KeelsonError`. */
const OWN_PREFIX = "keelson.";
const REQUEST_PREFIX = "keelson:";
const CANCELED = `${OWN_PREFIX}canceled`;
/** The cluster refuses a failure with more codes. Keelson's own are kept, and the first of the user's. */
const MAX_CAUSES = 64;

/** The codes of the errors that an `AbortSignal` gives, by their names. In Go they are the errors of a context. */
const ABORT_CODES: Record<string, string> = { TimeoutError: `${OWN_PREFIX}deadline_exceeded`, AbortError: `${OWN_PREFIX}aborted` };

/** One error with a code, in the chain of an error that has been recorded. */
interface Cause {
  code: string;
  /** JSON, or no bytes. */
  details?: Uint8Array;
}

/**
 * An error as it was recorded. Steps and runs throw their errors in this form, also the first time, so that code takes the same
 * path at a replay and in another process. What is left of the original is its message, and the code and details of each
 * `ApplicationError` among it and its causes. Ask with `is` and `details`: the message is only for people.
 */
export class Failure extends Error {
  static {
    brand(this, "Failure");
  }

  override readonly name = "Failure";
  /** What sort of failure it is. */
  readonly kind: FailureKind;
  /** The code of the `KeelsonError` behind it, if there was one, such as `"out_of_bounds"`. */
  readonly code: ErrorCode | undefined;
  readonly #causes: Cause[];

  /** @internal */
  constructor(recorded: Recorded) {
    const kind = (Failure_Kind[recorded.kind]?.toLowerCase() ?? "application") as FailureKind;
    super(recorded.message || kind);
    this.kind = kind;
    this.#causes = [...(kind === "application" ? [] : [{ code: OWN_PREFIX + kind }]), ...refusalIn(recorded), ...recorded.causes];
    this.code = this.#causes.find(({ code }) => code.startsWith(REQUEST_PREFIX))?.code.slice(REQUEST_PREFIX.length) as
      ErrorCode | undefined;
  }

  /**
   * Whether the original error, or one of its causes, had this code, in whichever language it was thrown. Each kind has a code
   * too, such as `"keelson.canceled"`, and an attempt's time-out has `"keelson.deadline_exceeded"`.
   */
  is(code: string): boolean {
    return this.#causes.some((cause) => cause.code === code);
  }

  /** The details of the error with this code, or undefined. */
  details<T = unknown>(code: string): Stored<T> | undefined {
    const details = this.#causes.find((cause) => cause.code === code)?.details;
    return details && decode(json, details, "the details of the error", code);
  }

  /** @internal */
  get causes(): Cause[] {
    return this.#causes;
  }
}

/** What an `ApplicationError` is known by after it has been recorded. */
export interface ApplicationErrorOptions extends ErrorOptions {
  /** A name such as "card_declined", for `Failure.is`. Live runs depend on it, so it must never change. */
  code?: string;
  /** Data for `Failure.details`, which is recorded as JSON. It needs a code. */
  details?: unknown;
}

/** An error that code can still recognise after a step or a run has recorded it. Any other keeps only its message. */
export class ApplicationError extends Error {
  static {
    brand(this, "ApplicationError");
  }

  override name = "ApplicationError";
  /** As it was given. */
  readonly code: string | undefined;
  /** As it was given. */
  readonly details: unknown;
  readonly #recorded: Cause[];

  constructor(message?: string, options: ApplicationErrorOptions = {}) {
    super(message, options);
    const { code, details } = options;
    if (code === undefined ? details !== undefined : !code || code.startsWith(OWN_PREFIX) || code.startsWith(REQUEST_PREFIX)) {
      throw new TypeError(
        `an error's code is ${code}, but must be a name that begins with neither "${OWN_PREFIX}" nor "${REQUEST_PREFIX}"`,
      );
    }
    this.code = code;
    this.details = details;
    this.#recorded = code ? [{ code, details: encode(json, details) }] : [];
  }

  /** @internal */
  get causes(): Cause[] {
    return this.#recorded;
  }
}

/** Thrown by a step's code, it is recorded as the step's outcome, where any other error leads to another attempt. */
export class PermanentError extends ApplicationError {
  static {
    brand(this, "PermanentError");
  }

  override name = "PermanentError";
}

/** @internal */
export function isPermanent(thrown: unknown): boolean {
  const isFinal = (error: unknown) => error instanceof KeelsonError && ["invalid", "too_large"].includes(error.code);
  return chainOf(thrown).some((error) => error instanceof PermanentError || isFinal(error));
}

/** @internal Whether only other code, or an upgrade, can mend this, so that it must block the run and not be recorded. */
export function isMisuse(thrown: unknown): boolean {
  return chainOf(thrown).some(
    (error) =>
      error instanceof Misuse ||
      error instanceof CodecError ||
      error instanceof UnheldNumber ||
      (error instanceof KeelsonError && (error.code === "cross_route" || isTooNew(error.refusal))),
  );
}

/** @internal */
export function isConflict(thrown: unknown): boolean {
  return chainOf(thrown).some((error) => error instanceof KeelsonError && error.code === "conflict");
}

/** @internal Whether the signal has aborted, and the error only says so. */
export function isEndOf(signal: AbortSignal, thrown: unknown): boolean {
  const saysSo = (error: unknown) => error === signal.reason || (error instanceof Error && error.name === "AbortError");
  return signal.aborted && chainOf(thrown).some(saysSo);
}

/** @internal */
export function isCancellation(thrown: unknown): boolean {
  return chainOf(thrown).some((error) => error instanceof Failure && error.is(CANCELED));
}

/** @internal */
export function newFailure(kind: Failure_Kind, message: string, details?: Uint8Array): Recorded {
  return create(FailureSchema, { kind, message: storable(message), details });
}

/** @internal The failure of a step or run that Keelson would not accept. */
export function refused({ code, message }: { code: Code; message: string }, detail: string = ""): Recorded {
  return newFailure(Failure_Kind.REFUSED, message, toBinary(ErrorSchema, create(ErrorSchema, { code, message: detail })));
}

/** @internal */
export function recordOf(thrown: unknown): Recorded {
  const causes = chainOf(thrown).flatMap(causesOf);
  const firstOfEach = causes.filter(({ code }, index) => causes.findIndex((cause) => cause.code === code) === index);
  const isOwn = ({ code }: Cause) => code.startsWith(OWN_PREFIX) || code.startsWith(REQUEST_PREFIX);
  let room = MAX_CAUSES - firstOfEach.filter(isOwn).length;
  return create(FailureSchema, { message: storable(messageOf(thrown)), causes: firstOfEach.filter((cause) => isOwn(cause) || room-- > 0) });
}

/** @internal Is for what a step's code has thrown. That may be another run's refusal, which must not say that this code has not run. */
export function stepRecordOf(thrown: unknown): Recorded {
  const recorded = recordOf(thrown);
  recorded.causes = recorded.causes.filter(({ code }) => code !== `${OWN_PREFIX}refused`);
  return recorded;
}

/**
 * @internal An error and all that lie behind it. Causes may go round in a circle. Behind a request's error lies the reason of its signal, which
 * may be another request's error. So that counts only if it is a plain abort or time-out.
 */
export function chainOf(thrown: unknown): unknown[] {
  const chain = new Set([thrown]);
  for (const error of chain) {
    if (error instanceof AggregateError) error.errors.forEach((each) => chain.add(each));
    if (!(error instanceof Error) || error.cause === undefined) continue;
    if (!(error instanceof KeelsonError) || error.cause instanceof DOMException) chain.add(error.cause);
  }
  return [...chain];
}

function causesOf(error: unknown): Cause[] {
  if (error instanceof Failure || error instanceof ApplicationError) return error.causes;
  if (error instanceof KeelsonError) {
    const { outcomeUnknown, offset, epoch, erased } = error;
    const details = { outcomeUnknown, offset, ...(epoch ? { epoch } : {}), ...(erased ? { erased } : {}) };
    return [{ code: REQUEST_PREFIX + error.code, details: json.encode(details) }];
  }
  const code = error instanceof Error && ABORT_CODES[error.name];
  return typeof code === "string" ? [{ code }] : [];
}

function refusalIn({ kind, details }: Recorded): Cause[] {
  try {
    return kind === Failure_Kind.REFUSED ? [{ code: REQUEST_PREFIX + codeName(fromBinary(ErrorSchema, details).code) }] : [];
  } catch {
    return []; // Another SDK has written something else there.
  }
}
