// A hundred bookings want one truck. Their code takes a twentieth of its time-out and never fails, and conflicts count as no attempts.
// So all must succeed.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { keys, runWorker, workflow, type Client, type Tx } from "keelson";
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

/** Has each answer that a client gets come as late as `delayMs` then says. */
function delayAnswers(t: TestContext, client: Client, delayMs: () => number): void {
  const { connection } = (client as unknown as { driver: { connection: { receive(...what: unknown[]): void } } }).driver;
  const receive = connection.receive.bind(connection);
  t.mock.method(connection, "receive", (...what: unknown[]) => {
    if (delayMs() > 0) void setTimeout(delayMs()).then(() => receive(...what));
    else receive(...what);
  });
}

// The code does nothing but read. For one attempt the cluster is so slow that the reads together outlast the time-out.
test("many slow requests use up no attempt", async (t) => {
  let attempts = 0;
  const count = async (tx: Tx) => {
    attempts++;
    for (let shelf = 0; shelf < 20; shelf++) await free.get(tx, `{shelves}/${shelf}`);
  };
  const audit = workflow("audit", (run) => run.commit("count", count, { timeoutMs: 2000, maxAttempts: 1 }));
  const client = await serve(t, [audit]);
  delayAnswers(t, client, () => (attempts === 1 ? 150 : 0));
  const began = performance.now();
  await audit.execute(client, "r", undefined);
  assert.ok(performance.now() - began > 2000, "the reads were not slow");
});

test("a short wait does not tip a step over its time-out", async (t) => {
  let delayMs = 0;
  const reserve = async (tx: Tx) => {
    delayMs = 600;
    await free.get(tx, "{truck}").finally(() => (delayMs = 0));
    await setTimeout(2500);
  };
  const booking = workflow("booking", (run) => run.commit("reserve", reserve, { timeoutMs: 3000, maxAttempts: 1 }));
  const client = await serve(t, [booking]);
  delayAnswers(t, client, () => delayMs);
  await booking.execute(client, "r", undefined);
});

test("code that hangs after a slow request uses up its attempts", async (t) => {
  let [delayMs, attempts] = [0, 0];
  const reserve = async (tx: Tx) => {
    if (++attempts > 3) return;
    delayMs = 200;
    await free.get(tx, `{truck}/${attempts}`).finally(() => (delayMs = 0));
    await new Promise(() => {});
  };
  const booking = workflow("booking", (run) => run.commit("reserve", reserve, { timeoutMs: 600, maxAttempts: 1 }));
  const client = await serve(t, [booking]);
  delayAnswers(t, client, () => delayMs);
  await assert.rejects(booking.execute(client, "r", undefined), /took longer/);
});

test("code that polls until its time-out uses up its attempts", async (t) => {
  const poll = async (tx: Tx) => {
    for (let shelf = 0; ; shelf++) await free.get(tx, `{shelves}/${shelf}`);
  };
  const polling = workflow("polling", (run) => run.commit("poll", poll, { timeoutMs: 100, maxAttempts: 1 }));
  const client = await serve(t, [polling]);
  delayAnswers(t, client, () => 30);
  await assert.rejects(polling.execute(client, "r", undefined), /took longer/);
});
