import { Bell } from "../async.js";

/** Bounds the line of a name by the slots that it has. */
const WAITERS_PER_SLOT = 8;
/** Bounds the histories of all who wait. */
const MAX_WAITING_BYTES = 128 << 20;
/**
 * While new calls keep coming, less than this apart, they get free slots first. Those that have waited then begin CATCH_UP_INTERVAL_MS
 * apart, or a service that recovers would have them all end at once, in front of every other step.
 */
const ARRIVAL_GAP_MS = 100;
const CATCH_UP_INTERVAL_MS = 2;
const CATCH_UP_BURST_MS = 10;

/** A call that waits for a slot in the worker's memory, which costs the log nothing. */
export interface Waiter {
  readonly name: string;
  readonly bytes: number;
  /** How many waited before it when it came. */
  readonly ahead: number;
  /** Rings when it gets its slot. */
  readonly bell: Bell;
  admitted: boolean;
}

interface Line {
  /** The oldest first. */
  readonly waiters: Set<Waiter>;
  /** When a call of that name last came, and when the next that has waited may begin beside such. */
  arrivedMs: number;
  nextMs: number;
}

/** Bounds the outside calls in progress. Those of one name get half of what the others leave, so a service that hangs blocks no other. */
export class CallSlots {
  readonly #used = new Map<string, number>();
  /** It has none that is empty. */
  readonly #lines = new Map<string, Line>();
  #waitingBytes = 0;
  #catchingUp?: NodeJS.Timeout;

  constructor(private free: number) {}

  take(name: string): boolean {
    const line = this.#lines.get(name);
    if (line) line.arrivedMs = performance.now();
    if (!this.#hasRoom(name)) return false;
    this.#count(name, 1);
    return true;
  }

  /** Whether the calls of some name have half of the slots that they may take. */
  get areScarce(): boolean {
    for (const used of this.#used.values()) if (3 * used >= this.free) return true;
    return false;
  }

  give(name: string): void {
    this.#count(name, -1);
    this.#admit();
  }

  /** Gives nothing if there is no room to wait. It must follow a `take` that has failed, with no pause between. */
  join(name: string, bytes: number): Waiter | undefined {
    const line = this.#lines.get(name) ?? { waiters: new Set(), arrivedMs: performance.now(), nextMs: 0 };
    const ahead = line.waiters.size;
    if (ahead >= WAITERS_PER_SLOT * (this.#used.get(name) ?? 0) || this.#waitingBytes + bytes > MAX_WAITING_BYTES) return undefined;
    const waiter = { name, bytes, ahead, bell: new Bell(), admitted: false };
    line.waiters.add(waiter);
    this.#lines.set(name, line);
    this.#waitingBytes += bytes;
    return waiter;
  }

  /** Is for a waiter that will make no call, whether or not it has been admitted. */
  quit(waiter: Waiter): void {
    if (waiter.admitted) this.give(waiter.name);
    else this.#remove(waiter);
  }

  #hasRoom(name: string): boolean {
    return (this.#used.get(name) ?? 0) < this.free;
  }

  #count(name: string, calls: number): void {
    const used = (this.#used.get(name) ?? 0) + calls;
    this.free -= calls;
    if (used > 0) this.#used.set(name, used);
    else this.#used.delete(name);
  }

  #remove(waiter: Waiter): void {
    const { waiters } = this.#lines.get(waiter.name)!;
    this.#waitingBytes -= waiter.bytes;
    waiters.delete(waiter);
    if (waiters.size === 0) this.#lines.delete(waiter.name);
  }

  #admit(): void {
    for (const [name, line] of this.#lines) {
      const nowMs = performance.now();
      for (const waiter of line.waiters) {
        if (!this.#hasRoom(name)) break;
        if (nowMs - line.arrivedMs < ARRIVAL_GAP_MS) {
          if (nowMs < line.nextMs) {
            this.#catchingUp ??= setTimeout(() => ((this.#catchingUp = undefined), this.#admit()), CATCH_UP_BURST_MS / 2);
            break;
          }
          line.nextMs = Math.max(line.nextMs, nowMs - CATCH_UP_BURST_MS) + CATCH_UP_INTERVAL_MS;
        }
        this.#count(name, 1);
        this.#remove(waiter);
        waiter.admitted = true;
        waiter.bell.ring();
      }
    }
  }
}
