import type { Event } from "../gen/api/workers_pb.js";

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
    public warned: boolean = false,
  ) {}

  add({ name, result, failure, effects }: Event): void {
    this.steps++;
    this.bytes += EVENT_OVERHEAD_BYTES + Buffer.byteLength(name) + result.length;
    if (failure) this.bytes += failure.causes.reduce((sum, { details }) => sum + details.length, Buffer.byteLength(failure.message));
    for (const effect of effects) {
      this.bytes += EFFECT_OVERHEAD_BYTES + Buffer.byteLength(effect.name);
      for (const job of effect.jobs) this.bytes += EFFECT_OVERHEAD_BYTES + job.payload.length;
    }
  }

  get share(): number {
    return Math.max(this.steps / MAX_HISTORY_STEPS, this.bytes / MAX_HISTORY_BYTES);
  }
}
