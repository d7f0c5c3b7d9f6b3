import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { queue } from "keelson";
import type { Driver } from "../src/driver/driver.js";
import { refuse } from "../src/errors.js";
import { Code } from "../src/gen/api/errors_pb.js";
import { open } from "./fixture.js";

const chores = queue<number>("chores");

test("an unseen job gets its attempt back after an outage", async (t) => {
  const client = await open(t);
  const { driver } = client as unknown as { driver: Driver };
  await chores.push(client, 1);
  const job = await chores.pop(client, { leaseMs: 3_600_000 });
  const [applyOne, later] = [driver.applyOne.bind(driver), setTimeout];
  const sending = t.mock.method(driver, "applyOne", (...request: Parameters<typeof applyOne>) =>
    sleep(250).then(() => applyOne(...request)),
  );
  const hastened = t.mock.method(globalThis, "setTimeout", (code: () => void, ms: number) => later(code, ms / 25));
  void driver.giveBack([job]);
  hastened.mock.restore();
  await sending.mock.calls[0]!.result;
  assert.equal((await chores.pop(client)).attempt, 1);
});

test("a consumer rides out an outage that outlasts the extension of a job on its way", async (t) => {
  const client = await open(t);
  const { driver } = client as unknown as { driver: Driver };
  await chores.push(client, 1);
  const pop = driver.pop.bind(driver);
  t.mock.method(driver, "pop", async (...request: Parameters<typeof pop>) => ({ ...(await pop(...request)), repeated: true }));
  t.mock.method(driver, "applyOne", () => Promise.reject(refuse(Code.TOO_OLD, "the retry window is over")), { times: 1 });
  assert.equal(await new Promise((resolve, reject) => chores.consume(client, (job) => resolve(job.attempt)).catch(reject)), 1);
});
