import { createHash } from "node:crypto";
import { Halt, MAX_TIMER_MS } from "../async.js";
import { MAX_DURATION_MS } from "../driver/limits.js";
import type { Turn } from "../driver/turn.js";
import { enclosing, unreplayed } from "../enclosing.js";
import { isMisuse, isPermanent, recordOf } from "../failure.js";
import type { Condition, Effect } from "../gen/api/command_pb.js";
import type { Failure } from "../gen/api/runs_pb.js";
import type { Execution } from "./execution.js";

/** How a step's code is tried. */
export interface Policy {
  timeoutMs: number;
  maxAttempts: number;
  firstDelayMs: number;
  maxDelayMs: number;
}

/** What one execution of a step's code gave. Only a commit has more than a result or a failure. */
export interface Product {
  result?: Uint8Array;
  failure?: Failure;
  /** The failure is the step's outcome. */
  permanent?: boolean;
  /** The failure is a mistake that only other code can mend. */
  misuse?: boolean;
  /** The failure is Keelson's, and not the step's. */
  heldUp?: boolean;
  conditions?: Condition[];
  effects?: Effect[];
  sent?: Effect[];
  turn?: Turn;
  /** It has read a busy key in another partition, and so could take no turn. */
  readBusyKey?: boolean;
}

export function failedWith(thrown: unknown): Product {
  return { failure: recordOf(thrown), permanent: isPermanent(thrown), misuse: isMisuse(thrown) };
}

/** Doubles with each failure. */
export function delayAfter(failures: number, { firstDelayMs, maxDelayMs }: Policy): bigint {
  return jitter(Math.min(firstDelayMs * 2 ** (failures - 1), maxDelayMs, MAX_DURATION_MS));
}

/** The upper half is random, so that runs that failed together do not return together. */
export function jitter(ms: number): bigint {
  return BigInt(Math.ceil(ms * (1 - Math.random() / 2)));
}

/**
 * It must never change, or a call that is retried across an upgrade, or by another SDK, would apply twice. `keyPath` is made of names
 * and not of step numbers, so a call that is under way keeps its key if other steps are put in front of it.
 */
export function idempotencyKey(namespace: string, runId: string, keyPath: string, incarnation: Uint8Array): string {
  return createHash("sha256").update(`${namespace}\0${runId}\0${keyPath}\0`).update(incarnation).digest("hex").slice(0, 32);
}

/** One execution of a step's code. */
export class Attempt extends Halt {
  #controller?: AbortController;
  /** What a commit's code has read so far. That is needed even if the code never returns. */
  reads?: Condition[];
  /** Stops waiting for the code if it has blocked its own run, as by a step inside it. The run would otherwise be held until the time-out. */
  blocked?: (run: object) => void;

  /** The code's waits for the cluster that have not ended, the oldest first. */
  #waits?: Set<{ began: number }>;
  /** The shortest wait that is held against Keelson. Quicker requests are the code's own work, however many it makes. */
  #slowMs = 0;
  /** For how long Keelson has kept slow requests waiting, and when the last of them ended. */
  #waitedMs = 0;
  #waitEndedMs = -Infinity;

  beginWait(): () => void {
    const wait = { began: performance.now() };
    (this.#waits ??= new Set()).add(wait);
    return () => {
      this.#waits!.delete(wait);
      this.#countWait(wait.began);
    };
  }

  /** It counts no time twice, though waits may overlap. */
  #countWait(beganMs: number): void {
    const now = performance.now();
    if (now - beganMs < this.#slowMs) return;
    this.#waitedMs = Math.max(this.#waitedMs + now - Math.max(beganMs, this.#waitEndedMs), now - beganMs);
    this.#waitEndedMs = now;
  }

  /** Whether Keelson has kept the code's requests waiting for so long, as in an outage or for a turn on a busy key. */
  #hasWaited(ms: number): boolean {
    const [oldest] = this.#waits ?? [];
    if (oldest) this.#countWait(oldest.began);
    return this.#waitedMs >= ms;
  }

  /** A step's code may use the client, since no replay runs it. */
  check(): void {}

  /** It is made only when asked for. Most code never does, and it would cost more than that code. */
  get signal(): AbortSignal {
    this.#controller ??= new AbortController();
    if (this.aborted) this.#controller.abort(this.reason);
    return this.#controller.signal;
  }

  override abort(reason: Error): void {
    super.abort(reason);
    unreplayed(() => this.#controller?.abort(reason)); // Its listeners are part of the step's code.
  }

  /** Calls `code` at once. A promise cannot be stopped, so at the time-out it is only told to stop, and no longer waited for. */
  static make(run: Execution, name: string, timeoutMs: number, code: (attempt: Attempt) => Promise<Product>): Promise<Product> {
    return new Promise((resolve) => {
      const attempt = new Attempt();
      attempt.#slowMs = timeoutMs / 20;
      const { workload } = run.lease!.config;
      let abandoned = false;
      let settled = false;
      const end = (product: Product) => (clearTimeout(timer), workload.remove(attempt), run.endAttempt(attempt), resolve(product));
      const settle = (product: Product) => {
        if (settled) return;
        settled = true;
        if (abandoned) workload.countAbandoned(name, -1);
        else end(product);
      };
      attempt.blocked = (which) => which === run && settle(failedWith(new Error("the step's code has blocked its run")));
      const timeOut = () => {
        const reason = new DOMException(`the attempt took longer than ${timeoutMs} ms`, "TimeoutError");
        abandoned = true;
        workload.countAbandoned(name, 1);
        const heldUp = attempt.#hasWaited(timeoutMs / 4) || !run.lease!.isSure;
        end({ ...failedWith(reason), heldUp, conditions: attempt.reads?.slice() });
        attempt.abort(reason);
      };
      const timer = setTimeout(timeOut, Math.min(timeoutMs, MAX_TIMER_MS));
      run.beginAttempt(attempt);
      workload.add(attempt, run);
      enclosing.run(attempt, code, attempt).then(settle, (thrown: unknown) => settle(failedWith(thrown)));
    });
  }
}
