import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { checkHistory, counters, json, keys, queue, signal, streams, text, workflow } from "keelson";
import { open, serve, until } from "./fixture.js";

const refusal = { code: "invalid", outcomeUnknown: false };

test("a bulk action with an empty or unknown condition treats no run", async (t) => {
  const [client, booking] = [await open(t), workflow("booking")];
  const started = await booking.start(client, "other/1", undefined);
  const empty: any[] = [{ idPrefix: null }, { workflow: null }, { status: null }, { awaitedSignal: null }, { createdBefore: null }];
  for (const filter of [...empty, { tags: {} }, { tags: null }, { failing: null }, { prefix: "mine/" }, { signal: "paid" }]) {
    await assert.rejects(client.bulks.terminate(randomUUID(), { unfinished: true, ...filter }), refusal, JSON.stringify(filter));
  }
  assert.equal((await client.runs.describe("other/1", started)).status, "ready");
});

test("a write with a misspelled or null option does not apply", async (t) => {
  const client = await open(t, { namespace: `{${randomUUID()}}` });
  const [numbers, jobs, log] = [counters("n/"), queue<number>("jobs"), streams<number>("log/")];
  const writes: ((scope: any, options: any) => Promise<unknown>)[] = [
    (scope, options) => keys<number>("n/").put(scope, "a", 1, options),
    (scope, options) => numbers.delete(scope, "a", options),
    (scope, options) => numbers.add(scope, "a", 1, options),
    (scope, options) => jobs.push(scope, 1, options),
    (scope, options) => log.append(scope, "a", 1, options),
    (scope, options) => workflow("w").start(scope, "r", undefined, options),
    (scope, options) => signal("s").send(scope, "r", undefined, { beforeStart: true, ...options }),
  ];
  for (const options of [{ if_version: 7 }, { idempotency_key: "k" }, { idempotencyKey: null }, { key: null }, { ttl: 5 }]) {
    for (const write of writes) {
      await assert.rejects(write(client, options), refusal);
      await assert.rejects(
        client.transact((tx) => write(tx, options).catch(() => {})),
        refusal,
      );
    }
  }
  await assert.rejects(
    client.transact((tx) => numbers.add(tx, "a", 1), { idempotencyKey: "k" } as any),
    refusal,
  );
  assert.deepEqual([await numbers.get(client, "a"), (await jobs.describe(client)).ready, await log.end(client, "a")], [undefined, 0, 0]);
});

test("nothing counts as handled by a generator", async (t) => {
  const [client, jobs, log] = [await open(t), queue<number>("jobs"), streams<number>("log/")];
  async function* generator() {}
  await jobs.push(client, 1, { maxAttempts: 1 });
  await log.append(client, "a", 1);
  for (const handle of [generator, async () => generator()]) {
    await assert.rejects(jobs.consume(client, handle), /is a generator/);
    await assert.rejects(log.consume(client, "group", handle, { streams: ["a"] }), /is a generator/);
    await assert.rejects(client.transact<unknown>(handle), /is a generator/);
    await assert.rejects(client.transactOnce("{a}/once", handle), /is a generator/);
  }
  assert.equal((await jobs.pop(client)).attempt, 1);
  assert.equal((await log.describeGroup(client, "group"))[0]!.next, 0);
});

test("an object is not stored without data that it keeps out of JSON's sight", () => {
  const hidden = new WeakMap<object, number>();
  class Price {
    currency = "EUR";
    #cents = 250;
    total() {
      return this.#cents;
    }
  }
  class Compiled {
    currency = "EUR";
    constructor() {
      hidden.set(this, 250);
    }
    get cents() {
      return hidden.get(this);
    }
  }
  class Derived {
    cents = 250;
    #divide(by: number) {
      return this.cents / by;
    }
    get euros() {
      return this.#divide(100);
    }
  }
  for (const value of [
    new Price(),
    new (class extends Price {})(),
    new Compiled(),
    Object.assign(Object.create({ cents: 250 }), { a: 1 }),
  ]) {
    assert.throws(() => json.encode({ value }), /would be stored without/);
  }
  assert.deepEqual(json.decode(json.encode(new Derived())), { cents: 250 });
});

test("a key that is no string does not pass for one that makes a write apply once", async (t) => {
  const client = await open(t, { namespace: `{${randomUUID()}}` });
  await assert.rejects(
    client.transactOnce({} as any, () => {}),
    refusal,
  );
  await assert.rejects(
    client.transact((tx) => counters("n/").add(tx, "a", 1, { idempotencyKey: 7 as any })),
    refusal,
  );
});

test("a transaction rounds no number that it only passes on", async (t) => {
  const [client, accounts] = [await open(t), keys<{ amount: number; visits: number }>("accounts/")];
  const visit = () => client.transact(async (tx) => accounts.put(tx, "a", { ...(await accounts.get(tx, "a"))!, visits: 2 }));
  await keys("accounts/", text).put(client, "a", '{"amount":12345678901.123456789012345678,"visits":1}');
  await assert.rejects(visit(), /cannot hold/);
  await keys("accounts/", text).put(client, "a", '{"amount":0.10000000000000001,"fee":1.500000000000000000,"visits":1}');
  await visit();
});

test("a mistake that shows only when a step is sent blocks its run", async (t) => {
  const parent = workflow("parent", async (run) => void (await run.startChild("child", workflow("child"), 17 as any, undefined)));
  const client = await serve(t, [parent]);
  await parent.start(client, "r", undefined);
  assert.equal((await until(client, "r", (run) => run.failure)).failure!.kind, "panic");
});

test("a history does not match code that fails after a branch's last step", async (t) => {
  const quoting = (use: (quote: any) => unknown) =>
    workflow("quoting", async (run) => {
      await run.parallel("both", [(run) => run.wait(signal("go")), async (run) => use(await run.call("quote", () => 7))]);
    });
  const client = await serve(t, [quoting(String)]);
  await quoting(String).start(client, "r", undefined);
  await until(client, "r", (run) => run.steps === 1 && run.status === "waiting");
  const history = (await client.runs.history("r")).toJSON();
  await checkHistory(quoting(String), history);
  await assert.rejects(
    checkHistory(
      quoting((quote) => quote.price.cents),
      history,
    ),
    /TypeError/,
  );
});

test("a worker's logger may use the client", async (t) => {
  const failing = workflow("failing", (run) =>
    run.call("call", () => Promise.reject(new Error("down")), { maxAttempts: 4, firstDelayMs: 1 }),
  );
  const log = (): void =>
    void counters("alerts/")
      .add(client, "all", 1)
      .catch(() => {});
  const client = await serve(t, [failing], { logger: { warn: log, error: log } });
  await failing.start(client, "r", undefined);
  assert.equal((await until(client, "r", (run) => run.failure)).failure!.kind, "application");
});

test("private members that hold no data do not keep an object from being stored", () => {
  class Bill {
    static #rate = 19;
    lines = [1, 2];
    #sum?: number;
    static rate() {
      return this.#rate;
    }
    get #count() {
      return this.lines.length;
    }
    #gross(net: number) {
      return net * 2;
    }
    total() {
      return (this.#sum ??= this.lines.map(this.#gross).length + this.#count);
    }
  }
  assert.equal(Buffer.from(json.encode(new Bill())).toString(), '{"lines":[1,2]}');
});

test("a swap by value sees a change beyond the digits that JavaScript holds", async (t) => {
  const client = await open(t);
  await keys("", text).put(client, "k", "5000000.0000000001");
  await assert.rejects(keys<number>("").put(client, "k", 7, { ifValue: 5000000 }), { code: "conflict" });
});

test("an empty uid, and a bound that is no date, treat no run", async (t) => {
  const [client, booking] = [await open(t), workflow("booking")];
  await booking.start(client, "r", undefined);
  await assert.rejects(client.runs.terminate("r", { uid: "" }), refusal);
  await assert.rejects(signal("s").send(client, "r", undefined, { uid: "" }), refusal);
  for (const bound of [0, false, 0n, 1, "2020-01-01"] as any[]) {
    await assert.rejects(client.bulks.terminate(randomUUID(), { workflow: "booking", createdBefore: bound }), refusal);
    await assert.rejects(client.runs.count({ createdAfter: bound }), refusal);
  }
  assert.equal((await client.runs.describe("r")).status, "ready");
});

test('a schedule does not take the text "false" for a yes, and so drop its missed times', async (t) => {
  const client = await open(t);
  await assert.rejects(workflow("w").schedule(client, "nightly", "@daily", undefined, { onlyLatest: "false" as never }), refusal);
  for await (const schedule of client.runs.schedules()) assert.fail(`${schedule.name} was set`);
});
