// This test needs a cluster of many partitions, and so is not run with the others.

import assert from "node:assert/strict";
import { test } from "node:test";
import { runWorker, workflow } from "keelson";
import { open } from "./fixture.js";

test("workers share out the partitions, and the last takes all", async (t) => {
  const client = await open(t);
  const named = (name: string) => workflow("named", async () => name);
  const hire = (name: string) => {
    const stop = new AbortController();
    const stopped = runWorker(client, [named(name)], { signal: stop.signal });
    return () => (stop.abort(), stopped);
  };
  let runs = 0;
  const runEverywhere = async () => {
    const ids = Array.from({ length: 100 }, () => `run${runs++}`);
    await Promise.all(ids.map((id) => named("").start(client, id, undefined)));
    return new Set(await Promise.all(ids.map((id) => named("").result(client, id))));
  };

  const stops = [hire("first")];
  assert.deepEqual(await runEverywhere(), new Set(["first"]));
  stops.push(hire("second"), hire("third"));
  const stopLast = hire("last");
  while (!(await runEverywhere()).has("last"));
  await Promise.all(stops.map((stop) => stop()));
  assert.deepEqual(await runEverywhere(), new Set(["last"]));
  await stopLast();
});
