import { unreplayed } from "./enclosing.js";

/** The least time between two warnings about what may happen to thousands of jobs or runs at once. */
const WARNING_GAP_MS = 1000;

/** Hears of trouble that there is nobody to throw to. `console` will do. */
export interface Logger {
  /** Something has failed that will be tried again. */
  warn(message: string): void;
  /** Something needs a person. */
  error(message: string): void;
}

/** @internal Gives a function that warns, unless it has just done so. */
export function sparingly(logger: Logger, gapMs = WARNING_GAP_MS): (message: string) => void {
  let quietUntil = 0;
  return (message) => {
    if (performance.now() < quietUntil) return;
    quietUntil = performance.now() + gapMs;
    logger.warn(`keelson: ${message}`);
  };
}

/** @internal A logger is no part of the run that it is told about, and so may use a client. */
export function outsideRuns(logger: Logger): Logger {
  return {
    warn: (message) => unreplayed(() => logger.warn(message)),
    error: (message) => unreplayed(() => logger.error(message)),
  };
}
