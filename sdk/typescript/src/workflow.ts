import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Client } from "./client.js";
import { decode, encode, json, millis, type Codec, type Stored, type UnlessText } from "./codec.js";
import { partOf, type EffectInit } from "./driver/driver.js";
import { MAX_WAIT_MS } from "./driver/limits.js";
import type { Branch } from "./engine/branch.js";
import { afterApplying, codeOf, invalid, KeelsonError, messageOf } from "./errors.js";
import { Failure } from "./failure.js";
import { Code } from "./gen/api/errors_pb.js";
import { IdPolicy as Policy, RunStatus, type RunInfo, type StartSchema } from "./gen/api/runs_pb.js";
import type { Finish } from "./gen/api/workers_pb.js";
import { Origin } from "./given.js";
import { checkOptions } from "./options.js";
import type { Sealer } from "./payload.js";
import type { Queue } from "./queue.js";
import { Run, type ChildOptions } from "./run.js";
import type { RunOptions, ScheduleOptions } from "./runs.js";
import { write, type Answer, type Scope, type WriteOptions } from "./scope.js";
import { tagsOf, type Tags } from "./search.js";
import { checkDropping, describe, droppedPart, encodeSettled, writtenOver } from "./write-back.js";

/**
 * A workflow's code. `Run` says what it may do.
 *
 * If it throws, the run's compensations are done, and it fails for good. But a `TypeError`, `ReferenceError`, `RangeError` or
 * `SyntaxError` is taken for a bug. That blocks the run, and so does code that misuses its `Run`, or does not fit the run's input
 * or history. A blocked run goes on by itself when mended code is deployed.
 */
export type WorkflowCode<In, Out> = (run: Run<In>, input: In) => Promise<Out>;

/** How a workflow's input and result are stored, and where its runs come from. */
export interface WorkflowOptions<In, Out> {
  /** The default is that of the queue, or else JSON. */
  input?: Codec<In>;
  /** The default is JSON. */
  output?: Codec<Out>;
  /**
   * Has workers turn each job of this queue into a run, with the job's payload as its input. The pop, the ack and the start are one
   * log entry. `PushOptions.runId` names the run.
   */
  queue?: Queue<In>;
}

/** Describes a workflow's code. */
export interface CodeOptions {
  /**
   * Numbers the code. Raise it with each change to the workflow's steps, and put the change behind `Run.versionAtLeast`. Old and new
   * workers can then run side by side, and a deploy can be rolled back. The default is 0.
   */
  version?: number;
  /**
   * A run that continues as new is blocked if its input has a field that the codec strips, unless code of a lower version has made that
   * input. These fields may go, such as those that callers send and the code ignores. They are named as in `PutOptions`.
   */
  dropping?: readonly string[];
}

/**
 * What a start does if a run already has its id. One that refuses it fails as `"already_exists"`.
 *
 * By default, a start with the same workflow and input as that run is a repeat, and gives that run. Any other is refused. So a start is
 * safe to repeat, and nobody gets the result of another's input.
 *
 * - `"use_existing"` gives the existing run whatever its input, if it is of the same workflow.
 * - `"fail"` refuses even a repeat.
 * - `"replace"` starts a new run. A live one is terminated, which needs the same right as `Runs.terminate`.
 * - `"replace_if_failed"` replaces an ended run that did not complete, and is otherwise like the default.
 */
export type IdPolicy = Exclude<Lowercase<keyof typeof Policy>, "unspecified">;

/** The answer to a start. */
export interface Started {
  /** Tells the run from others that have had, or will have, its id. See `RunOptions`. */
  uid: string;
  /** False if an existing run stands in for this start. */
  created: boolean;
}

/** A start that a signal carries along. See `SignalOptions.start`. */
export class NewRun {
  /** @internal */
  readonly message: () => StartInit;

  /** @internal */
  constructor(message: () => StartInit) {
    this.message = message;
  }
}

type StartInit = MessageInitShape<typeof StartSchema>;

/** When a run may begin, and what happens if its id is taken. The default is at once. */
export interface StartOptions {
  /** Only after so long. */
  delayMs?: number;
  /** Ready runs of one workflow take turns by this key, so that one tenant cannot starve the rest. Limits can name it. */
  fairnessKey?: string;
  /** For finding the run. A start that gives an existing run leaves that one's as they are. */
  tags?: Tags;
  /** For an id whose run is live. */
  ifRunning?: Exclude<IdPolicy, "replace_if_failed">;
  /** For an id whose run has ended. */
  ifEnded?: IdPolicy;
}

/** Defines a workflow, for those who start it and for `runWorker`. There is nothing to register with the cluster. */
export function workflow<In = void, Out = void>(
  name: string,
  code: WorkflowCode<In, Out>,
  options?: CodeOptions & { input?: never; output?: never; queue?: never },
): Implementation<Stored<In>, Stored<Out>>;
/** Defines a workflow with codecs or a queue. */
export function workflow<In = void, Out = void>(
  name: string,
  code: WorkflowCode<In, Out>,
  options: WorkflowOptions<In, Out> & CodeOptions,
): Implementation<In, Out>;
/** Declares a workflow whose code is elsewhere, perhaps in another language. If its input or result is a string, name the codecs. */
export function workflow<In = void, Out = void>(
  name: string,
  ...codecs: [...UnlessText<In>, ...UnlessText<Out>] extends [] ? [] : [options: never]
): Workflow<Stored<In>, Stored<Out>>;
/** Declares a workflow with codecs or a queue. */
export function workflow<In = void, Out = void>(name: string, options: WorkflowOptions<In, Out>): Workflow<In, Out>;
export function workflow<In, Out>(
  name: string,
  second?: WorkflowCode<In, Out> | WorkflowOptions<In, Out>,
  third?: WorkflowOptions<In, Out> & CodeOptions,
) {
  if (typeof second === "function") checkOptions(third, "input", "output", "queue", "version", "dropping");
  return typeof second === "function" ? new Implementation(name, third, second, third) : new Workflow(name, second);
}

/** A handle on a durable function. Each execution is a run, with an id whose route decides where its history lives. */
export class Workflow<In, Out> {
  /** As it was declared. */
  readonly name: string;
  /** How its input is stored. */
  readonly input: Codec<In>;
  /** How its result is stored. */
  readonly output: Codec<Out>;
  /** The queue whose jobs become its runs. */
  readonly queue?: Queue<In>;

  /** @internal */
  constructor(name: string, { input, output, queue }: WorkflowOptions<In, Out> = {}) {
    this.name = name;
    this.input = input ?? queue?.codec ?? json;
    this.output = output ?? json;
    this.queue = queue;
  }

  /** Gives a declared workflow its code, for `runWorker`. */
  implement(code: WorkflowCode<In, Out>, options?: CodeOptions): Implementation<In, Out> {
    checkOptions(options, "version", "dropping");
    return new Implementation(this.name, this, code, options);
  }

  /** Begins a run. By default it is safe to repeat, and fails as `"already_exists"` if a run with another input has the id. */
  start<S extends Scope>(scope: S, id: string, input: In, options: StartOptions & WriteOptions = {}): Promise<Answer<S, Started>> {
    return write<S, Started>(scope, () => this.startEffect(id, input, options), options);
  }

  /** Describes the run that a signal is to start if it needs one. */
  newRun(input: In, options: Omit<StartOptions, "ifRunning" | "ifEnded"> = {}): NewRun {
    return new NewRun(() => this.#startMessage("", input, options));
  }

  /** Is `start`, and then `result` for the run that it gave. */
  async execute(client: Client, id: string, input: In, options?: StartOptions & WriteOptions): Promise<Out> {
    const { uid } = await this.start(client, id, input, options);
    return this.result(client, id, { uid, signal: options?.signal });
  }

  /**
   * Waits until a run has ended, and gives its result or throws its `Failure`. Without a uid, it keeps to the first run that it finds
   * with the id, and also waits for one that has not started yet. If it is given up, the run goes on, so the error's outcome is unknown.
   */
  async result(client: Client, id: string, options: RunOptions = {}): Promise<Out> {
    checkOptions(options, "uid");
    let { uid, signal } = options;
    let run: RunInfo | undefined;
    let wasFree = false;
    // It learns the uid before it waits, since a copy of a query that is sent again without one may find a later run.
    for (let waitMs = uid ? MAX_WAIT_MS : 0; !run || run.status < RunStatus.COMPLETED; waitMs = MAX_WAIT_MS) {
      try {
        const kind = { case: "describeRun", value: { runId: id, uid } } as const;
        run = partOf(await client.driver.ask({ waitMs, kind }, signal), "run");
        uid = run.uid;
        if (wasFree && run.previousUid) [uid, run] = [run.previousUid, undefined]; // That one has come and gone meanwhile.
      } catch (error) {
        if (uid || codeOf(error) !== Code.NOT_FOUND) throw endUnseen(id, error);
        wasFree = true;
      }
    }
    if (run.workflow !== this.name) throw invalid(`the run "${id}" is of the workflow "${run.workflow}", not "${this.name}"`);
    const { failure, result } = run;
    if (failure) throw new Failure(afterApplying(() => client.sealer.openFailure(failure)));
    return afterApplying(() => decode(this.output, client.sealer.open(result), "the result of the run", id));
  }

  /** Starts a run at each time that a cron expression names, such as "0 6 * * 1-5". It replaces any schedule of that name. */
  async schedule(client: Client, name: string, cron: string, input: In, options: ScheduleOptions = {}): Promise<void> {
    checkOptions(options, "zone", "onlyLatest");
    if (!cron) throw invalid(`the schedule "${name}" has no cron expression: to remove it, use client.runs.unschedule`);
    const { zone, onlyLatest = false, ...rest } = options;
    if (typeof onlyLatest !== "boolean")
      throw invalid(`the option "onlyLatest" must be true or false, and is of the type ${typeof onlyLatest}`);
    if (zone === "") throw invalid('the option "zone" is empty: give it a value, or leave it out');
    const schedule = { name, cron, zone, onlyLatest, workflow: this.name };
    await client.write(() => ({ case: "schedule", value: { ...schedule, input: encodeSettled(this.input, input) } }), rest);
  }

  /** @internal */
  startEffect(runId: string, input: In, options: StartOptions, detached = false): EffectInit {
    const start = this.#startMessage(runId, input, options);
    if (detached) start.detached = true;
    return { case: "start", value: start };
  }

  #startMessage(runId: string, input: In, options: ChildOptions): StartInit {
    checkOptions(options, "delayMs", "fairnessKey", "ifRunning", "ifEnded", "tags", "detached");
    const { delayMs, fairnessKey, ifRunning, ifEnded, tags } = options;
    const others = { ifRunning: policyOf(ifRunning), ifEnded: policyOf(ifEnded), tags: tagsOf(tags) };
    return {
      runId,
      workflow: this.name,
      input: encodeSettled(this.input, input),
      delayMs: millis("delayMs", delayMs),
      fairnessKey,
      ...others,
    };
  }
}

function policyOf(name: IdPolicy | undefined): Policy {
  const policy = Policy[(name ?? "unspecified").toUpperCase() as keyof typeof Policy];
  if (policy === undefined) throw invalid(`"${name}" is not a policy for a run id`);
  return policy;
}

/** A workflow with its code. */
export class Implementation<In, Out> extends Workflow<In, Out> {
  /** That of its code. */
  readonly version: number;
  readonly #code: WorkflowCode<In, Out>;
  readonly #dropping?: readonly string[];

  /** @internal */
  constructor(
    name: string,
    options: WorkflowOptions<In, Out> | undefined,
    code: WorkflowCode<In, Out>,
    { version = 0, dropping }: CodeOptions = {},
  ) {
    super(name, options);
    if (version >>> 0 !== version)
      throw invalid(`the version of the workflow "${name}" is ${version}, and must be a whole number from 0 to below 2^32`);
    checkDropping(dropping);
    this.version = version;
    this.#dropping = dropping;
    this.#code = code;
  }

  /** @internal */
  play(client: Client | undefined, sealer: Sealer, main: Branch, input: Uint8Array): Promise<Finish["outcome"]> {
    let data: Uint8Array, decoded: In;
    try {
      data = sealer.open(input);
      decoded = this.input.decode(data);
    } catch (error) {
      return main.run.mismatch(`its input does not fit the code: ${messageOf(error)}`);
    }
    const origin = new Origin(main.run.activation);
    const { maker } = origin;
    // Only a higher version tells a field that this code has given up from one that newer code has added.
    const unread = maker !== undefined && maker >= this.version && droppedPart(this.input, data, this.#dropping);
    if (unread)
      return main.run.mismatch(`version ${maker} has made its input, of which this code would drop "${unread.path}": ${describe(unread)}`);
    // A caller may send more than a run reads, which loses nothing as long as the input stays.
    const replacing = (sealed: Uint8Array) => {
      const written = sealer.open(sealed);
      const next = writtenOver(this.input, data, written, this.#dropping, (loss) => origin.guards(loss, this.version));
      if ("fate" in next) return `continuing as new would erase "${next.path}" of its input: ${describe(next)}`;
      return { input: next === written ? sealed : sealer.seal(next), givenNames: origin.namesIn(data, next) };
    };
    return Run.play(client, sealer, main, this.input, replacing, async (run) => encode(this.output, await this.#code(run, decoded)));
  }
}

/** "Not applied" is true of a wait for a run, but a caller would take it to be about the run. */
function endUnseen(id: string, error: unknown): unknown {
  if (!(error instanceof KeelsonError) || error.code === "invalid") return error;
  const message = `the run "${id}" was not seen to end, and client.runs.describe says why: ${error.refusal.message}`;
  return new KeelsonError({ ...error.refusal, message, outcomeUnknown: true }, { cause: error.cause });
}
