// A value is stored as it was when it was written, or else is refused.

import assert from "node:assert/strict";
import { test } from "node:test";
import { counters, json, keys, queue, signal, text, type Codec } from "keelson";
import { open } from "./fixture.js";

test("a write stores what a codec gave, though the codec uses its buffer again", async (t) => {
  const buffer = new Uint8Array(1);
  const frugal: Codec<number> = { encode: (value) => buffer.fill(value), decode: (data) => data[0]! };
  const [client, numbers] = [await open(t), keys("{a}/", frugal)];
  await client.transact(async (tx) => void (await Promise.all([numbers.put(tx, "one", 1), numbers.put(tx, "two", 2)])));
  assert.equal(await numbers.get(client, "one"), 1);
});

test("a Date or a URL with fields of its own is refused", () => {
  assert.throws(() => json.encode(Object.assign(new URL("http://localhost/"), { hits: 3 })), /hits/);
  assert.equal(Buffer.from(json.encode(new URL("http://localhost/"))).toString(), '"http://localhost/"');
  assert.throws(() => json.encode([Object.assign(new Date(5000), { cents: 2500 })]), /cents/);
});

test("what toJSON gives is checked too", () => {
  assert.throws(() => json.encode({ order: { toJSON: () => ({ lines: new Map([["lamp", 1]]) }) } }), /Map/);
  const itself = { cents: 1, toJSON: (): object => itself };
  assert.equal(Buffer.from(json.encode([itself, new Date(0)])).toString(), '[{"cents":1},"1970-01-01T00:00:00.000Z"]');
});

test("an inherited toJSON may not overlook a field", () => {
  const stored = (value: unknown) => Buffer.from(json.encode(value)).toString();
  class Money {
    cents = 2500;
    toJSON(): unknown {
      return `${this.cents} cents`;
    }
  }
  class Euros extends Money {}
  class Refund extends Money {
    reason?: string = "broken";
  }
  class Discreet extends Refund {
    override toJSON() {
      return super.toJSON();
    }
  }
  assert.throws(() => stored({ lines: [new Refund()] }), /Refund would be stored without its field "reason"/);
  for (const whole of [new Euros(), new Discreet(), Object.assign(new Refund(), { reason: undefined })]) {
    assert.equal(stored(whole), '"2500 cents"');
  }

  class Model {
    #id = 7;
    toJSON() {
      return { id: this.#id, ...("name" in this && { name: this.name }) };
    }
  }
  class User extends Model {
    name = "Ada";
  }
  class Admin extends User {
    rights = ["all"];
  }
  assert.equal(stored(new User()), '{"id":7,"name":"Ada"}');
  assert.throws(() => stored(new Admin()), /"rights"/);
});

test("a toJSON that a base class has made as an arrow function, or has bound, may not overlook a field", () => {
  const stored = (value: unknown) => Buffer.from(json.encode(value)).toString();
  class Arrow {
    cents = 2500;
    toJSON = (): unknown => `${this.cents} cents`;
  }
  class Bound {
    cents = 2500;
    constructor() {
      this.toJSON = this.toJSON.bind(this);
    }
    toJSON(): unknown {
      return `${this.cents} cents`;
    }
  }
  for (const Base of [Arrow, Bound]) {
    class Refund extends Base {
      reason = "broken";
    }
    const refund = new Refund();
    const before = Object.entries(Object.getOwnPropertyDescriptors(refund));
    assert.throws(() => stored(refund), /Refund would be stored without its field "reason"/);
    assert.deepEqual(Object.entries(Object.getOwnPropertyDescriptors(refund)), before);
    assert.throws(() => stored(Object.freeze(refund)), /might be stored without/);
    assert.equal(stored(new (class extends Base {})()), '"2500 cents"');
    assert.equal(stored(Object.assign(new Base(), { secret: 1 })), '"2500 cents"');
    assert.equal(stored(Object.assign(new Refund(), { toJSON: () => "own" })), '"own"');
  }
  class Discreet extends Arrow {
    secret = 1;
    override toJSON = () => "discreet";
  }
  assert.equal(stored(new Discreet()), '"discreet"');
  class Listed {
    toJSON = () => ({ data: { ...this, toJSON: undefined } });
  }
  assert.equal(stored(Object.assign(new (class extends Listed {})(), { id: 1 })), '{"data":{"id":1}}');
});

test("an inherited toJSON that lists the fields may not drop one", () => {
  class Row {
    rowId = 1;
    toJSON() {
      const listed = Object.entries(this).filter(([name]) => name.endsWith("Id"));
      return Object.fromEntries(listed.map(([name, part]) => [name.replace("Id", "_id"), part]));
    }
  }
  class Load extends Row {
    truckId = 2;
  }
  assert.equal(Buffer.from(json.encode(Object.freeze(new Load()))).toString(), '{"row_id":1,"truck_id":2}');
  assert.throws(() => json.encode(Object.assign(new Load(), { weight: 3 })), /would be stored without its field "weight"/);
});

test("a refusal does not claim a loss that a private field hides", () => {
  class Entity {
    #id = 1;
    _name = "a";
    toJSON() {
      return { id: this.#id, name: this._name };
    }
  }
  assert.throws(() => json.encode(new (class Truck extends Entity {})()), /might be stored without its field "_name"/);
});

test("an array with fields of its own is refused", () => {
  assert.throws(() => json.encode({ page: Object.assign([7], { total: 2, next: undefined }) }), /"total"/);
  assert.equal(Buffer.from(json.encode(Object.assign([7], { next: undefined }))).toString(), "[7]");
});

test("a large counter is read and written with its exact digits", async (t) => {
  const client = await open(t);
  await keys("", text).put(client, "big", "1152921504606847000");
  await assert.rejects(counters("").get(client, "big"), /cannot hold/);
  await counters("").put(client, "big", 2 ** 60);
  assert.equal(await keys("", text).get(client, "big"), "1152921504606846976");
});

test("half of a character is refused in any key", async (t) => {
  const [client, key, refusal] = [await open(t), "\ud83d", { code: "invalid" }];
  await assert.rejects(signal("paid").send(client, "run", undefined, { key, beforeStart: true }), refusal);
  await assert.rejects(queue<number>("jobs").push(client, 1, { route: "r", orderKey: key }), refusal);
  await assert.rejects(counters("").add(client, "n", 1, { idempotencyKey: key }), refusal);
});

test("a getter may reach a private method through another", () => {
  class Invoice {
    lines = [1, 2];
    #sum() {
      return this.lines.reduce((a, b) => a + b);
    }
    get net() {
      return this.#sum();
    }
    get gross() {
      return this.net * 1.2;
    }
  }
  assert.equal(Buffer.from(json.encode(new Invoice())).toString(), '{"lines":[1,2]}');
});

test("a private field that a compiler has moved into a WeakMap is not dropped", () => {
  const cents = new WeakMap<object, number>();
  class Account {
    owner = "ann";
    get cents() {
      if (!cents.has(this)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
      return cents.get(this);
    }
  }
  const account = new Account();
  cents.set(account, 5);
  assert.throws(() => json.encode(account), /getter "cents"/);
});
