// app.mjs CLIENT HANDLES [codec]: the program connects with one copy of the SDK, and a shared package declares the handles with its own.
const [app, shared] = [await import(process.argv[2]), await import(process.argv[3])];
const flip = (data) => Buffer.from(data).map((byte) => byte ^ 7);
const client = await app.connect({ namespace: `n${process.pid}`, ...(process.argv[4] ? { codec: { encode: flip, decode: flip, digest: flip } } : {}) });
const [rates, stock, jobs] = [shared.keys("rates/"), shared.counters("stock/"), shared.queue("jobs")];
const tries = {
  key: async () => (await rates.put(client, "a", 1), rates.get(client, "a")),
  counter: async () => (await stock.add(client, "a", 1), stock.get(client, "a")),
  consume: async () => (await jobs.push(client, 1), new Promise((handled, failed) => jobs.consume(client, handled).catch(failed))),
};
for (const [name, attempt] of Object.entries(tries)) await attempt().catch((error) => console.log(`FAILED ${name}: ${error.name}: ${error.message}`));
console.log("ended");
process.exit(0);
