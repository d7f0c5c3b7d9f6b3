import { AsyncLocalStorage } from "node:async_hooks";
import { shared } from "./copies.js";

/** @internal User code that runs more than once, and so may not use the client as it likes: a Tx's function, or a workflow's code between its steps. */
export interface Enclosure {
  /** For how long the code may block the event loop before its process counts as frozen. */
  readonly mayBlockMs?: number;
  /** The enclosure that it lies in, whose time it uses. */
  readonly outer?: Enclosure;
  /** Throws if the code may not make such a request through the client. */
  check(request: "read" | "write"): void;
  /** Hears of a key that the code has read through the client. */
  noteRead?(namespace: string, key: string): void;
  /** Hears of a scan that the code has made through the client. */
  noteScan?(namespace: string, prefix: string, after: string): void;
  /** Hears that the code waits for the cluster, without having asked to, until what this gives is called. */
  beginWait?(): (() => void) | undefined;
  /** Hears that the code has blocked this run, and may now await a step that never settles. */
  blocked?(run: object): void;
  /** Is called now and then while the code takes part in a turn that keeps the timers from running. */
  inLongTurn?(): void;
}

/** @internal Follows that code through its promises and callbacks. */
export const enclosing = shared("enclosing", new AsyncLocalStorage<Enclosure | undefined>());

/** @internal Calls code that a workflow leads to, but that no replay runs, such as an observer. */
export function unreplayed<T>(code: () => T): T {
  return enclosing.run(undefined, code);
}
