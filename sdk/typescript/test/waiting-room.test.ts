// Requests that wait take room, and must not keep out the requests that would end their wait.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { queue, streams, type Client } from "keelson";
import { Lane } from "../src/driver/lane.js";
import { eventually, open } from "./fixture.js";

/** Starts more followers than there is room for, once most of that is taken. The first of them stay for 30 seconds. */
async function crowd(t: TestContext, client: Client, stop: AbortController) {
  const borrow = t.mock.method(Lane.prototype, "borrowSession");
  await streams<number>("").append(client, "{r}", 1);
  const { records } = (borrow.mock.calls[0]!.this as Lane).waitingRooms;
  assert.equal(records.enter(64 << 20), true);
  const waiting = Promise.allSettled(Array.from({ length: 9000 }, (_, i) => streams("").follow(client, `{r}/${i}`, stop).next()));
  await eventually(() => !records.hasSpace(4096));
  return { waiting };
}

test("followers of one stream share a read, and outlive the one who sent it", async (t) => {
  const [client, first, events] = [await open(t), new AbortController(), streams<number>("")];
  await events.append(client, "s", 1);
  const ask = t.mock.method(client.driver, "ask");
  const waits = () => ask.mock.calls.filter(({ arguments: [query] }) => query.waitMs).length;
  const [leaver, ...others] = [first, {}, {}, {}].map((options) => events.follow(client, "s", options));
  for (const follower of [leaver!, ...others]) await follower.next();
  const left = leaver!.next().catch(() => {});
  const heard = Promise.all(others.map(async (follower) => (await follower.next()).value?.value));
  await eventually(() => waits() > 0);
  assert.equal(waits(), 1);
  first.abort();
  await left;
  await events.append(client, "s", 2);
  assert.deepEqual(await heard, [2, 2, 2]);
});

test("a consumer is not kept out by its own client's followers", { timeout: 29_000 }, async (t) => {
  const [client, jobs, stop] = [await open(t), queue<number>("jobs"), new AbortController()];
  const { waiting } = await crowd(t, client, stop);
  await jobs.push(client, 1, { route: "r" });
  const popped = await new Promise(
    (resolve) => void jobs.consume(client, (job) => resolve(job.payload), { route: "r", signal: stop.signal }),
  );
  assert.equal(popped, 1);
  stop.abort();
  await waiting;
});

test("a follower is not kept out by its own client's other followers", { timeout: 29_000 }, async (t) => {
  const [client, stop] = [await open(t), new AbortController()];
  const { waiting } = await crowd(t, client, stop);
  const { driver } = client;
  const ask = driver.ask.bind(driver);
  const asked = new Promise<void>((resolve) => {
    driver.ask = (query, signal) => {
      if (query.waitMs && query.kind?.case === "read" && query.kind.value.stream === "{r}/late") resolve();
      return ask(query, signal);
    };
  });
  const first = streams<number>("").follow(client, "{r}/late", stop).next();
  await asked;
  await streams<number>("").append(client, "{r}/late", 1);
  assert.equal((await first).done, false);
  stop.abort();
  await waiting;
});

test("pops of many queues leave few counts behind once they are given up", async (t) => {
  const [client, stop, queues] = [await open(t), new AbortController(), 300];
  const { driver } = client;
  const ask = driver.ask.bind(driver);
  const counting = new Set<Promise<unknown>>();
  driver.ask = (query, signal) => {
    const asked = ask(query, signal);
    counting.add(asked);
    void asked.catch(() => {}).then(() => counting.delete(asked));
    return asked;
  };
  const pops = Promise.allSettled(Array.from({ length: queues }, (_, i) => queue(`shipper-${i}`).pop(client, stop)));
  await eventually(() => counting.size >= queues);
  const perQueue = counting.size / queues;
  stop.abort();
  await pops;
  await new Promise(setImmediate);
  assert.ok(counting.size <= 64 * perQueue, `${counting.size} counts are left`);
  await queue("shipper-0").push(client, 1);
  assert.equal((await queue("shipper-0").pop(client)).payload, 1);
});

test("what keeps or ends a lease is not kept out by its own client's writes", { timeout: 29_000 }, async (t) => {
  const [client, jobs] = [await open(t), queue<number>("jobs")];
  for (const n of [1, 2]) await jobs.push(client, n, { route: "r" });
  const [first, second] = [await jobs.pop(client, { route: "r" }), await jobs.pop(client, { route: "r" })];
  // The writes are more than a partition has room for, and those inside never end.
  const { connection } = client.driver;
  const attempt = connection.attempt.bind(connection);
  connection.attempt = (request, signal) => (request.body.length > 100_000 ? new Promise(() => {}) : attempt(request, signal));
  const value = "x".repeat(1_000_000);
  for (let i = 0; i < 20; i++)
    streams<string[]>("")
      .append(client, "{r}", [value])
      .catch(() => {});
  await new Promise(setImmediate);
  await jobs.extend(client, first, 60_000);
  await jobs.ack(client, first);
  await jobs.release(client, second);
  await client.driver.apply({ effects: [{ kind: { case: "syncGroup", value: { group: "{r}", member: "m" } } }] });
});
