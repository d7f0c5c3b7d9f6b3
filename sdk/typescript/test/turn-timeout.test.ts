// A hundred bookings want one truck. Their code takes a twentieth of its time-out and never fails, and conflicts count as no attempts.
// So all must succeed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { keys, runWorker, workflow, type Tx } from "keelson";
import { open, serve } from "./fixture.js";

const free = keys<number>("free/");

test("the wait for a turn uses up no attempt", async (t) => {
  const booking = workflow("booking", (run) =>
    run.commit(
      "reserve",
      async (tx) => {
        const left = await free.get(tx, "{truck}");
        await setTimeout(50); // It plans the load.
        await free.put(tx, "{truck}", left! - 1);
      },
      { timeoutMs: 1000, maxAttempts: 2 },
    ),
  );
  const client = await serve(t, [booking]);
  await free.put(client, "{truck}", 100);
  const ends = await Promise.allSettled(Array.from({ length: 100 }, (_, i) => booking.execute(client, `{truck}/${i}`, undefined)));
  const failed = ends.filter((end) => end.status === "rejected");
  assert.equal(failed.length, 0, `${failed.length} of 100 bookings have failed for good, in a healthy cluster: ${failed[0]?.reason}`);
});

test("code that is too slow by itself uses up its attempts", async (t) => {
  const slow = async (tx: Tx) => void (await free.get(tx, "{truck}"), await setTimeout(400), await free.get(tx, "{truck}/back"));
  const booking = workflow("booking", (run) => run.commit("reserve", slow, { timeoutMs: 200, maxAttempts: 2 }));
  await assert.rejects(booking.execute(await serve(t, [booking]), "r", undefined), /took longer/);
});

test("closing a worker's client fails no step", async (t) => {
  const client = await open(t);
  const closing = await open(t, { namespace: client.namespace });
  const read = (tx: Tx) => (closing.close(), free.get(tx, "{truck}"));
  const booking = workflow("booking", (run) => run.commit("reserve", read, { maxAttempts: 1 }));
  await booking.start(client, "r", undefined);
  await runWorker(closing, [booking]).catch(() => {});
  void runWorker(client, [booking]);
  await booking.result(client, "r");
});

// The code does nothing but read. For one attempt the cluster is slow, though no single read takes a quarter of the time-out.
test("many slow requests use up no attempt", async (t) => {
  let attempts = 0;
  const count = async (tx: Tx) => {
    attempts++;
    for (let shelf = 0; shelf < 20; shelf++) await free.get(tx, `{shelves}/${shelf}`);
  };
  const audit = workflow("audit", (run) => run.commit("count", count, { timeoutMs: 2000, maxAttempts: 1 }));
  const client = await serve(t, [audit]);
  const { connection } = (client as unknown as { driver: { connection: { receive(...what: unknown[]): void } } }).driver;
  const receive = connection.receive.bind(connection);
  t.mock.method(connection, "receive", (...what: unknown[]) => {
    if (attempts === 1) void setTimeout(150).then(() => receive(...what));
    else receive(...what);
  });
  await audit.execute(client, "r", undefined);
  assert.ok(attempts > 1, "the first attempt has not timed out, so its reads were not slow");
});
