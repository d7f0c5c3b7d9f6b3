import { within } from "../async.js";
import { partOf, type Driver } from "../driver/driver.js";
import { MAX_ABANDONED_ATTEMPTS } from "../driver/limits.js";
import { codeOf } from "../errors.js";
import type { Command } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";

/** Bounds the results that are kept. The oldest make room. */
const MAX_LATE_BYTES = 32 << 20;
const SEND_PATIENCE_MS = 60_000;
const RESEND_MS = 1000;

/**
 * The results of calls that succeeded after their time-outs, by idempotency key. If the worker comes to such a call again while it is
 * still open, it records that result, and does not make the call once more.
 */
export class LateSuccesses {
  readonly #results = new Map<string, Uint8Array>();
  #bytes = 0;

  add(key: string, result: Uint8Array): void {
    this.take(key);
    this.#results.set(key, result);
    this.#bytes += result.length;
    for (const oldest of this.#results.keys()) {
      if (this.#results.size <= MAX_ABANDONED_ATTEMPTS && this.#bytes <= MAX_LATE_BYTES) return;
      this.take(oldest);
    }
  }

  take(key: string): { result: Uint8Array } | undefined {
    const result = this.#results.get(key);
    if (!result) return undefined;
    this.#results.delete(key);
    this.#bytes -= result.length;
    return { result };
  }

  /**
   * Tells home, since the run may be with another worker, or with none. Home puts that off while a holder is at work in another branch.
   * If it fails, the call is made again under its key.
   */
  send(driver: Driver, key: string, command: () => Command): void {
    if (!this.#results.has(key)) return;
    const tell = async (limit: AbortSignal) => {
      const { event, refusal } = partOf(await driver.apply(command(), limit), "step");
      if (event) this.take(key);
      return refusal?.code;
    };
    void within(SEND_PATIENCE_MS, undefined, tell)
      .catch(codeOf)
      .then((code) => code === Code.WRONG_STATUS && setTimeout(() => this.send(driver, key, command), RESEND_MS).unref());
  }
}
