// The code of every workflow, branch, compensation, step and handler ends here. What it has decided is recorded. A bug decides nothing:
// it blocks the run or stops the consumer, and mended code goes on from there.

import { AsyncResource } from "node:async_hooks";
import { types } from "node:util";
import { DecodeError, invalid, type KeelsonError } from "./errors.js";
import { isConflict, isMisuse, isPermanent } from "./failure.js";

/** @internal "workflow" is the code between steps, also that of a branch or a compensation. */
export type Place = "workflow" | "call" | "commit" | "handler";

/** @internal */
export interface Thrown {
  thrown: unknown;
  isBug: boolean;
  /** It is the outcome, and leads to no further attempt. */
  isFinal: boolean;
}

/** @internal */
export type Ending<T> = { value: T } | Thrown;

/** @internal Calls the user's code, and does not reject. What `convert` throws counts as thrown by the code. */
export async function runCode<T, Value = T>(
  place: Place,
  code: () => T | Promise<T>,
  convert?: (returned: T) => Value,
): Promise<Ending<Value>> {
  try {
    // Without a scope of its own, what the code enters into an AsyncLocalStorage would be seen by its caller, and by the next job.
    const returned = await new AsyncResource("keelson").runInAsyncScope(code);
    const mistake = unrun(returned);
    if (mistake) return { thrown: mistake, isBug: true, isFinal: false };
    return { value: convert ? convert(returned) : (returned as Value) };
  } catch (thrown) {
    return thrownIn(place, thrown);
  }
}

/** @internal Says what a throw means. A handler's only fails its attempt, since a job that can never be handled must become a dead letter. */
export function thrownIn(place: Place, thrown: unknown): Thrown {
  // The log checks the reads behind a commit's conflict, so that rests on no old value.
  const isFinal = place === "workflow" || (place !== "handler" && isPermanent(thrown)) || (place === "commit" && isConflict(thrown));
  const errors: unknown[] = thrown instanceof AggregateError ? [thrown, thrown.errors].flat() : [thrown];
  return { thrown, isFinal, isBug: place !== "handler" && errors.some((error) => isBug(place, error)) };
}

function isBug(place: Place, error: unknown): boolean {
  if (isMisuse(error)) return true;
  // Between steps all data comes from the history, so other code may be able to read it.
  if (error instanceof DecodeError) return place === "workflow";
  if (place === "call" && mayBeAnOutage(error)) return false;
  return [TypeError, ReferenceError, RangeError, SyntaxError].some((typo) => error instanceof typo);
}

/** `fetch` throws a TypeError with a cause if the network fails, and a SyntaxError for an answer that is not the JSON it should be. */
function mayBeAnOutage(thrown: unknown): boolean {
  return (thrown instanceof TypeError && thrown.cause !== undefined) || thrown instanceof SyntaxError;
}

/** @internal Calling a generator function runs none of its code, so its return must not pass for success. */
export function unrun(returned: unknown): KeelsonError | undefined {
  if (!types.isGeneratorObject(returned)) return undefined;
  return invalid("the function is a generator, so none of its code has run: give a plain or an async function");
}
