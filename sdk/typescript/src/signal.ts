import { encode, json, type Codec, type Stored, type UnlessText } from "./codec.js";
import { invalid } from "./errors.js";
import { checkOptions } from "./options.js";
import { write, type Answer, type Scope, type WriteOptions } from "./scope.js";
import type { NewRun } from "./workflow.js";

/** Make a signal safe to repeat, to send early, or to send with a start. */
export interface SignalOptions extends WriteOptions {
  /**
   * Makes the signal a duplicate if one with the same name and key waits to be read, or has been read by a run with this id.
   *
   * Once it has failed as `"run_ended"`, so does every signal with this key and no `start`, for the retention of idempotency keys.
   * `"not_found"` leaves the key free, so another copy may yet apply, and the outcome is unknown.
   */
  key?: string;
  /**
   * Keeps the signal for a run that has not started. Without it, that is `"not_found"`.
   *
   * The sender then need not wait for the start, so there is no gain to measure. It is off because a mistyped id would get no error.
   * Turn it on where the signal can overtake the start. See journal/design/signals-and-ids.md.
   */
  beforeStart?: boolean;
  /** Keeps the signal to the run with this uid, and from any that has replaced it. */
  uid?: string;
  /**
   * From `Workflow.newRun`. It makes sure that the signal reaches a run: this one is started if the id has no live run, or if the live
   * one ends without reading the signal.
   */
  start?: NewRun;
}

/** Declares a signal. Its name is also that of the steps that wait for it. Payloads are JSON by default. */
export function signal<T = void>(name: string, ...codec: UnlessText<T>): Signal<Stored<T>>;
/** Declares a signal with a codec. */
export function signal<T = void>(name: string, codec: Codec<T>): Signal<T>;
export function signal<T = void>(name: string, codec: Codec<T> = json): Signal<T> {
  return new Signal(name, codec);
}

/** A kind of message to runs, which carries a T. A run keeps its signals, in order, until it asks for them with `Run.wait`. */
export class Signal<T> {
  /** As it was declared. */
  readonly name: string;
  /** How its payloads are stored. */
  readonly codec: Codec<T>;

  /** @internal */
  constructor(name: string, codec: Codec<T>) {
    this.name = name;
    this.codec = codec;
  }

  /**
   * Gives a run the signal. Once that is accepted, exactly one run reads it, or it becomes a dead letter of `undelivered`.
   *
   * It answers false for a duplicate. It fails as `"run_ended"` if the run has ended, and has read neither this signal nor an earlier
   * one with its key. So a repeat tells what became of the first, also after the run's end.
   */
  send<S extends Scope>(scope: S, runId: string, payload: T, options: SignalOptions = {}): Promise<Answer<S, boolean>> {
    const { key, beforeStart, uid, start } = options;
    const message = () => ({
      runId,
      uid,
      name: this.name,
      payload: encode(this.codec, payload),
      key,
      beforeStart,
      start: start?.message(),
    });
    const effect = () => {
      checkOptions(options, "key", "beforeStart", "uid", "start");
      if (key === "") throw invalid("the signal's key is empty, so it would not make the signal safe to repeat");
      return { case: "signal", value: message() } as const;
    };
    return write<S, boolean>(scope, effect, options);
  }
}
