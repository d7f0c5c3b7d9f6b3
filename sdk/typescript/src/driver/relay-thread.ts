// The thread that relay.ts starts. It is seldom needed, so it connects anew for each errand.

import { readFile } from "node:fs/promises";
import { workerData, type MessagePort } from "node:worker_threads";
import { ignore, within } from "../async.js";
import { LayoutSchema } from "../gen/api/cluster_pb.js";
import { CommandSchema, ResultSchema } from "../gen/api/command_pb.js";
import { fromBinary, toBinary } from "../protobuf.js";
import { Connection } from "./connection.js";
import { Driver } from "./driver.js";
import type { Errand, Report } from "./relay.js";

const port = workerData as MessagePort;
const report = (message: Report) => port.postMessage(message);

async function run({ addrs, token, caFile, namespace, layout, renewals }: Errand): Promise<void> {
  const reach = { addrs, credentials: { token, ca: caFile ? () => readFile(caFile) : undefined }, zone: "", oneConnection: true };
  const longestMs = renewals.reduce((most, { leaseMs }) => Math.max(most, leaseMs), 0);
  const beganMs = performance.now();
  const ours = fromBinary(LayoutSchema, layout);
  const connection = await within(longestMs, undefined, (limit) => Connection.open(reach, limit, ours)).catch(ignore);
  if (!connection) return renewals.forEach(({ id }) => report({ id }));
  const driver = new Driver(connection, namespace);
  const renew = async ({ id, command, leaseMs }: Errand["renewals"][number]) => {
    try {
      const leftMs = beganMs + leaseMs - performance.now();
      const { results } = await within(leftMs, undefined, (limit) => driver.apply(fromBinary(CommandSchema, command), limit));
      report({ id, result: new Uint8Array(toBinary(ResultSchema, results[0]!)) });
    } catch {
      report({ id });
    }
  };
  await Promise.all(renewals.map(renew));
  connection.close();
}

report({ id: 0 });
port.on("message", (errand: Errand) => void run(errand));
