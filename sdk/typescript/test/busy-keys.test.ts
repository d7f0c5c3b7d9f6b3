import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { keys, PermanentError, workflow, type Client, type Tx } from "keelson";
import { eventually, open, serve } from "./fixture.js";

const loads = keys<number>("{busy}/");

/** Adds one to each key, so slowly that an attempt needs a turn on all that are busy. */
function slowSwap(...names: string[]) {
  let attempts = 0;
  return async (tx: Tx) => {
    if (++attempts > 20) throw new PermanentError("the function starves");
    for (const name of names) await loads.put(tx, name, (await loads.get(tx, name))! + 1);
    await setTimeout(30);
    return "done";
  };
}

async function whileBusy(t: TestContext, client: Client, names: string[], first: (tx: Tx) => unknown, code: () => Promise<void>) {
  const rivals = await open(t, { namespace: client.namespace });
  let [swaps, enough] = [0, false];
  const swap = async (name: string) => {
    for (; !enough; swaps++)
      await rivals.transact(async (tx) => (await first(tx), loads.put(tx, name, ((await loads.get(tx, name)) ?? 0) + 1)));
  };
  const swapping = names.flatMap((name) => [swap(name), swap(name), swap(name)]);
  try {
    await eventually(() => swaps > 100);
    await code();
  } finally {
    enough = true;
    await Promise.all(swapping);
  }
}

test("a function ends on keys that others keep busy separately, whichever partition has them", async (t) => {
  const booking = workflow("booking", (run) => run.commit("plan", slowSwap("truck", "trailer", "driver")));
  const client = await serve(t, [booking]);
  const book = async () => {
    assert.equal(await client.transact(slowSwap("trailer", "truck")), "done");
    for (let i = 0; i < 4; i++) assert.equal(await booking.execute(client, `{first-${i}}`, undefined), "done");
  };
  await whileBusy(t, client, ["truck", "trailer", "driver"], () => {}, book);
});

test("rivals that first find a key absent still take turns", async (t) => {
  const client = await open(t);
  const book = async () => assert.equal(await client.transact(slowSwap("truck")), "done");
  await whileBusy(t, client, ["truck"], (tx) => loads.get(tx, "closed"), book);
});

for (const names of [["truck"], ["truck", "tariff"]]) {
  test(`rivals that first read another key, which is ${names[1] ? "busy" : "quiet"}, still take turns`, async (t) => {
    const client = await open(t);
    await loads.put(client, "tariff", 0);
    const book = async () => assert.equal(await client.transact(slowSwap("truck")), "done");
    await whileBusy(t, client, names, (tx) => loads.get(tx, "tariff"), book);
  });
}
