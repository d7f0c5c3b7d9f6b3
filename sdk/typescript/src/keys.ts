import { inspect } from "node:util";
import type { Client } from "./client.js";
import { dateOf, decode, fullName, json, millis, whole, type Codec, type Stored, type UnlessText } from "./codec.js";
import { partOf } from "./driver/driver.js";
import { UNCOMMITTED } from "./driver/guess.js";
import { compareNames, merge, spanOf } from "./driver/spans.js";
import { Watcher } from "./driver/watch.js";
import { enclosing } from "./enclosing.js";
import { invalid } from "./errors.js";
import { expecting } from "./expected.js";
import type { KeyValue } from "./gen/api/keys_pb.js";
import { checkOptions } from "./options.js";
import type { Sealer } from "./payload.js";
import { consistencyOf, write } from "./scope.js";
import type { Answer, ReadOptions, ReadScope, RequestOptions, Scope, WriteOptions } from "./scope.js";
import { checkDropping, describe, encodeSettled, keepsAll, writtenOver } from "./write-back.js";

/** A key with its value. */
export interface Entry<T> {
  /** Without the handle's prefix. */
  key: string;
  /** What it holds. */
  value: T;
  /** Rises with each write, and is never reused. For a key that the Tx itself has written it is Infinity, until the commit. */
  version: number;
  /** When the key goes away by itself, if it does. For a TTL that the Tx itself has set, it is an estimate by this machine's clock. */
  expiresAt?: Date;
}

/** A key as a write left it. An expiry counts as a delete. */
export type Change<T> = (Entry<T> & { deleted: false }) | { key: string; version: number; deleted: true };

/** Options of `Keys.put`. If a condition does not hold, the put fails with the code `"conflict"`. */
export interface PutOptions<T> extends WriteOptions {
  /** Makes the key expire after so long. It must not be 0. */
  ttlMs?: number;
  /** Only if the key has this version. 0 means only if it is absent, and so does `ifVersion: undefined`, as from `entry?.version`. */
  ifVersion?: number;
  /**
   * Only if the key has this value, however that is spelled. With a `PayloadCodec` that costs a read. `ifValue: undefined`, which is
   * what `get` gives for an absent key, means only if the key is absent. For a put without a condition, leave both options out.
   */
  ifValue?: T;
  /**
   * A put with a condition, or of a key that the Tx has read, fails with `"invalid"` if the key has a field that the codec strips or
   * converts. In a step that blocks the run. These fields may go, such as `"frozen"`, `"address.zip"` or `"legs[].toll"`. A `*` stands
   * for any one name, and `""` for the whole value.
   */
  dropping?: readonly string[];
}

/** Options of `Counters.add`. If the sum would leave these bounds, the add fails with `"out_of_bounds"`, and in a Tx the commit does. */
export interface AddOptions extends WriteOptions {
  /** The least that the key may be left with. */
  min?: number;
  /** The most that the key may be left with. */
  max?: number;
  /** Makes the key expire so long after this add. Without it, the key keeps the expiry that it has. */
  ttlMs?: number;
}

/** Options of `Keys.scan`. */
export interface ScanOptions extends ReadOptions {
  /** Only keys that begin with this. */
  prefix?: string;
  /** Skips this key and those before it. */
  after?: string;
}

/** Options of `Keys.watch`. */
export interface WatchOptions extends RequestOptions {
  /** Just this key. */
  key?: string;
  /** Only keys that begin with this. */
  prefix?: string;
  /** Resumes an earlier watch of the same keys. If that is older than the cluster's watch window, the loop fails with `"truncated"`. */
  cursor?: string;
}

/**
 * Yields each change once, in order for each key, until its signal aborts. A second loop goes on where the first has ended. A change
 * that could not be decoded then comes again, unless `skip` has passed over it.
 */
export interface Watch<T> extends AsyncIterable<Change<T>> {
  /** Lets another watch, in any process, go on after the last change that was yielded. */
  readonly cursor: string;
  /** Passes over the change that the last loop failed to decode. After any other end of a loop it does nothing. */
  skip(): void;
}

/** Declares the keys whose full names are `prefix` followed by the name that each method is given. Values are JSON by default. */
export function keys<T>(prefix: string, ...codec: UnlessText<T>): Keys<Stored<T>>;
/** Declares keys with a codec. */
export function keys<T>(prefix: string, codec: Codec<T>): Keys<T>;
export function keys<T>(prefix: string, codec: Codec<T> = json): Keys<T> {
  return new Keys(prefix, codec);
}

/** A handle on the keys that share a prefix, and hold a T each. A key's route is its full name, or the part of that in braces. */
export class Keys<T> {
  readonly #prefix: string;
  readonly #codec: Codec<T>;

  /** @internal */
  constructor(prefix: string, codec: Codec<T>) {
    this.#prefix = prefix;
    this.#codec = codec;
  }

  /** Gives a key's value, or undefined if it is absent. Transactions that get and then write a busy key take turns. */
  async get(scope: ReadScope, key: string, options?: ReadOptions): Promise<T | undefined> {
    checkOptions(options, "stale");
    const stored = await scope.readKey(fullName(this.#prefix, key), false, options);
    try {
      return stored.version ? decode(this.#codec, this.#open(scope.sealer, stored.value), "the key", stored.key) : undefined;
    } catch (error) {
      return failRead(scope, error);
    }
  }

  /** Gives a key with its version, or undefined. Of the transactions that look up a busy key, only one can win in each commit. */
  async lookup(scope: ReadScope, key: string, options?: ReadOptions): Promise<Entry<T> | undefined> {
    checkOptions(options, "stale");
    const stored = await scope.readKey(fullName(this.#prefix, key), true, options);
    try {
      return stored.version ? this.#entry(stored, scope.sealer) : undefined;
    } catch (error) {
      return failRead(scope, error);
    }
  }

  /** Sets a key, and answers with its new version. */
  put<S extends Scope>(scope: S, key: string, value: T, options: PutOptions<T> = {}): Promise<Answer<S, number>> {
    let replacing: (stored: Uint8Array) => Uint8Array;
    const make = () => {
      checkOptions(options, "ttlMs", "ifVersion", "ifValue", "dropping");
      checkDropping(options.dropping);
      const [name, written] = [fullName(this.#prefix, key), encodeSettled(this.#codec, value)];
      replacing = (stored) => this.#replacement(name, stored, written, options);
      const ifValue = options.ifValue === undefined ? undefined : expecting(this.#codec, options.ifValue, replacing);
      return { case: "put", value: { key: name, value: written, ttlMs: ttlOf(options), ifVersion: versionOf(options), ifValue } } as const;
    };
    if (keepsAll(this.#codec) || options?.plain) return write<S, number>(scope, make, options);
    const over = (old: KeyValue) => replacing((scope as ReadScope).sealer.open(old.value));
    if ("replace" in scope) return scope.replace(make, options, over) as Promise<Answer<S, number>>;
    if (!("readKey" in scope) || !options?.ifVersion) return write<S, number>(scope, make, options);
    // The version may have been looked up by another process, so only a read tells what the swap replaces.
    const swap = async (): Promise<Answer<S, number>> => {
      enclosing.getStore()?.check("write");
      const effect = make();
      let { value } = effect.value;
      const old = await scope.readKey(effect.value.key, true, { signal: options.signal });
      if (old.version === effect.value.ifVersion) value = over(old);
      // A repeat would find another version, and so could not send the same bytes.
      if (options.idempotencyKey && value !== effect.value.value)
        throw invalid(`the key "${effect.value.key}" has a time that its codec cuts: use transactOnce, or the option "dropping"`);
      return write<S, number>(scope, () => ({ case: "put", value: { ...effect.value, value } }), options);
    };
    return swap();
  }

  /** Gives what to write over a stored value. It throws if what the codec has read of that is not all of it. */
  #replacement(key: string, stored: Uint8Array, written: Uint8Array, { dropping }: PutOptions<T>): Uint8Array {
    const next = writtenOver(this.#codec, stored, written, dropping);
    if ("fate" in next) throw invalid(`writing the key "${key}" would erase its field "${next.path}": ${describe(next)}`);
    return next;
  }

  /** Removes a key, if it is there. With `ifVersion` it fails with `"conflict"` unless the key has that version, as in `PutOptions`. */
  delete<S extends Scope>(scope: S, key: string, options: WriteOptions & { ifVersion?: number } = {}): Promise<Answer<S, void>> {
    const removal = () => {
      checkOptions(options, "ifVersion");
      return { key: fullName(this.#prefix, key), ifVersion: versionOf(options) };
    };
    return write<S, void>(scope, () => ({ case: "delete", value: removal() }), options);
  }

  /** Yields keys in name order, from all partitions. It is not a snapshot: each key is as it was when its page was read. */
  async *scan(client: Client, options: ScanOptions = {}): AsyncGenerator<Entry<T>, void> {
    checkOptions(options, "prefix", "after", "stale");
    const [{ driver }, prefix] = [client, this.#prefix + (options.prefix ?? "")];
    enclosing.getStore()?.noteScan?.(client.namespace, prefix, options.after ? this.#prefix + options.after : "");
    const all = merge<KeyValue, string>(driver, spanOf(driver.namespace, prefix), {
      compare: (a, b) => compareNames(a.key, b.key),
      fetch: async (part, after = options.after && this.#prefix + options.after, limit) => {
        const kind = { case: "scan", value: { prefix, after, limit } } as const;
        const page = partOf(await driver.ask({ ...part, consistency: consistencyOf(options), kind }, options.signal), "scan");
        return { items: page.keys, next: page.more && page.after };
      },
    });
    for await (const stored of all) yield this.#entry(stored, client.sealer);
  }

  /**
   * Gives a watch that will see every change made after this has resolved. To keep a copy of some keys, watch, then scan, then
   * apply the changes whose versions are newer. It holds no resources outside a loop.
   */
  async watch(client: Client, options: WatchOptions = {}): Promise<Watch<T>> {
    checkOptions(options, "key", "prefix", "cursor");
    const { key, prefix = "", cursor, signal } = options;
    const watcher = await Watcher.open(client.driver, this.#prefix + (key ?? prefix), key === undefined, cursor, signal);
    return {
      get cursor() {
        return watcher.cursor;
      },
      skip: () => watcher.skip?.(),
      [Symbol.asyncIterator]: () => this.#changes(watcher, client, signal),
    };
  }

  async *#changes(watcher: Watcher, { namespace, sealer }: Client, signal?: AbortSignal): AsyncGenerator<Change<T>, void> {
    for await (const { key: stored, deleted } of watcher.changes(signal)) {
      enclosing.getStore()?.noteRead?.(namespace, stored!.key);
      let change: Change<T>;
      try {
        if (deleted) change = { key: stored!.key.slice(this.#prefix.length), version: Number(stored!.version), deleted };
        else change = { ...this.#entry(stored!, sealer), deleted };
      } catch (error) {
        watcher.unread();
        throw error;
      }
      yield change;
    }
  }

  #open(sealer: Sealer, stored: Uint8Array): Uint8Array {
    return sealer.orPlain(this instanceof Counters).open(stored);
  }

  #entry({ key, value, version, expiresAtMs }: KeyValue, sealer: Sealer): Entry<T> {
    return {
      key: key.slice(this.#prefix.length),
      value: decode(this.#codec, this.#open(sealer, value), "the key", key),
      version: version === UNCOMMITTED ? Infinity : Number(version),
      expiresAt: dateOf(expiresAtMs),
    };
  }
}

/** Declares counters, which are named as in `keys`. */
export function counters(prefix: string): Counters {
  return new Counters(prefix);
}

/**
 * A handle on keys that hold whole numbers. It does all that `Keys` do, and can also add. The cluster must be able to read them for
 * that, so they do not go through a `PayloadCodec`.
 */
export class Counters extends Keys<number> {
  readonly #prefix: string;

  /** @internal */
  constructor(prefix: string) {
    super(prefix, wholeNumbers);
    this.#prefix = prefix;
  }

  override put<S extends Scope>(scope: S, key: string, value: number, options?: PutOptions<number>): Promise<Answer<S, number>> {
    return super.put(scope, key, value, { ...options, plain: true });
  }

  /**
   * Changes a counter, and answers with the sum. An absent key counts as 0. It never conflicts. The cluster
   * counts in 64 bits, so a sum beyond ±(2^53 - 1) is stored, but its answer is an error.
   */
  add<S extends Scope>(scope: S, key: string, delta: number, options: AddOptions = {}): Promise<Answer<S, number>> {
    const add = () => ({
      key: fullName(this.#prefix, key),
      delta: whole("the delta", delta ?? NaN),
      min: whole("min", options.min),
      max: whole("max", options.max),
      ttlMs: ttlOf(options),
    });
    const make = () => {
      checkOptions(options, "min", "max", "ttlMs");
      return { case: "add", value: add() } as const;
    };
    return write<S, number>(scope, make, { ...options, plain: true });
  }
}

/** Beyond 2^53, JSON writes the shortest digits that give the same number, and the cluster would count with those. So this keeps to the exact ones. */
const wholeNumbers: Codec<number> = {
  encode: (value) => Buffer.from(BigInt(asCounter(value)).toString()),
  decode(data) {
    const digits = Buffer.from(data).toString().trim();
    if (!/^-?\d{16,}$/.test(digits)) return asCounter(json.decode(data));
    if (BigInt(asCounter(Number(digits))) !== BigInt(digits)) throw new Error(`a number cannot hold ${digits}`);
    return Number(digits);
  },
};

function asCounter(value: unknown): number {
  if (!Number.isInteger(value)) throw new Error(`a counter must be a whole number, and this is ${inspect(value)}`);
  return value as number;
}

/** The cluster takes 0 for "never", which is the opposite of what a caller means who has worked out that no time is left. */
function ttlOf({ ttlMs }: { ttlMs?: number }): bigint {
  if (ttlMs === 0) throw invalid("ttlMs is 0: delete a key whose time is up, and leave the option out for one that does not expire");
  return millis("ttlMs", ttlMs);
}

/**
 * A condition that is given as undefined comes from a read that found no key. If it counted as no condition, every swap that raced to
 * create the key would win.
 */
function versionOf(options: PutOptions<unknown>): bigint | undefined {
  const { ifVersion, ifValue } = options;
  if (ifVersion === undefined && ifValue === undefined && ("ifVersion" in options || "ifValue" in options)) return 0n;
  return ifVersion === Infinity ? UNCOMMITTED : whole("ifVersion", ifVersion);
}

function failRead(scope: ReadScope, error: unknown): never {
  if ("failRead" in scope) scope.failRead(error);
  throw error;
}
