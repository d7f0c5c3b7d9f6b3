import type { Logger } from "../logger.js";
import type { Driver } from "../driver/driver.js";
import type { Activation, Event, Finish } from "../gen/api/workers_pb.js";
import type { Sealer } from "../payload.js";
import type { Branch } from "./branch.js";
import type { Postponements } from "./postpone.js";
import type { Windows } from "./window.js";
import type { Prefetcher } from "./prefetch.js";
import type { Workload } from "./probation.js";
import type { CallSlots } from "./slots.js";
import type { Step } from "./step.js";

/** How long the runs of a dead or frozen worker stay with it. */
export const LEASE_MS = 3000;
export const RENEW_EVERY_MS = 1000;
/** Bounds the renewals that follow one which has no answer. */
export const MAX_RENEWALS_BESIDE = 4;
/** A lease that has had no run for so many renewals dozes, and is renewed only as often as its claims end. */
export const DOZE_AFTER = 5;
/** From this format on, a lease dozes whenever it has no run, and the claim that rouses it renews it. */
export const SELF_DOZING_SINCE = 9;
/** The first format with `Renew.visit`. */
export const VISITS_SINCE = 13;
/** What such a claim leaves of the lease. It is less than LEASE_MS, since a frozen worker may claim until its connection is given up. */
export const ROUSE_MS = 2300;
/** So many runs a second make a lease worth keeping, however many other workers its partition has. */
export const BUSY_RUNS = 16;
/** How long after a dozing lease's renewals the claims end, so that the partition is still awake, and has seen them waiting. */
export const CLAIM_LAG_MS = 100;
/** Covers clocks that run at different rates, and log time's rounding. */
export const LEASE_SLACK_MS = 50;
/** So much of a lease must be left when a step's code starts. If that blocks, the renewing thread needs this long to notice and to act. */
export const START_MARGIN_MS = 1000;
/** More than one, so that a claim still waits at the leader while another's answer is on its way. */
export const PARKED_CLAIMS = 2;
/** Bounds the runs of one claim, so that a backlog is shared between workers. */
export const CLAIM_LIMIT = 128;
/**
 * A worker that the leader prefers parks up to so many more claims while it gets work. They are small, since each keeps its share of the credit
 * from the runs that are in memory.
 */
export const MAX_EXTRA_CLAIMS = 6;
export const EXTRA_CLAIM_LIMIT = 32;
/** Bounds the runs that stay in memory, beyond `maxRuns`, while their reads wait for the cluster. */
export const MAX_STALLED_PER_PLACE = 4;
/** The longest timer or back-off that a run sits out in memory. */
export const SHORT_WAIT_MS = 250;
/** How long a run stays in memory for a step in another partition. */
export const REMOTE_PATIENCE_MS = 1000;
/** How long it stays if there is room to spare. */
export const SLOW_REMOTE_PATIENCE_MS = 10_000;
/** How long it stays for home to hear that a visit has closed. It is long, since the attempt's record would be lost with the run. */
export const VISIT_PATIENCE_MS = 10_000;
/** How long after its last attempt a step goes to its site without asking whether it is open there. */
export const VISIT_TRUST_MS = 250;
/** How long an attempt in a visit may take, with its wait for a turn, before the line counts as too long. */
export const SLOW_ATTEMPT_MS = 500;
/** How long a step waits for a seat before it is put off. */
export const SEAT_PATIENCE_MS = 5000;
/** How often a run asks, during an outside call, whether it is still held. */
export const HOLD_CHECK_MS = 1000;
/** Bounds how long a run is kept through a back-off because its abandoned code goes on. */
export const STAY_BESIDE_CODE_MS = 300_000;
/** A branch or a parent is kept so from this many failures on, and is then let go once in this many. */
export const COSTLY_STAY_CYCLE = 4;
/** How old the last word from a run's home may be when a call begins. Otherwise the worker asks first. */
export const NEWS_LIFE_MS = 100;
/** Bounds how often that is made longer for a slow link. */
export const MAX_LATE_ANSWERS = 3;
/** The first format with `Claim.opensCalls` and `Retry.notBegun`. */
export const OPENED_CALLS_SINCE = 10;
/** The first format with `Retry.overdue`. */
export const OVERDUE_CALLS_SINCE = 13;
/** How long a call goes on while its worker is unsure of the lease. It outlasts an election. */
export const CUT_OFF_GRACE_MS = 5000;
/** How long it goes on while the lease is renewed, but nothing says whether the run is still held. */
export const UNANSWERED_GRACE_MS = 9000;
/** After so long, code between two steps is taken to hang. */
export const STUCK_MS = 30_000;
/** How long a worker waits for code that has been told to stop, and for the cluster to take its lease back. */
export const STOP_GRACE_MS = 1000;
/** After so many conflicts in a row a step is put off, so that the losers on a busy key leave the worker's memory. */
export const MAX_CONFLICTS = 32;
/** A step that has failed so often is logged. A stray failure is what retries are for. */
export const QUIET_FAILURES = 3;

/** A workflow's code. If it rejects, the run has panicked. */
export type Handler = (main: Branch, input: Uint8Array) => Promise<Finish["outcome"]>;

export type Phase = "starting" | "acknowledged" | "found" | "replayed" | "waiting";

/** What all of one worker's leases and runs share. */
export interface Config {
  driver: Driver;
  sealer: Sealer;
  name: string;
  handlers: Map<string, Handler>;
  sources: { workflow: string; queue?: string; version: number }[];
  /** Stands for this worker's code, so that a run which it cannot continue is not offered to it again and again. */
  codeId: bigint;
  maxRuns: number;
  /** How long steps in progress may go on once the worker is stopping. */
  stopTimeoutMs: number;
  calls: CallSlots;
  workload: Workload;
  prefetcher: Prefetcher;
  postponements: Postponements;
  windows: Windows;
  logger: Logger;
  /** For what many runs may meet at once. */
  warn(message: string): void;
  /** A take has no step. */
  observe?: (phase: Phase, run: Activation, step?: Step, event?: Event) => void;
  /** Aborts once no further step may start. */
  stopping: AbortSignal;
}
