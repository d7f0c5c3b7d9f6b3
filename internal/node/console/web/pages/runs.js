// Finding a run.

import { go, href, link } from "../kit/address.js";
import { hasFormat13, unlessAbsent } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { absolute, ago, count, plural } from "../kit/format.js";
import { live, paged, pageSize } from "../kit/regions.js";
import { action, badge, card, choices, field, heading, misfit, overcounted, table } from "../kit/widgets.js";
import { actOnAll } from "./act.js";
import { countRuns, tally } from "./bulks.js";
import { isDealtWith, markedRuns, mostSearched, owedInBrief, searchMessages } from "./owed.js";
import { undeliveredLink } from "./queues.js";
import { debt, statusBadge, verdict } from "./verdict.js";

const states = ["", "owing", "stuck", "failing", "paused", "ready", "running", "waiting", "completed", "failed", "canceled", "terminated"];

// These are not statuses, and a busy workflow always has some of the last.
const meanings = new Map([
  ["owing", () => ["These may have left standing what they should have undone. Those that nobody has dealt with are among the ", undeliveredLink(), "."]],
  ["stuck", () => "These have failed five times or more in a row. For those that wait too long without failing, choose Waiting and an age."],
  ["failing", () => "These are repeating a step that has failed, or backing off after a crash. Those that are blocked need other code: the rest may get over it."],
]);

// In minutes. Negative ones ask for what is newer.
const ages = [["", "At any time"], ["-10", "In the last 10 min"], ["10", "Over 10 min ago"], ["60", "Over an hour ago"], ["1440", "Over a day ago"]];

const waits = [["", "Anything"], ["signal", "A signal"], ["timer", "A timer"], ["child", "A child"], ["retry", "A retry"], ["limit", "A limit"]];

// A value with a space or a quote in it is written as in JSON.
const tagText = ({ name, value }) => [name, value].map((text) => (/[\s"]/.test(text) ? JSON.stringify(text) : text)).join("=");

function parseTags(text = "") {
  const plain = (part = "") => (/^".*"$/.test(part) ? part.slice(1, -1).replace(/\\(.)/g, "$1") : part);
  return [...text.matchAll(/(?=\S)("(?:\\.|[^"\\])*"|[^\s=]*)(?:=("(?:\\.|[^"\\])*"|\S*))?/g)].map(([, name, value]) => ({ name: plain(name), value: plain(value) }));
}

export const tagLinks = (run) => (run.tags ?? []).map((tag) => [h("a.tag", { href: href("runs", { tags: tagText(tag) }) }, `${tag.name}=${tag.value}`), " "]);

// How many workflows the census shows.
const counted = 20;

const columns = [
  ["Run", (run) => link("run", run.runId, { uid: debt(run) && run.uid })],
  ["Workflow", (run) => run.workflow],
  ["State", statusBadge],
  ["What it is doing", (run) => [verdict(run).sentence, debt(run) && owedInBrief(run.messages), run.tags && h("div", tagLinks(run))], "wide"],
  ["Created", (run) => ago(run.createdAtMs), "number"],
];

function misfitOf({ state = "", wait = "", age }) {
  const oneOf = (values) => `one of ${values.filter(Boolean).join(", ")}`;
  if (!states.includes(state)) return misfit("state", state, oneOf(states));
  if (!waits.some(([value]) => value === wait)) return misfit("wait", wait, oneOf(waits.map(([value]) => value)));
  return age && !/^-?\d{1,7}$/.test(age) && misfit("age", age, "a whole number of minutes, of up to seven digits");
}

export function runs(page) {
  const { state = "" } = page.params;
  const mistake = misfitOf(page.params);
  if (mistake) return [heading("Runs"), mistake, h("a", { href: href("runs") }, "Show all runs")];
  const stateLinks = (params) => choices("State", states.map((s) => [s || "all", href("runs", { ...params, state: s }), s === state]));
  const byState = h("div", stateLinks(page.params));
  const filter = filterOf(page.params);
  const filtered = Object.keys(filter).length > 0;
  const total = h("span", h("button", { onclick: () => total.replaceChildren(tally(page, filter)) }, "Count"));
  let listed;
  return [
    heading("Runs", null, h("div.heading",
      filtered && [total, action("Act on all…", "admin", () => actOnAll(page, filter, listed))], h("a", { href: href("bulks") }, "Bulk actions"),
      h("a", { href: href("schedules") }, "Schedules"))),
    form(page.params, (params) => patch(byState, stateLinks(params))),
    !filtered && [live(page, () => owing(page), () => 10_000), live(page, () => census(page), () => 2000)],
    h("div.heading",
      byState,
      h("span.quiet", "Listed ", ago(Date.now()))), // Rows that moved could not be read or reached, so they stay as they were.
    meanings.has(state) && h("p.quiet", meanings.get(state)()),
    h("section.card.stacked", paged(page, {
      columns,
      load: search(page, filter),
      onrows: (runs, whole) => (listed = whole ? runs : undefined),
      nothing: [
        filtered ? "No run matches." : "This namespace has no runs yet.",
        " One that ", h("a", { href: href("queues") }, "a queue"), " starts is only a job there until a worker takes it.",
      ],
    })),
  ];
}

// owing leaves out the runs that are known to have been dealt with. It says nothing in a cluster whose format is too old to count these.
async function owing(page) {
  const filter = { owesCompensation: true };
  const marked = (await hasFormat13(page)) ? await markedRuns(page) : [];
  if (marked.length === 0) return null;
  const all = marked.length > mostSearched ? await countRuns(page, filter) : marked.length;
  const sum = all - marked.map(await searchMessages(page, marked)).filter(isDealtWith).length;
  return sum > 0 && h("p.problem", h("a", { href: href("runs", { state: "owing" }) }, `${plural(sum, "run")} may owe a compensation`), ".");
}

// census counts the runs that have not ended. Each number leads to its runs.
async function census(page) {
  const { workflows, more } = await page.call("Workflows/Count", { limit: counted });
  const cell = (state, tone) => (entry) => entry[state]
    ? h("a", { href: href("runs", { workflow: entry.workflow, state }) }, tone ? badge(tone, count(entry[state])) : count(entry[state]))
    : h("span.quiet", "0");
  return workflows && card(null, h("div.rows", table([
    [more ? `The first ${counted} workflows` : "Workflow", (entry) => [h("b", entry.workflow), " ", !entry.served && badge("bad", "no worker")], "wide"],
    ["Stuck", cell("stuck", "bad"), "number"],
    ["Failing", cell("failing", "warn"), "number"],
    ["Paused", cell("paused", "warn"), "number"],
    ["Ready", cell("ready"), "number"],
    ["Running", cell("running"), "number"],
    ["Waiting", cell("waiting"), "number"],
  ], workflows)),
  workflows.some((entry) => entry.overcounted) && overcounted());
}

// form tells onedit what a search would now be for.
function form(params, onedit) {
  const text = (name, placeholder, more) => h(`input#${name}`, { value: params[name], placeholder, spellcheck: "false", ...more });
  const choice = (name, options) => h(`select#${name}`, options.map(([value, label]) => h("option", { value, selected: value === params[name] }, label)));
  const inputs = [
    ["Run id, or any part of one", text("id", "An order number, for instance", { type: "search", "data-first": true })],
    ["Id begins with", text("prefix", "Anything", { size: 8 })],
    ["Tags", text("tags", "shipper=acme lane=7", { size: 18 })],
    ["Workflow", text("workflow", "Any", { size: 8 })],
    ["Waits for", choice("wait", waits)],
    ["Awaited signal", text("awaited", "Any", { size: 8 })],
    ["Created", choice("age", ages)],
  ];
  const wanted = () => ({ state: params.state, ...Object.fromEntries(inputs.map(([, input]) => [input.id, input.value.trim()])) });
  return h("form.search", { role: "search", onsubmit: () => go("runs", wanted()), oninput: () => onedit(wanted()) },
    inputs.map(([label, input]) => field(label, input)), h("button.primary", "Search"));
}

// filterOf has only the conditions that are set.
function filterOf({ id, prefix, tags, workflow, wait, awaited, state, age }) {
  const filter = { idContains: id, idPrefix: prefix, tags: tags?.trim() && parseTags(tags), workflow, waitingFor: wait && `WAIT_KIND_${wait.toUpperCase()}`, awaitedSignal: awaited };
  if (state === "stuck" || state === "failing") filter[state] = true;
  else if (state === "owing") filter.owesCompensation = true;
  else if (state) filter.status = `RUN_STATUS_${state.toUpperCase()}`;
  if (age) filter[age < 0 ? "createdAfterMs" : "createdBeforeMs"] = String(Date.now() - Math.abs(age) * 60_000);
  return Object.fromEntries(Object.entries(filter).filter(([, value]) => value));
}

async function withMessages(page, runs) {
  if (!runs.some(debt)) return runs;
  const messagesOf = await searchMessages(page);
  return runs.map((run) => ({ ...run, messages: messagesOf(run) }));
}

// search first looks the text up as a whole id, which takes no time however many runs there are.
function search(page, filter) {
  const { id } = page.params;
  const request = { ...filter, limit: pageSize };
  const lookUp = id && Object.keys(filter).length === 1;
  return async (cursor) => {
    if (lookUp && !cursor) {
      const run = await unlessAbsent(page.call("Workflows/Describe", { runId: id }));
      return run ? { items: await withMessages(page, [run]), next: {}, enough: true, progress: "Other ids may contain this one." } : { next: {}, progress: "Searching…" };
    }
    const { runs = [], nextPage, reachedMs } = await page.call("Workflows/List", { ...request, ...cursor });
    return {
      items: await withMessages(page, runs.filter((run) => !lookUp || run.runId !== id)),
      next: nextPage && { page: nextPage },
      progress: nextPage && (reachedMs ? `Searched back to ${absolute(reachedMs)}…` : "Searching…"),
    };
  };
}
