// What a command will make of a key. api/turn.go has the same rules for the leader.

import type { Command, Effect } from "../gen/api/command_pb.js";
import { KeyValueSchema, type KeyValue } from "../gen/api/keys_pb.js";
import { create } from "../protobuf.js";

/** The version of a key whose value comes from a write that is still on its way. */
export const UNCOMMITTED = 2n ** 64n - 1n;

/** The key that an effect writes, or "". */
export function writtenKey({ kind }: Effect): string {
  return kind.case === "put" || kind.case === "delete" || kind.case === "add" ? kind.value.key : "";
}

/** The sum of an add to a stored value. Anything but a number counts as 0, since the commit refuses an add to it. */
export function sumAfter(value: Uint8Array, delta: bigint): bigint {
  const before = Buffer.from(value).toString();
  return (/^[-+]?\d+$/.test(before) ? BigInt(before) : 0n) + delta;
}

/**
 * Guesses what a Tx's command will leave of a key that the Tx has read as `before`. Its conditions hold of that, and its writes have
 * none of their own, apart from an add's bounds.
 */
export function leaves({ effects }: Command, before: KeyValue): KeyValue {
  const { key } = before;
  let after = before;
  for (const { kind } of effects.filter((effect) => writtenKey(effect) === key)) {
    if (kind.case === "put") after = create(KeyValueSchema, { key, value: kind.value.value, version: UNCOMMITTED });
    if (kind.case === "delete") after = create(KeyValueSchema, { key });
    if (kind.case === "add") {
      const sum = sumAfter(after.value, kind.value.delta);
      if (sum < (kind.value.min ?? sum) || sum > (kind.value.max ?? sum)) return before;
      after = create(KeyValueSchema, { key, value: Buffer.from(String(sum)), version: UNCOMMITTED });
    }
  }
  return after;
}
