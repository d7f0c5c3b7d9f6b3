// The bound on a worker's visits to one busy key.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keys, workflow } from "keelson";
import { Windows } from "../src/engine/window.js";
import { serve, until } from "./fixture.js";

test("a window seats a crowd in order, and follows what its steps meet", () => {
  const windows = new Windows();
  const line = Array.from({ length: 12 }, () => windows.join("k", true));
  const granted = () => line.findIndex((seat) => !seat.granted);
  assert.equal(granted(), 4);
  line[0]!.leave(1);
  line[0]!.leave(1);
  assert.equal(granted(), 6);
  line[1]!.leave(-1);
  assert.equal(granted(), 6);
  line[2]!.leave(-1);
  assert.equal(granted(), 7);
  line[11]!.leave(0);
  for (const seat of line) seat.leave(0);
  assert.equal(granted(), 11);
});

test("more steps than there are seats get through a key whose version they need", async (t) => {
  const counts = keys<number>("counts/");
  const tally = workflow("tally", (run) =>
    run.commit("add", async (tx) => void (await counts.put(tx, "{busy}", ((await counts.lookup(tx, "{busy}"))?.value ?? 0) + 1))),
  );
  const client = await serve(t, [tally]);
  const ids = Array.from({ length: 30 }, (_, i) => `{home-${i}}`);
  await Promise.all(ids.map((id) => tally.start(client, id, undefined)));
  for (const id of ids) await until(client, id, (run) => run.endedAt);
  assert.equal(await counts.get(client, "{busy}"), ids.length);
});
