// JSON as it is stored, so that two spellings can be compared.

import { randomUUID } from "node:crypto";
import { mayHaveUnheld, spellingOf, unheldNumber } from "./numbers.js";

/** @internal A number that JavaScript would round is a string here, behind a mark. */
export type Tree = string | number | boolean | null | Tree[] | { [name: string]: Tree };

const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]*)"`, "g");
const decoder = new TextDecoder("utf-8", { fatal: true });

/** @internal Gives undefined for what is not JSON. No bytes at all stand for undefined there, which counts as null. */
export function treeOf(data: Uint8Array): Tree | undefined {
  try {
    const text = decoder.decode(data) || "null";
    const tree = JSON.parse(text) as Tree; // The pattern is right only for valid JSON.
    if (!mayHaveUnheld(text)) return tree;
    const mark = (token: string) => (token[0] !== '"' && unheldNumber(token) ? `"${MARK}${token}"` : token);
    return JSON.parse(text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|[-\d][-+.\deE]*/g, mark)) as Tree;
  } catch {
    return undefined;
  }
}

/** @internal */
export const jsonOf = (part: Tree): string => JSON.stringify(part).replace(MARKED, "$1");

/** @internal */
export const isRecord = (part: Tree): part is Record<string, Tree> => typeof part === "object" && part !== null && !Array.isArray(part);

/** @internal Gives each with the name of the nearest member. */
export function partsOf(whole: Tree, name: string): [string, Tree][] {
  return Array.isArray(whole) ? whole.map((item) => [name, item]) : isRecord(whole) ? Object.entries(whole) : [];
}

/** @internal An empty array or object counts as a leaf. */
export function leavesOf(whole: Tree, name = ""): [string, Tree][] {
  const parts = partsOf(whole, name);
  return parts.length > 0 ? parts.flatMap(([label, part]) => leavesOf(part, label)) : [[name, whole]];
}

/** @internal A dot within a name, as of an address that is a record's key, is escaped. */
export function pathTo(path: string, whole: Tree, name: string): string {
  return Array.isArray(whole) ? `${path}[]` : (path && `${path}.`) + name.replaceAll(".", "\\.");
}

const TIME = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.(\d+))?(Z|[-+]\d\d:\d\d)$/;
const DATE = /^\d{4}-\d\d-\d\d$/;
const NO_SECONDS = /T\d\d:\d\d(?=[-+Z])/;
const NO_COLON = /([-+]\d\d)(\d\d)$/;
const DECIMAL = /^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d{1,9})?$/;

/** @internal */
export const isTime = (leaf: Tree): leaf is string => typeof leaf === "string" && TIME.test(leaf);

const withoutLastZeros = (digits = ""): string => /^\d*[1-9]/.exec(digits)?.[0] ?? "";

/** @internal Is the same for the spellings of one decimal in a string, or of one time with all its digits and its offset. */
export function worthOf(leaf: Tree): string {
  if (typeof leaf !== "string") return typeof leaf === "object" ? "null" : String(leaf);
  const time = TIME.exec(leaf);
  if (time) return `@${time[1]}.${withoutLastZeros(time[2])}${time[3]!.replace("+00:00", "Z")}`;
  return `"${DECIMAL.test(leaf) ? spellingOf(leaf) : leaf}`;
}

/** @internal Whether `again` is the same time, without its last digits or with another offset. A Date takes a day for its midnight. */
export function isCut(stored: Tree, again: Tree): boolean {
  if (typeof stored !== "string" || typeof again !== "string") return false;
  const full = DATE.test(stored) ? `${stored}T00:00:00Z` : stored.replace(NO_SECONDS, "$&:00").replace(NO_COLON, "$1:$2");
  const [whole, cut] = [TIME.exec(full), TIME.exec(again)];
  if (!whole || !cut || !(whole[2] ?? "").startsWith(withoutLastZeros(cut[2]))) return false;
  return Date.parse(whole[1]! + whole[3]) === Date.parse(cut[1]! + cut[3]);
}
