import { Room, type Abort } from "../async.js";
import { Consistency, Turn as Wish } from "../gen/api/command_pb.js";
import type { KeyValue } from "../gen/api/keys_pb.js";
import { partOf, type Driver } from "./driver.js";
import type { Turn } from "./turn.js";

/** How many of a client's readers may wait at the leader for sets that begin with one key. In a long line they would get no turn. */
const ASKERS_PER_KEY = 2;

/** Some keys' values, and one turn for all of them. */
export interface Reads {
  values: KeyValue[];
  turn: Turn;
}

/** Turns on several busy keys at once. Readers do not share them, since whether a command will apply cannot be guessed from one key. */
export class TurnSets {
  readonly #gates = new Map<string, Room>();

  constructor(private readonly driver: Driver) {}

  /** The keys must be sorted, so that no two readers wait for each other. It stops at a key that comes without a turn. */
  async take(keys: readonly string[], signal?: Abort): Promise<Reads> {
    const gate = this.#gates.get(keys[0]!) ?? new Room(ASKERS_PER_KEY);
    this.#gates.set(keys[0]!, gate);
    const entered = await gate.enter(1, signal);
    try {
      return await this.#ask(keys, signal);
    } finally {
      if (entered) gate.leave(1);
      if (gate.hasSpace(ASKERS_PER_KEY)) this.#gates.delete(keys[0]!);
    }
  }

  async #ask(keys: readonly string[], signal?: Abort): Promise<Reads> {
    const { driver } = this;
    const values: KeyValue[] = [];
    const held = new Map<string, bigint>();
    const get = (key: string) => ({ consistency: Consistency.HINT, kind: { case: "get", value: { key } } }) as const;
    const pass = (): void => {
      for (const [key, turn] of held) driver.turns.end(key, turn);
      held.clear();
    };
    try {
      for (const key of keys) {
        const reply = await driver.ask({ ...get(key), turn: held.size ? Wish.NEXT_OF_SEVERAL : Wish.FIRST_OF_SEVERAL }, signal);
        values.push(partOf(reply, "key"));
        if (!reply.turn) break;
        held.set(key, reply.turn);
      }
    } catch (error) {
      pass();
      throw error;
    }
    return { values, turn: { numberToEnd: () => 0n, sent: pass, answered: pass, pass } };
  }
}
