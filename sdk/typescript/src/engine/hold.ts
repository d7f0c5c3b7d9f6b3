import type { MessageInitShape } from "@bufbuild/protobuf";
import { leaseClock } from "../async.js";
import type { Driver } from "../driver/driver.js";
import { collect, Renewer } from "../driver/renewer.js";
import { codeOf } from "../errors.js";
import { Code } from "../gen/api/errors_pb.js";
import type { AwaitStepSchema } from "../gen/api/workers_pb.js";
import { CUT_OFF_GRACE_MS, HOLD_CHECK_MS, LEASE_MS, UNANSWERED_GRACE_MS } from "./config.js";

/** A call in progress. */
export interface WatchedCall {
  driver: Driver;
  lease: { readonly overdueMs: number };
  at: MessageInitShape<typeof AwaitStepSchema>;
  /** Finds out whether a pause or a terminate has taken the run, which the lease does not show. */
  ask(): Promise<unknown>;
  cancel(): void;
  stop(): void;
}

/**
 * Calls `stop` if a run may have been taken from the worker during a call, and gives the function that ends the watch. Compensations
 * wait only so long for such a call, so its end must depend neither on any answer nor on what code does to the event loop. So all
 * time counts, and while the loop is held up, the renewer's thread asks in its place.
 */
export function watchHold(call: WatchedCall): () => void {
  let [isWatching, isAsking, answeredMs] = [true, false, performance.now()];
  let cutOffAtMs = answeredMs + CUT_OFF_GRACE_MS; // It only moves later, so that a step of the wall clock ends no call.
  const question = async (): Promise<void> => {
    const sentMs = performance.now();
    isAsking = true;
    try {
      await call.ask();
      answeredMs = Math.max(answeredMs, Math.min(performance.now(), sentMs + UNANSWERED_GRACE_MS)); // It may have lain unread.
    } catch (error) {
      if (isWatching && codeOf(error) === Code.LEASE_LOST) call.stop();
    }
    isAsking = false;
  };
  const look = (): void => {
    collect();
    if (!isWatching) return;
    clearTimeout(timer);
    cutOffAtMs = Math.max(cutOffAtMs, performance.now() + CUT_OFF_GRACE_MS - call.lease.overdueMs);
    const leftMs = Math.min(cutOffAtMs, answeredMs + HOLD_CHECK_MS + UNANSWERED_GRACE_MS) - performance.now();
    if (leftMs <= 0) return call.stop();
    timer = setTimeout(look, Math.min(leftMs, HOLD_CHECK_MS)).unref();
    if (!isAsking) void question();
  };
  let timer = setTimeout(look, HOLD_CHECK_MS).unref();
  const renewer = new Renewer({
    driver: call.driver,
    leaseMs: LEASE_MS,
    renewal: () => ({ effect: { case: "awaitStep", value: { ...call.at, early: true } } }),
    granted(_, answered, news) {
      answeredMs = Math.max(answeredMs, answered - leaseClock() + performance.now());
      if (news === "lost") call.stop();
      else if (news === "canceled") call.cancel();
    },
    inLongTurn: look,
  });
  renewer.keep();
  return () => {
    isWatching = false;
    clearTimeout(timer);
    renewer.stop();
  };
}
