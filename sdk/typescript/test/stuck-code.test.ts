import assert from "node:assert/strict";
import { test } from "node:test";
import { workflow } from "keelson";
import { serve, until } from "./fixture.js";

test("code that hangs between steps blocks its run, and holds up no other", { timeout: 120_000 }, async (t) => {
  const now = performance.now.bind(performance);
  let [skippedMs, stuck] = [0, false];
  t.mock.method(performance, "now", () => now() + skippedMs);
  const order = workflow("order", async (_, input: string) => {
    if (input === "odd") await new Promise(() => (stuck = true));
    return "done";
  });
  const client = await serve(t, [order], { maxRuns: 1 });
  await order.start(client, "{r}/stuck", "odd");
  const skipping = setInterval(() => stuck && (skippedMs += 16_000), 1100);
  t.after(() => clearInterval(skipping));
  const { failure } = await until(client, "{r}/stuck", (run) => run.failure);
  clearInterval(skipping);
  assert.match(failure!.message, /neither taken a step nor returned/);
  assert.equal(await order.execute(client, "{r}/innocent", "plain"), "done");
});
