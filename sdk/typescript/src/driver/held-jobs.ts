// A new limit must hold back a queue's whole backlog before it lets any job go. A lone pop does that over several entries.
// A transaction or a step has only one, and its refusal undoes what it has done, so the next would get no further.

import type { Abort } from "../async.js";
import { refuse } from "../errors.js";
import type { Effect } from "../gen/api/command_pb.js";
import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";
import type { Driver } from "./driver.js";
import { spanOf } from "./spans.js";

export function isForHeldJobs(refusal: Refusal | undefined): boolean {
  return refusal?.code === Code.TOO_LARGE && refusal.message.endsWith("pop once outside of one");
}

/** Has lone pops get past the backlogs of a command that has been sent. It gives a conflict, so that the command is made again. */
export async function passHeldJobs(driver: Driver, effects: Effect[], signal?: Abort): Promise<Refusal> {
  const { slot } = spanOf(driver.namespace);
  for (const { kind } of effects) {
    if (kind.case !== "pop") continue;
    const popped = await driver.applyOne({ case: "pop", value: { queue: kind.value.queue, route: kind.value.route } }, { slot }, signal);
    if (popped.case === "pop") await driver.giveBackAndWait(popped.value.jobs);
  }
  return refuse(Code.CONFLICT, "a new limit had yet to hold back the backlog of a queue").refusal;
}
