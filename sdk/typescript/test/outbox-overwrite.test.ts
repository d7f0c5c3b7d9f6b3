// A step's Tx keeps to one route, so it reads another route's key through the client, and writes it through the outbox.
// Either the step is refused, as it is without the outbox, or no write is undone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keys, runWorker, workflow } from "keelson";
import { eventually, open, serve, until } from "./fixture.js";

const [orders, balances] = [keys<boolean>("orders/"), keys<number>("balances/")];

test("a step cannot undo another's write through its outbox", async (t) => {
  const client = await open(t);
  let [read, deposited] = [false, false];
  const pay = workflow("pay", (run) =>
    run.commit("pay", async (tx) => {
      const balance = await balances.get(client, "{acme}");
      read = true;
      await eventually(() => deposited);
      await orders.put(tx, "{o1}", true);
      await balances.put(tx.outbox, "{acme}", balance! - 30);
    }),
  );
  await balances.put(client, "{acme}", 100);
  void runWorker(client, [pay], { logger: { warn() {}, error() {} } });
  await pay.start(client, "{o1}", undefined);
  await eventually(() => read);
  await balances.put(client, "{acme}", 1100);
  deposited = true;

  const { status } = await until(client, "{o1}", (run) => run.failure ?? run.endedAt);
  const balance = await balances.get(client, "{acme}");
  assert.ok(balance! >= 1000, `the run is ${status}, and the balance is ${balance}: the deposit of 1000 is gone`);
});

test("a step cannot overwrite through its outbox what its Tx has read", async (t) => {
  const pay = workflow("pay", (run) =>
    run.commit("pay", async (tx) => balances.put(tx.outbox, "{acme}", ((await balances.get(tx, "{acme}")) ?? 0) - 30)),
  );
  const client = await serve(t, [pay]);
  await pay.start(client, "{o1}", undefined);
  const { failure } = await until(client, "{o1}", (run) => run.failure ?? run.endedAt);
  assert.equal(failure?.kind, "panic");
});
