// The first step after a claim often reads keys that are named after the run: the run {t17}/o5 reads free/{t17}. The worker learns such
// patterns by watching, and names them in its claims. The leader then sends the keys with the runs, and the step needs no round trip to
// read them. They become conditions like any other read, so a wrong guess only costs time.

import type { Abort } from "../async.js";
import { writtenKey } from "../driver/guess.js";
import { MAX_PREFETCHED_BYTES, MAX_PREFETCHED_KEYS, MAX_PREFETCHES, TURN_MS } from "../driver/limits.js";
import { routeOf } from "../driver/route.js";
import type { Prefetched, Read } from "../driver/turn.js";
import type { Effect } from "../gen/api/command_pb.js";
import type { KeyValue } from "../gen/api/keys_pb.js";
import { PrefetchSchema, type Activation, type Prefetch } from "../gen/api/workers_pb.js";
import { create } from "../protobuf.js";
import type { Branch } from "./branch.js";

/**
 * A pattern gains a point for each activation that reads its key, and loses these for each that does not. So it is asked for only if
 * more than two in three read it: from when it has the trusted score until it has no points left.
 */
const MISS_POINTS = 2;
const TRUSTED_SCORE = 3;
const MAX_SCORE = 16;
/**
 * A step that begins to read later than this after the claim counts as not reading. The key's turn would keep others waiting for too
 * long, and a round trip is little beside that time.
 */
const PROMPT_READ_MS = 50;
/** For the same reason, one that ends later than this counts as not writing. Its keys then come without a turn. */
const PROMPT_WRITE_MS = TURN_MS / 2;

/** What an attempt has done with keys. */
export interface KeyUse {
  read: ReadonlyMap<string, KeyValue>;
  effects: Effect[];
  needsVersions: boolean;
}

/** A key of the run's own route, in the terms of a Prefetch. */
interface Pattern {
  before: string;
  after: string;
  wholeId: boolean;
}

/** A pattern that one kind of activation has lately read in its first step. */
interface Habit extends Pattern {
  score: number;
  /** It is above 0 if the key has lately been written too. */
  writeScore: number;
  trusted: boolean;
}

/** Learns which keys a worker's claims should ask for. */
export class Prefetcher {
  /** By workflow. New runs are kept apart from resumed ones, which go on with another step. */
  readonly #ofFirst = new Map<string, Habit[]>();
  readonly #ofLater = new Map<string, Habit[]>();
  #asked?: Prefetch[];

  /** What claims carry. */
  get asked(): Prefetch[] {
    const wanted = (all: Map<string, Habit[]>, first: boolean) =>
      [...all].flatMap(([workflow, habits]) =>
        habits
          .filter(({ trusted }) => trusted)
          .map((habit) => create(PrefetchSchema, { ...habit, workflow, first, swaps: habit.writeScore > 0 })),
      );
    return (this.#asked ??= [...wanted(this.#ofFirst, true), ...wanted(this.#ofLater, false)].slice(0, MAX_PREFETCHES));
  }

  /** Is told what the first attempt of an activation's first live step has done, if it has read anything worth sending. */
  learn({ workflow, first, hold }: Activation, use: KeyUse | undefined): void {
    const all = first ? this.#ofFirst : this.#ofLater;
    let habits = all.get(workflow);
    if (!habits && !use) return;
    if (!habits) all.set(workflow, (habits = []));
    const hits: Habit[] = [];
    for (const key of use?.read.keys() ?? []) {
      const habit = habitOf(habits, patternOf(key, hold!.runId));
      if (!habit) continue;
      hits.push(habit);
      const swapped = habit.writeScore > 0;
      habit.score = Math.min(habit.score + 1, MAX_SCORE);
      // A value that comes with a turn may have no version yet.
      if (use!.needsVersions) habit.writeScore = 0;
      else habit.writeScore = use!.effects.some((effect) => writtenKey(effect) === key) ? MAX_SCORE : Math.max(habit.writeScore - 1, 0);
      if (habit.trusted ? swapped !== habit.writeScore > 0 : (habit.trusted = habit.score >= TRUSTED_SCORE)) this.#asked = undefined;
    }
    for (let i = habits.length - 1; i >= 0; i--) {
      const habit = habits[i]!;
      if (hits.includes(habit) || (habit.score -= MISS_POINTS) > 0) continue;
      habits.splice(i, 1);
      if (habit.trusted) this.#asked = undefined;
    }
  }
}

/** There is none for a key that is not on the run's route. */
function patternOf(key: string, runId: string): Pattern | undefined {
  const route = routeOf(runId);
  if (routeOf(key) !== route) return undefined;
  const wholeId = runId !== route && key.includes(runId);
  const at = wholeId ? key.indexOf(runId) : key === route ? 0 : key.indexOf("{") + 1;
  return { before: key.slice(0, at), after: key.slice(at + (wholeId ? runId : route).length), wholeId };
}

/** Finds a pattern among the habits, or adds it if there is room. */
function habitOf(habits: Habit[], pattern: Pattern | undefined): Habit | undefined {
  if (!pattern) return undefined;
  const known = habits.find(
    ({ before, after, wholeId }) => before === pattern.before && after === pattern.after && wholeId === pattern.wholeId,
  );
  if (known || habits.length === MAX_PREFETCHED_KEYS) return known;
  habits.push({ ...pattern, score: 0, writeScore: 0, trusted: false });
  return habits.at(-1);
}

/** The keys that have come with a run. They are only for the first attempt of the activation's first live step. */
export class FirstReads {
  readonly #claimedMs = performance.now();
  /** The branch of that step, once it has gone live. */
  #reader?: Branch;
  #over = false;
  /** It has begun to read in time. */
  #prompt = false;

  constructor(
    private readonly prefetcher: Prefetcher,
    private readonly activation: Activation,
    private readonly keys: Prefetched[],
  ) {}

  /** Is for each step that goes live. Only a commit that has yet to be tried can read. */
  begin(branch: Branch, reads: boolean): void {
    this.#reader ??= branch;
    if (!reads) this.for(branch)?.end();
  }

  /** Gives nothing unless the branch's step is to make that attempt. */
  for(branch: Branch): FirstReads | undefined {
    return this.#reader === branch && !this.#over ? this : undefined;
  }

  /** Gives a key that has come with the claim, or else nothing. One that has a turn is of no use to a reader who can take none. */
  read(key: string, mayTakeTurn: boolean, signal?: Abort): Read | Promise<Read> | undefined {
    const ageMs = performance.now() - this.#claimedMs;
    this.#prompt ||= ageMs < PROMPT_READ_MS;
    const prefetched = this.keys.find((each) => each.key === key);
    if (prefetched && ageMs < TURN_MS && (mayTakeTurn || !prefetched.hasTurn)) return prefetched.use(signal);
    return void prefetched?.drop();
  }

  /** Hands back what has not been used. Only the first call counts. */
  end(use?: KeyUse): void {
    if (this.#over) return;
    this.#over = true;
    for (const prefetched of this.keys) prefetched.drop();
    let worthSending = this.#prompt;
    for (const { value } of use?.read.values() ?? []) worthSending &&= value.length <= MAX_PREFETCHED_BYTES;
    if (use && performance.now() - this.#claimedMs > PROMPT_WRITE_MS) use = { ...use, effects: [] };
    this.prefetcher.learn(this.activation, worthSending ? use : undefined);
  }
}
