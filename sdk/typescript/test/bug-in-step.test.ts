// A bug in a step's code blocks the run until mended code is deployed, as one between steps does, and as a panic does in Go.

import assert from "node:assert/strict";
import { test } from "node:test";
import { counters, runWorker, workflow, type Run } from "keelson";
import { open, serve, until } from "./fixture.js";

const pallets = counters("pallets/");
const retries = { maxAttempts: 3, firstDelayMs: 1 };

const places: Record<string, (run: Run, code: () => string) => Promise<string>> = {
  "between steps": async (_, code) => code(),
  "in a commit": (run, code) => run.commit("label", code, retries),
  "in a call": (run, code) => run.call("label", code, retries),
};

for (const [name, place] of Object.entries(places)) {
  test(`a run outlasts a bug ${name}`, async (t) => {
    const booking = (code: () => string) =>
      workflow("booking", async (run) => {
        await run.commit("reserve", (tx) => pallets.add(tx, "truck", 1));
        run.compensate((run) => run.commit("give back", (tx) => pallets.add(tx, "truck", -1)));
        return place(run, code);
      });
    const broken = booking(() => eval("shipmnet.label")); // a ReferenceError
    const mended = booking(() => "label");
    const [client, deploy, logger] = [await open(t), new AbortController(), { warn() {}, error() {} }];

    const serving = runWorker(client, [broken], { logger, signal: deploy.signal });
    await broken.start(client, "run", undefined);
    await until(client, "run", (run) => run.failure ?? run.openSteps.some(({ attempts }) => attempts > 3));
    deploy.abort();
    await serving;

    void runWorker(client, [mended], { logger });
    const { status, failure } = await until(client, "run", (run) => run.endedAt);
    assert.equal(status, "completed", `the run is ${status}, with ${await pallets.get(client, "truck")} pallets: ${failure?.message}`);
  });
}

const outages: Record<string, () => unknown> = {
  "a network failure": () => Promise.reject(new TypeError("fetch failed", { cause: new Error("ECONNREFUSED") })),
  "an answer that is not JSON": () => JSON.parse("<h1>Bad Gateway</h1>"),
};

for (const [name, outage] of Object.entries(outages)) {
  test(`${name} uses up a call's attempts`, async (t) => {
    const paying = workflow("paying", (run) => run.call("pay", outage, retries));
    const client = await serve(t, [paying]);
    await paying.start(client, "run", undefined);
    const { status } = await until(client, "run", (run) => run.failure ?? run.endedAt);
    assert.equal(status, "failed");
  });
}

test("a typo under Promise.any blocks the run", async (t) => {
  const quote = async () => (undefined as unknown as { price: number }).price;
  const booking = workflow("booking", (run) => run.call("quote", () => Promise.any([quote()]), { maxAttempts: 1 }));
  const client = await serve(t, [booking]);
  await booking.start(client, "r", undefined);
  assert.equal((await until(client, "r", (run) => run.failure)).endedAt, undefined);
});

test("outages under Promise.any fail the call", async (t) => {
  const quote = () => Promise.reject(new TypeError("fetch failed", { cause: new Error("refused") }));
  const booking = workflow("booking", (run) => run.call("quote", () => Promise.any([quote()]), { maxAttempts: 1 }));
  await assert.rejects(booking.execute(await serve(t, [booking]), "r", undefined), /rejected/);
});
