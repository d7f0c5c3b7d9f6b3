import assert from "node:assert/strict";
import { test } from "node:test";
import { signal, workflow } from "keelson";
import { serve, until } from "./fixture.js";

test("a wait until the latest Date lasts until its signal comes", async (t) => {
  const go = signal<number>("go");
  const patient = workflow("patient", (run) => run.wait(go, { until: new Date(8.64e15) }));
  const client = await serve(t, [patient]);
  await patient.start(client, "run", undefined);
  assert.equal((await until(client, "run", (run) => run.failure ?? run.status === "waiting")).failure, undefined);
  await go.send(client, "run", 7);
  assert.equal(await patient.result(client, "run"), 7);
});
