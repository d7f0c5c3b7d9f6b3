// Which popped jobs a branch holds. internal/client/worker/joined_jobs_test.go has the same cases.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Driver } from "../src/driver/driver.js";
import { PoppedJobs } from "../src/engine/jobs.js";
import { refuse } from "../src/errors.js";
import { refused } from "../src/failure.js";
import { Code } from "../src/gen/api/errors_pb.js";
import { StepKind } from "../src/gen/api/runs_pb.js";
import { EventSchema } from "../src/gen/api/workers_pb.js";
import { create } from "../src/protobuf.js";

/** Refuses to extend the leases for which `why` has a reason. */
function driverThat(why: (lease: string) => string | false): Driver {
  const applyOne = async ({ value }: { value: { lease: string } }) => {
    const message = why(value.lease);
    if (message) throw refuse(Code.LEASE_LOST, message);
  };
  return { applyOne } as unknown as Driver;
}

const jobOf = (lease: string) => ({ id: lease.replace("~", ""), lease, fencingToken: BigInt(lease.length) });

/**
 * Notes steps such as "pop:a call ack:a". With "lapse:a", an extension finds that a lease has run out.
 * With "told:a", an ack of that job is refused. "pop:a+b" pops two jobs. "a~" is a later lease of the job a.
 */
async function play(popped: PoppedJobs, steps: string): Promise<{ popped: PoppedJobs; lostRace: boolean }> {
  for (const step of steps.split(" ").filter(Boolean)) {
    const [kind, name = ""] = step.split(":");
    if (kind === "call") popped.note(create(EventSchema, { kind: StepKind.CALL }));
    else if (kind === "told")
      popped.note(create(EventSchema, { failure: refused({ code: Code.LEASE_LOST, message: `the lease "${name}@r" is not live` }) }));
    else if (kind === "lapse")
      await popped.confirm(
        driverThat((lease) => lease === name && "it has run out"),
        0,
      );
    else if (kind !== "lose")
      popped.note(create(EventSchema, { effects: name.split("+").map((name) => ({ kind, name, jobs: [jobOf(name)] })) }));
  }
  return { popped, lostRace: steps.includes("lose") };
}

/** `ifRunOut` are the jobs that fail the next call if their leases have run out, and `ifAcked` those that do if somebody has acked them. */
const cases: [before: string, parallels: string, ifRunOut: string, ifAcked: string][] = [
  ["pop:a pop:b", "", "a b", "a b"],
  ["pop:a call pop:b", "", "a b", "b"],
  ["pop:a put", "", "a", ""],
  ["pop:a pop:b release:a add", "", "b", "b"],
  ["pop:a told:a", "", "", ""],
  ["pop:a told:a pop:b", "", "b", "b"],
  ["pop:a pop:b told:b pop:c", "", "a c", "a c"],
  ["pop:a+b pop:c told:b", "", "a c", "a c"],
  ["pop:a+b told:b pop:c", "", "c", "c"],
  ["pop:a+b", "told:b|; pop:c", "c", "c"],
  ["pop:own", "pop:a told:a|", "own", "own"],
  ["pop:own", "told:own|", "", ""],
  ["pop:own", "told:own lose|", "own", "own"],
  ["pop:own", "told:own pop:a lose|", "own", "own"],
  ["pop:own", "told:own pop:a|", "a", "a"],
  ["pop:a+b pop:a~", "", "b a~", "b a~"],
  ["pop:own", "pop:own~|", "own~", "own~"],
  ["pop:own", "pop:own~ lose|", "own", "own"],
  ["", "pop:a~|pop:a", "a~", "a~"],
  ["pop:own", "|pop:a", "own a", "own a"],
  ["pop:own", "ack:own pop:a", "a", "a"],
  ["pop:own", "call|pop:a", "own a", "a"],
  ["pop:own call", "pop:a", "own a", "a"],
  ["pop:own", "put pop:a", "own a", "a"],
  ["pop:own", "pop:a; pop:b", "own a b", "own a b"],
  ["pop:own", "lapse:own call|", "own", "own"],
  ["", "pop:a lapse:a call|", "a", "a"],
  ["", "pop:a|pop:b; call; pop:c", "a b c", "c"],
  ["", "pop:a; pop:b call ack:b", "a", ""],
  ["", "pop:a call|pop:b", "a b", "b"],
  ["", "pop:a call; pop:b call", "a b", ""],
  ["", "pop:a lose|pop:b", "b", "b"],
];

for (const [before, parallels, ifRunOut, ifAcked] of cases) {
  test(`the jobs after "${before}" and the parallel steps "${parallels}"`, async () => {
    const { popped } = await play(new PoppedJobs(), before);
    for (const arms of parallels.split(";"))
      popped.join(await Promise.all(arms.split("|").map((steps) => play(new PoppedJobs(popped), steps))));
    const failing = async (why: string) =>
      (
        await new PoppedJobs(popped).confirm(
          driverThat(() => why),
          0,
        )
      )
        .map(({ lease }) => lease)
        .join(" ");
    assert.deepEqual([await failing("it has run out"), await failing("it has ended")], [ifRunOut, ifAcked]);
  });
}
