// Keys, to read.

import { link } from "../kit/address.js";
import { unlessAbsent } from "../kit/api.js";
import { h } from "../kit/dom.js";
import { ago } from "../kit/format.js";
import { byName, live, paged } from "../kit/regions.js";
import { preview, value } from "../kit/value.js";
import { card, empty, heading, prefixSearch, tiles } from "../kit/widgets.js";

const expiry = (kv) => (kv.expiresAtMs ? ago(kv.expiresAtMs) : "never");

export function keys(page) {
  return [
    heading("Keys"), prefixSearch("keys", page.params),
    card(null, paged(page, {
      load: byName(page, "Keys/Scan", { prefix: page.params.prefix }, "keys"),
      nothing: page.params.prefix ? "No key begins with that." : "This namespace has no keys yet.",
      columns: [
        ["Key", (kv) => link("key", kv.key)],
        ["Value", (kv) => preview(kv.value), "wide"],
        ["Version", (kv) => kv.version, "number"],
        ["Expires", expiry, "number"],
      ],
    })),
  ];
}

export function key(page) {
  const { name = "", version } = page.params;
  const draw = async () => {
    const kv = await unlessAbsent(page.call("Keys/Get", { key: name }));
    if (!kv) return card(null, empty("There is no such key now."));
    return [
      version && version !== kv.version && h("p", h("b", "The key has changed since that step,"), ` which wrote version ${version}. Only its present value is kept.`),
      tiles([["Version", kv.version], ["Expires", expiry(kv)]]), card("Value", value(kv.value, kv.version)),
    ];
  };
  return [heading(name, ["Keys", "keys"]), live(page, draw, () => 2000)];
}
