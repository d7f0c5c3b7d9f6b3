// Finding a run.

import { go, href, link } from "../kit/address.js";
import { unlessAbsent } from "../kit/api.js";
import { h } from "../kit/dom.js";
import { absolute, ago, count } from "../kit/format.js";
import { live, paged, pageSize } from "../kit/regions.js";
import { badge, card, choices, field, heading, overcounted, table } from "../kit/widgets.js";
import { statusBadge, verdict } from "./verdict.js";

const states = ["", "stuck", "failing", "paused", "ready", "running", "waiting", "completed", "failed", "canceled", "terminated"];

// These two are not statuses, and a busy workflow always has some of the second.
const meanings = new Map([
  ["stuck", "These have failed five times or more in a row. For those that wait too long without failing, choose Waiting and an age."],
  ["failing", "These are repeating a step that has failed, or backing off after a crash. Most get over it."],
]);

// In minutes. Negative ones ask for what is newer.
const ages = [["", "At any time"], ["-10", "In the last 10 min"], ["10", "Over 10 min ago"], ["60", "Over an hour ago"], ["1440", "Over a day ago"]];

// How many workflows the census shows.
const counted = 20;

const columns = [
  ["Run", (run) => link("run", run.runId)],
  ["Workflow", (run) => run.workflow],
  ["State", statusBadge],
  ["What it is doing", (run) => verdict(run).sentence, "wide"],
  ["Created", (run) => ago(run.createdAtMs), "number"],
];

export function runs(page) {
  const { id, workflow, state = "", age } = page.params;
  const filtered = id || workflow || state || age;
  return [
    heading("Runs"),
    form(page.params),
    !filtered && live(page, () => census(page), () => 2000),
    h("div.heading",
      choices("State", states.map((s) => [s || "all", href("runs", { ...page.params, state: s }), s === state])),
      h("span.quiet", "Listed ", ago(Date.now()))), // Rows that moved could not be read or reached, so they stay as they were.
    meanings.has(state) && h("p.quiet", meanings.get(state)),
    card(null, paged(page, {
      columns,
      load: search(page),
      nothing: [
        filtered ? "No run matches." : "This namespace has no runs yet.",
        " One that ", h("a", { href: href("queues") }, "a queue"), " starts is only a job there until a worker takes it.",
      ],
    })),
  ];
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

function form(params) {
  const id = h("input#id", { type: "search", value: params.id, placeholder: "An order number, for instance", spellcheck: "false", "data-first": true });
  const workflow = h("input#workflow", { value: params.workflow, placeholder: "Any", spellcheck: "false" });
  const age = h("select#age", ages.map(([value, label]) => h("option", { value, selected: value === params.age }, label)));
  const submit = () => go("runs", { state: params.state, id: id.value.trim(), workflow: workflow.value.trim(), age: age.value });
  return h("form.search", { role: "search", onsubmit: submit },
    field("Run id, or any part of one", id), field("Workflow", workflow), field("Created", age), h("button.primary", "Search"));
}

// search first looks the text up as a whole id, which takes no time however many runs there are.
function search(page) {
  const { id, workflow, state, age } = page.params;
  const request = { idContains: id, workflow, limit: pageSize };
  if (state === "stuck" || state === "failing") request[state] = true;
  else if (state) request.status = `RUN_STATUS_${state.toUpperCase()}`;
  if (age) request[age < 0 ? "createdAfterMs" : "createdBeforeMs"] = Date.now() - Math.abs(age) * 60_000;
  const lookUp = id && !workflow && !state && !age;
  return async (cursor) => {
    if (lookUp && !cursor) {
      const run = await unlessAbsent(page.call("Workflows/Describe", { runId: id }));
      return run ? { items: [run], next: {}, enough: true, progress: "Other ids may contain this one." } : { next: {}, progress: "Searching…" };
    }
    const { runs = [], nextPage, reachedMs } = await page.call("Workflows/List", { ...request, ...cursor });
    return {
      items: runs.filter((run) => !lookUp || run.runId !== id),
      next: nextPage && { page: nextPage },
      progress: nextPage && `Searched back to ${absolute(reachedMs)}…`,
    };
  };
}
