import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { queue } from "keelson";
import { open } from "./fixture.js";

test("a stopped consumer waits to give its job back over a slow link", async (t) => {
  const [client, jobs, deploy] = [await open(t), queue<number>("jobs"), new AbortController()];
  await jobs.push(client, 1, { maxAttempts: 1 });
  const apply = client.driver.apply.bind(client.driver);
  const handle = (_: unknown, { signal }: { signal: AbortSignal }) => {
    t.mock.method(client.driver, "apply", (...args: Parameters<typeof apply>) => setTimeout(200).then(() => apply(...args)));
    deploy.abort();
    return setTimeout(60_000, undefined, { signal });
  };
  await jobs.consume(client, handle, { concurrency: 1, stopTimeoutMs: 0, signal: deploy.signal });
  // A program exits here, and what it has not delivered is lost.
  assert.equal((await jobs.describe(client)).ready, 1);
});

test("a stopped consumer has all of its stop's time for an ack", async (t) => {
  const [client, jobs, deploy] = [await open(t), queue<number>("jobs"), new AbortController()];
  await jobs.push(client, 1);
  const apply = client.driver.apply.bind(client.driver);
  const handle = () => {
    t.mock.method(client.driver, "apply", (...args: Parameters<typeof apply>) => setTimeout(1500).then(() => apply(...args)));
    deploy.abort();
  };
  await jobs.consume(client, handle, { concurrency: 1, signal: deploy.signal });
  assert.deepEqual(await jobs.describe(client), { ready: 0, waiting: 0, leased: 0, dead: 0, held: 0 });
});
