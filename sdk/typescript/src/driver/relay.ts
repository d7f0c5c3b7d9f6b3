// Renewals while the event loop is held up.
//
// Handlers that are resumed by their own files, timers or requests can block back to back, within one turn of the event loop. No
// socket is served meanwhile, and under TLS not even a second write would leave. So between two such callbacks, the renewals that
// are due are handed to a thread, which sends them on a connection of its own. The thread does nothing unasked, so a process that
// hangs renews nothing. It is started only when a turn has taken long, or for a lease that is too short to wait for that.

import { createHook } from "node:async_hooks";
import { promiseHooks } from "node:v8";
import { MessageChannel, receiveMessageOnPort, Worker, type MessagePort } from "node:worker_threads";
import { Bell, childOf, ignore, leaseClock, MAX_TIMER_MS, OVER } from "../async.js";
import { unreplayed } from "../enclosing.js";
import { messageOf } from "../errors.js";
import { LayoutSchema } from "../gen/api/cluster_pb.js";
import { CommandSchema, ResultSchema, type Result } from "../gen/api/command_pb.js";
import { create, fromBinary, toBinary } from "../protobuf.js";
import { YoungMap } from "../young.js";
import type { Driver, EffectInit } from "./driver.js";

/** The holders are looked at no more often than this, and not at all in a shorter turn. */
const LOOK_EVERY_MS = 20;
/** A turn counts as long once it has taken this share of a lease. */
const LONG_TURN_SHARE = 0.1;
/** A turn that has taken so many leases is taken for an endless one, such as a loop of microtasks or through `process.nextTick`. */
const MAX_TURN_LEASES = 20;
/** The thread needs about 0.3 s of a processor to start. On a busy machine, a lease shorter than this could be over by then. */
const SHORT_LEASE_MS = 3000;

/** What the thread is asked to send for one driver. */
export interface Errand {
  addrs: string[];
  token?: string;
  caFile?: string;
  namespace: string;
  layout: Uint8Array;
  renewals: { id: number; command: Uint8Array; leaseMs: number }[];
}

/** What the thread says of a renewal. It has a result only if that was granted. The first, which is of none, says that the thread runs. */
export interface Report {
  id: number;
  result?: Uint8Array;
}

/** One renewal for the thread to send. */
export interface Renewal {
  effect: EffectInit;
  slot?: number;
  /** Is given a time on the lease clock before which no copy was sent. A failure is left for the holder's own renewals to find. */
  granted(sent: number, result: Result["kind"]): void;
}

export interface Holder {
  driver: Driver;
  leaseMs: number;
  /** When the last renewal that was granted was sent. */
  since(): number;
  /** Gives nothing if the lease needs none. */
  renewal(): Renewal | undefined;
}

/** Has when the thread was last asked for each. */
const holders = new YoungMap<Holder, { askedMs: number }>();
const underWay = new Map<number, { holder: Holder; granted(result: Uint8Array): void }>();
let lastId = 0;
/** It is null if there can be no thread, as in a bundle that lacks its file. Leases are then renewed by the event loop alone. */
let thread: MessagePort | null | undefined;
let isStarting = false;
/** Is set once a thread has failed. A module that $NODE_OPTIONS preloads may be needed to find the SDK's, or may throw in a thread. */
let omitsPreloads = false;
/** Rings at each report of the thread, and when that ends. */
const heard = new Bell();
let stopWatching: () => void = ignore;
let turnBeganMs: number | undefined;
let lookedMs = 0;
let willLook = false;

/** Is awaited before leases of this length are taken. */
export async function prepareRelay(leaseMs: number, signal: AbortSignal): Promise<void> {
  if (leaseMs < SHORT_LEASE_MS && startThread() && isStarting) await heard.next(signal);
}

/** Has a lease renewed during long turns, until what this gives is called. */
export function renewInLongTurns(holder: Holder): () => void {
  if (holders.size === 0) stopWatching = watch();
  holders.set(holder, { askedMs: -Infinity });
  return () => void (holders.delete(holder) && holders.size === 0 && stopWatching());
}

/** The hook for callbacks overlooks promises that are older than it, and the one for promises overlooks timers and I/O. */
function watch(): () => void {
  const [callbacks, stopPromises] = [createHook({ before: beforeCallback }).enable(), promiseHooks.onBefore(beforeCallback)];
  return () => (callbacks.disable(), stopPromises());
}

/** Whether the thread still has something to send for this holder. */
export function isRelaying(holder: Holder): boolean {
  return [...underWay.values()].some((renewal) => renewal.holder === holder);
}

/** Resolves once the thread has nothing more to send for this holder, or the signal aborts. */
export async function relayed(holder: Holder, signal: AbortSignal): Promise<void> {
  while (!signal.aborted && isRelaying(holder)) await heard.next(signal);
}

/** It looks before each callback and each continuation of a promise. The tick is for the last of them. */
function beforeCallback(): void {
  noteProgress();
  if (willLook) return;
  willLook = true;
  process.nextTick(() => ((willLook = false), noteProgress()));
  if (turnBeganMs !== undefined) return;
  turnBeganMs = performance.now();
  setImmediate(() => (turnBeganMs = undefined));
}

/** Is called when a piece of the user's code has ended. */
export function noteProgress(): void {
  if (turnBeganMs === undefined) return;
  const now = performance.now();
  if (now - Math.max(turnBeganMs, lookedMs) < LOOK_EVERY_MS) return;
  relayDue(now - turnBeganMs);
  lookedMs = performance.now();
}

function relayDue(turnMs: number): void {
  collect();
  const [now, errands] = [leaseClock(), new Map<Driver, Errand["renewals"]>()];
  for (const [holder, last] of holders) {
    const { driver, leaseMs } = holder;
    if (turnMs < LONG_TURN_SHARE * leaseMs || turnMs > MAX_TURN_LEASES * leaseMs || driver.connection.life.aborted) continue;
    if (now >= holder.since() + leaseMs || !startThread() || now < Math.max(holder.since(), last.askedMs) + leaseMs / 3) continue;
    const renewal = holder.renewal();
    if (!renewal) continue;
    last.askedMs = now;
    const { recovered } = driver.connection.layout;
    const granted = (result: Uint8Array) => {
      // After a recovery, the grant may be that of nodes which were given up.
      if (driver.connection.layout.recovered === recovered) renewal.granted(now, fromBinary(ResultSchema, result).kind);
    };
    underWay.set(++lastId, { holder, granted });
    const command = toBinary(CommandSchema, create(CommandSchema, { slot: renewal.slot, effects: [{ kind: renewal.effect }] }));
    if (!errands.has(driver)) errands.set(driver, []);
    errands.get(driver)!.push({ id: lastId, command: new Uint8Array(command), leaseMs });
  }
  for (const [{ connection, namespace }, renewals] of errands) {
    const layout = new Uint8Array(toBinary(LayoutSchema, connection.layout));
    thread!.postMessage({ ...connection.directions, namespace, layout, renewals } satisfies Errand);
  }
}

function startThread(): boolean {
  if (thread !== undefined) return thread !== null;
  thread = null;
  try {
    unreplayed(() => {
      const { port1, port2 } = new MessageChannel();
      const env = omitsPreloads ? { ...process.env, NODE_OPTIONS: "" } : undefined;
      const options = { workerData: port2, transferList: [port2], execArgv: [], env };
      let failure: unknown = "it has ended";
      new Worker(new URL("./relay-thread.js", import.meta.url), options)
        .on("error", (error) => (failure = error))
        .on("exit", () => threadEnded(failure))
        .unref();
      (thread = port1).on("message", hear).unref();
      isStarting = true;
    });
  } catch (error) {
    warnOfNoThread(error); // The process may be forbidden to have threads.
  }
  return thread !== null;
}

function threadEnded(failure: unknown): void {
  underWay.clear();
  if (!omitsPreloads && process.env.NODE_OPTIONS) {
    [omitsPreloads, thread] = [true, undefined];
    if (startThread()) return; // Its first report rings.
  } else {
    thread = null;
    warnOfNoThread(failure);
  }
  heard.ring();
}

function warnOfNoThread(failure: unknown): void {
  process.emitWarning(
    `keelson: the thread that renews leases while the event loop is blocked cannot run, so short blocks can add up to a lost lease: ${messageOf(failure)}`,
  );
}

function hear({ id, result }: Report): void {
  isStarting = false;
  heard.ring();
  if (result) underWay.get(id)?.granted(result);
  underWay.delete(id);
}

/** Takes in the outcomes that have come, without a turn of the event loop. */
export function collect(): void {
  for (let next; underWay.size > 0 && thread && (next = receiveMessageOnPort(thread));) hear(next.message as Report);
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
