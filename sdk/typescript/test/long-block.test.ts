// A step, a handler or a codec may block the event loop for longer than a lease. Other code may not.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { build } from "esbuild";
import { queue, streams, workflow } from "keelson";
import { eventually, open, serve } from "./fixture.js";

const block = (ms: number) => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
const [jobs, events, leaseMs] = [queue<number>("jobs"), streams<number>("events/"), 2000];

test("a call that blocks after an await is made once, and so is its neighbour's", async (t) => {
  const began: string[] = [];
  let blocked = false;
  const invoice = workflow("invoice", (run) =>
    run.call("send", async () => {
      began.push(run.id);
      await eventually(() => (run.id === "slow" ? began.length > 1 : blocked));
      await setTimeout(1);
      if (!blocked) block(5000);
      blocked = true;
    }),
  );
  const client = await serve(t, [invoice]);
  await Promise.all(["slow", "neighbour"].map((id) => invoice.execute(client, id, undefined)));
  assert.deepEqual(began.sort(), ["neighbour", "slow"]);
});

test("a block outside of any step costs the lease, though a call is under way", async (t) => {
  let began = 0;
  const invoice = workflow("invoice", (run) => run.call("send", () => (began++, eventually(() => began > 1))));
  const done = invoice.execute(await serve(t, [invoice]), "r", undefined);
  await eventually(() => began > 0);
  block(5000);
  await done;
  assert.equal(began, 2);
});

test("a bundled worker keeps its lease through a block", async (t) => {
  const [{ namespace }, dir] = [await open(t), await mkdtemp(join(tmpdir(), "keelson-bundle-"))];
  t.after(() => rm(dir, { recursive: true }));
  const contents = `
    import { connect, runWorker, workflow } from "../src/index.js";
    const invoice = workflow("invoice", (run) => run.call("send", () => (console.log("sent"), (${block})(5000))));
    connect({ namespace: "${namespace}" }).then(async (client) => {
      void runWorker(client, [invoice]);
      await invoice.execute(client, "r");
      await client.close();
    });`;
  const [outfile, resolveDir] = [join(dir, "worker.cjs"), fileURLToPath(new URL(".", import.meta.url))];
  await build({ stdin: { contents, resolveDir }, outfile, bundle: true, minify: true, keepNames: true, platform: "node" });
  assert.deepEqual(await promisify(execFile)(process.execPath, [outfile], { timeout: 60_000 }), { stdout: "sent\n", stderr: "" });
});

test("a job keeps its lease through a codec and a handler that block", async (t) => {
  const same = (data: Uint8Array) => data;
  const client = await open(t, { codec: { encode: same, digest: same, decode: (data) => (block(1.5 * leaseMs), data) } });
  await jobs.push(client, 1, { maxAttempts: 1 });
  await jobs.ack(client, await jobs.pop(client, { leaseMs }));

  await jobs.push(client, 2, { maxAttempts: 1 });
  await new Promise((acked) => void jobs.consume(client, (job) => (block(1.5 * leaseMs), acked(jobs.ack(client, job))), { leaseMs }));
  assert.equal((await jobs.describe(client)).dead, 0);
});

test("a member keeps its stream through a handler that blocks", async (t) => {
  const [client, signals] = [await open(t), [] as AbortSignal[]];
  await events.appendAll(client, "a", [0, 1]);
  void events.consume(client, "g", (_, { signal }) => signals.push(signal) === 1 && block(1.5 * leaseMs), { streams: ["a"], leaseMs });
  await eventually(() => signals.length > 1);
  assert.equal(signals[0], signals[1], "the member has joined anew");
});
