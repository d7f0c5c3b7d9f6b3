// The bound on a worker's outside calls.

import assert from "node:assert/strict";
import { test } from "node:test";
import { CallSlots } from "../src/engine/slots.js";

test("calls wait for a slot in order, in a line that is bounded", async () => {
  const slots = new CallSlots(2);
  assert.deepEqual([slots.take("a"), slots.take("a")], [true, false]);
  const [quitter, ...line] = Array.from({ length: 8 }, () => slots.join("a", 1)!);
  assert.equal(slots.join("a", 1), undefined);
  slots.quit(quitter!);
  slots.give("a");
  for (const [i, waiter] of line.entries()) {
    if (!waiter.admitted) await waiter.bell.next();
    assert.ok(!line[i + 1]?.admitted);
    slots.quit(waiter);
  }
  assert.deepEqual([quitter!.admitted, slots.take("a"), slots.take("b"), slots.take("c")], [false, true, true, false]);
});
