// A call must not begin, or go on, long after its worker may have lost the run.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { workflow } from "keelson";
import { eventually, serve, until } from "./fixture.js";

for (const [order, status] of [
  ["cancel", "canceled"],
  ["pause", "paused"],
  ["terminate", "terminated"],
] as const) {
  test(`no call begins after a ${order} that came between two steps`, async (t) => {
    let [between, ordered, calls] = [false, false, 0];
    const booking = workflow("booking", async (run) => {
      await run.commit("reserve", () => {});
      between = true;
      await eventually(() => ordered);
      await setTimeout(200); // It works something out.
      const charging = run.call("charge", () => void calls++);
      between = false;
      await charging;
    });
    const client = await serve(t, [booking]);
    await booking.start(client, "r", undefined);
    await eventually(() => between);
    await client.runs[order]("r");
    ordered = true;
    await eventually(() => !between);
    await until(client, "r", (run) => run.status === status || run.endedAt);
    assert.equal(calls, 0);
  });
}

test("a worker whose machine was suspended starts no step under its old lease", async (t) => {
  const [now, ranIn] = [performance.now.bind(performance), [] as number[]];
  let activations = 0;
  const booking = workflow("booking", async (run) => {
    const activation = ++activations;
    await run.commit("reserve", () => {});
    if (activation === 1) {
      const began = now();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5000);
      const suspendedMs = now() - began;
      t.mock.method(performance, "now", () => now() - suspendedMs);
    }
    await run.commit("charge", () => void ranIn.push(activation));
  });
  await booking.execute(await serve(t, [booking]), "r", undefined);
  assert.ok(!ranIn.includes(1), "the step ran in the activation that was suspended");
});

test("a call is told to stop once its worker has been cut off for long", { timeout: 25_000 }, async (t) => {
  let call: AbortSignal | undefined;
  const sending = workflow("sending", (run) => run.call("mails", ({ signal }) => once((call = signal), "abort"), { timeoutMs: 3_600_000 }));
  const client = await serve(t, [sending]);
  await sending.start(client, "r", undefined);
  await eventually(() => !!call);
  const { connection } = (client as unknown as { driver: { connection: { receive(): void } } }).driver;
  t.mock.method(connection, "receive", () => {});
  await once(call!, "abort");
});
