import { Bell, sleep } from "../async.js";
import { cut, spanOf } from "../driver/spans.js";
import { isTooNew } from "../driver/too-new.js";
import { codeOf, giveUp, KeelsonError, messageOf } from "../errors.js";
import { Code } from "../gen/api/errors_pb.js";
import { RENEW_EVERY_MS, type Config } from "./config.js";
import { Lease } from "./lease.js";

/** Whether no new lease will be given after this. */
function isFatal(reason: unknown): boolean {
  return (
    reason instanceof KeelsonError && [Code.INVALID, Code.TOO_LARGE, Code.DENIED].includes(reason.refusal.code) && !isTooNew(reason.refusal)
  );
}

/**
 * Keeps a lease on every partition that can have runs of the namespace, until `config.stopping` aborts, and resolves when all are
 * given up. It calls `fail` if the cluster will never accept this worker, which must lead to that.
 */
export async function servePartitions(config: Config, fail: (error: unknown) => void): Promise<void> {
  const { driver, stopping, logger } = config;
  const tasks = new Set<Promise<void>>();
  const spawn = (task: Promise<void>) => {
    const tracked = task.finally(() => tasks.delete(tracked));
    tasks.add(tracked);
  };

  /** Resolves to why the lease claims no more. */
  const holdLease = async (slot: number): Promise<unknown> => {
    const lease = await Lease.open(config, slot);
    spawn(lease.work());
    await new Bell().next(lease.claiming);
    return lease.claiming.reason;
  };

  /** Holds one lease after another. A partition keeps its first slot through all of its splits. */
  const serve = async (slot: number) => {
    while (!stopping.aborted) {
      const reason = await holdLease(slot).catch((error: unknown) => error);
      if (stopping.aborted || reason === "split" || reason === "empty") continue;
      const { life } = driver.connection;
      if (life.aborted || isFatal(reason)) return fail(life.aborted ? giveUp(life.reason, false) : reason);
      logger.warn(
        `keelson: the lease on partition ${driver.owner(slot).id} has ended, and its runs will be claimed anew: ${messageOf(reason)}`,
      );
      if (codeOf(reason) !== Code.LEASE_LOST) await sleep(RENEW_EVERY_MS, stopping);
    }
  };

  for (const served = new Set<number>(); !stopping.aborted; await driver.connection.layoutChanged.next(stopping)) {
    for (const { slot } of cut(driver, spanOf(driver.namespace))) {
      if (!served.has(slot)) spawn(serve(slot));
      served.add(slot);
    }
  }
  while (tasks.size > 0) await Promise.all(tasks);
}
