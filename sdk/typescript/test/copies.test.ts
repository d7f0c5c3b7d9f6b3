import assert from "node:assert/strict";
import { cp, mkdtemp, rm } from "node:fs/promises";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import * as ours from "keelson";
import { serve } from "./fixture.js";

const dir = await mkdtemp(fileURLToPath(new URL("../copy-", import.meta.url)));
await cp(new URL("../src", import.meta.url), dir, { recursive: true });
const theirs: typeof ours = await import(`${pathToFileURL(dir)}/index.js`);
await rm(dir, { recursive: true });

test("another copy's PermanentError ends the attempts, and keeps its code", async (t) => {
  let attempts = 0;
  const charge = () => Promise.reject((attempts++, new theirs.PermanentError("no", { code: "declined" })));
  const order = ours.workflow("order", (run) =>
    run.call("charge", charge, { maxAttempts: 3 }).catch((error) => error instanceof theirs.Failure && error.is("declined")),
  );
  assert.deepEqual([await order.execute(await serve(t, [order]), "r", undefined), attempts], [true, 1]);
});

test("another copy's queue pops in a Tx", async (t) => {
  const [client, jobs] = [await serve(t, [ours.workflow("idle", async () => {})]), theirs.queue<number>("jobs")];
  await jobs.push(client, 7, { route: "r" });
  assert.equal(jobs.decode((await client.transact((tx) => jobs.popFrom(tx, { route: "r" })))!).payload, 7);
});

test("a subclass has only its own instances", () => {
  class Declined extends ours.PermanentError {}
  assert.ok(new Declined() instanceof Declined && new Declined() instanceof theirs.ApplicationError);
  assert.ok(!(new theirs.PermanentError() instanceof Declined));
  assert.ok(!(new theirs.ApplicationError() instanceof ours.PermanentError));
});

test("a lease of one copy lasts through a block in a step of the other", async (t) => {
  const block = () => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4500);
  const report = ours.workflow("report", (run) => run.call("compute", block));
  const client = await serve(t, [report]);
  const other = await theirs.connect({ namespace: client.namespace });
  t.after(() => other.close());
  let calls = 0;
  const order = theirs.workflow("order", (run) => run.call("ask", () => (calls++, report.execute(client, "inner", undefined))));
  void theirs.runWorker(other, [order]);
  await order.execute(other, "outer", undefined);
  assert.equal(calls, 1);
});
