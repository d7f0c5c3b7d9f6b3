import { randomUUID } from "node:crypto";
import { Bell, childOf, ignore, leaseClock, outlive, OVER, sleep, startDue, withGrace, within } from "./async.js";
import type { Client } from "./client.js";
import { millis } from "./codec.js";
import { blockedMs } from "./driver/blocks.js";
import { partOf } from "./driver/driver.js";
import { DEFAULT_GROUP_LEASE_MS } from "./driver/limits.js";
import type { Renewal } from "./driver/loop-state.js";
import { collect, isRenewing, prepareRenewer, renewalsEnded, Renewer, runHandler, until } from "./driver/renewer.js";
import { codeOf, invalid, KeelsonError } from "./errors.js";
import { Code } from "./gen/api/errors_pb.js";
import type { Position } from "./gen/api/streams_pb.js";
import type { RequestOptions } from "./scope.js";
import { stopTimeoutOf, type StopOptions } from "./stop.js";

/** Bounds the time between a member's syncs, and so how much is handled twice after a crash. */
const MAX_SYNC_GAP_MS = 1000;
const LAPSED = new Error("the member's lease has run out");

/** Options of `Streams.consume`. A handler also gets `stopTimeoutMs` when its stream is to move. */
export interface GroupOptions extends RequestOptions, StopOptions {
  /** Are added to the group if it lacks them. Each begins at its first record kept. A new group needs at least one. */
  streams?: readonly string[];
  /** How long streams stay with a member that has died. The default is 10 seconds. */
  leaseMs?: number;
  /**
   * Goes on at the first record kept if retention has overtaken the group. Otherwise that fails with `"truncated"`.
   *
   * It keeps a group going that has fallen behind, so there is no gain to measure. It is off because the records in between are lost
   * without a word. Turn it on only where they may be. See journal/bugs/T5-new-group-skips-lost-records.md.
   */
  skipTruncated?: boolean;
}

/** Its streams have their full names. */
interface Membership<R> extends GroupOptions {
  client: Client;
  group: string;
  prefix: string;
  follow(stream: string, offset: number | undefined, seen: { epoch: bigint; provenance: string }, signal: AbortSignal): AsyncIterable<R>;
  handle(record: R, context: { signal: AbortSignal }): unknown;
}

interface Change {
  addStreams?: string[];
  stopping?: boolean;
  leave?: boolean;
}

/** Handles one stream. The member holds the stream until the reader has stopped. */
interface Reader {
  next: number;
  /** Those of the answer which `next` comes from. */
  epoch: bigint;
  provenance: string;
  stop: AbortController;
  /** Has the handler's signal, which outlives `stop`. */
  handling: AbortController;
  stopped: boolean;
  /** `next` is a place that the group has to read from. */
  begun: boolean;
  /** The group knows that. */
  saved: boolean;
  done?: Promise<void>;
}

function positionOf(stream: string, { next, epoch, provenance, begun }: Reader) {
  return { stream, offset: BigInt(next), epoch, provenance, begun };
}

/** @internal */
export async function consumeInGroup<R extends { offset: number }>(membership: Membership<R>, stop: AbortSignal): Promise<void> {
  await checkGroup(membership, stop).catch((error: unknown) => stop.aborted || Promise.reject(error));
  await prepareRenewer(stop);
  while (!stop.aborted) {
    const reason = await new Member(membership, stop).live();
    if (reason !== LAPSED && !stop.aborted) throw reason;
  }
}

/** It comes before the join, which would add this member's streams to the group for good. */
async function checkGroup(membership: Membership<any>, signal: AbortSignal): Promise<void> {
  const { client, group, streams } = membership;
  let known: { stream: string }[] = [];
  try {
    known = partOf(await client.driver.ask({ kind: { case: "describeGroup", value: { group } } }, signal), "group").streams;
  } catch (error) {
    if (codeOf(error) !== Code.NOT_FOUND) throw error;
  }
  if (known.length === 0 && !streams?.length) throw invalid(`the group "${group}" has no streams: name them in the option streams`);
  checkPrefix(membership, known);
}

/** The records of another handle's stream would be decoded as this one's, and the consumer that they were meant for would never see them. */
function checkPrefix({ group, prefix }: Membership<any>, streams: { stream: string }[]): void {
  const foreign = streams.find(({ stream }) => !stream.startsWith(prefix))?.stream;
  if (foreign)
    throw invalid(`the group "${group}" has the stream "${foreign}", which lacks the prefix "${prefix}": use a group with another name`);
}

/**
 * One life in a group. It handles a record only within a lease that it counts from when it sent its last answered sync, which ends
 * no later than the group's count. Past that it does not know what it owns, so it stops every reader, and another life begins.
 */
class Member<R extends { offset: number }> {
  readonly #of: Membership<R>;
  readonly #name = randomUUID();
  readonly #stop: AbortSignal;
  readonly #life: AbortController;
  readonly #readers = new Map<string, Reader>();
  readonly #leaseMs: number;
  #leaseEnd: number;
  readonly #stopTimeoutMs: number;
  readonly #renewer: Renewer;
  /** Rings after each sync. */
  readonly #synced = new Bell();
  /** The sum of the process's blocks when the last answered sync was sent. */
  #blockedMs = blockedMs();
  /** Ends the pause before the next sync. */
  #syncSoon?: AbortController;

  constructor(membership: Membership<R>, stop: AbortSignal) {
    this.#of = membership;
    this.#leaseMs = Number(millis("leaseMs", membership.leaseMs)) || DEFAULT_GROUP_LEASE_MS;
    this.#leaseEnd = leaseClock() + this.#leaseMs;
    this.#stopTimeoutMs = stopTimeoutOf(membership);
    this.#renewer = new Renewer({
      driver: membership.client.driver,
      leaseMs: this.#leaseMs,
      renewal: () => this.#renewal(),
      granted: (sent, answered) => {
        // A sync that came too late has joined anew.
        if (answered < this.#leaseEnd) this.#leaseEnd = Math.max(this.#leaseEnd, sent + this.#leaseMs);
      },
    });
    this.#stop = stop;
    this.#life = childOf(stop);
  }

  /** Resolves to why the life has ended. */
  async live(): Promise<unknown> {
    const { signal } = this.#life;
    for (let joining = this.#of.streams; !signal.aborted; joining = undefined) {
      const pause = (this.#syncSoon = childOf(signal));
      await this.#renew({ addStreams: [...(joining ?? [])] }, signal)
        .then((assigned) => this.#follow(assigned))
        .catch((error: unknown) => this.#life.abort(error));
      await sleep(this.#gapMs, pause.signal);
      pause.abort(OVER);
    }
    if (!this.#stop.aborted) this.#abortHandlers(signal.reason);
    await this.#windDown();
    this.#renewer.stop();
    // If this fails, the lease ends the membership, and the last records are handled again.
    const left = within(this.#leaseMs, undefined, async (inTime) => {
      // The thread may need all of the lease, as when it cannot connect. The positions and the streams must not wait for that.
      if (isRenewing()) await this.#renew({ stopping: true }, inTime).catch(ignore);
      await renewalsEnded(inTime); // A sync that came after the leave would join anew.
      return this.#sync({ leave: true }, inTime);
    }).catch(ignore);
    // A caller who has stopped waits only briefly, but the attempt goes on, so that the streams need not wait for the lease.
    await withGrace(this.#leaseMs, this.#stop, (grace) => Promise.race([left, sleep(this.#leaseMs, grace)])).catch(ignore);
    return signal.reason;
  }

  get #gapMs(): number {
    return Math.min(this.#leaseMs / 4, MAX_SYNC_GAP_MS);
  }

  /** Renews the lease until all readers have stopped, since a handler that finishes its record still needs its stream. */
  async #windDown(): Promise<void> {
    const reading = new AbortController();
    void Promise.all([...this.#readers.values()].map((reader) => reader.done)).then(() => reading.abort(OVER));
    const { signal } = reading;
    this.#updateRenewer();
    for (await sleep(this.#gapMs, signal); !signal.aborted; await sleep(this.#gapMs, signal)) {
      collect();
      if (leaseClock() < this.#leaseEnd) await this.#renew({ stopping: true }, signal).catch(ignore); // If this fails, the next may not.
      this.#updateRenewer();
      if (leaseClock() >= this.#leaseEnd) this.#abortHandlers(LAPSED);
    }
  }

  #abortHandlers(reason: unknown): void {
    for (const reader of this.#readers.values()) reader.handling.abort(reason);
  }

  #updateRenewer(): void {
    if (this.#readers.size > 0) this.#renewer.keep();
    else this.#renewer.stop();
  }

  async #renew(change: Change, signal: AbortSignal): Promise<Position[]> {
    const sent = leaseClock();
    const assigned = await this.#sync(change, signal).finally(() => this.#checkLease());
    this.#leaseEnd = Math.max(this.#leaseEnd, sent + this.#leaseMs);
    return assigned;
  }

  /** A sync that gives up no stream. What it is assigned, the member's own next sync is told again. */
  #renewal(): Renewal {
    const holding = [...this.#readers].map(([stream, reader]) => positionOf(stream, reader));
    const stopping = this.#life.signal.aborted;
    const value = { group: this.#of.group, member: this.#name, leaseMs: BigInt(this.#leaseMs), holding, stopping };
    return { effect: { case: "syncGroup", value } };
  }

  /** Starts a reader for each newly assigned stream, and stops those that are no longer assigned. */
  #follow(assigned: Position[]): void {
    checkPrefix(this.#of, assigned);
    for (const position of assigned) if (!this.#readers.has(position.stream)) this.#start(position);
    const kept = new Set(assigned.map(({ stream }) => stream));
    for (const [stream, reader] of this.#readers) if (!kept.has(stream)) reader.stop.abort();
    this.#updateRenewer();
  }

  /** After long blocks, the next record waits for a sync. That may need a new link, which would die in the next block. */
  #syncDue(signal: AbortSignal): Promise<void> | undefined {
    if (signal.aborted || blockedMs() - this.#blockedMs < MAX_SYNC_GAP_MS) return undefined;
    this.#syncSoon?.abort(OVER);
    return this.#synced.next(signal);
  }

  #checkLease(): void {
    collect();
    if (leaseClock() >= this.#leaseEnd) throw LAPSED;
  }

  /** Reports every reader's position, and gives up the streams of those that have stopped. */
  async #sync(change: Change, signal?: AbortSignal): Promise<Position[]> {
    const positions = (stopped: boolean) =>
      [...this.#readers].filter(([, reader]) => reader.stopped === stopped).map(([stream, reader]) => positionOf(stream, reader));
    const { client, group } = this.#of;
    const value = {
      ...change,
      group,
      member: this.#name,
      leaseMs: BigInt(this.#leaseMs),
      holding: positions(false),
      releasing: positions(true),
    };
    const [leaseEnd, blocked] = [() => this.#leaseEnd, blockedMs()];
    const result = await until(leaseEnd, signal, (inTime) => client.driver.applyOne({ case: "syncGroup", value }, {}, inTime));
    for (const { stream, begun } of value.holding) if (begun) this.#readers.get(stream)!.saved = true;
    this.#blockedMs = blocked;
    this.#synced.ring();
    for (const { stream } of value.releasing) this.#readers.delete(stream);
    return result.case === "syncGroup" ? result.value.assigned : [];
  }

  #start({ stream, offset, epoch = 0n, provenance, begun }: Position): void {
    begun ||= offset > 0;
    const stop = childOf(this.#life.signal);
    const reader: Reader = {
      next: Number(offset),
      epoch,
      provenance,
      stop,
      handling: outlive(stop.signal, this.#stopTimeoutMs),
      stopped: false,
      begun,
      saved: begun,
    };
    this.#readers.set(stream, reader);
    reader.done = this.#read(stream, reader)
      .catch((error: unknown) => void (reader.stop.signal.aborted || this.#life.abort(error)))
      .finally(() => ((reader.stopped = true), reader.handling.abort(OVER)));
  }

  async #read(stream: string, reader: Reader): Promise<void> {
    const { signal } = reader.stop;
    // While retention trims a stream, its first offset is out of date as soon as it is known. So a read from there names no offset.
    let fromFirst = false;
    if (!reader.begun) {
      // A new stream begins at its first record kept.
      const info = partOf(await this.#of.client.driver.ask({ kind: { case: "describeStream", value: { stream } } }, signal), "stream");
      [reader.next, reader.epoch, reader.provenance, reader.begun] = [Number(info.firstOffset), info.epoch, info.provenance, true];
      fromFirst = info.firstOffset < info.end;
      this.#syncSoon?.abort(OVER);
    }
    // The place that the reader has had to leave, until it gets a record, and an offset that it was sent back to in vain.
    let sentBackFrom: [next: number, epoch: bigint, provenance: string] | undefined;
    let missed = -1;
    for (let handling = false; ;) {
      try {
        const seen = { epoch: reader.epoch, provenance: reader.provenance };
        for await (const record of this.#of.follow(stream, fromFirst ? undefined : reader.next, seen, signal)) {
          [sentBackFrom, missed] = [undefined, -1];
          [reader.next, reader.epoch, reader.provenance] = [record.offset, seen.epoch, seen.provenance];
          // Otherwise a handler that kills its process would let the stream begin anew each time.
          while (!reader.saved && !signal.aborted) await this.#synced.next(signal);
          for (let turn; (turn = this.#syncDue(signal) ?? startDue());) await turn;
          if (signal.aborted) return;
          this.#checkLease();
          handling = true;
          const ending = await runHandler(this.#leaseMs, () => this.#of.handle(record, { signal: reader.handling.signal }));
          if ("thrown" in ending) throw ending.thrown;
          [handling, reader.next, reader.epoch, reader.provenance] = [false, record.offset + 1, seen.epoch, seen.provenance];
        }
      } catch (error) {
        const truncated = !handling && error instanceof KeelsonError && error.code === "truncated";
        if (!truncated) throw error;
        if (error.offset < reader.next) {
          // To go back, as after a recovery, skips nothing.
          sentBackFrom = error.offset > missed ? [reader.next, reader.epoch, reader.provenance] : undefined;
        } else if (!this.#of.skipTruncated && !error.erased) {
          if (!sentBackFrom) throw error;
          // Retention has removed that record since. Only the stream knows whether the group needs it.
          missed = reader.next;
          [reader.next, reader.epoch, reader.provenance] = sentBackFrom;
          sentBackFrom = undefined;
          continue;
        }
        fromFirst = !!this.#of.skipTruncated && error.offset > reader.next;
        [reader.next, reader.epoch, reader.provenance] = [error.offset, error.refusal?.epoch ?? 0n, ""];
      }
    }
  }
}
