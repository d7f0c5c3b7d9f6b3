import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { json } from "./codec.js";
import { storable } from "./driver/limits.js";
import { codeName, KeelsonError, messageOf, type ErrorCode, Misuse } from "./errors.js";
import { ErrorSchema, type Code } from "./gen/api/errors_pb.js";
import { Failure_Kind, FailureSchema, type Failure as Recorded } from "./gen/api/runs_pb.js";

/**
 * Why a step or a run did not succeed:
 *
 * - `"application"`: its own code threw.
 * - `"timeout"`: a wait's timer came first.
 * - `"canceled"`: the run was canceled. Let this pass, and the run's compensations are done.
 * - `"terminated"`: the run was ended from outside, without running any more code.
 * - `"refused"`: Keelson would not accept the step, and none of its writes applied. `Failure.code` says why.
 * - `"panic"`: the workflow's code has a bug. The run is blocked, and goes on by itself when mended code is deployed.
 * - `"mismatch"`: the code does not fit the run's input or history, or has too low a version. The run is blocked likewise.
 * - `"crashed"`: workers die soon after they begin the run's code. It is tried in isolation, and then paused.
 */
export type FailureKind = Lowercase<keyof typeof Failure_Kind>;

/** A failure remembers this many of the errors behind it, each by this many characters. */
const MAX_MARKS = 64;
const MARK_LENGTH = 256;
const CODE_MARK = "keelson:";

/** The marks by which every SDK knows these kinds, however they have been wrapped. */
const KIND_MARKS: Partial<Record<Failure_Kind, string>> = {
  [Failure_Kind.TIMEOUT]: "the wait timed out",
  [Failure_Kind.CANCELED]: "the run was canceled",
  [Failure_Kind.TERMINATED]: "the run was terminated",
  [Failure_Kind.REFUSED]: "the step was refused",
  [Failure_Kind.PANIC]: "the workflow's code panicked",
  [Failure_Kind.MISMATCH]: "the code does not match the run's history",
  [Failure_Kind.CRASHED]: "the run crashes its workers",
};

/**
 * An error as it was recorded. Steps and runs throw their errors in this form, also the first time, so that code takes the same
 * path at a replay and in another process. The original's class and fields are gone: ask with `is`, and return data as a result.
 */
export class Failure extends Error {
  override readonly name = "Failure";
  /** What sort of failure it is. */
  readonly kind: FailureKind;
  /** The code of the `KeelsonError` behind it, if there was one, such as `"out_of_bounds"`. */
  readonly code: ErrorCode | undefined;
  readonly #marks: string[];

  /** @internal */
  constructor(recorded: Recorded) {
    const kindMark = KIND_MARKS[recorded.kind];
    super(recorded.message || kindMark);
    this.#marks = [...marksIn(recorded), ...(kindMark ? [kindMark] : [])];
    this.kind = (Failure_Kind[recorded.kind]?.toLowerCase() ?? "application") as FailureKind;
    this.code = this.#marks.find((mark) => mark.startsWith(CODE_MARK))?.slice(CODE_MARK.length) as ErrorCode | undefined;
  }

  /** Whether the original error, or one of its causes, had this message or this `name`. A Go error is known by its text. */
  is(messageOrName: string): boolean {
    return this.#marks.includes(clip(messageOrName));
  }

  /** @internal */
  get marks(): string[] {
    return this.#marks;
  }
}

/** Thrown by a step's code, it is recorded as the step's outcome, where any other error leads to another attempt. */
export class PermanentError extends Error {
  override name = "PermanentError";
}

/** @internal */
export function isPermanent(thrown: unknown): boolean {
  const isFinal = (error: unknown) => error instanceof KeelsonError && ["invalid", "too_large"].includes(error.code);
  return chainOf(thrown).some((error) => error instanceof PermanentError || isFinal(error));
}

/** @internal Whether only other code can mend this, so that it must block the run and not be recorded. */
export function isMisuse(thrown: unknown): boolean {
  return chainOf(thrown).some((error) => error instanceof Misuse || (error instanceof KeelsonError && error.code === "cross_route"));
}

/** @internal */
export function isConflict(thrown: unknown): boolean {
  return chainOf(thrown).some((error) => error instanceof KeelsonError && error.code === "conflict");
}

/** @internal */
export function isCancellation(thrown: unknown): boolean {
  return chainOf(thrown).some((error) => error instanceof Failure && error.is(KIND_MARKS[Failure_Kind.CANCELED]!));
}

/** @internal */
export function newFailure(kind: Failure_Kind, message: string, details?: Uint8Array): Recorded {
  return create(FailureSchema, { kind, message: storable(message), details });
}

/** @internal The failure of a step or run that Keelson would not accept. */
export function refused({ code, message }: { code: Code; message: string }): Recorded {
  return newFailure(Failure_Kind.REFUSED, message, toBinary(ErrorSchema, create(ErrorSchema, { code })));
}

/** @internal */
export function recordOf(thrown: unknown): Recorded {
  const marks = [...new Set(chainOf(thrown).flatMap(marksOf))];
  return newFailure(Failure_Kind.APPLICATION, messageOf(thrown), json.encode(marks.slice(-MAX_MARKS)));
}

/** An error and all that lie behind it. Causes may go round in a circle. */
function chainOf(thrown: unknown): unknown[] {
  const chain = new Set([thrown]);
  for (const error of chain) {
    if (error instanceof AggregateError) error.errors.forEach((each) => chain.add(each));
    if (error instanceof Error && error.cause !== undefined) chain.add(error.cause);
  }
  return [...chain];
}

function marksOf(error: unknown): string[] {
  if (error instanceof KeelsonError) return [CODE_MARK + error.code];
  if (error instanceof Failure) return [clip(error.message), ...error.marks];
  const named = error instanceof Error && error.name !== "Error";
  return named ? [clip(messageOf(error)), clip(String(error.name))] : [clip(messageOf(error))];
}

function clip(mark: string): string {
  return mark.length <= MARK_LENGTH ? mark : [...mark.slice(0, 2 * MARK_LENGTH)].slice(0, MARK_LENGTH).join("");
}

/** Details that cannot be read are left out: another SDK may have written them. */
function marksIn({ kind, details }: Recorded): string[] {
  try {
    if (kind === Failure_Kind.REFUSED) return [CODE_MARK + codeName(fromBinary(ErrorSchema, details).code)];
    return ((json.decode(details) ?? []) as unknown[]).filter((mark) => typeof mark === "string");
  } catch {
    return [];
  }
}
