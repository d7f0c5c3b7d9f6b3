// A plot of up to two minutes. The node keeps no history, so it begins when its page is opened.

import { h } from "./dom.js";
import { duration } from "./format.js";

const [shortestMs, windowMs] = [20_000, 120_000];
const [width, height, left, top, bottom] = [560, 170, 64, 10, 22];

// Samples holds readings, each an object of numbers.
export class Samples {
  all = [];

  add(reading) {
    const at = performance.now();
    this.all = [...this.all.filter((sample) => at - sample.at <= windowMs), { ...reading, at }];
  }

  get last() {
    return this.all.at(-1) ?? {};
  }
}

// ceiling is the least round number that is no less than n, and whose half is round too.
function ceiling(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= n);
}

// plot draws a line for each [label, field] of series. A reading without the field leaves a gap.
export function plot(title, samples, series, format) {
  const most = ceiling(Math.max(2, ...samples.all.flatMap((sample) => series.map(([, field]) => sample[field] ?? 0))));
  const span = Math.max(shortestMs, (samples.last.at ?? 0) - (samples.all[0]?.at ?? 0));
  const x = (at) => (width - 2 - ((samples.last.at - at) / span) * (width - 2 - left)).toFixed(1);
  const y = (n) => (height - bottom - (n / most) * (height - bottom - top)).toFixed(1);
  const path = (field) => samples.all.map((sample, i, all) =>
    sample[field] === undefined ? "" : `${all[i - 1]?.[field] === undefined ? "M" : "L"}${x(sample.at)} ${y(sample[field])}h0`).join("");
  const latest = (field) => (samples.last[field] === undefined ? "–" : format(samples.last[field]));
  return h("figure.card.plot",
    h("figcaption", h("h2", title), series.map(([label, field], i) => h(`span.legend.series-${i}`, label, " ", h("b", latest(field))))),
    h("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `${title}, over the last ${duration(span)}` },
      [0, most / 2, most].map((n) => h("g",
        h("line", { x1: left, x2: width, y1: y(n), y2: y(n) }),
        h("text", { x: left - 8, y: y(n), dy: 4, "text-anchor": "end" }, format(n)))),
      h("text", { x: left, y: height - 4 }, `${duration(span)} ago`), h("text", { x: width, y: height - 4, "text-anchor": "end" }, "now"),
      series.map(([, field], i) => h(`path.series-${i}`, { d: path(field) }))));
}
