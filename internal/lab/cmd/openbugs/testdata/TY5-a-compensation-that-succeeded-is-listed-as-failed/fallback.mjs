import { workflow, undelivered } from "keelson";
import { client, control, sleep, work, say, end } from "./lib.mjs";
let refunds = 0;
const flow = workflow("f", async (run) => {
  await run.call("charge", () => 1);
  run.compensate(async (run) => {
    try { await run.call("refund the card", () => { if (!control) throw new Error("the card is closed"); refunds++; }, { maxAttempts: 1 }); }
    catch { await run.call("refund by transfer", () => void refunds++); }
  });
  throw new Error("no truck");
});
work(flow);
await flow.start(client, "f", null);
const got = await end(flow, "f"); await sleep(500);
const dead = []; for await (const j of undelivered.dead(client)) if (j.undelivered.target === "f") dead.push(j.undelivered.reason);
say(!dead.length, `the compensation succeeded with ${refunds} refund (${got}), and is listed as [${dead}]`);
