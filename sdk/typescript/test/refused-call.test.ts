import assert from "node:assert/strict";
import { test } from "node:test";
import { workflow, type Run } from "keelson";
import { serve, until } from "./fixture.js";

test("a batch that continues as new in time makes each call once", async (t) => {
  const charges = new Map<number, Set<string>>(); // each order's idempotency keys
  const batch = workflow<number>("batch", async (run, first) => {
    for (let order = first; order < 100; order++) {
      if (run.shouldContinueAsNew()) await run.continueAsNew(order);
      await run.call("charge", ({ idempotencyKey }) => {
        charges.set(order, (charges.get(order) ?? new Set<string>()).add(idempotencyKey));
        return "r".repeat(100_000);
      });
    }
  });
  const client = await serve(t, [batch]);
  await batch.start(client, "r", 0);
  assert.equal((await until(client, "r", (run) => run.failure ?? run.endedAt)).status, "completed");
  for (const [order, keys] of charges) assert.equal(keys.size, 1, `order ${order} was charged under ${keys.size} keys`);
});

test("a call whose outcome cannot be recorded blocks its run", async (t) => {
  const order = workflow("order", (run) => run.call("charge", () => "r".repeat(1 << 20)));
  const client = await serve(t, [order]);
  await order.start(client, "r", undefined);
  const { failure, endedAt } = await until(client, "r", (run) => run.failure ?? run.endedAt);
  assert.deepEqual([failure?.kind, endedAt], ["panic", undefined]);
});

test("the calls of a wide parallel that fill the history do not block the run", async (t) => {
  const orders = 150;
  let [calls, activations] = [0, 0];
  let release!: () => void;
  const together = new Promise<void>((resolve) => (release = resolve));
  const receiptFor = (order: number) => `${order}`.padEnd(100_000, "r");
  const batch = workflow("batch", async (run) => {
    activations++;
    const charge = async (order: number) => {
      if (++calls === orders) release();
      await together;
      return receiptFor(order);
    };
    const branches = Array.from({ length: orders }, (_, order) => (run: Run) => run.call("charge", () => charge(order)));
    const receipts = await run.parallel("all", branches);
    if (activations === 1) throw new TypeError("a bug, after which the run is replayed");
    return receipts.filter((receipt, order) => receipt === receiptFor(order)).length;
  });
  const client = await serve(t, [batch]);
  await batch.start(client, "r", undefined);
  await until(client, "r", (run) => run.endedAt ?? (activations > 2 && run.failure));
  assert.deepEqual([await batch.result(client, "r"), calls], [orders, orders]);
  assert.ok((await client.runs.history("r")).steps.some((step) => step.resultOmitted));
});
