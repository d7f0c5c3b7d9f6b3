// A run pops an order, takes a truck and a driver from their pools side by side, ships in one slow call, and acks the order.
// In the control the branches pop nothing.
import { connect, queue, runWorker, workflow } from "keelson";
import { setTimeout as sleep } from "node:timers/promises";
const [client, orders, pools] = [await connect(), queue("orders"), [queue("trucks"), queue("drivers")]];
const route = "shop";
let noteShipping, twice;
const shipping = new Promise((resolve) => (noteShipping = resolve));
const take = (pool) => (run) => run.commit("take", (tx) => (process.env.CONTROL ? null : pool.popFrom(tx, { route, leaseMs: 600_000 })));
const booking = workflow("booking", async (run) => {
  const order = await run.commit("pop", (tx) => orders.popFrom(tx, { route }));
  await run.parallel("resources", pools.map(take));
  await run.call("ship", () => (noteShipping(), sleep(36_000)));
  await run.commit("ack", (tx) => orders.ack(tx, order));
});
void runWorker(client, [booking]);
for (const each of [orders, ...pools]) await each.push(client, 1, { route });
await booking.start(client, "b1", {});
await shipping;
orders.pop(client).then(() => (twice = true), () => {});
const error = await booking.result(client, "b1").then(() => undefined, (error) => error);
console.log(twice ? `wrong TypeScript: the order went to a second consumer during the run's call, and the run failed: ${error?.message}` : error ? error.message : "fine");
process.exit();
