// A payload codec that fails for a moment loses no change of a watch, and uses up no attempt of a job.

import assert from "node:assert/strict";
import { test } from "node:test";
import { CodecError, keys, queue, runWorker, text, workflow, type PayloadCodec } from "keelson";
import { open } from "./fixture.js";

function failingOnce(): PayloadCodec {
  let failures = 0;
  const decode = (data: Uint8Array) => (failures++ === 0 ? assert.fail("the key service did not answer") : data);
  return { encode: (data) => data, decode, digest: (data) => data };
}

test("a watch loses no change when its codec fails for a moment", async (t) => {
  const [client, prices] = [await open(t, { codec: failingOnce() }), keys<number>("{shop}/")];
  const watch = await prices.watch(client);
  await prices.put(client, "lamp", 10);
  await prices.put(client, "sofa", 20);
  const first = async () => {
    for await (const change of watch) return change.key;
    return undefined;
  };
  await assert.rejects(first(), CodecError);
  assert.equal(await first(), "lamp");
});

test("a job loses no attempt while its consumer's codec fails", async (t) => {
  const [client, chores] = [await open(t, { codec: failingOnce() }), queue<number>("chores")];
  await chores.push(client, 1);
  const logger = { warn() {}, error() {} };
  const attempt = await new Promise((resolve) => void chores.consume(client, (job) => resolve(job.attempt), { logger }));
  assert.equal(attempt, 1);
});

test("a watch stays before a change that does not decode until that is skipped", async (t) => {
  const [client, prices] = [await open(t), keys<number>("{shop}/")];
  const watch = await prices.watch(client);
  await keys("{shop}/", text).put(client, "lamp", "ten");
  await prices.put(client, "sofa", 20);
  const first = async () => {
    for await (const change of watch) return change.key;
    return undefined;
  };
  watch.skip();
  await assert.rejects(first(), /lamp/);
  await assert.rejects(first(), /lamp/);
  watch.skip();
  assert.equal(await first(), "sofa");
});

for (const whose of ["call", "run"]) {
  test(`the failure of a ${whose} keeps its message when the codec fails once`, async (t) => {
    let failures = 0;
    const encode = (data: Uint8Array) => (Buffer.from(data).includes("stolen") && failures++ === 0 ? assert.fail("no key") : data);
    const client = await open(t, { codec: { encode, decode: (data) => data, digest: (data) => data } });
    const decline = () => Promise.reject(new Error("stolen card"));
    const booking = workflow("booking", (run) => (whose === "run" ? decline() : run.call("charge", decline, { maxAttempts: 1 })));
    void runWorker(client, [booking], { logger: { warn() {}, error() {} } });
    await assert.rejects(booking.execute(client, "r", undefined), /stolen card/);
  });
}
