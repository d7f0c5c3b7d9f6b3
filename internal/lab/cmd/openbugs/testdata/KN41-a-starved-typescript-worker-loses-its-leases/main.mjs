// The worker runs for 2 ms at a time, and so at least twice in each lease.

import { fork } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, runWorker, workflow } from "keelson";

function compute() {
  for (const end = process.cpuUsage().user + 3000; process.cpuUsage().user < end; );
}

const quote = workflow("quote", (run) => run.call("price", compute));
const client = await connect();
if (process.send) await runWorker(client, [quote], { logger: { warn() {}, error() {} } });

const worker = fork(process.argv[1]);
const starve = () => process.env.CONTROL || worker.kill("SIGSTOP");
await quote.execute(client, "first");
starve();
const ids = Array.from({ length: 300 }, (_, i) => `r${i}`);
await Promise.all(ids.map((id) => quote.start(client, id)));
for (let round = 0; round < 25; round++) {
  starve();
  await sleep(1200);
  worker.kill("SIGCONT");
  await sleep(2);
}
starve();
const runs = await Promise.all(ids.map((id) => client.runs.describe(id)));
worker.kill("SIGKILL");
const [lost, ended] = [runs.filter((run) => run.lostLeases).length, runs.filter((run) => run.endedAt).length];
console.log(lost > 0 || ended === 0 ? `wrong ${lost} runs have lost a lease, and ${ended} have ended` : "fine");
await client.close();
