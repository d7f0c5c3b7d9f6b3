import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { workflow } from "keelson";
import type { Driver } from "../src/driver/driver.js";
import { ReplySchema } from "../src/gen/api/command_pb.js";
import { Code } from "../src/gen/api/errors_pb.js";
import { eventually, serve } from "./fixture.js";

test("a worker says that a full disk refuses its steps, and goes on once there is room", async (t) => {
  const why = "the disk of node 2 is nearly full";
  const warnings: string[] = [];
  let full = false;
  const booking = workflow("booking", (run) => run.call("fill", async () => (full = warnings.length === 0)));
  const client = await serve(t, [booking], { logger: { warn: (line) => warnings.push(line), error() {} } });
  const { connection } = (client as unknown as { driver: Driver }).driver;
  const attempt = connection.attempt.bind(connection);
  t.mock.method(connection, "attempt", async (...request: Parameters<typeof attempt>) => {
    const outcome = await attempt(...request);
    if (!full || typeof outcome === "string") return outcome;
    return { ...outcome, reply: create(ReplySchema, { error: { code: Code.OVERLOADED, diskFull: true, message: why } }) };
  });
  await booking.start(client, "b", undefined);
  await eventually(() => warnings.length > 0);
  full = false;
  assert.deepEqual(warnings, [`keelson: runs wait, since a nearly full disk refuses their steps: ${why}`]);
  await eventually(async () => !!(await client.runs.describe("b")).endedAt);
});
