import { millis } from "./codec.js";

/** It leaves time to hand work over before Kubernetes or ECS kills the process, which is after 30 seconds. */
const DEFAULT_STOP_TIMEOUT_MS = 25_000;

/** How a worker or a consumer stops. */
export interface StopOptions {
  /**
   * How long steps or handlers in progress may go on once the signal has aborted or the client is closed. After that their own signals
   * abort, and the work goes to another process without the loss of an attempt. The default is 25 seconds.
   */
  stopTimeoutMs?: number;
}

/** @internal */
export function stopTimeoutOf({ stopTimeoutMs = DEFAULT_STOP_TIMEOUT_MS }: StopOptions): number {
  return Number(millis("stopTimeoutMs", stopTimeoutMs));
}
