import { Bell, childOf, ignore, leaseClock, onAbort, sleep, within } from "../async.js";
import { blockedMs } from "../driver/blocks.js";
import type { Claimed, EffectInit } from "../driver/driver.js";
import { MAX_WAIT_MS, SLOTS } from "../driver/limits.js";
import { collect, Renewer } from "../driver/renewer.js";
import { isTooNew } from "../driver/too-new.js";
import { codeOf, isRetryable, KeelsonError } from "../errors.js";
import { newFailure, refused } from "../failure.js";
import { Code, type Error as Refusal } from "../gen/api/errors_pb.js";
import { Failure_Kind } from "../gen/api/runs_pb.js";
import type { Renew, RenewResult } from "../gen/api/workers_pb.js";
import { YoungMap } from "../young.js";
import {
  BUSY_RUNS,
  CLAIM_LAG_MS,
  CLAIM_LIMIT,
  CUT_OFF_GRACE_MS,
  DOZE_AFTER,
  EXTRA_CLAIM_LIMIT,
  HOLD_CHECK_MS,
  LEASE_MS,
  LEASE_SLACK_MS,
  MAX_EXTRA_CLAIMS,
  MAX_RENEWALS_BESIDE,
  MAX_STALLED_PER_PLACE,
  OPENED_CALLS_SINCE,
  PARKED_CLAIMS,
  RENEW_EVERY_MS,
  ROUSE_MS,
  SELF_DOZING_SINCE,
  START_MARGIN_MS,
  STOP_GRACE_MS,
  VISITS_SINCE,
  type Config,
} from "./config.js";
import { Execution, HAND_BACK, troubleOf, type Exit } from "./execution.js";
import { FirstReads } from "./prefetch.js";
import { Probation } from "./probation.js";
import { Lateness } from "./word.js";

type Renewal = Partial<Omit<Renew, "$typeName" | "$unknown">>;

/** How a worker comes to a partition. */
export interface Offer {
  /** Is equal for workers that can stand in for each other. */
  crew: bigint;
  /** The partition must take one that comes to stay. It takes one to help if it is short-handed, and a visitor unless a crowd waits there. */
  coming: "to stay" | "to visit" | "to help";
  /** Whether the worker has enough other partitions to do without this one. */
  canSpare(): boolean;
  /** Hears that the partition had too few workers. */
  onShortHanded(): void;
}

/** Whether a refusal means that the worker does not hold the run. */
export function isGone({ code }: Refusal): boolean {
  return code === Code.LEASE_LOST || code === Code.NOT_FOUND;
}

/** Whether a request was not applied, for a reason that lies in the request itself. */
export function isFinal({ code, outcomeUnknown }: Refusal): boolean {
  return !outcomeUnknown && !isRetryable(code) && code !== Code.TOO_OLD && code !== Code.UNAUTHENTICATED;
}

/** The exit of a run whose code uses something that the cluster does not have yet. */
export function awaitingUpgrade({ message }: Refusal): Exit {
  return {
    yield: { case: "blocked", value: newFailure(Failure_Kind.MISMATCH, `${message}; the run goes on once the cluster is upgraded`) },
  };
}

/**
 * A worker's hold on runs of one partition.
 *
 * - No step's code starts unless the partition is sure to count the lease as live. The worker counts from just before it first
 *   sent the last renewal that was granted, on the later of its clocks, which is earlier than the partition can have begun to count.
 * - While a lease lives, nobody else can take its runs. So each run that was claimed under it is finished or yielded, even one
 *   that is said to be lost. If the worker cannot be sure of that, it ends the lease.
 * - The lease ends here before the partition is told so. Only a spare one that holds no run may end there first.
 * - An idle lease dozes. The worker counts none of that time, so the next run that it claims needs a renewal, which the
 *   claim may bring.
 * - If the partition is split, both halves have the lease, and a renewal counts once both have granted it. The lease then claims
 *   no more, and ends with its last run.
 */
export class Lease {
  /** Rings at each renewal, and at the end. */
  readonly changed = new Bell();
  readonly lateness = new Lateness();
  readonly #life = new AbortController();
  /** Aborts, with the reason, once the lease claims no more. That may be "split", "spare" or "empty". */
  readonly #claiming = childOf(this.#life.signal);
  readonly #runs = new YoungMap<Execution, true>();
  /** Rings when a run has left, or has lent its credit. */
  readonly #freed = new Bell();
  /** Rings when a claim has brought runs, or may be bringing some, which ends a doze. */
  readonly #gotRuns = new Bell();
  /** Counts the loops of #keepClaiming. */
  #claimLoops = 0;
  /** Renewals since it last had a run. */
  #idle = 0;
  /** False if it was asked for in the middle of its partition. Then only a renewal tells when a split has taken that slot. */
  #mayDoze = false;
  #id = 0n;
  /** The partition's slots when the lease was opened. That is its own word, since the worker's layout may be ahead of it. */
  #slot: number;
  #slotEnd = 0;
  #sureUntil = 0;
  /** The last renewal took long, and not because of a block. */
  #isSlow = false;
  /** The end that the last renewal gave it, here and on the partition's clock. It is set only if the lease dozes by itself. */
  #granted?: { sureUntil: number; endsMs: bigint };
  /** The runs that it has claimed since the last renewal, and whether that called it spare. */
  #claimed = 0;
  #calledSpare = false;
  /** Is set by an answer that is slow to arrive, until the next renewal. */
  #mayBeClaiming = false;
  /** When the last renewal of a long turn that was granted was sent. No step starts on the strength of that. */
  #relayedMs = -Infinity;
  /** Is set from a claim that brings runs until a renewal finds none. */
  #renewer?: Renewer;
  /**
   * How many more runs it may take in. Each lease has its own, so that a partition that is down cannot use up the others'. A run
   * lends its credit back during an outside call, and takes it again without asking.
   */
  #credit: number;
  /** The credit that claims under way have taken. */
  #reserved = 0;
  #stalled = 0;

  /** Takes out a lease on the partition that owns a slot. It throws "spare" if that declines. */
  static async open(config: Config, slot: number, offer: Offer): Promise<Lease> {
    const lease = new Lease(config, slot, offer.canSpare);
    const workflows = [...config.handlers.keys()].sort();
    const [spare, visit] = [offer.coming === "to help", offer.coming === "to visit" && config.driver.hasFormat(VISITS_SINCE)];
    const opening = { worker: config.name, workflows, codeId: config.codeId, crew: offer.crew, spare, visit };
    const doze = config.driver.hasFormat(SELF_DOZING_SINCE) ? lease.#doze : {};
    const opened = await lease.#renew({ ...opening, ...doze }, config.stopping);
    if (opened.shortHanded && !spare) offer.onShortHanded();
    [lease.#id, lease.#slot, lease.#slotEnd] = [opened.lease, opened.slot, opened.slotEnd];
    lease.#mayDoze = opened.slot === slot;
    return lease;
  }

  private constructor(
    readonly config: Config,
    slot: number,
    private readonly canSpare: () => boolean,
  ) {
    this.#slot = slot;
    this.#credit = config.maxRuns;
  }

  get claiming(): AbortSignal {
    return this.#claiming.signal;
  }

  /** On a link so slow that no renewal leaves the margin, it is enough that the lease is sure to be live. */
  get mayStartCode(): boolean {
    return leaseClock() < this.#sureUntil - (this.#isSlow ? 0 : START_MARGIN_MS);
  }

  /** For how long it may have been over. */
  get overdueMs(): number {
    collect();
    return leaseClock() - (this.#renewedMs + LEASE_MS - LEASE_SLACK_MS);
  }

  get #renewedMs(): number {
    return Math.max(this.#sureUntil - LEASE_MS + LEASE_SLACK_MS, this.#relayedMs);
  }

  /** Whether runs can idle in memory without keeping new ones out. */
  get hasPlentyOfCredit(): boolean {
    return this.#credit + this.#reserved > this.config.maxRuns / 2;
  }

  /** Claims and executes runs, and resolves when the lease has been given up. */
  async work(): Promise<void> {
    const end = (reason: unknown) => this.#end(reason);
    const forget = onAbort(this.config.stopping, () => void this.#drain().then(end));
    onAbort(this.claiming, () => void this.#keepHalfAlive(this.#slot, this.#slotEnd));
    for (let i = 0; i < PARKED_CLAIMS; i++) void this.#addClaimLoop(false);
    void this.#stayAwakeForSlowAnswers();
    await this.#keepRenewing().catch(end);
    forget();
    // If this fails, the runs are freed when the lease expires.
    await within(STOP_GRACE_MS, undefined, (limit) => this.#tellAll({ giveUp: true }, limit)).catch(ignore);
  }

  /** Is for a run that makes a call, or waits for a slot. */
  lendCredit(run: Execution): void {
    if (++run.calling === 1) this.#free(1);
  }

  /** Gives the function that takes the credit again, or nothing if too many runs have stalled. */
  lendForStall(run: Execution): (() => void) | undefined {
    if (this.#stalled >= MAX_STALLED_PER_PLACE * this.config.maxRuns) return undefined;
    this.#stalled++;
    this.lendCredit(run);
    return () => (this.#stalled--, this.reclaimCredit(run));
  }

  reclaimCredit(run: Execution): void {
    if (--run.calling === 0) this.#credit--;
  }

  #free(credit: number): void {
    this.#credit += credit;
    this.#freed.ring();
  }

  #end(reason: unknown): void {
    // A lease without runs is left to run out during a block, so that new runs go to other workers. That is no news.
    // A waiting claim may also hear that it was spare before the renewal does.
    const lapsed = this.#runs.size === 0 && codeOf(reason) === Code.LEASE_LOST;
    this.#life.abort(!lapsed ? reason : this.#calledSpare ? "spare" : "empty");
    this.#updateRenewer();
    for (const run of this.#runs.keys()) run.stop();
    this.changed.ring();
  }

  /** Waits until the runs have finished their steps and left, unless time is up, or the worker has been cut off for long. */
  #drain(): Promise<void> {
    return within(this.config.stopTimeoutMs, this.#life.signal, async (inTime) => {
      do await within(HOLD_CHECK_MS, inTime, (limit) => this.#emptied(limit));
      while (this.#runs.size > 0 && !inTime.aborted && this.overdueMs <= CUT_OFF_GRACE_MS);
    });
  }

  async #emptied(signal: AbortSignal): Promise<void> {
    while (this.#runs.size > 0 && !signal.aborted) await this.#freed.next(signal);
  }

  /** Such an answer may be a claim that has ended the doze, or keeps one from being granted. */
  async #stayAwakeForSlowAnswers(): Promise<void> {
    const [{ slowAnswer }, { signal }] = [this.config.driver.connection, this.#life];
    for (await slowAnswer.next(signal); !signal.aborted; await slowAnswer.next(signal)) {
      this.#idle = 0;
      this.#mayBeClaiming = true;
      this.#gotRuns.ring();
    }
  }

  async #keepRenewing(): Promise<never> {
    for (const { signal } = this.#life; ;) {
      const began = leaseClock();
      await this.#untilRenewal(signal);
      this.#idle = this.#mayDoze && this.#runs.size === 0 ? this.#idle + 1 : 0;
      const busy = this.#claimed >= BUSY_RUNS * Math.max((leaseClock() - began) / RENEW_EVERY_MS, 1);
      const dozes = this.#idle >= DOZE_AFTER || (this.#idle > 0 && this.#granted && !this.#mayBeClaiming);
      this.#calledSpare = this.#idle > 0 && !busy && !this.claiming.aborted && this.canSpare();
      [this.#claimed, this.#mayBeClaiming] = [0, false];
      await this.#renewOnTime({ spare: this.#calledSpare, ...(dozes ? this.#doze : {}) }, signal);
      this.#updateRenewer();
      const wasBlocked = leaseClock() < this.#relayedMs + LEASE_MS;
      for (const run of this.#runs.keys()) {
        if (wasBlocked)
          run.moved(0); // It may have been waiting for its turn all along.
        else run.blockIfStuck();
      }
    }
  }

  async #untilRenewal(signal: AbortSignal): Promise<void> {
    const second = (limit: AbortSignal) => sleep(this.#sureUntil - (LEASE_MS - RENEW_EVERY_MS) - leaseClock(), limit);
    if (!this.#mayDoze || (!this.#granted && this.#idle < DOZE_AFTER)) return second(signal);
    const isEmpty = () => this.#runs.size === 0 && !this.#mayBeClaiming;
    await within(this.#untilMoment(0), signal, async (limit) => {
      do {
        if (isEmpty()) (this.#updateRenewer(), await this.#gotRuns.next(limit));
        if (this.#granted) await second(limit);
      } while (this.#granted && isEmpty() && !limit.aborted);
    });
  }

  get #doze(): Renewal {
    return { dozeMs: BigInt(MAX_WAIT_MS), rouseMs: BigInt(this.config.driver.hasFormat(SELF_DOZING_SINCE) ? ROUSE_MS : 0) };
  }

  /**
   * Takes the renewal that has come with a claim. The partition's clock takes at least as long as real time to get from one end to the
   * other, and a share is left out for that as it is of LEASE_MS. After a split, the other half knows nothing of this renewal.
   */
  #noteRoused({ slotEnd, endsMs }: RenewResult): void {
    if (!this.#granted || slotEnd < this.#slotEnd) return;
    const gainMs = Number(endsMs - this.#granted.endsMs);
    const until = this.#granted.sureUntil + gainMs - (Math.abs(gainMs) * LEASE_SLACK_MS) / LEASE_MS;
    if (until <= this.#sureUntil || until > leaseClock() + ROUSE_MS) return; // More would mean that a clock has run wild.
    this.#sureUntil = until;
    this.changed.ring();
  }

  /**
   * Renews a split lease in the partition that owns `slot`, and starts a loop like itself for any other that turns out to have slots
   * below `end`. The worker counts on none of these renewals. They are needed because #keepRenewing asks the halves in turn, so one
   * that is slow to start would let the lease run out in the other.
   */
  async #keepHalfAlive(slot: number, end: number): Promise<void> {
    const renew = { case: "renew", value: { lease: this.#id, leaseMs: BigInt(LEASE_MS) } } as const;
    try {
      for (const { signal } = this.#life; !signal.aborted; await sleep(RENEW_EVERY_MS, signal)) {
        const { slotEnd } = (await this.config.driver.applyOne(renew, { slot }, signal)).value as RenewResult;
        if (slotEnd < end) void this.#keepHalfAlive(slotEnd, end);
        end = Math.min(end, slotEnd);
      }
    } catch (error) {
      this.#end(error);
    }
  }

  /** Each partition has its own moment on the wall clock, so that all its idle workers wake it at once. */
  #untilMoment(lagMs: number): number {
    return MAX_WAIT_MS - ((Date.now() - lagMs + Math.floor((MAX_WAIT_MS * this.#slot) / SLOTS)) % MAX_WAIT_MS);
  }

  /**
   * A lease with runs does not wait for a late answer: it is renewed each second all the same. However long they take, its renewals then
   * reach the log a second apart.
   */
  async #renewOnTime(rest: Renewal, signal: AbortSignal): Promise<void> {
    let sent = 0;
    const late = setInterval(() => {
      if (this.#runs.size > 0 && sent++ < MAX_RENEWALS_BESIDE) this.#renew({}, signal).catch(ignore); // The loop will meet any error too.
    }, RENEW_EVERY_MS).unref();
    await this.#renew(rest, signal).finally(() => clearInterval(late));
  }

  async #renew(rest: Renewal, signal: AbortSignal): Promise<RenewResult> {
    const [sent, blocked] = [leaseClock(), blockedMs()];
    const result = await this.#tellAll({ ...rest, leaseMs: BigInt(LEASE_MS) }, signal);
    if (!result.lease) throw "spare";
    const sureUntil = sent + LEASE_MS - LEASE_SLACK_MS;
    this.#sureUntil = Math.max(this.#sureUntil, sureUntil);
    this.#isSlow = leaseClock() - sent - (blockedMs() - blocked) > RENEW_EVERY_MS;
    if (result.endsMs) this.#granted = { sureUntil, endsMs: result.endsMs };
    this.changed.ring();
    return result;
  }

  #updateRenewer(): void {
    if (this.#runs.size === 0 || this.#life.signal.aborted) {
      this.#renewer?.stop();
      this.#renewer = undefined;
      return;
    }
    const effect = { case: "renew", value: { lease: this.#id, leaseMs: BigInt(LEASE_MS) } } as const;
    this.#renewer ??= new Renewer({
      driver: this.config.driver,
      leaseMs: LEASE_MS,
      renewal: () => ({ effect, slot: this.#slot, slotEnd: this.#slotEnd }),
      granted: (sent) => void (this.#relayedMs = Math.max(this.#relayedMs, sent)),
    });
    this.#renewer.keep();
  }

  /** Sends a Renew to each partition that has some of the lease's slots. */
  async #tellAll(renew: Renewal, signal: AbortSignal): Promise<RenewResult> {
    for (let slot = this.#slot; ; this.#claiming.abort("split")) {
      const { value } = await this.config.driver.applyOne({ case: "renew", value: { ...renew, lease: this.#id } }, { slot }, signal);
      const result = value as RenewResult;
      if ((slot = result.slotEnd) >= this.#slotEnd || (renew.spare && !result.lease)) return result;
      renew = { ...renew, spare: false }; // It lives on in the first half, and so does any claim that waits there.
    }
  }

  /** After the last loop has ended, the lease ends with its last run. */
  async #addClaimLoop(extra: boolean): Promise<void> {
    this.#claimLoops++;
    await this.#keepClaiming(extra).catch((error: unknown) => this.#end(error));
    if (--this.#claimLoops === 0) this.#end(await this.#emptied(this.#life.signal));
  }

  /**
   * A claim that is under way is never abandoned while the lease lives: it may take runs that the worker would not hear of. An extra
   * loop ends when its claim has waited in vain.
   */
  async #keepClaiming(extra: boolean): Promise<void> {
    const { driver, sources, stopping, workload, calls, prefetcher, maxRuns } = this.config;
    const { connection } = driver;
    // All claims must fit into the credit at once.
    const most = extra ? Math.min(EXTRA_CLAIM_LIMIT, Math.ceil(maxRuns / 16)) : Math.min(CLAIM_LIMIT, Math.ceil(maxRuns / 4));
    while (!this.claiming.aborted && !stopping.aborted) {
      if (this.#credit <= 0 || workload.isolating) {
        await (workload.isolating ? workload.reopened : this.#freed).next(this.claiming);
        continue;
      }
      const limit = Math.min(Math.ceil(this.#credit / PARKED_CLAIMS), most);
      this.#credit -= limit;
      this.#reserved += limit;
      const opensCalls = driver.hasFormat(OPENED_CALLS_SINCE);
      const claim = { lease: this.#id, sources, limit, opensCalls, busy: !!connection.zone && calls.areScarce, prefetch: prefetcher.asked };
      const { claimed, renewal } = await driver.claim(claim, this.#slot, this.#untilMoment(CLAIM_LAG_MS), this.#life.signal);
      if (this.#life.signal.aborted) return claimed.forEach(({ keys }) => keys.forEach((key) => key.drop()));
      this.#reserved -= limit;
      this.#free(limit - claimed.length);
      this.#claimed += claimed.length;
      if (renewal) this.#noteRoused(renewal);
      for (const each of claimed) this.#execute(each);
      if (claimed.length > 0) this.#claimMore(claimed);
      else if (extra) return;
    }
  }

  /**
   * Parks one more claim if the leader prefers this worker: for its zone, or because it keeps the turn on a busy key. The leader keeps
   * no work back for such a worker, which therefore needs a claim for each entry that is on its way.
   */
  #claimMore(claimed: Claimed[]): void {
    if (this.#claimLoops >= PARKED_CLAIMS + MAX_EXTRA_CLAIMS || !this.hasPlentyOfCredit) return;
    const { driver } = this.config;
    const keepsTurn = claimed.some(({ activation }) => activation.prefetched.some(({ follows }) => follows));
    if (keepsTurn || driver.connection.isNear(driver.owner(this.#slot).id)) void this.#addClaimLoop(true);
  }

  #execute({ activation, keys }: Claimed): void {
    const { version } = this.config.sources.find((source) => source.workflow === activation.workflow)!;
    const run: Execution = new Execution(activation, version, this, (exit) => {
      void this.#release(run, exit).then(() => (this.#showLife(run), run.probation?.end(), this.#runs.delete(run), this.#free(1)));
    });
    if (activation.probation) run.probation = new Probation(run, activation.probation);
    run.firstReads = new FirstReads(this.config.prefetcher, activation, keys);
    this.#runs.set(run, true);
    if (!this.#renewer) this.#updateRenewer();
    this.#idle = 0;
    this.#gotRuns.ring();
    void run.play(this.config.handlers.get(activation.workflow)!);
  }

  /** Tells the partition how the worker's hold on a run has ended. */
  async #release({ activation: { hold, workflow } }: Execution, exit: Exit): Promise<void> {
    const trouble = troubleOf(exit);
    if (trouble)
      this.config.logger.error(
        `keelson: the run ${workflow}/${hold!.runId} is blocked until other code can continue it: ${trouble.message}`,
      );
    if (trouble) trouble.message = this.config.sealer.sealRemark(trouble.message); // It may quote the run's data.
    for (let first = true; exit && !this.#life.signal.aborted; first = false) {
      const effect: EffectInit =
        "finish" in exit
          ? { case: "finish", value: { hold, outcome: exit.finish, ...exit.remarks } }
          : { case: "yield", value: { hold, reason: exit.yield, settled: true } }; // Each call that it has begun is open.
      try {
        return void (await this.config.driver.applyOne(effect));
      } catch (error) {
        const refusal = error instanceof KeelsonError ? error.refusal : undefined;
        if ("yield" in exit) return refusal && isGone(refusal) ? undefined : this.#end(error);
        // An end that is refused becomes a failure. If that is refused too, or the outcome is unknown, the run is handed back.
        const recordable = refusal && isFinal(refusal) && !isGone(refusal) && first;
        if (refusal && isTooNew(refusal)) exit = awaitingUpgrade(refusal);
        else exit = recordable ? { finish: { case: "failure", value: refused(refusal) } } : HAND_BACK;
      }
    }
  }

  /** If a suspect's lease has expired meanwhile, home counts that as a crash, unless the worker takes its begin back. */
  #showLife({ activation: { hold }, probation }: Execution): void {
    if (!probation?.acquit() || this.config.stopping.aborted) return;
    this.config.driver.applyOne({ case: "probation", value: { hold, stage: { case: "begin", value: false } } }).catch(ignore);
  }
}
