import { turnDue } from "./async.js";
import type { Client } from "./client.js";
import { decode, encode, fullName, json, millis, whole, type Codec, type Stored, type UnlessText } from "./codec.js";
import { partOf } from "./driver/driver.js";
import { readWithOthers } from "./driver/follow.js";
import { MAX_PAGE, MAX_WAIT_MS } from "./driver/limits.js";
import type { Read } from "./gen/api/streams_pb.js";
import { invalid, KeelsonError } from "./errors.js";
import { consumeInGroup, type GroupOptions } from "./group.js";
import { checkOptions } from "./options.js";
import { consistencyOf, write } from "./scope.js";
import type { Answer, ReadOptions, ReadScope, RequestOptions, Scope, WriteOptions } from "./scope.js";

/** One element of a stream. */
export interface StreamRecord<T> {
  /** Without the handle's prefix. */
  stream: string;
  /** Counts from 0, without gaps. */
  offset: number;
  /** Rises when offsets may be given out again, as after a recovery. Keep it with the offset, for `StreamReadOptions`. */
  epoch: number;
  /** Opaque, and kept in the same way. Two reads of one record need not give the same. */
  provenance: string;
  /** When it was appended, by the cluster's clock. */
  time: Date;
  /** What was appended. */
  value: T;
}

/** Options of `Streams.append` and `appendAll`. */
export interface AppendOptions extends WriteOptions {
  /** Only if the first value would get this offset. Otherwise the append fails with `"conflict"`. */
  ifEnd?: number;
}

/** Where reading begins. The default is the first record kept. */
export interface StreamReadOptions extends ReadOptions {
  /** At this offset. If that is no longer kept, the loop fails with `"truncated"`. */
  offset?: number;
  /**
   * That of the record, description or error which `offset` comes from. A recovery, a restore or a vouch can lose records and
   * give their offsets out again. An offset that may then skip new records fails with `"truncated"`. Without its epoch,
   * that is any beyond where the stream ended at the time.
   */
  epoch?: number;
  /**
   * That of the same record or description. An error's offset has none. Without it, a read may skip the
   * last records of a deposed leader, if a recovery or a vouch has brought them back.
   */
  provenance?: string;
  /** At the first record that is not older than this. Give this or `offset`, and not both. */
  since?: Date;
}

/** How much of a stream is kept. */
export interface Retention {
  /** For how long. 0 is any age. */
  maxAgeMs?: number;
  /** Up to what size. 0 is any size. */
  maxBytes?: number;
}

/** How much of a stream there is. */
export interface StreamInfo extends Required<Retention> {
  /** The first offset kept. */
  first: number;
  /** The offset that the next record will get. */
  end: number;
  /** Goes with those offsets: see `StreamReadOptions`. */
  epoch: number;
  /** So does this. */
  provenance: string;
  /** The size of the records kept. */
  bytes: number;
}

/** A consumer group's place in one stream. */
export interface GroupStream {
  /** Without the handle's prefix. */
  stream: string;
  /** The saved offset of the next record to handle. */
  next: number;
  /** The member that reads the stream, if one does. */
  owner?: string;
}

/** Declares the streams whose full names are `prefix` followed by the name that each method is given. Records are JSON by default. */
export function streams<T>(prefix: string, ...codec: UnlessText<T>): Streams<Stored<T>>;
/** Declares streams with a codec. */
export function streams<T>(prefix: string, codec: Codec<T>): Streams<T>;
export function streams<T>(prefix: string, codec: Codec<T> = json): Streams<T> {
  return new Streams(prefix, codec);
}

/** A handle on the streams that share a prefix, and whose records are each a T. A stream exists from its first append. */
export class Streams<T> {
  readonly #prefix: string;
  readonly #codec: Codec<T>;

  /** @internal */
  constructor(prefix: string, codec: Codec<T>) {
    this.#prefix = prefix;
    this.#codec = codec;
  }

  /** Adds a record, and answers with its offset. */
  append<S extends Scope>(scope: S, stream: string, value: T, options?: AppendOptions): Promise<Answer<S, number>> {
    return this.appendAll(scope, stream, [value], options);
  }

  /** Adds all of the values or none, and answers with the offset of the first. */
  appendAll<S extends Scope>(scope: S, stream: string, values: readonly T[], options: AppendOptions = {}): Promise<Answer<S, number>> {
    const append = () => ({
      stream: fullName(this.#prefix, stream),
      records: values.map((value) => encode(this.#codec, value)),
      ifEnd: whole("ifEnd", options.ifEnd),
    });
    const make = () => {
      checkOptions(options, "ifEnd");
      return { case: "append", value: append() } as const;
    };
    return write<S, number>(scope, make, options);
  }

  /** Gives the offset that the stream's next record will get. */
  async end(scope: ReadScope, stream: string, options?: ReadOptions): Promise<number> {
    return Number(await scope.readEnd(fullName(this.#prefix, stream), options));
  }

  /** Yields a stream's records in order, until it has caught up. */
  read(client: Client, stream: string, options: StreamReadOptions = {}): AsyncGenerator<StreamRecord<T>, void> {
    return this.#records(client, fullName(this.#prefix, stream), options, 0);
  }

  /** Is `read`, but then waits for new records until its signal aborts. It fetches only when the loop asks, so nothing piles up. */
  follow(client: Client, stream: string, options: StreamReadOptions = {}): AsyncGenerator<StreamRecord<T>, void> {
    return this.#records(client, fullName(this.#prefix, stream), options, MAX_WAIT_MS);
  }

  /**
   * Joins a consumer group, until the signal aborts or the client is closed, when it resolves, or `handle` throws. The members
   * share out the group's streams, and the group remembers how far each has been read. `handle` gets one stream's records in
   * order, and different streams' at the same time. Its signal aborts when the stream is to go to another member.
   *
   * Every record is handled at least once. Positions are saved every second and when a stream moves, so only a member that dies,
   * or loses its lease, leaves some to be handled again. A member that is stopped waits at most 3 s to leave the group,
   * and then goes on trying in the background until the client is closed.
   *
   * A group's name has no prefix, so handles share it. It fails as `"invalid"` if the group has a stream that is not this handle's.
   */
  async consume(
    client: Client,
    group: string,
    handle: (record: StreamRecord<T>, context: { signal: AbortSignal }) => unknown,
    options: GroupOptions = {},
  ): Promise<void> {
    checkOptions(options, "streams", "leaseMs", "skipTruncated", "stopTimeoutMs");
    const follow = (name: string, offset: number | undefined, seen: { epoch: bigint; provenance: string }, signal: AbortSignal) =>
      this.#records(client, name, { offset, signal }, MAX_WAIT_MS, seen);
    const streams = options.streams?.map((stream) => fullName(this.#prefix, stream));
    return client.serve(options.signal, (signal) =>
      consumeInGroup({ ...options, streams, prefix: this.#prefix, client, group, follow, handle }, signal),
    );
  }

  /** Lists a consumer group's streams. */
  async describeGroup(client: Client, group: string, { signal }: RequestOptions = {}): Promise<GroupStream[]> {
    const info = partOf(await client.driver.ask({ kind: { case: "describeGroup", value: { group } } }, signal), "group");
    return info.streams.map(({ stream, offset, owner }) => ({
      stream: this.#short(stream),
      next: Number(offset),
      owner: owner || undefined,
    }));
  }

  /**
   * Sets a stream's retention. A bound that is left out stays as it is, so an age that was never set follows the cluster's default.
   * A bound of 0 is none, and at least one must be given.
   */
  async retain(client: Client, stream: string, options: Retention & RequestOptions): Promise<void> {
    checkOptions(options, "maxAgeMs", "maxBytes");
    const { maxAgeMs, maxBytes } = options;
    if ((maxAgeMs ?? maxBytes) === undefined) throw invalid("the retention names no bound: give maxAgeMs or maxBytes, or 0 to remove one");
    const keep = {
      maxAgeMs: millis("maxAgeMs", maxAgeMs),
      maxBytes: whole("maxBytes", maxBytes),
      keepMaxAge: maxAgeMs === undefined,
      keepMaxBytes: maxBytes === undefined,
    };
    await client.write(() => ({ case: "retain", value: { stream: fullName(this.#prefix, stream), ...keep } }), options);
  }

  /**
   * Deletes the records below an offset, which must not be beyond the stream's end, or it fails as `"conflict"`. Offsets go on.
   * The epoch is that of the record or description which the offset comes from. With it, no record of a later epoch is erased.
   * Consumer groups pass over those records. Any other read of one fails as `"truncated"`, with `erased`.
   */
  async erase(client: Client, stream: string, before: number, epoch: number, options: RequestOptions = {}): Promise<void> {
    checkOptions(options);
    if (typeof before !== "number") throw invalid("the erasure does not say before which offset: give the stream's end to erase all of it");
    if (typeof epoch !== "number") throw invalid("the erasure has no epoch: give the one that came with the offset");
    const value = { stream: fullName(this.#prefix, stream), before: whole("the offset", before), epoch: whole("the epoch", epoch) };
    await client.write(() => ({ case: "erase", value }), options);
  }

  /** Says how much of a stream there is. */
  async describe(client: Client, stream: string, { signal }: RequestOptions = {}): Promise<StreamInfo> {
    const kind = { case: "describeStream", value: { stream: fullName(this.#prefix, stream) } } as const;
    const { firstOffset, end, epoch, provenance, bytes, maxAgeMs, maxBytes } = partOf(await client.driver.ask({ kind }, signal), "stream");
    return {
      first: Number(firstOffset),
      end: Number(end),
      epoch: Number(epoch),
      provenance,
      bytes: Number(bytes),
      maxAgeMs: Number(maxAgeMs),
      maxBytes: Number(maxBytes),
    };
  }

  /** It begins in the epoch of `seen`, if that has one, and keeps there the epoch and the provenance of the record that it yields. */
  async *#records(
    client: Client,
    name: string,
    options: StreamReadOptions,
    waitMs: number,
    seen: { epoch?: bigint; provenance?: string } = { provenance: options.provenance },
  ): AsyncGenerator<StreamRecord<T>, void> {
    checkOptions(options, "offset", "epoch", "provenance", "since", "stale");
    let from: Read["from"] = { case: undefined };
    if (options.since && options.offset !== undefined) throw invalid("a read can begin at an offset or at a time, but both are given");
    if (options.since) from = { case: "timeMs", value: whole("since", options.since.getTime()) };
    else if (options.offset !== undefined) from = { case: "offset", value: whole("the offset", options.offset) };
    if (options.epoch !== undefined) seen.epoch = whole("the epoch", options.epoch);
    // Until a record has come, those from before the time are passed over, since the time may be still to come.
    let sinceMs = from.case === "timeMs" ? from.value : undefined;
    const firstSince = async (value: bigint) => {
      const kind = { case: "read", value: { stream: name, from: { case: "timeMs", value }, limit: 1 } } as const;
      const found = partOf(await client.driver.ask({ consistency: consistencyOf(options), kind }, options.signal), "read");
      return found.records[0]?.offset ?? found.nextOffset;
    };
    let hasRead = false;
    for (const stream = this.#short(name); ;) {
      const kind = {
        case: "read",
        value: { stream: name, from, limit: MAX_PAGE, epoch: seen.epoch, provenance: seen.provenance },
      } as const;
      // The first read does not wait. It finds the offset and its epoch, or a recovery or retention during the wait would go unnoticed.
      // Nor is it shared, since another's may be from before this follower began, and so from before an erasure.
      const query = { consistency: consistencyOf(options), waitMs: hasRead ? waitMs : 0, kind };
      const shared = query.waitMs === MAX_WAIT_MS;
      let reply;
      try {
        const read = () => client.driver.ask(query, options.signal);
        const place = `${query.consistency} ${from.value} ${seen.epoch} ${seen.provenance} ${name}`;
        reply = await (shared ? readWithOthers(client.driver, place, read, options.signal) : read());
      } catch (gone) {
        if (sinceMs === undefined || from.case !== "offset" || !(gone instanceof KeelsonError) || gone.code !== "truncated") throw gone;
        // If the first record that is kept is too old, so were those before it. The next read shows that it was still kept.
        const kept = BigInt(gone.offset);
        if (BigInt(gone.epoch) !== seen.epoch || kept <= from.value || (await firstSince(sinceMs)) <= kept) throw gone;
        from = { case: "offset", value: kept };
        continue;
      }
      const { records, nextOffset, end, epoch, provenance } = partOf(reply, "read");
      [seen.epoch, seen.provenance] = [epoch, provenance];
      hasRead = true;
      // A record that was appended while clocks disagreed may be newer than it shows, and only its partition can tell.
      let first = 0n;
      if (sinceMs !== undefined && from.case === "offset" && records[0] && records[0].timeMs < sinceMs) first = await firstSince(sinceMs);
      for (const { offset, timeMs, data } of records) {
        if (sinceMs !== undefined && offset < first && timeMs < sinceMs) continue;
        sinceMs = undefined;
        for (let turn; (turn = turnDue());) await turn;
        yield {
          stream,
          offset: Number(offset),
          epoch: Number(epoch),
          provenance,
          time: new Date(Number(timeMs)),
          value: decode(this.#codec, client.sealer.open(shared ? copyOf(data) : data), "a record of", name),
        };
      }
      if (waitMs === 0 && nextOffset >= end) return;
      from = { case: "offset", value: nextOffset };
    }
  }

  /** A group may have streams of other handles. */
  #short(name: string): string {
    return name.startsWith(this.#prefix) ? name.slice(this.#prefix.length) : name;
  }
}

/** Gives a follower bytes of its own, of the same class, since a codec may keep or change them. */
function copyOf(data: Uint8Array): Uint8Array {
  return Uint8Array.prototype.slice.call(data);
}
