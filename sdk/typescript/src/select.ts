import { decode } from "./codec.js";
import type { Failure } from "./failure.js";
import type { Source } from "./gen/api/runs_pb.js";
import type { Event } from "./gen/api/workers_pb.js";
import type { Child } from "./run.js";
import type { Signal } from "./signal.js";
import { UpdateRequest, type Update } from "./update.js";

/** What `Run.select` can wait for. */
export type Selectable = Signal<any> | Update<any, any> | Child<any>;

/** What `Run.select` gives: the key of the case that came first, and a signal's payload, an update's request, or a child's result. */
export type Selected<Cases extends Record<string, Selectable>> = {
  [Key in keyof Cases]: { case: Key } & (Cases[Key] extends Update<infer In, infer Out>
    ? { value: UpdateRequest<In, Out> }
    : Cases[Key] extends Signal<infer T>
      ? { value: T }
      : Cases[Key] extends Child<infer Out>
        ? { value: Out; failure?: undefined } | { value?: undefined; failure: Failure }
        : never);
}[keyof Cases];

/** @internal */
export type SourceInit = Partial<Omit<Source, "$typeName" | "$unknown">>;

/** @internal */
export function sourceOf(what: Selectable): SourceInit {
  return "uid" in what ? { childRunId: what.id, childUid: what.uid } : { signal: what.name };
}

/** @internal Equal sources have equal words. */
export function describeSource({ signal, childRunId, childUid }: SourceInit): string {
  return signal ? `"${signal}"` : `the child "${childRunId}" (${childUid})`;
}

/** @internal Decodes the signal or the update that has ended a wait. What it throws sets that aside. */
export function received(what: Signal<unknown> | Update<unknown, unknown>, { result, updateId }: Event): unknown {
  const { name } = what;
  if ("codec" in what) {
    if (updateId) throw new Error(`the run takes ${name} as a signal, and it was sent as an update`);
    return decode(what.codec, result, "the signal", name);
  }
  if (!updateId) throw new Error(`the run takes ${name} as an update, and it was sent as a signal`);
  return new UpdateRequest(what, updateId, decode(what.input, result, "the update", name));
}
