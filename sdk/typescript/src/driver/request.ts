import { Backoff, type Abort, type Room } from "../async.js";
import { enclosing } from "../enclosing.js";
import { giveUp, interrupted, isRetryable, KeelsonError } from "../errors.js";
import type { Command, Reply } from "../gen/api/command_pb.js";
import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";
import type { Answered, Sendable, Unanswered } from "./connection.js";
import type { Driver } from "./driver.js";
import { isCommand, type Call } from "./frames.js";
import { REQUEST_BYTES, type Lane } from "./lane.js";
import { isBusy, onlyAddsWork, type Pass, type Writes } from "./throttle.js";

/**
 * An attempt counts as lost after this long, on top of its wait. That is longer than a node looks for a leader, so that
 * "not applied" can arrive. It doubles, so that a slow cluster is not buried in copies.
 */
const FIRST_PATIENCE_MS = 2500;
const MAX_PATIENCE_MS = 20_000;
/**
 * A large call can itself take so long to send that its attempt, and its link, are given up before it has arrived. So its patience may
 * grow with its size, and the next link is not left for its silence while that lasts.
 */
const BULKY_BYTES = 64 << 10;
const SLOWEST_BYTES_PER_MS = 16;
const HOLDERS_EFFECTS: Command["effects"][number]["kind"]["case"][] = ["extend", "syncGroup", "ack", "release"];

/** Whether a command does nothing but keep or end the leases of jobs or of a group's member. */
function onlyTendsLeases({ effects, conditions }: Partial<Writes>): boolean {
  return !!effects?.length && !conditions?.length && effects.every(({ kind }) => HOLDERS_EFFECTS.includes(kind.case));
}

/** New work counts for more in its room, since a saturated leader holds it only briefly before it refuses it. */
const INTAKE_REQUEST_BYTES = 8 << 10;

/**
 * One request, through all of its attempts. Its owner passes the outcome of each `attempt` to `judge`, until that gives a reply or
 * either throws, and then calls `end`. That loop is the owner's because a further async function would cost two promises a request.
 */
export class Request implements Sendable {
  readonly partition: number;
  readonly slot: number;
  readonly waitMs: number;
  patienceMs = FIRST_PATIENCE_MS;
  mainOnly = false;
  renewal?: Sendable["renewal"];
  excusesLink = false;
  onLateReply?: Sendable["onLateReply"];
  /** Takes a busy leader's refusals. */
  pass?: Pass;
  direct = false;
  suspect = 0;
  /** Some copy of a command may have been applied without our hearing of it. */
  doubt = false;
  readonly #weight: number;
  readonly #room?: Room;
  #entered = false;
  #endWait?: () => void;
  /** The last refusal, and whether the next attempt has yet to pause for it. */
  #refusal?: Refusal;
  #mustPause = false;
  #pause?: Backoff;

  /** A worker bounds its own requests, so those take no room. In line behind callers who await its runs, it would never get to them. */
  constructor(
    private readonly driver: Driver,
    private readonly lane: Lane,
    readonly kind: Call["kind"],
    message: { slot: number; waitMs: number; kind?: { case?: string } } & Partial<Writes>,
    readonly body: Uint8Array,
    private readonly byWorker: boolean,
    private readonly signal?: Abort,
  ) {
    const { slot, waitMs, kind: asked } = message;
    this.partition = lane.partition;
    this.slot = slot;
    this.waitMs = waitMs;
    const awaited = isCommand(kind) || asked?.case === "describeQueue" ? "jobs" : asked?.case === "read" ? "records" : "news";
    const promptRoom = onlyTendsLeases(message) ? lane.holdersRoom : onlyAddsWork(message) ? lane.intakeRoom : lane.room;
    this.#room = byWorker ? undefined : waitMs ? lane.waitingRooms[awaited] : promptRoom;
    this.#weight = body.length + (promptRoom === lane.intakeRoom ? INTAKE_REQUEST_BYTES : REQUEST_BYTES);
    if (!byWorker && !waitMs) this.#endWait = enclosing.getStore()?.beginWait?.();
  }

  /** Sends the call once, when it is time for that. */
  attempt(): Promise<Answered | Unanswered> {
    const { signal } = this;
    const { connection } = this.driver;
    if (this.#mustPause) {
      this.#mustPause = false;
      return this.#attemptAfterPause();
    }
    if (this.#room && !this.#entered) {
      const entering = this.#room.enter(this.#weight, signal);
      if (entering !== true) return this.#attemptAfter(entering);
      this.#entered = true;
    }
    if (signal?.aborted) throw interrupted(signal.reason, this.doubt, connection.barred?.refusal ?? this.#refusal);
    if (connection.life.aborted) throw giveUp(connection.life.reason, this.doubt, connection.barred?.refusal ?? this.#refusal);
    return connection.attempt(this, signal);
  }

  async #attemptAfterPause(): Promise<Answered | Unanswered> {
    if (this.pass && isBusy(this.#refusal!)) {
      const entering = this.pass.noteBusy(this.#refusal!, this.signal);
      if (entering !== true) this.#leaveRoom(); // Those whose turn it is may need that.
      if (!(await entering)) throw interrupted(this.signal?.reason, this.doubt, this.#refusal);
    }
    await (this.#pause ??= new Backoff()).wait(this.signal);
    return this.attempt();
  }

  async #attemptAfter(entering: Promise<boolean>): Promise<Answered | Unanswered> {
    if (!(this.#entered = await entering)) throw interrupted(this.signal?.reason, this.doubt, this.#refusal);
    return this.attempt();
  }

  /** Gives the reply, or nothing if there must be another attempt. It throws a refusal that is final. */
  judge(outcome: Answered | Unanswered): Reply | undefined {
    const writes = isCommand(this.kind);
    this.doubt ||= writes && (typeof outcome === "string" ? outcome !== "unsent" : outcome.answer.resent);
    if (outcome !== "unsent") this.excusesLink = outcome === "cut" && this.body.length >= BULKY_BYTES;
    if (outcome === "timed out" || (outcome === "cut" && this.excusesLink)) {
      this.patienceMs = Math.min(2 * this.patienceMs, MAX_PATIENCE_MS + this.body.length / SLOWEST_BYTES_PER_MS);
    }
    if (typeof outcome === "string") return undefined;
    const { answer, reply } = outcome;
    const refusal = (this.#refusal = reply.error);
    this.driver.learn(answer, reply);
    if (!refusal) return reply;
    if (refusal.code === Code.UNAVAILABLE && !this.direct) this.lane.unavailable++;
    if (refusal.diskFull && this.byWorker) for (const hear of this.driver.onFullDisk) hear(refusal.message);
    // A refusal that does not come from the log knows nothing of earlier copies. But a token's right never changes.
    refusal.outcomeUnknown ||= this.doubt && answer.index === 0n && refusal.code !== Code.DENIED;
    // A leader can hear of a raise later than its client.
    const mayPass = isRetryable(refusal.code) || (refusal.needsFormat > 0 && this.driver.hasFormat(refusal.needsFormat));
    // A query has to be made anew for another partition.
    if (!mayPass || (refusal.code === Code.MOVED && !writes)) throw new KeelsonError(refusal);
    this.doubt ||= writes && refusal.outcomeUnknown;
    this.#mustPause = !(this.direct && this.mainOnly); // The main link has not been tried yet.
    return undefined;
  }

  /** Gives the request's room to others. It does nothing the second time. */
  end(): void {
    this.#leaveRoom();
    this.#endWait?.();
    this.#endWait = undefined;
  }

  #leaveRoom(): void {
    if (this.#entered) this.#room!.leave(this.#weight);
    this.#entered = false;
  }
}
