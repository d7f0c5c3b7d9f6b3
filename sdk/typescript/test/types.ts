// It is compiled against the packed SDK, in an empty project. Each line that expects an error must have one.

import { keys, queue, signal, text, timedOut, workflow, type Client, type Pending } from "keelson";

const counts = keys<number>("counts/");
const names = keys("names/", text);
const approved = signal<{ by: string }>("approved");

const countdown = workflow("countdown", async (run, n: number) => {
  const sum: number = await run.commit("add", (tx) => counts.add(tx, "a", n));
  const [word, flag] = await run.parallel("both", [(arm) => arm.call("word", () => "a"), async () => true]);
  const answer = await run.wait(approved, { timeoutMs: 1 });
  // @ts-expect-error The wait may have timed out.
  void answer.by;
  // @ts-expect-error The next input must be a number.
  void run.continueAsNew("1");
  if (n > 0) return run.continueAsNew(n - 1);
  return { sum, word: word.toUpperCase(), flag: flag satisfies boolean, by: answer === timedOut ? "nobody" : answer.by };
});

export async function use(client: Client): Promise<string> {
  const version: number = await names.put(client, "a", "Ada");
  await client.transact(async (tx) => (await counts.add(tx, "a", version)) satisfies Pending<number>);
  // @ts-expect-error The key holds text.
  await names.put(client, "a", 1);
  // @ts-expect-error The input is a number.
  await countdown.start(client, "r", "3");
  // @ts-expect-error An outbox cannot be read.
  await client.transact((tx) => counts.get(tx.outbox, "a"));
  for await (const change of await names.watch(client)) if (!change.deleted) return change.value;
  return (await queue<string>("q").pop(client)).payload + (await countdown.execute(client, "r", 3)).word;
}
