import { workflow, signal, undelivered } from "keelson";
import { client, control, sleep, work, say, end } from "./lib.mjs";
const [pay, go] = [signal("pay"), signal("go")];
const flow = workflow("k", async (run) => {
  await run.race("r", [async (run) => [await run.wait(pay), await run.wait(pay)], (run) => run.sleep("t", 800)]);
  await run.wait(go);
  return (await run.wait(pay, { timeoutMs: 1000 })) ? "paid" : "unpaid";
});
work(flow);
await flow.start(client, "k", null); await sleep(control ? 1500 : 300);
await pay.send(client, "k", 1, { key: "k" }); await sleep(1500);
await client.runs.terminate("k");
await client.runs.fork("k", "{k}2", 1);
const fresh = await pay.send(client, "{k}2", 1, { key: "k" });
await go.send(client, "{k}2");
const got = await end(flow, "{k}2");
const dead = []; for await (const j of undelivered.dead(client)) if (j.undelivered.signal === "pay") dead.push(j.undelivered.reason);
say(got === "paid", `the payment was listed as ${dead}; sent to the fork it was ${fresh ? "accepted" : "called a duplicate"}, and the fork ended ${got}`);
