import type { Reply } from "../gen/api/command_pb.js";
import { YoungMap } from "../young.js";
import type { CommandInit, Driver } from "./driver.js";

const watched = new YoungMap<string, OwnEnds>();

/** A client's own commands that ack or release one job. After such a command an extension is refused, but nothing is lost. */
export class OwnEnds {
  #answers?: Promise<unknown>;
  #applied = false;

  constructor(
    private readonly driver: Driver,
    private readonly lease: string,
  ) {
    watched.set(lease, this);
  }

  /** Is told of each command. */
  static note(driver: Driver, { effects = [] }: CommandInit, reply: Promise<Reply>): void {
    for (const { kind } of effects) {
      const ends = (kind?.case === "ack" || kind?.case === "release") && watched.get(kind.value.lease!);
      if (ends && ends.driver === driver) ends.#answers = Promise.allSettled([ends.#answers, reply.then(() => (ends.#applied = true))]);
    }
  }

  /** Whether one of them is known to have applied. If the extension has been refused, it waits for their answers. */
  async applied(refused: boolean): Promise<boolean> {
    if (refused) await this.#answers;
    return this.#applied;
  }

  stop(): void {
    watched.delete(this.lease);
  }
}
