// Home holds some steps back until other work has ended, and then has the worker send them again.

import assert from "node:assert/strict";
import { test } from "node:test";
import { runWorker, signal, workflow, type Run } from "keelson";
import { Execution } from "../src/engine/execution.js";
import { open, until } from "./fixture.js";

const go = signal<number>("go");
const refund = workflow("refund", async () => {});
const child = workflow("child", async (run) => {
  run.compensate((run) => run.wait(go));
  await run.commit("ready", (tx) => go.send(tx.outbox, "parent", 1));
  await run.sleep("nap", 3_600_000);
});

for (const held of ["join", "child"]) {
  test(`a ${held} step waits for the child of a race's loser`, async (t) => {
    const [client, panics] = [await open(t), t.mock.method(Execution.prototype, "panic")];
    const loser = async (run: Run) => {
      if (held === "child") run.compensate((run) => run.startChild("refund", refund, "refund", undefined));
      await run.waitForChild(await run.startChild("child", child, "child", undefined));
    };
    const parent = workflow("parent", (run) => run.race("first", [loser, (run) => run.wait(go)]));
    void runWorker(client, [parent, child, refund]);
    await parent.start(client, "parent", undefined);
    await until(client, "parent", (run) => run.awaitsChildren);
    await go.send(client, "child", 1);
    assert.equal(await parent.result(client, "parent"), 1);
    assert.deepEqual(panics.mock.calls[0]?.arguments, undefined);
  });
}
