// Calling a generator function runs none of its code, so its return must not pass for success.

import { types } from "node:util";
import { invalid, type KeelsonError } from "./errors.js";

/** @internal Gives an error if what the user's code has returned shows that it has not run. */
export function unrun(returned: unknown): KeelsonError | undefined {
  if (!types.isGeneratorObject(returned)) return undefined;
  return invalid("the function is a generator, so none of its code has run: give a plain or an async function");
}
