import { workflow, signal, update, Failure, PermanentError } from "keelson";
import { client, control, sleep, work, shift, dead, say, end } from "./lib.mjs";
const go = signal("go");
const f = workflow("f", async (run, who) => {
  if (who === "other") return "ok";
  if (who === "child") return await run.wait(go), "ok";
  const c = await run.startChild("c", f, "child", "child", { fairnessKey: "bob" });
  for (let i = 0; i < 10; i++) await run.select("s", { c }, { timeoutMs: 200 });
  await run.commit("go", (tx) => void go.send(tx, c.id, 1)); return run.waitForChild(c);
});
await client.limits.set({ workflow: "f", concurrency: 1 }); await client.limits.set({ workflow: "f", eachKey: true, concurrency: 1 }); work(f);
await f.start(client, "parent", "parent", { fairnessKey: "ann" }); await sleep(600);
if (!control) await f.start(client, "other", "other", { fairnessKey: "ann" });
const got = await end(f, "parent", 40000);
say(got === "ok", `parent, child and the next run with the parent's key are deadlocked after 40 s: ${got.slice(0, 7)}`);
