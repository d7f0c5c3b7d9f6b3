import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes, json, keys, queue, signal, text, undelivered, workflow, type Codec } from "keelson";
import { eventually, open, serve, until } from "./fixture.js";

const read = (number: string): number => json.decode(Buffer.from(`{"note":"0.1234567890123456789012","n":[${number}]}`)).n[0];

test("every spelling of a float is read, and no number beside one", () => {
  let state = 1;
  const next = () => (state = (Math.imul(state, 1664525) + 1013904223) >>> 0);
  for (let i = 0; i < 5000; i++) {
    const anyBits = new Float64Array(Uint32Array.of(next(), next()).buffer)[0]!;
    const float = [anyBits, next() / 100, -next() / 7, 2 ** ((next() % 2098) - 1074), next() * 2 ** -20][i % 5]!;
    if (!Number.isFinite(float)) continue;
    const digits = 17 + (next() % 84);
    for (const spelling of [String(float), float.toExponential(16), float.toExponential(digits - 1).toUpperCase()])
      assert.equal(read(spelling), float, spelling);
    const short = float.toExponential(15);
    assert.equal(read(short), Number(short), short);
    const beside = float.toExponential(digits + 2 > 100 ? 100 : digits + 2).replace(/\d(?=e)/, (last) => (last < "5" ? "7" : "2"));
    assert.throws(() => read(beside), /cannot hold/, beside);
  }
});

test("the edges of that rule", () => {
  const exact = (1n * 5n ** 1074n).toString() + "e-1074";
  // The last two lie on either side of a half, as C and JavaScript round it.
  const held = ["9.300000000000001", "1.500000000000000000", "-0", "0e-999", "5e-324", exact, "1000000000000000.2", "1000000000000000.3"];
  for (const number of held) assert.equal(read(number), Number(number));
  for (const number of ["1.00000000000000000001", "1234567890.12345678901234567", "9007199254740993.0", "1e-400", "1e400", "3e-324"])
    assert.throws(() => read(number), /cannot hold/, number);
});

const precise = Buffer.from('{"rate":1.00000000000000000001,"n":0}');
const [raw, plain] = [keys("", bytes), keys<any>("")];

test("a long decimal can be neither copied nor swapped", async (t) => {
  const client = await open(t);
  await raw.put(client, "k", precise);
  await assert.rejects(plain.get(client, "k"), /cannot hold 1.00000000000000000001/);
  await assert.rejects(plain.put(client, "k", { n: 1 }, { ifValue: { rate: 1, n: 0 } }), { code: "conflict" });
  assert.equal(await keys("", text).get(client, "k"), String(precise));
});

const rounding: Codec<any> = { encode: json.encode, decode: (data) => JSON.parse(String(Buffer.from(data))) };

test("a codec that rounds it may read it, and may not put over it, whatever the edit", async (t) => {
  const [client, rates] = [await open(t), keys("", rounding)];
  const ifVersion = await raw.put(client, "k", precise);
  const ifValue = await rates.get(client, "k");
  for (const condition of [{ ifVersion }, { ifValue }])
    for (const value of [ifValue, { rate: 2 }, null])
      await assert.rejects(
        rates.put(client, "k", value, condition),
        /would erase its field "rate": it is stored as 1.00000000000000000001/,
      );
});

test("a long decimal blocks a run, and fails no step", async (t) => {
  const input = workflow<unknown, void>("input", async () => {});
  const loop = workflow("loop", { input: rounding }).implement(async (run, { n }) => void (n || (await run.continueAsNew({ n: 1 }))));
  const step = workflow<unknown, void>("step", (run) =>
    run.commit("read", (tx) => plain.get(tx, "step"), { maxAttempts: 1 }).catch(() => {}),
  );
  const client = await serve(t, [input, loop, step]);
  await raw.put(client, "step", precise);
  for (const [name, why] of [
    ["input", /cannot hold/],
    ["loop", /would erase "rate".* 1.00000000000000000001/],
    ["step", /cannot hold/],
  ] as const) {
    await workflow(name, { input: bytes }).start(client, name, name === "step" ? Buffer.from("0") : precise);
    const { failure, endedAt } = await until(client, name, (run) => run.failure ?? run.endedAt);
    assert.deepEqual([endedAt, why.test(failure?.message ?? "")], [undefined, true], name);
  }
});

test("a job or a signal with one is kept whole", async (t) => {
  const waiting = workflow("waiting", async (run) => void (await run.wait(signal<object>("rate"))));
  const [client, stop] = [await serve(t, [waiting]), new AbortController()];
  await waiting.start(client, "r");
  await signal("rate", bytes).send(client, "r", precise);
  await queue("jobs", bytes).push(client, precise, { maxAttempts: 1 });
  const consuming = queue<object>("jobs").consume(client, () => {}, { signal: stop.signal, logger: { warn() {}, error() {} } });
  for (const letters of [undelivered, queue("jobs", bytes)]) {
    await eventually(async () => (await letters.describe(client)).dead > 0);
    for await (const { payload } of letters.dead(client)) assert.equal(String(Buffer.from(payload)), String(precise));
  }
  stop.abort();
  await consuming;
});
