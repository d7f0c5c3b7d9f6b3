import { randomUUID } from "node:crypto";
import type { Client } from "./client.js";
import { decode, encode, json, type Codec, type Stored, type UnlessText } from "./codec.js";
import { partOf } from "./driver/driver.js";
import { MAX_WAIT_MS } from "./driver/limits.js";
import { afterApplying, invalid, KeelsonError } from "./errors.js";
import { Failure, recordOf } from "./failure.js";
import { UpdateOutcome_Status, type AnswerUpdate, type UpdateOutcome } from "./gen/api/runs_pb.js";
import { checkOptions, refuseIdempotencyKey } from "./options.js";
import type { Run } from "./run.js";
import type { RequestOptions } from "./scope.js";
import type { SignalOptions } from "./signal.js";
import type { Tx } from "./tx.js";

/** Make an update safe to repeat, or send it with a start. */
export interface UpdateOptions extends RequestOptions, Pick<SignalOptions, "uid" | "start"> {
  /**
   * Names the request among those of this update to this run id. A repeat gets the first one's outcome, also from another process and
   * after the run's end, for the retention of idempotency keys. With another input it fails as `"idempotency_mismatch"`. By default the
   * id is random, and only the retries within one call are safe.
   */
  id?: string;
}

/** How an update's input and its answer are stored. Both are JSON by default. */
export interface UpdateCodecs<In, Out> {
  /** For its input. */
  input?: Codec<In>;
  /** For its answer. */
  output?: Codec<Out>;
}

/** Declares an update. Its name is also that of the steps that wait for it, and must not be that of a signal. */
export function update<In = void, Out = void>(
  name: string,
  ...codecs: [...UnlessText<In>, ...UnlessText<Out>] extends [] ? [] : [codecs: never]
): Update<Stored<In>, Stored<Out>>;
/** Declares an update with codecs, which one with a string as its input or answer must name. */
export function update<In = void, Out = void>(name: string, codecs: UpdateCodecs<In, Out>): Update<In, Out>;
export function update<In, Out>(name: string, codecs: UpdateCodecs<In, Out> = {}): Update<In, Out> {
  return new Update(name, codecs);
}

/**
 * A kind of request to runs, which carries an In and is answered with an Out. It is a `Signal` with a place for its answer: a run keeps
 * its updates, in order, until it asks for them with `Run.wait` or `Run.select`.
 */
export class Update<In, Out> {
  /** As it was declared. */
  readonly name: string;
  /** How its input is stored. */
  readonly input: Codec<In>;
  /** How its answer is stored. */
  readonly output: Codec<Out>;

  /** @internal */
  constructor(name: string, { input = json, output = json }: UpdateCodecs<In, Out>) {
    this.name = name;
    this.input = input;
    this.output = output;
  }

  /**
   * Gives a run the update, and waits for its answer. If the run rejects it, it throws a `Failure`.
   *
   * If the run ends without an answer, it fails as `"run_ended"`, and the outcome is unknown if the run had taken the update. If it is
   * given up, the update stays with the run, and a repeat with its id waits on.
   */
  async ask(client: Client, runId: string, input: In, options: UpdateOptions = {}): Promise<Out> {
    checkOptions(options, "id", "uid", "start");
    refuseIdempotencyKey(options, "give it as the id");
    const { id = randomUUID(), uid, start, signal } = options;
    if (id === "") throw invalid("the update's id is empty, so it would not make the update safe to repeat");
    const message = () => ({ runId, name: this.name, updateId: id, uid, payload: encode(this.input, input), start: start?.message() });
    try {
      await client.write(() => ({ case: "signal", value: message() }), { signal });
    } catch (error) {
      if (options.id !== undefined || !(error instanceof KeelsonError && error.refusal.keyUnbound)) throw error;
      throw new KeelsonError({ ...error.refusal, outcomeUnknown: false, keyUnbound: false }); // No other request has a random id.
    }
    const { error, failure, result } = await this.#outcome(client, runId, id, signal);
    if (error) throw new KeelsonError({ ...error, message: client.sealer.showText(error.message) });
    if (failure) throw new Failure(afterApplying(() => client.sealer.openFailure(failure)));
    return afterApplying(() => decode(this.output, client.sealer.open(result), "the answer to the update", this.name));
  }

  async #outcome(client: Client, runId: string, updateId: string, signal: AbortSignal | undefined): Promise<UpdateOutcome> {
    const kind = { case: "awaitUpdate", value: { runId, name: this.name, updateId } } as const;
    try {
      for (;;) {
        const outcome = partOf(await client.driver.ask({ waitMs: MAX_WAIT_MS, kind }, signal), "update");
        if (outcome.status >= UpdateOutcome_Status.ANSWERED) return outcome;
      }
    } catch (error) {
      if (!(error instanceof KeelsonError)) throw error;
      // "Not applied" is true of the wait, but a caller would take it to be about the update.
      const unseen = `the run "${runId}" was not seen to answer the update "${this.name}", which can be repeated with the id "${updateId}"`;
      const message = `${unseen}: ${error.refusal.message}`;
      throw new KeelsonError({ ...error.refusal, message, outcomeUnknown: true }, { cause: error.cause });
    }
  }
}

/**
 * An update that a run has taken. Its caller waits until the run answers or rejects it, which it may do after other steps. Only the first
 * answer counts. If the run ends or continues as new without one, the caller is told that the outcome is unknown.
 */
export class UpdateRequest<In, Out> {
  /** As in `UpdateOptions`. */
  readonly id: string;
  /** What the caller has sent. */
  readonly input: In;
  readonly #update: Update<In, Out>;

  /** @internal */
  constructor(update: Update<In, Out>, id: string, input: In) {
    this.#update = update;
    this.id = id;
    this.input = input;
  }

  /**
   * With the `Tx` of a commit, the caller gets the answer if and only if that step's writes apply. With a run, this is a commit of its
   * own, whose name is "answer", a space, and the update's name.
   */
  answer(scope: Tx | Pick<Run, "commit">, answer: Out): Promise<void> {
    return this.#send(scope, () => ({ result: encode(this.#update.output, answer) }));
  }

  /** Is `answer` with an error for the caller, who recognises it by its code: see `ApplicationError`. */
  reject(scope: Tx | Pick<Run, "commit">, error: Error): Promise<void> {
    return this.#send(scope, () => ({ failure: recordOf(error) }));
  }

  #send(scope: Tx | Pick<Run, "commit">, outcome: () => Partial<Pick<AnswerUpdate, "result" | "failure">>): Promise<void> {
    const { name } = this.#update;
    if (!("outbox" in scope)) return scope.commit(`answer ${name}`, (tx) => this.#send(tx, outcome));
    return scope.outbox.write(() => ({ case: "answerUpdate", value: { name, updateId: this.id, ...outcome() } }));
  }
}
