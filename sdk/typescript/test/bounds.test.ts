// The bounds of limits and retentions.

import assert from "node:assert/strict";
import { test } from "node:test";
import { streams } from "keelson";
import { open } from "./fixture.js";

test("each bound of a limit is set and removed by itself, and none can be 0", async (t) => {
  const { limits } = await open(t);
  const queue = "mails";
  const limit = async () => (await limits.list().next()).value;
  await limits.set({ queue, rate: 5, burst: 9 });
  await limits.set({ queue, concurrency: 2 });
  await limits.set({ queue, rate: 7 });
  for (const bounds of [{}, { concurrency: 0 }, { rate: 0 }, { concurrency: 0, rate: 1 }, { concurrency: NaN }, { concurrency: 0.5 }])
    await assert.rejects(limits.set({ queue, ...bounds }), { code: "invalid" });
  assert.deepEqual(await limit(), { queue, concurrency: 2, rate: 7, burst: 9 });
  await limits.remove({ queue, rate: true });
  assert.deepEqual(await limit(), { queue, concurrency: 2 });
  await limits.remove({ queue });
  assert.equal(await limit(), undefined);
});

test("each bound of a retention is set and removed by itself", async (t) => {
  const client = await open(t);
  const prices = streams<number>("prices/");
  for (const [change, ...want] of [
    [{ maxAgeMs: 9000 }, 9000, 0],
    [{ maxBytes: 50 }, 9000, 50],
    [{ maxAgeMs: 0 }, 0, 50],
    [{ maxBytes: 0 }, 0, 0],
  ] as const) {
    await prices.retain(client, "lamps", change);
    const { maxAgeMs, maxBytes } = await prices.describe(client, "lamps");
    assert.deepEqual([maxAgeMs, maxBytes], want);
  }
});
