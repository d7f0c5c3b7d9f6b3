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

// The crowd's leases outlast the time-out, and so does the survivor's next renewal, by which it might have heard.
test("no run waits for a crowd that has vanished", async (t) => {
  const client = await open(t);
  const named = (name: string) => workflow("named", async () => name);
  const quiet = { warn() {}, error() {} };
  const crowd = await Promise.all(Array.from({ length: 40 }, () => open(t, { namespace: client.namespace })));
  for (const own of crowd) runWorker(own, [named("crowd")], { logger: quiet }).catch(() => {}); // It may fail once its client is closed.
  let runs = 0;
  const runEverywhere = (signal?: AbortSignal) =>
    Promise.all(Array.from({ length: 100 }, () => named("").execute(client, `run${runs++}`, undefined, { signal })));

  await runEverywhere();
  const stop = new AbortController();
  const stopped = runWorker(client, [named("survivor")], { signal: stop.signal });
  while (!(await runEverywhere()).includes("survivor"));
  await Promise.all(crowd.map((own) => own.close()));
  assert.deepEqual(new Set(await runEverywhere(AbortSignal.timeout(15_000))), new Set(["survivor"]));
  stop.abort();
  await stopped;
});
