// Why is this run stuck? One sentence, from what Workflows/Describe says.

import { link } from "../kit/address.js";
import { h } from "../kit/dom.js";
import { ago, clip, count, duration, num, plural, time, word } from "../kit/format.js";
import { badge } from "../kit/widgets.js";

const name = (text) => h("code", text);

export const gist = (message) => clip(message.split("\n")[0].trim(), 160);

const quote = (message = "") => h("q", gist(message));

const when = (ms) => [time(ms), " (", ago(ms), ")"];

export const hasEnded = (run) => run.endedAtMs !== undefined;

export const isBlocked = (run) => ["KIND_PANIC", "KIND_MISMATCH"].includes(run.failure?.kind);

const isFailing = (run) => !hasEnded(run) && (isBlocked(run) || run.failure?.kind === "KIND_CRASHED" || run.openSteps?.some((step) => step.attempts));

const tones = { ready: "idle", running: "busy", waiting: "idle", paused: "warn", completed: "good", failed: "bad", canceled: "warn", terminated: "warn" };

// Each is a badge, and what it means.
const debts = {
  OWED_COMPENSATION_FAILED: ["compensation failed", "A compensation was not done, so what it should have undone may still stand."],
  OWED_COMPENSATION_IN_DOUBT: ["compensation in doubt", "Nothing shows whether it has undone all that it should. Read its timeline before you act."],
};

export const debt = (run) => debts[run.owedCompensation]?.[1];

export function statusBadge(run) {
  const status = word(run.status);
  return [isFailing(run) && status !== "paused" ? badge("bad", isBlocked(run) ? "blocked" : "failing") : badge(tones[status], status), debt(run) && [" ", badge("bad", debts[run.owedCompensation][0])]];
}

const noTaker = "If this lasts, the workers are full, or have stopped within the last minute.";

// verdict gives a tone, the sentence, and perhaps what to do. The first cause that would hold the run up by itself wins.
// The run's last event may be left out.
export function verdict(run, last) {
  const [status, steps] = [word(run.status), run.openSteps ?? []];
  const say = (tone, sentence, advice) => ({ tone, sentence, advice });
  const failing = steps.find((step) => step.attempts);
  if (hasEnded(run)) return say(debt(run) ? "bad" : tones[status], ending(run, status));
  if (run.failure?.kind === "KIND_CRASHED") {
    return status === "paused"
      ? say("bad", "Paused, because its code kills the workers that run it.", "Deploy a fix and resume it, or cancel it.")
      : say("bad", "Workers die soon after they begin its code, so it is being tried apart from other runs.", "If it is the cause, it will be paused.");
  }
  if (status === "paused") {
    const reason = run.failure?.message;
    return say("warn", reason === "paused" ? "Paused by hand." : ["Paused, because ", quote(reason), "."], "None of its code runs until it is resumed.");
  }
  if (run.diskFull) return say("bad", ["Its steps are refused: ", run.diskFull, "."], "It goes on by itself once there is room.");
  if (run.awaitsChildren) {
    return say("warn", ["Its compensations wait for the end of ", unfinishedChildren(run), "."], "Its children have been canceled. If one cannot end, terminate that one, or stop waiting.");
  }
  if (run.heldBy) return say("warn", heldBy(run.heldBy), "It begins when the limit lets it through. “keelson limit” shows and changes limits.");
  if (status === "ready" && !run.served) {
    return say("bad", ["No worker serves ", name(run.workflow), ", so nothing can run it."], "It goes on as soon as one connects to this namespace.");
  }
  if (run.failure?.kind === "KIND_MISMATCH") {
    return say("bad", "Blocked, because the workers’ code does not match it.", "Deploy code that matches, and it goes on by itself.");
  }
  if (run.failure?.kind === "KIND_PANIC") {
    return say("bad", ["Its code crashed with ", quote(run.failure.message), ", and ", retry(run, run.wakeAtMs)], "Deploy a fix, and it goes on by itself.");
  }
  const unserved = !run.served && ["No worker serves ", name(run.workflow), " now, so it could not go on after that."];
  if (failing) return say("bad", ["Step ", name(failing.name), " ", awaited(failing, run)], unserved || (status === "ready" && noTaker));
  if (status === "ready") return say("idle", "Ready, and in line for a worker.", noTaker);
  if (run.wakeAtMs) return say("idle", ["Waiting to start at ", when(run.wakeAtMs), "."], unserved);
  const calling = run.worker && steps.find((step) => word(step.kind) === "call" && !step.wakeAtMs);
  if (calling) return say("busy", ["Running on the worker ", name(run.worker), "."], awaited(calling, run));
  if (steps.length > 0) return say(unserved ? "warn" : "idle", awaited(steps[0], run), unserved || (steps.length > 1 && "Other branches wait too: the timeline has them."));
  if (!run.worker) return say("busy", "Its worker has gone, and another is about to take over.");
  return say("busy", ["Running on the worker ", name(run.worker), "."],
    last && ["Its last step, ", name(last.name), ", was recorded ", ago(last.timeMs), "."]);
}

export function unfinishedChildren(run) {
  const ids = run.unfinishedChildIds ?? [];
  const more = run.unfinishedChildren - ids.length;
  return [ids.map((id, i) => [i > 0 && ", ", link("run", id)]), more > 0 && (ids.length > 0 ? ` and ${count(more)} more` : `${count(more)} of its children`)];
}

// unread shows up a signal that was sent under the wrong name.
export function unread(run) {
  const names = [...new Set(run.unreadSignals)].map((signal, i) => [i > 0 && ", ", name(signal)]);
  return ["It has been sent ", names, ", which it has not read."];
}

function ending(run, status) {
  const after = ` after ${duration(num(run.endedAtMs) - num(run.createdAtMs))}`;
  const reason = run.failure?.message;
  return [status[0].toUpperCase() + status.slice(1), " ", ago(run.endedAtMs), ",", after, reason && reason !== status && [": ", quote(reason)], "."];
}

// A worker that has died counts as serving for a while, so only one that holds the run shows that an attempt is under way.
function retry(run, ms, remote) {
  if (ms) return ["will be tried again at ", when(ms), "."];
  if (remote || (word(run.status) === "running" && run.worker)) return "is being tried again now.";
  return word(run.status) === "ready" ? "waits for a worker to try it again." : "has yet to be tried again.";
}

export const bounds = ({ concurrency, rate }) => [concurrency && `${count(concurrency)} at once`, rate && `${rate} a second`].filter(Boolean).join(" and ");

function heldBy(limit) {
  const { scope } = limit;
  return ["Held back by the limit of ", bounds(limit), " on ", name(scope.workflow ?? scope.queue), scope.key && [" for ", name(scope.key)], "."];
}

// source names one of the things that a select waits for. Its signal may be an update.
export const source = ({ signal, childRunId }) => (childRunId ? ["the child ", link("run", childRunId)] : name(signal));

const mostCauses = 5;

// awaited says what keeps a step open. For one that has failed, it goes on from the step's name.
export function awaited(step, run) {
  if (step.attempts) {
    return ["has failed ", step.attempts === 1 ? "once" : plural(step.attempts, "time"), " with ", quote(step.lastError), ", and ", retry(run, step.wakeAtMs, step.remote)];
  }
  if (step.remote) return ["Committing ", name(step.name), " in another partition."];
  if (word(step.kind) !== "wait" && !step.wakeAtMs) return ["Step ", name(step.name), step.lastError ? [" is held up: ", quote(step.lastError), "."] : " has begun."];
  if (word(step.kind) !== "wait") return ["Step ", name(step.name), " was put off until ", when(step.wakeAtMs), ": ", quote(step.lastError), "."];
  const causes = step.sources?.map(source) ?? [step.signal && ["the signal ", name(step.signal)], step.childRunId && source(step)].filter(Boolean);
  if (causes.length > mostCauses + 1) causes.push(`${count(causes.splice(mostCauses).length)} others`);
  if (causes.length === 0) return step.wakeAtMs ? ["Sleeping until ", when(step.wakeAtMs), "."] : "Waiting until it is canceled.";
  return ["Waiting for ", causes.map((cause, i) => [i > 0 && (i < causes.length - 1 ? ", " : " or "), cause]), step.wakeAtMs ? [" until ", when(step.wakeAtMs), "."] : ", with no deadline."];
}
