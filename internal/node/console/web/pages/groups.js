// Consumer groups, and how far behind they are.

import { href, link } from "../kit/address.js";
import { h } from "../kit/dom.js";
import { count } from "../kit/format.js";
import { byName, live, paged, pageSize } from "../kit/regions.js";
import { badge, card, empty, heading, prefixSearch, table, tiles } from "../kit/widgets.js";
import { fate, lag, streamsOrGroups } from "./streams.js";

export function groups(page) {
  return [
    heading("Consumer groups"), prefixSearch("groups", page.params), streamsOrGroups("groups"),
    card(null, paged(page, {
      load: byName(page, "Streams/ListGroups", { prefix: page.params.prefix }, "groups"),
      nothing: page.params.prefix ? "No group’s name begins with that." : "This namespace has no consumer groups yet.",
      columns: [
        ["Group", (group) => link("group", group.group), "wide"],
        ["Members", (group) => (group.members ? count(group.members.length) : badge("warn", "none")), "number"],
        ["Streams", (group) => count(group.streams?.length), "number"],
      ],
    })),
  ];
}

// A group passes over what was erased, and stops at what retention has removed.
const fates = { erased: ["idle", "passes over erased records"], retention: ["bad", "overtaken by retention"] };

const columns = [
  ["Stream", (s) => link("stream", s.stream), "wide"],
  ["Read by", (s) => s.owner ?? h("span.quiet", "nobody")],
  ["Position", (s) => count(s.offset), "number"],
  ["End", (s) => count(s.info.end), "number"],
  ["Lag", (s) => [s.fate && badge(...fates[s.fate]), " ", count(lag(s.info, s.offset))], "number"],
];

// A group knows its streams only by name, so each end is a call of its own. So they are shown a page at a time.
export function group(page) {
  const { name = "" } = page.params;
  const from = Math.max(Number(page.params.from) || 0, 0);
  const turn = (label, to) => h("a", { href: href("group", { name, from: to }) }, label);
  const draw = async () => {
    const { members = [], streams = [] } = await page.call("Streams/DescribeGroup", { group: name });
    if (members.length + streams.length === 0) return card(null, empty("This namespace has no such group."));
    const shown = await Promise.all(streams.slice(from, from + pageSize).map(async (s) => {
      const info = await page.call("Streams/Describe", { stream: s.stream });
      return { ...s, info, fate: await fate(page, info, s.offset) };
    }));
    const behind = shown.reduce((sum, s) => sum + lag(s.info, s.offset), 0);
    return [
      tiles([
        ["Members", count(members.length), members.length === 0 && "warn"], ["Streams", count(streams.length)],
        [shown.length < streams.length ? "Lag on this page" : "Lag", count(behind)],
      ]),
      card(null, shown.length === 0 ? empty("The group reads no streams.") : h("div.rows", table(columns, shown)),
        h("div.foot", from > 0 && turn("Previous", Math.max(from - pageSize, 0)), from + pageSize < streams.length && turn("Next", from + pageSize))),
    ];
  };
  return [heading(name, ["Consumer groups", "groups"]), live(page, draw, () => 2000)];
}
