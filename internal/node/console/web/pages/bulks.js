// Counting the runs that a search finds, and watching the bulk actions on them.

import { href } from "../kit/address.js";
import { unlessAbsent } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { absolute, ago, count, num, plural, word } from "../kit/format.js";
import { live } from "../kit/regions.js";
import { action, badge, card, confirmed, empty, heading, problem, table } from "../kit/widgets.js";

// How many actions the page shows.
const shown = 1000;

const tones = { running: "busy", completed: "good", stopped: "warn" };

// partId names one of the bulk actions that share out a list of runs.
export const partId = (id, i, parts) => (parts === 1 ? id : `${id}-part-${i + 1}-of-${parts}`);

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
export const counting = (element) => (sum) => {
  patch(element, `${count(sum)} so far…`);
  return element.isConnected;
};

export function tally(page, filter) {
  const element = h("span", { role: "status" }, "Counting…");
  countRuns(page, filter, counting(element)).then((sum) => patch(element, plural(sum, "run")), (error) => patch(element, problem(error)));
  return element;
}

export function conditions(filter) {
  return [
    filter.workflow && `workflow ${filter.workflow}`, filter.status && word(filter.status), ...(filter.tags ?? []).map((tag) => `${tag.name}=${tag.value}`),
    filter.idPrefix && `id begins with ${filter.idPrefix}`, filter.idContains && `id has ${filter.idContains}`,
    filter.waitingFor && `waits for a ${word(filter.waitingFor)}`, filter.awaitedSignal && `waits for the signal ${filter.awaitedSignal}`,
    filter.createdAfterMs && `created after ${absolute(filter.createdAfterMs)}`, filter.createdBeforeMs && `created before ${absolute(filter.createdBeforeMs)}`,
    filter.owesCompensation && "owes a compensation", ...["failing", "stuck", "unfinished"].filter((name) => filter[name]),
  ].filter(Boolean).map((text) => [h("span.tag", text), " "]);
}

export function bulks(page) {
  const stop = ({ id }) => {
    const [, whole, parts] = id.match(/^(console-.*)-part-\d+-of-(\d{1,3})$/) ?? [];
    const ids = whole ? Array.from({ length: Number(parts) }, (_, i) => partId(whole, i, Number(parts))) : [id];
    confirmed({
      title: `Stop this bulk action${whole ? `, in all of its ${parts} parts` : ""}?`, text: "It treats no further run. What it has done stays.", verb: "Stop it",
      act: () => Promise.all(ids.map((one) => (one === id ? page.send("Bulks/Stop", { id }) : unlessAbsent(page.send("Bulks/Stop", { id: one }))))).then(() => "Stopped."),
    });
  };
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
