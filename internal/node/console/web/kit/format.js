// Numbers and times for people. Each takes a field as JSON gives it: a number, a string, or nothing for zero.

import { h, patch } from "./dom.js";

export const num = (field) => Number(field ?? 0);

export const count = (field) => Math.round(num(field)).toLocaleString("en");

export const plural = (n, noun) => `${count(n)} ${noun}${num(n) === 1 ? "" : "s"}`;

// word turns an enum's value, such as RUN_STATUS_PAUSED, into its last word.
export const word = (value = "") => value.split("_").at(-1).toLowerCase();

export function size(field) {
  const power = Math.min(Math.floor(Math.log2(num(field) || 1) / 10), 4);
  return power === 0 ? `${num(field)} B` : `${(num(field) / 1024 ** power).toFixed(1)} ${"KMGT"[power - 1]}iB`;
}

const units = [["d", 86_400_000], ["h", 3_600_000], ["min", 60_000], ["s", 1000]];

// duration gives the two largest units.
export function duration(ms) {
  const first = units.findIndex(([, length]) => ms >= length);
  if (first < 0) return `${Number(Math.max(ms, 0).toPrecision(ms < 1 ? 2 : 3))} ms`;
  const [[unit, length], [smaller, rest] = []] = units.slice(first);
  const more = Math.floor((ms % length) / rest);
  return `${Math.floor(ms / length)} ${unit}${more > 0 ? ` ${more} ${smaller}` : ""}`;
}

function relative(field) {
  const ahead = num(field) - Date.now();
  if (Math.abs(ahead) < 1000) return ahead > 0 ? "in a moment" : "just now";
  return ahead > 0 ? `in ${duration(ahead)}` : `${duration(-ahead)} ago`;
}

const clock = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23", timeZoneName: "short" };
const today = new Intl.DateTimeFormat("en-GB", clock);
const dated = { ...clock, day: "numeric", month: "short", year: "numeric" };
const anyDay = new Intl.DateTimeFormat("en-GB", dated);

// absolute is in the reader's zone, and has a date unless that is today's.
export function absolute(field) {
  const date = new Date(num(field));
  return (date.toDateString() === new Date().toDateString() ? today : anyDay).format(date);
}

// inZone is by a time zone's clocks, or by the reader's if the browser does not know that zone.
export function inZone(field, timeZone) {
  try {
    return new Date(num(field)).toLocaleString("en-GB", { ...dated, timeZone });
  } catch {
    return absolute(field);
  }
}

// time shows the exact moment on hovering.
export function time(field, text = absolute(field), selector = "time") {
  const exact = new Date(num(field)).toISOString();
  return h(selector, { datetime: exact, title: exact }, text);
}

// ago stays true, also in a list that is not loaded again.
export const ago = (field) => time(field, relative(field), "time.relative");

setInterval(() => document.querySelectorAll("time.relative").forEach((time) => patch(time, relative(Date.parse(time.dateTime)))), 1000);

export const clip = (text, length) => (text.length > length ? `${text.slice(0, length)}…` : text);
