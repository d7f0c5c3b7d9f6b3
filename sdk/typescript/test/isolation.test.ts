// This has a process to itself, since it reaches into every lease.

import assert from "node:assert/strict";
import { test } from "node:test";
import { workflow } from "keelson";
import { Lease } from "../src/engine/lease.js";
import { serve, until } from "./fixture.js";

test("a call that makes room for a suspect just before its code begins gives its slot back", async (t) => {
  // A suspect gets the worker to itself while the call waits for its lease to be renewed, and soon leaves again.
  const check = t.mock.getter(Lease.prototype, "mayStartCode", function (this: Lease) {
    const { workload } = this.config;
    check.mock.restore();
    workload.isolating = true;
    setImmediate(() => ((workload.isolating = false), workload.reopened.ring()));
    return true;
  });
  const caller = workflow("caller", (run) => run.call("only", () => "done"));
  const client = await serve(t, [caller], { maxCalls: 1 });
  await caller.start(client, "r", undefined);
  const run = await until(client, "r", (run) => run.endedAt ?? run.openSteps[0]?.lastError);
  assert.deepEqual(run.openSteps, []);
  assert.equal(await caller.result(client, "r"), "done");
});

test("a call whose home is silent is put off, and so gives its slot back", { timeout: 60_000 }, async (t) => {
  t.mock.getter(Lease.prototype, "mayStartCode", function (this: Lease) {
    this.changed.ring = () => {};
    return false;
  });
  t.mock.getter(Lease.prototype, "overdueMs", () => 1);
  const caller = workflow("caller", (run) => run.call("only", () => "done"));
  const client = await serve(t, [caller]);
  await caller.start(client, "r", undefined);
  const { openSteps } = await until(client, "r", (run) => run.openSteps[0]?.lastError);
  assert.match(openSteps[0]!.lastError!, /Keelson kept it waiting/);
});
