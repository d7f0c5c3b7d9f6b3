// Doing one thing to all the runs that a search finds, and watching that.

import { go, href, link } from "../kit/address.js";
import { latin1, session } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { absolute, ago, count, num, plural, word } from "../kit/format.js";
import { live } from "../kit/regions.js";
import { action, badge, card, confirmed, empty, field, heading, problem, table } from "../kit/widgets.js";
import { hasEnded } from "./verdict.js";

// How many actions the page shows.
const shown = 1000;

// How many runs an action can name.
const mostNamed = 1000;

const tones = { running: "busy", completed: "good", stopped: "warn" };

const consequences = {
  cancel: "What they wait for fails as canceled, their children are canceled, and their compensations run. This cannot be undone.",
  signal: "Each gets the signal once. The payload is sent as you type it.",
  pause: "None of their code runs until they are resumed.",
  resume: "Those that are paused go on from where they stand.",
  terminate: "They end at once with their children, and their compensations do not run. This cannot be undone.",
};

// countRuns goes page after page, for as long as onward says so. It gives the sum only if it has come to the end.
export async function countRuns(page, filter, onward = () => true) {
  for (let sum = 0, next; ;) {
    const answer = await page.call("Workflows/List", { ...filter, countOnly: true, page: next });
    [sum, next] = [sum + num(answer.count), answer.nextPage];
    if (!next) return sum;
    if (!onward(sum)) return undefined;
  }
}

// counting shows a count's progress in an element, and ends the count once that is off the page.
const counting = (element) => (sum) => {
  patch(element, `${count(sum)} so far…`);
  return element.isConnected;
};

export function tally(page, filter) {
  const element = h("span", { role: "status" }, "Counting…");
  countRuns(page, filter, counting(element)).then((sum) => patch(element, plural(sum, "run")), (error) => patch(element, problem(error)));
  return element;
}

// gather lists a filter's runs, until they are too many to name.
async function gather(page, filter, onward) {
  const runs = [];
  let next;
  do {
    const answer = await page.call("Workflows/List", { ...filter, limit: mostNamed, page: next });
    runs.push(...(answer.runs ?? []));
    next = answer.nextPage;
  } while (next && runs.length <= mostNamed && onward(runs.length));
  return runs;
}

// settle fixes which runs an action may take, and shows them in an element. It gives those fields of the Bulk, or nothing if there are no runs.
async function settle(page, filter, listed, element) {
  const runs = listed?.filter((run) => !hasEnded(run)) ?? (await gather(page, filter, counting(element)));
  if (runs.length === 0) return void patch(element, h("b", "The search has found no unfinished run."));
  if (runs.length <= mostNamed) {
    patch(element, h("p", h("b", `It takes ${runs.length === 1 ? "this" : "these"} ${plural(runs.length, "unfinished run")}, and no other.`), " Each must still match when its turn comes."),
      h("p.taken", runs.map((run, i) => [i > 0 && ", ", link("run", run.runId, { uid: run.uid })])));
    // For one run, its id spares the nodes a search.
    return { filter: runs.length === 1 ? { ...filter, idPrefix: runs[0].runId } : filter, uids: runs.map((run) => run.uid) };
  }
  filter = { ...filter, createdBeforeMs: String(Math.min(filter.createdBeforeMs ?? Infinity, session.clockMs)) };
  const sum = await countRuns(page, filter, counting(element));
  patch(element, h("b", `The search finds ${plural(sum, "unfinished run")} from before ${absolute(filter.createdBeforeMs)}.`),
    " They are too many to name, so it takes each run from before then that matches when its turn comes, even one that does not match now.");
  return sum ? { filter } : undefined;
}

// beginBulk takes the runs that the page has listed, if those are all that it was to show. Otherwise it finds and shows them itself.
export function beginBulk(page, filter, listed) {
  filter = { ...filter, unfinished: true };
  // With one id, trying again after an unknown outcome cannot begin a second action.
  const id = `console-${new Date().toISOString().slice(0, 19)}-${crypto.getRandomValues(new Uint16Array(1))}`;
  const [reason, rate] = [h("input#reason"), h("input#rate", { type: "number", min: 1, value: 2000, required: true })];
  const [name, payload] = [h("input#signal", { value: filter.awaitedSignal, required: true, spellcheck: "false" }), h("textarea#payload", { rows: 3, spellcheck: "false" })];
  const [taken, details] = [h("div", { role: "status" }, "Counting…"), h("div.stack")];
  const explain = () => details.replaceChildren(h("p.quiet", consequences[verb.value]),
    ...(verb.value === "signal" ? [field("Name", name), field("Payload", payload)] : verb.value === "resume" || !verb.value ? [] : [field("Reason (optional)", reason)]));
  const verb = h("select#action", { required: true, onchange: explain },
    h("option", { value: "" }, "Choose one"), Object.keys(consequences).map((value) => h("option", { value }, value[0].toUpperCase() + value.slice(1))));
  const which = settle(page, filter, listed, taken).catch((error) => void patch(taken, problem(error)));
  const act = async () => {
    const more = verb.value === "signal" ? { signal: name.value, payload: btoa(latin1(payload.value)) } : { reason: reason.value };
    await page.send("Bulks/Start", { id, ...(await which), action: `ACTION_${verb.value.toUpperCase()}`, rate: Number(rate.value), ...more });
    return "The bulk action has begun.";
  };
  confirmed({
    title: "Act on all of these runs?", verb: "Begin", danger: true, act, ready: which, after: (begun) => begun && !page.signal.aborted && go("bulks"),
    text: conditions(filter), fields: [taken, field("Action", verb), details, field("Most runs a second", rate)],
  });
}

function conditions(filter) {
  return [
    filter.workflow && `workflow ${filter.workflow}`, filter.status && word(filter.status), ...(filter.tags ?? []).map((tag) => `${tag.name}=${tag.value}`),
    filter.idPrefix && `id begins with ${filter.idPrefix}`, filter.idContains && `id has ${filter.idContains}`,
    filter.waitingFor && `waits for a ${word(filter.waitingFor)}`, filter.awaitedSignal && `waits for the signal ${filter.awaitedSignal}`,
    filter.createdAfterMs && `created after ${absolute(filter.createdAfterMs)}`, filter.createdBeforeMs && `created before ${absolute(filter.createdBeforeMs)}`,
    filter.owesCompensation && "owes a compensation", ...["failing", "stuck", "unfinished"].filter((name) => filter[name]),
  ].filter(Boolean).map((text) => [h("span.tag", text), " "]);
}

export function bulks(page) {
  const stop = ({ id }) => confirmed({
    title: "Stop this bulk action?", text: "It treats no further run. What it has done stays.", verb: "Stop it",
    act: () => page.send("Bulks/Stop", { id }).then(() => "Stopped."),
  });
  const columns = [
    ["Id", ({ bulk }) => h("span.name", bulk.id)],
    ["Action", ({ bulk }) => [word(bulk.action), " ", bulk.signal && h("code", bulk.signal)]],
    ["Runs", ({ bulk, namedRuns, refusal }) => [namedRuns && [h("span.tag", plural(namedRuns, "named run")), " "], conditions(bulk.filter), refusal && h("p.quiet", refusal)], "wide"],
    ["State", ({ status }) => badge(tones[word(status)], word(status))],
    ["Treated", ({ treated }) => count(treated), "number"],
    ["Refused", ({ refused }) => count(refused), "number"],
    ["Begun", ({ createdAtMs }) => ago(createdAtMs), "number"],
    ["Stop", ({ bulk, status }) => word(status) === "running" && action("Stop", "admin", () => stop(bulk), "plain")],
  ];
  const draw = async () => {
    const { bulks, more } = await page.call("Bulks/List", { limit: shown });
    return card(null, bulks
      ? h("div.rows", table(columns, bulks.sort((a, b) => b.createdAtMs - a.createdAtMs)), more && h("p.foot.quiet", `These are the first ${count(shown)} by id.`))
      : empty("There are none. To begin one, ", h("a", { href: href("runs") }, "search for its runs"), "."));
  };
  return [heading("Bulk actions", ["Runs", "runs"]), live(page, draw)];
}
