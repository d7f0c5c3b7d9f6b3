// An edit reads 0.9 MiB and writes 3.6 MiB, which is within the limit of a command, however busy its key is.

import { test } from "node:test";
import { keys, text, workflow, type Tx } from "keelson";
import { serve } from "./fixture.js";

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
