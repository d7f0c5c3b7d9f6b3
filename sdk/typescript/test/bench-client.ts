// Times puts, appends and jobs against the cluster at $KEELSON_ADDR. sdk/python/tests/bench.py is its twin.

import { randomBytes, randomUUID } from "node:crypto";
import { bytes, connect, keys, queue, streams } from "keelson";

const client = await connect({ namespace: randomUUID() });

async function measure(name: string, count: number, work: () => Promise<unknown>): Promise<void> {
  const [began, before] = [performance.now(), process.cpuUsage()];
  await work();
  const [rate, { user, system }] = [(count * 1000) / (performance.now() - began), process.cpuUsage(before)];
  console.log(`${name.padEnd(14)} ${rate.toFixed().padStart(7)}/s ${((user + system) / count).toFixed().padStart(6)} µs of CPU`);
}

async function bench(size: number, count: number, width: number): Promise<void> {
  const [values, records, jobs, value] = [keys("", bytes), streams("", bytes), queue("q", bytes), randomBytes(size)];
  const repeat = (write: (i: number) => Promise<unknown>) => () =>
    Promise.all(
      Array.from({ length: width }, async (_, first) => {
        for (let i = first; i < count; i += width) await write(i);
      }),
    );
  const writes = {
    put: (i: number) => values.put(client, `k${i}`, value),
    append: (i: number) => records.append(client, `s${i % 64}`, value),
    push: () => jobs.push(client, value),
  };
  for (const [name, write] of Object.entries(writes)) await measure(`${name} ${size}`, count, repeat(write));
  const stop = new AbortController();
  let handled = 0;
  const handle = () => ++handled === count && stop.abort();
  await measure(`consume ${size}`, count, () => jobs.consume(client, handle, { concurrency: width, signal: stop.signal }));
}

await bench(100, 20_000, 256);
await bench(100_000, 400, 16);
await client.close();
