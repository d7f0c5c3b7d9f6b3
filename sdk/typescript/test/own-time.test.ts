// An attempt is charged its own time, and no other.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { runWorker, streams, workflow } from "keelson";
import { eventually, open, serve } from "./fixture.js";

const block = (ms: number) => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

test("another step's block does not time a call out", async (t) => {
  let [charging, blocked] = [false, false];
  const charge = async () => {
    charging = true;
    await eventually(() => blocked);
    return setTimeout(20, "receipt");
  };
  const compute = async () => {
    await eventually(() => charging);
    block(2200);
    blocked = true;
  };
  const order = workflow("order", (run) =>
    run.parallel("both", [(run) => run.call("compute", compute), (run) => run.call("charge", charge, { timeoutMs: 2000, maxAttempts: 1 })]),
  );
  assert.equal((await order.execute(await serve(t, [order]), "r", undefined))[1], "receipt");
});

test("a call that blocks past its time-out and its lease has used an attempt", async (t) => {
  let calls = 0;
  const compute = () => (++calls > 1 ? "again" : (block(3100), new Promise(() => {})));
  const report = workflow("report", (run) => run.call("compute", compute, { timeoutMs: 3000, maxAttempts: 1 }));
  await assert.rejects(report.execute(await serve(t, [report]), "r", undefined), /took longer than 3000 ms/);
});

test("a success that comes after its time-out is recorded while the step is open", async (t) => {
  let calls = 0;
  const charge = async () => {
    if (++calls > 1) return new Promise(() => {});
    await eventually(() => calls > 1);
    return "receipt";
  };
  const order = workflow("order", (run) => run.call("charge", charge, { timeoutMs: 100, firstDelayMs: 1, maxAttempts: 4 }));
  assert.equal(await order.execute(await serve(t, [order]), "r", undefined), "receipt");
});

test("a member saves its position between two records whose handler blocks", async (t) => {
  const [client, events] = [await open(t), streams<number>("events/")];
  await events.appendAll(client, "a", [0, 1]);
  const other = await open(t, { namespace: client.namespace });
  const handle = ({ offset }: { offset: number }) => (offset === 0 ? block(2800) : (client as any).driver.connection.close());
  await events.consume(client, "g", handle, { streams: ["a"] }).catch(() => {});
  assert.equal((await events.describeGroup(other, "g"))[0]!.next, 1);
});

test("no code starts near the end of a lease, where the thread could not renew it in time", async (t) => {
  const [now, order] = [Date.now, [] as string[]];
  const observe = ({ phase }: { phase: string }) => {
    if (phase !== "starting" || order.includes("late")) return;
    order.push("late");
    t.mock.method(Date, "now", () => now() + 2000);
  };
  const report = workflow("report", (run) => run.commit("compute", () => order.push("code")));
  const client = await serve(t, [report], { observe });
  const { driver } = client as any;
  const applyOne = driver.applyOne.bind(driver);
  driver.applyOne = (effect: { case: string }, ...rest: unknown[]) => applyOne(effect, ...rest).finally(() => order.push(effect.case));
  await report.execute(client, "r", undefined);
  assert.match(order.join(" "), /late .*renew .*code/);
});

test("no call begins on a claim that was read after a terminate", async (t) => {
  let [called, left] = [false, false];
  const order = workflow("order", (run) => run.call("charge", () => (called = true)));
  const client = await open(t);
  const { driver } = client;
  const [claim, applyOne] = [driver.claim.bind(driver), driver.applyOne.bind(driver)];
  driver.claim = async (...request) => {
    const answer = await claim(...request);
    if (answer.claimed.length > 0) await client.runs.terminate("r");
    return answer;
  };
  driver.applyOne = (effect, ...rest) => ((left ||= effect.case === "yield"), applyOne(effect, ...rest));
  void runWorker(client, [order]);
  await order.start(client, "r", undefined);
  await eventually(() => called || left);
  assert.equal(called, false);
});
