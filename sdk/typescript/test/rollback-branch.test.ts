// Old and new workers run side by side. A new one begins a parallel step, an old one is stopped in the middle of a call in it,
// and a new one goes on. Version 1 renames the call, behind its version, as the guide says to.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { checked, runWorker, signal, workflow, type Run, type RunInfo } from "keelson";
import { eventually, open, until } from "./fixture.js";

const [accepted, delivered] = [signal("accepted"), signal("delivered")];

test("a call under way in a branch keeps its key when a newer worker began the parallel step", async (t) => {
  const client = await open(t);
  const charges = new Map<string, string>(); // by idempotency key
  const booking = (version: number) =>
    workflow(
      "booking",
      async (run) => {
        await run.parallel("legs", [
          async (run) => {
            await run.wait(accepted);
            const name = version >= 1 && run.versionAtLeast(1) ? "charge with tax" : "charge";
            await run.call(name, async ({ idempotencyKey, signal }) => {
              charges.set(idempotencyKey, `"${name}" by version ${version}`);
              if (version === 0) await once(signal, "abort"); // The bank has the money, and its answer is still on its way.
              signal.throwIfAborted();
            });
          },
        ]);
        await run.wait(delivered);
      },
      { version },
    );
  const serve = (version: number) => {
    const deploy = new AbortController();
    const serving = runWorker(client, [booking(version)], {
      logger: { warn() {}, error() {} },
      signal: deploy.signal,
      stopTimeoutMs: 1000,
    });
    return () => (deploy.abort(), serving);
  };
  const waitsFor = (name: string) => (run: RunInfo) => run.failure ?? (run.status === "waiting" && run.openSteps[0]?.signal === name);

  let stop = serve(1);
  await booking(1).start(client, "b", undefined);
  await until(client, "b", waitsFor("accepted"));
  await stop();

  stop = serve(0);
  await accepted.send(client, "b", undefined);
  await eventually(() => charges.size > 0);
  await stop();

  stop = serve(1);
  await until(client, "b", waitsFor("delivered"));
  await delivered.send(client, "b", undefined);
  const { status, failure } = await until(client, "b", (run) => run.failure ?? run.endedAt);
  await stop();
  assert.deepEqual({ keys: charges.size, status }, { keys: 1, status: "completed" }, `${[...charges.values()]}; ${failure?.message}`);
});

// Two nested parallel steps do not fit side by side. The one that had the room at first has begun a call, and comes second at the replay.
test("a nested parallel step that has begun a call is not refused", async (t) => {
  const client = await open(t);
  const wide = (run: Run, name: string, first: (run: Run) => Promise<unknown>) =>
    run.parallel(name, [...Array.from({ length: 128 }, () => async () => {}), first]);
  let charging = false;
  let charged: string | undefined;
  const shipping = (lost: boolean) =>
    workflow("shipping", async (run) => {
      const charge = (run: Run) =>
        run.call("charge", async ({ signal }) => {
          charging = true;
          if (lost) await once(signal, "abort");
          signal.throwIfAborted();
        });
      await run.parallel("both", [
        async (run) => {
          if (!lost) await setTimeout(200); // The other branch gets ahead, if it can.
          charged = await wide(run, "charges", charge).then(() => "once", String);
        },
        async (run) => void (lost || (await wide(run, "naps", (run) => run.sleep("nap", 3_600_000)))),
      ]);
    });
  const logger = { warn() {}, error() {} };

  const deploy = new AbortController();
  const serving = runWorker(client, [shipping(true)], { logger, signal: deploy.signal, stopTimeoutMs: 1000 });
  await shipping(true).start(client, "s", undefined);
  await eventually(() => charging);
  deploy.abort();
  await serving;
  void runWorker(client, [shipping(false)], { logger });
  await eventually(() => !!charged);
  assert.equal(charged, "once");
});

test("after a rollback, a signal that the newer worker cannot have seen is set aside", async (t) => {
  const client = await open(t);
  const offer = signal(
    "offer",
    checked((price) => (typeof price === "number" ? price : assert.fail("it is no price"))),
  );
  let posting = false;
  const load = (version: number) =>
    workflow(
      "load",
      (run) =>
        run.parallel("both", [
          async (run) => {
            await run.call("post", async ({ signal }) => {
              posting = true;
              if (version === 1) await once(signal, "abort");
              signal.throwIfAborted();
            });
            return run.wait(offer);
          },
        ]),
      { version },
    );
  const [logger, rollback] = [{ warn() {}, error() {} }, new AbortController()];
  const serving = runWorker(client, [load(1)], { logger, signal: rollback.signal, stopTimeoutMs: 1000 });
  await load(1).start(client, "l", undefined);
  await eventually(() => posting);
  rollback.abort();
  await serving;
  await signal<boolean>("offer").send(client, "l", true);
  await offer.send(client, "l", 7);
  void runWorker(client, [load(0)], { logger });
  assert.equal((await until(client, "l", (run) => run.failure ?? run.endedAt)).failure, undefined);
  assert.deepEqual(await load(0).result(client, "l"), [7]);
});

test("after a rollback, a signal for a wait that was open is set aside", async (t) => {
  const client = await open(t);
  const offer = signal(
    "offer",
    checked((price) => (typeof price === "number" ? price : assert.fail("it is no price"))),
  );
  let posting = false;
  const load = (version: number) =>
    workflow(
      "load",
      (run) =>
        run.parallel("both", [
          async (run) => {
            await run.call("post", async ({ signal }) => {
              posting = true;
              if (version === 1) await once(signal, "abort");
              signal.throwIfAborted();
            });
          },
          (run) => run.wait(offer),
        ]),
      { version },
    );
  const [logger, rollback] = [{ warn() {}, error() {} }, new AbortController()];
  const serving = runWorker(client, [load(1)], { logger, signal: rollback.signal, stopTimeoutMs: 1000 });
  await load(1).start(client, "l", undefined);
  await eventually(() => posting);
  await until(client, "l", (run) => run.openSteps.some((step) => step.signal === "offer"));
  rollback.abort();
  await serving;
  await signal<boolean>("offer").send(client, "l", true);
  await offer.send(client, "l", 7);
  void runWorker(client, [load(0)], { logger });
  assert.equal((await until(client, "l", (run) => run.failure ?? run.endedAt)).failure, undefined);
  assert.equal((await load(0).result(client, "l"))[1], 7);
});
