// Home clears a run's losses at a retry, unless the retry says that the attempt's code is still running, and may yet kill the worker.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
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

/** Runs a program with a client of its own, which must end by itself. */
async function runProgram(body: string): Promise<void> {
  const program = `import { connect, runWorker, workflow } from "keelson";
    const [client, logger] = [await connect({ namespace: "${crypto.randomUUID()}" }), { warn() {}, error() {} }];
    ${body}
    await client.close();`;
  await promisify(execFile)(process.execPath, ["--expose-gc", "--input-type=module", "--eval", program], { timeout: 120_000 });
}

test("a call that never settles does not keep the process after its client has closed", () =>
  runProgram(`
    let began;
    const report = workflow("report", (run) => run.call("render", () => new Promise(() => began())));
    void runWorker(client, [report], { logger, stopTimeoutMs: 1 });
    await Promise.all([new Promise((resolve) => (began = resolve)), report.start(client, "r", undefined)]);`));

test("promises that can never settle do not put their step's name off for good", () =>
  runProgram(`
    let hung = 0;
    const render = () => (++hung > 256 ? "done" : new Promise(() => {}));
    const report = workflow("report", (run) => run.call("render", render, { timeoutMs: 1, maxAttempts: 1 }).catch(() => "hung"));
    void runWorker(client, [report], { logger });
    setInterval(gc, 250).unref();
    await Promise.all(Array.from({ length: 256 }, (_, i) => report.execute(client, "r" + i, undefined)));
    if ((await report.execute(client, "mended", undefined)) !== "done") process.exit(1);`));
