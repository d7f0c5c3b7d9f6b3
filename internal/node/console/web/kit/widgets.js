// The parts that pages are made of.

import { go, href } from "./address.js";
import { lacks } from "./api.js";
import { h, patch } from "./dom.js";

// heading names a page. One about a single thing also gives the list that it belongs to, as [title, path].
export function heading(title, list, ...beside) {
  return h("div.heading",
    h("div", list && h("a.back", { href: href(list[1]) }, list[0]), h(list ? "h1.name" : "h1", { tabindex: -1 }, title)), beside);
}

export const card = (title, ...content) => h("section.card", title && h("h2", title), content);

// A tone is "good", "busy", "idle", "warn" or "bad".
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

export const empty = (...text) => h("p.empty", text);

export const loading = (text = "Loading…") => h("p.empty.loading", { role: "status" }, text);

export function problem(error, ...more) {
  const lead = error.code === "unavailable" && [" ", h("a", { href: href("cluster") }, "See the cluster"), "."];
  return h("p.problem", { role: "alert" }, error.message, more, lead);
}

// misfit is for a parameter of the address that a page cannot take.
export const misfit = (name, value, wanted) => problem({ message: `The address has “${value}” for its ${name}, which must be ${wanted}.` });

// typed leaves out the blanks around what was typed or pasted, but keeps a name that the page has offered as it is.
export const typed = (input) => (input.value === input.defaultValue ? input.value : input.value.trim());

export const overcounted = () => h("p.foot.quiet", "A partition has just been split, so these counts may be too high for a while.");

export const field = (label, input) => h("div.field", h("label", { for: input.id }, label), input);

// facts and tiles take [label, value] pairs, and leave out the falsy ones. A tile may have a tone as well.
export const facts = (pairs) => h("dl.facts", pairs.filter((pair) => pair[1]).map(([label, value]) => h("div", h("dt", label), h("dd", value))));

export const tiles = (pairs) => h("dl.tiles", pairs.filter(Boolean).map(([label, value, tone]) => h("div", { class: tone }, h("dt", label), h("dd", value))));

// A column is [title, a function from an item to its cell, a class].
export const row = (columns, item) => h("tr", columns.map(([, cell, kind]) => h("td", { class: kind }, cell(item))));

export function table(columns, items) {
  const head = h("tr", columns.map(([title, , kind]) => h("th", { scope: "col", class: kind }, title)));
  return h("table", h("thead", head), h("tbody", items.map((item) => row(columns, item))));
}

// choices are links, each [title, address, whether it is the present one].
export function choices(label, links) {
  return h("nav.choices", { "aria-label": label },
    links.map(([title, address, current], i) => h("a", { id: `choice-${i}`, href: address, "aria-current": current && "page" }, title)));
}

// prefixSearch narrows a list by name.
export function prefixSearch(path, { prefix }) {
  const input = h("input#prefix", { type: "search", value: prefix, spellcheck: "false" });
  return h("form.search", { role: "search", onsubmit: () => go(path, { prefix: input.value }) }, field("Name begins with", input), h("button.primary", "Search"));
}

// action is a button that needs a right. Without that it can still be reached, and says why it does nothing.
export function action(label, right, onclick, kind) {
  const lack = lacks(right);
  const why = lack && `${label} ${lack}.`;
  return h("button", { class: kind, "aria-disabled": lack && "true", title: why || null, onclick: lack ? () => toast(why) : onclick }, label);
}

let toastTimer;

export function toast(text) {
  const box = document.getElementById("toast");
  patch(box, h("p", text));
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => patch(box), 8000);
}

// confirmed asks before it acts, and not before ready has given true. act gives the words for its success, and may report
// its progress. A request cannot be called back, so the dialog stays while one is on its way, and after a failure, to try again.
// after is for when the dialog has closed, if anything was sent, and is told whether that has succeeded.
export function confirmed({ title, text, fields, verb, danger, act, after, ready = true, repeat = "and is safe to repeat" }) {
  const outcome = h("div#outcome");
  const leave = h("button", { type: "button", onclick: () => state !== "sending" && dialog.close() }, "Go back");
  const send = h(danger ? "button.danger" : "button.primary", verb);
  let state, mayBeDone;
  const enter = (next, ...said) => {
    state = next;
    send.setAttribute("aria-disabled", state === "preparing" || state === "sending");
    leave.setAttribute("aria-disabled", state === "sending");
    patch(outcome, said);
  };
  const report = (progress) => enter("sending", h("p.pending", { role: "status" }, "The request is on its way, and cannot be called back. ", progress));
  const submit = async () => {
    if (state !== "asking" && state !== "failed") return;
    patch(leave, "Close");
    report();
    try {
      toast(await act(report));
      enter("done");
      dialog.close();
    } catch (error) {
      mayBeDone ||= error.unknown; // A repeat that is refused says nothing of the first.
      enter("failed", h("p", h("b", mayBeDone ? "The outcome is unknown." : error.partial ? "It is done only in part." : "It has failed.")),
        problem(error, mayBeDone && ` It may have been done all the same, ${repeat}.`));
    }
  };
  // A second Escape, or a change of the page, closes a dialog without asking.
  const onclose = () => {
    if (state === "sending") return dialog.showModal();
    dialog.remove();
    if (state === "done" || state === "failed") after?.(state === "done");
  };
  const dialog = h("dialog", { "aria-labelledby": "question", onclose, oncancel: () => state !== "sending" },
    h("form", { onsubmit: submit }, h("h2#question", title), h("p.quiet", text), fields, outcome, h("div.actions", leave, send)));
  enter("preparing");
  Promise.resolve(ready).then((is) => is && enter("asking"));
  document.body.append(dialog);
  dialog.showModal();
}
