// A step whose busy key is in another partition needs a visit, which is short. If a crowd had visits at once, these would end while
// their steps wait for turns, and whoever came first in line would have none. So each key has a congestion window: only so many of a
// worker's steps have a seat in it, and the others wait in order, before they ask for their visits.

import { Bell } from "../async.js";

const FIRST_WINDOW = 256;
/** Keeps the key at work while some steps are on their way to its site. Steps that need versions begin with it. */
const LEAST_WINDOW = 4;
/** For how long a step that is stuck can keep its seat from the others. */
const SEAT_MS = 15_000;

/** A worker's windows. A key has one only while a step has a seat for it. */
export class Windows {
  readonly #forTurns = new Map<string, Window>();
  /** These steps are kept apart, since only one of them can write the key in each commit. */
  readonly #forVersions = new Map<string, Window>();

  join(key: string, needsVersions: boolean): Seat {
    const all = needsVersions ? this.#forVersions : this.#forTurns;
    let window = all.get(key);
    if (!window) all.set(key, (window = new Window(needsVersions ? LEAST_WINDOW : FIRST_WINDOW, () => all.delete(key))));
    const seat = new Seat(window);
    window.waiting.add(seat);
    window.admit();
    return seat;
  }
}

class Window {
  seated = 0;
  readonly waiting = new Set<Seat>();

  constructor(
    public size: number,
    private readonly forget: () => void,
  ) {}

  admit(): void {
    for (const seat of this.waiting) {
      if (this.seated >= this.size) return;
      this.waiting.delete(seat);
      this.seated++;
      seat.grant();
    }
    if (this.seated === 0) this.forget();
  }
}

/** A step's place in a window, or in the line for it. */
export class Seat {
  granted = false;
  /** Rings when it is granted, or leaves the line. */
  readonly bell = new Bell();
  #expiry?: NodeJS.Timeout;
  #left = false;

  constructor(private readonly window: Window) {}

  grant(): void {
    this.granted = true;
    this.#expiry = setTimeout(() => this.leave(0), SEAT_MS).unref();
    this.bell.ring();
  }

  /** Gives up the seat, or the place in line, and changes the window's size. It does nothing the second time. */
  leave(growth: number): void {
    const { window } = this;
    if (this.#left) return;
    this.#left = true;
    if (window.waiting.delete(this)) return this.bell.ring();
    clearTimeout(this.#expiry);
    if (growth < 0 || window.waiting.size > 0) window.size = Math.max(Math.min(window.size, window.seated) + growth, LEAST_WINDOW);
    window.seated--;
    window.admit();
  }
}
