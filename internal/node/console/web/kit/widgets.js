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

// confirmed asks before it acts. act gives the words for its success. After a failure the dialog stays, to try again.
export function confirmed({ title, text, fields, verb, danger, act, repeat = "and is safe to repeat" }) {
  const failure = h("div");
  let busy = false;
  const submit = async () => {
    if (busy) return;
    busy = true;
    try {
      toast(await act());
      dialog.close();
    } catch (error) {
      patch(failure, problem(error, error.unknown && ` It may have been done all the same, ${repeat}.`));
    }
    busy = false;
  };
  const dialog = h("dialog", { "aria-labelledby": "question", onclose: () => dialog.remove() },
    h("form", { onsubmit: submit }, h("h2#question", title), h("p.quiet", text), fields, failure,
      h("div.actions",
        h("button", { type: "button", onclick: () => dialog.close() }, "Go back"),
        h(danger ? "button.danger" : "button.primary", verb))));
  document.body.append(dialog);
  dialog.showModal();
}
