import { toJson, type JsonValue } from "@bufbuild/protobuf";
import type { Client } from "./client.js";
import { dateOf } from "./codec.js";
import { partOf } from "./driver/driver.js";
import { compareNames, merge, spanOf } from "./driver/spans.js";
import { kindName, placeName, type StepKind } from "./engine/history.js";
import { Failure } from "./failure.js";
import { Control_Action, OwedCompensation as Owed, RunStatus as Status } from "./gen/api/runs_pb.js";
import type { ListSchedulesResult_Entry, OpenStep as OpenStepMessage, RunInfo as RunMessage } from "./gen/api/runs_pb.js";
import { HistoryResultSchema, type Event } from "./gen/api/workers_pb.js";
import { limitOf, type Limit } from "./limits.js";
import { checkOptions } from "./options.js";
import type { Sealer } from "./payload.js";
import type { RequestOptions } from "./scope.js";
import { countRuns, listRuns, type RunFilter, type Tags } from "./search.js";
import { wordOf } from "./words.js";

/** Where a run stands. A ready one needs a worker. One waits for a signal, a timer, a retry, a child, another partition or a limit. */
export type RunStatus = Exclude<Lowercase<keyof typeof Status>, "unspecified">;

/**
 * Why a run may have left standing what it should have undone. With "failed", a compensation has failed for good, or a terminate
 * has left one undone. With "in_doubt", nothing shows whether all was undone. Such a run is listed in `undelivered` too.
 */
export type OwedCompensation = Exclude<Lowercase<keyof typeof Owed>, "unspecified">;

/** What a run is doing, or why it is not. */
export interface RunInfo {
  /** The id that it was started with. */
  id: string;
  /** Tells it from other runs that have had the id. See `RunOptions`. */
  uid: string;
  /** That of the run which it has replaced. */
  previousUid?: string;
  /** Its workflow's name. */
  workflow: string;
  /** Where it stands. */
  status: RunStatus;
  /** By the cluster's clock. */
  createdAt: Date;
  /** When it ended, if it has. */
  endedAt?: Date;
  /** Why it ended, is paused, or is blocked until other code can continue it. */
  failure?: Failure;
  /** What it waits for. */
  openSteps: OpenStep[];
  /** The names of the first few signals and updates that it has been sent, and has not waited for. Lists leave them out. */
  unreadSignals: string[];
  /** How many updates it has taken and not answered. */
  unansweredUpdates: number;
  /** How many of its signals have become dead letters of `undelivered`. */
  undeliveredSignals: number;
  /** Set if it may have left standing what it should have undone. It stays when its dead letter is discarded. */
  owedCompensation?: OwedCompensation;
  /** How many jobs, schedules and starts from an outbox have asked for this same run after it had started. */
  repeatedStarts: number;
  /** How many workers have died or frozen while they held it, since it last got on. */
  lostLeases: number;
  /** When a delayed start, or the back-off of a blocked run, is over. */
  wakeAt?: Date;
  /** Counts those recorded since it last continued as new. */
  steps: number;
  /** How often it has continued as new. */
  generation: number;
  /** The version of the code under which it last ran. */
  version: number;
  /** The lowest version that can continue it. */
  needsVersion: number;
  /** Whether it has been told to cancel. */
  cancelRequested: boolean;
  /** The name of the worker that holds it. */
  worker?: string;
  /** Whether any live worker handles its workflow. */
  served: boolean;
  /** The run that started it as a child. */
  parentId?: string;
  /** Counts the children that it has created, has not detached, and has yet to see end. A failed or stopped one counts until its own have ended. */
  unfinishedChildren: number;
  /** The ids of the first few. Lists leave them out. */
  unfinishedChildIds: string[];
  /** Whether its compensations wait for them. See `Runs.stopWaiting`. */
  awaitsChildren: boolean;
  /** Set while nearly full disks refuse its steps. It says whose they are. Lists leave it out. */
  diskFull?: string;
  /** As it was started. */
  fairnessKey?: string;
  /** As its start and its steps have set them. */
  tags: Tags;
  /** The limit that keeps it from beginning. */
  heldBy?: Limit;
}

/** What every step has. */
export interface StepIdentity {
  /** Where the step stands in its run, such as "2" or "4.1/0". */
  place: string;
  /** As the workflow's code named it. */
  name: string;
  /** What sort of step it is. */
  kind: StepKind;
}

/** A step that has begun and has no outcome yet. */
export interface OpenStep extends StepIdentity {
  /** The signal that it waits for. */
  signal?: string;
  /** The child that it waits for. */
  childId?: string;
  /** The signals and updates that a select waits for. */
  signals: string[];
  /** The children that a select waits for. */
  childIds: string[];
  /** When its timer fires, or its next attempt may begin. */
  wakeAt?: Date;
  /** Counts those that have failed. */
  attempts: number;
  /** How the last one failed. */
  lastError?: string;
  /** Its writes are on their way to another partition. */
  remote: boolean;
}

/** A recorded step. */
export interface StepRecord extends StepIdentity {
  /** By the cluster's clock. */
  time: Date;
  /** As it is stored. */
  result: Uint8Array;
  /** The result is left out, since it came from a call in a branch when the history was full. The run has it. */
  resultOmitted?: true;
  /** What it threw. */
  failure?: Failure;
  /** Its writes, such as a "put" to some key. Those through the outbox are `sent`. */
  effects: { kind: string; name: string; sent: boolean }[];
  /** It undoes an earlier step. */
  compensating: boolean;
}

/** All that a run has recorded since it last continued as new. */
export interface History {
  /** Where the run stands. */
  run: RunInfo;
  /** As it is stored. */
  input: Uint8Array;
  /** In the order in which they were recorded. */
  steps: StepRecord[];
  /** Gives the same JSON as the HTTP API, which can be saved, and checked against new code with `checkHistory`. */
  toJSON(): JsonValue;
}

/** Chooses among the runs that have had one id. The default is the latest. */
export interface RunOptions extends RequestOptions {
  /** From the run's start or its description. The request then reaches that run, and never one that has replaced it. */
  uid?: string;
}

/** Options of an operator's order to a run. */
export interface ControlOptions extends RunOptions {
  /** Is shown with the run. */
  reason?: string;
}

/** Say when a schedule starts its runs. */
export interface ScheduleOptions extends RequestOptions {
  /**
   * The time zone whose clocks the expression goes by, such as "America/Chicago". The default is UTC. A time that the clocks skip runs
   * at the end of the gap, and one that they repeat runs the first time. With `*` as the hour, it runs whenever they show its time.
   */
  zone?: string;
  /** Starts one run after an outage or a restore, for the latest time that was missed. Otherwise each gets its run. */
  onlyLatest?: boolean;
}

/** What `Workflow.schedule` has set up. */
export interface Schedule {
  /** The schedule's own name. */
  name: string;
  /** When it starts runs. */
  cron: string;
  /** The name of their workflow. */
  workflow: string;
  /** When it starts the next. */
  nextAt?: Date;
  /** Its time zone, if it was given one. */
  zone?: string;
  /** Whether it makes up for only the latest of the times that it has missed. */
  onlyLatest: boolean;
}

/** See `Client.runs`. A run that has not started, or whose retention is over, is `"not_found"`. */
export class Runs {
  readonly #client: Client;

  /** @internal */
  constructor(client: Client) {
    this.#client = client;
  }

  /** Says what a run is doing, or why it is not. */
  async describe(runId: string, options: RunOptions = {}): Promise<RunInfo> {
    checkOptions(options, "uid");
    const { uid, signal } = options;
    return runInfoOf(
      partOf(await this.#client.driver.ask({ kind: { case: "describeRun", value: { runId, uid } } }, signal), "run"),
      this.#client.sealer,
    );
  }

  /** Gives a run's recorded steps. */
  async history(runId: string, options: RunOptions = {}): Promise<History> {
    checkOptions(options, "uid");
    const { uid, signal } = options;
    const history = partOf(await this.#client.driver.ask({ kind: { case: "history", value: { runId, uid } } }, signal), "history");
    const toJSON = () => toJson(HistoryResultSchema, history);
    const { sealer } = this.#client;
    const steps = history.events.map((event) => stepRecordOf(event, sealer));
    return { run: runInfoOf(history.run!, sealer), input: sealer.show(history.input), steps, toJSON };
  }

  /**
   * Yields runs from all partitions, the newest first. But with an `idPrefix` they are in the order of their ids, unless the filter has
   * tags, or asks for runs that are failing, paused, failed, canceled or terminated.
   */
  async *list(filter: RunFilter = {}): AsyncGenerator<RunInfo, void> {
    for await (const run of listRuns(this.#client.driver, filter)) yield runInfoOf(run, this.#client.sealer);
  }

  /** Counts what `list` would yield. With `unfinished`, that is what a bulk action with the filter would come to now. */
  async count(filter: RunFilter = {}): Promise<number> {
    return countRuns(this.#client.driver, filter);
  }

  /** Makes the waits and further steps of the run and its children fail as canceled, so that they can compensate. A call finishes its attempt first. */
  cancel(runId: string, options?: ControlOptions): Promise<void> {
    return this.#control(runId, Control_Action.CANCEL, options);
  }

  /** Ends the run and its children without any more of their code, so without their compensations. */
  terminate(runId: string, options?: ControlOptions): Promise<void> {
    return this.#control(runId, Control_Action.TERMINATE, options);
  }

  /** Takes the run from its worker. It keeps its signals and timers, but takes no step. */
  pause(runId: string, options?: ControlOptions): Promise<void> {
    return this.#control(runId, Control_Action.PAUSE, options);
  }

  /** Undoes a pause, and cuts short the back-off of a blocked run. */
  resume(runId: string, options?: RunOptions): Promise<void> {
    return this.#control(runId, Control_Action.RESUME, options);
  }

  /**
   * Lets a run's compensations go ahead, though children that they wait for have not ended. Those stay canceled, but what they still
   * do may come after the compensations. It is refused for a run that does not wait so.
   */
  stopWaiting(runId: string, options?: RunOptions): Promise<void> {
    return this.#control(runId, Control_Action.STOP_WAITING, options);
  }

  /**
   * Starts a run with the input of a paused or ended one, and its history before a step of the main line, counted from 0. The new
   * id must have the route of the old. The fork's calls get new keys. It takes over the effects of the steps that it copies, and
   * their compensations: if there are any, a paused source is terminated, and no other fork of it may copy one.
   * It then takes over all of the source's unfinished children as well.
   * If the source may have begun a call that its history does not show, the fork is paused before its first.
   */
  async fork(runId: string, newRunId: string, fromStep: number, options?: RequestOptions): Promise<void> {
    await this.#client.write(() => ({ case: "fork", value: { runId, newRunId, fromStep } }), options);
  }

  /** Yields all schedules in name order. */
  async *schedules({ signal }: RequestOptions = {}): AsyncGenerator<Schedule, void> {
    const { driver } = this.#client;
    const all = merge<ListSchedulesResult_Entry, string>(driver, spanOf(driver.namespace), {
      compare: (a, b) => compareNames(a.schedule!.name, b.schedule!.name),
      fetch: async (part, after, limit) => {
        const page = partOf(
          await driver.ask({ ...part, kind: { case: "listSchedules", value: { after, limit } } }, signal),
          "listSchedules",
        );
        return { items: page.schedules, next: page.more && page.after };
      },
    });
    for await (const { schedule, nextAtMs } of all) {
      const { name, cron, workflow, zone, onlyLatest } = schedule!;
      yield { name, cron, workflow, nextAt: dateOf(nextAtMs), zone: zone || undefined, onlyLatest };
    }
  }

  /** Removes a schedule, if it is there. The runs that it has started go on. */
  async unschedule(name: string, options?: RequestOptions): Promise<void> {
    await this.#client.write(() => ({ case: "schedule", value: { name } }), options);
  }

  async #control(runId: string, action: Control_Action, options: ControlOptions = {}): Promise<void> {
    checkOptions(options, "uid", "reason");
    await this.#client.write(() => ({ case: "control", value: { runId, uid: options.uid, action, reason: options.reason } }), options);
  }
}

function runInfoOf(run: RunMessage, sealer: Sealer): RunInfo {
  return {
    id: run.runId,
    uid: run.uid,
    previousUid: run.previousUid || undefined,
    workflow: run.workflow,
    status: wordOf(Status, run.status) as RunStatus,
    createdAt: new Date(Number(run.createdAtMs)),
    endedAt: dateOf(run.endedAtMs),
    failure: run.failure && new Failure(sealer.showFailure(run.failure)),
    openSteps: run.openSteps.map((step) => openStepOf(step, sealer)),
    unreadSignals: run.unreadSignals,
    unansweredUpdates: run.unansweredUpdates,
    undeliveredSignals: run.undeliveredSignals,
    owedCompensation: run.owedCompensation ? (wordOf(Owed, run.owedCompensation) as OwedCompensation) : undefined,
    repeatedStarts: run.repeatedStarts,
    lostLeases: run.lostLeases,
    wakeAt: dateOf(run.wakeAtMs),
    steps: run.steps,
    generation: run.generation,
    version: run.version,
    needsVersion: run.needsVersion,
    cancelRequested: run.cancelRequested,
    worker: run.worker || undefined,
    served: run.served,
    parentId: run.parentRunId || undefined,
    unfinishedChildren: run.unfinishedChildren,
    unfinishedChildIds: run.unfinishedChildIds,
    awaitsChildren: run.awaitsChildren,
    diskFull: run.diskFull || undefined,
    fairnessKey: run.fairnessKey || undefined,
    tags: Object.fromEntries(run.tags.map(({ name, value }) => [name, value])),
    heldBy: run.heldBy && limitOf(run.heldBy),
  };
}

function identityOf({ place, name, kind }: OpenStepMessage | Event): StepIdentity {
  return { place: placeName(place!), name, kind: kindName(kind) };
}

function openStepOf(step: OpenStepMessage, sealer: Sealer): OpenStep {
  return {
    ...identityOf(step),
    signal: step.signal || undefined,
    childId: step.childRunId || undefined,
    signals: step.sources.flatMap(({ signal }) => signal || []),
    childIds: step.sources.flatMap(({ childRunId }) => childRunId || []),
    wakeAt: dateOf(step.wakeAtMs),
    attempts: step.attempts,
    lastError: sealer.showText(step.lastError) || undefined,
    remote: step.remote,
  };
}

function stepRecordOf(event: Event, sealer: Sealer): StepRecord {
  return {
    ...identityOf(event),
    time: new Date(Number(event.timeMs)),
    result: sealer.show(event.result),
    ...(event.resultApart > 0 && { resultOmitted: true }),
    failure: event.failure && new Failure(sealer.showFailure(event.failure)),
    effects: event.effects.map(({ kind, name, sent }) => ({ kind, name, sent })),
    compensating: event.compensating,
  };
}
