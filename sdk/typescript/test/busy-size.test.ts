// An edit reads 0.9 MiB and writes 3.6 MiB, which is within the limit of a command, however busy its key is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { keys, text, workflow, type Tx } from "keelson";
import { eventually, serve } from "./fixture.js";

const documents = keys("{contract}/", text);
const page = "x".repeat(900 << 10);

async function edit(tx: Tx): Promise<void> {
  await documents.get(tx, "text");
  for (const key of ["text", "previous", "preview", "index"]) await documents.put(tx, key, page);
}

for (const kind of ["transaction", "step"]) {
  test(`a ${kind} that fits alone fits on a busy key too`, async (t) => {
    const editing = workflow("editing", (run) => run.commit("edit", edit));
    const client = await serve(t, [editing]);
    await documents.put(client, "text", page);
    const editor = async (name: string) => {
      for (let i = 0; i < 4; i++)
        await (kind === "step" ? editing.execute(client, `{contract}/${name}${i}`, undefined) : client.transact(edit));
    };
    await Promise.all(["a", "b", "c", "d"].map(editor));
  });
}

// The refusal counts only once the reads behind it are confirmed, and on a key that stays busy an attempt without a turn never gets that far.
for (const kind of ["transaction", "step"]) {
  test(`a ${kind} that is too large by itself fails on a busy key too`, { timeout: 60_000 }, async (t) => {
    const overdo = async (tx: Tx) => {
      await documents.get(tx, "text");
      await setTimeout(30); // It lays the pages out.
      for (let copy = 0; copy < 5; copy++) await documents.put(tx, `copy ${copy}`, page);
    };
    const editing = workflow("editing", (run) => run.commit("edit", overdo));
    const client = await serve(t, [editing]);
    let [swaps, enough] = [0, false];
    const swapping = Array.from({ length: 4 }, async () => {
      for (; !enough && !t.signal.aborted; swaps++)
        await client.transact(async (tx) => documents.put(tx, "text", `${Number((await documents.get(tx, "text")) ?? 0) + 1}`));
    });
    await eventually(() => swaps > 100);
    // Only a turn that follows a rival's, whose command is still on its way, brings a value without a version. So it takes several tries.
    for (let i = 0; i < 10; i++)
      await assert.rejects(
        kind === "step" ? editing.execute(client, `{contract}/${i}`, undefined) : client.transact(overdo),
        /the limit is/,
      );
    enough = true;
    await Promise.all(swapping);
  });
}
