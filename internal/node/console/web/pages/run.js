// One run: why it is where it is, what can be done about it, and how it got there.

import { href, link } from "../kit/address.js";
import { hasFormat13, latin1, unlessAbsent } from "../kit/api.js";
import { h, patch } from "../kit/dom.js";
import { num, plural, time, word } from "../kit/format.js";
import { live, rest } from "../kit/regions.js";
import { value } from "../kit/value.js";
import { action, card, confirmed, empty, facts, field, heading, typed } from "../kit/widgets.js";
import { searchMessages, standing } from "./owed.js";
import { undeliveredLink } from "./queues.js";
import { tagLinks } from "./runs.js";
import { timeline } from "./timeline.js";
import { debt, gist, hasEnded, isBlocked, statusBadge, unfinishedChildren, unread, verdict } from "./verdict.js";

// Between two searches for a run's undelivered messages, the page rests this many times as long as the last one took.
const searchRest = 20;

export function run(page) {
  const { name: runId, uid } = page.params;
  // A history may be megabytes, so it is fetched again only when the run has moved, and a long one less often.
  const progress = (run) => [run.uid, run.generation, run.steps].join();
  let history, fetchedSteps, searching, owed;
  // The search asks every partition, so the page does not wait for it.
  const search = async (run) => {
    searching = true;
    const began = Date.now();
    owed = { uid: run.uid, messages: (await searchMessages(page))(run) };
    await rest(searchRest * (Date.now() - began));
    searching = false;
  };
  const draw = async () => {
    fetchedSteps = 0;
    let run = await unlessAbsent(page.call("Workflows/Describe", { runId, uid })).catch((error) => {
      history = null; // The outage may end in a recovery, which loses steps.
      throw error;
    });
    if (!run) return absent(runId, uid);
    if (!history || progress(history.run) !== progress(run)) {
      // One that is too large to send must not keep the run's state from its reader.
      history = await page.call("Workflows/History", { runId, uid: run.uid }).catch((error) => (error.code === "too_large" ? { run, error } : Promise.reject(error)));
      [run, fetchedSteps] = [history.run, num(history.run.steps)];
    }
    if (debt(run) && !searching) search(run);
    return [banner(page, run, history, owed?.uid === run.uid ? owed.messages : undefined), h("div.columns", h("div.stack", card("Timeline", timeline(run, history)), wholeError(run)), h("div.stack", details(run, history)))];
  };
  return [heading(runId ?? "", ["Runs", "runs"]), live(page, draw, () => 1000 + fetchedSteps)];
}

function absent(id, uid) {
  if (uid) return card(null, empty("This run’s retention is over. ", h("a", { href: href("run", { name: id }) }, "A later run"), " may have its id."));
  return card(null, empty(
    "There is no run with this id: it has not started, or its retention is over. It may still be a job in ",
    h("a", { href: href("queues") }, "a queue"), ". Or ", h("a", { href: href("runs", { id }) }, "search for it as part of an id"), "."));
}

function banner(page, run, { events }, messages) {
  const { tone, sentence, advice } = verdict(run, events?.at(-1));
  return h(`section.verdict.${tone}`,
    h("div", statusBadge(run), h("p#verdict", sentence),
      debt(run) && h("p", h("b", debt(run)), " ", standing(messages)),
      advice && h("p.quiet", advice),
      run.unreadSignals && h("p.quiet", unread(run)),
      run.unansweredUpdates && h("p.quiet", `It has taken ${plural(run.unansweredUpdates, "update")} that it has yet to answer.`),
      run.undeliveredSignals && h("p.quiet", undeliveredLink(`${plural(run.undeliveredSignals, "signal")} undelivered`), "."),
      run.cancelRequested && !hasEnded(run) && h("p.quiet", "It has been canceled, and ends when its compensations are done.")),
    !hasEnded(run) && h("div.actions", actions(page, run)));
}

// wholeError has what the sentence had no room for, such as a stack.
function wholeError(run) {
  const message = run.failure?.message ?? run.openSteps?.find((step) => step.lastError)?.lastError ?? "";
  return (gist(message) !== message.trim() || ["KIND_MISMATCH", "KIND_CRASHED"].includes(run.failure?.kind)) && card("The whole error", h("pre.failure", message));
}

function details(run, { input, incarnation }) {
  return [
    card("Details", facts([
      ["Workflow", h("a", { href: href("runs", { workflow: run.workflow }) }, run.workflow)],
      ["Tags", run.tags && tagLinks(run)],
      ["Created", time(run.createdAtMs)],
      ["Ended", run.endedAtMs && time(run.endedAtMs)],
      ["Recorded", plural(run.steps, "step")],
      ["Worker", run.worker ?? (!hasEnded(run) && (run.served ? "none holds it now" : "none connected"))],
      ["Lost with its worker", run.lostLeases && plural(run.lostLeases, "time")],
      ["Fairness key", run.fairnessKey],
      ["Parent", run.parentRunId && link("run", run.parentRunId)],
      ["Unfinished children", run.unfinishedChildren && unfinishedChildren(run)],
      ["Continued as new", run.generation && plural(run.generation, "time")],
      ["Uid", h("code", run.uid)],
      ["Replaces", run.previousUid && h("a", { href: href("run", { name: run.runId, uid: run.previousUid }) }, "an earlier run with this id")],
      ["Asked for again", run.repeatedStarts && plural(run.repeatedStarts, "time")],
      ["Trace", run.trace?.traceparent?.split("-")[1]],
    ])),
    incarnation && card("Input", value(input, incarnation)),
    run.result && card("Result", value(run.result, `${run.uid} ${run.endedAtMs}`)),
  ];
}

// Each is the right that it needs, what it will do, and what is said once it is done.
const controls = {
  Pause: ["admin", "None of its code runs until it is resumed. Signals and timers are kept for it.", "Paused."],
  Resume: ["admin", "It goes on from where it stands.", "Resumed."],
  StopWaiting: ["admin", "Its compensations go ahead, though a child may then still do work that they have undone.", "It no longer waits."],
  Cancel: ["write", "What it waits for fails as canceled, its children are canceled, and its compensations run. This cannot be undone.", "Canceled."],
  Terminate: ["admin", "It ends at once with its children, and their compensations do not run. This cannot be undone.", "Terminated."],
};

// whatStaysOwed promises nothing until the cluster has answered, and does not hold up a terminate.
function whatStaysOwed(page) {
  const element = h("span");
  hasFormat13(page).then((has) => patch(element, has
    ? " What they are undoing is listed as undelivered."
    : " Until the cluster’s format is raised to 13, a compensation that is under way leaves no trace, so note it first."), () => {});
  return element;
}

function actions(page, run) {
  const control = (verb) => {
    const [right, text, done] = controls[verb];
    const final = verb === "Cancel" || verb === "Terminate" || verb === "StopWaiting";
    const label = verb === "StopWaiting" ? "Compensate" : verb;
    return action(verb === "StopWaiting" ? "Stop waiting" : verb, right, () => {
      const reason = h("input#reason");
      const act = () => page.send(`Workflows/${verb}`, { runId: run.runId, uid: run.uid, reason: reason.value }).then(() => done);
      confirmed({ title: `${label} this run?`, text: [text, verb === "Terminate" && whatStaysOwed(page)], verb: `${label} run`, danger: final, fields: !["Resume", "StopWaiting"].includes(verb) && field("Reason (optional)", reason), act });
    });
  };
  const paused = word(run.status) === "paused";
  const blocked = !paused && isBlocked(run);
  return [action("Signal", "write", () => signal(page, run)), control(paused ? "Resume" : "Pause"), control("Cancel"), control("Terminate"), blocked && control("Resume"),
    run.awaitsChildren && control("StopWaiting")];
}

function signal(page, run) {
  const name = h("input#signal", { value: run.openSteps?.find((step) => step.signal)?.signal, required: true, spellcheck: "false" });
  const payload = h("textarea#payload", { rows: 4, spellcheck: "false" });
  // With a key, trying again after an unknown outcome cannot deliver it twice.
  const key = `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  const act = async () => {
    const { accepted } = await page.send("Workflows/Signal", { runId: run.runId, uid: run.uid, name: typed(name), payload: btoa(latin1(payload.value)), key });
    return accepted ? "Signal sent." : "The run has this signal already.";
  };
  confirmed({
    title: "Send a signal", verb: "Send signal", act, fields: [field("Name", name), field("Payload", payload)],
    text: "The run keeps it until it waits for this name. The payload is sent as you type it: plain text for a string, and JSON for other types.",
  });
}
