// Parts of a page that load by themselves, and show when they are loading, empty or failing.

import { h, patch } from "./dom.js";
import { absolute } from "./format.js";
import { empty, loading, problem, row, table } from "./widgets.js";

export const pageSize = 50;
// A search that finds little goes on by itself for this long, and then only when asked to.
const patienceMs = 15_000;

// rest waits, and for as long as the tab is hidden, so that a forgotten one costs the cluster nothing.
export async function rest(ms) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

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
        patch(trouble, problem(error, drawnAt && ` What you see is from ${absolute(drawnAt)}.`));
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
export function paged(page, { columns, load, nothing, onrows }) {
  const [rows, foot] = [table(columns, []), h("div.foot")];
  const [body, shown] = [rows.tBodies[0], []];
  let cursor, progress, enough;
  const more = async () => {
    const [before, began, asked] = [body.rows.length, Date.now(), foot.contains(document.activeElement)];
    let failure;
    try {
      do {
        patch(foot, loading(progress));
        rows.hidden = body.rows.length === 0;
        const got = await load(cursor);
        ({ next: cursor, progress, enough } = got);
        body.append(...(got.items ?? []).map((item) => row(columns, item)));
        shown.push(...(got.items ?? []));
        onrows?.([...shown], !cursor || enough);
      } while (cursor && !enough && body.rows.length - before < pageSize && Date.now() - began < patienceMs);
    } catch (error) {
      failure = problem(error);
    }
    rows.hidden = body.rows.length === 0;
    const short = body.rows.length - before < pageSize;
    patch(foot, failure, cursor && short && h("span.quiet", progress),
      failure || cursor ? h("button", { onclick: more }, failure ? "Try again" : short ? "Keep looking" : "Show more") : rows.hidden && empty(nothing));
    if (asked) (body.rows[before]?.querySelector("a, summary") ?? foot.querySelector("button"))?.focus();
  };
  more();
  return h("div.rows", rows, foot);
}

// byName is paged's load for a list that takes an "after".
export const byName = (page, method, request, list) => async (after) => {
  const answer = await page.call(method, { ...request, after, limit: pageSize });
  return { items: answer[list], next: answer.after };
};
