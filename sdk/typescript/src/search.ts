import { inspect } from "node:util";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { whole } from "./codec.js";
import { partOf, type Driver } from "./driver/driver.js";
import { compareNames, merge, spanOf, type List } from "./driver/spans.js";
import { invalid, KeelsonError } from "./errors.js";
import { Code, ErrorSchema } from "./gen/api/errors_pb.js";
import { ListRunsSchema, RunStatus as Status, WaitKind as Kind } from "./gen/api/runs_pb.js";
import type { ListRuns, ListRunsResult, RunInfo, TagSchema } from "./gen/api/runs_pb.js";
import { checkOptions } from "./options.js";
import { create } from "./protobuf.js";
import type { RunStatus } from "./runs.js";
import type { RequestOptions } from "./scope.js";

/** The first format with tags and bulk actions. */
const SEARCH_SINCE = 9;
/** The first format that finds the runs which owe a compensation. */
const OWED_SINCE = 13;

/** Names and values by which runs are found. A run has up to 16. They are never encrypted. See `StartOptions.tags` and `Tx.tag`. */
export type Tags = Record<string, string>;

/** Something that a run can wait for. A timer is a sleep or a delayed start, and not the time-out of another wait. */
export type WaitKind = Exclude<Lowercase<keyof typeof Kind>, "unspecified">;

/** Chooses the runs that meet all of its conditions. The default is all runs. */
export interface RunFilter extends RequestOptions {
  /** Only those of the workflow with this name. */
  workflow?: string;
  /** Only those that stand there. */
  status?: RunStatus;
  /** Only those started after this. */
  createdAfter?: Date;
  /** Only those started before this. */
  createdBefore?: Date;
  /** Only those that are retrying a step, or are blocked. */
  failing?: boolean;
  /** Only those that have an `owedCompensation`. */
  owesCompensation?: boolean;
  /** Only those that have not ended. */
  unfinished?: boolean;
  /** Only those that have all of these. */
  tags?: Tags;
  /** Only those whose ids begin with this. */
  idPrefix?: string;
  /** Only those that wait for such a thing. */
  waitingFor?: WaitKind;
  /** Only those that wait for the signal with this name. */
  awaitedSignal?: string;
}

/** @internal A value that is missing must not pass for an empty one, which removes a tag. */
export function tagOf(name: string, value: string): MessageInitShape<typeof TagSchema> {
  if (![name, value].every((text) => typeof text === "string" && text.isWellFormed()))
    throw invalid(`the tag ${JSON.stringify(name)} and its value ${JSON.stringify(value)} must be strings of whole characters`);
  return { name, value };
}

/** @internal They are in the order of their names, so that equal requests have equal bytes. */
export function tagsOf(tags: Tags | undefined): MessageInitShape<typeof TagSchema>[] | undefined {
  if (tags === undefined) return undefined;
  if (Object.prototype.toString.call(tags) !== "[object Object]") throw invalid("tags must be a plain object of names and values");
  return Object.entries(tags)
    .sort(([a], [b]) => compareNames(a, b))
    .map(([name, value]) => tagOf(name, value));
}

/** @internal */
export function filterOf(filter: RunFilter): ListRuns {
  checkOptions(
    filter,
    "workflow",
    "status",
    "createdAfter",
    "createdBefore",
    "failing",
    "owesCompensation",
    "unfinished",
    "tags",
    "idPrefix",
    "waitingFor",
    "awaitedSignal",
  );
  const { workflow, status: statusName, createdAfter, createdBefore, failing, unfinished, ...more } = filter;
  const { tags, idPrefix, waitingFor: kindName, awaitedSignal, owesCompensation } = more;
  const status = Status[(statusName ?? "unspecified").toUpperCase() as keyof typeof Status];
  if (status === undefined) throw invalid(`"${statusName}" is not a run's status`);
  const waitingFor = Kind[(kindName ?? "unspecified").toUpperCase() as keyof typeof Kind];
  if (waitingFor === undefined) throw invalid(`"${kindName}" is no kind of wait: a signal's name goes in awaitedSignal`);
  for (const [name, bound] of Object.entries({ createdAfter, createdBefore })) {
    if (bound !== undefined && typeof bound.getTime !== "function") throw invalid(`${name} is ${inspect(bound)}, and must be a Date`);
  }
  const createdAfterMs = whole("createdAfter", createdAfter?.getTime());
  const createdBeforeMs = whole("createdBefore", createdBefore && Math.max(createdBefore.getTime(), 1)); // 0 would mean no bound.
  const found = { unfinished, tags: tagsOf(tags), idPrefix, waitingFor, awaitedSignal, owesCompensation };
  return create(ListRunsSchema, { workflow, status, failing, createdAfterMs, createdBeforeMs, ...found });
}

/** @internal An older node would pass over what it does not know of a query. */
export function requireSearch(driver: Driver, format = SEARCH_SINCE): void {
  if (driver.hasFormat(format)) return;
  const message = `the query uses something of format ${format}, and the cluster has an older one: see \`keelson cluster upgrade\``;
  throw new KeelsonError(create(ErrorSchema, { code: Code.INVALID, message, needsFormat: format }));
}

/** Merges what `itemsOf` takes from each partition's pages. */
function search<T>(
  driver: Driver,
  filter: ListRuns,
  signal: AbortSignal | undefined,
  itemsOf: (page: ListRunsResult) => T[],
  compare: List<T, Uint8Array>["compare"],
): AsyncGenerator<T, void> {
  const { idPrefix, tags, waitingFor, awaitedSignal, unfinished, countOnly } = filter;
  if (filter.owesCompensation) requireSearch(driver, OWED_SINCE);
  if (idPrefix || tags.length > 0 || waitingFor || awaitedSignal || unfinished || countOnly) requireSearch(driver);
  return merge<T, Uint8Array>(driver, spanOf(driver.namespace, idPrefix), {
    compare,
    fetch: async (part, page = filter.page, limit) => {
      const got = partOf(await driver.ask({ ...part, kind: { case: "listRuns", value: { ...filter, page, limit } } }, signal), "listRuns");
      return { items: itemsOf(got), next: got.nextPage.length > 0 && got.nextPage };
    },
  });
}

/** @internal */
export function listRuns(driver: Driver, filter: RunFilter): AsyncGenerator<RunInfo, void> {
  const list = filterOf(filter);
  const troubled = list.failing || list.owesCompensation || list.status === Status.PAUSED || list.status > Status.COMPLETED;
  const byId = list.idPrefix && list.tags.length === 0 && !troubled;
  const compare = (a: RunInfo, b: RunInfo) => (byId ? 0 : Number(b.createdAtMs - a.createdAtMs)) || compareNames(a.runId, b.runId);
  return search(driver, list, filter.signal, (page) => page.runs, compare);
}

/** @internal */
export async function countRuns(driver: Driver, filter: RunFilter): Promise<number> {
  const [countsOf, anyOrder] = [(page: ListRunsResult) => [Number(page.count)], () => 0];
  let sum = 0;
  for await (const count of search(driver, { ...filterOf(filter), countOnly: true }, filter.signal, countsOf, anyOrder)) sum += count;
  return sum;
}
