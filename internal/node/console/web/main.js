// The shell: it signs in, draws the bar, and shows the page that the address names.
//
// A page is a function from {params, call, send, signal} to elements. Its signal is aborted when the user
// leaves, which ends its calls and its loops. send is call for an action, whose outcome is awaited all the same.

import { call, session, signIn, signOut, whoAmI } from "./kit/api.js";
import { go, here, href } from "./kit/address.js";
import { h } from "./kit/dom.js";
import { word } from "./kit/format.js";
import { empty, field, heading, problem } from "./kit/widgets.js";
import { bulks } from "./pages/bulks.js";
import { cluster } from "./pages/cluster.js";
import { group, groups } from "./pages/groups.js";
import { key, keys } from "./pages/keys.js";
import { queue, queues } from "./pages/queues.js";
import { run } from "./pages/run.js";
import { runs } from "./pages/runs.js";
import { schedules } from "./pages/schedules.js";
import { stream, streams } from "./pages/streams.js";

// Each section begins with the page that its tab leads to.
const sections = [
  { title: "Runs", pages: { runs, run, bulks, schedules } },
  { title: "Queues", pages: { queues, queue } },
  { title: "Streams", pages: { streams, stream, groups, group } },
  { title: "Keys", pages: { keys, key } },
  { title: "Cluster", pages: { cluster } },
];
const home = (section) => Object.keys(section.pages)[0];

const bar = document.getElementById("bar");
const main = document.getElementById("page");
let visit = new AbortController();

async function show() {
  visit.abort();
  const { signal } = (visit = new AbortController());
  document.querySelector("dialog")?.close();
  try {
    if (!session.rights) await whoAmI(signal);
  } catch (error) {
    if (!signal.aborted) draw([], error.code === "unauthenticated" ? signInForm(session.token && error) : unreachable(error));
    return;
  }
  const { path, params, namespace } = here();
  const section = sections.find((s) => Object.hasOwn(s.pages, path));
  const caller = (until) => (method, request) => call(method, request, namespace, until);
  const page = { params, signal, call: caller(signal), send: caller(new AbortController().signal) };
  draw(
    [tabs(section), namespacePicker(section, namespace), identity()],
    section ? section.pages[path](page) : [heading("No such page"), empty("The address names nothing that the console has.")],
  );
}

// draw keeps the keyboard where it was if the new page has the same control, and else puts it at the page's start.
function draw(controls, content) {
  const focused = document.activeElement?.id;
  const brand = h("a.brand", { href: href("") }, h("img", { src: "icon.svg", alt: "" }), "Keelson");
  bar.replaceChildren(brand, ...controls);
  main.replaceChildren(h("div", content));
  const title = main.querySelector("h1");
  document.title = `${title.textContent} · Keelson`;
  (document.getElementById(focused) ?? main.querySelector("[data-first]") ?? title).focus();
}

function tabs(current) {
  return h("nav", { "aria-label": "Sections" },
    sections.map((s) => h("a", { href: href(home(s)), "aria-current": s === current && "page" }, s.title)));
}

// No list of namespaces exists, since one is only a part of its names. So the picker offers those that this tab has seen.
function namespacePicker(section, namespace) {
  const seen = [...new Set([namespace, ...JSON.parse(sessionStorage.namespaces ?? '["default"]')])].slice(0, 20);
  sessionStorage.namespaces = JSON.stringify(seen);
  const input = h("input#namespace", { value: namespace, list: "namespaces", required: true, spellcheck: "false", autocomplete: "off" });
  return h("form.namespace", { onsubmit: () => go(home(section ?? sections[0]), { ns: input.value }) },
    h("label", { for: "namespace" }, "Namespace"), input, h("datalist#namespaces", seen.map((value) => h("option", { value }))));
}

function identity() {
  const { token, right } = session.rights;
  if (!token) return h("span.identity", "No token needed");
  const leave = () => {
    signOut();
    show();
  };
  return h("span.identity", `${token.name} · ${word(right)}`, h("button#sign-out", { onclick: leave }, "Sign out"));
}

function signInForm(error) {
  const input = h("input#token", { type: "password", required: true, autocomplete: "off", "data-first": true });
  const submit = () => {
    signIn(input.value.trim());
    show();
  };
  return h("form.card.sign-in", { onsubmit: submit },
    heading("Sign in"),
    h("p.quiet", "The console can do what your token can. It keeps the token in this tab only."),
    field("Token", input), error && problem(error), h("button.primary", "Sign in"),
    h("p.quiet", "An admin makes one with ", h("code", "keelson token create"), "."));
}

function unreachable(error) {
  return [heading("The node does not answer"), problem(error), h("button", { onclick: show }, "Try again")];
}

addEventListener("hashchange", show);
addEventListener("submit", (event) => event.preventDefault());
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.ctrlKey || event.metaKey || event.target.closest("input, textarea, select, dialog")) return;
  event.preventDefault();
  const search = main.querySelector("input[type=search]");
  search ? search.select() : go("runs");
});
session.onlapse = show;
show();
