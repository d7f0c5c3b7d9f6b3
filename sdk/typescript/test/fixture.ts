import { randomUUID } from "node:crypto";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { connect, runWorker, type Client, type ConnectOptions, type Implementation, type RunInfo, type WorkerOptions } from "keelson";

/** Connects to the cluster at $KEELSON_ADDR, in a namespace of the test's own. */
export async function open(t: TestContext, options: ConnectOptions = {}): Promise<Client> {
  const client = await connect({ namespace: randomUUID(), ...options });
  t.after(() => client.close());
  return client;
}

export async function serve(t: TestContext, workflows: Implementation<any, any>[], options?: WorkerOptions): Promise<Client> {
  const client = await open(t);
  void runWorker(client, workflows, { logger: { warn() {}, error() {} }, ...options });
  return client;
}

export async function eventually(happened: () => boolean | Promise<boolean>): Promise<void> {
  while (!(await happened())) await setTimeout(10);
}

export async function until(client: Client, id: string, happened: (run: RunInfo) => unknown): Promise<RunInfo> {
  let run!: RunInfo;
  await eventually(async () => !!happened((run = await client.runs.describe(id))));
  return run;
}
