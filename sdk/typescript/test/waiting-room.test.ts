// Requests that wait take room, and must not keep out the requests that would end their wait.

import assert from "node:assert/strict";
import { test } from "node:test";
import { queue, streams } from "keelson";
import { open } from "./fixture.js";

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
