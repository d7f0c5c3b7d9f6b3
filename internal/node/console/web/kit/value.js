// Users' bytes, which come in base64 and may be anything up to a megabyte. Only what is shown is decoded.

import { h, patch } from "./dom.js";
import { size } from "./format.js";

const previewBytes = 96;
const foldedBytes = 768;
// A browser takes seconds to lay out much more than this. The rest can be downloaded.
const unfoldedBytes = 48 * 1024;
const maxIndent = 16;

const length = (base64) => (base64.length / 4) * 3 - (base64.endsWith("==") ? 2 : base64.endsWith("=") ? 1 : 0);

const decode = (base64, limit) => Uint8Array.from(atob(base64.slice(0, Math.ceil(limit / 3) * 4)), (char) => char.charCodeAt(0));

// asText gives null for bytes that are not meant for reading. Those that were cut short may end within a character.
function asText(bytes, cut) {
  if (bytes.some((byte) => byte < 32 && (byte < 9 || byte > 13))) return null;
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes, { stream: cut });
  } catch {
    return null;
  }
}

const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ");

const ascii = (bytes) => String.fromCharCode(...bytes.map((byte) => (byte >= 32 && byte < 127 ? byte : 46)));

function dump(bytes) {
  const lines = [];
  for (let at = 0; at < bytes.length; at += 16) {
    const line = bytes.subarray(at, at + 16);
    lines.push(`${hex(line).padEnd(47)}  ${ascii(line)}`);
  }
  return lines.join("\n");
}

// indented lays JSON out token by token, since parsing and printing it would round large numbers.
function indented(text) {
  try {
    JSON.parse(text);
  } catch {
    return text;
  }
  let depth = 0;
  const newline = (change) => `\n${"  ".repeat(Math.min((depth += change), maxIndent))}`;
  return text.replace(/"(?:[^"\\]|\\.)*"|\{\s*\}|\[\s*\]|[{[\]},:]|\s+/g, (token) => {
    if (token === "{" || token === "[") return token + newline(+1);
    if (token === "}" || token === "]") return newline(-1) + token;
    return token === "," ? token + newline(0) : token === ":" ? ": " : token.trim();
  });
}

// isShort tells whether a few words of preview would show all of it.
export const isShort = (base64) => base64 && length(base64) <= 40 && /^.*$/.test(asText(decode(base64, 40)) ?? "\n");

// preview is one line, for a table.
export function preview(base64) {
  if (!base64) return h("span.quiet", "empty");
  const [bytes, cut] = [decode(base64, previewBytes), length(base64) > previewBytes];
  const text = asText(bytes, cut);
  return h("code.preview", text === null && h("span.tag", "binary"), text ?? ascii(bytes), cut && "…");
}

// value shows text as it is, JSON indented, and anything else in hexadecimal. It stays as its reader left it while key does.
export function value(base64, key) {
  if (!base64) return h("span.quiet", "empty");
  const box = h("div.value", { "data-key": key });
  const show = (limit) => {
    const [bytes, cut] = [decode(base64, limit), length(base64) > limit];
    const text = asText(bytes, cut);
    const unfolded = limit === unfoldedBytes;
    patch(box,
      h(text === null ? "pre.dump" : "pre", text === null ? dump(bytes) : indented(text), cut && "…"),
      (cut || unfolded || text === null) && h("div.value-tools",
        h("span", text === null && "binary, ", cut && `the first ${size(limit)} of `, size(length(base64))),
        (cut || unfolded) && h("button.plain", { onclick: () => show(unfolded ? foldedBytes : unfoldedBytes) }, unfolded ? "Show less" : "Show more"),
        h("button.plain", { onclick: () => download(base64) }, "Download")));
  };
  show(foldedBytes);
  return box;
}

// expandable is a preview that opens into the value.
export function expandable(base64) {
  if (!base64) return preview(base64);
  const details = h("details", { ontoggle: () => details.childElementCount === 1 && details.append(value(base64)) }, h("summary", preview(base64)));
  return details;
}

function download(base64) {
  const url = URL.createObjectURL(new Blob([decode(base64, length(base64))], { type: "application/octet-stream" }));
  h("a", { href: url, download: "value.bin" }).click();
  URL.revokeObjectURL(url);
}
