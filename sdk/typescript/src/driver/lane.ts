import { randomFillSync } from "node:crypto";
import { Room, sleep, type Abort } from "../async.js";
import type { Throttle } from "./throttle.js";

const SESSION_BYTES = 16;
/** Bounds a partition's outstanding requests. Callers beyond that wait here, which costs less than being refused. */
const LANE_BYTES = 16 << 20;
/** What a request counts for, on top of its size. */
export const REQUEST_BYTES = 2 << 10;
/** Followers have more room. With the waits for other news, that is still less than a partition has for reads. */
const RECORDS_BYTES = 5 * LANE_BYTES;
/** A long wait that finds no room polls after this time. Many such take longer, so that they make about POLLS_PER_SECOND in all. */
const POLL_AFTER_MS = 1000;
const POLLS_PER_SECOND = 4096;

/** Numbers commands, and knows below which number all are done. */
export class Session {
  readonly id = new Uint8Array(SESSION_BYTES);
  doneBelow = 1;
  #next = 1;
  readonly #doneEarly = new Set<number>();

  constructor(prefix: Uint8Array) {
    randomFillSync(this.id).set(prefix);
  }

  begin(): number {
    return this.#next++;
  }

  /** Notes that the command will never be sent again. */
  end(number: number): void {
    if (number !== this.doneBelow) return void this.#doneEarly.add(number);
    do this.doneBelow++;
    while (this.#doneEarly.delete(this.doneBelow));
  }
}

/** What a driver keeps for one partition, so that a busy or a dead one holds up no other. */
export class Lane {
  /** Counts the times that a node has found no leader. */
  unavailable = 0;
  readonly room = new Room(LANE_BYTES);
  /** For what keeps or ends the lease of a job or of a group's member, which could run out in line behind the holder's own writes. */
  readonly holdersRoom = new Room(LANE_BYTES);
  /** For pushes and starts, which a saturated leader paces. */
  readonly intakeRoom = new Room(LANE_BYTES);
  /** These keep most of those here while it does, and signals too. */
  readonly throttles = new Map<string, Throttle>();
  /** For requests that wait at the leader, so that they never keep out the writes that they wait for, nor the consumers that would make those. */
  readonly waitingRooms = { jobs: new Room(LANE_BYTES), records: new Room(RECORDS_BYTES), news: new Room(LANE_BYTES) };
  /** The highest log index in any answer. */
  index = 0n;
  /** How many of the effects that the driver has heard of are known to lie at or below that index. */
  effectsCovered = 0;
  /** Counts the long waits that have found no room. */
  #outside = 0;
  readonly #prefix: Uint8Array;
  readonly #shared: Session;
  readonly #spare: Session[] = [];

  constructor(
    readonly partition: number,
    sessionPrefix: Uint8Array,
  ) {
    this.#prefix = sessionPrefix;
    this.#shared = new Session(sessionPrefix);
  }

  /** Is for a long wait whose room is full. Those inside may stay for 30 s, and its own news may have come long before that. */
  async untilPoll(signal?: Abort): Promise<void> {
    await sleep(Math.max(POLL_AFTER_MS, (++this.#outside * 1000) / POLLS_PER_SECOND), signal);
    this.#outside--;
  }

  /** A command that can wait gets a session to itself, or it would keep the partition from dropping later replies. */
  borrowSession(waits: boolean): Session {
    return waits ? (this.#spare.pop() ?? new Session(this.#prefix)) : this.#shared;
  }

  /** Notes that the command with this number will never be sent again. */
  returnSession(session: Session, number: number): void {
    session.end(number);
    if (session !== this.#shared) this.#spare.push(session);
  }
}
