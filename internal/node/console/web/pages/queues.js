// Queues: how deep they are, and their dead letters.

import { go, href, link } from "../kit/address.js";
import { unlessAbsent } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { ago, clip, count, duration, num, plural } from "../kit/format.js";
import { plot, Samples } from "../kit/plot.js";
import { byName, live, paged, pageSize } from "../kit/regions.js";
import { expandable } from "../kit/value.js";
import { action, badge, card, confirmed, empty, heading, overcounted, prefixSearch, table, tiles } from "../kit/widgets.js";
import { bounds } from "./verdict.js";

const listed = 200;

// It has a dead letter for each signal, start or write that was accepted and could not be delivered.
export const undeliveredQueue = "keelson.undelivered";

export const undeliveredLink = (text = "undelivered messages") => h("a", { href: href("queue", { name: undeliveredQueue }) }, text);

const oldest = (queue) => (queue.oldestPushedAtMs ? duration(Date.now() - num(queue.oldestPushedAtMs)) : "–");

const columns = [
  ["Queue", (queue) => link("queue", queue.queue), "wide"],
  ["Ready", ({ jobs }) => count(jobs.ready), "number"],
  ["Oldest ready", oldest, "number"],
  ["Leased", ({ jobs }) => count(jobs.leased), "number"],
  ["Delayed", ({ jobs }) => count(jobs.waiting), "number"],
  ["Held by a limit", ({ jobs }) => count(jobs.held), "number"],
  ["Dead", ({ jobs }) => (jobs.dead ? badge("bad", count(jobs.dead)) : "0"), "number"],
];

export function queues(page) {
  const { prefix } = page.params;
  // A queue exists only while it has a job. One that keeps up would come and go, so it stays here once it has been seen.
  let seen = [];
  const draw = async () => {
    const { queues = [], more } = await page.call("Queues/List", { prefix, limit: listed });
    const now = new Map(queues.map((queue) => [queue.queue, queue]));
    seen = more ? [...now.keys()] : [...new Set([...now.keys(), ...seen])].slice(0, listed).sort();
    if (seen.length === 0) return card(null, empty("No queue here has a job now.", prefix && [" You can watch ", link("queue", prefix), " all the same."]));
    return card(null,
      h("div.rows", table(columns, seen.map((queue) => now.get(queue) ?? { queue, jobs: {} }))),
      queues.some((queue) => queue.jobs.overcounted) && overcounted(),
      h("p.foot.quiet", more ? `These are the first ${listed}. Search by name for the others.` : "A queue shows here once it has a job."));
  };
  return [heading("Queues"), prefixSearch("queues", page.params), live(page, draw, () => 2000)];
}

export function queue(page) {
  const { name = "" } = page.params;
  const samples = new Samples();
  const draw = async () => {
    const { queues } = await page.call("Queues/List", { prefix: name, limit: 1 });
    const found = queues?.find((queue) => queue.queue === name) ?? { jobs: {} };
    const { ready, leased, waiting, held, dead } = found.jobs;
    samples.add({ ready: num(ready), leased: num(leased), age: ready ? Date.now() - num(found.oldestPushedAtMs) : 0 });
    return [
      tiles([
        ["Ready", count(ready)], ["Oldest ready", oldest(found)], ["Leased", count(leased)], ["Delayed", count(waiting)],
        ["Held by a limit", count(held), held && "warn"], ["Dead letters", count(dead), dead && "bad"],
      ]),
      h("div.pair", plot("Jobs", samples, [["ready", "ready"], ["leased", "leased"]], count), plot("Oldest ready job", samples, [["age", "age"]], duration)),
      held && (await heldBack(page, name)),
      found.jobs.overcounted && overcounted(),
    ];
  };
  return [heading(name, ["Queues", "queues"]), live(page, draw), deadLetters(page, name)];
}

async function heldBack(page, queue) {
  const { usages = [], more } = await page.call("Limits/Usage", { queue, held: true, limit: pageSize });
  return card(more ? `The first ${pageSize} limits that hold jobs back` : "Limits that hold jobs back", h("div.rows", table([
    ["Fairness key", ({ limit }) => (limit.scope.key ? h("code", limit.scope.key) : "the whole queue"), "wide"],
    ["Limit", ({ limit }) => bounds(limit)],
    ["Let through", (usage) => count(usage.active), "number"],
    ["Held", (usage) => count(usage.held), "number"],
  ], usages)));
}

// Each is what it will do, and what is said once it is done.
const deadLetterActions = {
  Redrive: ["A job that is redriven gets fresh attempts, at the back of the queue.", "redriven"],
  Discard: ["A job that is discarded is deleted for good.", "discarded"],
};

const jobColumns = [
  ["Pushed", (job) => ago(job.pushedAtMs)],
  ["Attempts", (job) => count(job.attempt), "number"],
  ["Last error", (job) => clip(job.lastError ?? "None was given, or its lease ran out.", 400), "wide"],
];

// Without a uid, a link leads to whichever run has the id, and says so.
function addressee({ target, uid, signal, workflow }) {
  if (uid) return link("run", target, { uid });
  return signal || workflow ? [h("span.name", target), " ", h("a", { href: href("run", { name: target }) }, "(its latest run)")] : target;
}

const undeliveredColumns = [
  ["When", (job) => ago(job.pushedAtMs)],
  ["What", ({ undelivered: u = {} }) => [u.queue ? "job" : u.kind, " ", h("b", u.signal ?? u.step ?? u.workflow), u.reason === "REASON_IN_DOUBT" && [" ", badge("warn", "in doubt")]]],
  ["For", ({ undelivered = {} }) => addressee(undelivered)],
  ["Why", (job) => [job.undelivered?.reason === "REASON_UNDECODABLE" && "It did not decode: ", clip(job.lastError ?? "", 400)], "wide"],
];

// How many dead letters are sent for at once.
const atOnce = 10;

// takeLetters names each job, so that it spares those which the page has not shown. A repeat goes on with those that are left.
function takeLetters(page, queue, verb, ids) {
  const [[text, done], left] = [deadLetterActions[verb], new Set(ids)];
  let taken = 0;
  const take = async (jobId) => {
    const answer = await unlessAbsent(page.send("Queues/Redrive", { queue, jobId, discard: verb === "Discard" }));
    taken += num(answer?.jobs);
    left.delete(jobId);
  };
  const sum = () => {
    const gone = ids.length - left.size - taken;
    return `${plural(taken, "job")} ${done}${gone > 0 ? `, and ${count(gone)} gone already` : ""}.`;
  };
  const act = async (report) => {
    while (left.size > 0) {
      const errors = (await Promise.allSettled([...left].slice(0, atOnce).map(take))).map(({ reason }) => reason).filter(Boolean);
      if (errors.length > 0) {
        const error = errors.find(({ unknown }) => unknown) ?? errors[0];
        throw left.size === ids.length ? error : Object.assign(error, { message: `${sum()} For the other ${count(left.size)}: ${error.message}` });
      }
      report(sum());
    }
    return sum();
  };
  confirmed({
    title: `${verb} ${ids.length === 1 ? ids[0] : `these ${plural(ids.length, "dead letter")}`}?`, verb, text, danger: verb === "Discard", act,
    repeat: "and a repeat takes no other job", after: () => page.signal.aborted || go("queue", page.params),
  });
}

function deadLetters(page, queue) {
  const undelivered = queue === undeliveredQueue;
  // Redriving an undelivered message would not deliver it, so that is left to the programs which consume the queue.
  const verbs = undelivered ? ["Discard"] : ["Redrive", "Discard"];
  const actions = (jobs, which, kind) => verbs.map((verb) => [action(verb + which, "admin", () => takeLetters(page, queue, verb, jobs.map((job) => job.id)), kind), " "]);
  const forAll = h("div.actions");
  return h("section.card.letters",
    h("div.heading", h("h2", undelivered ? "Undelivered messages" : "Dead letters"), forAll),
    paged(page, {
      load: byName(page, "Queues/ListDead", { queue }, "jobs"),
      key: (job) => job.id,
      onrows: (jobs) => patch(forAll, jobs.length > 0 && actions(jobs, ` the ${count(jobs.length)} shown`)),
      nothing: undelivered ? "Nothing is undelivered." : "No job has used up its attempts.",
      columns: [
        ["Job", (job) => h("code", job.id)],
        ...(undelivered ? undeliveredColumns : jobColumns),
        ["Payload", (job) => expandable(job.payload), "wide"],
        ["Action", (job) => actions([job], "", "plain"), "number"],
      ],
    }));
}
