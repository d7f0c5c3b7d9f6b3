import { Backoff, Bell, ignore, onAbort, within, type Abort } from "../async.js";
import { KeelsonError, messageOf, refuse } from "../errors.js";
import type { Layout } from "../gen/api/cluster_pb.js";
import { ReplySchema, type Answer, type Reply } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import { fromBinary } from "../protobuf.js";
import { YoungMap } from "../young.js";
import { ClusterClock } from "./clock.js";
import { candidates, race } from "./dial.js";
import type { Call } from "./frames.js";
import { BadToken, type Link } from "./link.js";
import { Links, PARTITION_PATIENCE_MS, SWEEP_MS, type Owner, type Reach } from "./links.js";

/** Bounds the first dialing, if its caller gives no signal. */
const CONNECT_TIMEOUT_MS = 10_000;
/** A leader keeps no reader in line for a turn for so long. */
const LATE_REPLY_MS = 2500;

/** What the attempts of one request are made from. */
export interface Sendable extends Call {
  partition: number;
  waitMs: number;
  /** An attempt is given up when it has been on its way for this long, on top of its wait. */
  patienceMs: number;
  /** An attempt has failed on a direct link, so the others take the main one. */
  mainOnly: boolean;
  /** It only renews a lease, and so takes the lease link. If it is urgent, that is opened for it. */
  renewal?: "urgent" | "idle";
  /** It is large, and its last link may have been left only for that. */
  excusesLink: boolean;
  /** Takes the reply to an attempt that has been given up. */
  onLateReply?: (reply: Reply) => void;
}

/** One sending of a call. */
interface Attempt {
  call: Sendable;
  /** It has none while it waits for a main link. */
  link: Link | undefined;
  ageMs: number;
  /** Counts the sweeps that have found it, also those in which it has not aged. One may be chance, however prompt it is. */
  swept: number;
  resolve(outcome: Answered | Unanswered): void;
  /** Stops listening to the caller's signal. */
  forget(): void;
}

export interface Answered {
  answer: Answer;
  reply: Reply;
}

/** Why an attempt has no answer. After all but "unsent" the call may have arrived. */
export type Unanswered = "unsent" | "cut" | "timed out";

/** Chooses a link for each call, matches answers to calls, and knows the cluster's layout. It repeats no call. */
export class Connection implements Owner {
  layout: Layout;
  /** What the ids of sessions must begin with. */
  readonly sessionPrefix: Uint8Array;
  readonly clock: ClusterClock;
  readonly layoutChanged = new Bell();
  /** Rings whenever more has come of an answer that is slow to arrive. That may be a claim's, whose lease must then be renewed. */
  readonly slowAnswer = new Bell();
  /** The links on which that has happened since the last sweep. Their attempts do not age, and they are not left. */
  readonly #arriving = new Set<Link>();
  /** Where this process runs, or "". */
  readonly zone: string;
  readonly #links: Links;
  readonly #life = new AbortController();
  readonly #attempts = new YoungMap<number, Attempt>();
  readonly #sweeper = setInterval(() => this.#sweep(), SWEEP_MS);
  /** What is to take the replies to attempts that have been given up, by tag. */
  readonly #forsaken = new Map<number, (reply: Reply) => void>();
  #lastTag = 0;
  /** For each partition, the oldest attempt that its log has answered since the last sweep. */
  readonly #served = new Map<number, { tag: number; link: Link }>();
  /** The node that gave each partition's last answer, or the one that has failed it since. A wrong belief only costs time. */
  readonly #leaders = new Map<number, { node: number; failed: boolean }>();
  /** For how long each failing partition has not worked. */
  readonly #troubleMs = new Map<number, number>();

  /** Keeps trying until the signal aborts, unless every node has refused for good. With `ours`, only that cluster will do. */
  static async open(reach: Reach, signal?: AbortSignal, ours?: Layout): Promise<Connection> {
    if (!signal) return within(CONNECT_TIMEOUT_MS, undefined, (limit) => Connection.open(reach, limit, ours));
    let reason: unknown;
    for (const pause = new Backoff(); !signal.aborted; await pause.wait(signal)) {
      const dialedMs = performance.now();
      const outcome = await race(reach.addrs, reach.credentials, ours, signal);
      if (!Array.isArray(outcome)) return new Connection(outcome, reach, dialedMs);
      const badToken = outcome.find((error) => error instanceof BadToken);
      if (badToken) throw refuse(Code.UNAUTHENTICATED, badToken.message);
      if (outcome.length === reach.addrs.length && outcome.every((error) => error instanceof KeelsonError)) throw outcome[0];
      reason = outcome.at(-1) ?? reason;
    }
    throw refuse(Code.UNAVAILABLE, `no node could be reached: ${messageOf(reason ?? signal.reason)}`, { cause: signal.reason });
  }

  private constructor(
    link: Link,
    private readonly reach: Reach,
    dialedMs: number,
  ) {
    this.layout = link.greeting.layout!;
    this.sessionPrefix = link.greeting.sessionPrefix;
    this.clock = new ClusterClock(link.greeting.timeMs, dialedMs);
    this.zone = reach.zone;
    this.#links = new Links(this, reach);
    this.#links.start(link);
  }

  /** Aborts, with the reason, when the connection is closed or its token has ended. */
  get life(): AbortSignal {
    return this.#life.signal;
  }

  /** Why the last dialing was refused, if that is something for a person to mend. */
  get barred(): KeelsonError | undefined {
    return this.#links.barred;
  }

  /** How another thread can reach the cluster. The main link's address comes first. */
  get directions(): { addrs: string[]; token?: string; caFile?: string } {
    const [{ addrs, credentials, zone }, main] = [this.reach, this.#links.main?.addr];
    const others = candidates(addrs, this.layout, main ?? addrs[0]!, zone);
    return { addrs: main ? [main, ...others.slice(0, -1)] : others, token: credentials.token, caFile: credentials.caFile };
  }

  /** Whether the node that last answered for a partition is in this client's zone. */
  isNear(partition: number): boolean {
    const leader = this.zone ? this.#leaders.get(partition) : undefined;
    return !!leader && !leader.failed && this.layout.nodes.find(({ id }) => id === leader.node)?.zone === this.zone;
  }

  close(reason: unknown = new Error("the client is closed")): void {
    this.#life.abort(reason);
    clearInterval(this.#sweeper);
    this.#links.close();
    for (const tag of this.#attempts.keys()) this.#cut(tag);
  }

  /** Sends a call once, as soon as its link has room. It sets the call's `direct` and `suspect`. */
  attempt(call: Sendable, signal?: Abort): Promise<Answered | Unanswered> {
    return new Promise((resolve) => {
      const tag = ++this.#lastTag;
      const attempt: Attempt = { call, link: this.#choose(call), ageMs: 0, swept: 0, resolve, forget: ignore };
      this.#attempts.set(tag, attempt);
      attempt.link?.send(tag, call);
      if (signal) attempt.forget = onAbort(signal, () => this.#cut(tag));
    });
  }

  #choose(call: Sendable): Link | undefined {
    const { main, byNode, forLeases } = this.#links;
    if (call.renewal === "urgent") this.#links.needLeaseLink();
    // A stale read takes the main link, whose node is near, and knows a replica that is.
    const leader = call.kind === "stale query" ? undefined : this.#leaders.get(call.partition);
    const link = (call.renewal && forLeases) || (leader && !leader.failed && !call.mainOnly && byNode.get(leader.node)) || main;
    call.direct = link !== main && link !== forLeases;
    call.suspect = leader?.failed ? leader.node : 0;
    return link;
  }

  #end(tag: number, attempt: Attempt, outcome: Answered | Unanswered): void {
    this.#attempts.delete(tag);
    attempt.forget();
    if (attempt.call.onLateReply && (outcome === "cut" || outcome === "timed out")) {
      this.#forsaken.set(tag, attempt.call.onLateReply);
      setTimeout(() => this.#forsaken.delete(tag), LATE_REPLY_MS).unref();
    }
    attempt.resolve(outcome);
  }

  /** Ends an attempt without an answer. One that its link has not written yet is known not to have applied. */
  #cut(tag: number): void {
    const attempt = this.#attempts.get(tag)!;
    this.#end(tag, attempt, !attempt.link || attempt.link.unsent.delete(tag) ? "unsent" : "cut");
  }

  receive(link: Link, answer: Answer): void {
    if (answer.layout) return this.#adopt(link, answer.layout);
    if (answer.cutOff) return this.#links.leave(link);
    const tag = Number(answer.tag);
    const attempt = this.#attempts.get(tag);
    if (!attempt) return this.#forsaken.get(tag)?.(fromBinary(ReplySchema, answer.reply));
    const { call } = attempt;
    const reply = fromBinary(ReplySchema, answer.reply);
    this.#end(tag, attempt, { answer, reply });
    if (answer.index && call.waitMs === 0 && tag < (this.#served.get(call.partition)?.tag ?? Infinity)) {
      this.#served.set(call.partition, { tag, link });
    }
    // One that was resent has waited for a failover.
    if (answer.index && call.waitMs === 0 && !answer.resent) link.slowness.note((attempt.swept - 1) * SWEEP_MS);
    const code = reply.error?.code;
    if (code === Code.UNAVAILABLE && !reply.error?.clocksDisagree) {
      this.#noteFailure(call, link);
      // It is no fault of the link that its node has ceased to lead.
      if (call.direct) [link.troubleMs, link.refused] = [undefined, true];
      return;
    }
    // A node that is cut off can still answer stale reads, and is soon overloaded if it leads. So neither proves anything, unless the
    // leader says that it commits.
    if ((code !== Code.OVERLOADED && call.kind !== "stale query") || reply.error?.leaderCommits) {
      this.#links.noteSuccess(link);
      if (this.#troubleMs.size > 0 && !link.isForLeases) this.#troubleMs.delete(call.partition);
    }
    if (!answer.leader || answer.partition !== call.partition) return;
    const known = this.#leaders.get(call.partition);
    if (known?.node !== answer.leader || known.failed) this.#leaders.set(call.partition, { node: answer.leader, failed: false });
    if (!call.renewal && (call.waitMs === 0 || attempt.ageMs === 0)) this.#links.countUse(answer.leader);
  }

  #adopt(link: Link, layout: Layout): void {
    link.version = layout.version;
    const isNews = layout.version > this.layout.version;
    if (isNews) this.layout = layout;
    this.#links.review(this.layout);
    if (isNews) this.layoutChanged.ring();
  }

  #noteFailure(call: Sendable, link: Link): void {
    link.troubleMs ??= 0;
    if (link.isForLeases) {
      this.#links.leave(link); // Its node may be unable to reach just this partition.
    } else if (call.direct) {
      call.mainOnly = true;
      const leader = this.#leaders.get(call.partition);
      if (leader?.node === link.node) leader.failed = true;
    } else if (!this.#troubleMs.has(call.partition)) {
      this.#troubleMs.set(call.partition, 0);
    }
  }

  trickled(link: Link): void {
    this.#arriving.add(link);
    this.slowAnswer.ring();
  }

  lost(link: Link): void {
    for (const leader of this.#leaders.values()) leader.failed ||= leader.node === link.node && !link.isForLeases;
    for (const [tag, attempt] of this.#attempts) {
      if (attempt.link !== link) continue;
      attempt.call.mainOnly ||= !!attempt.call.direct;
      this.#cut(tag);
    }
  }

  moved(): void {
    this.#troubleMs.clear();
    for (const [tag, { link }] of this.#attempts) if (!link) this.#cut(tag);
  }

  /** The renewals that are under way may be stuck, and move to it. */
  gotLeaseLink(): void {
    for (const [tag, { call }] of this.#attempts) if (call.renewal) this.#cut(tag);
  }

  #sweep(): void {
    const [busy, excused] = [new Set<Link>(), new Set(this.#arriving)];
    for (const [tag, attempt] of this.#attempts) {
      const { call, link } = attempt;
      if (!link) continue;
      busy.add(link);
      attempt.swept++;
      if (this.#arriving.has(link)) continue;
      if (call.excusesLink && !link.unsent.has(tag)) excused.add(link);
      // A node that is cut off takes seconds to refuse, so waiting counts.
      if (call.waitMs === 0 && call.kind !== "stale query") link.troubleMs ??= 0;
      // An attempt behind one that has just been served stands in a line that moves. A copy would only lengthen that.
      const served = this.#served.get(call.partition);
      if (served?.link === link && served.tag < tag) continue;
      const patienceMs = call.waitMs + call.patienceMs + link.slowness.allowanceMs;
      if (link.unsent.has(tag) || (attempt.ageMs += SWEEP_MS) < patienceMs + SWEEP_MS) continue;
      this.#end(tag, attempt, "timed out");
      this.#noteFailure(call, link);
    }
    this.#arriving.clear();
    this.#served.clear();
    let stuck = false;
    for (const [partition, ms] of this.#troubleMs) {
      this.#troubleMs.set(partition, ms + SWEEP_MS);
      stuck ||= ms > PARTITION_PATIENCE_MS;
    }
    this.#links.sweep(busy, excused, stuck);
  }
}
