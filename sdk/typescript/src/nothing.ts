import type { EffectInit } from "./driver/driver.js";
import type { Effect } from "./gen/api/command_pb.js";
import { NO_BYTES } from "./wire.js";

const GOS_NOTHING = Buffer.from("{}");

/** Gives a put, an append or a push of undefined as Go sends it. An empty text has no bytes either, but is not NO_BYTES. */
export function withGosNothing({ kind }: Effect): EffectInit | undefined {
  if (kind.case === "put" && kind.value.value === NO_BYTES) return { case: "put", value: { ...kind.value, value: GOS_NOTHING } };
  if (kind.case === "push" && kind.value.payload === NO_BYTES) return { case: "push", value: { ...kind.value, payload: GOS_NOTHING } };
  if (kind.case !== "append" || !kind.value.records.includes(NO_BYTES)) return undefined;
  return { case: "append", value: { ...kind.value, records: kind.value.records.map((data) => (data === NO_BYTES ? GOS_NOTHING : data)) } };
}
