// What a client does when its node misbehaves.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { connect as dial, createServer, Socket, type AddressInfo } from "node:net";
import { describe, test, type TestContext } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { keys, workflow, type Tx } from "keelson";
import { Halt, ignore, Room } from "../src/async.js";
import { Connection } from "../src/driver/connection.js";
import { objection } from "../src/driver/dial.js";
import { SLOTS } from "../src/driver/limits.js";
import { Link, parseAddr } from "../src/driver/link.js";
import { refuse } from "../src/errors.js";
import { LayoutSchema } from "../src/gen/api/cluster_pb.js";
import { Code } from "../src/gen/api/errors_pb.js";
import { eventually, open, serve } from "./fixture.js";

/** A way to the cluster that can stop reading what the client sends, while it keeps pinging. */
async function clog(t: TestContext): Promise<{ addr: string; stop(): void }> {
  const pairs: [near: Socket, far: Socket][] = [];
  const server = createServer((near) => {
    const far = dial(parseAddr(process.env.KEELSON_ADDR!));
    pairs.push([near, far]);
    for (const socket of [near, far]) socket.on("error", ignore);
    near.pipe(far).pipe(near);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => (pairs.flat().forEach((socket) => socket.destroy()), server.close()));
  return { addr: `127.0.0.1:${(server.address() as AddressInfo).port}`, stop: () => pairs.forEach(([near]) => near.unpipe().pause()) };
}

describe("a connection", () => {
  test("warns once when only another cluster answers", async (t) => {
    let isRestored = false;
    let refusals = 0;
    const sockets: Socket[] = [];
    const server = createServer((near) => {
      const refusal = "this node belongs to another cluster";
      sockets.push(near.on("error", ignore));
      if (isRestored) return void near.end(`HTTP/1.1 503 No\r\ncontent-length: ${refusal.length}\r\n\r\n${refusal}`, () => refusals++);
      sockets.push(near.pipe(dial(parseAddr(process.env.KEELSON_ADDR!))).on("error", ignore));
      sockets.at(-1)!.pipe(near);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => (sockets.forEach((socket) => socket.destroy()), server.close()));
    const addr = `127.0.0.1:${(server.address() as AddressInfo).port}`;
    const connection = await Connection.open({ addrs: [addr], credentials: {}, zone: "", oneConnection: true });
    t.after(() => connection.close(refuse(Code.UNAVAILABLE, "the test is over")));
    const warn = t.mock.method(console, "warn", ignore);
    connection.layout.nodes = []; // Its own nodes are gone.
    isRestored = true;
    for (const socket of sockets) socket.destroy();
    await eventually(() => refusals > 3);
    assert.equal(warn.mock.callCount(), 1);
    assert.match(String(warn.mock.calls[0]!.arguments[0]), /If yours has been restored/);
  });

  test("is not made to a lone node from before the cluster grew", () => {
    const layout = (ids: number[], version: bigint, recovered = 0n) =>
      create(LayoutSchema, {
        nodes: ids.map((id) => ({ id })),
        lastNode: ids.at(-1),
        version,
        recovered,
        partitions: [{ slotEnd: SLOTS }],
      });
    const ours = layout([1, 2, 3], 9n);
    assert.match(objection(layout([1], 30n), ours) ?? "", /old folder/);
    assert.equal(objection(layout([1, 2], 8n), ours), undefined); // It is merely behind.
    assert.equal(objection(layout([1], 1000n, 1000n), ours), undefined); // It is the heir of a recovery.
  });

  for (const [pace, ping, ends] of [
    ["quickly", [0x80, 0x80, 0x80, 0], true],
    ["as ever", [0], false],
  ] as const) {
    test(`${ends ? "ends" : "goes on"} after 440 ms of silence from a node that has pinged ${pace}`, async (t) => {
      let nowMs = 0;
      t.mock.method(performance, "now", () => nowMs);
      t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
      const pass = async (ms: number) => {
        for (; ms > 0; ms -= 10) {
          nowMs += 10;
          t.mock.timers.tick(10);
          await setImmediate();
        }
      };
      const upgraded = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\n\r\n";
      const greeting = [2, 1 << 3, 1];
      const node = createServer((socket) =>
        socket.on("error", ignore).once("data", () => socket.write(Buffer.from([...Buffer.from(upgraded), ...ping, ...greeting]))),
      );
      await once(node.listen(0, "127.0.0.1"), "listening");
      const link = await Link.open(`127.0.0.1:${(node.address() as AddressInfo).port}`, {}, t.signal);
      t.after(() => (link.close(), node.close()));
      await pass(350);
      assert.ok(link.isOpen, "a hiccup has ended it");
      await pass(90);
      assert.equal(link.isOpen, !ends);
    });
  }

  test("holds calls back from a node that reads none, so that they can still be given up", async (t) => {
    const way = await clog(t);
    const link = await Link.open(way.addr, {}, t.signal);
    t.after(() => link.close());
    way.stop();
    const [{ unsent }, body] = [link, new Uint8Array(1 << 20)];
    link.serve(ignore, ignore);
    for (let tag = 1; tag <= 100; tag++) {
      link.send(tag, { kind: "command", slot: 0, body });
      await setImmediate();
    }
    assert.ok(unsent.size > 50 && unsent.size < 100, `${unsent.size} of 100 MiB were held back`);
  });

  test("pings at each beat that comes a second late", async (t) => {
    const timers = t.mock.method(globalThis, "setInterval");
    const link = await Link.open(process.env.KEELSON_ADDR!, {}, t.signal);
    t.after(() => link.close());
    const beat = timers.mock.calls.at(-1)!.arguments[0] as () => void;
    let nowMs = performance.now();
    t.mock.method(performance, "now", () => nowMs);
    const writes = t.mock.method(Socket.prototype, "write");
    for (let i = 0; i < 3; i++) ((nowMs += 1000), beat());
    const pings = writes.mock.callCount();
    t.mock.restoreAll();
    assert.equal(pings, 3);
  });

  test("lets those behind a request that gives up have its place in line", async () => {
    const [room, stop] = [new Room(10), new Halt()];
    const entering = [room.enter(5), room.enter(6, stop), room.enter(5)];
    stop.abort("enough");
    assert.deepEqual(await Promise.all(entering), [true, false, true]);
  });

  test("makes one stale read linearizable once it has heard that a run has ended", async (t) => {
    const names = keys<number>("");
    const writer = workflow("writer", (run) => run.commit("write", (tx) => names.put(tx, "k", 1)));
    const client = await open(t, { namespace: (await serve(t, [writer])).namespace });
    await writer.execute(client, "r");
    const attempts = t.mock.method(client.driver.connection, "attempt");
    assert.deepEqual([await names.get(client, "k", { stale: true }), await names.get(client, "k", { stale: true })], [1, 1]);
    assert.deepEqual([...new Set(attempts.mock.calls.map((call) => call.arguments[0].kind))], ["query", "stale query"]);
  });

  test("makes one stale read linearizable after a count of runs", async (t) => {
    const [names, client] = [keys<number>(""), await open(t)];
    await names.put(client, "k", 1);
    await client.runs.count({});
    const attempts = t.mock.method(client.driver.connection, "attempt");
    await names.get(client, "k", { stale: true });
    assert.equal(attempts.mock.calls[0]?.arguments[0].kind, "query");
  });

  test("makes one stale read linearizable after news of bulk actions", async (t) => {
    const [names, client] = [keys<number>(""), await open(t)];
    await names.put(client, "k", 1);
    await client.driver.ask({ slot: 0, slotEnd: 1, kind: { case: "listBulks", value: {} } });
    const attempts = t.mock.method(client.driver.connection, "attempt");
    await names.get(client, "k", { stale: true });
    assert.equal(attempts.mock.calls[0]?.arguments[0].kind, "query");
  });

  test("outwaits a name server that does not answer", async (t) => {
    const { addr } = (await open(t)).driver.connection.layout.nodes[0]!;
    const lookup = dns.lookup as (...args: unknown[]) => void;
    t.mock.method(dns, "lookup", (_name: string, ...rest: unknown[]) => void globalThis.setTimeout(lookup, 5000, "127.0.0.1", ...rest));
    await open(t, { addr: addr.replace(/.*:/, "localhost:") });
  });

  test("ends the reads of an attempt that has timed out", async (t) => {
    let reading!: Promise<unknown>;
    const slow = workflow("slow", (run) => {
      const late = (tx: Tx) => (reading = setTimeout(20).then(() => keys("").get(tx, "k")));
      return run.commit("c", late, { timeoutMs: 1, maxAttempts: 1 });
    });
    await assert.rejects(slow.execute(await serve(t, [slow]), "r"), /longer than 1 ms/);
    await assert.rejects(reading, /longer than 1 ms/);
  });
});
