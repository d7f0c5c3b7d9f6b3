import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { Bell, Backoff, ignore, paced, within, type Abort } from "../async.js";
import { enclosing } from "../enclosing.js";
import { codeOf, interrupted, invalid, KeelsonError, messageOf, refuse } from "../errors.js";
import type { Partition } from "../gen/api/cluster_pb.js";
import { CommandSchema, Consistency, QuerySchema, RequestIdSchema } from "../gen/api/command_pb.js";
import type { Answer, Command, EffectSchema, Reply } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import { IdPolicy, RunStatus, StepKind } from "../gen/api/runs_pb.js";
import { create, toBinary } from "../protobuf.js";
import type { Activation, ClaimSchema, RenewResult } from "../gen/api/workers_pb.js";
import { LONG_AGO_MS } from "./clock.js";
import type { Connection } from "./connection.js";
import { Lane, REQUEST_BYTES } from "./lane.js";
import { MAX_COMMAND_BYTES, MAX_WAIT_MS } from "./limits.js";
import { OwnEnds } from "./own-ends.js";
import { Request } from "./request.js";
import { addressCommand, addressQuery, nameSlot } from "./route.js";
import { Pass } from "./throttle.js";
import { Turns, type Prefetched, type Turn } from "./turn.js";

/** The reads that handlers and steps make. */
const PACED_QUERIES = new Set<string | undefined>(["get", "scan", "read", "describeStream"]);

/** A job that nobody wants gets its attempt back even after its lease, so this many efforts to give one back outlast an outage. */
const [MAX_PATIENT_CLEAN_UPS, PATIENT_CLEAN_UP_MS] = [256, 600_000];
/** Bounds any further effort, and a caller's wait for one. */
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

/** What some commands need beyond their message. */
interface Sending {
  /** The turn in which the command's key was read. */
  turn?: Turn;
  /** It is a lone pop. */
  pop?: boolean;
  /** Is given the reply before any later answer is taken in, and is told whether the command was ever in doubt. */
  onReply?(reply: Reply, doubt: boolean): void;
}

/** A run that has been claimed, and the keys that have come with it. Those must be used or dropped. */
export interface Claimed {
  activation: Activation;
  keys: Prefetched[];
}

/**
 * Sends the commands and queries of one namespace, and repeats them until they are settled or their signal aborts.
 *
 * Every rejection is a KeelsonError whose `outcomeUnknown` can be trusted: it is false only if no attempt went unanswered, or
 * if the refusal is the one that the partition recorded.
 */
export class Driver {
  #cleanUps = 0;
  readonly turns: Turns = new Turns(this);
  /** These are told whenever a nearly full disk refuses a request of a worker, which is then sent again. */
  readonly onFullDisk = new Set<(why: string) => void>();
  readonly #lanes = new Map<number, Lane>();
  /**
   * Counts the steps with effects that it has been told of. Those may lie in a partition that has given it no index since,
   * so the next stale read in each is made linearizable.
   */
  #effectsHeard = 0;

  constructor(
    readonly connection: Connection,
    readonly namespace: string,
  ) {}

  /**
   * Whether the cluster has been raised to this format, or a later one. From then on a command may use what came with it:
   * the driver waits for a partition that has yet to follow.
   */
  hasFormat(format: number): boolean {
    return this.connection.layout.format >= format;
  }

  /** The partition that owns a slot. */
  owner(slot: number): Partition {
    const all = this.connection.layout.partitions;
    let low = 0;
    let high = all.length - 1;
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
  apply(init: CommandInit, signal?: Abort, turn?: Turn): Promise<Reply> {
    const reply = this.#apply(init, signal, { turn });
    OwnEnds.note(this, init, reply);
    return reply;
  }

  /**
   * Applies a lone pop, which the node abandons if the connection ends first. So if the pop was `repeated`, its jobs may have been
   * given back, and must be extended before anybody sees them.
   */
  async pop(init: CommandInit, signal?: Abort): Promise<{ reply: Reply; repeated: boolean }> {
    let repeated = false;
    const reply = await this.#apply(init, signal, { pop: true, onReply: (_, doubt) => (repeated = doubt) });
    return { reply, repeated };
  }

  /** Applies a claim. Its keys are taken in at once, since the order of answers says whether they are out of date. */
  async claim(
    value: MessageInitShape<typeof ClaimSchema>,
    slot: number,
    waitMs: number,
    signal: Abort,
  ): Promise<{ claimed: Claimed[]; renewal?: RenewResult }> {
    let claimed: Claimed[] = [];
    let renewal: RenewResult | undefined;
    const onReply = ({ results }: Reply) => {
      if (results[0]?.kind.case !== "claim") return;
      const { runs, partition, index } = results[0].kind.value;
      renewal = results[0].kind.value.renewal;
      const fresh = this.#lanes.get(partition)?.index === index;
      claimed = runs.map((activation) => ({ activation, keys: activation.prefetched.map((key) => this.turns.receive(key, fresh)) }));
    };
    await this.#apply({ slot, waitMs, effects: [{ kind: { case: "claim", value } }] }, signal, { onReply });
    return { claimed, renewal };
  }

  async #apply(init: CommandInit, signal: Abort | undefined, { turn, pop, onReply }: Sending): Promise<Reply> {
    const command = create(CommandSchema, init);
    command.namespace = this.namespace;
    if (command.waitMs > 0) command.zone = this.connection.zone; // The leader gives work to those near it first.
    try {
      addressCommand(command);
    } catch (error) {
      turn?.pass();
      throw error;
    }
    const lane = this.#lane(command.slot);
    const byWorker = !!command.step || WORKERS_EFFECTS.includes(command.effects[0]?.kind.case);
    const pass = Pass.for(command, lane.throttles);
    const entering = pass?.enter(signal) ?? true;
    if (entering !== true) {
      const endWait = enclosing.getStore()?.beginWait?.();
      const entered = await entering;
      endWait?.();
      if (!entered) {
        turn?.pass();
        pass!.leave();
        throw interrupted(signal?.reason, false, pass!.refusal);
      }
    }
    for (let pause: Backoff | undefined; ; await (pause ??= new Backoff()).wait(signal)) {
      const session = lane.borrowSession(command.waitMs > 0);
      const number = session.begin();
      let request: Request | undefined;
      let reply: Reply | undefined;
      let abandoning: Promise<unknown> | undefined;
      let beginsAgain = false;
      const firstSentMs = this.connection.clock.now();
      try {
        command.endsTurn = turn?.numberToEnd() ?? 0n;
        command.id = create(RequestIdSchema, {
          session: session.id,
          number: BigInt(number),
          doneBelow: BigInt(session.doneBelow),
          firstSentMs,
        });
        request = new Request(this, lane, pop ? "pop" : "command", command, encode(CommandSchema, command), byWorker, signal);
        request.renewal = renewalIn(command);
        request.pass = pass;
        const first = request.attempt();
        turn?.sent(command);
        reply = request.judge(await first);
        while (!reply) reply = request.judge(await request.attempt());
        if (mayReplaceRun(command)) this.#effectsHeard++;
        onReply?.(reply, request.doubt);
        return reply;
      } catch (error) {
        request?.end(); // The abandoning may need its room.
        if (request?.doubt && isLonePop(command)) await briefly((abandoning = this.#abandon(command, lane)));
        if (codeOf(error) !== Code.TOO_OLD) throw error;
        this.connection.clock.set((error as KeelsonError).refusal.timeMs);
        if (request?.doubt && firstSentMs !== LONG_AGO_MS) throw error;
        // Every copy was refused, so it is safe to begin again under a new id and a better clock.
        beginsAgain = true;
      } finally {
        request?.end();
        if (!beginsAgain) pass?.leave();
        this.turns.noteCommand(command, turn);
        turn?.answered(!!reply && !(reply.kind.case === "step" && (reply.kind.value.tooEarly || reply.kind.value.refusal)));
        // The partition must keep a pop's reply until it has heard that the pop is abandoned.
        if (abandoning) void abandoning.then(() => lane.returnSession(session, number));
        else lane.returnSession(session, number);
      }
    }
  }

  /** Is for a pop whose caller has given up, while a copy of it may be parked or may have leased jobs. It never rejects. */
  #abandon(pop: Command, lane: Lane): Promise<unknown> {
    const body = encode(CommandSchema, { ...pop, abandoned: true });
    const settle = async (limit: AbortSignal) => {
      const request = new Request(this, lane, "command", { slot: pop.slot, waitMs: 0 }, body, false, limit);
      try {
        while (!request.judge(await request.attempt()));
      } finally {
        request.end();
      }
    };
    return this.#cleanUp(settle);
  }

  async #cleanUp(work: (limit: AbortSignal) => Promise<unknown>): Promise<void> {
    await within(++this.#cleanUps > MAX_PATIENT_CLEAN_UPS ? RELEASE_TIMEOUT_MS : PATIENT_CLEAN_UP_MS, undefined, work).catch(ignore);
    this.#cleanUps--;
  }

  /** Makes leased jobs that nobody has seen ready again. Their leases do not count as attempts. */
  giveBack(jobs: { lease: string }[]): Promise<void> {
    return briefly(this.giveBackAndWait(jobs));
  }

  /** Is `giveBack` for a caller who has time for the answer. It never rejects. */
  giveBackAndWait(jobs: { lease: string }[]): Promise<unknown> {
    const release = (limit: AbortSignal) =>
      Promise.allSettled(jobs.map(({ lease }) => this.applyOne({ case: "release", value: { lease, unseen: true } }, {}, limit)));
    return within(RELEASE_TIMEOUT_MS, undefined, (limit) => Promise.race([this.#cleanUp(release), new Bell().next(limit)]));
  }

  /** Applies a command of one effect, and gives that effect's result. */
  applyOne(kind: EffectInit, { slot, waitMs }: Pick<Partial<Command>, "slot" | "waitMs"> = {}, signal?: Abort) {
    return this.apply({ slot, waitMs, effects: [{ kind }] }, signal).then((reply) => reply.results[0]!.kind);
  }

  /**
   * Answers a query. It fills in the slots of a query about one name. For any other the caller sets them, and gets MOVED if they
   * do not lie in one partition. A stale read, or a hint, reflects every answer that this driver has had, from whichever node.
   */
  async ask(init: QueryInit, signal?: Abort): Promise<Reply> {
    const query = create(QuerySchema, init);
    query.namespace = this.namespace;
    addressQuery(query);
    const wanted = query.consistency;
    // Such a wait is asked again if it brings nothing, so it can just as well not wait.
    if (query.waitMs === MAX_WAIT_MS && query.kind.case !== "awaitStep" && query.kind.case !== "describeQueue") {
      const lane = this.#lane(query.slot);
      const room = lane.waitingRooms[query.kind.case === "read" ? "records" : "news"];
      if (!room.hasSpace(2 * REQUEST_BYTES)) {
        await lane.untilPoll(signal);
        if (!room.hasSpace(2 * REQUEST_BYTES)) query.waitMs = 0;
      }
    }
    for (let pause: Backoff | undefined; ; await (pause ??= new Backoff()).wait(signal)) {
      const lane = this.#lane(query.slot);
      const heard = this.#effectsHeard;
      query.consistency = wanted === Consistency.STALE && lane.effectsCovered < heard ? Consistency.LINEARIZABLE : wanted;
      if (wanted !== Consistency.LINEARIZABLE) {
        query.partition = lane.partition;
        query.minIndex = lane.index;
      }
      const kind = query.consistency === Consistency.STALE ? "stale query" : "query";
      const request = new Request(this, lane, kind, query, encode(QuerySchema, query), query.kind.case === "awaitStep", signal);
      if (query.turn) request.onLateReply = (reply) => this.turns.handBack(reply);
      try {
        let reply;
        while (!(reply = request.judge(await request.attempt())));
        this.turns.noteQuery(query);
        if (query.consistency === Consistency.LINEARIZABLE && this.#lane(query.slot) === lane) {
          lane.effectsCovered = Math.max(lane.effectsCovered, heard);
        }
        return PACED_QUERIES.has(query.kind.case) ? paced(reply, signal) : reply;
      } catch (error) {
        if (codeOf(error) !== Code.MOVED || this.owner(query.slot).slotEnd < query.slotEnd) throw error;
      } finally {
        request.end();
      }
    }
  }

  /** Gives a test of whether a slot's partition has been spared the answer "unavailable" since now. */
  staysAvailable(slot: number): () => boolean {
    const lane = this.#lane(slot);
    const before = lane.unavailable;
    return () => lane.unavailable === before;
  }

  #lane(slot: number): Lane {
    return this.#laneOf(this.owner(slot).id);
  }

  #laneOf(partition: number): Lane {
    let lane = this.#lanes.get(partition);
    if (!lane) this.#lanes.set(partition, (lane = new Lane(partition, this.connection.sessionPrefix)));
    return lane;
  }

  /** Notes what later reads must reflect. */
  learn({ partition, index }: Answer, reply: Reply): void {
    const answerer = this.#laneOf(partition);
    if (index > answerer.index) answerer.index = index;
    if (tellsOfSteps(reply)) this.#effectsHeard++;
  }
}

/** Whether the caller may conclude from a reply that a step's effects have applied: it has the step's outcome, its run's history, or the run's end. */
function tellsOfSteps({ kind, results, error }: Reply): boolean {
  const first = results[0]?.kind;
  if (first) return first.case === "claim" && first.value.runs.some((run) => run.history.length > 0);
  const code = (kind.case === "step" ? kind.value.refusal : error)?.code;
  if (code === Code.RUN_ENDED || code === Code.WRONG_STATUS || code === Code.ALREADY_EXISTS) return true;
  if (kind.case === "step") return !!kind.value.event?.effects.length || kind.value.event?.kind === StepKind.WAIT; // It may be for a child.
  if (kind.case === "listRuns" || kind.case === "update") return true; // A list tells by its count, and by what it lacks, too.
  if (kind.case === "listBulks") return true; // A bulk action may have ended runs.
  return kind.case === "history" || kind.case === "countRuns" || (kind.case === "run" && kind.value.status >= RunStatus.COMPLETED);
}

/** Whether a command's success may tell that an earlier run with some id has ended. */
function mayReplaceRun({ effects }: Command): boolean {
  return effects.some(({ kind }) =>
    kind.case === "start"
      ? Math.max(kind.value.ifEnded, kind.value.ifRunning) >= IdPolicy.REPLACE
      : kind.case === "signal" && !!kind.value.start,
  );
}

/** Whether a command only renews a lease: a worker's, a job's or a group member's. That is urgent unless the lease dozes or ends. */
function renewalIn({ effects, conditions, step }: Command): Request["renewal"] {
  if (effects.length !== 1 || conditions.length > 0 || step) return undefined;
  const { kind } = effects[0]!;
  if (kind.case === "renew") return kind.value.dozeMs || kind.value.giveUp ? "idle" : "urgent";
  return kind.case === "extend" || kind.case === "syncGroup" ? "urgent" : undefined;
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
