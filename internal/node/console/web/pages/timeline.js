// A run's steps in the order that they were recorded, each with the effects of its entry, and then those that are open.

import { link } from "../kit/address.js";
import { h } from "../kit/dom.js";
import { count, duration, num, time, word } from "../kit/format.js";
import { isShort, preview, value } from "../kit/value.js";
import { problem } from "../kit/widgets.js";
import { awaited, hasEnded, source } from "./verdict.js";

// How many of the latest steps are shown at first, and how many more at each click.
const batch = 100;

export function timeline(run, { events = [], incarnation, error }) {
  if (error) return problem(error);
  const open = (run.openSteps ?? []).map((step) =>
    entry(step.attempts ? "bad.open" : "idle.open", step.name, kind(step), "now", h("p", step.attempts && "It ", awaited(step, run))));
  return h("div.timeline",
    h("ol", entry("idle", run.generation ? "Continued as new" : "Started", null, !run.generation && time(run.createdAtMs))),
    recorded(events, run, incarnation),
    h("ol", open, hasEnded(run) && entry(run.failure ? "bad" : "good", "Ended", h("span.quiet", word(run.status)), time(run.endedAtMs))));
}

// recorded only ever adds to a list that is on the page, so that its reader keeps their place in it.
function recorded(events, run, incarnation) {
  const steps = (from, end) => events.slice(from, end).map((event) => step(event, run));
  const list = h("ol#recorded", { "data-key": incarnation, "data-end": events.length });
  const shown = document.getElementById(list.id);
  if (shown?.dataset.key === incarnation) {
    shown.append(...steps(Number(shown.dataset.end)));
    shown.dataset.end = events.length;
    return list;
  }
  const showBefore = (end) => {
    const first = Math.max(end - batch, 0);
    const earlier = () => {
      list.firstChild.remove();
      showBefore(first);
      list.querySelector("button, a")?.focus();
    };
    list.prepend(...steps(first, end));
    if (first > 0) list.prepend(h("li.idle", h("button.plain", { onclick: earlier }, `Show earlier steps (${count(first)})`)));
  };
  showBefore(events.length);
  return list;
}

function entry(tone, title, beside, when, ...content) {
  return h(`li.${tone}`, h("div.step", h("b", title), beside, h("span.when", when)), content);
}

function kind({ kind, place, compensating }) {
  const branch = place?.branch && `branch ${place.branch.slice(0, -1)}`;
  return h("span.quiet", [word(kind).replace("set_aside", "set aside"), branch, compensating && "compensation"].filter(Boolean).join(" · "));
}

const lostRace = "another branch has won the race";

function remark(event) {
  if (event.updateId) return h("p.quiet", "Ended by the update ", h("code", event.source?.signal ?? event.name), " with the id ", h("code", event.updateId), ".");
  if (event.source) return h("p.quiet", "Ended by ", event.source.signal && "the signal ", source(event.source), ".");
  return word(event.kind) === "win" && !event.failure && h("p.quiet", "This branch has won the race.");
}

function step(event, run) {
  const { failure, result, effects } = event;
  // A wait that its timer ends, such as a sleep, has not gone wrong.
  const timer = failure?.kind === "KIND_TIMEOUT" && word(event.kind) === "wait" && !event.source;
  const lost = failure?.kind === "KIND_CANCELED" && failure.message === lostRace;
  return entry(lost ? "idle" : failure && !timer ? "bad" : "good", event.name, [kind(event), isShort(result) && preview(result)],
    time(event.timeMs, `+${duration(num(event.timeMs) - num(run.createdAtMs))}`),
    remark(event),
    timer || lost ? h("p.quiet", timer ? "Ended by its timer." : "Another branch has won the race.") : failure && h("pre.failure", failure.message ?? word(failure.kind)),
    result && !isShort(result) && value(result),
    event.resultApart && h("p.quiet", "Its result is kept apart, since the history was full."),
    effects && h("ul.effects", effects.map((effect) => h("li", h("span.tag", effect.kind), describe(effect)))));
}

function describe({ kind, name, sent, position, number, jobs = [] }) {
  if (kind === "answer_update" || kind === "tag") return h("code", name);
  const ids = jobs.map((job) => job.id).join(", ");
  const [subject, outcome] = {
    put: [link("key", name, { version: position }), `version ${position}`],
    add: [link("key", name, { version: position }), `left ${number ?? 0}`],
    delete: [link("key", name)],
    append: [link("stream", name, { offset: sent ? null : position ?? 0 }), `at offset ${position ?? 0}`],
    push: [link("queue", name), `job ${ids}`],
    pop: [link("queue", name), ids ? `took ${ids}` : "found nothing"],
    start: [link("run", name), number ? "created" : "existed already"],
    signal: [link("run", name), number ? "accepted" : "dropped"],
  }[kind] ?? [h("code", `job ${name.slice(name.indexOf(":") + 1)}`)]; // A lease begins with its secret.
  return [subject, h("span.quiet", sent ? "sent to its own route" : outcome)];
}
