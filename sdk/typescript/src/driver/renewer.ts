// Renewals while the event loop is held up.
//
// No socket is served during a turn of the event loop, so a thread watches that loop through shared memory. It is told in advance
// how to renew each lease, and does so on a connection of its own while a turn is long for a good reason: callbacks keep beginning,
// or the one that blocks is a step, a handler or a codec which is within its time. A process that is frozen stops the thread too,
// and one that hangs in any other code gets no renewals from it.
//
// The thread goes on for one lease after a long turn. The node has dropped the silent links by then, so the event loop must dial anew.

import { createHook } from "node:async_hooks";
import { promiseHooks } from "node:v8";
import { MessageChannel, receiveMessageOnPort, Worker, type MessagePort } from "node:worker_threads";
import { Bell, childOf, ignore, leaseClock, MAX_TIMER_MS, OVER } from "../async.js";
import { shared } from "../copies.js";
import { enclosing, unreplayed, type Enclosure } from "../enclosing.js";
import { runCode, type Ending } from "../ending.js";
import { messageOf } from "../errors.js";
import { LayoutSchema, type Layout } from "../gen/api/cluster_pb.js";
import { toBinary } from "../protobuf.js";
import { YoungMap } from "../young.js";
import { beginPiece, endPieces } from "./blocks.js";
import type { Driver } from "./driver.js";
import { Loop, processClock, type Grant, type News, type Renewal, type Update } from "./loop-state.js";
import { RENEWER_SOURCE } from "./renewer-source.js";

/** The user's code that has no time-out, which is a handler or a payload codec, is taken to hang once it has blocked for so long. */
const MAX_BLOCK_MS = 300_000;
/** Whoever sets a short lease wants a hang found soon. So a handler may block for only so many of its leases. */
const MAX_BLOCK_LEASES = 10;
/** After a shorter turn, news can wait for the next one. */
const LONG_TURN_MS = 500;

export interface ThreadData {
  port: MessagePort;
  loop: Float64Array;
  /** Counts the rounds of renewals that the thread has under way. */
  sending: Int32Array;
  /** When the event loop's `performance.now` was 0, on the process's clock. */
  originMs: number;
}

export interface Holder {
  driver: Driver;
  leaseMs: number;
  renewal(): Renewal;
  /** Is given times on the lease clock: no copy was sent before the first, and the answer had come by the second. */
  granted(sent: number, answered: number, news?: News): void;
  /** Is called now and then in a long turn, when timers may be overdue, and before the code that has only awaited an immediate. */
  inLongTurn?(): void;
}

const loop = new Float64Array(new SharedArrayBuffer(Float64Array.BYTES_PER_ELEMENT * Loop.LENGTH));
const sending = new Int32Array(new SharedArrayBuffer(Int32Array.BYTES_PER_ELEMENT));
const kept = new YoungMap<number, { holder: Holder; recovered: Layout["recovered"] }>();
/** What the thread knows of each driver. */
const told = new WeakMap<Driver, { id: number; layout: Layout }>();
/** The leases whose changes the thread has yet to hear of. An end can wait until the turn is over, and anything else is urgent. */
let [changed, isUrgent] = [[] as number[], false];
let lastId = 0;
/** When the turn began, or last caught up with the thread. */
let caughtUpMs = 0;
/** Has the code that has run since then, once the turn is long. */
let inLongTurn: Set<Enclosure> | undefined;
/** It is null if the process can have no thread. Leases are then renewed by the event loop alone. */
let thread: MessagePort | null | undefined;
let isStarting = false;
/** Rings at each message of the thread, and when that ends. */
const heard = new Bell();
let stopWatching: () => void = ignore;

/** Each copy of the SDK has a thread of its own, which must hear of the code that the others call. */
const running = shared("running", { mayBlockMs: 0, watchers: [] as ((mayBlockMs: number) => void)[] });
running.watchers.push(noteInThisCopy);

/** Is awaited before leases are taken, since the thread can be slow to start on a busy machine. */
export async function prepareRenewer(signal?: AbortSignal): Promise<void> {
  if (thread === undefined) startThread();
  if (isStarting) await heard.next(signal);
}

/** Has the thread renew one lease during long turns. */
export class Renewer {
  readonly #id = ++lastId;

  constructor(private readonly holder: Holder) {}

  /** Begins, or brings the thread up to date with the holder's renewal and its cluster's layout. */
  keep(): void {
    if (kept.size === 0) stopWatching = watch();
    kept.set(this.#id, { holder: this.holder, recovered: this.holder.driver.connection.layout.recovered });
    changed.push(this.#id);
    isUrgent = true;
    beginTurn();
  }

  stop(): void {
    if (!kept.delete(this.#id)) return;
    changed.push(this.#id);
    beginTurn();
    if (kept.size === 0) stopWatching();
  }
}

/** Whether the thread may still send a renewal for a lease whose renewer has stopped. */
export function isRenewing(): boolean {
  publish();
  return !!thread && Atomics.load(sending, 0) > 0;
}

/** Resolves once it will not, or the signal aborts. */
export async function renewalsEnded(signal: AbortSignal): Promise<void> {
  while (!signal.aborted && isRenewing()) await heard.next(signal);
}

/** Calls code that may block for so long without the loss of a lease. Past its first await, its enclosure decides. */
export function mayBlock<T>(code: () => T, ms: number = MAX_BLOCK_MS): T {
  const outerMs = running.mayBlockMs;
  noteProgress(ms);
  try {
    return code();
  } finally {
    noteProgress(outerMs);
  }
}

/** Calls the handler of a job or a record, which may block at any point. */
export function runHandler(leaseMs: number, handle: () => unknown): Promise<Ending<unknown>> {
  const handler: Enclosure = { check: ignore, mayBlockMs: Math.min(MAX_BLOCK_LEASES * leaseMs, MAX_BLOCK_MS) };
  return runCode("handler", () => mayBlock(() => enclosing.run(handler, handle), handler.mayBlockMs));
}

/** The hook for callbacks overlooks promises that are older than it, and the one for promises overlooks timers and I/O. */
function watch(): () => void {
  const before = () => noteInThisCopy((running.mayBlockMs = enclosing.getStore()?.mayBlockMs ?? 0));
  const [callbacks, stopPromises] = [createHook({ before }).enable(), promiseHooks.onBefore(before)];
  loop[Loop.MAY_BLOCK_MS] = running.mayBlockMs = 0;
  return () => (callbacks.disable(), stopPromises());
}

/** Is called where one piece of code ends, and another begins that may block for so long. */
export function noteProgress(mayBlockMs: number = 0): void {
  running.mayBlockMs = mayBlockMs;
  for (const note of running.watchers) note(mayBlockMs);
}

function noteInThisCopy(mayBlockMs: number): void {
  if (kept.size === 0) return;
  const nowMs = beginPiece();
  loop[Loop.PROGRESS]!++;
  loop[Loop.MAY_BLOCK_MS] = mayBlockMs;
  beginTurn();
  if (isUrgent) publish();
  const isDue = nowMs - caughtUpMs >= LONG_TURN_MS;
  if (isDue) inLongTurn ??= new Set();
  if (inLongTurn) for (let code = enclosing.getStore(); code; code = code.outer) inLongTurn.add(code);
  if (!isDue) return;
  // A chain of promises never ends its turn. News runs the user's listeners, which must not run inside a hook.
  caughtUpMs = nowMs;
  unreplayed(() => queueMicrotask(catchUp));
}

function beginTurn(): void {
  if (loop[Loop.TURN_BEGAN_MS] !== 0) return;
  const [leaseNow, now] = [leaseClock(), performance.now()];
  [loop[Loop.CLOCK_LEAD_MS], loop[Loop.TURN_BEGAN_MS]] = [leaseNow - now, now];
  caughtUpMs = now;
  setImmediate(endTurn);
}

function catchUp(): void {
  collect();
  for (const { holder } of [...kept.values()]) holder.inLongTurn?.();
  const codes = [...(inLongTurn ?? [])];
  inLongTurn?.clear();
  for (const code of codes) code.inLongTurn?.();
}

function endTurn(): void {
  if (performance.now() - loop[Loop.TURN_BEGAN_MS]! >= LONG_TURN_MS) catchUp();
  inLongTurn = undefined;
  loop[Loop.TURN_BEGAN_MS] = 0;
  endPieces();
  publish();
}

function publish(): void {
  if (changed.length === 0) return;
  const update: Update = { destinations: new Map(), orders: new Map() };
  for (const id of changed) {
    const holder = kept.get(id)?.holder;
    update.orders.set(id, holder && { ...holder.renewal(), leaseMs: holder.leaseMs, destination: destinationOf(holder.driver, update) });
  }
  [changed, isUrgent] = [[], false];
  thread?.postMessage(update);
}

/** Gives the id by which the thread knows a driver, and adds to the update what it does not know yet. */
function destinationOf(driver: Driver, update: Update): number {
  const [{ connection, namespace }, known] = [driver, told.get(driver)];
  if (known?.layout === connection.layout) return known.id;
  const id = known?.id ?? ++lastId;
  told.set(driver, { id, layout: connection.layout });
  update.destinations.set(id, { ...connection.directions, namespace, layout: new Uint8Array(toBinary(LayoutSchema, connection.layout)) });
  return id;
}

function startThread(): void {
  try {
    unreplayed(() => {
      const { port1, port2 } = new MessageChannel();
      const workerData: ThreadData = { port: port2, loop, sending, originMs: -performance.now() + processClock() };
      const env = { ...process.env, NODE_OPTIONS: "" }; // A module that it preloads may throw in a thread.
      let failure: unknown = "it has ended";
      // Passing on the thread's output would make the process's own pipes non-blocking, so that a large writeSync fails.
      const ownOutput = { stdout: true, stderr: true };
      const worker = new Worker(RENEWER_SOURCE, { eval: true, workerData, transferList: [port2], execArgv: [], env, ...ownOutput })
        .on("error", (error) => (failure = error))
        .on("exit", () => doWithoutThread(failure));
      port1.once("message", () => worker.unref());
      (thread = port1).on("message", hear).unref();
      isStarting = true;
    });
  } catch (error) {
    doWithoutThread(error); // The process may be forbidden to have threads.
  }
}

function doWithoutThread(failure: unknown): void {
  thread = null;
  hear(undefined);
  process.emitWarning(
    `keelson: the thread that renews leases while the event loop is blocked cannot run, so code that blocks can lose its lease: ${messageOf(failure)}`,
  );
}

function hear(grant: Grant | undefined): void {
  isStarting = false;
  heard.ring();
  const lease = grant && kept.get(grant.id);
  // After a recovery, the grant may be that of nodes which were given up.
  if (!lease || lease.holder.driver.connection.layout.recovered !== lease.recovered) return;
  lease.holder.granted(grant.sentMs + grant.leadMs, grant.answeredMs - performance.now() + leaseClock(), grant.news);
}

/** Takes in the grants that have come, without a turn of the event loop. */
export function collect(): void {
  for (let next; thread && (next = receiveMessageOnPort(thread));) hear(next.message as Grant | undefined);
}

/** Is `within` up to a time on the lease clock, which the thread's renewals may move. */
export async function until<T>(end: () => number, parent: AbortSignal | undefined, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const limit = childOf(parent);
  const wait = () => setTimeout(check, Math.min(Math.max(end() - leaseClock(), 0), MAX_TIMER_MS));
  const check = () => {
    collect();
    if (leaseClock() < end()) timer = wait();
    else limit.abort(new Error("no answer came in time"));
  };
  let timer = wait();
  try {
    return await work(limit.signal);
  } finally {
    clearTimeout(timer);
    limit.abort(OVER);
  }
}
