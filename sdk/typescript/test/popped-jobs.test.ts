// A step's pop is replayed as it was recorded, so its lease may be over by the time of the next call.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { counters, keys, queue, runWorker, signal, workflow, type Client, type Failure, type Job, type Run, type Tx } from "keelson";
import type { Driver } from "../src/driver/driver.js";
import { refuse } from "../src/errors.js";
import { Code } from "../src/gen/api/errors_pb.js";
import { open, until } from "./fixture.js";

const parcels = queue<number>("parcels");
const setOff = signal<number>("set off");

type Part = (run: Run, job: Job<Uint8Array>, client: Client) => Promise<unknown>;
const nothing: Part = async () => {};
const deliver: Part = (run) => run.call("deliver", () => "delivered").catch((failure: Failure) => failure.code);

/** Gives what `after` does, which follows a wait. With the shortest lease, another consumer pops the job during that wait. */
async function play(t: TestContext, leaseMs: number, before: Part, after: Part): Promise<unknown> {
  const client = await open(t);
  const courier = workflow("courier", async (run) => {
    const job = (await run.commit("take", (tx) => parcels.popFrom(tx, { route: "depot", leaseMs })))!;
    await before(run, job, client);
    await run.wait(setOff);
    return String(await after(run, job, client));
  });
  void runWorker(client, [courier]);
  await parcels.push(client, 7, { route: "depot" });
  await courier.start(client, "run", undefined);
  await until(client, "run", (run) => run.status === "waiting");
  if (leaseMs === 1) await parcels.pop(client);
  await setOff.send(client, "run", 1);
  return courier.result(client, "run");
}

test("no call begins for a popped job that another consumer has, and the run can report that", async (t) => {
  const after: Part = async (run, ...rest) => [await deliver(run, ...rest), await run.call("report", () => "reported")];
  assert.equal(await play(t, 1, nothing, after), "lease_lost,reported");
});

test("a call begins after a step has found the lease lost", async (t) => {
  const after: Part = (run, job, client) =>
    run.commit("check", (tx) => parcels.extend(tx, job, 1000)).catch(() => deliver(run, job, client));
  assert.equal(await play(t, 1, nothing, after), "delivered");
});

const acks: Record<string, Part> = {
  "a step": (run, job) => run.commit("ack", (tx) => parcels.ack(tx, job)),
  "a call": (run, job, client) => run.call("ack", () => parcels.ack(client, job)),
  "an attempt that then failed": (run, job, client) =>
    run.call("ack", () => parcels.ack(client, job).then(() => Promise.reject(new Error("the rest has failed")), String)),
};
for (const [name, ack] of Object.entries(acks)) {
  test(`a call begins after ${name} has acked the job`, async (t) => assert.equal(await play(t, 3_600_000, ack, deliver), "delivered"));
}

/** Gives what `first` does in one branch, and what a later call does in another. */
function beside(first: Part): Part {
  const second: Part = (run, ...rest) => run.sleep("nap", 300).then(() => deliver(run, ...rest));
  return (run, ...rest) => run.parallel("both", [(run) => first(run, ...rest), (run) => second(run, ...rest)]);
}

test("a branch may ack a popped job before its sibling's call", async (t) => {
  assert.equal(await play(t, 3_600_000, nothing, beside(acks["a step"]!)), ",delivered");
});

test("no branch begins a call for a job that was lost before the parallel step", async (t) => {
  assert.equal(await play(t, 1, nothing, beside(deliver)), "lease_lost,lease_lost");
});

test("a popped job's lease is kept during a call", async (t) => {
  const client = await open(t);
  const courier = workflow("courier", async (run) => {
    for (;;) {
      const job = await run.commit("take", (tx) => parcels.popFrom(tx, { route: "depot", leaseMs: 2000 }));
      if (job && (await run.call("deliver", () => sleep(2000, true)).catch(() => false)))
        return run.commit("ack", (tx) => parcels.ack(tx, job));
      await run.sleep("a slow machine has lost the lease before the call", 1000);
    }
  });
  void runWorker(client, [courier]);
  await parcels.push(client, 7, { route: "depot" });
  await courier.start(client, "run", undefined);
  await assert.doesNotReject(courier.result(client, "run"));
});

test("a pop in a transaction or a step gets past a backlog under a new limit", async (t) => {
  const client = await open(t);
  const take = async (tx: Tx, name: string) => {
    await queue<number>(name).popFrom(tx, { route: "depot" });
    await keys<number>("").put(tx, "depot", 1);
  };
  const taker = workflow("taker", (run, name: string) => run.commit("take", (tx) => take(tx, name)));
  void runWorker(client, [taker]);
  for (const [i, id] of ["", "{depot}run", "elsewhere"].entries()) {
    const jobs = queue<number>(`jobs${i}`);
    const hundred = <T>(each: () => Promise<T>) => Promise.all(Array.from({ length: 100 }, each));
    await hundred(() => client.transact(async (tx) => void (await hundred(() => jobs.push(tx, 1, { route: "depot" })))));
    await client.limits.set({ queue: jobs.name, concurrency: 5000 });
    if (id) await taker.start(client, id, `jobs${i}`);
    await (id ? taker.result(client, id) : client.transact((tx) => take(tx, `jobs${i}`)));
    assert.equal(await keys<number>("").get(client, "depot"), 1);
    await keys<number>("").delete(client, "depot");
  }
});

test("no call begins for a job whose lease ran out between the attempts of a branch's call", async (t) => {
  let attempts = 0;
  const after: Part = async (run, job, client) => {
    const quote = async () => {
      if (attempts++ > 0) return;
      // The worker has extended the lease by 30 s, which nothing can shorten.
      const { driver } = client as unknown as { driver: Driver };
      const applyOne = driver.applyOne.bind(driver);
      t.mock.method(driver, "applyOne", (...request: Parameters<typeof applyOne>) =>
        request[0].case === "extend" ? Promise.reject(refuse(Code.LEASE_LOST, "it has run out")) : applyOne(...request),
      );
      throw new Error("try again");
    };
    await run.parallel("ask", [(run) => run.call("quote", quote, { firstDelayMs: 600 })]);
    return deliver(run, job, client);
  };
  assert.equal(await play(t, 3_600_000, nothing, after), "lease_lost");
});

test("a refusal that says nothing of the lease lets no call begin for a lost job", async (t) => {
  const before: Part = (run) => assert.rejects(run.commit("count", (tx) => counters("").add(tx, "depot", 2, { max: 1 })));
  assert.equal(await play(t, 1, before, deliver), "lease_lost");
});

test("a call begins after a branch has acked the job", async (t) => {
  const after: Part = (run, ...rest) => beside(acks["a step"]!)(run, ...rest).then(() => deliver(run, ...rest));
  assert.equal(await play(t, 3_600_000, nothing, after), "delivered");
});

for (const [whose, want] of Object.entries({ "a branch": "lease_lost", "a race's loser": "delivered" })) {
  test(`a call ends as ${want} after ${whose} has popped a job and lost it`, async (t) => {
    const client = await open(t);
    const take = (run: Run) => run.commit("take", (tx) => parcels.popFrom(tx, { route: "depot", leaseMs: 1 }));
    const courier = workflow("courier", async (run) => {
      const wait = (run: Run) => run.wait(setOff);
      if (whose === "a branch") await run.parallel("both", [take, wait]);
      else await run.race("both", [(run) => take(run).then(() => run.sleep("nap", 3_600_000)), wait]);
      return deliver(run, undefined!, client);
    });
    void runWorker(client, [courier]);
    await parcels.push(client, 7, { route: "depot" });
    await courier.start(client, "run", undefined);
    await until(client, "run", (run) => run.status === "waiting" && run.steps > 0);
    await parcels.pop(client);
    await setOff.send(client, "run", 1);
    assert.equal(await courier.result(client, "run"), want);
  });
}

test("a call that a stop has kept from beginning is not made once its job is lost", async (t) => {
  const [client, stop] = [await open(t), new AbortController()];
  let job!: Job<Uint8Array>;
  const courier = workflow("courier", async (run) => {
    job = (await run.commit("take", (tx) => parcels.popFrom(tx, { route: "depot" })))!;
    return deliver(run, job, client);
  });
  const { driver } = client as unknown as { driver: Driver };
  const apply = driver.apply.bind(driver);
  t.mock.method(driver, "apply", (...request: Parameters<typeof apply>) => (request[0].step?.retry && stop.abort(), apply(...request)));
  await parcels.push(client, 7, { route: "depot" });
  await courier.start(client, "run", undefined);
  await runWorker(client, [courier], { signal: stop.signal });
  await parcels.release(client, job);
  void runWorker(client, [courier]);
  assert.equal(await courier.result(client, "run"), "lease_lost");
});
