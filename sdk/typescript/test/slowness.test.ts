// What a worker makes of a cluster that answers late.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Slowness } from "../src/driver/slowness.js";
import { Lateness, Word } from "../src/engine/word.js";

test("the lateness of other calls spares a call its questions, and excuses no more than its own would", () => {
  const shared = new Lateness();
  const leftMs = (sentMs: number, tookMs: number, asked = Word.ask(shared, sentMs)) => {
    const word = new Word();
    word.hear(shared, asked, sentMs + tookMs);
    return word.untilMs - sentMs - tookMs;
  };
  const inTheSameStall = Word.ask(shared, 50);
  assert.ok(leftMs(0, 200) < 0);
  assert.ok(leftMs(50, 200, inTheSameStall) < 0);
  assert.equal(leftMs(300, 200), 100);
  assert.ok(leftMs(500, 500) < 0);
  assert.equal(leftMs(1000, 500), 100);
  assert.equal(leftMs(1500, 0), 100);
  assert.ok(leftMs(1500, 200) < 0, "lateness has outlasted a prompt answer");
  assert.ok(leftMs(3000, 200) < 0, "lateness is never forgotten");
});

test("a link's patience grows with its answers, and is as ever soon after they are prompt", () => {
  const [slow, next] = [new Slowness(), new Slowness()];
  slow.note(1000);
  slow.sweep(0);
  slow.sweep(250);
  next.inherit(slow);
  assert.deepEqual([slow.allowanceMs, next.allowanceMs], [2000, 2000]);
  next.sweep(5000);
  assert.equal(next.allowanceMs, 0);
});
