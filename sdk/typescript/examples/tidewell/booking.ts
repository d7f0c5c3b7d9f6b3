// A freight company's booking. It reserves room on a truck, tells the shipper, waits for a carrier and charges for the load: each
// exactly once, whatever crashes on the way. examples/tidewell, at the top of the repository, is the same in Go.

import { bytes, counters, Failure, PermanentError, queue, signal, streams, text, workflow, type Run } from "keelson";
import { DECLINED } from "./gateway.js";
import type { Order, Receipt } from "./order.js";

export const orders = queue<Order>("bookings");
export const booking = workflow<Order, Receipt>("booking", { queue: orders });
/** Carries the carrier's name. */
export const accepted = signal("accepted", text);
/** Free pallets, by truck. The braces in its keys make the truck their route. */
export const capacity = counters("free/");
export const events = streams("shipper/", bytes);

const LEGS = ["reserve", "second_leg"];
const FULL = "truck_full";
/** The gateway's failures are mostly brief, so the first retry is quick. */
const PATIENTLY = { firstDelayMs: 1, maxDelayMs: 5000 };

export interface Service {
  charge(key: string, reference: string): Promise<void>;
  /** Gives back what has been charged for an order, if anything, and has later charges for it declined. */
  refund(key: string, reference: string): Promise<void>;
  /** What the shipper is told about an order. */
  notices(order: Order): Uint8Array[];
  /** Is shown the order each time that a worker begins or resumes its booking. */
  inspect?(order: Order): void;
  /**
   * Has the log judge each reservation, where otherwise the worker reads and swaps.
   *
   * It saves a read: in Go the p99 to reserve was 11.1 ms against 12.8 to 13.7 with a hot key, and no different at the peak. It is off
   * because the booking is meant to show a read and a swap on busy keys. Turn it on where a bound on a counter is the whole rule. See
   * journal/design/busy-keys.md.
   */
  guardedAdd: boolean;
}

export function book({ charge, refund, notices, inspect, guardedAdd }: Service) {
  /** A step that changes a truck's free pallets, but never to below zero. */
  const adjust = (run: Run, step: string, truck: string, pallets: number) =>
    run.commit(step, async (tx) => {
      if (guardedAdd) return void (await capacity.add(tx, `{${truck}}`, pallets, { min: 0 }));
      // If another booking changes the key before this step commits, this function runs again.
      const free = (await capacity.get(tx, `{${truck}}`)) ?? 0;
      if (free + pallets < 0) throw new PermanentError("the truck is full", { code: FULL });
      await capacity.put(tx, `{${truck}}`, free + pallets);
    });

  return booking.implement(async (run, order) => {
    inspect?.(order);
    if (order.trucks.length === 0 || order.trucks.length > LEGS.length || !(order.pallets >= 1))
      throw new PermanentError(`order ${order.id} needs one or two trucks and a load`);
    let [reserved, returned] = [0, 0];
    let carrier: string | undefined;
    const giveBack = async (run: Run) => {
      for (; returned < reserved; returned++) await adjust(run, `give_back_${LEGS[returned]}`, order.trucks[returned]!, order.pallets);
    };
    run.compensate(giveBack); // if the booking is canceled

    try {
      for (; reserved < order.trucks.length; reserved++) await adjust(run, LEGS[reserved]!, order.trucks[reserved]!, -order.pallets);
      await run.commit("announce", async (tx) => void (await events.appendAll(tx, order.shipper, notices(order))));

      // With no carrier by the deadline, Tidewell carries the load itself.
      carrier = await run.wait(accepted, { until: new Date(order.deadline) });

      // A charge that is canceled may have been made all the same, so the refund is registered first.
      run.compensate((run) => run.call("refund", ({ idempotencyKey }) => refund(idempotencyKey, order.id), PATIENTLY));
      await run.call("charge", ({ idempotencyKey }) => charge(idempotencyKey, order.id), PATIENTLY);
      return { status: "paid", reserved, carrier };
    } catch (error) {
      if (!(error instanceof Failure && (error.is(FULL) || error.code === "out_of_bounds" || error.is(DECLINED)))) throw error;
      await giveBack(run);
      return { status: error.is(DECLINED) ? "declined" : "full", reserved, carrier };
    }
  });
}
