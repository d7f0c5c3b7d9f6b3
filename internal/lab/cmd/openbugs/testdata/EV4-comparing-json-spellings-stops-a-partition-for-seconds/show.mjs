import { workflow, signal, queue, keys, counters, update, PermanentError } from "keelson";
import { client, control, sleep, work, shift, dead, say, end } from "./lib.mjs";
import { streams } from "keelson";
// A bystander puts a key again and again, and a worker has ten long calls under way. The control compares no spellings.
const samples = [...Array(30000)].map((_, i) => 1 + i % 9), pulse = keys("pulse/"), report = workflow("report", () => {});
let calls = 0, longest = 0;
const slow = workflow("slow", (run) => run.call("charge", () => (calls++, sleep(60000))));
work(slow);
for (let i = 0; i < 10; i++) await slow.start(client, "slow" + i, {});
await report.start(client, "today", samples);
await sleep(2000);
void (async () => { for (;;) { const t = Date.now(); await pulse.put(client, "x", t); longest = Math.max(longest, Date.now() - t); await sleep(20); } })();
const stallOf = async (act) => { const done = act(); await sleep(0); longest = 0; await done; await sleep(3000); return longest; };
const append = await stallOf(() => streams("samples/").appendAll(client, "x", Array(64).fill(samples), control ? {} : { idempotencyKey: "batch-1" }));
const starts = await stallOf(() => Promise.all([...Array(500)].map((_, i) => report.start(client, "today", [i], control ? { ifRunning: "fail" } : {}).catch(() => {}))));
say(starts < 2000 && calls == 10, `a bystander's put took ${starts} ms beside 500 tiny starts that were refused, and ${append} ms beside one keyed append; 10 calls were begun ${calls} times`);
