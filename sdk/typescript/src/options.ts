// No type checker reads plain JavaScript, nor a value from a request or a database. An option that was dropped for its spelling, or
// for being null, would let a write apply without its condition.

import { inspect } from "node:util";
import { invalid } from "./errors.js";

/** Any method may be given these, so that one object, such as a call's context, can serve several requests. */
const COMMON = ["signal", "idempotencyKey", "stale", "plain", "checkpoint", "attemptToken"] as const;
/** For these, null is a value like any other, or can do no harm. */
const MAY_BE_NULL = ["signal", "ifValue", "error", "reason"];
/** The protocol takes these for absent if they are empty. */
const NEVER_EMPTY = ["uid", "runId", "orderKey"];

/** Makes it an error of types to leave one of a T's names out. */
type AllOf<T, Known> = Record<Exclude<keyof T, Known | (typeof COMMON)[number]>, never>;

/** @internal Throws at an option that is not known, or is null. */
export function checkOptions<T extends object, Known extends keyof T = never>(
  options: (T & NoInfer<AllOf<T, Known>>) | undefined,
  ...known: readonly Known[]
): void {
  if (options === undefined) return;
  if (typeof options !== "object" || options === null || options instanceof AbortSignal)
    throw invalid(`the options are ${inspect(options)}, and must be an object that names each one`);
  if (isAnswer(options)) return;
  for (const [name, value] of Object.entries(options)) {
    if (!known.includes(name as Known) && !(COMMON as readonly string[]).includes(name))
      throw invalid(`there is no option "${name}" here${known.length > 0 ? `: there are ${known.join(", ")}` : ""}`);
    if (value === null && !MAY_BE_NULL.includes(name)) throw invalid(`the option "${name}" is null: give it a value, or leave it out`);
    if (value === "" && NEVER_EMPTY.includes(name)) throw invalid(`the option "${name}" is empty: give it a value, or leave it out`);
  }
}

/** A record, a description or the answer to a start may be passed on whole, for its place in a stream or its uid. */
function isAnswer(options: object): boolean {
  return (
    ("uid" in options && ("created" in options || "createdAt" in options)) ||
    ("epoch" in options && ("offset" in options || "end" in options))
  );
}

/** @internal Is for a write that is made safe to repeat in another way, and would otherwise apply again in spite of the key. */
export function refuseIdempotencyKey(options: object, advice: string): void {
  if ("idempotencyKey" in options && options.idempotencyKey !== undefined)
    throw invalid(`there is no option "idempotencyKey" here: ${advice}`);
}
