// Schedules, and when each starts its next run.

import { href } from "../kit/address.js";
import { h } from "../kit/dom.js";
import { ago, inZone, time } from "../kit/format.js";
import { byName, paged } from "../kit/regions.js";
import { card, heading } from "../kit/widgets.js";

export function schedules(page) {
  return [
    heading("Schedules", ["Runs", "runs"]),
    card(null, paged(page, {
      load: byName(page, "Workflows/ListSchedules", {}, "schedules"),
      key: ({ schedule }) => schedule.name,
      nothing: "This namespace has no schedules.",
      columns: [
        ["Schedule", ({ schedule }) => h("span.name", schedule.name), "wide"],
        ["Workflow", ({ schedule }) => h("a", { href: href("runs", { workflow: schedule.workflow }) }, schedule.workflow)],
        ["Expression", ({ schedule }) => h("code", schedule.cron)],
        ["Zone", ({ schedule }) => schedule.zone ?? "UTC"],
        ["Makes up", ({ schedule }) => (schedule.onlyLatest ? "the latest" : "all")],
        ["Next", ({ schedule, nextAtMs }) => time(nextAtMs, inZone(nextAtMs, schedule.zone ?? "UTC")), "number"],
        ["Due", ({ nextAtMs }) => ago(nextAtMs), "number"],
      ],
    })),
  ];
}
