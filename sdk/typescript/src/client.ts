/// <reference lib="esnext.disposable" preserve="true" />

import { join } from "node:path";
import { childOf, ignore, paced } from "./async.js";
import { Bulks } from "./bulks.js";
import { fullName } from "./codec.js";
import { readCaFile } from "./driver/ca-file.js";
import { Connection } from "./driver/connection.js";
import { Driver, partOf, type CommandInit, type EffectInit } from "./driver/driver.js";
import { MAX_TRACE_BYTES } from "./driver/limits.js";
import { parseAddr, type Credentials } from "./driver/link.js";
import { Popper } from "./driver/pop.js";
import type { Turn } from "./driver/turn.js";
import { enclosing } from "./enclosing.js";
import { invalid, KeelsonError } from "./errors.js";
import { isExpected, replacementOf } from "./expected.js";
import { EffectSchema, type Reply } from "./gen/api/command_pb.js";
import type { KeyValue } from "./gen/api/keys_pb.js";
import type { Start } from "./gen/api/runs_pb.js";
import { Limits } from "./limits.js";
import { withGosNothing } from "./nothing.js";
import { checkOptions, refuseIdempotencyKey } from "./options.js";
import { Sealer, type PayloadCodec } from "./payload.js";
import { create } from "./protobuf.js";
import { Runs } from "./runs.js";
import { answerOf, consistencyOf, type Committed, type ReadOptions, type RequestOptions, type WriteOptions } from "./scope.js";
import { Tx } from "./tx.js";
import { asGiven } from "./write-back.js";
import { unrun } from "./ending.js";

/** The length of every traceparent in version 00, the only one that there is. */
const TRACEPARENT_LENGTH = 55;
/** Where every SDK remembers the idempotency keys of transactions. */
const ONCE_PREFIX = "keelson.once/";

/** Where to connect. With none of these, the client finds `keelson dev` on this machine. */
export interface ConnectOptions {
  /**
   * The host:port of a node, or of several with commas between them. One is enough: the client learns of the others.
   * The default is $KEELSON_ADDR, or else localhost:7420.
   */
  addr?: string;
  /**
   * Keeps this client's names apart from those of others. The default is $KEELSON_NAMESPACE, or else "default". In one whose
   * name has braces, such as "{billing}", all names share one route.
   */
  namespace?: string;
  /**
   * Where this process runs, by the name that the nodes there have for it. The client and its workers then prefer what is near. The
   * default is $KEELSON_ZONE.
   *
   * It is unset because a client cannot find out its zone. Set it wherever zones are apart: with 10 ms between them, the share of
   * claims that went to a far worker fell from 60% to 0.3% or less. See journal/design/zones.md.
   */
  zone?: string;
  /**
   * Keeps the client from opening further connections, straight to the nodes that lead the partitions which it uses. Those save a
   * round trip on each call. The client does without them anyway where it cannot reach the nodes, so this is only to spare it the
   * tries. It is also set by KEELSON_ONE_CONNECTION=1. A client that renews leases, as a worker or a consumer does, still opens a
   * second connection to the same address for that.
   *
   * It is off because direct links are quicker: a lone booking took 4.1 round trips with them, and 6.0 without. Turn it on where the
   * nodes are out of reach, or for very many light clients of few partitions: with 400 clients, the leader's node used a third more
   * CPU with direct links than without. See journal/design/direct-links.md.
   */
  oneConnection?: boolean;
  /** Gives the client its rights in a secured cluster. The default is $KEELSON_TOKEN. Without TLS it never leaves the machine. */
  token?: string;
  /** The path of a secured cluster's ca.crt, which turns TLS on. It is read at each dialing. The default is $KEELSON_CA. */
  ca?: string;
  /**
   * Gives the caller's span at each write. The runs that the write starts or signals keep it, and show it as `Run.trace`.
   *
   * It lets you follow a request into its runs. It is off because it needs your tracer, and the nodes wrote 12% more for runs that Go
   * traced. Its cost in TypeScript was not measured. Turn it on if you collect traces. See journal/design/traces.md.
   */
  trace?: () => Partial<TraceContext> | undefined;
  /**
   * Encodes all payloads that this client and its workers store, as to encrypt them.
   *
   * With one that encrypts, no node sees a payload. It is off because the keys are yours, and every reader then needs them. Turn it on
   * if the cluster's operators or disks must not see the data. Its cost was not measured. See journal/design/client-api.md.
   */
  codec?: PayloadCodec;
  /**
   * Lets a client with a codec also read values that were stored without one. It is off because any writer could then plant a value.
   * Turn it on while data from before the codec remains. See journal/bugs/KN47-a-planted-plain-value.md.
   */
  acceptPlain?: boolean;
  /** Gives up connecting. The default is after ten seconds. The client outlives it. */
  signal?: AbortSignal;
}

/** Names a span, by the two headers of W3C Trace Context. */
export interface TraceContext {
  /** The trace's and the span's ids. */
  traceparent: string;
  /** Whatever vendors have added. */
  tracestate: string;
}

/** Resolves once a node has been reached. It keeps trying, but not with the wrong CA or a bad token. */
export async function connect(options: ConnectOptions = {}): Promise<Client> {
  checkOptions(options, "addr", "namespace", "zone", "oneConnection", "token", "ca", "trace", "codec", "acceptPlain");
  const { env } = process;
  const addrs = (options.addr || env.KEELSON_ADDR || "localhost:7420").split(/[, ]+/).filter(Boolean);
  if (addrs.length === 0) throw invalid("there is no address to connect to");
  addrs.forEach(parseAddr);
  const zone = options.zone || env.KEELSON_ZONE || "";
  const oneConnection = isSet("KEELSON_ONE_CONNECTION") || !!options.oneConnection;
  const connection = await Connection.open({ addrs, credentials: await credentialsOf(options), zone, oneConnection }, options.signal);
  const driver = new Driver(connection, options.namespace || env.KEELSON_NAMESPACE || "default");
  return new Client(driver, options.trace, new Sealer(options.codec, driver, driver.namespace, !!options.codec && !options.acceptPlain));
}

function isSet(variable: string): boolean {
  const value = process.env[variable] || "0";
  if (!/^(0|1|f|t|false|true)$/i.test(value)) throw invalid(`$${variable} is "${value}", and must be 1 or 0`);
  return /^[1t]/i.test(value);
}

async function credentialsOf(options: ConnectOptions): Promise<Credentials> {
  const { KEELSON_TOKEN, KEELSON_CA, KEELSON_CERTS } = process.env;
  const token = (options.token || KEELSON_TOKEN)?.trim();
  if (token && /[^ -~]/.test(token)) throw invalid("the token must be one line of ASCII");
  const path = options.ca || KEELSON_CA || (KEELSON_CERTS && join(KEELSON_CERTS, "ca.crt"));
  if (!path) return { token };
  return { token, ca: () => readCaFile(path), caFile: path };
}

/**
 * A connection to a cluster. One is enough for a process. Every request is retried, through any node, until its signal aborts,
 * and applies at most once. See `KeelsonError` for what a failure tells you.
 */
export class Client {
  /** Finds, describes and steers workflows' runs. */
  readonly runs: Runs = new Runs(this);
  /** Cancels, signals or steers all runs that a filter finds. */
  readonly bulks: Bulks = new Bulks(this);
  /** Sets and shows the limits of queues and workflows. */
  readonly limits: Limits = new Limits(this);
  /** @internal */
  readonly popper: Popper;
  /** @internal */
  readonly sealer: Sealer;
  readonly #driver: Driver;
  readonly #trace: ConnectOptions["trace"];
  readonly #closing = new AbortController();
  readonly #services = new Set<Promise<void>>();

  /** @internal */
  constructor(driver: Driver, trace: ConnectOptions["trace"], sealer: Sealer) {
    this.sealer = sealer;
    this.#driver = driver;
    this.popper = new Popper(driver);
    this.#trace = trace;
  }

  /** @internal Every request of the user's begins by taking this, so here one is refused if it comes from between a workflow's steps. */
  get driver(): Driver {
    enclosing.getStore()?.check("read");
    return this.#driver;
  }

  /** The namespace of all names that this client uses. */
  get namespace(): string {
    return this.#driver.namespace;
  }

  /**
   * Runs `code`, and commits what it did unless it throws. After a conflict it runs `code` again. What `code` throws is passed on
   * only once the reads behind it are confirmed.
   */
  async transact<T>(code: (tx: Tx) => T | Promise<T>, options: RequestOptions = {}): Promise<Committed<T>> {
    checkOptions(options);
    refuseIdempotencyKey(options, "use transactOnce");
    return Tx.transact(this, code, options.signal);
  }

  /**
   * Is `transact` for a request that must apply once even if another process, or this one after a restart, makes it again. If a
   * transaction with this key has committed, it does not run `code`, and resolves to false. One that failed leaves the key
   * unused. The key needs the transaction's route in braces, as in "{truck-7}/order-17".
   */
  async transactOnce(idempotencyKey: string, code: (tx: Tx) => unknown, options: RequestOptions = {}): Promise<boolean> {
    checkOptions(options);
    if (!idempotencyKey)
      throw invalid("the idempotency key is empty, so all such transactions would count as one: give a key, or use transact");
    const [key, ttlMs] = [fullName(ONCE_PREFIX, idempotencyKey), this.driver.connection.layout.settings?.idempotencyRetentionMs];
    return this.transact(
      async (tx) => {
        if ((await tx.readKey(key, false)).version) return false;
        await tx.write(() => ({ case: "put", value: { key, ttlMs } }));
        const mistake = unrun(await code(tx));
        if (mistake) throw mistake;
        return true;
      },
      { signal: options.signal },
    );
  }

  /**
   * Stops this client's workers and consumers, waits for them, and ends the connection. So a consumer's handler must not await it.
   * Other requests that are under way fail.
   */
  async close(): Promise<void> {
    this.#closing.abort(new Error("the client is closed"));
    await Promise.all(this.#services);
    this.#driver.connection.close();
  }

  /** Is `close`, for `await using`. */
  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** @internal Runs something that lasts until its signal aborts, or the client is closed. */
  async serve(signal: AbortSignal | undefined, service: (stop: AbortSignal) => Promise<void>): Promise<void> {
    const stop = childOf(signal, this.#closing.signal);
    const running = service(stop.signal);
    const ended = running.catch(ignore);
    this.#services.add(ended);
    try {
      await running;
    } finally {
      this.#services.delete(ended);
      stop.abort();
    }
  }

  /** @internal An answer about a lease does not wait for its turn, since the next extension follows from it. */
  apply(command: CommandInit, signal?: AbortSignal, turn?: Turn): Promise<Reply> {
    const reply = this.#applyTraced(command, signal, turn);
    if (command.effects?.some(({ kind }) => kind?.case === "extend" || kind?.case === "pop")) return reply;
    return reply.then((answer) => paced(answer, signal));
  }

  /** As W3C Trace Context asks, it drops what it cannot use. */
  #applyTraced(command: CommandInit, signal?: AbortSignal, turn?: Turn): Promise<Reply> {
    const { traceparent, tracestate = "" } = this.#trace?.() ?? {};
    if (traceparent?.length !== TRACEPARENT_LENGTH) return this.driver.apply(command, signal, turn);
    const fits = Buffer.byteLength(traceparent + tracestate) < MAX_TRACE_BYTES - 8;
    return this.driver.apply({ ...command, trace: { traceparent, tracestate: fits ? tracestate : "" } } as CommandInit, signal, turn);
  }

  /** @internal */
  async write(make: () => EffectInit, { idempotencyKey, signal, plain }: WriteOptions = {}): Promise<unknown> {
    Tx.checkOutside();
    if (idempotencyKey === "") throw invalid("the idempotency key is empty, so it would not make the write apply once");
    const [{ sealer }, effect] = [this, create(EffectSchema, { kind: make() })];
    const put = effect.kind.case === "put" ? effect.kind.value : undefined;
    const expected = put?.ifValue;
    // The caller may have changed its value by the time of a later attempt.
    const copy = (): EffectInit => ({ case: "put", value: { ...put! } });
    if (sealer.codec && !plain && expected) {
      // The cluster cannot compare values that have been through a codec, but a transaction can.
      if (idempotencyKey)
        throw invalid("with a payload codec, a put with ifValue can have no idempotency key: use ifVersion or transactOnce");
      return this.transact((tx) => tx.write(copy), { signal });
    }
    const start = sealer.codec && effect.kind.case === "start" ? { ...effect.kind.value } : undefined;
    const respelled = asGiven(effect) ?? (idempotencyKey ? withGosNothing(effect) : undefined);
    const requestDigest = plain ? undefined : sealer.requestDigest(idempotencyKey, effect);
    const effects = [plain ? effect : sealer.sealEffect(effect)];
    try {
      return answerOf((await this.apply({ idempotencyKey, requestDigest, effects }, signal)).results[0]!, sealer);
    } catch (error) {
      const uid = start && (await this.#runWithInput(start, error, signal));
      if (uid) return { uid, created: false };
      const current =
        error instanceof KeelsonError && error.code === "conflict" && !error.outcomeUnknown ? error.refusal.current : undefined;
      if (
        respelled &&
        error instanceof KeelsonError &&
        ["idempotency_mismatch", "already_exists"].includes(error.code) &&
        !error.outcomeUnknown
      )
        return this.write(() => respelled, { idempotencyKey, signal, plain });
      if (!expected || !current?.version || !isExpected(expected, current.value)) throw error;
      // The key has the expected value in another spelling.
      replacementOf(expected, current.value); // A loss is the first thing to say.
      if (idempotencyKey)
        throw invalid(
          `the key "${current.key}" has that value in another spelling, and the idempotency key now keeps that refusal: ` +
            "take a new one, and use ifVersion or transactOnce",
        );
      return this.transact((tx) => tx.write(copy, { plain }), { signal });
    }
  }

  /** Gives the uid of the run that a refused start repeats. The cluster cannot compare an input from before the codec with it. */
  async #runWithInput({ runId, workflow, input }: Start, refusal: unknown, signal?: AbortSignal): Promise<string | undefined> {
    if (!(refusal instanceof KeelsonError) || refusal.code !== "already_exists" || !refusal.message.includes(" that has another input: "))
      return undefined;
    try {
      const { run, input: stored } = partOf(await this.driver.ask({ kind: { case: "history", value: { runId } } }, signal), "history");
      return run?.workflow === workflow && !run.generation && Buffer.compare(this.sealer.orPlain(true).open(stored), input) === 0
        ? run.uid
        : undefined;
    } catch {
      return undefined;
    }
  }

  /** @internal */
  async readKey(key: string, _withVersion: boolean, options?: ReadOptions): Promise<KeyValue> {
    enclosing.getStore()?.noteRead?.(this.namespace, key);
    const kind = { case: "get", value: { key } } as const;
    return partOf(await this.driver.ask({ consistency: consistencyOf(options), kind }, options?.signal), "key");
  }

  /** @internal */
  async readEnd(stream: string, options?: ReadOptions): Promise<bigint> {
    const kind = { case: "describeStream", value: { stream } } as const;
    return partOf(await this.driver.ask({ consistency: consistencyOf(options), kind }, options?.signal), "stream").end;
  }
}
