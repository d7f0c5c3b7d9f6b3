import { Bell, leaseClock, sleep, within } from "../async.js";
import { crc32 } from "../driver/route.js";
import { cut, spanOf } from "../driver/spans.js";
import { isTooNew } from "../driver/too-new.js";
import { codeOf, giveUp, KeelsonError, messageOf } from "../errors.js";
import { Code } from "../gen/api/errors_pb.js";
import { sparingly } from "../logger.js";
import { RENEW_EVERY_MS, type Config } from "./config.js";
import { Lease, type Offer } from "./lease.js";

/** How many partitions a worker serves whether they need it or not. In a small cluster that is all. */
const FEW_PARTITIONS = 8;
/**
 * Takes its place for CROWD_MEMORY_MS after a partition with a crowd of workers has turned the worker away. It also does for the
 * worker's first second, since those who start together are not yet seen as a crowd.
 */
const LEAST_PARTITIONS = 2;
const CROWD_MEMORY_MS = 30_000;
const JOIN_EVERY_MS = 1000;
const FULL_DISK_WARNING_GAP_MS = 10_000;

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
 * Workers share out a large cluster without knowing of each other. Each visits one more partition every second, and calls a lease spare if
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
  /** Is set by a visit that was declined, after which one is left out. */
  let turnedAway = false;
  let modestUntilMs = leaseClock() + JOIN_EVERY_MS / 2;
  const few = () => (known.size > FEW_PARTITIONS && leaseClock() < modestUntilMs ? LEAST_PARTITIONS : FEW_PARTITIONS);
  const nextComing = () => (known.size <= FEW_PARTITIONS || served.size < LEAST_PARTITIONS ? "to stay" : "to visit");

  /** For a partition that it does not serve, it also goes by the first of the nodes, which led at first. */
  const isNear = (slot: number) => {
    const [{ id, nodes }, { zone, layout }] = [driver.owner(slot), driver.connection];
    return (
      driver.connection.isNear(id) || (!!zone && !served.has(slot) && layout.nodes.find((node) => node.id === nodes[0])?.zone === zone)
    );
  };

  /** Only near partitions make up for a near one. */
  const canSpare = (slot: number) => served.size > few() && (!isNear(slot) || [...served].filter(isNear).length > few());

  const offerToAll = () => {
    if (leaseClock() - offeredMs < JOIN_EVERY_MS / 2) return;
    offeredMs = leaseClock();
    for (const slot of known) join(slot, "to help");
  };

  /** Resolves to why the lease claims no more. */
  const holdLease = async (slot: number, coming: Offer["coming"]): Promise<unknown> => {
    const lease = await Lease.open(config, slot, { crew, coming, canSpare: () => canSpare(slot), onShortHanded: offerToAll });
    spawn(lease.work());
    await new Bell().next(lease.claiming);
    return lease.claiming.reason;
  };

  /** Holds one lease after another, until the partition has enough other workers. */
  const serve = async (slot: number, coming: Offer["coming"]) => {
    for (; !stopping.aborted; coming = "to stay") {
      const reason = await holdLease(slot, coming).catch((error: unknown) => {
        if (error === "spare" && coming === "to visit") [turnedAway, modestUntilMs] = [true, leaseClock() + CROWD_MEMORY_MS];
        return error;
      });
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

  const join = (slot: number, coming: Offer["coming"] = "to stay") => {
    if (!served.has(slot)) (served.add(slot), spawn(serve(slot, coming)));
  };

  const joinNext = () => {
    upcoming = upcoming.filter((slot) => !served.has(slot));
    if (upcoming.length === 0) upcoming = shuffled([...known].filter((slot) => !served.has(slot)));
    if (upcoming.length > 0) join(upcoming.pop()!, nextComing());
  };

  const warn = sparingly(logger, FULL_DISK_WARNING_GAP_MS);
  const tellOfFullDisk = (why: string) => warn(`runs wait, since a nearly full disk refuses their steps: ${why}`);
  driver.onFullDisk.add(tellOfFullDisk);

  for (let first = true; !stopping.aborted; first = false) {
    const fresh = cut(driver, spanOf(driver.namespace)).flatMap(({ slot }) => (known.has(slot) ? [] : [slot]));
    for (const slot of fresh) known.add(slot);
    // The partitions that splits have made are all joined, since the leases which they inherit claim nothing.
    if (!first) for (const slot of fresh) join(slot);
    if (served.size < few()) {
      const nearFirst = shuffled([...known].filter((slot) => !served.has(slot))).sort((a, b) => Number(isNear(b)) - Number(isNear(a)));
      for (const slot of nearFirst.slice(0, few() - served.size)) join(slot, nextComing());
    }
    if (!first && !turnedAway) joinNext();
    turnedAway = false;
    const { layoutChanged } = driver.connection;
    await (known.size > FEW_PARTITIONS
      ? within(JOIN_EVERY_MS, stopping, (limit) => layoutChanged.next(limit))
      : layoutChanged.next(stopping));
  }
  while (tasks.size > 0) await Promise.all(tasks);
  driver.onFullDisk.delete(tellOfFullDisk);
}

function shuffled<T>(items: T[]): T[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((a, b) => a.rank - b.rank)
    .map(({ item }) => item);
}
