// A call's signal fires whatever code does to the event loop, and reaches every request that is given the call's context.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { counters, workflow, type CallContext, type Client } from "keelson";
import { Renewer, type Holder } from "../src/driver/renewer.js";
import { eventually, serve } from "./fixture.js";

/** Gives what a cancelable call returns, which begins by giving its own run an order. */
async function afterOrder<T>(
  t: Parameters<typeof serve>[0],
  order: "cancel" | "terminate",
  code: (context: CallContext, client: Client) => Promise<T>,
): Promise<T> {
  const outcomes: T[] = [];
  const call = async (context: CallContext) => {
    await client.runs[order]("r");
    outcomes.push(await code(context, client));
  };
  const render = workflow("render", (run) => run.call("pages", call, { cancelable: true }));
  const client = await serve(t, [render]);
  await render.start(client, "r", undefined);
  await eventually(() => outcomes.length > 0);
  return outcomes[0]!;
}

for (const order of ["cancel", "terminate"] as const) {
  test(`a call that computes in long pieces hears of a ${order}`, async (t) => {
    const heard = await afterOrder(t, order, async ({ signal }) => {
      for (let page = 0; page < 8 && !signal.aborted; page++) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2500);
        await setImmediate();
      }
      return signal.aborted;
    });
    assert.ok(heard);
  });

  test(`a call that awaits only promises hears of a ${order}`, async (t) => {
    const heard = await afterOrder(t, order, async ({ signal }) => {
      for (let page = 0; page < 200 && !signal.aborted; page++) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
        await Promise.resolve();
      }
      return signal.aborted;
    });
    assert.ok(heard);
  });
}

for (const heeds of [true, false])
  test(`a call that awaits only promises hears of its time-out, and ${heeds ? "fails by it" : "may yet succeed"}`, async (t) => {
    const pages = async ({ signal }: CallContext) => {
      for (let page = 0; page < 200 && !signal.aborted; page++) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
        await Promise.resolve();
      }
      if (heeds && signal.aborted) throw new Error("in other words");
      return signal.aborted ? "heard" : "unheard";
    };
    const render = workflow("render", (run) => run.call("pages", pages, { timeoutMs: 200, maxAttempts: 1 }).catch(String));
    assert.match(await render.execute(await serve(t, [render]), "r", undefined), heeds ? /took longer than 200 ms/ : /^heard/);
  });

test("a request obeys the signal of a call's context, and of a copy of that", async (t) => {
  const holds = counters("holds/");
  const hourly = workflow("hourly");
  const outcomes = await afterOrder(t, "cancel", async (context, client) => {
    if (!context.signal.aborted) await once(context.signal, "abort");
    return Promise.allSettled([
      holds.add(client, "a", 1, context),
      holds.put(client, "b", 1, context),
      holds.delete(client, "c", { ...context }),
      hourly.schedule(client, "d", "0 * * * *", undefined, context),
    ]);
  });
  const codes = outcomes.map((outcome) => outcome.status === "rejected" && (outcome.reason as { code: string }).code);
  assert.deepEqual(codes, Array(4).fill("unavailable"));
});

test("a call is watched only once its code begins", async (t) => {
  const keep = t.mock.method(Renewer.prototype, "keep");
  const holders = () => keep.mock.calls.map((call) => (call.this as { holder: Holder }).holder);
  const watches = () => holders().filter((holder) => holder.renewal().effect.case === "awaitStep").length;
  const seen: number[] = [];
  const price = () => (seen.push(watches()), void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 20));
  const quote = workflow("quote", (run) => run.call("price", price));
  const client = await serve(t, [quote]);
  await Promise.all(Array.from({ length: 30 }, (_, i) => quote.execute(client, `r${i}`, undefined)));
  assert.deepEqual(
    seen,
    seen.map((_, i) => i + 1),
  );
});
