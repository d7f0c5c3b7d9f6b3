// Only a time-out that the user has chosen abandons a call.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { runWorker, workflow } from "keelson";
import { Attempt } from "../src/engine/attempt.js";
import { open, serve, until } from "./fixture.js";

const logger = { warn() {}, error() {} };

function shortenTimeOuts(t: TestContext): void {
  const { make } = Attempt;
  t.mock.method(Attempt, "make", (...[run, name, , code, overdue]: Parameters<typeof make>) => make(run, name, 10, code, overdue));
}

for (const ending of ["succeeds", "fails", "is canceled", "is stopped"]) {
  test(`a call that outlasts the default time-out is waited for, and then ${ending}`, async (t) => {
    shortenTimeOuts(t);
    const [release, stop] = [new AbortController(), new AbortController()];
    let attempts = 0;
    const slow = workflow("slow", (run) =>
      run.call("export", async ({ signal }) => {
        if (++attempts > 1) return "second";
        await once(signal, "abort");
        await once(release.signal, "abort");
        if (ending === "fails") throw new Error("down");
        return "first";
      }),
    );
    const client = await open(t);
    const working = runWorker(client, [slow], { logger, signal: stop.signal, stopTimeoutMs: 1 });
    await slow.start(client, "r", undefined);
    const [step] = (await until(client, "r", (run) => run.openSteps[0]?.lastError)).openSteps;
    assert.match(step!.lastError!, /and is waited for/);
    assert.deepEqual([step!.attempts, attempts], [0, 1]);
    if (ending === "is canceled") {
      await client.runs.cancel("r");
      await until(client, "r", (run) => run.status === "canceled");
      return;
    }
    if (ending === "is stopped") {
      stop.abort();
      await working;
      void runWorker(client, [slow], { logger });
    } else release.abort();
    assert.equal(await slow.result(client, "r"), ending === "succeeds" ? "first" : "second");
  });
}

test("a call that heeds the default time-out fails by it", async (t) => {
  shortenTimeOuts(t);
  const slow = workflow("slow", (run) => run.call("export", ({ signal }) => sleep(3_600_000, 0, { signal }), { maxAttempts: 1 }));
  await assert.rejects(slow.execute(await serve(t, [slow]), "r", undefined), /took longer than 10 ms/);
});
