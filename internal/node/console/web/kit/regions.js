// Parts of a page that load by themselves, and show when they are loading, empty or failing.

import { h, patch } from "./dom.js";
import { absolute } from "./format.js";
import { empty, loading, problem, row, table } from "./widgets.js";

export const pageSize = 50;
// A search that finds little goes on by itself for this long, and then only when asked to.
const patienceMs = 15_000;
// A table that follows its list rests this long for each page that it shows.
const reloadMs = 2000;

// rest waits, and for as long as the tab is hidden, so that a forgotten one costs the cluster nothing.
export async function rest(ms) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

const stale = (error, drawnAt) => problem(error, drawnAt && ` What you see is from ${absolute(drawnAt)}.`);

// live shows what draw gives, again and again until the page is left. When that fails, what it gave
// last stays, under the reason and its age.
export function live(page, draw, everyMs = () => 1000) {
  const [trouble, content] = [h("div"), h("div.stack", loading())];
  (async () => {
    for (let drawnAt; !page.signal.aborted; await rest(everyMs())) {
      try {
        patch(content, await draw());
        patch(trouble);
        drawnAt = Date.now();
      } catch (error) {
        patch(trouble, stale(error, drawnAt));
        if (!drawnAt) patch(content);
        if (error.code === "denied" || error.code === "invalid") return;
      }
    }
  })();
  return h("div.live", trouble, content);
}

// paged is a table that grows on request. load takes a cursor, or nothing at first, and gives
// {items, next, progress, enough}. It may give no items and still have a next, and is then called again unless that is enough.
// onrows is given all items that are shown so far, and whether the table stands at the end or at what was enough.
// With key, which names an item, the pages that are shown are loaded again and again.
export function paged(page, { columns, load, nothing, onrows, key }) {
  const [rows, foot, trouble] = [table(columns, []), h("div.foot"), h("div.foot")];
  const body = rows.tBodies[0];
  let shown = [], pages = 0, growing, loadedAt, cursor, progress, enough;
  const settle = (failure, short) => {
    rows.hidden = body.rows.length === 0;
    patch(foot, failure, cursor && short && h("span.quiet", progress),
      failure || cursor ? h("button", { onclick: more }, failure ? "Try again" : short ? "Keep looking" : "Show more") : rows.hidden && empty(nothing));
  };
  const more = async () => {
    growing = true;
    const [before, began, asked] = [body.rows.length, Date.now(), foot.contains(document.activeElement)];
    let failure;
    try {
      do {
        patch(foot, loading(progress));
        rows.hidden = body.rows.length === 0;
        const got = await load(cursor);
        ({ next: cursor, progress, enough } = got);
        [pages, loadedAt] = [pages + 1, loadedAt ?? Date.now()];
        body.append(...(got.items ?? []).map((item) => row(columns, item)));
        shown.push(...(got.items ?? []));
        onrows?.([...shown], !cursor || enough);
      } while (cursor && !enough && body.rows.length - before < pageSize && Date.now() - began < patienceMs);
    } catch (error) {
      failure = problem(error);
    }
    growing = false;
    settle(failure, body.rows.length - before < pageSize);
    if (asked) (body.rows[before]?.querySelector("a, summary") ?? foot.querySelector("button"))?.focus();
  };
  const reload = async () => {
    const [had, items] = [pages, []];
    let next, loaded = 0;
    do {
      const got = await load(next);
      items.push(...(got.items ?? []));
      next = got.next;
    } while (next && ++loaded < had);
    if (growing || pages !== had) return; // The reader has asked for more meanwhile.
    replaceRows(body, columns, key, shown, items);
    [shown, cursor, loadedAt] = [items, next, Date.now()];
    onrows?.([...shown], !cursor);
    patch(trouble);
    settle();
  };
  const follow = async () => {
    for (await rest(reloadMs); !page.signal.aborted; await rest(reloadMs * Math.max(pages, 1))) {
      if (pages > 0 && !growing) await reload().catch((error) => patch(trouble, stale(error, loadedAt)));
    }
  };
  more();
  if (key) follow();
  return h("div.rows", trouble, rows, foot);
}

// replaceRows leaves alone the rows of the items that stay, so that their reader keeps the focus and what they have opened.
function replaceRows(body, columns, key, before, items) {
  const [staying, old] = [new Set(items.map(key)), new Map(before.map((item, i) => [key(item), [item, body.rows[i]]]))];
  for (const [name, [, element]] of old) if (!staying.has(name)) element.remove();
  items.forEach((item, i) => {
    const [was, element] = old.get(key(item)) ?? [];
    if (!element) body.insertBefore(row(columns, item), body.rows[i] ?? null);
    else if (JSON.stringify(was) !== JSON.stringify(item)) patch(element, [...row(columns, item).cells]);
  });
}

// byName is paged's load for a list that takes an "after".
export const byName = (page, method, request, list) => async (after) => {
  const answer = await page.call(method, { ...request, after, limit: pageSize });
  return { items: answer[list], next: answer.after };
};
