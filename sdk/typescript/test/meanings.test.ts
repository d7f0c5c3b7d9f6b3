// Errors keep their meaning, and nobody pays for another party's trouble.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ApplicationError, CodecError, counters, queue, runWorker, workflow, type Failure } from "keelson";
import { jobKey } from "../src/job.js";
import { eventually, open, serve } from "./fixture.js";

const stock = counters("stock/");
const same = (data: Uint8Array) => data;
const codec = { encode: same, decode: same, digest: same };

test("a call whose code has run is not said to be refused", async (t) => {
  const inner = workflow("inner", (run) => run.commit("take", (tx) => stock.add(tx, "lamps", -1, { min: 0 })));
  const outer = workflow("outer", (run) =>
    run
      .call("ask", (): Promise<unknown> => inner.execute(client, "inner", undefined), { maxAttempts: 1 })
      .catch((failure: Failure) => [failure.is("keelson.refused"), failure.code]),
  );
  const client = await serve(t, [inner, outer]);
  assert.deepEqual(await outer.execute(client, "outer", undefined), [false, "out_of_bounds"]);
});

test("a failure with too many codes keeps the first", async (t) => {
  const errors = Array.from({ length: 70 }, (_, i) => new ApplicationError("no", { code: `code${i}` }));
  const tender = workflow("tender", () => Promise.reject(new AggregateError(errors, "all have declined")));
  await assert.rejects(tender.execute(await serve(t, [tender]), "r", undefined), (failure: Failure) => failure.is("code63"));
});

test("a client without the codec is told so, and not given a failure's ciphertext", async (t) => {
  const order = workflow("order", () => Promise.reject(new Error("a secret")));
  const client = await open(t, { codec });
  void runWorker(client, [order]);
  await order.start(client, "r", undefined);
  await assert.rejects(order.result(await open(t, { namespace: client.namespace }), "r"), CodecError);
});

test("a pop that cannot open its job gives it back", async (t) => {
  const [client, jobs] = [await open(t, { codec }), queue<number>("jobs")];
  await jobs.push(client, 7);
  await assert.rejects(jobs.pop(await open(t, { namespace: client.namespace }), { leaseMs: 10_000 }), CodecError);
  assert.equal((await jobs.pop(client)).attempt, 1);
});

test("a commit whose read hangs leaves room for other runs", async (t) => {
  let reading = false;
  const stuck = workflow("stuck", (run) => run.commit("read", (tx) => stock.get(tx, "down"), { timeoutMs: 3_600_000 }));
  const sound = workflow("sound", async () => "done");
  const client = await serve(t, [stuck, sound], { maxRuns: 1 });
  const { driver } = client as any;
  const ask = driver.ask.bind(driver);
  driver.ask = async (query: any, ...rest: unknown[]) => {
    if (query.kind.case === "get") await ((reading = true), eventually(() => !reading));
    return ask(query, ...rest);
  };
  await stuck.start(client, "{a}stuck", undefined);
  await eventually(() => reading);
  const result = sound.execute(client, "{a}sound", undefined, { signal: AbortSignal.timeout(30_000) });
  assert.equal(await result.finally(() => (reading = false)), "done");
});

test("a job's idempotency key has its namespace, at every attempt", async (t) => {
  const [client, jobs] = [await open(t), queue<number>("jobs")];
  const id = await jobs.push(client, 7, { route: "r" });
  const first = (await client.transact((tx) => jobs.popFrom(tx, { route: "r" })))!;
  await jobs.release(client, first);
  const key = jobKey(client.namespace, id, BigInt(first.pushedAt.getTime()));
  assert.deepEqual([first.idempotencyKey, (await jobs.pop(client)).idempotencyKey], [key, key]);
});

test("a later call is not made for a popped job whose lease has run out", async (t) => {
  const jobs = queue<number>("jobs");
  const payout = workflow("payout", async (run) => {
    await run.commit("pop", (tx) => jobs.popFrom(tx, { route: "r", leaseMs: 1500 }));
    await run.call("quote", async (): Promise<void> => {
      await eventually(async () => (await jobs.describe(client)).leased === 0);
    });
    await run.sleep("leave the worker", 300);
    await run.call("pay", () => {});
  });
  const client = await serve(t, [payout]);
  const applyOne = client.driver.applyOne.bind(client.driver);
  client.driver.applyOne = (effect, ...rest) => {
    if (effect.case === "extend") effect.value.leaseMs = 1n; // The worker would add half a minute.
    return applyOne(effect, ...rest);
  };
  await jobs.push(client, 7, { route: "r" });
  await assert.rejects(payout.execute(client, "{r}", undefined), /was not made/);
});
