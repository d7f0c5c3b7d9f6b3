import { connect, runWorker } from "keelson";
export const control = !!process.env.CONTROL;
export const client = await connect();
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
export const work = (...flows) => void runWorker(client, flows);
export const say = (ok, text) => (console.log(`${ok ? "fine" : "wrong"} ${text}`), process.exit());
export const end = (flow, id, ms = 6000) => flow.result(client, id, { signal: AbortSignal.timeout(ms) }).catch(async () => {
  const d = await client.runs.describe(id);
  return `${d.status}: ${d.failure?.message ?? JSON.stringify(d).slice(0, 900)}`;
});
