import { Bell, leaseClock, sleep, within } from "../async.js";
import { crc32 } from "../driver/route.js";
import { cut, spanOf } from "../driver/spans.js";
import { isTooNew } from "../driver/too-new.js";
import { codeOf, giveUp, KeelsonError, messageOf } from "../errors.js";
import { Code } from "../gen/api/errors_pb.js";
import { RENEW_EVERY_MS, type Config } from "./config.js";
import { Lease } from "./lease.js";

/** How many partitions a worker serves whether they need it or not. In a small cluster that is all. */
const FEW_PARTITIONS = 8;
const JOIN_EVERY_MS = 1000;

/** Whether no new lease will be given after this. */
function isFatal(reason: unknown): boolean {
  return (
    reason instanceof KeelsonError && [Code.INVALID, Code.TOO_LARGE, Code.DENIED].includes(reason.refusal.code) && !isTooNew(reason.refusal)
  );
}

/**
 * Keeps leases on the partitions that can have runs of the namespace, until `config.stopping` aborts, and resolves when all are
 * given up. It calls `fail` if the cluster will never accept this worker, which must lead to that.
 *
 * Workers share out a large cluster without knowing of each other. Each joins one more partition every second, and calls a lease spare if
 * that brings little work. The partition then ends it if it has a full crew of newer ones. A worker that finds a partition short-handed
 * offers itself to all others at once.
 */
export async function servePartitions(config: Config, fail: (error: unknown) => void): Promise<void> {
  const { driver, stopping, logger } = config;
  const tasks = new Set<Promise<void>>();
  const spawn = (task: Promise<void>) => {
    const tracked = task.finally(() => tasks.delete(tracked));
    tasks.add(tracked);
  };

  // Partitions go by their first slots, which they keep through all of their splits.
  const known = new Set<number>();
  const served = new Set<number>();
  const crew = BigInt(crc32(JSON.stringify(config.sources.map(({ workflow, queue, version }) => [workflow, queue, version]).sort())));
  let upcoming: number[] = [];
  let offeredMs = -Infinity;

  /** For a partition that it does not serve, it also goes by the first of the nodes, which led at first. */
  const isNear = (slot: number) => {
    const [{ id, nodes }, { zone, layout }] = [driver.owner(slot), driver.connection];
    return (
      driver.connection.isNear(id) || (!!zone && !served.has(slot) && layout.nodes.find((node) => node.id === nodes[0])?.zone === zone)
    );
  };

  /** Only near partitions make up for a near one. */
  const canSpare = (slot: number) => served.size > FEW_PARTITIONS && (!isNear(slot) || [...served].filter(isNear).length > FEW_PARTITIONS);

  const offerToAll = () => {
    if (leaseClock() - offeredMs < JOIN_EVERY_MS / 2) return;
    offeredMs = leaseClock();
    for (const slot of known) join(slot, true);
  };

  /** Resolves to why the lease claims no more. */
  const holdLease = async (slot: number, spare: boolean): Promise<unknown> => {
    const lease = await Lease.open(config, slot, { crew, spare, canSpare: () => canSpare(slot), onShortHanded: offerToAll });
    spawn(lease.work());
    await new Bell().next(lease.claiming);
    return lease.claiming.reason;
  };

  /** Holds one lease after another, until the partition has enough other workers. */
  const serve = async (slot: number, spare: boolean) => {
    for (; !stopping.aborted; spare = false) {
      const reason = await holdLease(slot, spare).catch((error: unknown) => error);
      if (reason === "spare") return void served.delete(slot);
      if (stopping.aborted || reason === "split" || reason === "empty") continue;
      const { life } = driver.connection;
      if (life.aborted || isFatal(reason)) return fail(life.aborted ? giveUp(life.reason, false) : reason);
      logger.warn(
        `keelson: the lease on partition ${driver.owner(slot).id} has ended, and its runs will be claimed anew: ${messageOf(reason)}`,
      );
      if (codeOf(reason) !== Code.LEASE_LOST) await sleep(RENEW_EVERY_MS, stopping);
    }
  };

  const join = (slot: number, spare = false) => {
    if (!served.has(slot)) (served.add(slot), spawn(serve(slot, spare)));
  };

  const joinNext = () => {
    upcoming = upcoming.filter((slot) => !served.has(slot));
    if (upcoming.length === 0) upcoming = shuffled([...known].filter((slot) => !served.has(slot)));
    if (upcoming.length > 0) join(upcoming.pop()!);
  };

  for (let first = true; !stopping.aborted; first = false) {
    const fresh = cut(driver, spanOf(driver.namespace)).flatMap(({ slot }) => (known.has(slot) ? [] : [slot]));
    for (const slot of fresh) known.add(slot);
    // The partitions that splits have made are all joined, since the leases which they inherit claim nothing.
    const chosen = shuffled(fresh).sort((a, b) => Number(isNear(b)) - Number(isNear(a)));
    for (const slot of first ? chosen.slice(0, FEW_PARTITIONS) : chosen) join(slot);
    joinNext();
    const { layoutChanged } = driver.connection;
    await (known.size > FEW_PARTITIONS
      ? within(JOIN_EVERY_MS, stopping, (limit) => layoutChanged.next(limit))
      : layoutChanged.next(stopping));
  }
  while (tasks.size > 0) await Promise.all(tasks);
}

function shuffled<T>(items: T[]): T[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((a, b) => a.rank - b.rank)
    .map(({ item }) => item);
}
