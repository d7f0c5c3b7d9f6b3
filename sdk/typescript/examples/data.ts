// Keys, streams and queues, and a transaction over all three.

import { connect, counters, queue, streams } from "keelson";

const stock = counters("stock/");
const ledger = streams<{ sold: number }>("ledger/");
const sales = queue<{ item: string; count: number }>("sales");

const client = await connect();

// The braces give the key, the stream and the job one route, so that one transaction can have them all.
await stock.put(client, "{anvil}", 10);
const changes = await stock.watch(client, { signal: AbortSignal.timeout(60_000) });
await sales.push(client, { item: "{anvil}", count: 3 }, { route: "anvil" });

void sales.consume(client, (job) =>
  client.transact(async (tx) => {
    const { item, count } = job.payload;
    await stock.add(tx, item, -count, { min: 0 });
    await ledger.append(tx, item, { sold: count });
    await sales.ack(tx, job); // so the sale counts exactly once
  }),
);

for await (const change of changes) {
  console.log(change.key, change.deleted ? "is gone" : `is down to ${change.value}`);
  break;
}
for await (const { offset, value } of ledger.read(client, "{anvil}")) console.log(offset, value);
await client.close();
