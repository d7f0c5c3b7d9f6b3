// Which popped jobs a branch has after a parallel step.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Driver } from "../src/driver/driver.js";
import { PoppedJobs } from "../src/engine/jobs.js";
import { StepKind } from "../src/gen/api/runs_pb.js";
import { EventSchema } from "../src/gen/api/workers_pb.js";
import { create } from "../src/protobuf.js";

/** Notes steps such as "pop:a call ack:a". */
function play(jobs: PoppedJobs, steps: string): PoppedJobs {
  for (const step of steps.split(" ").filter(Boolean)) {
    const [kind, name] = step.split(":");
    jobs.note(create(EventSchema, kind === "call" ? { kind: StepKind.CALL } : { effects: [{ kind, name, jobs: [{ lease: name }] }] }));
  }
  return jobs;
}

const cases: [before: string, parallels: string, extended: string, checked: boolean][] = [
  ["pop:own", "|pop:a", "a own", true],
  ["pop:own", "ack:own pop:a", "a own", false],
  ["pop:own", "put pop:a", "a own", false],
  ["pop:own", "pop:a; pop:b", "b a own", true],
  ["", "pop:a|pop:b; call; pop:c", "c", true],
  ["", "pop:a; pop:b call ack:b", "", false],
  ["", "pop:a call|pop:b", "a b", true],
  ["", "pop:a call; pop:b call", "b", true],
];

for (const [before, parallels, extended, checked] of cases) {
  test(`the jobs after "${before}" and the parallel steps "${parallels}"`, async () => {
    const [forker, leases] = [play(new PoppedJobs(), before), [] as string[]];
    for (const arms of parallels.split(";")) forker.join(arms.split("|").map((steps) => play(new PoppedJobs(forker), steps)));
    await forker.confirm({ applyOne: async ({ value }: { value: { lease: string } }) => leases.push(value.lease) } as unknown as Driver);
    assert.deepEqual([leases.join(" "), forker.areNeeded], [extended, checked]);
  });
}
