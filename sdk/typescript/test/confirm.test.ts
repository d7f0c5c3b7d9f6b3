// However a function ends, that counts only if the log has confirmed what it read.

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { describe, test } from "node:test";
import { counters, json, keys, workflow, type Client, type Tx } from "keelson";
import { open, serve } from "./fixture.js";

const numbers = counters("");
const labels = keys<string>("", json);

type Mishap = (tx: Tx) => unknown;

const mishaps: Record<string, Mishap> = {
  "an error": () => Promise.reject(new Error("try again")),
  "too large": (tx) => labels.put(tx, "{k}", "x".repeat(8 << 20)),
  "a write to another route": (tx) => numbers.put(tx, "{elsewhere}", 1),
  "a read of another route": (tx) => numbers.get(tx, "{elsewhere}"),
  "a read that is refused": (tx) => numbers.get(tx, "{k}" + "x".repeat(1 << 16)),
  "a value that cannot be encoded": (tx) => labels.put(tx, "{k}", 1n as never),
};

/** Gives a function that reads 1 the first time, although the key is 2 by the time that it acts on that. */
async function misled(client: Client, mishap: Mishap) {
  await numbers.put(client, "{k}", 1);
  const change = AsyncResource.bind(() => numbers.put(client, "{k}", 2));
  return async (tx: Tx) => {
    const n = await numbers.get(tx, "{k}");
    if (n === 1) await change().then(() => mishap(tx));
    return n;
  };
}

describe("an outcome that rests on a stale read does not count", { concurrency: true, timeout: 60_000 }, () => {
  for (const [name, mishap] of Object.entries(mishaps)) {
    test(`${name} in a transaction`, async (t) => {
      const client = await open(t);
      assert.equal(await client.transact(await misled(client, mishap)), 2);
    });
  }

  for (const [name, mishap] of Object.entries({ ...mishaps, "a time-out": () => new Promise(() => {}) })) {
    test(`${name} in a step`, async (t) => {
      let code: (tx: Tx) => Promise<number | undefined>;
      const errors: unknown[] = []; // A blocked run goes on by itself, so only the log tells of it.
      // A failed attempt that counts is followed by a delay, which here is longer than the test.
      const options = name === "an error" ? { firstDelayMs: 3_600_000 } : { maxAttempts: 1, timeoutMs: name === "a time-out" ? 3000 : 0 };
      const reader = workflow("reader", (run) => run.commit("read", code, options));
      const client = await serve(t, [reader], { logger: { warn() {}, error: (message) => errors.push(message) } });
      code = await misled(client, mishap);
      assert.equal(await reader.execute(client, "r", undefined), 2);
      assert.deepEqual(errors, []);
    });
  }
});

test("reads beyond what one command can judge are confirmed too", async (t) => {
  const [client, names] = [await open(t), Array.from({ length: 36 }, (_, i) => `{k}/${i}`)];
  for (const name of names) await labels.put(client, name, "x".repeat(1_000_000));
  const code = await misled(client, mishaps["an error"]!);
  let attempts = 0;
  const afterLargeReads = async (tx: Tx) => {
    attempts++;
    for (const name of names) await labels.get(tx, name);
    return code(tx);
  };
  await assert.rejects(client.transact(afterLargeReads), { code: "too_large" });
  assert.equal(attempts, 2);
});
