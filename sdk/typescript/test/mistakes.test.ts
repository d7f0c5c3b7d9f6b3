import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { bytes, keys, queue, signal, type Job } from "keelson";
import { open } from "./fixture.js";

test("an empty key is not taken for one that makes a write apply once", async (t) => {
  const client = await open(t, { namespace: `{${randomUUID()}}` });
  const refusal = { code: "invalid", outcomeUnknown: false };
  await assert.rejects(
    client.transactOnce("", () => {}),
    refusal,
  );
  await assert.rejects(
    client.transact((tx) => keys<number>("n/").put(tx, "a", 1, { idempotencyKey: "" })),
    refusal,
  );
  await assert.rejects(signal<number>("s").send(client, "r", 1, { key: "", beforeStart: true }), refusal);
});

test("a job that cannot be decoded comes with the error, so that it can be released", async (t) => {
  const [client, jobs] = [await open(t), queue<number>("jobs")];
  await queue("jobs", bytes).push(client, Buffer.from("no JSON"), { route: "r" });
  for (const pop of [() => jobs.pop(client), () => jobs.popFrom(client, { route: "r" })]) {
    const { job } = await pop().then(
      () => assert.fail("it was decoded"),
      (error: { job: Job<Uint8Array> }) => error,
    );
    assert.equal(Buffer.from(job.payload).toString(), "no JSON");
    await jobs.release(client, job, { delayMs: 0 });
  }
});
