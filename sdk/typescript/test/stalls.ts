import { randomUUID } from "node:crypto";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { counters } from "keelson";
import { nameSlot } from "../src/driver/route.js";
import { open } from "./fixture.js";

/** A lease lasts three seconds, and is renewed after one. That takes a few round trips, so shorter ones cannot be blamed for its loss. */
const STALL_MS = 300;
const TRIES = 5;
const HALF_OF_THE_SLOTS = 8192;

/**
 * Plays a story, which gives back a check that a lost lease would fail. It is played again only if a stall was measured meanwhile: by
 * another client's writes, which pass through this process and both of the cluster's partitions.
 */
export async function unlessStalled(t: TestContext, story: () => Promise<() => void>): Promise<void> {
  const namespace = randomUUID();
  const witness = await open(t, { namespace });
  const keys = new Map<boolean, string>();
  for (let i = 0; keys.size < 2; i++) keys.set(nameSlot(namespace, `k${i}`) < HALF_OF_THE_SLOTS, `k${i}`);
  for (let tries = 1; ; tries++) {
    let [slowestMs, playing] = [0, true];
    const measure = async () => {
      while (playing) {
        const began = performance.now();
        await Promise.all([setTimeout(50), ...[...keys.values()].map((key) => counters("").add(witness, key, 1))]);
        slowestMs = Math.max(slowestMs, performance.now() - began);
      }
    };
    const [, check] = await Promise.all([measure(), story().finally(() => (playing = false))]);
    try {
      return check();
    } catch (error) {
      if (slowestMs < STALL_MS || tries === TRIES) throw error;
      t.diagnostic(`a write took ${Math.round(slowestMs)} ms: ${error}`);
    }
  }
}
