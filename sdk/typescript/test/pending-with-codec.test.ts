// A step that returns the answer to one of its writes must give that answer, or else block. It must never give the record's marker.

import assert from "node:assert/strict";
import { test } from "node:test";
import { counters, json, keys, runWorker, workflow, type Codec, type Run } from "keelson";
import { open, serve, until } from "./fixture.js";

const counts = counters("");
const documents = keys<unknown>("documents/");

/** One codec for all of an application's steps, as to bring dates back. */
const withDates: Codec<any> = {
  encode: (value) => json.encode(value),
  decode: (data) => JSON.parse(Buffer.from(data).toString(), (key, value) => (key.endsWith("At") ? new Date(value) : value)),
};

const steps: Record<string, [want: unknown, step: (run: Run) => Promise<unknown>]> = {
  "a write's answer": [7, (run) => run.commit("count", (tx) => counts.add(tx, "invoices", 7))],
  "a write's answer, with a codec": [7, (run) => run.commit("count", (tx) => counts.add(tx, "invoices", 7), { codec: withDates })],
  "stored data that looks like the marker": [
    { resultOfEffect: 0 },
    (run) => run.commit("read", async (tx) => (await counts.add(tx, "{a}/reads", 7), documents.get(tx, "{a}"))),
  ],
};

for (const [name, [want, step]] of Object.entries(steps)) {
  test(`a step gives what its code returned, or else blocks, if that is ${name}`, async (t) => {
    const numbered = workflow("numbered", (run) => step(run));
    const client = await serve(t, [numbered]);
    await documents.put(client, "{a}", { resultOfEffect: 0 });
    await numbered.start(client, "run", undefined);
    const { failure } = await until(client, "run", (run) => run.failure ?? run.endedAt);
    if (typeof want === "object") assert.equal(failure?.kind, "panic");
    else assert.equal(await numbered.result(client, "run"), want);
  });
}

// This SDK records no such result, so a payload codec puts it in the place of another.
test("a run is blocked by a write's answer within a result, as the Go SDK records it", async (t) => {
  const decode = (data: Uint8Array) => Buffer.from(Buffer.from(data).toString().replace('"ANSWER"', '{"resultOfEffect":0}'));
  const client = await open(t, { codec: { encode: (data) => data, decode, digest: (data) => data } });
  const nested = workflow("nested", (run) => run.commit("count", async (tx) => (await counts.add(tx, "invoices", 7), { sum: "ANSWER" })));
  void runWorker(client, [nested], { logger: { warn() {}, error() {} } });
  await nested.start(client, "run", undefined);
  const { failure } = await until(client, "run", (run) => run.failure ?? run.endedAt);
  assert.equal(failure?.kind, "mismatch");
});
