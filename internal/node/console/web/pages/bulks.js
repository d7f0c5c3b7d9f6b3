// Doing one thing to all the runs that a search finds, and watching that.

import { go, href } from "../kit/address.js";
import { latin1 } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { absolute, ago, count, num, plural, word } from "../kit/format.js";
import { live } from "../kit/regions.js";
import { action, badge, card, confirmed, empty, field, heading, problem, table } from "../kit/widgets.js";

// How many actions the page shows.
const shown = 1000;

const tones = { running: "busy", completed: "good", stopped: "warn" };

const consequences = {
  cancel: "What they wait for fails as canceled, their children are canceled, and their compensations run. This cannot be undone.",
  signal: "Each gets the signal once. The payload is sent as you type it.",
  pause: "None of their code runs until they are resumed.",
  resume: "Those that are paused go on from where they stand.",
  terminate: "They end at once with their children, and their compensations do not run. This cannot be undone.",
};

// tally counts into an element, page after page, for as long as that is shown.
export function tally(page, filter, sentence) {
  const element = h("span", { role: "status" }, "Counting…");
  (async () => {
    let sum = 0, next;
    do {
      const answer = await page.call("Workflows/List", { ...filter, countOnly: true, page: next });
      [sum, next] = [sum + num(answer.count), answer.nextPage];
      patch(element, next ? `${count(sum)} so far…` : sentence(sum));
    } while (next && element.isConnected);
  })().catch((error) => patch(element, problem(error)));
  return element;
}

export function beginBulk(page, filter) {
  filter = { ...filter, unfinished: true };
  // With one id, trying again after an unknown outcome cannot begin a second action.
  const id = `console-${new Date().toISOString().slice(0, 19)}-${crypto.getRandomValues(new Uint16Array(1))}`;
  const [reason, rate] = [h("input#reason"), h("input#rate", { type: "number", min: 1, value: 2000, required: true })];
  const [name, payload] = [h("input#signal", { value: filter.awaitedSignal, required: true, spellcheck: "false" }), h("textarea#payload", { rows: 3, spellcheck: "false" })];
  const details = h("div.stack");
  const explain = () => details.replaceChildren(h("p.quiet", consequences[verb.value]),
    ...(verb.value === "signal" ? [field("Name", name), field("Payload", payload)] : verb.value === "resume" || !verb.value ? [] : [field("Reason (optional)", reason)]));
  const verb = h("select#action", { required: true, onchange: explain },
    h("option", { value: "" }, "Choose one"), Object.keys(consequences).map((value) => h("option", { value }, value[0].toUpperCase() + value.slice(1))));
  const act = async () => {
    const more = verb.value === "signal" ? { signal: name.value, payload: btoa(latin1(payload.value)) } : { reason: reason.value };
    await page.call("Bulks/Start", { id, filter, action: `ACTION_${verb.value.toUpperCase()}`, rate: Number(rate.value), ...more });
    go("bulks");
    return "The bulk action has begun.";
  };
  confirmed({
    title: "Act on all of these runs?", verb: "Begin", danger: true, act,
    text: [h("b", tally(page, filter, (n) => `The search finds ${plural(n, "unfinished run")} now.`)), " Each must still match when its turn comes, and later runs are left out."],
    fields: [h("p", conditions(filter)), field("Action", verb), details, field("Most runs a second", rate)],
  });
}

function conditions(filter) {
  return [
    filter.workflow && `workflow ${filter.workflow}`, filter.status && word(filter.status), ...(filter.tags ?? []).map((tag) => `${tag.name}=${tag.value}`),
    filter.idPrefix && `id begins with ${filter.idPrefix}`, filter.idContains && `id has ${filter.idContains}`,
    filter.waitingFor && `waits for a ${word(filter.waitingFor)}`, filter.awaitedSignal && `waits for the signal ${filter.awaitedSignal}`,
    filter.createdAfterMs && `created after ${absolute(filter.createdAfterMs)}`, filter.createdBeforeMs && `created before ${absolute(filter.createdBeforeMs)}`,
    ...["failing", "stuck", "unfinished"].filter((name) => filter[name]),
  ].filter(Boolean).map((text) => [h("span.tag", text), " "]);
}

export function bulks(page) {
  const stop = ({ id }) => confirmed({
    title: "Stop this bulk action?", text: "It treats no further run. What it has done stays.", verb: "Stop it",
    act: () => page.call("Bulks/Stop", { id }).then(() => "Stopped."),
  });
  const columns = [
    ["Id", ({ bulk }) => h("span.name", bulk.id)],
    ["Action", ({ bulk }) => [word(bulk.action), " ", bulk.signal && h("code", bulk.signal)]],
    ["Runs", ({ bulk, refusal }) => [conditions(bulk.filter), refusal && h("p.quiet", refusal)], "wide"],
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
