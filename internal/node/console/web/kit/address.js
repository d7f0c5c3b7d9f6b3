// All that says which page is shown is in the address, after the #, so that any page can be linked to.

import { lacks, session } from "./api.js";
import { h } from "./dom.js";

export function here() {
  const [path, query] = location.hash.replace(/^#\/?/, "").split(/\?(.*)/s);
  const params = Object.fromEntries(new URLSearchParams(query));
  const own = session.rights?.namespace;
  const home = session.rights && lacks("read") ? "cluster" : "runs";
  return { path: path || home, params, namespace: params.ns || (own && own !== "*" ? own : "default") };
}

// href stays in the present namespace, unless params name another. It leaves out the empty ones.
export function href(path, params = {}) {
  const given = Object.entries({ ns: here().namespace, ...params }).filter(([, value]) => value !== "" && value != null);
  return `#/${path}?${new URLSearchParams(given)}`;
}

// go loads a page afresh, even if it is the present one.
export function go(path, params) {
  history[href(path, params) === location.hash ? "replaceState" : "pushState"](null, "", href(path, params));
  dispatchEvent(new HashChangeEvent("hashchange"));
}

// link leads to the page of one run, queue, stream, group or key.
export const link = (path, name, params) => h("a.name", { href: href(path, { name, ...params }) }, name);
