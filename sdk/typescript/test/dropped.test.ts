import assert from "node:assert/strict";
import { test } from "node:test";
import { checked, keys, runWorker, text, workflow } from "keelson";
import { open, until } from "./fixture.js";

const older = checked((value) => ({ points: (value as { points: number }).points }));

test("a schema that strips a field does not erase it from a key", async (t) => {
  const [client, whole, accounts] = [await open(t), keys<object>("accounts/"), keys("accounts/", older)];
  const ifVersion = await whole.put(client, "a", { points: 1, frozen: true });
  const reward = (dropping?: string[]) =>
    client.transact(async (tx) => accounts.put(tx, "a", { points: (await accounts.get(tx, "a"))!.points + 1 }, { dropping }));
  await assert.rejects(reward(), /would erase its field "frozen"/);
  await assert.rejects(accounts.put(client, "a", { points: 2 }, { ifVersion }), /would erase its field "frozen"/);
  assert.deepEqual(await whole.get(client, "a"), { points: 1, frozen: true });
  await reward(["frozen"]);
  assert.deepEqual(await whole.get(client, "a"), { points: 2 });
});

test("a schema that strips a part of a continued run's input blocks the run", async (t) => {
  const [client, stop, logger] = [await open(t), new AbortController(), { warn() {}, error() {} }];
  const newer = workflow<{ points: number; frozen?: boolean }>("reward", async (run, { frozen }) => {
    if (frozen) throw new TypeError("a bug, which leads to the rollback");
    await run.continueAsNew({ points: 1, frozen: true });
  });
  const stopped = runWorker(client, [newer], { logger, signal: stop.signal });
  await newer.start(client, "r", { points: 0 });
  await until(client, "r", (run) => run.failure);
  stop.abort();
  await stopped;
  void runWorker(client, [workflow("reward", { input: older }).implement(async () => {})], { logger });
  const { failure } = await until(client, "r", (run) => run.endedAt ?? run.failure?.kind === "mismatch");
  assert.match(failure?.message ?? "", /would drop "frozen"/);
});

test("JSON may begin with a byte order mark, which hides no field", async (t) => {
  const [client, accounts] = [await open(t), keys("", older)];
  const ifVersion = await keys("", text).put(client, "a", '\ufeff{"points":1,"frozen":true}\r\n');
  assert.deepEqual(await accounts.get(client, "a"), { points: 1 });
  await assert.rejects(accounts.put(client, "a", { points: 2 }, { ifVersion }), /would erase its field "frozen"/);
});

test("a wildcard stands for a name with a dot too", async (t) => {
  const [client, whole] = [await open(t), keys<object>("teams/")];
  const teams = keys(
    "teams/",
    checked(() => ({ "ann@example.com": {} })),
  );
  const ifVersion = await whole.put(client, "a", { "ann@example.com": { pin: 1 } });
  await assert.rejects(teams.put(client, "a", { "ann@example.com": {} }, { ifVersion, dropping: ["pin"] }), /would erase/);
  await teams.put(client, "a", { "ann@example.com": {} }, { ifVersion, dropping: ["*.pin"] });
  assert.deepEqual(await whole.get(client, "a"), { "ann@example.com": {} });
});
