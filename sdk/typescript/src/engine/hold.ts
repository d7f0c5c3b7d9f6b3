import { blockedMs } from "../driver/blocks.js";
import { codeOf } from "../errors.js";
import { Code } from "../gen/api/errors_pb.js";
import { CUT_OFF_GRACE_MS, HOLD_CHECK_MS, UNANSWERED_GRACE_MS } from "./config.js";

/** Leaves out the blocks of the event loop, during which no answer can be read. */
const listeningClock = (): number => performance.now() - blockedMs();

/**
 * Calls `stop` if a run may have been taken from the worker during a call, and gives the function that ends the watch. Compensations
 * wait only so long for such a call, so its end must not depend on any answer. A timer sees to that.
 *
 * `ask` finds out whether a pause or a terminate has taken the run, which the lease does not show.
 */
export function watchHold(lease: { readonly overdueMs: number }, ask: () => Promise<unknown>, stop: () => void): () => void {
  let [isWatching, isAsking, unansweredSinceMs] = [true, false, Infinity];
  let cutOffAtMs = performance.now() + CUT_OFF_GRACE_MS; // It only moves later, so that a step of the wall clock ends no call.
  const question = async (): Promise<void> => {
    [isAsking, unansweredSinceMs] = [true, Math.min(unansweredSinceMs, listeningClock())];
    try {
      await ask();
      unansweredSinceMs = Infinity;
    } catch (error) {
      if (isWatching && codeOf(error) === Code.LEASE_LOST) stop();
    }
    isAsking = false;
  };
  const look = (): void => {
    cutOffAtMs = Math.max(cutOffAtMs, performance.now() + CUT_OFF_GRACE_MS - lease.overdueMs);
    const leftMs = Math.min(cutOffAtMs - performance.now(), unansweredSinceMs + UNANSWERED_GRACE_MS - listeningClock());
    if (leftMs <= 0) return stop();
    timer = setTimeout(look, Math.min(leftMs, HOLD_CHECK_MS)).unref();
    if (!isAsking) void question();
  };
  let timer = setTimeout(look, HOLD_CHECK_MS).unref();
  return () => {
    isWatching = false;
    clearTimeout(timer);
  };
}
