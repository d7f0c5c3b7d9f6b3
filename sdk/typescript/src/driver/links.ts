// Which nodes a client is connected to.
//
// Any node forwards any call, so one link, the main one, always will do. A direct link to a node that leads a partition saves a round
// trip. Those are opened in the background, and nothing depends on them. Either kind of link can become the other.
//
// A connection carries its messages in order, so on a narrow network a renewal could wait behind a large write for longer than its
// lease lasts. Renewals therefore get a link of their own, the lease link. Without it they travel like any other call.

import { Backoff } from "../async.js";
import { KeelsonError, refuse } from "../errors.js";
import type { Layout } from "../gen/api/cluster_pb.js";
import type { Answer } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import { candidates, isDoubtful, race, warnOfStrangers } from "./dial.js";
import { BadToken, SlowPatience, type Credentials, type Link } from "./link.js";

/** Times are counted in sweeps, so that a pause of this process is not blamed on a node. */
export const SWEEP_MS = 250;
/**
 * A link through which nothing has worked for this long is left. The fault may lie elsewhere, and a move sends every outstanding
 * request again, so for the main link the time doubles while moves don't help.
 */
const NODE_PATIENCE_MS = 750;
/** The main link is also left if one partition has not worked for this long. */
export const PARTITION_PATIENCE_MS = 10_000;
/** Bounds the links that are open or being dialed. Only a new main link and the lease link can come on top. */
const MAX_LINKS = 32;
/** A node is worth a link once it has given so many prompt answers as a leader within one period. So an idle worker has only one link. */
const MIN_USES = 4;
const USE_PERIOD_MS = 10_000;
/** A direct link is closed when it has not been worth having for this long. */
const IDLE_LINK_MS = 60_000;
/** A node that has failed is not dialed again for a time that doubles between these. */
const FIRST_REDIAL_MS = 1000;
const LAST_REDIAL_MS = 60_000;

/** A new client looks for another node if its first has so many connections. */
const CROWD = 32;

/** How a client reaches the cluster. */
export interface Reach {
  addrs: string[];
  credentials: Credentials;
  zone: string;
  oneConnection: boolean;
  /** Nothing but renewals is sent, so they need no link of their own. A move to one would only discard their answers. */
  onlyRenews?: boolean;
}

/** What the links serve. */
export interface Owner {
  readonly layout: Layout;
  readonly life: AbortSignal;
  receive(link: Link, answer: Answer): void;
  /** Hears that more has come of an answer that is slow to arrive. */
  trickled(link: Link): void;
  /** Hears of a link that has failed, and is closed. */
  lost(link: Link): void;
  /** Hears that the main link has been replaced. */
  moved(): void;
  /** Hears that there is a new lease link. */
  gotLeaseLink(): void;
  close(reason: unknown): void;
}

/** When a node may next be dialed. */
interface Redial {
  atMs: number;
  pauseMs: number;
}

/** Keeps a main link, and the direct links that are worth having. */
export class Links {
  /** There is none while a broken one is being replaced. */
  main?: Link;
  forLeases?: Link;
  /** Why the last dialing for a main link was refused, if that is something for a person to mend. */
  barred?: KeelsonError;
  /** The links on which attempts may begin, the main one included. The others wait for their last answers. */
  readonly byNode = new Map<number, Link>();
  readonly #all = new Set<Link>();
  readonly #slowPatience = new SlowPatience();
  #nowMs = 0;
  #mainPatienceMs = NODE_PATIENCE_MS;
  #replacing = false;
  /** Counts each leader's prompt answers in this period. */
  readonly #uses = new Map<number, number>();
  readonly #dialing = new Set<number>();
  readonly #redials = new Map<number, Redial>();
  /** Spaces out the tries for a main link in the client's own zone, whichever nodes they go to. */
  #nearRedial?: Redial;
  /** Until when the lease link is worth having. */
  #leaseLinkNeededMs = 0;
  #leaseRedial?: Redial;
  #dialingForLeases = false;

  constructor(
    private readonly owner: Owner,
    private readonly reach: Reach,
  ) {}

  /** Takes a new link into use as the main one. */
  start(link: Link): void {
    this.main = link;
    this.#add(link);
    if (link.greeting.clients >= CROWD && !this.reach.oneConnection) void this.#spread(link);
  }

  /** Draws a node, and moves the main link there if that has fewer connections. So clients with the same addresses spread over all nodes. */
  async #spread(first: Link): Promise<void> {
    const { layout, life } = this.owner;
    const sound = layout.nodes.filter((node) => !isDoubtful(node));
    const near = sound.filter(({ zone }) => zone && zone === this.reach.zone);
    const nodes = near.length > 0 ? near : sound;
    const node = nodes[Math.floor(Math.random() * nodes.length)];
    if (!node || node.id === first.node) return;
    const link = await race([node.addr], this.reach.credentials, layout, life);
    if (Array.isArray(link)) return;
    const isBetter = link.node === node.id && link.greeting.clients < first.greeting.clients;
    if (!isBetter || life.aborted || this.main !== first || this.#replacing) return link.close();
    this.#drain(first);
    this.main = link;
    this.#add(link);
  }

  close(): void {
    for (const link of this.#all) link.close();
    this.#all.clear();
    this.byNode.clear();
    this.main = this.forLeases = undefined;
  }

  needLeaseLink(): void {
    if (!this.reach.onlyRenews) this.#leaseLinkNeededMs = this.#nowMs + IDLE_LINK_MS;
  }

  noteSuccess(link: Link): void {
    link.troubleMs = undefined;
    link.refused = false;
    link.workedMs = this.#nowMs;
    if (link === this.main) this.#mainPatienceMs = NODE_PATIENCE_MS;
  }

  countUse(leader: number): void {
    this.#uses.set(leader, (this.#uses.get(leader) ?? 0) + 1);
  }

  /**
   * Leaves the links that a new layout rules out. A node that has not heard of the last recovery may be one that was given up. Such
   * nodes can be a majority of their old group, and would go on answering for it.
   */
  review({ recovered, nodes, lastNode }: Layout): void {
    const isRemoved = (link: Link) => link !== this.main && link.node <= lastNode && !nodes.some(({ id }) => id === link.node);
    const ruledOut = [...this.#all].filter((link) => link.version < recovered || isRemoved(link));
    ruledOut.forEach((link) => this.#drain(link)); // None of them may take the place of the main link.
    ruledOut.forEach((link) => this.#drop(link));
  }

  /** Moves on from a node that says that it may be cut off from the others. */
  leave(link: Link): void {
    if (link === this.main) void this.#replaceMain(link);
    else this.#drop(link);
  }

  /** Lets one sweep's time pass. `busy` has the links with attempts on them, and `excused` those with a call whose size may be why nothing works. */
  sweep(busy: Set<Link>, excused: Set<Link>, partitionStuck: boolean): void {
    this.#nowMs += SWEEP_MS;
    for (const link of this.#all) {
      link.slowness.sweep(this.#nowMs);
      if (excused.has(link)) {
        link.troubleMs = undefined;
        continue;
      }
      const troubleMs = link.troubleMs === undefined ? 0 : (link.troubleMs += SWEEP_MS) - link.slowness.allowanceMs;
      if (link !== this.main) {
        if (troubleMs > NODE_PATIENCE_MS) this.#drop(link);
        else if (this.byNode.get(link.node) !== link && link !== this.forLeases && !busy.has(link)) (link.close(), this.#all.delete(link));
      } else if ((troubleMs > this.#mainPatienceMs || partitionStuck) && !this.#replacing && this.owner.layout.nodes.length > 1) {
        partitionStuck = false;
        this.#mainPatienceMs = Math.min(2 * this.#mainPatienceMs, PARTITION_PATIENCE_MS);
        void this.#replaceMain(link);
      }
    }
    if (this.main && !this.#replacing) this.#plan(this.main);
    if (this.main) this.#planLeaseLink(this.main);
  }

  /** Opens the lease link, to the main link's address, or drains it. */
  #planLeaseLink({ addr }: Link): void {
    if (this.#nowMs >= this.#leaseLinkNeededMs) return void (this.forLeases = undefined);
    if (this.forLeases || this.#dialingForLeases || this.#nowMs < (this.#leaseRedial?.atMs ?? 0)) return;
    const { layout, life } = this.owner;
    this.#dialingForLeases = true;
    void race([addr], this.reach.credentials, layout, life).then((link) => {
      this.#dialingForLeases = false;
      if (Array.isArray(link)) return void (this.#leaseRedial = this.#later(this.#leaseRedial));
      if (life.aborted) return link.close();
      link.isForLeases = true;
      this.#add(link);
      this.owner.gotLeaseLink();
    });
  }

  #add(link: Link): void {
    link.openedMs = link.workedMs = link.neededMs = this.#nowMs;
    link.slowness.inherit(this.main?.slowness);
    this.#all.add(link);
    if (link.isForLeases) this.forLeases = link;
    else this.byNode.set(link.node, link); // An older link to that node is thereby drained.
    this.owner.receive(link, link.greeting);
    link.slowPatience = this.#slowPatience;
    link.onSlowMessage = () => this.owner.trickled(link);
    link.serve(
      (answer) => this.owner.receive(link, answer),
      () => this.#drop(link),
    );
  }

  /** Lets no more attempts begin on a link. To close it at once would put the outcomes of those on it in doubt. */
  #drain(link: Link): void {
    if (this.byNode.get(link.node) === link) this.byNode.delete(link.node);
    if (this.forLeases === link) this.forLeases = undefined;
  }

  /** Closes a link that has failed. */
  #drop(link: Link): void {
    if (!this.#all.delete(link)) return;
    this.#drain(link);
    link.close();
    const wasWell = link.workedMs - link.openedMs > USE_PERIOD_MS;
    if (link.isForLeases) {
      this.#leaseRedial = this.#later(wasWell ? undefined : this.#leaseRedial);
    } else {
      if (wasWell) this.#redials.delete(link.node);
      this.#backOff(link.node);
    }
    const wasMain = link === this.main;
    if (wasMain) this.main = undefined;
    this.owner.lost(link);
    if (wasMain) void this.#replaceMain(link);
  }

  /**
   * Whether a link has just worked, or just been opened. One that is merely open may well lead to a node that has lost the lead by being
   * cut off, and which would be of no use for the main link.
   */
  #isProven(link: Link): boolean {
    return link.isOpen && !link.refused && this.#nowMs - link.workedMs <= SWEEP_MS;
  }

  /** Takes a direct link that works, or else dials until a node answers. If the old link is not broken, calls go on using it meanwhile. */
  async #replaceMain(old: Link): Promise<void> {
    if (this.#replacing) return;
    this.#replacing = true;
    const { owner, reach } = this;
    const warn = warnOfStrangers();
    let unnamedRounds = 0;
    for (const pause = new Backoff(); !owner.life.aborted; await pause.wait(owner.life)) {
      const addrs = candidates(reach.addrs, owner.layout, old.addr, reach.zone);
      const spare = [...this.byNode.values()].filter((link) => link !== old && this.#isProven(link));
      const outcome =
        spare.sort((a, b) => addrs.indexOf(a.addr) - addrs.indexOf(b.addr))[0] ??
        (await race(addrs, reach.credentials, owner.layout, owner.life));
      if (!Array.isArray(outcome)) {
        if (owner.life.aborted) return outcome.close();
        this.#replacing = false;
        this.barred = undefined;
        if (!this.#all.has(outcome)) outcome.slowness.inherit(old.slowness);
        this.main = outcome;
        this.#drop(old);
        if (!this.#all.has(outcome)) this.#add(outcome);
        return owner.moved();
      }
      warn(outcome);
      // A service should outlast a mistake with certificates, but nothing can mend a bad token.
      const badToken = outcome.find((error) => error instanceof BadToken);
      // That takes the word of most nodes, since fewer may have wrong clocks. Behind a load balancer only rounds can be counted.
      // Each of those might have reached the same node, so the client's own clock must bear that node out.
      const credible = outcome.some((error) => error instanceof BadToken && !error.clockAhead);
      const refusers = outcome.filter((error) => error instanceof BadToken && error.named).length;
      unnamedRounds = credible && refusers === 0 ? unnamedRounds + 1 : 0;
      if (badToken && (refusers > owner.layout.nodes.length / 2 || unnamedRounds >= 2))
        owner.close(refuse(Code.UNAUTHENTICATED, badToken.message));
      this.barred = outcome.find((error) => error instanceof KeelsonError);
    }
  }

  /** Opens the links that are worth having, and drains those that are not. */
  #plan(main: Link): void {
    const { oneConnection } = this.reach;
    const used = [...this.#uses].sort((a, b) => b[1] - a[1]);
    if (used.reduce((sum, [, uses]) => sum + uses, 0) >= MIN_USES) this.#moveNear(main);
    let leftOut = 0;
    for (const [node, uses] of used) {
      if (uses < MIN_USES || oneConnection) break;
      const link = this.byNode.get(node);
      if (link) link.neededMs = this.#nowMs;
      else if (this.#mayDial(node) && !this.#dial(node)) leftOut ||= uses;
    }
    this.main!.neededMs = this.#nowMs;
    const direct = [...this.byNode.values()].filter((link) => link !== this.main);
    for (const link of direct) if (oneConnection || this.#nowMs - link.neededMs > IDLE_LINK_MS) this.#drain(link);

    if (this.#nowMs % USE_PERIOD_MS !== 0) return;
    // The least used link makes room for a node without one that is used much more.
    const usesOf = (link: Link) => this.#uses.get(link.node) ?? 0;
    const [least] = direct.sort((a, b) => usesOf(a) - usesOf(b));
    if (least && leftOut > 2 * usesOf(least)) this.#drain(least);
    this.#uses.clear();
    for (const [node, { atMs }] of this.#redials) if (this.#nowMs > atMs + LAST_REDIAL_MS) this.#redials.delete(node);
  }

  /** Makes a link to a node in the client's own zone the main one, and dials such a node if there is none. */
  #moveNear(main: Link): void {
    const inZone = this.owner.layout.nodes.filter(({ zone }) => zone && zone === this.reach.zone);
    if (inZone.length === 0 || inZone.some(({ id }) => id === main.node)) return;
    const near = inZone.filter((node) => !isDoubtful(node) && !this.#redials.has(node.id)).map(({ id }) => id);
    const linked = near.map((node) => this.byNode.get(node)).find((link) => link && this.#isProven(link));
    if (linked) {
      this.main = linked;
      this.#mainPatienceMs = NODE_PATIENCE_MS;
    } else if (this.#nowMs >= (this.#nearRedial?.atMs ?? 0)) {
      const free = near.filter((node) => this.#mayDial(node));
      if (free.length > 0) this.#dial(free[Math.floor(Math.random() * free.length)]!);
      this.#nearRedial = this.#later(this.#nearRedial);
    }
  }

  #mayDial(node: number): boolean {
    return !this.#dialing.has(node) && !this.byNode.has(node) && this.#nowMs >= (this.#redials.get(node)?.atMs ?? 0);
  }

  /** Gives false if there is no room for another link. Errors go unreported, since the main link would meet any that a user must hear of. */
  #dial(node: number): boolean {
    const { layout, life } = this.owner;
    const addr = layout.nodes.find(({ id }) => id === node)?.addr;
    if (!addr) return true;
    if (this.#all.size + this.#dialing.size >= MAX_LINKS) return false;
    this.#dialing.add(node);
    void race([addr], this.reach.credentials, layout, life).then((link) => {
      this.#dialing.delete(node);
      // The address may lead to another node, as through a load balancer.
      if (!Array.isArray(link) && link.node === node && !this.byNode.has(node) && !life.aborted) return this.#add(link);
      if (!Array.isArray(link)) link.close();
      this.#backOff(node);
    });
    return true;
  }

  #backOff(node: number): void {
    this.#redials.set(node, this.#later(this.#redials.get(node)));
  }

  #later(last: Redial | undefined): Redial {
    const pauseMs = Math.min(last ? 2 * last.pauseMs : FIRST_REDIAL_MS, LAST_REDIAL_MS);
    return { atMs: this.#nowMs + pauseMs, pauseMs };
  }
}
