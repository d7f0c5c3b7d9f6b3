import { createHash } from "node:crypto";
import { brand } from "./copies.js";
import { MAX_TEXT_BYTES, storable } from "./driver/limits.js";
import { mayBlock } from "./driver/renewer.js";
import { invalid, messageOf } from "./errors.js";
import { EffectSchema, type Effect } from "./gen/api/command_pb.js";
import { CauseSchema, Failure_Kind, FailureSchema, type Failure, type Start } from "./gen/api/runs_pb.js";
import { create, toBinary } from "./protobuf.js";

/**
 * Changes the bytes of all that a client stores, as to encrypt or compress them. It works below all types: on values, records, jobs,
 * signals, inputs, results, and the messages and details of failures. Its methods must not change or keep their arguments.
 *
 * The cluster has to read some things, so these stay as they are: names and ids of every kind, the codes of errors, the reasons given to
 * a cancel or a pause, and counters. A value that was stored without a codec is refused, unless the client has `acceptPlain`.
 */
export interface PayloadCodec {
  /** May give different bytes each time. If keys change, it should note which one it has used. */
  encode(plain: Uint8Array): Uint8Array;
  /** Undoes `encode`, also for what older code wrote. */
  decode(encoded: Uint8Array): Uint8Array;
  /**
   * Must give the same bytes for the same input, in every process, and other bytes for any other. The cluster compares digests to tell
   * a repeated request from a different one. To keep the input secret, use an HMAC under a key that is not rotated.
   */
  digest(plain: Uint8Array): Uint8Array;
}

/**
 * The `PayloadCodec` has thrown, or a client has met data that was stored with one while it has none, or the reverse.
 * A write that fails so was not applied. In a workflow it blocks the run, so that no step fails because a key is missing.
 */
export class CodecError extends Error {
  static {
    brand(this, "CodecError");
  }

  override readonly name = "CodecError";
}

/** Begins all bytes that have been through a codec. Its first byte is in no text or JSON. */
const SEALED_PREFIX = Buffer.from("\xffKeelson", "latin1");
/** Does the same for fields that must be text. Base64 follows it. */
const SEALED_TEXT_PREFIX = "keelson.encoded:";
/** The first format in which signals with one key are compared. */
const SIGNAL_DIGESTS_SINCE = 10;
/** Tells a run's home that a message which it cannot read has the error of a compensation. */
const COMPENSATION_FAILED = "keelson.compensation_failed";
const MAX_CAUSES = 64;
const LEFT_OUT = "the message was left out, since the payload codec could not encode it";

/** @internal Plain bytes never begin with the prefix, so that tells them from sealed ones. */
export function isSealed(data: Uint8Array): boolean {
  return data[0] === SEALED_PREFIX[0] && SEALED_PREFIX.equals(data.subarray(0, SEALED_PREFIX.length));
}

/** @internal Applies a client's codec, if it has one: it seals payloads on their way out, and opens them on their way in. */
export class Sealer {
  /** A worker that only replays has no cluster. */
  constructor(
    readonly codec?: PayloadCodec,
    private readonly cluster?: { hasFormat(format: number): boolean },
    /** The client's, which is part of the key of each job that it opens. */
    readonly namespace: string = "",
    private readonly refusesPlain: boolean = false,
  ) {}

  /** Also opens plain bytes, if those are expected: a counter's, or what has been opened already. */
  orPlain(expected: boolean | undefined): Sealer {
    return expected && this.refusesPlain ? new Sealer(this.codec, this.cluster, this.namespace) : this;
  }

  /** A letter for a failed write holds an effect that the cluster has encoded. */
  forJob(letter: { kind: string } | undefined): Sealer {
    return this.orPlain(letter && !["signal", "start", "compensation"].includes(letter.kind));
  }

  seal(plain: Uint8Array): Uint8Array {
    if (isSealed(plain)) throw invalid("a value cannot begin with the bytes that mark the output of a payload codec");
    return this.codec ? Buffer.concat([SEALED_PREFIX, this.#use("encode", plain)]) : plain;
  }

  open(stored: Uint8Array): Uint8Array {
    if (isSealed(stored)) return this.#use("decode", stored.subarray(SEALED_PREFIX.length));
    if (this.refusesPlain && stored.length > 0)
      throw new CodecError("the data was stored without a payload codec, and acceptPlain is not set");
    return stored;
  }

  /** Is `open`, but what cannot be opened has the mark of sealed bytes, so that decoding it fails. */
  openOrMark(stored: Uint8Array): Uint8Array {
    try {
      return this.open(stored);
    } catch {
      return isSealed(stored) ? stored : Buffer.concat([SEALED_PREFIX, stored]);
    }
  }

  /** Is `open`, but leaves as it is stored what cannot be opened. */
  show(stored: Uint8Array): Uint8Array {
    try {
      return this.open(stored);
    } catch {
      return stored;
    }
  }

  /** It does not throw, since a run or a job must be given back while the codec is down. No code reads such a message. */
  sealRemark(text: string): string {
    try {
      return this.#sealText(text);
    } catch {
      return LEFT_OUT;
    }
  }

  #sealText(text: string): string {
    // A client without a codec may pass on a sealed message as its own, which must not then pass for a sealed one.
    if (text.startsWith(SEALED_TEXT_PREFIX)) text = storable(` ${text}`);
    if (!this.codec || !text) return text;
    const kept = Buffer.from(text).subarray(0, MAX_TEXT_BYTES / 2); // leaves room for the codec's own bytes, and for base64
    const sealed = SEALED_TEXT_PREFIX + Buffer.from(this.#use("encode", kept)).toString("base64");
    return sealed.length <= MAX_TEXT_BYTES ? sealed : LEFT_OUT;
  }

  openText(stored: string): string {
    const encoded = stored.startsWith(SEALED_TEXT_PREFIX) && stored.slice(SEALED_TEXT_PREFIX.length);
    if (encoded === false || !/^[\w+/]*=*$/.test(encoded)) return stored;
    return Buffer.from(this.#use("decode", Buffer.from(encoded, "base64"))).toString();
  }

  showText(stored: string): string {
    try {
      return this.openText(stored);
    } catch {
      return stored;
    }
  }

  /** What a repeat of an effect is recognised by. It must be taken before the effect is sealed. */
  requestDigest(idempotencyKey: string | undefined, effect: Effect): Uint8Array | undefined {
    return this.codec && idempotencyKey ? this.#digest(idempotencyKey, toBinary(EffectSchema, effect)) : undefined;
  }

  /** Seals an effect's payloads in place. */
  sealEffect(effect: Effect): Effect {
    const { kind } = effect;
    if (kind.case === "put") kind.value.value = this.seal(kind.value.value);
    if (kind.case === "append") kind.value.records = kind.value.records.map((record) => this.seal(record));
    if (kind.case === "push" && kind.value.runId && this.codec) kind.value.inputDigest = this.#digest(kind.value.runId, kind.value.payload);
    if (kind.case === "signal" && kind.value.updateId && this.codec)
      kind.value.payloadDigest = this.#digest(`${kind.value.runId}\0${kind.value.updateId}`, kind.value.payload);
    if (kind.case === "signal" && kind.value.key && this.codec && this.cluster?.hasFormat(SIGNAL_DIGESTS_SINCE))
      kind.value.payloadDigest = this.#digest(`${kind.value.runId}\0${kind.value.key}`, kind.value.payload);
    if (kind.case === "answerUpdate" && kind.value.failure) kind.value.failure = this.sealFailure(kind.value.failure);
    else if (kind.case === "answerUpdate") kind.value.result = this.seal(kind.value.result);
    if (kind.case === "push" || kind.case === "signal") kind.value.payload = this.seal(kind.value.payload);
    if (kind.case === "bulk" && kind.value.signal && this.codec) kind.value.payloadDigest = this.#digest(kind.value.id, kind.value.payload);
    if (kind.case === "bulk" && kind.value.signal) kind.value.payload = this.seal(kind.value.payload);
    if (kind.case === "release") kind.value.error = this.sealRemark(kind.value.error);
    if (kind.case === "start") this.#sealStart(kind.value.runId, kind.value);
    if (kind.case === "signal" && kind.value.start) this.#sealStart(kind.value.runId, kind.value.start);
    if (kind.case === "schedule" && kind.value.cron) kind.value.input = this.seal(kind.value.input);
    return effect;
  }

  /** A failure's codes stay, so that operators can still see what has gone wrong. */
  sealFailure(failure: Failure): Failure {
    const sealed = changed(failure, this.#sealText(failure.message), (details) => this.seal(details));
    const { causes } = sealed;
    const hidesCompensation = this.codec && failure.message.includes("\ncompensation: ");
    if (hidesCompensation && causes.length < MAX_CAUSES && !causes.some(({ code }) => code === COMPENSATION_FAILED))
      causes.push(create(CauseSchema, { code: COMPENSATION_FAILED }));
    return sealed;
  }

  openFailure(failure: Failure): Failure {
    // Other messages have not been through a codec, and may be an operator's words, whatever they look like.
    const isTheCodes = failure.kind === Failure_Kind.APPLICATION || failure.causes.length > 0;
    return changed(failure, isTheCodes ? this.openText(failure.message) : this.showText(failure.message), (details) => this.open(details));
  }

  /** Leaves out the details that cannot be opened. */
  showFailure(failure: Failure): Failure {
    const shown = (details: Uint8Array) => (isSealed((details = this.openOrMark(details))) ? new Uint8Array() : details);
    return changed(failure, this.showText(failure.message), shown);
  }

  #sealStart(runId: string, start: Start): void {
    if (this.codec) start.inputDigest = this.#digest(runId, start.input);
    start.input = this.seal(start.input);
  }

  /** The name keeps anybody from seeing that two runs or requests have the same payload. */
  #digest(name: string, plain: Uint8Array): Uint8Array {
    const digest = this.#use("digest", Buffer.concat([Buffer.from(`${name}\0`), plain]));
    return createHash("sha256").update(digest).digest();
  }

  #use(method: keyof PayloadCodec, data: Uint8Array): Uint8Array {
    if (!this.codec) throw new CodecError("the data was stored with a payload codec, and this client has none");
    try {
      return mayBlock(() => this.codec![method](data));
    } catch (cause) {
      throw new CodecError(`the payload codec has failed: ${messageOf(cause)}`, { cause });
    }
  }
}

function changed({ kind, details, causes }: Failure, message: string, change: (details: Uint8Array) => Uint8Array): Failure {
  const each = causes.map((cause) => ({ code: cause.code, details: cause.details.length > 0 ? change(cause.details) : cause.details }));
  return create(FailureSchema, { kind, message, details, causes: each });
}
