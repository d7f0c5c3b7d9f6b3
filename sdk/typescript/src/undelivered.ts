import { bytes } from "./codec.js";
import { queue, type Queue } from "./queue.js";

/**
 * Has a dead letter for everything that Keelson has accepted and then could not deliver, such as a signal that its run never read.
 * List them with `dead`: `Job.undelivered` says what each was, and `lastError` why it is there. Nothing delivers them later. Once one
 * is dealt with, `discard` it. The payload is a signal's payload or a start's input as it was encoded, and otherwise an encoded effect.
 */
export const undelivered: Queue<Uint8Array> = queue("keelson.undelivered", bytes);
