// A pop whose answer is slow must not hand out a job that has gone to another consumer meanwhile.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { connect as dial, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { queue, type Client, type Job, type KeelsonError } from "keelson";
import { ignore } from "../src/async.js";
import { parseAddr } from "../src/driver/link.js";
import { eventually, open } from "./fixture.js";

/** A way to the cluster that can keep the node's answers back. */
async function slowWay(t: TestContext): Promise<{ addr: string; hold(): void; holds(text: string): boolean; release(): void }> {
  let held: [near: Socket, chunk: Buffer][] | undefined;
  const pairs: [near: Socket, far: Socket][] = [];
  const server = createServer((near) => {
    const far = dial(parseAddr(process.env.KEELSON_ADDR!));
    pairs.push([near, far]);
    for (const socket of [near, far]) socket.on("error", ignore);
    near.pipe(far).on("data", (chunk: Buffer) => (held ? held.push([near, chunk]) : near.write(chunk)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => (pairs.flat().forEach((socket) => socket.destroy()), server.close()));
  return {
    addr: `127.0.0.1:${(server.address() as AddressInfo).port}`,
    hold: () => (held = []),
    holds: (text) => Buffer.concat(held!.map(([, chunk]) => chunk)).includes(text),
    release: () => (held!.forEach(([near, chunk]) => near.write(chunk)), (held = undefined)),
  };
}

const jobs = queue<number>("jobs");
const payload = 918273645;
const options = { route: "r", leaseMs: 100 };

const pops: Record<string, (client: Client) => Promise<Job<number> | undefined>> = {
  pop: (client) => jobs.pop(client, { ...options, signal: AbortSignal.timeout(3000) }).catch(() => undefined),
  popFrom: (client) => jobs.popFrom(client, options),
  "a transaction": (client) =>
    client
      .transact((tx) => jobs.popFrom(tx, options))
      .then(
        (job) => jobs.decode(job!),
        (error: KeelsonError) => void assert.deepEqual([error.code, error.outcomeUnknown], ["lease_lost", true]),
      ),
};

for (const [name, pop] of Object.entries(pops)) {
  test(`${name} gives no job whose lease ran out on its way`, async (t) => {
    // On a slow machine the client may give up on its way, and be answered on another in time. Such a round shows nothing.
    for (let late = false; !late;) {
      const way = await slowWay(t);
      const rival = await open(t);
      const slow = await open(t, { addr: way.addr, namespace: rival.namespace, oneConnection: true });
      await jobs.push(rival, payload, { route: "r" });

      way.hold();
      let answered = false;
      const popping = pop(slow).finally(() => (answered = true));
      await eventually(() => answered || way.holds(String(payload)));
      const theirs = await jobs.pop(rival, { route: "r", leaseMs: 60_000 });
      late = !answered;
      way.release();

      const ours = await popping;
      if (late) assert.equal(ours, undefined, `job ${ours?.id} was handed out although another consumer holds job ${theirs.id}`);
    }
  });
}

test("a pop that is alone in a transaction needs a route, unless its namespace has one", async (t) => {
  const pop = async (client: Client) => (await jobs.push(client, 1), client.transact((tx) => jobs.popFrom(tx)));
  await assert.rejects(pop(await open(t)), /needs a route/);
  for (let i = 0; i < 4; i++) assert.ok(await pop(await open(t, { namespace: `{${randomUUID()}}` })));
});

test("a job whose lease ran out on its way loses no attempt", async (t) => {
  const [way, other] = [await slowWay(t), await open(t)];
  const slow = await open(t, { addr: way.addr, namespace: other.namespace, oneConnection: true });
  await jobs.push(other, payload, { route: "r", maxAttempts: 1 });
  way.hold();
  const popping = jobs.pop(slow, { route: "r", leaseMs: 1000, signal: AbortSignal.timeout(60_000) });
  let answered = false;
  void popping.catch(ignore).then(() => (answered = true));
  await eventually(async () => answered || (await jobs.describe(other)).dead === 1);
  way.release();
  assert.equal((await popping).attempt, 1);
});
