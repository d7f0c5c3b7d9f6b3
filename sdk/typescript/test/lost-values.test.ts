// A value is stored as it was when it was written, or else is refused.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json, keys, type Codec } from "keelson";
import { open } from "./fixture.js";

test("a write stores what a codec gave, though the codec uses its buffer again", async (t) => {
  const buffer = new Uint8Array(1);
  const frugal: Codec<number> = { encode: (value) => buffer.fill(value), decode: (data) => data[0]! };
  const [client, numbers] = [await open(t), keys("{a}/", frugal)];
  await client.transact(async (tx) => void (await Promise.all([numbers.put(tx, "one", 1), numbers.put(tx, "two", 2)])));
  assert.equal(await numbers.get(client, "one"), 1);
});

test("a Date with fields of its own is refused", () => {
  assert.throws(() => json.encode([Object.assign(new Date(5000), { cents: 2500 })]), /cents/);
});
