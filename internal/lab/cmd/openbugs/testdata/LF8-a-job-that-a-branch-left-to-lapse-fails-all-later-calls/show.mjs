// Each branch handles one job. One that fails is left for its lease to run out. The run sleeps, and then mails a report.
// In the control no job fails.
import { connect, queue, runWorker, workflow, PermanentError } from "keelson";
const [client, letters, route] = [await connect(), queue("letters"), "post"];
async function handleOne(run, fails) {
  const job = await run.commit("pop", (tx) => letters.popFrom(tx, { route }));
  try {
    await run.call("send", () => {
      if (fails && !process.env.CONTROL) throw new PermanentError("not today");
    });
  } catch {
    return "left";
  }
  await run.commit("ack", (tx) => letters.ack(tx, job));
  return "sent";
}
const batch = workflow("batch", async (run) => {
  await run.parallel("letters", [(run) => handleOne(run, false), (run) => handleOne(run, true)]);
  await run.sleep("evening", 33_000);
  await run.call("report", () => {});
});
void runWorker(client, [batch]);
for (const n of [1, 2]) await letters.push(client, n, { route });
await batch.start(client, "b1", {});
console.log(await batch.result(client, "b1").then(() => "fine", (error) => `wrong ${error.message}`));
process.exit();
