// A transaction's reads are guesses until the log has judged them: a hint may be old, and a turn's value may never come to be.
// A command that is applied has its reads judged with it. Every other outcome must be put to `confirm` before it counts.

import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Abort } from "../async.js";
import { codeOf, refuse, type KeelsonError } from "../errors.js";
import { CommandSchema, type Condition } from "../gen/api/command_pb.js";
import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";
import { create, toBinary } from "../protobuf.js";
import type { Driver } from "./driver.js";
import { MAX_COMMAND_BYTES } from "./limits.js";
import { conditionRoute } from "./route.js";
import type { Turn } from "./turn.js";

/** How many conditions fit into one command. */
const MAX_CONDITIONS = 256;

/** The conflict after which a function must run again without a turn. */
export const TURN_TOO_LARGE = refuse(Code.CONFLICT, "the command is too large with the value that it has read in turn").refusal;

/** Is more than the driver adds to a command: its id, its namespace and the like. */
const ENVELOPE_BYTES = 4 << 10;

/**
 * Tells whether a command was refused only because of a turn. A value that was read in turn has no version yet, so its condition carries
 * all of it, and that counts toward the command's size. Any other refusal must stand, since on a busy key an attempt without a turn may
 * never have its reads confirmed.
 */
export function overflowsByTurn(code: Code | undefined, sent: MessageInitShape<typeof CommandSchema>): boolean {
  if (code !== Code.TOO_LARGE) return false;
  const command = create(CommandSchema, sent);
  const values = command.conditions.reduce((sum, { kind }) => sum + (kind.case === "key" ? (kind.value.value?.length ?? 0) : 0), 0);
  const excess = toBinary(CommandSchema, command).length - MAX_COMMAND_BYTES;
  return values > 0 && excess > -ENVELOPE_BYTES && excess <= values;
}

/** Tells whether a command may have been refused before its conditions were looked at. */
export function skipsConditions(code: Code | undefined): boolean {
  return code === Code.INVALID || code === Code.TOO_LARGE || code === Code.CROSS_ROUTE || code === Code.DENIED;
}

/**
 * Has the log judge an attempt's reads, and passes its turn. It gives the conflict if one of them was stale, and throws if there is no verdict.
 *
 * The attempt may have failed just because its reads do not fit into one command, so they are sent in as many as it takes.
 * Reads that the log refuses to judge are passed over, since it would refuse those of every later attempt too.
 */
export async function confirm(driver: Driver, reads: Condition[], signal?: Abort, turn?: Turn): Promise<Refusal | undefined> {
  const byRoute = new Map<string, Condition[][]>();
  for (const condition of reads) {
    const route = conditionRoute(condition);
    const parts = byRoute.get(route) ?? [[]];
    if (parts.at(-1)!.length === MAX_CONDITIONS) parts.push([]);
    parts.at(-1)!.push(condition);
    byRoute.set(route, parts);
  }
  const parts = [...byRoute.values()].flat();
  // With several commands, the first may not be for the turn's key.
  if (parts.length !== 1) turn?.pass();
  for (const conditions of parts) {
    try {
      await driver.apply({ conditions }, signal, parts.length === 1 ? turn : undefined);
    } catch (error) {
      if (codeOf(error) === Code.CONFLICT) return (error as KeelsonError).refusal;
      if (!skipsConditions(codeOf(error))) throw error;
      const half = conditions.length >> 1;
      if (codeOf(error) === Code.TOO_LARGE && half > 0) parts.push(conditions.slice(0, half), conditions.slice(half));
    }
  }
  return undefined;
}
