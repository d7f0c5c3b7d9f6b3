import assert from "node:assert/strict";
import { test } from "node:test";
import { LEASE_MS } from "../src/engine/config.js";
import type { Execution } from "../src/engine/execution.js";
import { Probation, Workload } from "../src/engine/probation.js";
import { ProbationTerms_Isolation, ProbationTermsSchema } from "../src/gen/api/workers_pb.js";
import { create } from "../src/protobuf.js";

for (const stalls of [false, true]) {
  test(`a suspect is ${stalls ? "not acquitted after a stall" : "acquitted if the event loop has kept turning"}`, async (t) => {
    let [nowMs, look] = [0, () => {}];
    t.mock.method(performance, "now", () => nowMs);
    t.mock.method(globalThis, "setInterval", (callback: () => void) => ((look = callback), { unref() {} }));
    const config = {
      workload: new Workload(),
      logger: { warn() {} },
      stopping: new AbortController().signal,
      driver: { applyOne: async () => ({}) },
    };
    const run = { lease: { config }, activation: {} } as unknown as Execution;
    const probation = new Probation(run, create(ProbationTermsSchema, { isolation: ProbationTerms_Isolation.ALONE }));
    await probation.begin();
    for (let turn = 0; turn < 20; turn++) {
      nowMs += stalls && turn === 5 ? LEASE_MS : LEASE_MS / 10;
      look();
    }
    assert.equal(probation.acquit(), !stalls);
  });
}
