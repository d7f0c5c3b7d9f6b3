// Streams: their ends as they grow, and who reads them.

import { href, link } from "../kit/address.js";
import { h, patch } from "../kit/dom.js";
import { count, duration, num, size, time } from "../kit/format.js";
import { byName, live, paged, pageSize, rest } from "../kit/regions.js";
import { expandable } from "../kit/value.js";
import { card, choices, empty, heading, loading, misfit, prefixSearch, problem, row, table, tiles } from "../kit/widgets.js";

export const streamsOrGroups = (path) =>
  choices("List", [["streams", href("streams"), path === "streams"], ["consumer groups", href("groups"), path === "groups"]]);

const kept = (info) => count(num(info.end) - num(info.firstOffset));

const retention = (info) => [info.maxAgeMs && duration(num(info.maxAgeMs)), info.maxBytes && size(info.maxBytes)].filter(Boolean).join(", ") || "for ever";

// lag is how many of the records that are kept a reader at offset has yet to read.
export const lag = (info, offset) => Math.max(num(info.end) - Math.max(num(offset), num(info.firstOffset)), 0);

// fate is "erased" or "retention" for an offset that the stream no longer keeps. Only a refused read tells which.
export async function fate(page, info, offset) {
  if (num(offset) >= num(info.firstOffset)) return undefined;
  const refused = (error) => (error.code !== "truncated" ? Promise.reject(error) : error.refusal?.erased ? "erased" : "retention");
  return page.call("Streams/Read", { stream: info.stream, offset: offset ?? 0, epoch: info.epoch ?? 0, limit: 1 }).then(() => undefined, refused);
}

export function streams(page) {
  return [
    heading("Streams"), prefixSearch("streams", page.params), streamsOrGroups("streams"),
    card(null, paged(page, {
      load: byName(page, "Streams/List", { prefix: page.params.prefix }, "streams"),
      nothing: page.params.prefix ? "No stream’s name begins with that." : "This namespace has no streams yet.",
      columns: [
        ["Stream", (info) => link("stream", info.stream), "wide"],
        ["Records", kept, "number"],
        ["Next offset", (info) => count(info.end), "number"],
        ["Size", (info) => size(info.bytes), "number"],
        ["Kept", retention, "number"],
      ],
    })),
  ];
}

const recordColumns = [
  ["Offset", (record) => h("span", { "data-offset": num(record.offset) }, count(record.offset)), "number"],
  ["Time", (record) => time(record.timeMs)],
  ["Data", (record) => expandable(record.data), "wide"],
];

export function stream(page) {
  const { name = "", offset } = page.params;
  const title = heading(name, ["Streams", "streams"]);
  if (!/^\d{1,19}$/.test(offset ?? 0)) return [title, misfit("offset", offset, "a whole number from 0 up")];
  const records = offset === undefined ? tail(page, name) : recordsFrom(page, name, offset);
  const draw = async () => {
    const { groups, more } = await page.call("Streams/ListGroups", { stream: name, limit: pageSize });
    const info = await page.call("Streams/Describe", { stream: name });
    // What was erased must not stay in sight, even in a tail that is paused.
    for (const cell of records.querySelectorAll("[data-offset]")) if (num(cell.dataset.offset) < num(info.firstOffset)) cell.closest("tr").remove();
    return [
      tiles([["Records", kept(info)], ["Next offset", count(info.end)], ["Size", size(info.bytes)], ["Kept", retention(info)]]),
      gone(info, await fate(page, info, 0), offset),
      groups && card(more ? `The first ${pageSize} consumer groups` : "Consumer groups", h("div.rows", table([
        ["Group", (group) => link("group", group.group), "wide"],
        ["Read by", (group) => group.streams[0].owner ?? h("span.quiet", "nobody")],
        ["Position", (group) => count(group.streams[0].offset), "number"],
        ["Lag", (group) => count(lag(info, group.streams[0].offset)), "number"],
      ], groups))),
    ];
  };
  return [title, live(page, draw, () => 2000), records];
}

// gone says what has become of a stream's first records, and whether the one that was asked for is among them.
function gone(info, why, asked) {
  const below = `records below offset ${count(info.firstOffset)}`;
  return why && h("p",
    asked !== undefined && num(asked) < num(info.firstOffset) && h("b", `The record at offset ${count(asked)} is gone. `),
    why === "erased" ? `The ${below} have been erased. ` : `Retention has removed the ${below}. `,
    num(info.firstOffset) < num(info.end) && h("a", { href: href("stream", { name: info.stream, offset: info.firstOffset }) }, "Read from the first record kept"));
}

function recordsFrom(page, stream, first) {
  const load = async (offset = first) => {
    const { epoch = 0, firstOffset } = await page.call("Streams/Describe", { stream }); // It shows what has these offsets now.
    const from = num(offset) > num(firstOffset) && { offset, epoch }; // Without one, a read begins at the first record kept.
    const { records, nextOffset, end } = await page.call("Streams/Read", { stream, ...from, limit: pageSize });
    return { items: records, next: num(nextOffset) < num(end) && nextOffset };
  };
  return h("section.card",
    h("div.heading", h("h2", `Records from offset ${first}`), h("a", { href: href("stream", { name: stream }) }, "Follow the live tail")),
    paged(page, { columns: recordColumns, load, nothing: "The stream has no record from here on." }));
}

// tail shows the latest records, newest first. It skips ahead rather than fall behind a stream that outruns it.
function tail(page, stream) {
  const [rows, foot] = [table(recordColumns, []), h("div.foot", loading())];
  const body = rows.tBodies[0];
  let paused = false, epoch;
  const toggle = h("button", { onclick: () => patch(toggle, (paused = !paused) ? "Follow" : "Pause") }, "Pause");
  const readOn = async (next) => {
    const info = await page.call("Streams/Describe", { stream });
    if (epoch !== info.epoch) { // A recovery may have lost what is shown.
      epoch = info.epoch;
      body.replaceChildren();
      return 0;
    }
    const offset = Math.max(next, num(info.firstOffset), num(info.end) - pageSize);
    patch(foot, body.rows.length === 0 && offset === num(info.end) && empty(info.end ? "No record is kept." : "No records yet.", " New ones appear here."));
    const { records = [] } = await page.call("Streams/Read", { stream, offset, epoch: info.epoch ?? 0, limit: pageSize, waitMs: 20_000 });
    if (paused || records.length === 0) return next;
    if (offset > next) body.replaceChildren(); // so that what is shown has no gap
    body.prepend(...records.map((record) => row(recordColumns, record)).reverse());
    while (body.rows.length > pageSize) body.lastChild.remove();
    patch(foot);
    return offset + records.length;
  };
  (async () => {
    for (let next = 0; !page.signal.aborted; await rest(500)) {
      if (!paused) next = await readOn(next).catch((error) => (patch(foot, problem(error)), next));
    }
  })();
  return h("section.card", h("div.heading", h("h2", "Live tail"), toggle), h("div.rows", foot, rows));
}
