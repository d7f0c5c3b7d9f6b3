// A client with a wrong clock must learn the outcome of a write whose first answer is lost.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect as dial, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { queue } from "keelson";
import { ignore } from "../src/async.js";
import { ClusterClock } from "../src/driver/clock.js";
import { parseAddr } from "../src/driver/link.js";
import { open } from "./fixture.js";

/** A way to the cluster that breaks once, at the first refusal for a wrong time. */
async function breakingWay(t: TestContext): Promise<{ addr: string; broke(): boolean }> {
  let broke = false;
  const sockets: Socket[] = [];
  const server = createServer((near) => {
    const far = dial(parseAddr(process.env.KEELSON_ADDR!));
    for (const socket of [near, far]) sockets.push(socket.on("error", ignore));
    near.pipe(far).on("data", (chunk: Buffer) => {
      if (broke || !chunk.includes("too long ago")) return void near.write(chunk);
      broke = true;
      near.destroy();
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => (sockets.forEach((socket) => socket.destroy()), server.close()));
  return { addr: `127.0.0.1:${(server.address() as AddressInfo).port}`, broke: () => broke };
}

const jobs = queue<number>("jobs");

for (const when of ["before", "after"]) {
  test(`a write is applied once though the clock was set back ${when} the client connected`, async (t) => {
    const trueNow = Date.now;
    const setBack = () => t.mock.method(Date, "now", () => trueNow() - 3_600_000);
    const way = await breakingWay(t);
    if (when === "before") setBack();
    const client = await open(t, { addr: way.addr, oneConnection: true });
    if (when === "after") setBack();

    await jobs.push(client, 1, { route: "r" });

    assert.ok(way.broke());
    assert.ok(await jobs.popFrom(client, { route: "r" }));
    assert.equal(await jobs.popFrom(client, { route: "r" }), undefined);
  });
}

test("a client does not follow a time that trails", () => {
  const began = BigInt(Date.now());
  const clock = new ClusterClock(began - 600_000n, performance.now());
  clock.set(began - 600_000n);
  assert.ok(clock.now() > began - 60_000n);
});

test("a client takes off a small lead of its clock, unless a late greeting explains it", () => {
  for (const lateMs of [0, 6000]) {
    const began = Date.now();
    const sentMs = Number(new ClusterClock(BigInt(began - 5000), performance.now() - lateMs).now());
    const leadMs = lateMs ? 0 : 5000;
    const spentMs = Date.now() - began + 10;
    assert.ok(sentMs >= began - leadMs && sentMs <= began - leadMs + 2 * spentMs, `it is ${sentMs - began} ms from its own clock`);
  }
});
