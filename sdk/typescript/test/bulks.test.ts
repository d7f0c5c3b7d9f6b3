import assert from "node:assert/strict";
import { test } from "node:test";
import { workflow } from "keelson";
import type { Driver } from "../src/driver/driver.js";
import { open } from "./fixture.js";

const driverOf = (client: object): Driver => (client as { driver: Driver }).driver;

test("a deletion keeps the filter that it was called with", async (t) => {
  const [client, booking] = [await open(t), workflow("booking")];
  for (let i = 0; i < 20; i++) {
    await booking.start(client, `b${i}`, undefined, { tags: { shipper: "globex" } });
    await client.runs.terminate(`b${i}`);
  }
  const [driver, filter] = [driverOf(client), { tags: { shipper: "acme" } }];
  const [ask, applyOne] = [driver.ask.bind(driver), t.mock.method(driver, "applyOne")];
  t.mock.method(driver, "ask", async (...args: Parameters<Driver["ask"]>) => {
    const reply = await ask(...args);
    // As if the first partition's order waited behind data.
    if (reply.kind.case === "listBulks" && args[0].slot && applyOne.mock.callCount() === 0) reply.kind.value.bulks = [];
    return reply;
  });
  const deleting = client.bulks.delete("d", filter);
  filter.tags.shipper = "globex";
  await deleting;
  const sent = applyOne.mock.calls.flatMap(({ arguments: [effect] }) => (effect.case === "bulk" ? effect.value.filter!.tags! : []));
  assert.deepEqual([...new Set(sent.map(({ value }) => value))], ["acme"]);
  await client.bulks.result("d");
  assert.equal(await client.runs.count(filter), 20);
});

test("an action that only a newer node knows is listed as unknown", async (t) => {
  const client = await open(t);
  await client.bulks.pause("p", { unfinished: true });
  const [driver, ask] = [driverOf(client), driverOf(client).ask.bind(driverOf(client))];
  t.mock.method(driver, "ask", async (...args: Parameters<Driver["ask"]>) => {
    const reply = await ask(...args);
    if (reply.kind.case === "listBulks" && !args[0].slot) Object.assign(reply.kind.value.bulks[0]!.bulk!, { action: 99 });
    return reply;
  });
  assert.equal((await client.bulks.describe("p")).action, "unknown");
});
