// It is compiled against the packed SDK, in an empty project. Each line that expects an error must have one.

import { connect, counters, keys, queue, signal, text, workflow, type Codec, type Pending } from "keelson";

const counts = counters("counts/");
const names = keys("names/", text);
// @ts-expect-error Strings need a codec, since other programs write them without the quotes of JSON.
void keys<string>("names/");
// @ts-expect-error So does the result of a workflow whose code may be in Go.
void workflow<number, string>("report");
void workflow<number, { title: string }>("report");
const approved = signal<{ by: string }>("approved");

const dates: Codec<Date> = { encode: (date) => text.encode(date.toISOString()), decode: (data) => new Date(text.decode(data)) };

interface Tree {
  label?: "leaf" | null;
  children: Tree[];
}

const countdown = workflow("countdown", async (run, n: number) => {
  const sum: number = await run.commit("add", (tx) => counts.add(tx, "a", n));
  const [word, flag] = await run.parallel("both", [(arm) => arm.call("word", () => "a"), async () => true]);
  const answer = await run.wait(approved, { timeoutMs: 1 });
  // @ts-expect-error The wait may have timed out.
  void answer.by;
  const { at, list } = await run.call("date", () => ({ at: new Date(), list: [{ at: new Date(), n }] }));
  void [at satisfies string, list satisfies { at: string; n: number }[]];
  const [first] = await run.commit("read", (tx) => Promise.all([counts.get(tx, "a")]));
  void (first satisfies number | null);
  // @ts-expect-error In an array, undefined comes back as null.
  void (first !== undefined && first + 1);
  void ((await run.call("tree", (): Tree => ({ children: [] }))) satisfies Tree);
  void ((await run.call("coded", () => new Date(), { codec: dates })) satisfies Date);
  // @ts-expect-error The next input must be a number.
  void run.continueAsNew("1");
  if (n > 0) return run.continueAsNew(n - 1);
  return { sum, word: word.toUpperCase(), flag: flag satisfies boolean, by: answer?.by ?? "nobody" };
});

export async function use(): Promise<string> {
  await using client = await connect();
  // @ts-expect-error It would come back as a string.
  await keys<{ at: Date }>("times/").put(client, "a", { at: new Date() });
  const version: number = await names.put(client, "a", "Ada");
  await client.transact(async (tx) => (await counts.add(tx, "a", version)) satisfies Pending<number>);
  // @ts-expect-error The key holds text.
  await names.put(client, "a", 1);
  // @ts-expect-error The input is a number.
  await countdown.start(client, "r", "3");
  // @ts-expect-error An outbox cannot be read.
  await client.transact((tx) => counts.get(tx.outbox, "a"));
  for await (const change of await names.watch(client)) if (!change.deleted) return change.value;
  return (await queue("q", text).pop(client)).payload + (await countdown.execute(client, "r", 3)).word;
}
