// A watch that follows several partitions can be woken for a page that it has already taken.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { Driver } from "../src/driver/driver.js";
import { spanOf } from "../src/driver/spans.js";
import { formatCursor, Watcher } from "../src/driver/watch.js";

for (let lag = 0; lag < 5; lag++) {
  test(`a watch goes on waiting after two empty pages that come ${lag} microtasks apart`, async () => {
    const asked: ((changes: object[]) => void)[] = [];
    const ask = () =>
      new Promise((resolve) => asked.push((changes) => resolve({ kind: { case: "changes", value: { changes, position: 1n } } })));
    const driver = { namespace: "n", connection: { layout: { clusterId: "c" } }, ask } as unknown as Driver;
    const { slot, slotEnd } = spanOf("n", "");
    const marks = [
      { slot, slotEnd: slot + 1, position: 0n },
      { slot: slot + 1, slotEnd, position: 0n },
    ];
    const watcher = await Watcher.open(driver, "", true, formatCursor({ clusterId: "c", namespace: "n", key: "", prefix: true }, marks));
    const next = watcher.changes().next();
    asked[0]!([]);
    for (let i = 0; i < lag; i++) await Promise.resolve();
    asked[1]!([]);
    await setImmediate();
    asked[2]!([{ key: { key: "k", version: 2n } }]);
    assert.equal((await next).value.key?.key, "k");
  });
}
