// Home clears a run's losses at a retry, unless the retry says that the attempt's code is still running, and may yet kill the worker.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { runWorker, workflow } from "keelson";
import { open, serve, until } from "./fixture.js";
import { unlessStalled } from "./stalls.js";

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

test("a worker holds a run through its back-off while the abandoned code runs, and no longer", async (t) => {
  let fail!: () => void;
  const render = () => new Promise((_, reject) => (fail = reject));
  const report = workflow("report", (run) => run.call("render", render, { timeoutMs: 20, firstDelayMs: 3_600_000 }));
  await unlessStalled(t, async () => {
    const client = await serve(t, [report]);
    await report.start(client, "r", undefined);
    const { worker } = await until(client, "r", (run) => run.openSteps[0]?.attempts);
    fail();
    await until(client, "r", (run) => !run.worker);
    return () => assert.ok(worker, "the run was let go with its retry");
  });
});

test("a run with many hanging branches is still let go now and then", { timeout: 120_000 }, async (t) => {
  const [attempts, letGo] = [Array<number>(12).fill(0), new AbortController()];
  const hang = (i: number) => new Promise(() => attempts[i]!++);
  const many = workflow("many", (run) => {
    if (attempts.every((count) => count > 4)) letGo.abort();
    const options = (i: number) => ({ timeoutMs: 5, firstDelayMs: 1000 + 90 * i, maxDelayMs: 1000 + 90 * i });
    return run.parallel(
      "all",
      attempts.map((_, i) => (arm: typeof run) => arm.call(`call ${i}`, () => hang(i), options(i))),
    );
  });
  await Promise.all([once(letGo.signal, "abort"), many.start(await serve(t, [many]), "r", undefined)]);
});

test("a late success in a branch is recorded once the call beside it has ended", { timeout: 180_000 }, async (t) => {
  const answers = { slow: new AbortController(), beside: new AbortController() };
  const [slow, beside] = [once(answers.slow.signal, "abort"), once(answers.beside.signal, "abort")];
  const hour = { firstDelayMs: 3_600_000, maxDelayMs: 3_600_000 };
  const both = workflow("both", (run) =>
    run.parallel("both", [
      (arm) => arm.call("slow", () => slow.then(() => "late"), { timeoutMs: 20, ...hour }),
      (arm) => arm.call("beside", () => beside.then(() => "in time")),
    ]),
  );
  const client = await serve(t, [both]);
  const apply = client.driver.apply.bind(client.driver);
  client.driver.apply = (command, ...rest) =>
    apply(command, ...rest).finally(() => command.step?.lateFor?.length && answers.beside.abort());
  await both.start(client, "r", undefined);
  await until(
    client,
    "r",
    ({ openSteps: open }) => open.some((s) => s.name === "beside") && open.some((s) => s.name === "slow" && s.attempts),
  );
  answers.slow.abort();
  assert.deepEqual(await both.result(client, "r"), ["late", "in time"]);
});
