// The workflow of main.go. With CONTROL the refund succeeds.
import * as k from "keelson";

const confirm = k.signal("confirm", k.text);
const booking = k.workflow("booking", { input: k.text, output: k.text }).implement(async (run) => {
  const road = async (run) => {
    run.compensate(async (run) => {
      await run.sleep("refund", 5000);
      if (!process.env.CONTROL) throw new k.ApplicationError("the refund has failed");
    });
    await run.sleep("road", 3600000);
  };
  const byLand = (run) => run.race("land", [road, (run) => run.sleep("rail", 100)]);
  await run.race("quotes", [(run) => run.sleep("sea", 3000), byLand]);
  await run.wait(confirm, { timeoutMs: 3600000 });
  return "booked";
});
await k.runWorker(await k.connect(), [booking]);
