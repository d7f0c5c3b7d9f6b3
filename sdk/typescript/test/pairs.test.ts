// Seeded pairs of an older and a newer schema. Older code notices every field that it lacks, and passes it on.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checked, json, runWorker, signal, workflow, type Codec } from "keelson";
import { droppedPart } from "../src/dropped.js";
import { namesPassedOn, passOn, placesIn, withoutPassedOn } from "../src/pass-on.js";
import { open, serve, until } from "./fixture.js";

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

function editBoth(wholeOld: any, wholeNow: any): void {
  const both = oneOf(sideBySide(wholeOld, wholeNow));
  if (Array.isArray(both[0])) {
    const [at, removed] = [below(2), below(2)];
    for (const list of both) list.reverse().splice(at, removed);
    return;
  }
  const twins =
    below(2) &&
    Object.keys(both[0])
      .find((name) => name.endsWith("b"))
      ?.slice(0, -1);
  for (const record of both) {
    if (twins) [record[`${twins}a`], record[`${twins}b`]] = [record[`${twins}b`], record[`${twins}a`]];
    else record.id *= -1;
  }
}

test("older code notices what it lacks, and gives no object the fields of another", () => {
  let carried = 0;
  for (let seed = 0; seed < 1000; seed++) {
    state = Math.imul(seed, 2654435761);
    const { make, strip } = drawPair(0);
    const [older, now] = [checked(strip), make()];
    const stored = json.encode(now);
    assert.deepEqual(json.decode(stored), now, `seed ${seed}`);
    const old = older.decode(stored);
    const loses = sideBySide(old, now).some(([was, is]) => Object.keys(is).some((name) => is[name] !== null && !(name in was)));
    assert.equal(droppedPart(older, stored) !== undefined, loses, `seed ${seed}`);
    const first = { data: stored, places: placesIn(old) };
    some(1, () => editBoth(old, now));
    if (!loses) continue;
    const full = passOn(older, first, { data: older.encode(old), places: placesIn(old) });
    assert.deepEqual(json.decode(full ?? older.encode(old)), now, `seed ${seed}`);
    if (full) carried++;
  }
  assert.ok(carried > 0);
});

function following<T>(codec: Codec<T>, first: string, change: (old: T) => T): string {
  const old = codec.decode(Buffer.from(first));
  const [places, next] = [placesIn(old), change(old)];
  const data = codec.encode(next);
  return String(passOn(codec, { data: Buffer.from(first), places }, { data, places: placesIn(next) }) ?? data);
}

const parseRows = (rows: unknown) => (rows as { n: number }[]).map(({ n }) => ({ n }));

test("a new row gets no field of one that looks the same", () => {
  const next = following(checked(parseRows), '[{"n":1,"of":"ann"},{"n":1.0,"of":"bob"}]', (old) => [old[1]!, { n: 1 }]);
  assert.equal(next, '[{"n":1,"of":"bob"},{"n":1}]');
});

test("no row gets the fields of another if a codec reorders them", () => {
  const sorting = checked((rows) => parseRows(rows).sort((a, b) => a.n - b.n));
  const backwards: typeof sorting = {
    decode: (data) => parseRows(json.decode(data)).reverse(),
    encode: (rows) => json.encode([...rows].reverse()),
  };
  for (const codec of [sorting, backwards])
    assert.equal(
      following(codec, '[{"n":2,"twice":4},{"n":1,"twice":2}]', (old) => old.slice(1)),
      '[{"n":2}]',
    );
});

test("a field that a schema has renamed does not come back, and another is not rounded", () => {
  const plan = checked((value: any) => ({ months: (value.n ?? value.months) as number }));
  const next = following(plan, '{"n":1,"rate":0.1000000000000000001}', () => ({ months: 2 }));
  assert.equal(next, '{"months":2,"rate":0.1000000000000000001}');
});

test("older code passes on an unknown field of a first input", async (t) => {
  const input = checked((value: any) => ({ months: value.months as number }));
  const older = workflow("bill", { input }).implement(async (run, { months }) =>
    months < 2 ? run.continueAsNew({ months: months + 1 }) : undefined,
  );
  const client = await serve(t, [older]);
  await workflow<object>("bill").execute(client, "r", { months: 0, discount: 20 });
  assert.deepEqual(json.decode((await client.runs.history("r")).input), { months: 2, discount: 20 });
});

test("and one of an inner object", async (t) => {
  const older = workflow("bill", { input: checked(parseRows) }).implement(async (run, rows) =>
    rows.shift() && rows.length > 0 ? run.continueAsNew(rows) : undefined,
  );
  const client = await serve(t, [older]);
  await workflow<object>("bill").execute(client, "r", [{ n: 1, of: "ann" }, { n: 1 }, { n: 1, of: "bob" }]);
  assert.deepEqual(json.decode((await client.runs.history("r")).input), [{ n: 1, of: "bob" }]);
});

test("older code is blocked for a newer field, and not for one that was passed on", async (t) => {
  const [go, logger] = [signal<void>("go"), { warn() {}, error() {} }];
  const billing = (version: number, discount?: number) =>
    workflow("bill", { input: checked((value: any) => ({ months: value.months as number, discount })) }).implement(
      async (run, { months }) => void (await (months ? run.wait(go) : run.continueAsNew({ months: 1, discount }))),
      { version },
    );
  for (const newer of [billing(0, 20), billing(1)]) {
    const [client, deployed] = [await open(t), new AbortController()];
    await workflow<object>("bill").start(client, "r", { months: 0, source: "web" });
    const working = runWorker(client, [newer], { signal: deployed.signal });
    await until(client, "r", ({ status }) => status === "waiting");
    deployed.abort();
    await working;
    await go.send(client, "r", undefined);
    void runWorker(client, [billing(0)], { logger });
    const { failure, status } = await until(client, "r", (run) => run.failure ?? run.endedAt);
    assert.match(failure?.message ?? status, newer.version ? /^completed$/ : /would drop "discount"/);
  }
  assert.equal(Buffer.from(namesPassedOn(json.encode({ source: "web" }), json.encode({}))).toString("hex"), "4ad148db");
});

test("objects that are linked many times over are not walked by every path", () => {
  let task = {};
  for (let i = 0; i < 12; i++) task = { first: task, second: task };
  assert.ok(placesIn(task).length <= 4 * 12);
});

test("a passed-on field does not hide its namesake elsewhere, and many block no run", () => {
  const [codec, row] = [checked(parseRows), { n: 1, discount: 20 }];
  const guarded = (passed: number, written: number) => {
    const rows = (first: object) => json.encode([...Array(passed).fill(first), ...Array(written).fill(row)]);
    return droppedPart(codec, withoutPassedOn(codec, rows(row), namesPassedOn(rows(row), rows({ n: 1 }))));
  };
  assert.deepEqual([guarded(1024, 1), guarded(1024, 0), guarded(1025, 0)], ["[].discount", undefined, undefined]);
  assert.equal(Buffer.from(namesPassedOn(json.encode({ é: [{ b: 1 }] }), json.encode({ é: [{}] }))).toString("hex"), "23486517");
});
