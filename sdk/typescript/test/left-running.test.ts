// Home clears a run's losses at a retry, unless the retry says that the attempt's code is still running, and may yet kill the worker.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { runWorker, workflow } from "keelson";
import { open, until } from "./fixture.js";

const same = (data: Uint8Array) => data;

for (const heeds of [false, true]) {
  test(`home is told whether code is left running that ${heeds ? "heeds" : "ignores"} its time-out`, async (t) => {
    const namespace = crypto.randomUUID();
    const client = await open(t, { namespace, codec: { encode: same, decode: same, digest: same } });
    const code = ({ signal }: { signal: AbortSignal }) => (heeds ? sleep(3_600_000, 0, { signal }) : new Promise(() => {}));
    const report = workflow("report", (run) => run.call("render", code, { timeoutMs: 20, firstDelayMs: 3_600_000 }));
    void runWorker(client, [report]);
    await report.start(client, "r", undefined);
    const { openSteps } = await until(await open(t, { namespace }), "r", (run) => run.openSteps[0]?.attempts);
    assert.equal(openSteps[0]!.lastError!.includes("its code did not return when its context ended"), !heeds);
  });
}
