// Which slot a name, a command or a query belongs to.

import { invalid, refuse } from "../errors.js";
import type { Command, Condition, Effect, Query } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import type { Push } from "../gen/api/queues_pb.js";
import { SLOTS } from "./limits.js";

/** The part of a name that decides where it lives: what is inside its first braces, or else all of it. */
export function routeOf(name: string): string {
  checkName(name);
  const open = name.indexOf("{");
  const close = open < 0 ? -1 : name.indexOf("}", open);
  return close > open + 1 ? name.slice(open + 1, close) : name;
}

/** Reads the time in an id such as a schedule gives its runs: a name with a route in braces, "@", and whole seconds in UTC. */
export function scheduledAt(runId: string): Date | undefined {
  const [, name = "", time = ""] = /^(.*)@(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)Z$/s.exec(runId) ?? [];
  const at = new Date(`${time}Z`);
  return routeOf(name) !== name && at.getTime() >= 0 && at.toISOString().startsWith(time) ? at : undefined;
}

/** In UTF-8 all halves of surrogate pairs are the same character, so different names would be one. */
function checkName(name: string): void {
  if (typeof name !== "string" || !name.isWellFormed())
    throw invalid(`the name ${JSON.stringify(name)} must be a string of whole characters`);
}

/** Checks the names that decide no route, but are compared all the same. */
function checkOtherNames({ kind }: Effect): void {
  if (kind.case === "signal") [kind.value.name, kind.value.key, kind.value.start?.fairnessKey ?? ""].forEach(checkName);
  if (kind.case === "push") [kind.value.queue, kind.value.orderKey, kind.value.fairnessKey, kind.value.runId].forEach(checkName);
  if (kind.case === "start") [kind.value.workflow, kind.value.fairnessKey].forEach(checkName);
}

/** Whether all of a namespace's names live together. */
export function isSingleRoute(namespace: string): boolean {
  return routeOf(namespace) !== namespace;
}

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, sum) => {
  for (let bit = 0; bit < 8; bit++) sum = sum & 1 ? 0xedb88320 ^ (sum >>> 1) : sum >>> 1;
  return sum;
});

/** The CRC-32 (IEEE) of a text in UTF-8. Node has its own only from 20.15 on. */
export function crc32(text: string): number {
  let sum = ~0;
  for (let i = 0; i < text.length; i++) {
    const code = text.charCodeAt(i);
    if (code < 0x80) sum = addToCrc(sum, code);
    else return ~Buffer.from(text.slice(i)).reduce(addToCrc, sum) >>> 0;
  }
  return ~sum >>> 0;
}

function addToCrc(sum: number, byte: number): number {
  return CRC_TABLE[(sum ^ byte) & 0xff]! ^ (sum >>> 8);
}

export function routeSlot(namespace: string, route: string): number {
  return crc32(isSingleRoute(namespace) ? namespace : namespace + route) % SLOTS;
}

export function nameSlot(namespace: string, name: string): number {
  return routeSlot(namespace, routeOf(name));
}

/** Job ids and leases end with "@ROUTE". */
function carriedRoute(id: string): string {
  return id.includes("@") ? id.slice(id.indexOf("@") + 1) : "";
}

function jobRoute(push: Push): string {
  return push.route || routeOf(push.runId || push.orderKey);
}

/** Where an effect applies, or "" if any partition will do. */
function effectRoute({ kind }: Effect): string {
  switch (kind.case) {
    case "put":
    case "delete":
    case "add":
      return routeOf(kind.value.key);
    case "append":
    case "retain":
    case "erase":
      return routeOf(kind.value.stream);
    case "push":
      return jobRoute(kind.value);
    case "pop":
      return kind.value.route;
    case "ack":
    case "extend":
    case "release":
      return carriedRoute(kind.value.lease);
    case "redrive":
      return carriedRoute(kind.value.jobId);
    case "start":
    case "signal":
    case "control":
    case "fork":
      return routeOf(kind.value.runId);
    case "yield":
    case "finish":
    case "probation":
      return routeOf(kind.value.hold?.runId ?? "");
    case "syncGroup":
      return routeOf(kind.value.group);
    case "schedule":
      return routeOf(kind.value.name);
    default:
      return "";
  }
}

export function conditionRoute({ kind }: Condition): string {
  if (kind.case === "key") return routeOf(kind.value.key);
  if (kind.case === "attempt") return routeOf(carriedRoute(kind.value)); // A token ends with "@RUN".
  return kind.case === "stream" ? routeOf(kind.value.stream) : carriedRoute(kind.value?.lease ?? "");
}

function routesOf({ conditions, effects, step }: Command): string[] {
  const routes = step?.closeAt ? [step.closeAt] : [];
  let route;
  for (const condition of conditions) if ((route = conditionRoute(condition))) routes.push(route);
  for (const effect of effects) if ((route = effectRoute(effect))) routes.push(route);
  return routes;
}

/** The route of a command's conditions and effects, or "" if none of them has one. */
export function siteOf(command: Command): string {
  return routesOf(command)[0] ?? "";
}

/** Gives a route to each push and pop that needs one, and sets the slot. A command for a whole partition keeps its own. */
export function addressCommand(command: Command): void {
  const { namespace, step, idempotencyKey } = command;
  checkName(idempotencyKey);
  command.effects.forEach(checkOtherNames);
  step?.sent.forEach((effect) => (effectRoute(effect), checkOtherNames(effect)));
  // A repeat under an idempotency key has to meet the record of the first.
  const anyRoute = () => routeOf(idempotencyKey) || Math.floor(Math.random() * 2 ** 32).toString(36);
  const home = routeOf(step?.hold?.runId ?? "");
  const routes = routesOf(command);
  let site = routes[0] ?? home;
  const other = routes.find((route) => route !== site);
  if (other && !isSingleRoute(namespace)) {
    if (command.conditions[0]?.kind.case === "attempt") {
      const advice = `give its names that route in braces, as in progress/{${site}}`;
      throw refuse(Code.CROSS_ROUTE, `a checkpoint touches the route "${other}", and must keep to its run's: ${advice}`);
    }
    const braced = [site, other].find((route) => routeOf(route) !== route); // A job's route is taken as it is given.
    const advice = braced
      ? `a push or a pop names its route without braces, so "${braced}" is not the route "${routeOf(braced)}": leave them out`
      : `split it in two, or give the names one route by sharing a part in braces, as in {${site}}/a and {${site}}/b`;
    throw refuse(Code.CROSS_ROUTE, `one transaction or step touches the routes "${site}" and "${other}": ${advice}`);
  }
  for (const { kind } of command.effects) {
    if (kind.case === "push" && !jobRoute(kind.value)) kind.value.route = site ||= anyRoute();
  }
  for (const { kind } of command.effects) {
    if (kind.case === "pop" && !isSingleRoute(namespace)) kind.value.route ||= site;
  }
  for (const { kind } of step?.sent ?? []) {
    if (kind.case === "push" && !jobRoute(kind.value)) kind.value.route = anyRoute();
  }
  if (step && !step.atSite) command.slot = routeSlot(namespace, home);
  else if (site) command.slot = routeSlot(namespace, site);
}

/** The one name that a query is about. It has none if it covers a range of slots. */
function queryName({ kind }: Query): string | undefined {
  switch (kind.case) {
    case "get":
      return kind.value.key;
    case "changes":
      return kind.value.prefix ? undefined : kind.value.key;
    case "read":
    case "describeStream":
      return kind.value.stream;
    case "describeGroup":
      return kind.value.group;
    case "awaitStep":
      return kind.value.atSite ? undefined : kind.value.hold?.runId;
    case "describeRun":
    case "awaitUpdate":
    case "history":
      return kind.value.runId;
    default:
      return undefined;
  }
}

/** Sets the slots of a query about one name. */
export function addressQuery(query: Query): void {
  const name = queryName(query);
  if (name === undefined) return;
  query.slot = nameSlot(query.namespace, name);
  query.slotEnd = query.slot + 1;
}
