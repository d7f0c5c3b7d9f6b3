// Turns on a key, which keep the swaps of a busy key from undoing each other.
//
// To pass a turn from one client to another takes a round trip, so one turn serves all of a client's readers of the key. Each sends its
// command, and hands the next the value that the command will leave. The last one's command ends the turn. A turn comes either because
// the first reader in line has asked for it, or with a claim. All of this is only a hint: the log judges every read, so a mistake costs
// a conflict.

import { ignore, onAbort, type Abort } from "../async.js";
import { Consistency, Turn as Wish, type Command, type Query, type Reply } from "../gen/api/command_pb.js";
import type { KeyValue } from "../gen/api/keys_pb.js";
import type { Prefetched as Brought } from "../gen/api/workers_pb.js";
import { YoungMap } from "../young.js";
import { partOf, type Driver } from "./driver.js";
import { leaves, writtenKey } from "./guess.js";
import { TURN_MS } from "./limits.js";
import { TurnSets, type Reads } from "./turn-set.js";

/** For how long one turn is handed on. */
const SHARE_MS = TURN_MS / 2;
/** How long a reader waits behind others of this client before it asks for itself, if none of them gets through. */
const LINE_PATIENCE_MS = 2000;
const SWEEP_MS = 50;

/** A key's value. With a turn, it may be one that has no version yet. */
export interface Read {
  value: KeyValue;
  turn?: Turn;
}

/** It must be given to the driver with the reader's command, or passed. */
export type Turn = Pick<Share, "numberToEnd" | "sent" | "answered" | "pass"> & Partial<Pick<Share, "stage">>;

/** A driver's lines of readers. A key has one only while something is under way on it. */
export class Turns {
  readonly #lines = new YoungMap<string, Line>();
  #sweeper?: NodeJS.Timeout;
  #sets?: TurnSets;

  constructor(readonly driver: Driver) {}

  /** Reads several busy keys, which must be sorted. */
  takeSeveral(keys: readonly string[], signal?: Abort): Promise<Reads> {
    return (this.#sets ??= new TurnSets(this.driver)).take(keys, signal);
  }

  /** Reads a key for a swap. The read has no turn unless others may be swapping the key too. */
  take(key: string, wish: Wish, signal?: Abort): Read | Promise<Read> {
    return this.lineOf(key).take({ wish, signal });
  }

  /** Takes in a key that has come with a claim. It is not `fresh` if the client may have heard of the key as it was later. */
  receive(brought: Brought, fresh: boolean): Prefetched {
    const line = this.lineOf(brought.key!.key);
    line.expect(brought, fresh);
    return new Prefetched(line, !!brought.turn, fresh ? brought.key : undefined);
  }

  /** Hears that a command has been answered. A step must not then be given a value from before that. */
  noteCommand({ conditions, effects }: Command, turn?: Turn): void {
    if (this.#lines.size === 0) return;
    for (const { kind } of conditions) if (kind.case === "key") this.#lines.get(kind.value.key)?.hear(turn);
    for (const effect of effects) this.#lines.get(writtenKey(effect))?.hear(turn);
  }

  /** Does the same for a query. One that only ends a turn is shown to nobody. */
  noteQuery({ kind, turn, endsTurn }: Query): void {
    if (kind.case === "get" && (turn || !endsTurn)) this.#lines.get(kind.value.key)?.hear();
    if (kind.case === "scan" || kind.case === "changes") for (const line of this.#lines.values()) line.hear();
  }

  /**
   * Ends the turn of a reader who has given up. Left to run out, it would hold up the key for long enough that the readers behind it
   * give up too, and so on without end.
   */
  handBack({ turn, kind }: Reply): void {
    if (turn && kind.case === "key") this.end(kind.value.key, turn);
  }

  /** Ends a turn for which no command will come. If this fails, the turn runs out. */
  end(key: string, endsTurn: bigint): void {
    this.driver.ask({ consistency: Consistency.HINT, endsTurn, kind: { case: "get", value: { key } } }).catch(ignore);
  }

  lineOf(key: string): Line {
    let line = this.#lines.get(key);
    if (!line) this.#lines.set(key, (line = new Line(this, key)));
    this.#sweeper ??= setInterval(() => this.#sweep(), SWEEP_MS).unref();
    return line;
  }

  forget(line: Line): void {
    if (this.#lines.get(line.key) === line) this.#lines.delete(line.key);
  }

  #sweep(): void {
    if (this.#lines.size === 0) this.#sweeper = void clearInterval(this.#sweeper);
    const now = performance.now();
    for (const line of this.#lines.values()) line.sweep(now);
  }
}

interface Reader {
  wish: Wish;
  signal: Abort | undefined;
}

interface Waiter extends Reader {
  sinceMs: number;
  resolve(read: Read | Promise<Read>): void;
}

/** A client's readers of one key, and its turn on that key. */
class Line {
  /** Counts the answers that have told of the key. */
  heard = 0;
  #waiting: Waiter[] = [];
  /** Counts the runs that a claim has brought the key for, and that have not read it yet; and those of them for which a turn came. */
  #prefetched = 0;
  #expected = 0;
  /** The first in line is asking the leader. */
  #asking = false;
  /** The reader who has been given the value, until it has sent its command. */
  #reader?: Share;
  /** Counts the commands on their way. The line outlives them, since a later turn may go on from what they leave. */
  #unanswered = 0;
  /** A command has got through since the last sweep, or the leader has answered for a busy key, and when that last happened. */
  #moved = false;
  #movedMs = 0;
  /** What the commands so far will leave, if that is known. They are one chain, each resting on the one before, and chains are counted. */
  #value?: KeyValue;
  #chain = 0;
  /** The number of the latest turn, and whether nothing has been sent to end it. */
  #latest = 0n;
  #held = false;
  /** When it came, and how many more may use it: those who were waiting or expected then. */
  #sinceMs = 0;
  #shares = 0;

  constructor(
    private readonly turns: Turns,
    readonly key: string,
  ) {}

  take(reader: Reader, first = false): Read | Promise<Read> {
    const read = (first || this.#waiting.length === 0) && this.#serve(reader);
    if (read) return read;
    return new Promise((resolve) => {
      let forget = ignore;
      const waiter: Waiter = { ...reader, sinceMs: performance.now(), resolve: (read) => (forget(), resolve(read)) };
      if (first) this.#waiting.unshift(waiter);
      else this.#waiting.push(waiter);
      forget = onAbort(reader.signal, () => this.#dismiss((each) => each === waiter));
    });
  }

  /** Takes in a key that has come with a claim, for one more run. */
  expect({ key, turn, follows }: Brought, fresh: boolean): void {
    this.#prefetched++;
    if (!turn) return;
    this.#expected++;
    if (follows && follows === this.#latest) this.#hold(turn);
    else this.#begin(turn, fresh && !follows ? key : undefined);
    this.#advance();
  }

  /** Undoes `expect`. The run may take its place in line at the same time. */
  arrive(withTurn: boolean, reader?: Reader): Read | Promise<Read> | undefined {
    this.#prefetched--;
    if (withTurn) this.#expected--;
    const read = reader && this.take(reader);
    this.#advance();
    return read;
  }

  /** The value has what was written in turn, but may lack what any other answer has shown. */
  hear(turn?: Turn): void {
    this.heard++;
    if (!(turn instanceof Share) || turn.line !== this || turn.stage !== "sent") this.#beginChain(undefined);
  }

  /** Gives the number that the reader's command must carry: 0 if others will share the turn. */
  numberToEnd(): bigint {
    return this.#isStillWanted ? 0n : this.#letGo();
  }

  /** Lets the next reader go on, from what this one's command will leave, if it has sent one. */
  pass(turn: Share, command?: Command): void {
    if (command && this.#value && turn.chain === this.#chain) this.#value = leaves(command, this.#value);
    if (command) this.#unanswered++;
    this.#reader = undefined;
    this.#advance();
  }

  /** If a command was not applied, neither will be those that rest on it. */
  answered(turn: Share, applied: boolean): void {
    if (!applied && turn.chain === this.#chain) this.#beginChain(undefined);
    this.#moved ||= applied;
    this.#unanswered--;
    this.#advance();
  }

  /** A reader's code may be slow, or never return. The leader has then ended the turn, and nobody need wait for it here either. */
  sweep(nowMs: number): void {
    if (this.#reader && nowMs - this.#reader.sinceMs > TURN_MS) this.#reader.pass();
    if (this.#moved) [this.#moved, this.#movedMs] = [false, nowMs];
    this.#dismiss((waiter) => nowMs - Math.max(waiter.sinceMs, this.#movedMs) > LINE_PATIENCE_MS);
  }

  end(turn: bigint): void {
    this.turns.end(this.key, turn);
  }

  /** Lets the first in line go on, with the value or to ask for it, unless it must wait. */
  #serve(reader: Reader): Read | Promise<Read> | undefined {
    if (this.#reader) return undefined;
    if (!this.#canShare) return this.#asking ? undefined : this.#ask(reader, true);
    this.#shares--;
    return { value: this.#value!, turn: (this.#reader = new Share(this, this.#chain)) };
  }

  async #ask(reader: Reader, inLine: boolean): Promise<Read> {
    this.#asking ||= inLine;
    const kind = { case: "get", value: { key: this.key } } as const;
    const query = { consistency: Consistency.HINT, turn: reader.wish, endsTurn: inLine ? this.#letGo() : 0n, kind };
    let value, turn;
    let busy = false;
    try {
      const reply = await this.turns.driver.ask(query, reader.signal);
      value = partOf(reply, "key");
      ({ turn, busy } = reply);
    } catch (error) {
      if (query.endsTurn) this.end(query.endsTurn); // The query may not have been sent.
      throw error;
    } finally {
      if (inLine) this.#asking = false;
      if (inLine && (turn || busy)) this.#moved = true;
      // Nobody needs to wait for a key that is not busy. If it is, the next asks for all, or a crowd would keep the leader's line too long.
      if (inLine && !turn) this.#dismiss(() => !this.#held && !this.#reader && !busy);
    }
    if (!turn) return { value };
    const line = inLine ? this : this.turns.lineOf(this.key);
    line.#begin(turn, value);
    line.#shares++; // for this reader
    return line.take(reader, true);
  }

  /** Sends some of those who wait to ask for themselves. */
  #dismiss(which: (waiter: Waiter) => boolean): void {
    const leaving = this.#waiting.filter(which);
    if (leaving.length > 0) this.#waiting = this.#waiting.filter((waiter) => !which(waiter));
    for (const waiter of leaving) waiter.resolve(this.#ask(waiter, false));
    this.#advance();
  }

  /** Follows every change. It lets the next reader go on, hands back a turn that is of no more use, and forgets an idle line. */
  #advance(): void {
    const read = this.#waiting[0] && this.#serve(this.#waiting[0]);
    if (read) this.#waiting.shift()!.resolve(read);
    if (this.#reader) return;
    if (this.#held && !this.#isStillWanted) this.end(this.#letGo());
    if (!this.#asking && this.#waiting.length + this.#prefetched + this.#unanswered === 0) this.turns.forget(this);
  }

  /** Without a value, the next reader asks the leader. */
  #beginChain(value: KeyValue | undefined): void {
    this.#value = value;
    this.#chain++;
  }

  /**
   * Takes a turn that goes on from no other. One that has come after a later one must not take that one's place, which nobody would
   * then end. It is handed back and not simply dropped, since a new leader counts from 1 again.
   */
  #begin(turn: bigint, value: KeyValue | undefined): void {
    if (this.#held && turn < this.#latest) return this.end(turn);
    this.#beginChain(value);
    this.#hold(turn);
  }

  #hold(turn: bigint): void {
    this.#latest = turn;
    this.#held = true;
    this.#sinceMs = performance.now();
    this.#shares = this.#waiting.length + this.#expected;
  }

  /** Gives the number of the turn that is held, or 0. The caller must end that turn. */
  #letGo(): bigint {
    const number = this.#held ? this.#latest : 0n;
    this.#held = false;
    return number;
  }

  get #canShare(): boolean {
    return this.#held && !!this.#value && this.#shares > 0 && performance.now() - this.#sinceMs < SHARE_MS;
  }

  get #isStillWanted(): boolean {
    return this.#waiting.length + this.#expected > 0 && this.#canShare;
  }
}

/** One reader's share of a turn. */
class Share {
  stage: "reading" | "sent" | "over" = "reading";
  readonly sinceMs = performance.now();
  #ends = 0n;

  constructor(
    readonly line: Line,
    readonly chain: number,
  ) {}

  /** Gives the number for the command's `endsTurn`. */
  numberToEnd(): bigint {
    return this.stage === "reading" ? (this.#ends ||= this.line.numberToEnd()) : 0n;
  }

  /** Lets the next reader go on, once the command has its place on a link. */
  sent(command: Command): void {
    if (this.stage !== "reading") return;
    this.stage = "sent";
    this.line.pass(this, command);
  }

  /** Takes the outcome of the command, whether or not that was sent. */
  answered(applied: boolean): void {
    if (this.stage !== "sent") return this.pass();
    this.stage = "over";
    this.line.answered(this, applied);
  }

  /** Lets the next reader go on, if no command has been sent. */
  pass(): void {
    if (this.stage !== "reading") return;
    this.stage = "over";
    if (this.#ends) this.line.end(this.#ends);
    this.line.pass(this);
  }
}

/** A key that has come with a claimed run. It must be used or dropped, since it may hold a turn. */
export class Prefetched {
  readonly #line: Line;
  readonly #heard: number;
  #taken = false;

  constructor(
    line: Line,
    readonly hasTurn: boolean,
    private readonly value: KeyValue | undefined,
  ) {
    this.#line = line;
    this.#heard = line.heard;
  }

  get key(): string {
    return this.#line.key;
  }

  /** Gives the key as `Turns.take` does, or nothing if it must be read after all. */
  use(signal?: Abort): Read | Promise<Read> | undefined {
    if (this.#taken) return undefined;
    this.#taken = true;
    if (this.hasTurn) return this.#line.arrive(true, { wish: Wish.IF_BUSY, signal });
    void this.#line.arrive(false);
    return this.value && this.#line.heard === this.#heard ? { value: this.value } : undefined;
  }

  drop(): void {
    if (!this.#taken) void this.#line.arrive(this.hasTurn);
    this.#taken = true;
  }
}
