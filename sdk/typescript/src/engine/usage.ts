import { EventSchema, type Event } from "../gen/api/workers_pb.js";
import { toBinary } from "../protobuf.js";

// Code branches on the sums, so these must never change, and must be the same in every SDK.
const MAX_HISTORY_STEPS = 10_000;
const MAX_HISTORY_BYTES = 8 << 20;
const EVENT_OVERHEAD_BYTES = 48;
const EFFECT_OVERHEAD_BYTES = 32;

/**
 * The part of the history that lies before a point in the code. It leaves out the branches that run beside that point, since how far
 * they have come differs at a replay.
 */
export class Usage {
  constructor(
    public steps: number = 0,
    public bytes: number = 0,
    /** The true size of the events, of which `bytes` can be a small part. */
    public storedBytes: number = 0,
    public warned: boolean = false,
  ) {}

  add(event: Event): void {
    const { name, result, failure, effects } = event;
    this.storedBytes +=
      result.length +
      (failure || effects.length > 0
        ? toBinary(EventSchema, { ...event, result: result.subarray(0, 0) }).length
        : EVENT_OVERHEAD_BYTES + name.length);
    this.steps++;
    this.bytes += EVENT_OVERHEAD_BYTES + Buffer.byteLength(name) + result.length;
    if (failure) this.bytes += failure.causes.reduce((sum, { details }) => sum + details.length, Buffer.byteLength(failure.message));
    for (const effect of effects) {
      this.bytes += EFFECT_OVERHEAD_BYTES + Buffer.byteLength(effect.name);
      for (const job of effect.jobs) this.bytes += EFFECT_OVERHEAD_BYTES + job.payload.length;
    }
  }

  /** Is `share`, unless the events are far larger than that assumes. */
  get fullness(): number {
    return Math.max(this.share, this.storedBytes / MAX_HISTORY_BYTES / 1.25);
  }

  get share(): number {
    return Math.max(this.steps / MAX_HISTORY_STEPS, this.bytes / MAX_HISTORY_BYTES);
  }
}
