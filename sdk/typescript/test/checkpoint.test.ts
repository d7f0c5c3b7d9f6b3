import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { counters, workflow, type CallContext, type Tx } from "keelson";
import { eventually, serve, until } from "./fixture.js";

const pages = counters("pages/");
const count = (tx: Tx) => pages.add(tx, "{r}", 1);

test("a checkpoint ends with its call's signal, unless it has its own, and with its attempt", async (t) => {
  let context: CallContext | undefined;
  const scan = workflow("scan", (run) =>
    run.call(
      "scan",
      async (given) => {
        const { checkpoint, signal } = given;
        await checkpoint(count);
        context = given;
        await once(signal, "abort");
        await assert.rejects(checkpoint(count), { name: "AbortError", message: "the run was canceled" });
        return checkpoint(count, { signal: AbortSignal.timeout(180_000) });
      },
      { cancelable: true },
    ),
  );
  const client = await serve(t, [scan]);
  await scan.start(client, "r", undefined);
  await eventually(() => !!context);
  await client.runs.cancel("r");
  assert.equal(await scan.result(client, "r"), 2);
  await assert.rejects(context!.checkpoint(count), { code: "lease_lost" });
});

test("an option that is no boolean blocks the run", async (t) => {
  const scan = workflow("scan", (run) => run.call("scan", () => {}, { cancelable: "no" as never }));
  const client = await serve(t, [scan]);
  await scan.start(client, "r", undefined);
  assert.match((await until(client, "r", (run) => run.failure)).failure!.message, /must be true or false/);
});
