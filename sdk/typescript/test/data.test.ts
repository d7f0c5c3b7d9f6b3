// What only this SDK can get wrong. The conformance suite has the rest.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { bytes, connect, KeelsonError, keys, queue, streams, text, type Leased, type Tx } from "keelson";
import { eventually, open } from "./fixture.js";

const counts = keys<number>("");
const range = (count: number) => Array.from({ length: count }, (_, i) => i);

describe("a client", { concurrency: true }, () => {
  test("says why it cannot connect", async () => {
    await assert.rejects(connect({ addr: "http://host" }), { code: "invalid" });
    await assert.rejects(connect({ ca: "/no/such/file" }), /read the CA file/);
    await assert.rejects(connect({ addr: "127.0.0.1:1", signal: AbortSignal.timeout(200) }), { code: "unavailable" });
    await assert.rejects(connect({ ca: import.meta.url.slice("file://".length) }), /does not speak TLS/);
  });

  test("tells a request that never left from one that may have applied", async (t) => {
    const [client, stop, reason] = [await open(t), new AbortController(), new Error("enough")];
    const sent = counts.add(client, "n", 1, { signal: stop.signal });
    stop.abort(reason);
    await assert.rejects(sent, { code: "unavailable", outcomeUnknown: true, cause: reason });
    await assert.rejects(counts.add(client, "n", 1, { signal: stop.signal }), { outcomeUnknown: false, cause: reason });
    const waiting = assert.rejects(queue("q").pop(client), /closed/);
    await client.close();
    await Promise.all([waiting, assert.rejects(counts.add(client, "n", 1), { outcomeUnknown: false })]);
  });

  test("takes more requests than a partition has room for, under one signal", async (t) => {
    const [client, { signal }] = [await open(t), new AbortController()];
    await Promise.all(range(10_000).map((i) => counts.put(client, `{k}${i}`, i, { signal })));
    let sum = 0;
    for await (const { value } of counts.scan(client)) sum += value;
    assert.equal(sum, (9999 * 10_000) / 2);
  });

  test("refuses what cannot be sent, and goes on", async (t) => {
    const [client, blobs] = [await open(t), streams("", bytes)];
    const large = new Uint8Array(1 << 20).fill(7);
    await assert.rejects(blobs.append(client, "s", Array(20).fill(large)), { code: "too_large", outcomeUnknown: false });
    await assert.rejects(counts.add(client, "n", 0.5), { code: "invalid" });
    await assert.rejects(counts.put(client, "n", 1, { ttlMs: NaN }), { code: "invalid" });
    await assert.rejects(queue("q").push(client, 1, { priority: -1 }), { code: "invalid" });
    await blobs.append(client, "s", [large, large, large]);
    let read = 0;
    for await (const { value } of blobs.read(client, "s")) read += Buffer.compare(value, large) === 0 ? 1 : 0;
    assert.equal(read, 3);
    await keys("", text).put(client, "plain", "words");
    await assert.rejects(counts.get(client, "plain"), /use the codec "text"/);
  });

  test("does a transaction's operations in the order of their calls", async (t) => {
    const client = await open(t);
    let leaked!: Tx;
    const read = await client.transact((tx) => {
      void counts.put((leaked = tx), "{t}a", 1, { ifVersion: 0 });
      return Promise.all([counts.add(tx, "{t}a", 2), counts.get(tx, "{t}a"), counts.get(tx, "{t}b")]);
    });
    assert.deepEqual([read[0].value, read[1], read[2]], [3, 3, undefined]);
    await assert.rejects(counts.put(leaked, "{t}a", 0), /after its function had returned/);
  });

  test("gives back a job that comes for a pop whose caller has gone", async (t) => {
    const [client, jobs, stop] = [await open(t), queue<number>("q"), new AbortController()];
    const gone = assert.rejects(jobs.pop(client, { route: "r", leaseMs: 3_600_000, signal: stop.signal }));
    stop.abort();
    await Promise.all([gone, jobs.push(client, 1, { route: "r" })]);
    assert.equal((await jobs.pop(client)).payload, 1);
  });

  test("extends a job's lease while its handler runs, and tells the handler when that fails", async (t) => {
    const [client, jobs] = [await open(t), queue<number>("q")];
    await jobs.push(client, 1, { maxAttempts: 1000 });
    let reason: unknown;
    const handle = async (job: Leased, { signal }: { signal: AbortSignal }) => {
      await jobs.ack(client, job);
      await eventually(() => signal.aborted);
      reason = signal.reason;
    };
    const consuming = jobs.consume(client, handle, { leaseMs: 1500 });
    await eventually(() => reason instanceof KeelsonError);
    await Promise.all([client.close(), consuming]);
  });

  test("shares a group's streams between its members", async (t) => {
    const [client, numbers, names] = [await open(t), streams<number>("s/"), ["a", "b", "c", "d"]];
    const seen: string[] = [];
    const join = () => numbers.consume(client, "g", ({ stream, value }) => seen.push(stream + value), { streams: names });
    const append = (value: number) => Promise.all(names.map((name) => numbers.append(client, name, [value])));
    void join();
    await append(1);
    await eventually(() => seen.length === 4);
    void join();
    await eventually(async () => new Set((await numbers.describeGroup(client, "g")).map(({ owner }) => owner).filter(Boolean)).size === 2);
    await append(2);
    await eventually(() => seen.length >= 8);
    assert.deepEqual(seen.sort(), ["a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"]);
  });
});
