/**
 * Keys, streams, work queues and durable workflows over one connection to a Keelson cluster.
 *
 * `connect` once, declare a typed handle for each kind of thing that you store, and call its methods with the client, or with the
 * `Tx` of a transaction or step. A `workflow` takes named steps with its `Run`, and `runWorker` executes it.
 *
 * @module
 */

export type { BulkFilter, BulkInfo, BulkOptions, Bulks } from "./bulks.js";
export { connect, type Client, type ConnectOptions, type TraceContext } from "./client.js";
export { bytes, checked, json, text, type Codec, type Stored } from "./codec.js";
export type { ConsumeOptions } from "./consume.js";
export type { StepKind } from "./engine/history.js";
export { KeelsonError, type ErrorCode } from "./errors.js";
export { ApplicationError, Failure, PermanentError, type ApplicationErrorOptions, type FailureKind } from "./failure.js";
export type { GroupOptions } from "./group.js";
export type { Job, Undelivered } from "./job.js";
export {
  counters,
  keys,
  type AddOptions,
  type Change,
  type Counters,
  type Entry,
  type Keys,
  type PutOptions,
  type ScanOptions,
  type Watch,
  type WatchOptions,
} from "./keys.js";
export type { Limit, LimitRemoval, Limits, Usage, UsageFilter } from "./limits.js";
export type { Logger } from "./logger.js";
export { CodecError, type PayloadCodec } from "./payload.js";
export {
  queue,
  type DeadLetters,
  type Leased,
  type PopOptions,
  type PushOptions,
  type Queue,
  type QueueInfo,
  type ReleaseOptions,
} from "./queue.js";
export type { CallContext } from "./call.js";
export type { Child, ChildOptions, CodedStepOptions, Deadline, Received, Run, StepOptions } from "./run.js";
export type {
  ControlOptions,
  History,
  OpenStep,
  OwedCompensation,
  RunInfo,
  RunOptions,
  Runs,
  RunStatus,
  Schedule,
  ScheduleOptions,
  StepIdentity,
  StepRecord,
} from "./runs.js";
export type { Answer, Committed, Pending, ReadOptions, ReadScope, RequestOptions, Scope, WriteOptions } from "./scope.js";
export type { Selectable, Selected } from "./select.js";
export type { RunFilter, Tags, WaitKind } from "./search.js";
export { signal, type Signal, type SignalOptions } from "./signal.js";
export {
  streams,
  type AppendOptions,
  type GroupStream,
  type Retention,
  type StreamInfo,
  type StreamReadOptions,
  type StreamRecord,
  type Streams,
} from "./streams.js";
export type { Outbox, Tx } from "./tx.js";
export { undelivered } from "./undelivered.js";
export { update, type Update, type UpdateCodecs, type UpdateOptions, type UpdateRequest } from "./update.js";
export { checkHistory, runWorker, type StepEvent, type WorkerOptions } from "./worker.js";
export {
  workflow,
  type CodeOptions,
  type IdPolicy,
  type Implementation,
  type NewRun,
  type Started,
  type StartOptions,
  type Workflow,
  type WorkflowCode,
  type WorkflowOptions,
} from "./workflow.js";
export type { StopOptions } from "./stop.js";
