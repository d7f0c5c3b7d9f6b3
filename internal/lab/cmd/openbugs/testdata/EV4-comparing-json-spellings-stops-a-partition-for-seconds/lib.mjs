import { connect, runWorker, undelivered } from "keelson";
export const control = !!process.env.CONTROL;
export const client = await connect();
export const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
export const work = (...flows) => void runWorker(client, flows);
export const say = (ok, text) => (console.log(`${ok ? "fine" : "wrong"} ${text}`), process.exit());
export const end = (flow, id, ms = 6000) => flow.result(client, id, { signal: AbortSignal.timeout(ms) }).catch(async () => {
  const d = await client.runs.describe(id);
  return `${d.status}: ${d.failure?.message ?? JSON.stringify(d).slice(0, 900)}`;
});
// Runs a worker, and gives a function that stops it in an orderly way.
export const shift = async (...flows) => { const own = await connect(); runWorker(own, flows).catch(() => {}); return () => own.close(); };
export const dead = async (id) => { const d = []; for await (const j of undelivered.dead(client)) if (j.undelivered.target === id) d.push(j.undelivered.reason); return d; };
