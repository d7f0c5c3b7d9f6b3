// Members of consumer groups that begin and stop.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { streams } from "keelson";
import { eventually, open } from "./fixture.js";

const prices = streams<number>("prices/");

test("a group is told of retention even before its first record", async (t) => {
  const client = await open(t);
  const consume = (handle: () => unknown) => prices.consume(client, "mirror", handle, { streams: ["lamps"] });
  for (const price of [0, 1, 2]) await prices.append(client, "lamps", price);
  await assert.rejects(
    consume(() => assert.fail("poison")),
    /poison/,
  );
  await prices.retain(client, "lamps", { maxAgeMs: 100 });
  await eventually(async () => (await prices.describe(client, "lamps")).first === 3);
  await prices.retain(client, "lamps", { maxAgeMs: 0 });
  await prices.append(client, "lamps", 3);
  await assert.rejects(
    consume(() => assert.fail("it has skipped records")),
    { code: "truncated" },
  );
});

test("a new group begins in a stream that is being trimmed", async (t) => {
  const client = await open(t);
  for (let i = 0; i < 5; i++) await prices.appendAll(client, "lamps", Array<number>(1000).fill(0));
  await prices.retain(client, "lamps", { maxBytes: (await prices.describe(client, "lamps")).bytes });
  let trimming = true;
  const appenders = [0, 1, 2, 3].map(async () => {
    while (trimming) await prices.append(client, "lamps", 0);
  });
  try {
    for (let i = 0; i < 50; i++) {
      const consuming = prices.consume(client, `group${i}`, () => assert.fail("enough"), { streams: ["lamps"] });
      await assert.rejects(consuming, /enough/);
    }
  } finally {
    trimming = false;
    await Promise.all(appenders);
  }
});

test("a member that is stopping keeps its stream until its handler returns", async (t) => {
  const [client, stop, leaseMs] = [await open(t), new AbortController(), 2000];
  for (const price of [0, 1, 2]) await prices.append(client, "lamps", price);
  const applied: number[] = [];
  const options = { streams: ["lamps"], leaseMs };
  const finishSlowly = async ({ value }: { value: number }) => {
    void prices.consume(client, "mirror", (record) => applied.push(record.value), options);
    stop.abort();
    await setTimeout(2 * leaseMs);
    applied.push(value);
  };
  await prices.consume(client, "mirror", finishSlowly, { ...options, signal: stop.signal });
  await eventually(() => applied.includes(2));
  assert.deepEqual(applied, [0, 1, 2]);
});
