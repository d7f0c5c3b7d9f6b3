// Doing one thing to the runs that a search has listed, each named by its uid.

import { go, link } from "../kit/address.js";
import { hasFormat13, latin1 } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { count, num, plural } from "../kit/format.js";
import { confirmed, field, problem, typed } from "../kit/widgets.js";
import { conditions, counting, partId } from "./bulks.js";
import { hasEnded } from "./verdict.js";

// How many runs one bulk action can name, and how many a dialog lists.
const mostNamed = 1000;
const mostListed = 100_000;

const consequences = {
  cancel: "What they wait for fails as canceled, their children are canceled, and their compensations run. This cannot be undone.",
  signal: "Each gets the signal once. The payload is sent as you type it.",
  pause: "None of their code runs until they are resumed.",
  resume: "Those that are paused go on from where they stand.",
  terminate: "They end at once with their children, and their compensations do not run. This cannot be undone.",
};

const capital = (text) => text[0].toUpperCase() + text.slice(1);

// gather lists a filter's runs, each once, until they are more than most.
export async function gather(page, filter, most, onward) {
  const runs = new Map();
  let next;
  do {
    const answer = await page.call("Workflows/List", { ...filter, limit: mostNamed, page: next });
    for (const { runId, uid, createdAtMs } of answer.runs ?? []) runs.set(uid, { runId, uid, createdAtMs });
    next = answer.nextPage;
  } while (next && runs.size <= most && onward(runs.size));
  return [...runs.values()];
}

// inBulk shares the runs out among bulk actions, and the rate with them. Each has runs of about one age, and searches only those.
function inBulk(page, filter, runs, id) {
  const total = Math.ceil(runs.length / mostNamed);
  const byAge = runs.toSorted((a, b) => a.createdAtMs - b.createdAtMs);
  const narrowed = (part) => {
    if (total > 1) return { createdAfterMs: String(num(part[0].createdAtMs) - 1), createdBeforeMs: String(num(part.at(-1).createdAtMs) + 1) };
    return part.length === 1 && { idPrefix: part[0].runId };
  };
  const rate = h("input#rate", { type: "number", min: total, value: 2000, required: true });
  return {
    terms: ["Each must still match when its turn comes.", total > 1 && ` They are shared out among ${total} bulk actions, which are stopped together.`],
    fields: field("Most runs a second", rate),
    parts: Array.from({ length: total }, (_, i) => byAge.slice(Math.floor(i * runs.length / total), Math.floor((i + 1) * runs.length / total))),
    send: (part, i, verb, { name, ...more }) => page.send("Bulks/Start", {
      id: partId(id, i, total), filter: { ...filter, ...narrowed(part) }, uids: part.map((run) => run.uid),
      action: `ACTION_${verb.toUpperCase()}`, rate: Math.floor(rate.value / total), signal: name, ...more,
    }),
    outcome: () => "The bulk action has begun.",
    after: () => go("bulks"),
  };
}

// oneByOne is for a cluster whose bulk actions take no uids. A resume by name would also free the runs that a bulk action leaves paused.
function oneByOne(page, runs, id) {
  const refusals = [];
  const send = async ([{ runId, uid }], _, verb, more) => {
    if (verb === "resume") throw new Error("Until the cluster’s format is raised to 13, only `keelson workflow bulk resume` spares the runs that are paused over a doubt. Use that, or resume each on its page.");
    try {
      await page.send(`Workflows/${capital(verb)}`, { runId, uid, ...more, key: verb === "signal" ? id : undefined });
    } catch (error) {
      if (error.unknown || !["not_found", "run_ended", "wrong_status", "too_large"].includes(error.code)) throw error;
      refusals.push(error.message);
    }
  };
  return {
    terms: "Until the cluster’s format is raised to 13, this tab sends a request for each, so keep it open. Each is taken even if it has ceased to match.",
    parts: runs.map((run) => [run]),
    send,
    outcome: () => `${plural(runs.length - refusals.length, "run")} treated${refusals.length ? `, and ${count(refusals.length)} refused. ${refusals[0]}` : "."}`,
  };
}

// settle fixes which runs an action takes, and shows them in an element. It gives the way to take them, or nothing if there is none.
async function settle(page, filter, listed, element) {
  const raised = await hasFormat13(page);
  const most = raised ? mostListed : mostNamed;
  const runs = listed?.filter((run) => !hasEnded(run)) ?? (await gather(page, filter, most, counting(element)));
  if (runs.length === 0) return void patch(element, h("b", "The search has found no unfinished run."));
  if (runs.length > most) {
    return void patch(element, h("b", `The search finds over ${plural(most, "unfinished run")}, which is more than the console can take by name`, !raised && " until the cluster’s format is raised to 13", "."),
      " Narrow the search, or use ", h("code", "keelson workflow bulk"), ", which takes whatever matches.");
  }
  // With one id, trying again after an unknown outcome does nothing twice.
  const id = `console-${new Date().toISOString().slice(0, 19)}-${crypto.getRandomValues(new Uint32Array(1))}`;
  const way = raised ? inBulk(page, filter, runs, id) : oneByOne(page, runs, id);
  patch(element, h("p", h("b", `It takes ${runs.length === 1 ? "this" : "these"} ${plural(runs.length, "unfinished run")}, and no other.`), " ", way.terms),
    h("p.taken", runs.length > mostNamed ? runs.map((run) => run.runId).join(", ") : runs.map((run, i) => [i > 0 && ", ", link("run", run.runId, { uid: run.uid })])));
  return way;
}

// actOnAll takes the runs that the page has listed, if those are all that it was to show. Otherwise it finds and shows them itself.
export function actOnAll(page, filter, listed) {
  filter = { ...filter, unfinished: true };
  const reason = h("input#reason");
  const [name, payload] = [h("input#signal", { value: filter.awaitedSignal, required: true, spellcheck: "false" }), h("textarea#payload", { rows: 3, spellcheck: "false" })];
  const [taken, details, pace] = [h("div", { role: "status" }, "Counting…"), h("div.stack"), h("div")];
  const explain = () => details.replaceChildren(h("p.quiet", consequences[verb.value]),
    ...(verb.value === "signal" ? [field("Name", name), field("Payload", payload)] : verb.value === "resume" || !verb.value ? [] : [field("Reason (optional)", reason)]));
  const verb = h("select#action", { required: true, onchange: explain },
    h("option", { value: "" }, "Choose one"), Object.keys(consequences).map((value) => h("option", { value }, capital(value))));
  const choices = h("div.stack", field("Action", verb), details, pace);
  let way, sent = 0;
  const ready = settle(page, filter, listed, taken).then((found) => {
    pace.append(found?.fields ?? "");
    return (way = found);
  }, (error) => void patch(taken, problem(error)));
  const act = async (report) => {
    const more = verb.value === "signal" ? { name: typed(name), payload: btoa(latin1(payload.value)) } : { reason: reason.value };
    const progress = () => `It has been sent for ${count(way.parts.slice(0, sent).reduce((sum, part) => sum + part.length, 0))} of the runs.`;
    try {
      for (; sent < way.parts.length; sent++) {
        if (sent > 0) report(progress());
        await way.send(way.parts[sent], sent, verb.value, more);
      }
    } catch (error) {
      // A repeat goes on from here, so it must ask for the same.
      if (sent > 0 || error.unknown) for (const control of choices.querySelectorAll("input, select, textarea")) control.disabled = true;
      if (sent > 0) Object.assign(error, { partial: true, message: `${error.message} ${progress()} Begin again for the rest.` });
      throw error;
    }
    return way.outcome();
  };
  confirmed({
    title: "Act on all of these runs?", verb: "Begin", danger: true, act, ready, after: (begun) => begun && !page.signal.aborted && way.after?.(),
    text: conditions(filter), fields: [taken, choices],
  });
}
