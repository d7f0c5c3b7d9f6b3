import assert from "node:assert/strict";
import { test } from "node:test";
import { PermanentError, signal, workflow, type Failure, type Run } from "keelson";
import { serve, until } from "./fixture.js";

const withdrawn = signal<void>("withdrawn");
const offer = (carrier: string) => (run: Run) => {
  run.compensate((run) => run.call("refund", () => Promise.reject(new PermanentError("refused", { code: carrier }))));
  return run.sleep("offer", 3_600_000);
};
const offers = (run: Run) => run.race("offers", [offer("north"), offer("south")]);
const withdrawal = (run: Run) => run.wait(withdrawn);

const stories: Record<string, [code: (run: Run) => Promise<unknown>, cancel: boolean]> = {
  "a race within a loser": [(run) => run.race("outer", [offers, withdrawal]), false],
  "a canceled race": [(run) => run.race("outer", [offers, withdrawal]), true],
  "the second branch that fails": [(run) => run.parallel("outer", [withdrawal, offers]), true],
};
for (const [name, [code, cancel]] of Object.entries(stories)) {
  test(`a compensation's error is not dropped in ${name}`, async (t) => {
    const booking = workflow("booking", (run) => code(run));
    const client = await serve(t, [booking]);
    await booking.start(client, "r", undefined);
    await until(client, "r", ({ openSteps }) => openSteps.length === 3);
    await (cancel ? client.runs.cancel("r") : withdrawn.send(client, "r", undefined));
    await assert.rejects(booking.result(client, "r"), (failure: Failure) => failure.is("north") && failure.is("south"));
  });
}

test("no step of a finally block applies after a bug", { todo: "journal/bugs/TS8-finally-after-a-bug.md" }, async (t) => {
  const booking = workflow("booking", async (run, order: any) => {
    try {
      return order.qoute.price as number;
    } finally {
      await run.commit("let go", () => {});
    }
  });
  const client = await serve(t, [booking]);
  await booking.start(client, "r", {});
  assert.equal((await until(client, "r", ({ failure }) => failure)).steps, 0);
});
