import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { Backoff, ignore, within, type Abort } from "../async.js";
import { codeOf, giveUp, invalid, isRetryable, KeelsonError, messageOf, refuse } from "../errors.js";
import type { Partition } from "../gen/api/cluster_pb.js";
import { CommandSchema, Consistency, QuerySchema, ReplySchema, RequestIdSchema } from "../gen/api/command_pb.js";
import type { Command, EffectSchema, Query, Reply } from "../gen/api/command_pb.js";
import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";
import { RunStatus } from "../gen/api/runs_pb.js";
import { create, fromBinary, toBinary } from "../protobuf.js";
import type { Connection } from "./connection.js";
import { isCommand, type Call } from "./frames.js";
import { Lane, REQUEST_BYTES } from "./lane.js";
import { MAX_COMMAND_BYTES } from "./limits.js";
import { addressCommand, addressQuery, nameSlot } from "./route.js";

/**
 * An attempt counts as lost after this long, on top of its wait. That is longer than a node looks for a leader, so that
 * "not applied" can arrive. It doubles, so that a slow cluster is not buried in copies.
 */
const FIRST_PATIENCE_MS = 2500;
const MAX_PATIENCE_MS = 20_000;
/** Bounds the effort to give back a job that nobody wants. Its lease covers the rest. */
const RELEASE_TIMEOUT_MS = 5000;
/**
 * How long a caller who has given up is kept waiting for that. It is usually enough for one commit, so that a process which stops
 * its consumer and then exits leaves no job leased.
 */
const RELEASE_PATIENCE_MS = 40;
const WORKERS_EFFECTS: EffectInit["case"][] = ["renew", "claim", "yield", "finish", "probation"];

export type CommandInit = MessageInitShape<typeof CommandSchema>;
export type QueryInit = MessageInitShape<typeof QuerySchema>;
export type EffectInit = NonNullable<MessageInitShape<typeof EffectSchema>["kind"]>;

type Replies = { [Kind in Reply["kind"] as NonNullable<Kind["case"]>]: Kind["value"] };

/** The part of a reply that answers a query of some kind. */
export function partOf<Case extends keyof Replies>(reply: Reply, kind: Case): Replies[Case] {
  if (reply.kind.case !== kind) throw refuse(Code.INTERNAL, `the node answered with ${reply.kind.case} in place of ${kind}`);
  return reply.kind.value as Replies[Case];
}

/** One request, through all of its attempts. */
interface Request {
  call: Call;
  lane: Lane;
  waitMs: number;
  /** A worker bounds its own requests. In line behind callers who await its runs, it would never get to them. */
  byWorker: boolean;
  /** Some copy of a command may have been applied without our hearing of it. */
  doubt: boolean;
}

/**
 * Sends the commands and queries of one namespace, and repeats them until they are settled or their signal aborts.
 *
 * Every rejection is a KeelsonError whose `outcomeUnknown` can be trusted: it is false only if no attempt went unanswered, or
 * if the refusal is the one that the partition recorded.
 */
export class Driver {
  readonly #lanes = new Map<number, Lane>();
  /** What to add to this machine's clock to get the cluster's. */
  #clockMs = 0;
  /**
   * Counts the steps with effects that it has been told of. Those may lie in a partition that has given it no index since,
   * so the next stale read in each is made linearizable.
   */
  #effectsHeard = 0;

  constructor(
    readonly connection: Connection,
    readonly namespace: string,
  ) {}

  /** The partition that owns a slot. */
  owner(slot: number): Partition {
    const all = this.connection.layout.partitions;
    let [low, high] = [0, all.length - 1];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (all[middle]!.slotEnd > slot) high = middle;
      else low = middle + 1;
    }
    return all[low]!;
  }

  ownerOfName(name: string): Partition {
    return this.owner(nameSlot(this.namespace, name));
  }

  /** Applies a command at most once. One without a route, such as a lone pop, goes to the slot that it has. */
  apply(init: CommandInit, signal?: Abort): Promise<Reply> {
    return this.#apply(init, signal);
  }

  /**
   * Applies a lone pop, which the node abandons if the connection ends first. So if the pop was `repeated`, its jobs may have been
   * given back, and must be extended before anybody sees them.
   */
  async pop(init: CommandInit, signal?: Abort): Promise<{ reply: Reply; repeated: boolean }> {
    const pop = { repeated: false };
    return { reply: await this.#apply(init, signal, pop), repeated: pop.repeated };
  }

  async #apply(init: CommandInit, signal?: Abort, pop?: { repeated: boolean }): Promise<Reply> {
    const command = create(CommandSchema, init);
    command.namespace = this.namespace;
    addressCommand(command);
    const lane = this.#lane(command.slot);
    const byWorker = !!command.step || WORKERS_EFFECTS.includes(command.effects[0]?.kind.case);
    for (let pause: Backoff | undefined; ; await (pause ??= new Backoff()).wait(signal)) {
      const session = lane.borrowSession(command.waitMs > 0);
      const number = session.begin();
      let request: Request | undefined;
      let abandoning: Promise<unknown> | undefined;
      try {
        const [doneBelow, firstSentMs] = [BigInt(session.doneBelow), BigInt(Date.now() + this.#clockMs)];
        command.id = create(RequestIdSchema, { session: session.id, number: BigInt(number), doneBelow, firstSentMs });
        const call: Call = { kind: pop ? "pop" : "command", slot: command.slot, body: encode(CommandSchema, command) };
        request = { call, lane, waitMs: command.waitMs, byWorker, doubt: false };
        const reply = await this.#settle(request, signal);
        if (pop) pop.repeated = request.doubt;
        return reply;
      } catch (error) {
        if (request?.doubt && isLonePop(command)) await briefly((abandoning = this.#abandon(command, lane)));
        if (codeOf(error) !== Code.TOO_OLD) throw error;
        this.#clockMs = Number((error as KeelsonError).refusal.timeMs) - Date.now();
        if (request?.doubt) throw error;
        // Every copy was refused, so it is safe to begin again under a new id and a better clock.
      } finally {
        // The partition must keep a pop's reply until it has heard that the pop is abandoned.
        if (abandoning) void abandoning.then(() => lane.returnSession(session, number));
        else lane.returnSession(session, number);
      }
    }
  }

  /** Is for a pop whose caller has given up, while a copy of it may be parked or may have leased jobs. It never rejects. */
  #abandon(pop: Command, lane: Lane): Promise<unknown> {
    const call: Call = { kind: "command", slot: pop.slot, body: encode(CommandSchema, { ...pop, abandoned: true }) };
    const request = { call, lane, waitMs: 0, byWorker: false, doubt: true };
    return within(RELEASE_TIMEOUT_MS, undefined, (limit) => this.#settle(request, limit)).catch(ignore); // the leases end anyway
  }

  /** Makes leased jobs that nobody has seen ready again. Their leases do not count as attempts. */
  giveBack(jobs: { lease: string }[]): Promise<void> {
    const release = (limit: AbortSignal) =>
      Promise.allSettled(jobs.map(({ lease }) => this.applyOne({ case: "release", value: { lease, unseen: true } }, {}, limit)));
    return briefly(within(RELEASE_TIMEOUT_MS, undefined, release));
  }

  /** Applies a command of one effect, and gives that effect's result. */
  async applyOne(kind: EffectInit, rest: Pick<Partial<Command>, "slot" | "waitMs"> = {}, signal?: Abort) {
    return (await this.apply({ ...rest, effects: [{ kind }] }, signal)).results[0]!.kind;
  }

  /**
   * Answers a query. It fills in the slots of a query about one name. For any other the caller sets them, and gets MOVED if they
   * do not lie in one partition. A stale read, or a hint, reflects every answer that this driver has had, from whichever node.
   */
  async ask(init: QueryInit, signal?: Abort): Promise<Reply> {
    const query = create(QuerySchema, init);
    query.namespace = this.namespace;
    addressQuery(query);
    const [wanted, byWorker] = [query.consistency, query.kind.case === "awaitStep"];
    for (let pause: Backoff | undefined; ; await (pause ??= new Backoff()).wait(signal)) {
      const [lane, heard] = [this.#lane(query.slot), this.#effectsHeard];
      query.consistency = wanted === Consistency.STALE && lane.effectsCovered < heard ? Consistency.LINEARIZABLE : wanted;
      if (wanted !== Consistency.LINEARIZABLE) [query.partition, query.minIndex] = [lane.partition, lane.index];
      try {
        const reply = await this.#settle({ call: callOf(query), lane, waitMs: query.waitMs, byWorker, doubt: false }, signal);
        if (query.consistency === Consistency.LINEARIZABLE && this.#lane(query.slot) === lane) {
          lane.effectsCovered = Math.max(lane.effectsCovered, heard);
        }
        return reply;
      } catch (error) {
        if (codeOf(error) !== Code.MOVED || this.owner(query.slot).slotEnd < query.slotEnd) throw error;
      }
    }
  }

  #lane(slot: number): Lane {
    return this.#laneOf(this.owner(slot).id);
  }

  #laneOf(partition: number): Lane {
    let lane = this.#lanes.get(partition);
    if (!lane) this.#lanes.set(partition, (lane = new Lane(partition, this.connection.sessionPrefix)));
    return lane;
  }

  /** Makes attempts until one gets a reply other than "try again". */
  async #settle(request: Request, signal?: Abort): Promise<Reply> {
    const { call, lane, waitMs } = request;
    const [writes, weight] = [isCommand(call.kind), call.body.length + REQUEST_BYTES];
    const room = request.byWorker ? undefined : waitMs ? lane.waitingRoom : lane.room;
    const entering = room?.enter(weight, signal) ?? true;
    if (entering !== true && !(await entering)) throw giveUp(signal?.reason, false);
    try {
      let last: Refusal | undefined;
      for (let patienceMs = FIRST_PATIENCE_MS, pause: Backoff | undefined; ;) {
        const ended = signal?.aborted ? signal : this.connection.life;
        if (ended.aborted) throw giveUp(ended.reason, request.doubt, this.connection.barred?.refusal ?? last);
        const answer = await this.connection.attempt(call, waitMs, patienceMs, signal);
        request.doubt ||= writes && (typeof answer === "string" ? answer !== "unsent" : answer.resent);
        if (answer === "timed out") {
          patienceMs = Math.min(2 * patienceMs, MAX_PATIENCE_MS);
          this.connection.note(lane.partition, false);
        }
        if (typeof answer === "string") continue;
        const reply = fromBinary(ReplySchema, answer.reply);
        this.#learn(request, reply, answer.partition, answer.index);
        if (!(last = reply.error)) return reply;
        // A refusal that does not come from the log knows nothing of earlier copies.
        last.outcomeUnknown ||= request.doubt && answer.index === 0n;
        // A query has to be made anew for another partition.
        if (!isRetryable(last.code) || (last.code === Code.MOVED && !writes)) throw new KeelsonError(last);
        request.doubt ||= writes && last.outcomeUnknown;
        await (pause ??= new Backoff()).wait(signal);
      }
    } finally {
      room?.leave(weight);
    }
  }

  #learn({ call, lane }: Request, reply: Reply, partition: number, index: bigint): void {
    const answerer = this.#laneOf(partition);
    if (index > answerer.index) answerer.index = index;
    if (tellsOfSteps(reply)) this.#effectsHeard++;
    // A node that is cut off can still answer stale reads, and is soon overloaded if it leads. So neither proves anything.
    if (reply.error?.code === Code.UNAVAILABLE) this.connection.note(lane.partition, false);
    else if (reply.error?.code !== Code.OVERLOADED && call.kind !== "stale query") this.connection.note(lane.partition, true);
  }
}

/** Whether the caller may conclude from a reply that a step's effects have applied: it has the step's outcome, its run's history, or the run's end. */
function tellsOfSteps({ kind, results }: Reply): boolean {
  const first = results[0]?.kind;
  if (first) return first.case === "claim" && first.value.runs.some((run) => run.history.length > 0);
  if (kind.case === "step") return !!kind.value.event?.effects.length;
  return kind.case === "history" || (kind.case === "run" && kind.value.status >= RunStatus.COMPLETED);
}

function isLonePop({ effects, conditions, step, idempotencyKey }: Command): boolean {
  return effects.length === 1 && effects[0]!.kind.case === "pop" && conditions.length === 0 && !step && !idempotencyKey;
}

/** Waits a little for work that is done for a caller who has given up, and leaves the rest to the background. */
function briefly(work: Promise<unknown>): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, RELEASE_PATIENCE_MS);
    void work.finally(() => (clearTimeout(timer), resolve()));
  });
}

function callOf(query: Query): Call {
  return { kind: query.consistency === Consistency.STALE ? "stale query" : "query", slot: query.slot, body: encode(QuerySchema, query) };
}

/** The cluster checks all else. It cannot check what it is never sent. */
function encode<Schema extends DescMessage>(schema: Schema, message: MessageShape<Schema>): Uint8Array {
  let body;
  try {
    body = toBinary(schema, message);
  } catch (cause) {
    throw invalid(messageOf(cause), { cause });
  }
  if (body.length <= MAX_COMMAND_BYTES) return body;
  throw refuse(Code.TOO_LARGE, `the request has ${body.length} bytes, and the limit is ${MAX_COMMAND_BYTES}: send it in parts`);
}
