// How a client's readers of one key share a turn, and when a key that came with a claim is out of date.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { counters, workflow, type Client } from "keelson";
import { CommandSchema, ReplySchema, Turn as Wish } from "../src/gen/api/command_pb.js";
import { PrefetchedSchema } from "../src/gen/api/workers_pb.js";
import { create, fromBinary } from "../src/protobuf.js";
import { open, serve } from "./fixture.js";

const numbers = counters("");

function bring(client: Client, key: string, turn: bigint, fresh = true) {
  return client.driver.turns.receive(create(PrefetchedSchema, { key: { key, value: Buffer.from("7"), version: 1n }, turn }), fresh);
}

async function valueOf(prefetched: ReturnType<typeof bring>): Promise<string | undefined> {
  const read = await prefetched.use();
  read?.turn?.pass();
  return read && Buffer.from(read.value.value).toString();
}

describe("a key that has come with a claim", () => {
  const news: Record<string, (client: Client, key: string) => Promise<unknown>> = {
    read: (client, key) => numbers.get(client, key),
    written: (client, key) => numbers.add(client, key, 0),
    scanned: (client) => numbers.scan(client).next(),
  };
  for (const [how, hear] of Object.entries(news)) {
    test(`is not used once the client has ${how} it`, async (t) => {
      const client = await open(t);
      await Promise.all(["plain", "in turn"].map((key) => numbers.put(client, key, 8)));
      assert.equal(await valueOf(bring(client, "plain", 0n)), "7");
      const [plain, inTurn] = [bring(client, "plain", 0n), bring(client, "in turn", 1n << 60n)];
      await Promise.all([hear(client, "plain"), hear(client, "in turn")]);
      assert.deepEqual([await valueOf(plain), await valueOf(inTurn)], [undefined, "8"]);
    });
  }

  test("is not used if a later answer has overtaken the claim's", async (t) => {
    const client = await open(t);
    await numbers.put(client, "k", 8);
    assert.deepEqual([await valueOf(bring(client, "k", 0n, false)), await valueOf(bring(client, "k", 1n << 60n, false))], [undefined, "8"]);
  });
});

describe("a turn", () => {
  test("serves many of a client's readers", async (t) => {
    const client = await open(t);
    const attempts = t.mock.method(client.driver.connection, "attempt");
    const swap = () => client.transact(async (tx) => void (await numbers.put(tx, "k", ((await numbers.get(tx, "k")) ?? 0) + 1)));
    await Promise.all(Array.from({ length: 200 }, swap));
    const count = (kind: string) => attempts.mock.calls.filter((call) => call.arguments[0].kind === kind).length;
    assert.ok(count("query") < count("command"), `there were ${count("query")} reads for ${count("command")} commands`);
    assert.equal(await numbers.get(client, "k"), 200);
  });

  for (const [busy, askers] of [
    [true, 1],
    [false, 9],
  ] as const) {
    test(`that is not given leaves ${askers} of 9 readers asking for a key that is ${busy ? "busy" : "quiet"}`, async (t) => {
      const { driver } = await open(t);
      const asks = t.mock.method(driver, "ask", () => new Promise(() => {}));
      asks.mock.mockImplementationOnce(async () => create(ReplySchema, { busy, kind: { case: "key", value: { key: "k" } } }));
      const reads = Array.from({ length: 10 }, () => driver.turns.take("k", Wish.IF_BUSY));
      assert.equal((await reads[0]!).turn, undefined);
      assert.equal(asks.mock.callCount(), 1 + askers);
    });
  }

  test("that comes late does not take the place of a later one", async (t) => {
    const client = await open(t);
    const ends = t.mock.method(client.driver.turns, "end");
    for (const run of [bring(client, "k", 9n), bring(client, "k", 7n)]) run.drop();
    assert.deepEqual(
      ends.mock.calls.map((call) => call.arguments[1]),
      [7n, 9n],
    );
  });

  test("is handed back if its reader has given up", async (t) => {
    const client = await open(t);
    const { turns } = client.driver;
    const handedBack = new Promise((resolve) => t.mock.method(turns, "end", resolve));
    const reader = new AbortController();
    const read = turns.take("k", Wish.AFTER_CONFLICT, reader.signal);
    setImmediate(() => reader.abort()); // just after the read has been written
    await assert.rejects(Promise.resolve(read));
    assert.equal(await handedBack, "k");
  });

  test("is taken from a reader whose code never returns", async (t) => {
    const client = await open(t);
    const { turns } = client.driver;
    const { turn } = await turns.take("k", Wish.AFTER_CONFLICT);
    assert.equal(turn?.stage, "reading");
    const next = await turns.take("k", Wish.AFTER_CONFLICT);
    next.turn?.pass();
    assert.equal(turn.stage, "over");
  });

  test("is taken at the site by a step that finds its key busy in another partition", async (t) => {
    const swapper = workflow("swapper", (run, key: { name: string }) =>
      run.commit("swap", async (tx) => void (await numbers.put(tx, key.name, ((await numbers.get(tx, key.name)) ?? 0) + 1))),
    );
    const client = await serve(t, [swapper]);
    const { driver } = client;
    const name = Array.from({ length: 100 }, (_, i) => `k${i}`).find((key) => driver.ownerOfName(key) !== driver.ownerOfName("r"))!;
    const attempts = t.mock.method(driver.connection, "attempt");
    const opened = () =>
      attempts.mock.calls.some(
        ({ arguments: [{ kind, body }] }) => kind === "command" && fromBinary(CommandSchema, body).step?.openAt === name,
      );
    let runs = 0;
    while (!opened()) {
      (await driver.turns.take(name, Wish.AFTER_CONFLICT)).turn?.pass(); // which makes the key busy
      await swapper.execute(client, `{r}/${runs++}`, { name });
    }
    assert.equal(await numbers.get(client, name), runs);
  });
});
