// A batch charges one order after another. When its history is full, it does as the error says, and continues as new with the
// order whose step was refused, since "none of its writes applied".

import assert from "node:assert/strict";
import { test } from "node:test";
import { Failure, workflow } from "keelson";
import { serve, until } from "./fixture.js";

test("a call that is said to be refused has not been made", async (t) => {
  const charges = new Map<number, Set<string>>(); // each order's idempotency keys
  const batch = workflow<number>("batch", async (run, first) => {
    for (let order = first; order < 100; order++) {
      try {
        await run.call("charge", ({ idempotencyKey }) => {
          charges.set(order, (charges.get(order) ?? new Set<string>()).add(idempotencyKey));
          return "r".repeat(100_000);
        });
      } catch (error) {
        if (error instanceof Failure && error.kind === "refused") await run.continueAsNew(order);
        throw error;
      }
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
