import assert from "node:assert/strict";
import { test } from "node:test";
import { keys, queue, runWorker, streams, workflow } from "keelson";
import { timeoutAfter, type Policy } from "../src/engine/attempt.js";
import { open, serve, until } from "./fixture.js";

const [jobs, values, events] = [queue<number>("jobs"), keys<number>("values/"), streams<number>("events/")];

test("an option that is no number is refused", async (t) => {
  const [client, idle] = [await open(t), workflow("idle", async () => {})];
  for (const bad of [NaN, new Date(), "5", true, [5]] as never[]) {
    for (const use of [
      () => jobs.push(client, 1, { delayMs: bad }),
      () => jobs.push(client, 1, { maxAttempts: bad }),
      () => jobs.push(client, 1, { priority: bad }),
      () => jobs.pop(client, { leaseMs: bad }),
      () => jobs.consume(client, () => {}, { concurrency: bad }),
      () => jobs.consume(client, () => {}, { stopTimeoutMs: bad }),
      () => values.put(client, "k", 1, { ttlMs: bad }),
      () => events.retain(client, "a", { maxAgeMs: bad }),
      () => events.consume(client, "g", () => {}, { streams: ["a"], leaseMs: bad }),
      () => client.limits.set({ queue: "jobs", rate: bad }),
      () => idle.start(client, "r", undefined, { delayMs: bad }),
      () => runWorker(client, [idle], { stopTimeoutMs: bad }),
    ]) {
      await assert.rejects(async () => use(), { code: "invalid" }, `${use} with ${bad}`);
    }
  }
});

test("a step's option that is no number blocks the run, also if the code would catch an error", async (t) => {
  const order = workflow("order", (run) => run.call("charge", () => {}, { maxAttempts: NaN }).catch(() => {}));
  const client = await serve(t, [order]);
  await order.start(client, "r");
  const { failure } = await until(client, "r", (run) => run.failure || run.endedAt);
  assert.match(failure!.message, /maxAttempts is NaN/);
});

test("a default time-out grows by the time that its step has taken, and at most doubles", (t) => {
  t.mock.method(Date, "now", () => 1000);
  const after = (failures: number, since: bigint, timeoutGrows = true) =>
    timeoutAfter(failures, since, { timeoutMs: 300, timeoutGrows } as Policy);
  assert.deepEqual([after(0, 0n), after(1, 0n), after(5000, 990n), after(1, 2000n), after(1, 0n, false)], [300, 600, 310, 300, 300]);
});
