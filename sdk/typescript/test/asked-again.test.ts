// What happens between two requests of one call must not change its answer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { queue, streams, text, workflow, type Client } from "keelson";
import { open } from "./fixture.js";

/** Lets something happen before the client's first query with a wait reaches the leader, as when that has to be sent again. */
function beforeFirstWait({ driver }: Client, happen: () => Promise<unknown>): void {
  const ask = driver.ask.bind(driver);
  driver.ask = async (query, ...rest) => {
    if (query.waitMs) {
      driver.ask = ask;
      await happen();
    }
    return ask(query, ...rest);
  };
}

test("popFrom does not say that a route is empty because its leases ran out on their way", async (t) => {
  const [client, jobs] = [await open(t), queue<number>("jobs")];
  for (let i = 0; i < 30; i++) await jobs.push(client, i, { route: "r", maxAttempts: 1 });
  const pop = client.driver.pop.bind(client.driver);
  client.driver.pop = async (...request) => {
    const popped = await pop(...request);
    while ((await jobs.describe(client)).leased > 0) await setTimeout(10);
    return popped;
  };
  await assert.rejects(jobs.popFrom(client, { route: "r", leaseMs: 1 }), { code: "lease_lost", outcomeUnknown: true });
});

test("a result without a uid keeps to the run that was there when it began", async (t) => {
  const [client, report] = [await open(t), workflow<number, number>("report")];
  await report.start(client, "r", 1);
  beforeFirstWait(client, async () => {
    await client.runs.terminate("r", { reason: "Monday" });
    await report.start(client, "r", 2, { ifEnded: "replace" });
    await client.runs.terminate("r", { reason: "Tuesday" });
  });
  await assert.rejects(report.result(client, "r"), /Monday/);
});

test("a result that is asked for before any run has the id is that of the first", async (t) => {
  const [client, report] = [await open(t), workflow<number, number>("report")];
  beforeFirstWait(client, async () => {
    for (const reason of ["Monday", "Tuesday"]) {
      await report.start(client, "r", 1, { ifEnded: "replace" });
      await client.runs.terminate("r", { reason });
    }
  });
  await assert.rejects(report.result(client, "r"), /Monday/);
});

const events = streams("events/", text);

for (const [name, options] of Object.entries({ "a time": { since: new Date(1) }, "an epoch": { epoch: 0 } })) {
  test(`a follower from ${name} is told if retention overtakes it before its first record`, async (t) => {
    const client = await open(t);
    await events.retain(client, "s", { maxBytes: 50 });
    beforeFirstWait(client, async () => {
      for (let i = 0; i < 10; i++) await events.append(client, "s", "a record of some length");
    });
    await assert.rejects(events.follow(client, "s", options).next(), { code: "truncated" });
  });
}

test("a follower from a time to come passes over earlier records", async (t) => {
  const [client, stop] = [await open(t), new AbortController()];
  beforeFirstWait(client, async () => {
    await events.append(client, "s", "early");
    beforeFirstWait(client, async () => stop.abort(new Error("it has asked for more")));
  });
  const following = events.follow(client, "s", { since: new Date(Date.now() + 3_600_000), signal: stop.signal });
  const first = await following.next().catch(() => undefined);
  assert.deepEqual([first?.value, stop.signal.aborted], [undefined, true]);
});

// A record that was appended while clocks disagreed shows too early a time, and its partition allows for that.
for (const how of ["read", "follow"] as const) {
  test(`a ${how} from a time keeps records that only seem older`, async (t) => {
    const client = await open(t);
    const ask = client.driver.ask.bind(client.driver);
    client.driver.ask = async (...request) => {
      const reply = await ask(...request);
      if (reply.kind.case === "read") for (const record of reply.kind.value.records) if (record.offset === 0n) record.timeMs = 1n;
      return reply;
    };
    const append = () => events.appendAll(client, "s", ["first", "second"]);
    if (how === "read") await append();
    else beforeFirstWait(client, append);
    const { value } = await events[how](client, "s", { since: new Date(2) }).next();
    assert.equal(value?.value, "first");
  });
}

test("a follower from a time to come goes on past records that retention takes before then", async (t) => {
  const [client, stop] = [await open(t), new AbortController()];
  await events.retain(client, "s", { maxBytes: 50 });
  beforeFirstWait(client, async () => {
    for (let i = 0; i < 10; i++) await events.append(client, "s", "a record of some length");
    beforeFirstWait(client, async () => stop.abort(new Error("it has asked for more")));
  });
  const following = events.follow(client, "s", { since: new Date(Date.now() + 3_600_000), signal: stop.signal });
  const first = await following.next().catch(() => undefined);
  assert.deepEqual([first?.value, stop.signal.aborted], [undefined, true]);
});
