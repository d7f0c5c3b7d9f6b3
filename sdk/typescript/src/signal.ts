import { encode, json, type Codec, type Stored } from "./codec.js";
import { write, type Answer, type Scope, type WriteOptions } from "./scope.js";

/** Make a signal safe to repeat, or to send early. */
export interface SignalOptions extends WriteOptions {
  /** Drops the signal if the run has already had one with the same key. */
  key?: string;
  /** Keeps the signal for a run that has not started. Without it, that is `"not_found"`. */
  beforeStart?: boolean;
}

/** Declares a signal. Its name is also that of the steps that wait for it. Payloads are JSON by default. */
export function signal<T = void>(name: string): Signal<Stored<T>>;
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

  /** Gives a run the signal. It answers false if that was a duplicate, or if the run had ended. */
  send<S extends Scope>(scope: S, runId: string, payload: T, options: SignalOptions = {}): Promise<Answer<S, boolean>> {
    const { key, beforeStart } = options;
    const message = () => ({ runId, name: this.name, payload: encode(this.codec, payload), key, beforeStart });
    return write<S, boolean>(scope, () => ({ case: "signal", value: message() }), options);
  }
}
