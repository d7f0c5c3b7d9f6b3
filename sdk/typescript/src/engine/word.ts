// A call needs recent word from home that its run is still held and not canceled. Such word is as old as its request, however lately the
// answer was read. After one that came too late to be of use, the next holds four times as long. Otherwise no call would ever begin over a
// slow link.

import { MAX_LATE_ANSWERS, NEWS_LIFE_MS, RENEW_EVERY_MS } from "./config.js";

/**
 * What the last answer to any of a lease's calls has shown. Without it, each call would find out for itself that its home is slow, by
 * questions that make it slower.
 */
export class Lateness {
  /** The least count of late answers whose life that answer needed. */
  answers = 0;
  atMs = -Infinity;
}

/** A request to home. Only the late answers that had come when it was sent count for it. */
export interface Asked {
  sentMs: number;
  lateForOthers: number;
}

function lifeAfter(lateAnswers: number): number {
  return NEWS_LIFE_MS * 4 ** lateAnswers;
}

/** Home's word for one call. */
export class Word {
  /** Until when the call may begin. */
  untilMs = 0;
  #lateAnswers = 0;

  static ask(shared: Lateness, sentMs: number): Asked {
    return { sentMs, lateForOthers: sentMs - shared.atMs < RENEW_EVERY_MS ? shared.answers : 0 };
  }

  /** The lateness of other calls excuses only the answer's time on its way. */
  hear(shared: Lateness, { sentMs, lateForOthers }: Asked, nowMs: number): void {
    const tookMs = nowMs - sentMs;
    if (tookMs < NEWS_LIFE_MS) this.#lateAnswers = 0;
    this.untilMs = sentMs + Math.max(lifeAfter(this.#lateAnswers), Math.min(lifeAfter(lateForOthers), tookMs + NEWS_LIFE_MS));
    // However many answers a single stall holds up, they count as one.
    const most = Math.min(Math.max(this.#lateAnswers, lateForOthers) + 1, MAX_LATE_ANSWERS);
    let needed = 0;
    while (needed < most && tookMs >= lifeAfter(needed)) needed++;
    [shared.answers, shared.atMs] = [needed, nowMs];
    this.#lateAnswers = Math.max(this.#lateAnswers, needed);
  }
}
