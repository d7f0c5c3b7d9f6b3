// Seeded pairs of an older and a newer schema. Older code notices every field that it lacks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checked, json, runWorker, signal, workflow } from "keelson";
import { droppedPart } from "../src/write-back.js";
import { open, until } from "./fixture.js";

/** `make` gives a value of the newer schema, and `strip` is the older one's `parse`. */
interface Pair {
  make(): any;
  strip(value: any): any;
}

let [state, count] = [0, 0];
const below = (n: number) => Math.floor(((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * n);
const oneOf = <T>(choices: T[]) => choices[below(choices.length)]!;
const some = <T>(least: number, make: () => T) => Array.from({ length: least + below(3) }, make);
const mapValues = (object: object, change: (value: any, name: string) => unknown) =>
  Object.fromEntries(Object.entries(object).map(([name, value]) => [name, change(value, name)]));

/** Each record has an `id` that no other has. Fields whose names differ only in the last letter have one type. */
function drawPair(depth: number): Pair {
  const newer: Record<string, Pair> = { id: { make: () => ++count, strip: Number } };
  const older = { ...newer };
  for (const name of some(1, () => `f${++count}`)) {
    const scalar = oneOf<() => unknown>([() => ++count / 7, () => `<é\u2028"${++count}`, () => below(2) === 0, () => 0]);
    const { make, strip } = depth < 3 && below(2) ? drawPair(depth + 1) : { make: scalar, strip: (value: unknown) => value };
    const pair = oneOf<Pair>([
      { make, strip },
      { make: () => (below(2) ? make() : null), strip: (value) => (value === null ? null : strip(value)) },
      { make: () => some(0, make), strip: (list) => list.map(strip) },
      { make: () => Object.fromEntries(some(0, () => [`k${++count}`, make()])), strip: (record) => mapValues(record, strip) },
    ]);
    const schemas = below(10) < 7 ? [newer, older] : [newer];
    for (const letter of oneOf(["a", "ab"])) for (const schema of schemas) schema[name + letter] = pair;
  }
  return {
    make: () => mapValues(newer, ({ make }) => make()),
    strip: (value) => mapValues(older, ({ strip }, name) => strip(value[name])),
  };
}

/** Gives each list and each record of the older value, with its like in the newer. */
function sideBySide(old: any, now: any): [any, any][] {
  if (typeof old !== "object" || old === null) return [];
  const within = Object.keys(old).flatMap((name) => sideBySide(old[name], now[name]));
  return Array.isArray(old) || "id" in old ? [[old, now], ...within] : within;
}

test("older code notices what it lacks", () => {
  let refused = 0;
  for (let seed = 0; seed < 1000; seed++) {
    state = Math.imul(seed, 2654435761);
    const { make, strip } = drawPair(0);
    const [older, now] = [checked(strip), make()];
    const stored = json.encode(now);
    assert.deepEqual(json.decode(stored), now, `seed ${seed}`);
    const old = older.decode(stored);
    const loses = sideBySide(old, now).some(([was, is]) => Object.keys(is).some((name) => is[name] !== null && !(name in was)));
    assert.equal(droppedPart(older, stored) !== undefined, loses, `seed ${seed}`);
    if (loses) refused++;
  }
  assert.ok(refused > 0 && refused < 1000);
});

const parseRows = (rows: unknown) => (rows as { n: number }[]).map(({ n }) => ({ n }));
const dropped = (parse: (value: any) => unknown, stored: string, dropping?: string[]) =>
  JSON.stringify(droppedPart(checked(parse), Buffer.from(stored), dropping)?.path);

test("all but a null counts, wherever a schema has moved it", () => {
  for (const zero of ["false", "0", '""', "[]", "{}"]) assert.equal(dropped(parseRows, `[{"n":1,"x":${zero}}]`), '"[].x"');
  assert.equal(dropped(parseRows, '[{"n":1,"x":null}]'), undefined);
  const sorted = (rows: any[]) => rows.map(({ x, ...row }) => row).sort((a, b) => a.n - b.n);
  assert.equal(dropped(sorted, '[{"n":2,"a":1},{"n":1,"b":1}]'), undefined);
  assert.equal(dropped(sorted, '[{"n":2,"a":1,"x":1},{"n":1,"b":1}]'), '"[].x"');
  assert.equal(
    dropped((tags) => [...new Set(tags)], '["b","a"]'),
    undefined,
  );
  assert.equal(
    dropped(({ tags }) => ({ tags: tags.filter((tag: string) => tag !== "new") }), '{"tags":["new","a"]}'),
    '"tags[]"',
  );
});

test("a default of one row does not hide the loss of its namesake in another", () => {
  const union = (rows: any[]) => rows.map(({ kind, fee = 0 }) => (kind === "card" ? { kind, fee } : { kind }));
  assert.equal(dropped(union, '[{"kind":"cash","fee":1},{"kind":"card"}]'), '"[].fee"');
  assert.equal(dropped(union, '[{"kind":"cash","fee":1},{"kind":"card"}]', ["[].fee"]), undefined);
});

test("an array that comes back shorter has lost an element, even one that equals another", () => {
  const cut = ({ at }: any) => ({ at: at.slice(0, 2) });
  assert.equal(dropped(cut, '{"at":[0,5,0]}'), '"at[]"');
  assert.equal(dropped(cut, '{"at":[0,5,0]}', ["at"]), undefined);
  assert.equal(
    dropped((tags) => [...new Set(tags)], '["a","b","a"]'),
    '"[]"',
  );
});

test("rows that are sorted and changed must each fit into all", () => {
  const sorted = (row: (stored: any) => any) => (rows: any[]) => rows.map(row).sort((a, b) => a.kind.localeCompare(b.kind));
  const stored = '[{"kind":"cash","fee":3},{"kind":"card"}]';
  assert.equal(
    dropped(
      sorted(({ kind, fee = 0 }) => (kind === "card" ? { kind, fee } : { kind })),
      stored,
    ),
    '"[].fee"',
  );
  assert.equal(
    dropped(
      sorted(({ kind, fee = 0, note = "" }) => ({ kind, fee, note })),
      stored,
    ),
    undefined,
  );
});

test("rows that stay in their places may each sort an array", () => {
  const parse = (rows: any[]) => rows.map(({ tags }) => ({ tags: [...tags].sort() }));
  assert.equal(dropped(parse, '[{"tags":["b","a","c"]},{"tags":["c","b"]}]'), undefined);
  assert.equal(dropped(parse, '[{"tags":["b","a","c"]},{"tags":["c","b"],"x":1}]'), '"[].x"');
});

test("rows may become alike by a default, or by dropping a field", () => {
  const parse = (rows: any[]) => rows.map(({ to, tons = 1 }) => ({ to, tons }));
  assert.equal(dropped(parse, '[{"to":"a"},{"to":"a","tons":1}]'), undefined);
  const stored = '[{"to":"a","tons":1,"toll":2},{"to":"b"},{"to":"a","tons":1}]';
  assert.equal(dropped(parse, stored), '"[].toll"');
  assert.equal(dropped(parse, stored, ["[].toll"]), undefined);
});

test("a value that cannot be stored as it was read is checked too", () => {
  const parse = ({ tags, ids, n, low = Infinity }: any) => ({ tags: new Set(tags), ids: new Map(Object.entries(ids)), n: BigInt(n), low });
  assert.equal(dropped(parse, '{"tags":["a"],"ids":{"a":1},"n":1}'), undefined);
  assert.equal(dropped(parse, '{"tags":["a"],"ids":{"a":1},"n":1,"discount":20}'), '"discount"');
});

test("a codec of the user's that cannot encode what it has read is not known to write back any of it", () => {
  const signed = {
    decode: json.decode,
    encode({ n, by }: any) {
      if (!by) throw new Error("nobody has signed");
      return json.encode({ n, by });
    },
  };
  assert.match(droppedPart(signed, Buffer.from('{"n":1,"discount":20}'))!.fate, /cannot read it and write it again \(nobody has signed/);
  assert.equal(droppedPart(signed, Buffer.from('{"n":1,"discount":20}'), ["*"]), undefined);
  assert.equal(droppedPart(signed, Buffer.from('{"by":"ada","n":1}')), undefined);
});

test("a whole value that is read as null is lost", () => {
  const parse = (state: unknown) => (state === "open" ? state : null);
  assert.equal(dropped(parse, '"frozen"'), '""');
  assert.equal(dropped(parse, '"frozen"', ["*"]), undefined);
  for (const stored of ['"open"', " null"]) assert.equal(dropped(parse, stored), undefined);
});

const logger = { warn() {}, error() {} };
const [strict, loose] = [checked(parseRows), checked((rows) => rows as { n: number }[])];
const counting = (options: object) =>
  workflow(
    "loop",
    async (run, rows: { n: number }[]) => void (rows[0]!.n || (await run.continueAsNew(rows.map((row) => ({ ...row, n: 1 }))))),
    { input: strict, ...options },
  );

test("a first input's unknown field blocks a run that continues as new, until code keeps or drops it", async (t) => {
  for (const [mended, last] of [
    [{ input: loose }, { n: 1, of: "ann" }],
    [{ dropping: ["[].of"] }, { n: 1 }],
  ] as const) {
    const [client, deployed] = [await open(t), new AbortController()];
    const working = runWorker(client, [counting({ version: 3 })], { logger, signal: deployed.signal });
    await workflow<object>("loop").execute(client, "ends", [{ n: 1, of: "ann" }]);
    await workflow<object>("loop").start(client, "r", [{ n: 0, of: "ann" }]);
    const { failure } = await until(client, "r", (run) => run.failure ?? run.endedAt);
    assert.equal(failure?.kind, "mismatch");
    assert.match(failure.message, /continuing as new would erase "\[\].of" of its input/);
    deployed.abort();
    await working;
    void runWorker(client, [counting({ version: 3, ...mended })]);
    await workflow("loop").result(client, "r");
    assert.deepEqual(json.decode((await client.runs.history("r")).input), [last]);
  }
  assert.throws(() => counting({ dropping: "of" }), /must be an array of names/);
});

test("a field that a caller has given may be dropped from a later input only by name", async (t) => {
  const go = signal<void>("go");
  const billing = (input: typeof strict, options: object) =>
    workflow("bill", { input }).implement(async (run, [row]) => {
      if (row!.n === 1) await run.wait(go);
      if (row!.n < 2) await run.continueAsNew([{ ...row, n: row!.n + 1 }]);
    }, options);
  for (const [options, end] of [
    [{}, /would drop "\[\].of"/],
    [{ version: 1 }, /would erase "\[\].of"/],
    [{ dropping: ["[].of"] }, /^completed$/],
  ] as const) {
    const [client, deployed] = [await open(t), new AbortController()];
    await workflow<object>("bill").start(client, "r", [{ n: 0, of: "ann" }]);
    const working = runWorker(client, [billing(loose, {})], { signal: deployed.signal });
    await until(client, "r", ({ status }) => status === "waiting");
    deployed.abort();
    await working;
    await go.send(client, "r", undefined);
    void runWorker(client, [billing(strict, options)], { logger });
    const { failure, status } = await until(client, "r", (run) => run.failure ?? run.endedAt);
    assert.match(failure?.message ?? status, end);
  }
});
