// A payload codec that fails for a moment blocks a run. The run's path must not depend on it, whatever the code catches.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keys, PermanentError, queue, runWorker, workflow, type PayloadCodec, type Run } from "keelson";
import { open, until } from "./fixture.js";

const jobs = queue<number>("jobs");

/** Each calls `outage` just before the codec's next use. */
const bodies: Record<string, (run: Run<number>, outage: () => void) => Promise<unknown>> = {
  "a call's result": (run, outage) => run.call("bill", () => (outage(), 1)),
  "the input of continueAsNew": (run, outage) => (outage(), run.continueAsNew(2)),
  "a job that a step has popped": async (run, outage) =>
    jobs.decode((await run.commit("pop", (tx) => jobs.popFrom(tx, { route: "r" }).finally(outage)))!),
};

for (const [name, body] of Object.entries(bodies)) {
  test(`a catch does not see the codec fail at ${name}`, async (t) => {
    let failing: "encode" | "decode" | undefined;
    let outages = 0;
    const method = (which: typeof failing) => (data: Uint8Array) => {
      if (failing !== which || (which === "decode" && Buffer.from(data).toString() !== "7")) return Uint8Array.from(data);
      failing = undefined;
      throw new Error("the key service did not answer");
    };
    const codec: PayloadCodec = { encode: method("encode"), decode: method("decode"), digest: (data) => data };
    const outage = () => void (outages++ === 0 && (failing = name.includes("popped") ? "decode" : "encode"));

    const subscription = workflow("subscription", async (run, month: number): Promise<string> => {
      try {
        if (month === 1) await body(run, outage);
        return "renewed";
      } catch {
        await run.call("suspend the account", () => {});
        return "suspended";
      }
    });
    const client = await open(t, { codec });
    void runWorker(client, [subscription], { logger: { warn() {}, error() {} } });
    await jobs.push(client, 7, { route: "r" });
    await subscription.start(client, "run", 1);
    await until(client, "run", (run) => run.endedAt);
    assert.ok(outages > 0 && !failing, "the codec has not failed");
    assert.equal(await subscription.result(client, "run"), "renewed");
  });
}

const withKeys = (newest: number): PayloadCodec => ({
  encode: (plain) => Buffer.concat([Buffer.of(newest), plain]),
  decode: (encoded) => (encoded[0]! > newest ? assert.fail("there is no such key") : encoded.slice(1)),
  digest: (plain) => plain,
});
const trucks = keys<number>("trucks/");
const failing = workflow("failing", () => Promise.reject(new Error("the truck is full")));

const readers: Record<string, (run: Run) => Promise<unknown>> = {
  "a read whose error a commit replaces": (run) =>
    run.commit("find", (tx) => trucks.get(tx, "7").catch(() => Promise.reject(new PermanentError("there is no such truck")))),
  "a failure's message": async (run) => run.waitForChild(await run.startChild("child", failing, "child", undefined)).catch(String),
};

for (const [name, reader] of Object.entries(readers)) {
  test(`a worker that lacks a key blocks the run at ${name}`, async (t) => {
    const ahead = await open(t, { codec: withKeys(2) });
    const behind = await open(t, { codec: withKeys(1), namespace: ahead.namespace });
    const [reading, logger] = [workflow("reading", (run) => reader(run)), { warn() {}, error() {} }];
    await trucks.put(ahead, "7", 1);
    void runWorker(ahead, [failing], { logger });
    void runWorker(behind, [reading], { logger });
    await reading.start(behind, "run", undefined);
    assert.equal((await until(ahead, "run", (run) => run.failure ?? run.endedAt)).endedAt, undefined);
  });
}
