import assert from "node:assert/strict";
import { test } from "node:test";
import { workflow } from "keelson";
import { Execution } from "../src/engine/execution.js";
import { serve, until } from "./fixture.js";

test("code that hangs between steps blocks its run, and holds up no other", { timeout: 20_000 }, async (t) => {
  const [now, { blockIfStuck }] = [performance.now.bind(performance), Execution.prototype];
  let [skippedMs, stuck] = [0, false];
  t.mock.method(performance, "now", () => now() + skippedMs);
  // The worker looks at its runs after each renewal. Each look at the stuck one is followed by 16 s, so the third must block it.
  const looks = new Map<Execution, number>();
  const overlooked = new Promise<never>((_, reject) => {
    t.mock.method(Execution.prototype, "blockIfStuck", function (this: Execution) {
      blockIfStuck.call(this);
      if (!stuck || this.id !== "{r}/stuck" || this.stopped) return;
      looks.set(this, (looks.get(this) ?? 0) + 1);
      if (looks.get(this)! < 3) skippedMs += 16_000;
      else reject(new Error("the run has been stuck for 32 s, and is not blocked"));
    });
  });
  const order = workflow("order", async (_, input: string) => {
    if (input === "odd") await new Promise(() => (stuck = true));
    return "done";
  });
  const client = await serve(t, [order], { maxRuns: 1 });
  await order.start(client, "{r}/stuck", "odd");
  const { failure } = await Promise.race([until(client, "{r}/stuck", (run) => run.failure), overlooked]);
  assert.match(failure!.message, /neither taken a step nor returned/);
  assert.equal(await order.execute(client, "{r}/innocent", "plain"), "done");
});
