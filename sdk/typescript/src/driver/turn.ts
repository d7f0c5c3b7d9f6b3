import { ignore } from "../async.js";
import { Consistency } from "../gen/api/command_pb.js";
import type { Driver } from "./driver.js";

/** The version of a key whose value comes from a write that is still on its way. */
export const UNCOMMITTED = 2n ** 64n - 1n;

/** A reader's turn on a busy key. The other readers wait until it is used or passed, or has run out. */
export class Turn {
  constructor(
    private readonly driver: Driver,
    private readonly key: string,
    private number: bigint,
  ) {}

  /** Gives the number for the command that ends the turn. After that it is 0, which ends none. */
  use(): bigint {
    const { number } = this;
    this.number = 0n;
    return number;
  }

  /** Ends a turn for which no command will come. */
  pass(): void {
    const endsTurn = this.use();
    if (endsTurn)
      this.driver.ask({ consistency: Consistency.HINT, endsTurn, kind: { case: "get", value: { key: this.key } } }).catch(ignore);
  }
}
