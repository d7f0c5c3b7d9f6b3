import { randomBytes } from "node:crypto";
import { hostname } from "node:os";
import { fromJson, type JsonValue } from "@bufbuild/protobuf";
import { childOf } from "./async.js";
import type { Client } from "./client.js";
import { prepareRenewer } from "./driver/renewer.js";
import { unreplayed } from "./enclosing.js";
import type { Config, Handler } from "./engine/config.js";
import { CallSlots } from "./engine/slots.js";
import { Execution, MISMATCH_ADVICE, troubleOf, type Exit } from "./engine/execution.js";
import { describeStep, kindName, placeName } from "./engine/history.js";
import { Postponements } from "./engine/postpone.js";
import { Windows } from "./engine/window.js";
import { Prefetcher } from "./engine/prefetch.js";
import { Workload } from "./engine/probation.js";
import { servePartitions } from "./engine/serve.js";
import { invalid } from "./errors.js";
import { Failure } from "./failure.js";
import { RunStatus } from "./gen/api/runs_pb.js";
import { ActivationSchema, HistoryResultSchema } from "./gen/api/workers_pb.js";
import { outsideRuns, sparingly, type Logger } from "./logger.js";
import { checkOptions } from "./options.js";
import { Sealer, type PayloadCodec } from "./payload.js";
import { create } from "./protobuf.js";
import type { StepIdentity } from "./runs.js";
import type { RequestOptions } from "./scope.js";
import { stopTimeoutOf, type StopOptions } from "./stop.js";
import type { Implementation } from "./workflow.js";

/** Options of `runWorker`. The defaults suit most. */
export interface WorkerOptions extends RequestOptions, StopOptions {
  /** Is shown with the runs that the worker holds. The default is host/pid. */
  name?: string;
  /**
   * Bounds the runs that the worker has in memory from each partition, apart from those in a call. A run that waits for long is in
   * no worker's memory. The default is 256.
   */
  maxRuns?: number;
  /** Bounds the calls in progress. Those of one step name get at most half. One that finds no room is put off. The default is 8192. */
  maxCalls?: number;
  /**
   * Hears of every step, for metrics. If it throws, the run panics.
   *
   * It is off because the metrics are yours to keep. Its cost was not measured. Set it to see your steps' times and failures. No entry
   * in the journal is about it, but journal/design/benchmark.md has a use of it.
   */
  observe?: (event: StepEvent) => void;
  /** Hears of blocked runs, lost leases and steps that keep failing. The default is `console`. */
  logger?: Logger;
}

/** What `WorkerOptions.observe` hears. A worker's claim of a run counts as a step, whose kind and name are "take". */
export interface StepEvent extends StepIdentity {
  /**
   * - `"starting"`: the code of a commit or a call is about to run.
   * - `"waiting"`: the cluster has acknowledged the beginning of a wait.
   * - `"acknowledged"`: the worker has been told of the step's record, or has claimed a new run. At most once, among all workers.
   * - `"found"`: the step is the last of its branch in a history that is being replayed, so perhaps no worker has seen it before.
   * - `"replayed"`: the history goes on past the step.
   */
  phase: "starting" | "waiting" | "acknowledged" | "found" | "replayed";
  /** The name of the run's workflow. */
  workflow: string;
  /** The run's id. */
  runId: string;
  /** For `"starting"`: `Date.now()` just before the worker made sure of its lease. The process may have been frozen since. */
  leaseCheckedMs: number;
  /** One more than the failed attempts so far. */
  attempts: number;
  /** Counts the reruns of a commit in this worker. */
  conflicts: number;
  /** The step's recorded error. */
  failure?: Failure;
}

/**
 * Executes workflows in this process, and rides out any failure of the cluster. When the signal aborts or the client is closed, it
 * gives steps in progress `stopTimeoutMs` to finish, hands its runs to other workers, and resolves. It rejects if it can never work, as
 * with too low a right, or if its token ends.
 *
 * Any number of workers, in any language, can serve the same workflows. If one dies or freezes, the others take over its runs. A step
 * may block the event loop for as long as its time-out. Other code that blocks it for two seconds counts as a freeze.
 */
export async function runWorker(
  client: Client,
  workflows: readonly Implementation<any, any>[],
  options: WorkerOptions = {},
): Promise<void> {
  checkOptions(options, "name", "maxRuns", "maxCalls", "observe", "logger", "stopTimeoutMs");
  const { name = `${hostname()}/${process.pid}`, maxRuns = 256, maxCalls = 8192 } = options;
  const logger = outsideRuns(options.logger ?? console);
  const handlers = new Map(
    workflows.map((each): [string, Handler] => [each.name, (main, input) => each.play(client, client.sealer, main, input)]),
  );
  if (handlers.size === 0 || handlers.size < workflows.length) throw invalid("a worker needs one or more workflows, with different names");
  if (![maxRuns, maxCalls].every((bound) => Number.isSafeInteger(bound) && bound > 0)) {
    throw invalid(`maxRuns is ${maxRuns} and maxCalls is ${maxCalls}, and each must be 1 or more`);
  }
  const sources = workflows.map((each) => ({ workflow: each.name, queue: each.queue?.name, version: each.version }));
  const config = {
    driver: client.driver,
    sealer: client.sealer,
    name,
    handlers,
    sources,
    codeId: randomBytes(8).readBigUInt64BE(),
    maxRuns,
    stopTimeoutMs: stopTimeoutOf(options),
    calls: new CallSlots(maxCalls),
    workload: new Workload(),
    prefetcher: new Prefetcher(),
    postponements: new Postponements(),
    windows: new Windows(),
    logger,
    warn: sparingly(logger),
  };
  await client.serve(options.signal, async (signal) => {
    await prepareRenewer(signal);
    const stop = childOf(signal);
    let failure: unknown;
    const observe = options.observe && observer((event) => unreplayed(() => options.observe!(event)), client.sealer);
    await servePartitions({ ...config, observe, stopping: stop.signal }, (error) => stop.abort((failure ??= error)));
    if (failure) throw failure;
  });
}

function observer(observe: (event: StepEvent) => void, sealer: Sealer): Config["observe"] {
  return (phase, { workflow, hold }, step, event) =>
    observe({
      phase,
      workflow,
      runId: hold!.runId,
      place: step ? placeName(step.place) : "",
      name: step?.name ?? "take",
      kind: kindName(step?.kind ?? 0),
      leaseCheckedMs: step?.checkedMs ?? 0,
      attempts: (step?.failures ?? 0) + 1,
      conflicts: step?.conflicts ?? 0,
      failure: event?.failure && new Failure(sealer.showFailure(event.failure)),
    });
}

/**
 * Rejects unless a workflow's code still matches a history, which is how to test a change against live runs before deploying it.
 * The history is JSON from `History.toJSON`, the command line or the HTTP API. It starts no step's code, and needs no cluster.
 */
export async function checkHistory(
  workflow: Implementation<any, any>,
  history: JsonValue,
  { codec }: { codec?: PayloadCodec } = {},
): Promise<void> {
  const { run, incarnation, input, events } = fromJson(HistoryResultSchema, history, { ignoreUnknownFields: true });
  if (run?.workflow !== workflow.name) throw invalid(`the JSON is not the history of a run of the workflow "${workflow.name}"`);
  const { runId, openSteps, cancelRequested, createdAtMs, status } = run;
  if (workflow.version < run.needsVersion) {
    throw new Error(`run ${workflow.name}/${runId} needs version ${run.needsVersion} of the code, and this is version ${workflow.version}`);
  }
  const version = status >= RunStatus.COMPLETED ? run.version : workflow.version;
  const known = { incarnation, input, history: events, openSteps, cancelRequested, createdAtMs, version };
  let execution!: Execution;
  const exit = await new Promise<Exit>((ended) => {
    execution = new Execution(
      create(ActivationSchema, { ...known, hold: { runId }, workflow: workflow.name }),
      workflow.version,
      undefined,
      ended,
    );
    void execution.play((main) => workflow.play(undefined, new Sealer(codec), main, input));
  });
  const trouble = troubleOf(exit);
  if (trouble) throw new Error(trouble.message.replace(MISMATCH_ADVICE, ""));
  if (!(exit && "finish" in exit) && status >= RunStatus.COMPLETED && status !== RunStatus.TERMINATED) {
    throw new Error(`run ${workflow.name}/${runId}: history has ended, code asked for ${describeStep(execution.asked!)}`);
  }
}
