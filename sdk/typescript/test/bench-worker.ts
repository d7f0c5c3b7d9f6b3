// A worker for `tidewell bench --worker-command`. It does what internal/lab/bench/part does in Go, in lines of JSON.

import { once } from "node:events";
import { Session } from "node:inspector/promises";
import { createConnection } from "node:net";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { connect, runWorker, type StepEvent } from "keelson";
import { book } from "../examples/tidewell/booking.js";
import { gateway } from "../examples/tidewell/gateway.js";
import type { Order } from "../examples/tidewell/order.js";

/** Bounds what a killed worker takes with it. */
const REPORT_EVERY_MS = 10;
const STEPS = ["take", "reserve", "second_leg", "announce", "accepted", "charge", "give_back_reserve", "give_back_second_leg"];
const KINDS = ["starting", "acknowledged", "found", "waiting"];
const INSPECTED = 4;
const [PREPARING, READY, FINISHED] = [0, 1, 3];

type Range = [number, number];

interface Assignment {
  Workload: { reserve: string; events: Range; event_bytes: Range };
  Namespace: string;
  Addrs: string[];
  Gateway: string;
}

function bookingOf(name: string): number {
  return Number(name.slice(name.lastIndexOf("b") + 1));
}

/** The audit compares each record with Workload.EventsOf, so these are the same draws: Go's PCG, seeded by SplitMix64. */
function eventsOf(booking: number, seed: bigint, { events, event_bytes }: Assignment["Workload"]): Uint8Array[] {
  const u64 = (x: bigint) => BigInt.asUintN(64, x);
  const scramble = (x: bigint) => {
    x = u64(x + 0x9e3779b97f4a7c15n);
    x = u64((x ^ (x >> 30n)) * 0xbf58476d1ce4e5b9n);
    x = u64((x ^ (x >> 27n)) * 0x94d049bb133111ebn);
    return x ^ (x >> 31n);
  };
  let state = (scramble(seed ^ (3n << 56n)) << 64n) | scramble(BigInt(booking));
  const draw = () => {
    state = BigInt.asUintN(128, state * 0x2360ed051fc65da44385df649fccf645n + 0x5851f42d4c957f2d14057b7ef767814fn);
    let high = state >> 64n;
    high = u64((high ^ (high >> 32n)) * 0xda942042e4dd58b5n);
    return u64((high ^ (high >> 48n)) * (u64(state) | 1n));
  };
  const whole = ([least, most]: Range) => least + Math.floor((Number(draw() >> 11n) / 2 ** 53) * (most - least + 1));
  return Array.from({ length: whole(events) }, (_, place) => {
    const size = whole(event_bytes);
    const record = Buffer.allocUnsafe(size + 7);
    for (let at = 0; at < size; at += 8) record.writeBigUInt64LE(draw(), at);
    record.writeUInt32BE(booking);
    record[4] = place;
    return record.subarray(0, size);
  });
}

const { bench, name } = parseArgs({ options: { bench: { type: "string" }, name: { type: "string" } } }).values;
const { hostname, port } = new URL(`http://${bench}`);
const socket = createConnection(Number(port), hostname).on("close", () => process.exit());
socket.write(JSON.stringify({ Role: "worker", Name: name, PID: process.pid }) + "\n");

const orders = createInterface({ input: socket });
const finish = new AbortController();
let asked: { Asked: number; Heard: number } | undefined;
orders.on("line", (line) => {
  const order = JSON.parse(line) as { Finish: boolean; Profile: number; Clock: number };
  if (order.Clock) asked = { Asked: order.Clock, Heard: (Date.now() + 1) * 1000 }; // rounded up, as Sent is down
  if (order.Finish) finish.abort();
  if (order.Profile) void profile(order.Profile / 1e6);
});
const [first] = (await once(orders, "line")) as [string];
const assignment = JSON.parse(first) as Assignment;
const seed = BigInt(/"seed":(\d+)/.exec(first)![1]!); // which may be too large for a number

let stage = PREPARING;
const observations: string[] = [];
function report(profile?: string): void {
  const { user, system } = process.cpuUsage();
  const clock = asked && { ...asked, Sent: Date.now() * 1000 };
  asked = undefined;
  const head = JSON.stringify({ Stage: stage, CPU: (user + system) * 1000, Profile: profile, Clock: clock });
  socket.write(`${head.slice(0, -1)},"Observations":[${observations.splice(0).join()}]}\n`);
}
const reporting = setInterval(report, REPORT_EVERY_MS);

/** It is in the format of Chrome's developer tools. */
async function profile(ms: number): Promise<void> {
  const inspector = new Session();
  inspector.connect();
  await inspector.post("Profiler.enable");
  await inspector.post("Profiler.start");
  await setTimeout(ms);
  report(Buffer.from(JSON.stringify((await inspector.post("Profiler.stop")).profile)).toString("base64"));
}

/**
 * The wall clock, which the nodes and the audit go by. `Date.now()` is rounded down to a millisecond, so the finer clock is used while the
 * two agree. They may not: it stands still while the machine is suspended, and does not follow when the wall clock is set.
 */
function wallMs(): number {
  const [fine, whole] = [performance.timeOrigin + performance.now(), Date.now()];
  return Math.floor(fine) === whole ? fine : whole + 1;
}

function observe({ phase, name, runId, failure, leaseCheckedMs }: StepEvent): void {
  if (phase === "replayed") return;
  const micros = Math.ceil(1000 * (phase === "starting" ? leaseCheckedMs : wallMs()));
  observations.push(
    `{"Kind":${KINDS.indexOf(phase)},"Step":${STEPS.indexOf(name)},"Failed":${!!failure},"Number":${bookingOf(runId)},"Micros":${micros}}`,
  );
}

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  return crc;
});

/** Reports the manifest's CRC-32, for the audit to compare. Node has its own only from version 20.15. */
function inspect({ id, manifest }: Order): void {
  const bytes = Buffer.from(manifest, "base64");
  let crc = -1;
  for (let at = 0; at < bytes.length; at++) crc = (crc >>> 8) ^ CRC_TABLE[(crc ^ bytes[at]!) & 255]!;
  observations.push(`{"Kind":${INSPECTED},"Number":${bookingOf(id)},"Checksum":${~crc >>> 0}}`);
}

// One that starts during an outage sits it out.
const client = await connect({ addr: assignment.Addrs[0], namespace: assignment.Namespace, signal: finish.signal });
const implementation = book({
  charge: gateway(assignment.Gateway, "charge"),
  refund: gateway(assignment.Gateway, "refund"),
  notices: (order) => eventsOf(bookingOf(order.id), seed, assignment.Workload),
  inspect,
  guardedAdd: assignment.Workload.reserve === "add",
});
stage = READY;
await runWorker(client, [implementation], { name, observe, signal: finish.signal });
clearInterval(reporting);
stage = FINISHED;
report();
