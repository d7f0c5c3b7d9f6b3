// Small tools for waiting.

import { enclosing } from "./enclosing.js";
import { YoungMap } from "./young.js";

/** Does for the SDK's own requests what an AbortController does, at a small part of the cost. */
export class Halt {
  aborted = false;
  reason: unknown;
  #listeners?: YoungMap<() => void, true>;

  abort(reason: unknown): void {
    if (this.aborted) return;
    [this.aborted, this.reason] = [true, reason];
    for (const listener of this.#listeners?.keys() ?? []) listener();
  }

  listen(listener: () => void): () => void {
    const all = (this.#listeners ??= new YoungMap());
    all.set(listener, true);
    return () => void all.delete(listener);
  }
}

/** What can end a wait. */
export type Abort = AbortSignal | Halt;

/** Thousands of requests may share a signal, and Node keeps its listeners in a list that it searches. So each gets only one of ours. */
const halts = new WeakMap<AbortSignal, Halt>();

function haltOf(signal: AbortSignal): Halt {
  const known = halts.get(signal);
  if (known) return known;
  const halt = new Halt();
  halts.set(signal, halt);
  signal.addEventListener("abort", () => halt.abort(signal.reason), { once: true });
  return halt;
}

/** Calls `listener` when a signal aborts, unless the function that it returns is called first. */
export function onAbort(signal: Abort | undefined, listener: () => void): () => void {
  if (signal?.aborted) listener();
  if (!signal || signal.aborted) return ignore;
  return (signal instanceof Halt ? signal : haltOf(signal)).listen(listener);
}

export function ignore(): void {}

/** A promise that never settles. Whatever awaits it goes no further, not even into a `finally`, and is collected as garbage. */
export function never(): Promise<never> {
  return new Promise(() => {});
}

let draining: Promise<void> | undefined;

/** Resolves once all promises that can go on without I/O or a timer have done so. By then a missing await has shown. */
export function drained(): Promise<void> {
  return (draining ??= new Promise((resolve) => process.nextTick(() => ((draining = undefined), resolve()))));
}

/** For so long, one piece of the user's code may follow another without a turn of the event loop. */
const SLICE_MS = 10;
let sliceBeganMs: number | undefined;
let turning: Promise<void> | undefined;

/**
 * Is asked before the user's code is given the next of many things that are at hand. That code would otherwise go through all of them
 * in microtasks, during which no lease is renewed. It gives a promise if the event loop must turn first. Others may be waiting for
 * the same turn, so the caller then asks again.
 */
export function turnDue(): Promise<void> | undefined {
  if (turning) return turning;
  if (sliceBeganMs === undefined) {
    sliceBeganMs = performance.now();
    setImmediate(() => (sliceBeganMs = undefined));
  } else if (performance.now() - sliceBeganMs > SLICE_MS) {
    // It takes two turns, since a link sends what the timers of the first have asked for in an immediate of its own.
    turning = new Promise((resolve) => setImmediate(() => setImmediate(() => ((turning = undefined), resolve()))));
  }
  return turning;
}

/** Those who wait to be woken, in order. */
class Line {
  #front: (() => void)[] = [];
  #back: (() => void)[] = [];

  get isEmpty(): boolean {
    return this.#front.length + this.#back.length === 0;
  }

  /** Resolves when the caller is woken, or as soon as the signal aborts. */
  join(signal?: Abort): Promise<void> {
    return new Promise((resolve) => {
      const forget = onAbort(signal, resolve);
      this.#back.push(() => (forget(), resolve()));
    });
  }

  wakeFirst(): void {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.reverse(), []];
    this.#front.pop()?.();
  }
}

/** The user's code waits to start, or for an answer. An urgent piece has waited to start already, and has news that will not keep. */
export type Piece = "start" | "answer" | "urgent";

const lines: Record<Piece, Line> = { start: new Line(), answer: new Line(), urgent: new Line() };
/** Is set from when one piece of the user's code is let go until the next may be. */
let isTaken = false;
let isServing = false;

/**
 * Is `turnDue` for code that runs beside other such code. One that begins with an await takes no time at first, so each piece is let go
 * only when the last has gone as far as it can without I/O. A caller who is given a promise asks again.
 */
export function startDue(piece: Piece = "start", signal?: Abort): Promise<void> | undefined {
  if (isTaken) return lines[piece].join(signal);
  const turn = turnDue();
  if (turn) return turn;
  isTaken = true;
  if (!isServing) void serveLines();
  return undefined;
}

/** Wakes one at a time, the urgent first. Of starts and answers, those that have used up a slice come second in the next. */
async function serveLines(): Promise<void> {
  isServing = true;
  const { start, answer, urgent } = lines;
  let [order, last] = [[urgent, answer, start], start];
  for (await drained(); order.some((line) => !line.isEmpty);) {
    for (let turn; (turn = turnDue()); await turn) order = last === start ? [urgent, answer, start] : [urgent, start, answer];
    const next = order.find((line) => !line.isEmpty)!;
    if (next !== urgent) last = next;
    isTaken = false;
    next.wakeFirst();
    await drained();
    isTaken = true;
  }
  isTaken = isServing = false;
}

/** Hands an answer to the user's code when that may go on, since many answers come in one chunk, or else when the signal aborts. */
export async function paced<T>(answer: T, signal?: Abort): Promise<T> {
  let endWait;
  for (let wait; (wait = signal?.aborted ? startDue("urgent") : startDue("answer", signal)); await wait) {
    endWait ??= enclosing.getStore()?.beginWait?.();
  }
  endWait?.();
  return answer;
}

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
export function sleep(ms: number, signal?: Abort): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => (forget(), resolve()), Math.min(Math.max(ms, 0), MAX_TIMER_MS));
    const forget = onAbort(signal, () => (clearTimeout(timer), resolve()));
  });
}

/** Runs `work` with a signal that aborts after `ms`, or with its parent. The time begins anew whenever `progress` rings and `counts`. */
export async function within<T>(
  ms: number,
  parent: AbortSignal | undefined,
  work: (signal: AbortSignal) => Promise<T>,
  progress?: { bell: Bell; counts: () => boolean },
): Promise<T> {
  const limit = childOf(parent);
  const timer = setTimeout(() => limit.abort(new Error("no answer came in time")), Math.min(Math.max(ms, 0), MAX_TIMER_MS));
  const heed = (): void =>
    void progress?.bell.next(limit.signal).then(() => !limit.signal.aborted && progress.counts() && (timer.refresh(), heed()));
  heed();
  try {
    return await work(limit.signal);
  } finally {
    clearTimeout(timer);
    limit.abort(OVER);
  }
}

/** A controller that aborts so long after its parent. Its owner must abort it in the end. */
export function outlive(parent: AbortSignal, ms: number): AbortController {
  const later = new AbortController();
  const forget = onAbort(parent, () => void sleep(ms, later.signal).then(() => later.abort(parent.reason)));
  onAbort(later.signal, forget);
  return later;
}

/** How long a consumer that was told to stop goes on trying to report what it has done. It outlasts a change of leader. */
const STOP_GRACE_MS = 3000;

/**
 * Is `within` for a report that is worth making even while shutting down, but must not hold the shutdown up while the cluster is
 * away. The signal of `work` aborts after `ms`, or a short while after `stop` has.
 */
export function withGrace<T>(ms: number, stop: AbortSignal, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
  return afterGrace(stop, (grace) => within(ms, grace, work));
}

/** Is `withGrace` for work that has a limit of its own. */
export async function afterGrace<T>(stop: AbortSignal, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const grace = new AbortController();
  let timer: NodeJS.Timeout | undefined;
  const forget = onAbort(stop, () => (timer = setTimeout(() => grace.abort(stop.reason), STOP_GRACE_MS)));
  try {
    return await work(grace.signal);
  } finally {
    forget();
    clearTimeout(timer);
  }
}

const MIN_BACKOFF_MS = 2;
const MAX_BACKOFF_MS = 250;

/** Spaces out retries by a random time whose bound doubles. */
export class Backoff {
  #boundMs = 0;

  wait(signal?: Abort): Promise<void> {
    this.#boundMs = Math.min(Math.max(2 * this.#boundMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS);
    return sleep(this.#boundMs * (0.25 + 0.75 * Math.random()), signal);
  }
}

/** Wakes all who wait for something to change. They look for themselves whether it has. */
export class Bell {
  readonly #waiting = new Set<() => void>();

  /** Resolves at the next ring, or as soon as the signal aborts. */
  next(signal?: Abort): Promise<void> {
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
  /** The head of a ring of those who wait. One who gives up leaves it at once, however long those inside stay. */
  readonly #line = { weight: Infinity } as Entrant;

  constructor(size: number) {
    this.#free = size;
    this.#line.before = this.#line.after = this.#line;
  }

  /** Tells whether the weight could enter at once. */
  hasSpace(weight: number): boolean {
    return this.#line.after === this.#line && weight <= this.#free;
  }

  /** Is or resolves to true once the weight is in, or to false if the signal aborts first. */
  enter(weight: number, signal?: Abort): true | Promise<boolean> {
    const line = this.#line;
    if (this.hasSpace(weight)) {
      this.#free -= weight;
      return true;
    }
    return new Promise((resolve) => {
      const admit = () => (forget(), unlink(entrant), resolve(true));
      const entrant: Entrant = { weight, admit, before: line.before, after: line };
      entrant.before.after = line.before = entrant;
      const forget = onAbort(signal, () => (unlink(entrant), resolve(false), this.leave(0)));
    });
  }

  leave(weight: number): void {
    for (this.#free += weight; this.#line.after.weight <= this.#free; this.#line.after.admit()) this.#free -= this.#line.after.weight;
  }
}

interface Entrant {
  weight: number;
  admit(): void;
  before: Entrant;
  after: Entrant;
}

function unlink({ before, after }: Entrant): void {
  [before.after, after.before] = [after, before];
}

/** The wall clock's lead over the monotonic one when that last changed, and the sum of its jumps ahead. */
let [wallLeadMs, skippedMs] = [Date.now() - performance.now(), 0];
/** The wall clock is rounded, and the two are not read at one instant. */
const CLOCK_NOISE_MS = 5;

/**
 * Is `performance.now` for the holder of a lease, which must never count less time than has passed. The monotonic clock stands still
 * while a machine is suspended, so this one also follows each jump ahead of the wall clock. It follows none back.
 */
export function leaseClock(): number {
  const now = performance.now();
  const jumpMs = Date.now() - now - wallLeadMs;
  if (Math.abs(jumpMs) > CLOCK_NOISE_MS) {
    wallLeadMs += jumpMs;
    skippedMs += Math.max(jumpMs, 0);
  }
  return now + skippedMs;
}
