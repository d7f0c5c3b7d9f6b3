// A first workflow. Start `keelson dev`, then run it. Kill it during the sleep and run it again:
// the workflow goes on from there, and the visit is counted once.

import { connect, counters, runWorker, workflow } from "keelson";

const visits = counters("visits/");

const hello = workflow("hello", async (run, name: string) => {
  const visit = await run.commit("count", (tx) => visits.add(tx, name, 1));
  await run.sleep("think", 5000);
  return `Hello, ${name}! This is visit ${visit}.`;
});

const client = await connect();
void runWorker(client, [hello]);
console.log(await hello.execute(client, "hello-1", "world"));
await client.close();
