// Requests that wait take room, and must not keep out the requests that would end their wait.

import assert from "node:assert/strict";
import { test } from "node:test";
import { queue, streams } from "keelson";
import { eventually, open } from "./fixture.js";

test("a consumer is not kept out by its own client's followers", { timeout: 29_000 }, async (t) => {
  const [client, jobs, stop] = [await open(t), queue<number>("jobs"), new AbortController()];
  // They are more than a partition has room for, and the first of them stay for 30 seconds.
  const waiting = Promise.allSettled(Array.from({ length: 9000 }, () => streams("").follow(client, "{r}", stop).next()));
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
  const waiting = Promise.allSettled(Array.from({ length: 9000 }, () => streams("").follow(client, "{r}", stop).next()));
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
