// What a schema converts may not be written back. Only the times that it cuts are put back.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { bytes, checked, json, keys, workflow } from "keelson";
import { open, serve } from "./fixture.js";

const [NANOS, LATER] = ["2026-03-01T10:00:00.123456789+02:00", "2026-03-02T10:00:00.000000001Z"];
const row = ({ at, state, n }: any) => ({ at: new Date(at), state: ["open", "paid"].includes(state) ? state : "open", n });
const rows = (list: any[]) => list.map(row);

/** Gives what is stored after a transaction has read, edited and put a value. */
async function edited(t: TestContext, parse: (value: any) => any, stored: unknown, edit: (value: any) => unknown, dropping?: string[]) {
  const [client, whole, typed] = [await open(t), keys<unknown>("k/"), keys("k/", checked(parse))];
  await whole.put(client, "a", stored);
  await client.transact(async (tx) => {
    const value = await typed.get(tx, "a");
    edit(value);
    await typed.put(tx, "a", value, { dropping });
  });
  return whole.get(client, "a");
}

const bump = (value: any) => value.n++;

test("a converted value is refused whatever the code does, until that names it", async (t) => {
  const stored = { at: NANOS, state: "frozen", n: 1 };
  for (const edit of [bump, (value: any) => (value.state = "paid")])
    await assert.rejects(
      edited(t, row, stored, edit),
      /field "state": it is stored as "frozen" and the codec writes it as "open".*"dropping"/,
    );
  assert.deepEqual(await edited(t, row, stored, () => {}, ["state"]), { ...stored, state: "open" });
});

test("a time keeps its digits until the code changes it", async (t) => {
  const stored = { at: NANOS, state: "paid", n: 1 };
  assert.deepEqual(await edited(t, row, stored, bump), { ...stored, n: 2 });
  assert.deepEqual(await edited(t, row, stored, (value) => (value.at = new Date(0))), { ...stored, at: "1970-01-01T00:00:00.000Z" });
});

test("a schema can write back what it has stored", async (t) => {
  const input = checked(({ name, n }: any) => ({ name: name.trim() as string, n: n as number }));
  const loop = workflow(
    "loop",
    async (run, value: { name: string; n: number }) => void (value.n > 1 || (await run.continueAsNew({ name: " Bo ", n: value.n + 1 }))),
    { input },
  );
  const [client, people] = [await serve(t, [loop]), keys("k/", input)];
  await people.put(client, "a", { name: " Ada ", n: 0 });
  await client.transact(async (tx) => people.put(tx, "a", { ...(await people.get(tx, "a"))!, n: 1 }));
  assert.deepEqual(await keys("k/").get(client, "a"), { name: "Ada", n: 1 });
  await loop.execute(client, "r", { name: " Ada ", n: 0 });
  assert.deepEqual(json.decode((await client.runs.history("r")).input), { name: "Bo", n: 2 });
});

test("a swap erases no value that its codec rejects, and no bytes that it skips", async (t) => {
  const client = await open(t);
  const strict = checked(({ mode }: any) => (assert.equal(mode, "road"), { mode }));
  const firstByte = { encode: (n: number) => Uint8Array.of(n), decode: (data: Uint8Array) => data[0]! };
  const [raw, modes, small] = [keys("k/", bytes), keys("k/", strict), keys("k/", firstByte)];
  let ifVersion = await raw.put(client, "a", Buffer.from('{"mode":"ferry","deposit":900}'));
  await assert.rejects(modes.put(client, "a", { mode: "road" }, { ifVersion }), /cannot read it/);
  await modes.put(client, "a", { mode: "road" }, { ifVersion, dropping: [""] });
  ifVersion = await raw.put(client, "a", Uint8Array.of(1, 2));
  await assert.rejects(small.put(client, "a", 3, { ifVersion }), /would erase/);
  ifVersion = await small.put(client, "a", 3, { ifVersion, dropping: [""] });
  await small.put(client, "a", 4, { ifVersion });
});

test("a whole number that would come back with an exponent is not read", () => {
  assert.throws(() => json.decode(Buffer.from("[1000000000000000000000]")), /cannot hold/);
  assert.deepEqual(json.decode(Buffer.from("[1e+21]")), [1e21]);
});

test("a time keeps its digits in a swap, and in a next input", async (t) => {
  const stored = { at: NANOS, state: "open", n: 1 };
  const loop = workflow(
    "loop",
    async (run, value: ReturnType<typeof row>) => void (value.n > 2 || (await run.continueAsNew({ ...value, n: value.n + 1 }))),
    { input: checked(row) },
  );
  const [client, whole, typed] = [await serve(t, [loop]), keys<object>("k/"), keys("k/", checked(row))];
  const ifVersion = await whole.put(client, "a", stored);
  await assert.rejects(typed.put(client, "a", row(stored), { ifVersion, idempotencyKey: "once" }), /use transactOnce/);
  await typed.put(client, "a", { ...row(stored), n: 2 }, { ifVersion });
  assert.deepEqual(await whole.get(client, "a"), { ...stored, n: 2 });
  await typed.put(client, "a", { ...row(stored), n: 3 }, { ifValue: { ...row(stored), n: 2 } });
  assert.deepEqual(await whole.get(client, "a"), { ...stored, n: 3 });
  await workflow<object>("loop").execute(client, "r", stored);
  assert.deepEqual(json.decode((await client.runs.history("r")).input), { ...stored, n: 3 });
});

test("rows keep their times when they move, and when they are edited", async (t) => {
  const [first, paid] = [
    { at: NANOS, state: "open", n: 1 },
    { at: LATER, state: "paid", n: 2 },
  ];
  const added = { at: "1970-01-01T00:00:00.000Z", state: "open", n: 9 };
  const edit = (list: any[]) => (list[1].n++, list.reverse().unshift(row(added)));
  assert.deepEqual(await edited(t, rows, [first, paid], edit), [added, { ...paid, n: 3 }, first]);
  assert.deepEqual(await edited(t, rows, [first, paid], (list) => list.shift()), [paid]);
  await assert.rejects(
    edited(t, rows, [{ ...first, state: "frozen" }, paid], (list) => list.reverse()),
    /would erase its field "\[\].state"/,
  );
  const sorted = (list: any[]) => rows(list).sort((a, b) => a.n - b.n);
  assert.deepEqual(await edited(t, sorted, [paid, first], (list) => list[1].n++), [first, { ...paid, n: 3 }]);
});

test("an edited row does not get the digits or the offset of another's time", async (t) => {
  const dated = (...times: string[]) => times.map((at, n) => ({ at, state: "paid", n: 2 * n }));
  const editAll = (list: any[]) => list.forEach((each) => each.n++);
  for (const other of [NANOS, "2026-03-01T10:00:00.123+02:00"])
    await assert.rejects(edited(t, rows, dated(other, "2026-03-01T08:00:00.123Z"), editAll), /would erase its field "\[\].at"/);
  const spellings = dated("2026-03-01T08:00:00Z", "2026-03-01T08:00:00.000Z", "2026-03-01T08:00:00+00:00");
  const want = spellings.map(({ state, n }) => ({ at: "2026-03-01T08:00:00.000Z", state, n: n + 1 }));
  assert.deepEqual(await edited(t, rows, spellings, editAll), want);
});

test("a row can be edited whose amount is only spelled in another way", async (t) => {
  const parse = (list: any[]) => list.map(({ sum, n }) => ({ sum: String(Number(sum)), n }));
  const lines = (n: number, ...sums: string[]) => sums.map((sum) => ({ sum, n }));
  const editAll = (list: any[]) => list.forEach((each) => each.n++);
  assert.deepEqual(await edited(t, parse, lines(1, "19.90", "100.00", "0.050"), editAll), lines(2, "19.9", "100", "0.05"));
  await assert.rejects(edited(t, parse, lines(1, "0.10000000000000000001"), editAll), /would erase/);
});

test("leaves that are converted together are refused", async (t) => {
  const cents = ({ sum, unit }: any) => ({ sum: unit === "euro" ? sum * 100 : sum, unit: "cent" });
  await assert.rejects(
    edited(t, cents, { sum: 5, unit: "euro" }, (value) => value.sum++),
    /would erase its field "sum"/,
  );
});

test("a schema that drops one item and adds another does not lose it", async (t) => {
  const parse = ({ tags, n }: any) => ({ tags: [...new Set([...tags.filter((tag: string) => tag !== "new"), "base"])], n });
  await assert.rejects(
    edited(t, parse, { tags: ["new", "a"], n: 1 }, (value) => value.n++),
    /would erase its field "tags\[\]"/,
  );
  await assert.rejects(edited(t, parse, { tags: ["a", "new"], n: 1 }, bump), /would erase its field "tags\[\]"/);
});

test("nor does one that sorts rows, changes all that tells them apart, and moves a field", async (t) => {
  const parse = (list: any[]) =>
    list
      .map(({ kind, fee = 0 }) => (kind.toLowerCase() === "card" ? { kind: "card", fee } : { kind: "cash" }))
      .sort((a, b) => a.kind.localeCompare(b.kind));
  const stored = [{ kind: "CASH", fee: 3 }, { kind: "CARD" }];
  await assert.rejects(
    edited(t, parse, stored, (list) => list[0].fee++),
    /would erase/,
  );
});

test("a default does not replace a stored null", async (t) => {
  const plan = ({ n, limit, tags }: any) => ({ n, limit: limit ?? 5, tags: tags ?? [] });
  const plans = (list: any[]) => list.map(plan);
  const stored = { n: 1, limit: null, tags: null };
  await assert.rejects(edited(t, plan, stored, bump), /would erase its field "limit"/);
  assert.deepEqual(await edited(t, plan, stored, bump, ["limit"]), { n: 2, limit: 5, tags: [] });
  assert.deepEqual(await edited(t, plan, { n: 1 }, bump), { n: 2, limit: 5, tags: [] });
  await assert.rejects(
    edited(t, plans, [stored], (list) => bump(list[0])),
    /would erase its field "\[\].limit".*dropping/,
  );
});

test("a schema may sort by a field that can be null, and may not leave out a list's nulls", async (t) => {
  const dense = (list: any[]) => list.filter((each) => each !== null);
  await assert.rejects(
    edited(t, dense, [null, 1], () => {}),
    /would erase its field "\[\]"/,
  );
  const byDue = (list: any[]) => [...list].sort((a, b) => (a.due ?? 9) - (b.due ?? 9));
  const tasks = [null, 3].map((due) => ({ n: 1, due }));
  assert.deepEqual(await edited(t, byDue, tasks, (list) => list[0].n++), [{ n: 2, due: 3 }, tasks[0]]);
});

test("a first put stores no fallback, and strips nothing", async (t) => {
  const client = await open(t);
  for (const given of [
    { state: "frozen" },
    { state: "" },
    { state: "paid", extra: 1 },
    { state: "paid", extra: false },
    { state: "paid", extra: " " },
  ]) {
    await keys("k/", checked(row)).put(client, "a", { at: new Date(0), n: 1, ...given });
    assert.deepEqual(await keys("k/").get(client, "a"), { at: "1970-01-01T00:00:00.000Z", n: 1, ...given });
  }
});

test("a trimmed write repeats one that was sent untrimmed", async (t) => {
  const [client, given, once] = [await open(t), { name: " Ada " }, { idempotencyKey: "once" }];
  const input = checked(({ name }: any) => ({ name: name.trim() as string }));
  const version = await keys<object>("k/").put(client, "a", given, once);
  assert.equal(await keys("k/", input).put(client, "a", given, once), version);
  const { uid } = await workflow<object>("order").start(client, "r", given);
  assert.equal((await workflow("order", async () => {}, { input }).start(client, "r", given)).uid, uid);
});

test("a day or a short time keeps its form, and lends it to no other field", async (t) => {
  const bill = ({ due, remindAt }: any) => ({ due: new Date(due), remindAt: new Date(remindAt) });
  for (const due of ["2027-02-01", "2027-02-01T00:00Z", "2027-02-01T01:00:00+0100"]) {
    assert.deepEqual(await edited(t, bill, { due, remindAt: LATER }, (value) => (value.remindAt = new Date(0))), {
      due,
      remindAt: "1970-01-01T00:00:00.000Z",
    });
    const midnight = new Date(Date.UTC(2027, 1, 1));
    await assert.rejects(
      edited(t, bill, { due, remindAt: LATER }, (value) => (value.remindAt = midnight)),
      /field "remindAt"/,
    );
    const nested = ({ due, reminder }: any) => ({ due: new Date(due), reminder: reminder && { due: new Date(reminder.due) } });
    await assert.rejects(
      edited(t, nested, { due }, (value) => (value.reminder = { due: midnight })),
      /field "reminder.due"/,
    );
  }
});

test("a string that looks like a cut time takes nothing from that, and gets nothing", async (t) => {
  const fields = (list: any[]) => list.map(({ kind, value }) => ({ kind, value: kind === "time" ? new Date(value) : value }));
  const note = (list: any[]) => list.push({ kind: "text", value: list[0].value.toISOString() });
  await assert.rejects(edited(t, fields, [{ kind: "time", value: NANOS }], note), /field "\[\].value"/);
});

test("a first put fills in nothing, and the schema can write that back", async (t) => {
  const person = ({ name, at = "now" }: any) => ({ name: name.trim(), at });
  const [client, typed] = [await open(t), keys<any>("k/", checked(person))];
  await typed.put(client, "a", { name: " Ada " });
  assert.deepEqual(await keys("k/").get(client, "a"), { name: "Ada" });
  await client.transact(async (tx) => typed.put(tx, "a", await typed.get(tx, "a")));
  assert.deepEqual(await keys("k/").get(client, "a"), { name: "Ada", at: "now" });
});

test("a first put changes no string of a list that its schema only sorts", async (t) => {
  const order = ({ legs, tags }: any) => ({
    legs: legs.toSorted((a: any, b: any) => a.n - b.n),
    tags: tags.map((tag: string) => tag.trim()),
  });
  const legs = [
    { n: 2, code: "aB" },
    { n: 1, code: "Ab" },
  ];
  const client = await open(t);
  await keys<any>("k/", checked(order)).put(client, "a", { legs, tags: ["b ", "a"] });
  assert.deepEqual(await keys("k/").get(client, "a"), { legs, tags: ["b ", "a"] });
});

test("a first put tidies only one of two equal strings if its schema does", async (t) => {
  const lowered = (names: any[]) => names.map(({ isLogin, text }) => ({ isLogin, text: isLogin ? text.toLowerCase() : text }));
  const [client, display] = [await open(t), { isLogin: false, text: "Ada" }];
  await keys<any>("k/", checked(lowered as any)).put(client, "a", [{ isLogin: true, text: "Ada" }, display]);
  assert.deepEqual(await keys("k/").get(client, "a"), [{ isLogin: true, text: "ada" }, display]);
});

test("an item's day is lent to no item of a list that has whole times too", async (t) => {
  const plan = ({ items }: any) => ({ items: items.map(({ n, at }: any) => ({ n, at: new Date(at) })) });
  const [day, midnight] = [{ n: 1, at: "2027-02-01" }, new Date(Date.UTC(2027, 1, 1))];
  const items = [day, { n: 2, at: LATER }];
  await assert.rejects(
    edited(t, plan, { items }, (value) => (value.items[1].at = midnight)),
    /field "items\[\].at"/,
  );
  assert.deepEqual(await edited(t, plan, { items }, (value) => value.items.reverse()), { items: items.toReversed() });
  assert.deepEqual(await edited(t, plan, { items: [day] }, (value) => value.items.push({ n: 2, at: midnight })), {
    items: [day, { ...day, n: 2 }],
  });
});
