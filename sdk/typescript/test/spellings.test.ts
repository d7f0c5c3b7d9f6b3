import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, checked, keys, queue, streams, text, workflow } from "keelson";
import type { Driver } from "../src/driver/driver.js";
import { refuse } from "../src/errors.js";
import { Code } from "../src/gen/api/errors_pb.js";
import { open } from "./fixture.js";

const [raw, plain] = [keys("trucks/", bytes), keys<any>("trucks/")];
const schema = checked((truck: any) => ({ plate: truck.plate as string, free: (truck.free ?? 0) as number }));
const trucks = keys("trucks/", schema);

test("a swap takes what a read has given, however that is spelled, and nothing else", async (t) => {
  const client = await open(t);
  for (const handle of [trucks, plain]) {
    for (const stored of ['{"free":1,"plate":"a"}', '{"plate": "\\u003c", "free": 1.0}', '{"plate":"a"}']) {
      for (const inTx of [false, true]) {
        await raw.put(client, "t", Buffer.from(stored));
        const [ifValue, next] = [await handle.get(client, "t"), { plate: "b", free: 2 }];
        const swap = () =>
          inTx ? client.transact((tx) => handle.put(tx, "t", next, { ifValue })) : handle.put(client, "t", next, { ifValue });
        assert.equal(await swap(), (await handle.lookup(client, "t"))!.version);
        await assert.rejects(swap(), { code: "conflict" });
      }
    }
  }
});

test("such a swap erases no field, and does not drop its idempotency key", async (t) => {
  const [client, ifValue] = [await open(t), { plate: "a", free: 0 }];
  await raw.put(client, "t", Buffer.from('{"plate":"a","frozen":true}'));
  await assert.rejects(trucks.put(client, "t", ifValue, { ifValue }), /erase its field "frozen"/);
  await assert.rejects(
    trucks.put(client, "t", ifValue, { ifValue, dropping: ["frozen"], idempotencyKey: "k" }),
    /another spelling.*take a new one, and use ifVersion or transactOnce/,
  );
  const [next, dropping] = [{ plate: "b", free: 0 }, ["frozen"]];
  await client.transactOnce("new{trucks/t}", async (tx) => void (await trucks.put(tx, "t", next, { ifValue, dropping })));
  const { value, version } = (await trucks.lookup(client, "t"))!;
  await trucks.put(client, "t", ifValue, { ifVersion: version, idempotencyKey: "new" });
  assert.deepEqual([value, await trucks.get(client, "t")], [next, ifValue]);
});

test("a swap under a codec stores the value as it was at the call", async (t) => {
  const same = (data: Uint8Array) => data;
  const [client, carts] = [await open(t, { codec: { encode: same, decode: same, digest: same } }), keys<{ items: number }>("carts/")];
  await carts.put(client, "ann", { items: 1 });
  const { driver } = client as unknown as { driver: Driver };
  t.mock.method(driver, "apply", () => Promise.reject(refuse(Code.CONFLICT, "another has written the same value")), { times: 1 });
  const cart = { items: 2 };
  const swapping = carts.put(client, "ann", cart, { ifValue: { items: 1 } });
  cart.items = 3;
  await swapping;
  assert.deepEqual(await carts.get(client, "ann"), { items: 2 });
});

test("a start is known as a repeat by a client with a new codec", async (t) => {
  const reversed = (data: Uint8Array) => Uint8Array.from(data).reverse();
  const [client, courier] = [await open(t), workflow<number>("courier")];
  const withKey = await open(t, { namespace: client.namespace, codec: { encode: reversed, decode: reversed, digest: reversed } });
  const { uid } = await courier.start(client, "r", 12);
  assert.deepEqual(await courier.start(withKey, "r", 12), { uid, created: false });
  await assert.rejects(courier.start(withKey, "r", 21), { code: "already_exists" });
  await assert.rejects(courier.start(withKey, "r", 12, { ifRunning: "fail" }), { code: "already_exists" });
});

const same = (data: Uint8Array) => data;
const codec = { encode: same, decode: same, digest: same };

test("a keyed write of nothing repeats Go's", async (t) => {
  for (const client of [await open(t), await open(t, { codec })]) {
    const [fromGo, put, append, push] = [Buffer.from("{}"), { idempotencyKey: "a" }, { idempotencyKey: "b" }, { idempotencyKey: "c" }];
    assert.equal(await raw.put(client, "k", fromGo, put), await plain.put(client, "k", undefined, put));
    await assert.rejects(keys("trucks/", text).put(client, "k", "", put), { code: "idempotency_mismatch" });
    const offset = await streams("", bytes).append(client, "s", fromGo, append);
    assert.equal(await streams<void>("").append(client, "s", undefined, append), offset);
    assert.equal(await queue("q", bytes).push(client, fromGo, push), await queue<void>("q").push(client, undefined, push));
  }
});
