// What only this SDK can get wrong. The conformance suite has the rest.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { rootCertificates } from "node:tls";
import { inspect } from "node:util";
import { runInNewContext } from "node:vm";
import { bytes, checked, connect, counters, KeelsonError, keys, queue, streams, text, type Leased, type Tx } from "keelson";
import { eventually, open } from "./fixture.js";

const counts = counters("");
const range = (count: number) => Array.from({ length: count }, (_, i) => i);

describe("a client", { concurrency: true }, () => {
  test("says why it cannot connect", async (t) => {
    await assert.rejects(connect({ addr: "http://host" }), { code: "invalid" });
    await assert.rejects(connect({ addr: "host:74200" }), { code: "invalid" });
    await assert.rejects(connect({ ca: "/no/such/file" }), /read the CA file/);
    await assert.rejects(connect({ addr: "127.0.0.1:1", signal: AbortSignal.timeout(200) }), { code: "unavailable" });
    const ca = join(tmpdir(), `${randomUUID()}.crt`);
    await writeFile(ca, rootCertificates[0]!);
    t.after(() => rm(ca));
    await assert.rejects(connect({ ca }), /does not speak TLS/);
  });

  test("tells a request that never left from one that may have applied", async (t) => {
    const [client, stop, reason] = [await open(t), new AbortController(), new Error("enough")];
    const sent = counts.add(client, "n", 1, { signal: stop.signal });
    await setImmediate(); // It is written just before this, and its answer cannot be read before the next turn.
    const unsent = counts.add(client, "unsent", 1, { signal: stop.signal });
    stop.abort(reason);
    await Promise.all([
      assert.rejects(sent, { code: "unavailable", outcomeUnknown: true, cause: reason }),
      assert.rejects(unsent, { outcomeUnknown: false, cause: reason }),
    ]);
    assert.equal(await counts.get(client, "unsent"), undefined);
    await assert.rejects(counts.add(client, "n", 1, { signal: stop.signal }), { outcomeUnknown: false, cause: reason });
    const waiting = assert.rejects(queue("q").pop(client), /closed/);
    await client.close();
    await Promise.all([waiting, assert.rejects(counts.add(client, "n", 1), { outcomeUnknown: false })]);
  });

  test("refuses what cannot be sent, and goes on", async (t) => {
    const [client, blobs] = [await open(t), streams("", bytes)];
    const large = new Uint8Array(1 << 20).fill(7);
    await assert.rejects(blobs.appendAll(client, "s", Array(20).fill(large)), { code: "too_large", outcomeUnknown: false });
    await assert.rejects(counts.add(client, "n", 0.5), { code: "invalid" });
    await assert.rejects(counts.put(client, "n", 1, { ttlMs: NaN }), { code: "invalid" });
    await assert.rejects(queue("q").push(client, 1, { priority: -1 }), { code: "invalid" });
    await assert.rejects(counts.put(client, "😀".slice(0, 1), 1), { code: "invalid" });
    await assert.rejects(blobs.appendAll(client, "s", Array(100_000).fill(Uint8Array.of(1))), { code: "too_large" });
    await assert.rejects(
      blobs.consume(client, "g", () => {}),
      /has no streams/,
    );
    await blobs.appendAll(client, "s", [large, large, large]);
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

  const slips: Record<string, [(tx: Tx) => void, RegExp]> = {
    "a value that cannot be stored": [(tx) => void counts.put(tx, "{t}b", NaN), /NaN/],
    "a swap that fails": [(tx) => void counts.put(tx, "{t}b", 1, { ifVersion: 7 }), /not as expected/],
    "an idempotency key": [(tx) => void counts.put(tx, "{t}b", 1, { idempotencyKey: "{t}k" }), /transactOnce/],
    "a write in forEach": [(tx) => ["{t}b"].forEach(async (key) => counts.put(tx, key, (await counts.get(tx, key)) ?? 1)), /forEach/],
  };
  for (const [name, [slip, advice]] of Object.entries(slips)) {
    test(`commits no part of a transaction that has not awaited ${name}`, async (t) => {
      const client = await open(t);
      await assert.rejects(
        client.transact(async (tx) => (await counts.put(tx, "{t}a", 1), slip(tx))),
        advice,
      );
      assert.equal(await counts.get(client, "{t}a"), undefined);
    });
  }

  test("rounds no counter", async (t) => {
    const client = await open(t);
    await counts.add(client, "n", Number.MAX_SAFE_INTEGER);
    await assert.rejects(counts.add(client, "n", 2), { outcomeUnknown: true, message: /sum of 9007199254740993/ });
    await assert.rejects(counts.get(client, "n"), /cannot hold 9007199254740993/);
    await counts.put(client, "n", 2 ** 60);
    assert.equal(await counts.get(client, "n"), 2 ** 60);
  });

  test("rounds no whole number inside an object", async (t) => {
    const client = await open(t);
    const [raw, parsed] = [keys("", text), keys<unknown>("")];
    await raw.put(client, "k", '{"note":"\\"","ids":[1,9007199254740993]}');
    await assert.rejects(parsed.get(client, "k"), /cannot hold 9007199254740993/);
    const harmless = { id: 'a"9007199254740993', ratio: 0.12345678901234568, big: 2 ** 60, huge: 1e30 };
    await parsed.put(client, "k", harmless);
    assert.deepEqual(await parsed.get(client, "k"), harmless);
  });

  test("lets no transaction overwrite a key that it has read through the client", async (t) => {
    const client = await open(t);
    await counts.put(client, "{a}", 1);
    const increment = (target: string) => client.transact(async (tx) => counts.put(tx, target, (await counts.get(client, "{a}"))! + 1));
    await assert.rejects(increment("{a}"), { code: "invalid", message: /through the client and then overwrote it/ });
    await increment("{a}copy");
    assert.equal(await counts.get(client, "{a}"), 1);
  });

  test("lets neither a scan nor many reads hide a read through the client", async (t) => {
    const client = await open(t);
    await counts.put(client, "{a}1", 1);
    const scanThenPut = (target: string, after?: string) =>
      client.transact(async (tx) => {
        let sum = 1;
        for await (const { value } of counts.scan(client, { prefix: "{a}", after })) sum += value;
        await counts.put(tx, target, sum);
      });
    await assert.rejects(scanThenPut("{a}1"), /through the client and then overwrote it/);
    await assert.rejects(scanThenPut("{a}absent"), /through the client and then overwrote it/);
    await scanThenPut("{b}");
    await scanThenPut("{a}0", "{a}1");
    const readsMuch = client.transact(async (tx) => {
      await Promise.all(Array.from({ length: 4096 }, (_, i) => counts.get(client, String(i))));
      await counts.put(tx, "{a}1", (await counts.get(client, "{a}1"))! + 1);
    });
    await assert.rejects(readsMuch, /more than 4096 reads/);
    assert.equal(await counts.get(client, "{a}1"), 1);
  });

  test("lets no watch hide a read through the client", async (t) => {
    const client = await open(t);
    const watch = await counts.watch(client);
    await counts.put(client, "a", 1);
    const overwrites = client.transact(async (tx) => {
      for await (const { key } of watch) return counts.put(tx, key, 2);
    });
    await assert.rejects(overwrites, /through the client and then overwrote it/);
  });

  test("asks a schema about what it stores and reads", async (t) => {
    const client = await open(t);
    const positive = checked((value) => (assert.ok(typeof value === "number" && value > 0, "not positive"), value as number));
    await counts.put(client, "a", -1);
    await assert.rejects(keys("", positive).get(client, "a"), /not positive/);
    await assert.rejects(keys("", positive).put(client, "a", 0), /not positive/);
    await keys("", positive).put(client, "a", 1);
    assert.equal(await keys("", positive).get(client, "a"), 1);
  });

  test("fails a transaction that catches the error of a read", async (t) => {
    const [client, texts, numbers] = [await open(t), keys("", text), keys<number>("")];
    await texts.put(client, "a", "no number");
    for (const read of [(tx: Tx) => numbers.get(tx, "a"), (tx: Tx) => numbers.lookup(tx, "a")]) {
      const careless = client.transact(async (tx) => {
        await read(tx).catch(() => {});
        await numbers.put(tx, "a", 1);
      });
      await assert.rejects(careless, /the key/);
    }
    assert.equal(await texts.get(client, "a"), "no number");
  });

  test("names the transaction whose Tx is used after the commit", async (t) => {
    let leaked!: Tx;
    await (await open(t)).transact((tx) => counts.put((leaked = tx), "{t}debit", 1));
    await assert.rejects(counts.put(leaked, "{t}credit", 1), /that wrote "{t}debit".*the rest may have committed/);
  });

  test("stores no value that JSON would empty", async (t) => {
    const client = await open(t);
    for (const lost of [new Map([[1, 2]]), new Set([1]), Infinity, Uint8Array.of(1), Promise.resolve(1)]) {
      await assert.rejects(keys("").put(client, "k", { deep: [lost] }), { code: "invalid" });
    }
  });

  test("logs a job that fails, even with an error whose message is no text", async (t) => {
    const [client, jobs, said] = [await open(t), queue<number>("q"), [] as string[]];
    const fail = () => Promise.reject(Object.assign(new Error(), { message: { status: 500 } }));
    await jobs.push(client, 1, { maxAttempts: 1 });
    void jobs.consume(client, fail, { logger: { warn: (line) => said.push(line), error() {} } });
    await eventually(async () => (await jobs.describe(client)).dead === 1);
    assert.match(said[0]!, /attempt 1 at job .* has failed: { status: 500 }/);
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
      await jobs.ack(await open(t, { namespace: client.namespace }), job);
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
    const append = (value: number) => Promise.all(names.map((name) => numbers.append(client, name, value)));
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

// This keeps the event loop busy for seconds on a crowded machine, so beside the others it would use up their time to connect.
describe("a busy client", () => {
  test("takes more requests than a partition has room for, under one signal", async (t) => {
    const [client, { signal }] = [await open(t), new AbortController()];
    await Promise.all(range(10_000).map((i) => counts.put(client, `{k}${i}`, i, { signal })));
    let sum = 0;
    for await (const { value } of counts.scan(client)) sum += value;
    assert.equal(sum, (9999 * 10_000) / 2);
  });
});

describe("an ordinary slip", { concurrency: true }, () => {
  const values = keys<any>("");

  test("does not make a swap unconditional when the key was absent", async (t) => {
    const client = await open(t);
    const [old, entry] = [await counts.get(client, "n"), await counts.lookup(client, "n")];
    await counts.put(client, "n", 1, { ifValue: old });
    await assert.rejects(counts.put(client, "n", 2, { ifValue: old }), { code: "conflict" });
    await assert.rejects(counts.put(client, "n", 2, { ifVersion: entry?.version }), { code: "conflict" });
    await assert.rejects(counts.delete(client, "n", { ifVersion: entry?.version }), { code: "conflict" });
    await assert.rejects(
      client.transact((tx) => counts.put(tx, "n", 2, { ifValue: old })),
      { code: "conflict" },
    );
    await counts.put(client, "n", 3, { ifValue: 1, ifVersion: undefined });
    assert.equal(await counts.get(client, "n"), 3);
  });

  test("does not store a value that would come back as another", async (t) => {
    const client = await open(t);
    class Money {
      #cents = 5;
      get cents() {
        return this.#cents;
      }
    }
    const lost = [
      new Error("no"),
      new Response("no"),
      new URLSearchParams("a=1"),
      /a/,
      new Map([[1, 2]]).keys(),
      new Money(),
      new Date(NaN),
    ];
    for (const value of [...lost, ...lost.map((part) => ({ part })), () => 1, [() => 1]]) {
      await assert.rejects(values.put(client, "k", value), { code: "invalid" }, inspect(value));
    }
    await assert.rejects(keys("", bytes).put(client, "k", "words" as any), { code: "invalid" });
    await assert.rejects(counts.put(client, "k", 1.5), { code: "invalid" });
    const kept = new (class Point {
      x = 1;
    })();
    await values.put(client, "k", [{}, Object.create(null), runInNewContext("({})"), kept, { method() {} }]);
    assert.deepEqual(await values.get(client, "k"), [{}, {}, {}, { x: 1 }, {}]);
    const cut = "😀".slice(0, 1);
    await keys("", text).put(client, "k", cut);
    assert.equal(await keys("", text).get(client, "k"), cut);
  });

  test("does not read another program's value as something close to it", async (t) => {
    const client = await open(t);
    const store = (written: string | number[]) => keys("", bytes).put(client, "k", Buffer.from(written as string));
    for (const written of ['{"id":9007199254740993}', '["\\\\",-9007199254740993]', "123456789012345678901234"]) {
      await store(written);
      await assert.rejects(values.get(client, "k"), /a number cannot hold/);
    }
    const exact = { id: "9007199254740993", quoted: '" 9007199254740993', most: Number.MAX_SAFE_INTEGER, large: 2 ** 60, third: 1 / 3 };
    await values.put(client, "k", exact);
    assert.deepEqual(await values.get(client, "k"), exact);
    await store([0xff, 0xfe]);
    await assert.rejects(keys("", text).get(client, "k"), /cannot be decoded/);
    await store("null");
    await assert.rejects(counts.get(client, "k"), /cannot be decoded/);
  });

  test("is refused if a name, a number or an option is missing or empty", async (t) => {
    const [client, missing, log] = [await open(t), undefined as any, streams<number>("")];
    const slips = [
      () => values.put(client, missing, 1),
      () => values.get(client, missing),
      () => log.append(client, missing, 1),
      () => counts.add(client, missing, 1),
      () => counts.add(client, "n", missing),
      () => counts.add(client, "n", 1, { idempotencyKey: "" }),
      () => counts.add(client, "n", 1, { ttlMs: 0 }),
      () => values.put(client, "session", 1, { ttlMs: 0 }),
      () => log.read(client, "s", { offset: 1, since: new Date(0) }).next(),
      () => client.transact(async (tx) => values.put(tx, `{n}/${await counts.add(tx, "{n}", 1)}`, "an invoice")),
    ];
    for (const slip of slips) await assert.rejects(slip, { code: "invalid" }, String(slip));
  });

  test("does not discard all dead letters in place of one", async (t) => {
    const [client, jobs] = [await open(t), queue<number>("q")];
    const id = await jobs.push(client, 1, { maxAttempts: 1 });
    await jobs.release(client, await jobs.pop(client));
    for (const which of [{ jobId: "" }, { jobId: undefined }, id, undefined] as any[]) {
      await assert.rejects(jobs.discard(client, which), { code: "invalid" });
      await assert.rejects(jobs.redrive(client, which), { code: "invalid" });
    }
    assert.deepEqual(await jobs.describe(client), { ready: 0, waiting: 0, leased: 0, dead: 1, held: 0 });
    assert.equal(await jobs.discard(client, { jobId: id }), 1);
  });

  test("redrives each dead letter once, though some die again meanwhile", async (t) => {
    const [client, jobs] = [await open(t), queue<number>("q")];
    const attempts = range(4000).map(() => 0);
    await Promise.all(attempts.map((_, n) => jobs.push(client, n, { route: "r", maxAttempts: 1 })));
    const stop = new AbortController();
    const refuse = ({ payload }: { payload: number }) => Promise.reject(new Error(`attempt ${++attempts[payload]!}`));
    const consuming = jobs.consume(client, refuse, { concurrency: 256, signal: stop.signal }).catch(() => {});
    const allDead = () => eventually(async () => (await jobs.describe(client)).dead === attempts.length);
    await allDead();
    assert.equal(await jobs.redrive(client, { all: true }), attempts.length);
    await allDead();
    stop.abort();
    await consuming;
    assert.deepEqual(new Set(attempts), new Set([2]));
  });

  test("does not give a consumer the records of another handle whose group has the same name", async (t) => {
    const [client, orders, refunds] = [await open(t), streams<number>("orders/"), streams<number>("refunds/")];
    await Promise.all([orders.append(client, "a", 1), refunds.append(client, "a", 2)]);
    const stopAtFirst = () => Promise.reject(new Error("handled"));
    await assert.rejects(orders.consume(client, "billing", stopAtFirst, { streams: ["a"] }), /handled/);
    await assert.rejects(refunds.consume(client, "billing", stopAtFirst, { streams: ["a"] }), { code: "invalid" });
    assert.equal((await orders.describeGroup(client, "billing")).length, 1);

    // A stream can also be added while a member is at work.
    const stop = new AbortController();
    let adding: Promise<void> | undefined;
    const add = () => streams("").consume(client, "billing", ignoreAndLeave, { streams: ["refunds/a", "refunds/b"], signal: stop.signal });
    const ignoreAndLeave = () => stop.abort();
    await refunds.append(client, "b", 3);
    await assert.rejects(
      orders.consume(client, "billing", () => void (adding ??= add())),
      { code: "invalid" },
    );
    stop.abort();
    await adding;
  });
});
