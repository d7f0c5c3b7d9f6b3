import { Backoff, Bell, ignore, onAbort, within, type Abort } from "../async.js";
import { KeelsonError, messageOf, refuse } from "../errors.js";
import type { Layout } from "../gen/api/cluster_pb.js";
import type { Answer } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import { candidates, race } from "./dial.js";
import type { Call } from "./frames.js";
import { BadToken, type Credentials, type Link } from "./link.js";

/** Bounds the first dialing, if its caller gives no signal. */
const CONNECT_TIMEOUT_MS = 10_000;
/** Time-outs are counted in sweeps, so that a pause of this process is not blamed on the node. */
const SWEEP_MS = 250;
/**
 * The connection moves on from a node through which nothing has worked for this long. The fault may lie elsewhere, and a move
 * sends every outstanding request again, so the time doubles while moves don't help.
 */
const NODE_PATIENCE_MS = 750;
/** It also moves on if one partition has not worked for this long. */
const PARTITION_PATIENCE_MS = 10_000;

/** One sending of a call. */
interface Attempt {
  /** A leader should answer it at once. */
  prompt: boolean;
  patienceMs: number;
  end(outcome: Answer | Unanswered): void;
}

/** Why an attempt has no answer. After all but "unsent" the call may have arrived. */
export type Unanswered = "unsent" | "cut" | "timed out";

/** Stays connected to some node of one cluster, matches answers to calls, and knows the layout. It repeats no call. */
export class Connection {
  layout: Layout;
  /** What the ids of sessions must begin with. */
  readonly sessionPrefix: Uint8Array;
  readonly layoutChanged = new Bell();
  /** Why the last dialing was refused, if that is something for a person to mend. */
  barred?: KeelsonError;
  readonly #addrs: string[];
  readonly #credentials: Credentials;
  readonly #life = new AbortController();
  readonly #attempts = new Map<number, Attempt>();
  /** The attempts that wait for a link with room, by tag. One that ends here costs nothing more, and is known not to have applied. */
  readonly #unsent = new Map<number, Call>();
  readonly #sweeper = setInterval(() => this.#sweep(), SWEEP_MS);
  #lastTag = 0;
  #link?: Link;
  #dialing = false;
  /** For how long nothing has worked, and for how long each failing partition has not. */
  #troubleMs?: number;
  readonly #partitionTroubleMs = new Map<number, number>();
  #patienceMs = NODE_PATIENCE_MS;

  /** Keeps trying until the signal aborts, unless every node has refused for good. */
  static async open(addrs: string[], credentials: Credentials, signal?: AbortSignal): Promise<Connection> {
    if (!signal) return within(CONNECT_TIMEOUT_MS, undefined, (limit) => Connection.open(addrs, credentials, limit));
    let reason: unknown;
    for (const pause = new Backoff(); !signal.aborted; await pause.wait(signal)) {
      const outcome = await race(addrs, credentials, undefined, signal);
      if (!Array.isArray(outcome)) return new Connection(outcome, addrs, credentials);
      const badToken = outcome.find((error) => error instanceof BadToken);
      if (badToken) throw refuse(Code.UNAUTHENTICATED, badToken.message);
      if (outcome.length === addrs.length && outcome.every((error) => error instanceof KeelsonError)) throw outcome[0];
      reason = outcome.at(-1) ?? reason;
    }
    throw refuse(Code.UNAVAILABLE, `no node could be reached: ${messageOf(reason ?? signal.reason)}`, { cause: signal.reason });
  }

  private constructor(link: Link, addrs: string[], credentials: Credentials) {
    this.layout = link.greeting.layout!;
    this.sessionPrefix = link.greeting.sessionPrefix;
    this.#addrs = addrs;
    this.#credentials = credentials;
    this.#use(link);
  }

  /** Aborts, with the reason, when the connection is closed or its token has ended. */
  get life(): AbortSignal {
    return this.#life.signal;
  }

  close(reason: unknown = new Error("the client is closed")): void {
    this.#life.abort(reason);
    clearInterval(this.#sweeper);
    this.#dropLink();
    for (const attempt of this.#attempts.values()) attempt.end("unsent");
  }

  /** Sends a call once, as soon as there is a link with room. It is given up when `patienceMs` have passed after that. */
  attempt(call: Call, waitMs: number, patienceMs: number, signal?: Abort): Promise<Answer | Unanswered> {
    return new Promise((resolve) => {
      const tag = ++this.#lastTag;
      let forget = ignore;
      const attempt: Attempt = {
        prompt: waitMs === 0 && call.kind !== "stale query",
        patienceMs: waitMs + patienceMs + SWEEP_MS,
        end: (outcome) => (this.#attempts.delete(tag), this.#unsent.delete(tag), forget(), resolve(outcome)),
      };
      this.#attempts.set(tag, attempt);
      this.#unsent.set(tag, call);
      this.#link?.wake();
      if (signal) forget = onAbort(signal, () => attempt.end(this.#unsent.has(tag) ? "unsent" : "cut"));
    });
  }

  /** Hears whether a partition could be reached through the present node. */
  note(partition: number, worked: boolean): void {
    if (worked) {
      [this.#troubleMs, this.#patienceMs] = [undefined, NODE_PATIENCE_MS];
      this.#partitionTroubleMs.delete(partition);
    } else {
      this.#troubleMs ??= 0;
      if (!this.#partitionTroubleMs.has(partition)) this.#partitionTroubleMs.set(partition, 0);
    }
  }

  #use(link: Link): void {
    this.#link = link;
    this.#troubleMs = this.barred = undefined;
    this.#partitionTroubleMs.clear();
    this.#receive(link.greeting);
    link.serve(
      this.#unsent,
      (answer) => this.#receive(answer),
      () => (this.#dropLink(), void this.#replace(link.addr)),
    );
  }

  #dropLink(): void {
    this.#link?.close();
    this.#link = undefined;
    for (const [tag, attempt] of this.#attempts) if (!this.#unsent.has(tag)) attempt.end("cut");
  }

  #receive(answer: Answer): void {
    if (!answer.layout) return this.#attempts.get(Number(answer.tag))?.end(answer);
    if (answer.layout.version <= this.layout.version) return;
    this.layout = answer.layout;
    this.layoutChanged.ring();
  }

  #sweep(): void {
    if (!this.#link) return;
    for (const [tag, attempt] of this.#attempts) {
      if (attempt.prompt) this.#troubleMs ??= 0; // A node that is cut off takes seconds to refuse, so waiting counts.
      if (!this.#unsent.has(tag) && (attempt.patienceMs -= SWEEP_MS) <= 0) attempt.end("timed out");
    }
    let stuck = this.#troubleMs !== undefined && (this.#troubleMs += SWEEP_MS) > this.#patienceMs;
    for (const [partition, ms] of this.#partitionTroubleMs) {
      this.#partitionTroubleMs.set(partition, ms + SWEEP_MS);
      stuck ||= ms > PARTITION_PATIENCE_MS;
    }
    if (!stuck || this.#dialing || this.layout.nodes.length === 1) return;
    this.#patienceMs = Math.min(2 * this.#patienceMs, PARTITION_PATIENCE_MS);
    void this.#replace(this.#link.addr);
  }

  /** Dials until a node answers. A service should outlast a mistake with certificates, but nothing can mend a bad token. */
  async #replace(failed: string): Promise<void> {
    if (this.#dialing) return;
    this.#dialing = true;
    for (const pause = new Backoff(); !this.life.aborted; await pause.wait(this.life)) {
      const outcome = await race(candidates(this.#addrs, this.layout, failed), this.#credentials, this.layout, this.life);
      if (!Array.isArray(outcome)) {
        this.#dialing = false;
        this.#dropLink();
        return this.life.aborted ? outcome.close() : this.#use(outcome);
      }
      const badToken = outcome.find((error) => error instanceof BadToken);
      if (badToken) this.close(refuse(Code.UNAUTHENTICATED, badToken.message));
      this.barred = outcome.find((error) => error instanceof KeelsonError);
    }
  }
}
