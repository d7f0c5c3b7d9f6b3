// Small tools for waiting.

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Calls `listener` when a signal aborts, unless the function that it returns is called first. Thousands of requests may
 * share a signal, and Node keeps its listeners in a list that it searches, so each signal gets only one of ours.
 */
export function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (signal?.aborted) listener();
  if (!signal || signal.aborted) return ignore;
  const all = listeners.get(signal) ?? new Set();
  if (!listeners.has(signal)) {
    listeners.set(signal, all);
    signal.addEventListener("abort", () => all.forEach((each) => each()), { once: true });
  }
  all.add(listener);
  return () => void all.delete(listener);
}

export function ignore(): void {}

/** The reason for aborting what has ended anyway. Without one, each abort would make an error with a stack. */
export const OVER = new Error("it is over");

/** A controller that also aborts with its parents. Its owner must abort it in the end, so that they let go of it. */
export function childOf(...parents: (AbortSignal | undefined)[]): AbortController {
  const child = new AbortController();
  for (const parent of parents) {
    const forget = onAbort(parent, () => child.abort(parent?.reason));
    onAbort(child.signal, forget);
  }
  return child;
}

/** Node fires a longer timer at once. */
export const MAX_TIMER_MS = 2 ** 31 - 1;

/** Resolves after `ms`, or as soon as the signal aborts. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => (forget(), resolve()), Math.min(Math.max(ms, 0), MAX_TIMER_MS));
    const forget = onAbort(signal, () => (clearTimeout(timer), resolve()));
  });
}

/** Runs `work` with a signal that aborts after `ms`, or with its parent. */
export async function within<T>(ms: number, parent: AbortSignal | undefined, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const limit = childOf(parent);
  const timer = setTimeout(() => limit.abort(new Error("no answer came in time")), Math.min(Math.max(ms, 0), MAX_TIMER_MS));
  try {
    return await work(limit.signal);
  } finally {
    clearTimeout(timer);
    limit.abort(OVER);
  }
}

const MIN_BACKOFF_MS = 2;
const MAX_BACKOFF_MS = 250;

/** Spaces out retries by a random time whose bound doubles. */
export class Backoff {
  #boundMs = 0;

  wait(signal?: AbortSignal): Promise<void> {
    this.#boundMs = Math.min(Math.max(2 * this.#boundMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS);
    return sleep(this.#boundMs * (0.25 + 0.75 * Math.random()), signal);
  }
}

/** Wakes all who wait for something to change. They look for themselves whether it has. */
export class Bell {
  readonly #waiting = new Set<() => void>();

  /** Resolves at the next ring, or as soon as the signal aborts. */
  next(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => (forget(), resolve());
      this.#waiting.add(wake);
      const forget = onAbort(signal, () => (this.#waiting.delete(wake), resolve()));
    });
  }

  ring(): void {
    if (this.#waiting.size === 0) return;
    this.#waiting.forEach((wake) => wake());
    this.#waiting.clear();
  }
}

/** Lets in up to some weight at a time, and the rest in order. */
export class Room {
  #free: number;
  #first?: Entrant;
  #last?: Entrant;

  constructor(size: number) {
    this.#free = size;
  }

  /** Is or resolves to true once the weight is in, or to false if the signal aborts first. */
  enter(weight: number, signal?: AbortSignal): true | Promise<boolean> {
    if (!this.#first && weight <= this.#free) {
      this.#free -= weight;
      return true;
    }
    return new Promise((resolve) => {
      const entrant: Entrant = { weight, admit: () => (forget(), resolve(true)) };
      if (this.#first) this.#last!.next = entrant;
      else this.#first = entrant;
      this.#last = entrant;
      const forget = onAbort(signal, () => ((entrant.weight = 0), resolve(false)));
    });
  }

  leave(weight: number): void {
    for (this.#free += weight; this.#first && this.#first.weight <= this.#free; this.#first = this.#first.next) {
      this.#free -= this.#first.weight;
      this.#first.admit();
    }
  }
}

interface Entrant {
  weight: number;
  admit(): void;
  next?: Entrant;
}
