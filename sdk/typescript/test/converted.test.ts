// What a schema converts keeps its stored form, unless the code changes it.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { checked, json, keys, workflow } from "keelson";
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

test("a converted leaf keeps its stored form until the code changes it, or names it", async (t) => {
  const stored = { at: NANOS, state: "frozen", n: 1 };
  assert.deepEqual(await edited(t, row, stored, (value) => value.n++), { ...stored, n: 2 });
  const changed = await edited(t, row, stored, (value) => Object.assign(value, { at: new Date(0), state: "paid" }));
  assert.deepEqual(changed, { at: "1970-01-01T00:00:00.000Z", state: "paid", n: 1 });
  assert.deepEqual(await edited(t, row, stored, () => {}, ["state"]), { ...stored, state: "open" });
});

test("so it does in a swap, and in a next input", async (t) => {
  const stored = { at: NANOS, state: "frozen", n: 1 };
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

test("rows keep their stored forms when they move, and their times when they are edited", async (t) => {
  const [frozen, paid] = [
    { at: NANOS, state: "frozen", n: 1 },
    { at: LATER, state: "paid", n: 2 },
  ];
  const added = { at: "1970-01-01T00:00:00.000Z", state: "open", n: 9 };
  const edit = (list: any[]) => (list[1].n++, list.reverse().unshift(row(added)));
  assert.deepEqual(await edited(t, rows, [frozen, paid], edit), [added, { ...paid, n: 3 }, frozen]);
  assert.deepEqual(await edited(t, rows, [frozen, paid], (list) => list.shift()), [paid]);
  await assert.rejects(
    edited(t, rows, [frozen, paid], (list) => list[0].n++),
    /would erase its field "\[\].state"/,
  );
  const sorted = (list: any[]) => rows(list).sort((a, b) => a.n - b.n);
  const first = { ...frozen, state: "open" };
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

test("leaves that are converted together are not kept apart", async (t) => {
  const cents = ({ sum, unit }: any) => ({ sum: unit === "euro" ? sum * 100 : sum, unit: "cent" });
  await assert.rejects(
    edited(t, cents, { sum: 5, unit: "euro" }, (value) => value.sum++),
    /would erase its field "unit"/,
  );
});

test("a schema that drops one item and adds another does not lose it", async (t) => {
  const parse = ({ tags, n }: any) => ({ tags: [...new Set([...tags.filter((tag: string) => tag !== "new"), "base"])], n });
  await assert.rejects(
    edited(t, parse, { tags: ["new", "a"], n: 1 }, (value) => value.n++),
    /would erase its field "tags\[\]"/,
  );
  assert.deepEqual(await edited(t, parse, { tags: ["a", "new"], n: 1 }, (value) => value.n++), { tags: ["a", "new"], n: 2 });
});

test("nor does one that sorts rows, changes all that tells them apart, and moves a field", async (t) => {
  const parse = (list: any[]) =>
    list
      .map(({ kind, fee = 0 }) => (kind.toLowerCase() === "card" ? { kind: "card", fee } : { kind: "cash" }))
      .sort((a, b) => a.kind.localeCompare(b.kind));
  const stored = [{ kind: "CASH", fee: 3 }, { kind: "CARD" }];
  assert.deepEqual(await edited(t, parse, stored, () => {}), stored);
  await assert.rejects(
    edited(t, parse, stored, (list) => list[0].fee++),
    /would erase/,
  );
});

test("a default does not replace a stored null", async (t) => {
  const plan = ({ n, limit, tags }: any) => ({ n, limit: limit ?? 5, tags: tags ?? [] });
  const plans = (list: any[]) => list.map(plan);
  const [stored, bump] = [{ n: 1, limit: null, tags: null }, (value: any) => value.n++];
  assert.deepEqual(await edited(t, plan, stored, bump), { n: 2, limit: null, tags: [] });
  assert.deepEqual(await edited(t, plan, stored, bump, ["limit"]), { n: 2, limit: 5, tags: [] });
  assert.deepEqual(await edited(t, plan, stored, (value) => value.limit++), { n: 1, limit: 6, tags: [] });
  assert.deepEqual(await edited(t, plan, { n: 1 }, bump), { n: 2, limit: 5, tags: [] });
  assert.deepEqual(await edited(t, plans, [{ n: 7, limit: 3, tags: null }, stored], (list) => bump(list[0])), [
    { n: 8, limit: 3, tags: [] },
    { n: 1, limit: null, tags: [] },
  ]);
  await assert.rejects(
    edited(t, plans, [stored], (list) => bump(list[0])),
    /would erase its field "\[\].limit".*dropping/,
  );
  const counts = (list: any[]) => list.map((each) => each ?? 0);
  assert.deepEqual(await edited(t, counts, [null, 1], (list) => list.push(2)), [null, 1, 2]);
});

test("a schema may leave out a list's nulls, or sort by a field that can be null", async (t) => {
  const dense = (list: any[]) => list.filter((each) => each !== null);
  assert.deepEqual(await edited(t, dense, [null, 1, null, { a: 2 }], (list) => list.push(9)), [1, { a: 2 }, 9]);
  const byDue = (list: any[]) => [...list].sort((a, b) => (a.due ?? 9) - (b.due ?? 9));
  const tasks = [null, 3].map((due) => ({ n: 1, due }));
  assert.deepEqual(await edited(t, byDue, tasks, (list) => list[0].n++), [{ n: 2, due: 3 }, tasks[0]]);
  const counts = (list: any[]) => list.map((each) => each ?? 0).sort((a, b) => b - a);
  assert.deepEqual(await edited(t, counts, [null, 1], (list) => list.unshift(2)), [2, 1, null]);
});
