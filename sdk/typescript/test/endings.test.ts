import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { test } from "node:test";
import { bytes, checked, Failure, queue, streams, update, workflow, type Run } from "keelson";
import { newFailure } from "../src/failure.js";
import { Failure_Kind } from "../src/gen/api/runs_pb.js";
import { eventually, open, serve, until } from "./fixture.js";

const [jobs, events] = [queue<number>("jobs"), streams<number>("events/")];
const tooLarge = Buffer.from("9007199254740993");
const generator = async function* () {} as never;

const bugs: Record<string, (run: Run) => Promise<unknown>> = {
  "details that do not decode": async () => {
    const causes = [{ $typeName: "keelson.v1.Cause", code: "declined", details: tooLarge } as const];
    return new Failure({ ...newFailure(Failure_Kind.APPLICATION, "no"), causes }).details("declined");
  },
  "a popped job that does not decode": async (run) => jobs.decode((await run.commit("pop", (tx) => jobs.popFrom(tx, { route: "r" })))!),
  "a branch that is a generator": async (run) => void (await run.parallel("both", [generator])),
  "a compensation that is a generator": (run) => (run.compensate(generator), Promise.reject(new Error("declined"))),
};
for (const [name, code] of Object.entries(bugs)) {
  test(`a run is blocked by ${name}`, async (t) => {
    const order = workflow("order", (run) => code(run));
    const client = await serve(t, [order]);
    await queue("jobs", bytes).push(client, tooLarge, { route: "r" });
    await order.start(client, "r", undefined);
    assert.equal((await until(client, "r", (run) => run.failure ?? run.endedAt)).failure?.kind, "panic");
  });
}

test("what one handler enters into an AsyncLocalStorage is not seen by the next", async (t) => {
  const [client, tenant, seen] = [await open(t), new AsyncLocalStorage<string>(), [] as unknown[]];
  const handle = () => (seen.push(tenant.getStore()), tenant.enterWith("ann"));
  await Promise.all([jobs.push(client, 1), jobs.push(client, 2), events.appendAll(client, "a", [1, 2])]);
  void jobs.consume(client, handle, { concurrency: 1 });
  void events.consume(client, "g", handle, { streams: ["a"] });
  await eventually(() => seen.length >= 4);
  assert.deepEqual(seen.filter(Boolean), []);
});

test("an answer or a result that does not decode says that its request may have applied", async (t) => {
  const unfit = checked((): number => assert.fail("it is no number"));
  const account = workflow("account", async (run) => (await run.wait(update<void, object>("deposit"))).answer(run, {}));
  const client = await serve(t, [account]);
  await account.start(client, "r", undefined);
  await assert.rejects(update<void, number>("deposit", { output: unfit }).ask(client, "r", undefined), { outcomeUnknown: true });
  await assert.rejects(workflow<void, number>("account", { output: unfit }).result(client, "r"), { outcomeUnknown: true });
});
