// Finding a node to talk to.

import { Bell, childOf, within } from "../async.js";
import { messageOf } from "../errors.js";
import { Duty, type Layout, type Node } from "../gen/api/cluster_pb.js";
import { SLOTS } from "./limits.js";
import { BadToken, Link, type Credentials } from "./link.js";

/** How long a node that does not answer delays the try of the next. */
const DIAL_STAGGER_MS = 200;
/** That is counted in ticks, since a dial takes a few turns of the event loop, and more dials would only make slow turns slower. */
const DIAL_STAGGER_TICKS = 5;
/** A node that is sent a token refuses in these words too. */
const ANOTHER_CLUSTER = "belongs to another cluster";
const STRANGER_WARNING_GAP_MS = 60_000;

/** Gives a function for the errors of each round of dialing that finds no node. The client goes on trying, since its own cluster may come back. */
export function warnOfStrangers(): (errors: unknown[]) => void {
  let quietUntilMs = 0;
  return (errors) => {
    const stranger = errors.map(messageOf).find((message) => message.includes(ANOTHER_CLUSTER));
    if (!stranger || performance.now() < quietUntilMs) return;
    quietUntilMs = performance.now() + STRANGER_WARNING_GAP_MS;
    console.warn(
      `keelson: another cluster answers in place of this client's. If yours has been restored, restart this program: ${stranger}`,
    );
  };
}

/**
 * Tries each address once, and does not wait for a slow one to fail before it tries the next. It gives the first link, or else
 * the errors. It takes the word of most nodes that the token is bad: fewer might have wrong clocks, and think it expired.
 */
export async function race(addrs: string[], credentials: Credentials, ours: Layout | undefined, signal: AbortSignal) {
  const [racing, settled, errors] = [childOf(signal), new Bell(), [] as unknown[]];
  const open = async (addr: string) => {
    const link = await Link.open(addr, credentials, racing.signal, ours?.clusterId);
    const problem = objection(link.greeting.layout, ours);
    if (problem || racing.signal.aborted) {
      link.close();
      throw new Error(`connect to ${addr}: ${problem}`);
    }
    winner = link;
    racing.abort();
  };
  const fail = (addr: string, error: unknown) => {
    if (error instanceof BadToken) error.named = !ours || ours.nodes.some((node) => node.addr === addr);
    if (!racing.signal.aborted) errors.push(error);
    if (errors.filter((each) => each instanceof BadToken && each.named).length > (ours?.nodes ?? addrs).length / 2) racing.abort();
    settled.ring();
  };
  let winner: Link | undefined;
  const tries: Promise<void>[] = [];
  for (const addr of addrs) {
    if (racing.signal.aborted) break;
    tries.push(open(addr).catch((error: unknown) => fail(addr, error)));
    const failures = errors.length;
    for (let tick = 0; tick < DIAL_STAGGER_TICKS && errors.length === failures && !racing.signal.aborted; tick++) {
      await within(DIAL_STAGGER_MS / DIAL_STAGGER_TICKS, racing.signal, (limit) => settled.next(limit));
    }
  }
  await Promise.all(tries);
  racing.abort();
  return winner ?? errors;
}

/** Says why a node with this layout cannot serve a client that has ours, if it cannot. */
export function objection(theirs: Layout | undefined, ours: Layout | undefined): string | undefined {
  if (!theirs?.partitions.some((partition) => partition.slotEnd === SLOTS)) return "the node belongs to no cluster yet";
  if (ours && ours.clusterId !== theirs.clusterId) return `the node ${ANOTHER_CLUSTER}, ${theirs.clusterId}, and not to ${ours.clusterId}`;
  if (ours && theirs.version < ours.recovered) return "the node has not heard that the cluster was recovered, and may have been given up";
  // A node that is alone has admitted the next one itself, so it cannot merely have missed the news.
  // Only a later recovery of the directory can forget a node.
  if (ours && theirs.nodes.length === 1 && theirs.lastNode < ours.lastNode && theirs.recovered <= ours.recovered) {
    return "the node is alone and has not heard that the cluster has grown, so it may be running on an old folder";
  }
  return undefined;
}

/**
 * Every known address in random order, so that a dead node's clients spread out. Nodes in the client's own zone take turns with the
 * others: one of them should win, but if the whole zone is out, each delays the next try. Nodes that are lost or on their way out
 * come after the others, then given addresses that the layout does not name, and the one that has just failed last.
 */
export function candidates(given: string[], layout: Layout, failed: string, zone: string): string[] {
  const ranks = new Map(given.map((addr) => [addr, 3]));
  for (const node of layout.nodes) ranks.set(node.addr, isDoubtful(node) ? 2 : zone && node.zone === zone ? 0 : 1);
  ranks.set(failed, 4);
  const drawn = [...ranks].map(([addr, rank]) => ({ addr, rank: rank + Math.random() })).sort((a, b) => a.rank - b.rank);
  const between = (from: number, to: number) => drawn.filter(({ rank }) => from <= rank && rank < to).map(({ addr }) => addr);
  const far = between(1, 2);
  return [...between(0, 1).flatMap((near) => [near, ...far.splice(0, 1)]), ...far, ...between(2, 5)];
}

export function isDoubtful(node: Node): boolean {
  return node.lost || node.duty === Duty.REMOVE;
}
