import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { signal, type PayloadCodec } from "keelson";
import { open } from "./fixture.js";

test("under a codec, a signal's key is refused for another payload", async (t) => {
  const codec: PayloadCodec = {
    encode: (plain) => Buffer.concat([randomBytes(8), plain]),
    decode: (encoded) => encoded.subarray(8),
    digest: (plain) => plain,
  };
  const client = await open(t, { codec });
  const pay = (amount: number) => signal<number>("paid").send(client, "i1", amount, { key: "order-1", beforeStart: true });
  assert.deepEqual([await pay(10), await pay(10)], [true, false]);
  await assert.rejects(pay(20), { code: "already_exists" });
});
