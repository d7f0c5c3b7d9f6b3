// Whether a compensation is still owed. A run keeps its mark for good, and only its undelivered message shows that nobody has dealt with it.

import { h } from "../kit/dom.js";
import { clip, num } from "../kit/format.js";
import { gather } from "./act.js";
import { undeliveredLink, undeliveredQueue } from "./queues.js";

// The messages have no index by run, so only this many are searched.
export const mostSearched = 1000;

// markedRuns are those that have had a message. One that has ended before format 13 may have had none, and is not among them.
export const markedRuns = (page) => gather(page, { owesCompensation: true }, mostSearched, () => true);

// searchMessages is for runs that were read before it. It gives a function from such a run to its messages, which gives nothing
// if the search cannot tell. It sees only dead letters, so an absence shows nothing while the queue has a message that was redriven.
export async function searchMessages(page, marked) {
  const { jobs = [], more } = await page.call("Queues/ListDead", { queue: undeliveredQueue, limit: mostSearched }).catch(() => ({ more: true }));
  const hasSeenAll = !more && await hasOnly(page, jobs.length).catch(() => false);
  const known = new Set(hasSeenAll ? (marked ?? await markedRuns(page).catch(() => [])).map((run) => run.uid) : []);
  return (run) => {
    const found = jobs.filter(({ undelivered: u = {} }) => u.kind === "compensation" && u.target === run.runId && (u.uid ?? run.uid) === run.uid);
    return found.length > 0 || known.has(run.uid) ? found : undefined;
  };
}

async function hasOnly(page, deadLetters) {
  const { ready, waiting, leased, held, dead } = await page.call("Queues/Describe", { queue: undeliveredQueue });
  return [ready, waiting, leased, held].every((jobs) => num(jobs) === 0) && num(dead) <= deadLetters;
}

export const isDealtWith = (messages) => messages?.length === 0;

// standing tells somebody who is about to undo a run's work by hand whether another has done so.
export function standing(messages) {
  if (!messages) return ["Before you undo anything by hand, look for it among the ", undeliveredLink(), ", and find out whether somebody has dealt with it."];
  if (isDealtWith(messages)) return [h("b", "Somebody may have dealt with it already,"), " since it is not among the ", undeliveredLink(), ". Find out before you undo anything by hand."];
  return ["It is among the ", undeliveredLink(), " until somebody has dealt with it."];
}

// owedInBrief is for a row of a list.
export function owedInBrief(messages) {
  if (!messages) return h("div", "Open it to see whether somebody has dealt with it.");
  if (isDealtWith(messages)) return h("div", "Its undelivered message is gone, so somebody may have dealt with it already.");
  return messages.map((job) => h("div", "Owed: ", h("q", clip(job.lastError ?? "", 300))));
}
