// A run whose error is over one of the limits for a failure must end, and one whose details have no JSON must be blocked, as in Go.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { ApplicationError, PermanentError, workflow, type Run } from "keelson";
import { serve, until } from "./fixture.js";

const rows = (bytes: number) => ({ rows: ["x".repeat(bytes)] });

const endings: Record<string, (run: Run) => Promise<unknown>> = {
  "has small details": () => Promise.reject(new ApplicationError("no", { code: "rejected", details: rows(1000) })),
  "has details of over 1 MiB": () => Promise.reject(new ApplicationError("no", { code: "rejected", details: rows(1 << 20) })),
  "has a code with a line break": () => Promise.reject(new ApplicationError("no", { code: "declined\n" })),
  "is joined by those of 70 compensations": async (run) => {
    for (let i = 0; i < 70; i++) {
      run.compensate((run) => run.call("undo", () => Promise.reject(new PermanentError("no", { code: `carrier_${i}_refused` }))));
    }
    throw new Error("no luck");
  },
};

describe("a run does not spin if its error", () => {
  for (const [name, ending] of Object.entries(endings)) {
    test(name, async (t) => {
      let replays = 0;
      const failing = workflow("failing", async (run) => void (replays++, await ending(run)));
      const client = await serve(t, [failing]);
      await failing.start(client, "run", undefined);
      const run = await until(client, "run", (run) => run.endedAt ?? replays > 100);
      assert.equal(run.status, "failed", `it has been replayed ${replays} times`);
    });
  }
});

for (const details of [{ shortBy: NaN }, { cause: new Error("no") }, new Map([[1, 2]])]) {
  test(`an error with details that JSON would lose blocks the run: ${Object.keys(details)}`, async (t) => {
    const decline = () => Promise.reject(new PermanentError("declined", { code: "declined", details }));
    const paying = workflow("paying", (run) => run.call("charge", decline, { maxAttempts: 1 }));
    const client = await serve(t, [paying]);
    await paying.start(client, "run", undefined);
    const run = await until(client, "run", (run) => run.failure ?? run.endedAt);
    assert.deepEqual([run.failure?.kind, run.endedAt], ["panic", undefined]);
  });
}
