import assert from "node:assert/strict";
import { test } from "node:test";
import { runWorker, type Failure } from "keelson";
import { book, booking, capacity } from "../examples/tidewell/booking.js";
import { open } from "./fixture.js";

test("the example's booking keeps money and pallets only if it is paid, wherever it is canceled and loses its worker", async (t) => {
  for (let moment = 1, seen = 1; seen >= moment - 1; moment++) {
    const [client, stop] = [await open(t), new AbortController()];
    let [charged, refunded, upset] = [false, false, Promise.resolve()];
    const charge = async () => {
      charged ||= !refunded;
      await upset;
      if (stop.signal.aborted) throw new Error("the answer was lost");
    };
    const code = book({ charge, refund: async () => void (refunded = true), notices: () => [Buffer.from("booked")], guardedAdd: false });
    const replaceWorker = () => (stop.abort(), void runWorker(client, [code]));
    const observe = () => void (++seen === moment && (upset = client.runs.cancel("r").then(replaceWorker, replaceWorker)));
    seen = 0;
    void runWorker(client, [code], { observe, signal: stop.signal, stopTimeoutMs: 1 });

    await capacity.put(client, "{t}", 5);
    const order = { id: "o1", shipper: "acme", trucks: ["t"], pallets: 3, deadline: new Date(1).toISOString(), manifest: "" };
    const paid = await booking.execute(client, "r", order).then(
      () => true,
      (failure: Failure) => (assert.equal(failure.kind, "canceled"), false),
    );
    await upset;
    assert.deepEqual([charged && !refunded, await capacity.get(client, "{t}")], [paid, paid ? 2 : 5], `at moment ${moment}`);
  }
});

test("the example's booking refuses an order that cannot be carried", async (t) => {
  const [client, pay] = [await open(t), async () => {}];
  void runWorker(client, [book({ charge: pay, refund: pay, notices: () => [Buffer.from("booked")], guardedAdd: false })]);
  await capacity.put(client, "{t}", 5);
  for (const [legs, pallets] of [
    [1, -1],
    [0, 1],
    [3, 1],
  ] as const) {
    const order = {
      id: "o1",
      shipper: "acme",
      trucks: Array<string>(legs).fill("t"),
      pallets,
      deadline: new Date(1).toISOString(),
      manifest: "",
    };
    await assert.rejects(booking.execute(client, `r${legs}`, order), /needs one or two trucks/);
  }
});
