// The thread that renewer.ts starts. It seldom has anything to send, so it connects anew each time.

import { receiveMessageOnPort, workerData } from "node:worker_threads";
import { ignore, MAX_TIMER_MS, within } from "../async.js";
import { codeOf } from "../errors.js";
import { LayoutSchema } from "../gen/api/cluster_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import { fromBinary } from "../protobuf.js";
import { readCaFile } from "./ca-file.js";
import { Connection } from "./connection.js";
import { Driver, partOf } from "./driver.js";
import type { Credentials } from "./link.js";
import { Loop, processClock, type Destination, type Grant, type News, type Order, type Update } from "./loop-state.js";
import type { ThreadData } from "./renewer.js";
import { openStandIn, STAND_IN } from "./stand-in.js";

/** A turn counts as long once it has taken this share of a lease. */
const LONG_TURN_SHARE = 0.1;
/** A turn that has taken so many leases more than its code may block is taken for an endless one, such as a loop of microtasks. */
const MAX_TURN_LEASES = 20;
/** Bounds each half of the rehearsal, for which those who want leases wait. */
const REHEARSAL_MS = 3000;

interface Lease {
  id: number;
  order: Order;
  /** When this thread last sent a renewal, and when it sent the last that was granted. */
  sentMs: number;
  grantedMs: number;
  /** When a long turn was last seen to keep the event loop from renewing it. */
  heldUpMs: number;
  refused?: boolean;
}

const NEVER = { sentMs: -Infinity, grantedMs: -Infinity, heldUpMs: -Infinity };

const { port, loop, sending, originMs } = workerData as ThreadData;
const destinations = new Map<number, Destination>();
const leases = new Map<number, Lease>();
const clock = (): number => processClock() - originMs;
let [seenProgress, progressedMs] = [0, 0];
let nextLook: { atMs: number; timer: NodeJS.Timeout } | undefined;

function apply(update: Update): void {
  for (const [id, destination] of update.destinations) destinations.set(id, destination);
  for (const [id, order] of update.orders) {
    if (order) leases.set(id, { id, ...NEVER, ...leases.get(id), order });
    else leases.delete(id);
    if (order) lookInTimeFor(order);
  }
}

function lookInTimeFor({ leaseMs }: Order): void {
  const ms = Math.min((LONG_TURN_SHARE * leaseMs) / 2, MAX_TIMER_MS);
  if (nextLook && nextLook.atMs <= clock() + ms) return;
  clearTimeout(nextLook?.timer);
  nextLook = { atMs: clock() + ms, timer: setTimeout(look, ms) };
}

function look(): void {
  nextLook = undefined;
  const [now, progress] = [clock(), loop[Loop.PROGRESS]!];
  if (progress !== seenProgress) [seenProgress, progressedMs] = [progress, now];
  for (const { order } of leases.values()) lookInTimeFor(order);
  if (dueAt(now).length > 0) void renewDue(now);
}

/** Gives the leases that the event loop is kept from renewing, or was less than a lease ago, unless it hangs. */
function dueAt(now: number): Lease[] {
  const [beganMs, mayBlockMs] = [loop[Loop.TURN_BEGAN_MS]!, loop[Loop.MAY_BLOCK_MS]!];
  if (beganMs !== 0 && now - progressedMs > mayBlockMs) return [];
  const turnMs = beganMs === 0 ? 0 : now - beganMs;
  return [...leases.values()].filter((lease) => {
    const [{ leaseMs }, { sentMs, grantedMs }] = [lease.order, lease];
    const isEndless = turnMs > MAX_TURN_LEASES * leaseMs + mayBlockMs;
    // An outage does not count against a lease, so only a refusal ends one. But a member's sync that came too late would join anew.
    const isOver = lease.refused || (lease.order.effect.case === "syncGroup" && now >= Math.max(beganMs, grantedMs) + leaseMs);
    if (isEndless || isOver) return false;
    if (turnMs >= LONG_TURN_SHARE * leaseMs) lease.heldUpMs = now;
    return now < lease.heldUpMs + leaseMs && now >= sentMs + leaseMs / 3;
  });
}

/** It counts itself in `sending` before it reads the last updates. So whoever withdraws a lease and then finds 0 there is safe. */
async function renewDue(now: number): Promise<void> {
  Atomics.add(sending, 0, 1);
  for (let next; (next = receiveMessageOnPort(port));) apply(next.message as Update);
  const due = dueAt(now);
  for (const lease of due) lease.sentMs = now;
  const dueFor = (id: number) => due.filter(({ order }) => order.destination === id);
  await Promise.all([...new Set(due.map(({ order }) => order.destination))].map((id) => renewAt(destinations.get(id)!, dueFor(id), now)));
  Atomics.sub(sending, 0, 1);
  port.postMessage(undefined);
}

async function renewAt(destination: Destination, due: Lease[], sentMs: number, standIn?: Credentials["standIn"]): Promise<void> {
  const { addrs, token, caFile, namespace, layout } = destination;
  const credentials = { token, ca: caFile ? () => readCaFile(caFile) : undefined, standIn };
  const reach = { addrs, credentials, zone: "", oneConnection: true, onlyRenews: true };
  const longestMs = due.reduce((most, { order }) => Math.max(most, order.leaseMs), 0);
  const [ours, leadMs] = [fromBinary(LayoutSchema, layout), loop[Loop.CLOCK_LEAD_MS]!];
  const connection = await within(longestMs, undefined, (limit) => Connection.open(reach, limit, ours)).catch(ignore);
  if (!connection) return;
  const driver = new Driver(connection, namespace);
  const renew = async (lease: Lease) => {
    let news: News | undefined;
    try {
      news = await within(sentMs + lease.order.leaseMs - clock(), undefined, (limit) => send(driver, lease.order, limit));
    } catch (error) {
      lease.refused ||= codeOf(error) === Code.LEASE_LOST;
      if (!lease.refused || lease.order.effect.case !== "awaitStep") return; // The holder's own renewals find that too.
      news = "lost";
    }
    lease.grantedMs = Math.max(lease.grantedMs, sentMs);
    if (!standIn) port.postMessage({ id: lease.id, sentMs, answeredMs: clock(), leadMs, news } satisfies Grant);
  };
  await Promise.allSettled(due.map(renew));
  connection.close();
}

async function send(driver: Driver, { effect, slot, slotEnd = 0 }: Order, signal: AbortSignal): Promise<News | undefined> {
  if (effect.case === "awaitStep")
    return partOf(await driver.ask({ kind: effect }, signal), "step").cancelRequested ? "canceled" : undefined;
  for (;;) {
    const result = await driver.applyOne(effect, { slot }, signal);
    if (result.case !== "renew" || (slot = result.value.slotEnd) >= slotEnd) return undefined;
  }
}

/** Code takes several times as long when it first runs. On starved cores, a first renewal would spend half of a lease on that. */
function rehearse(): Promise<void> {
  const leaseMs = BigInt(REHEARSAL_MS);
  const effects: Order["effect"][] = [
    { case: "extend", value: { lease: "1:1@route", leaseMs } },
    { case: "renew", value: { lease: 1n, leaseMs } },
    { case: "syncGroup", value: { group: "group", holding: [{ stream: "stream" }], leaseMs } },
  ];
  const due = effects.map((effect) => ({ id: 0, ...NEVER, order: { effect, destination: 0, leaseMs: REHEARSAL_MS } }));
  return renewAt(STAND_IN, due, clock(), openStandIn);
}

void rehearse().then(() => port.postMessage(undefined));
port.on("message", apply);
