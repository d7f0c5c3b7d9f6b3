import type { Driver } from "./driver/driver.js";
import type { Renewal } from "./driver/loop-state.js";
import { Renewer, type Holder } from "./driver/renewer.js";

/** @internal A job's lease, which the thread keeps while a codec or a handler blocks the event loop. */
export class JobLease implements Holder {
  readonly renewer: Renewer = new Renewer(this);
  /** When the thread last had an extension granted. The lease may have been counted from as late as that. */
  answered = -Infinity;

  constructor(
    readonly driver: Driver,
    private readonly lease: string,
    readonly leaseMs: number,
    /** When the pop, or the last extension that was granted, was sent. */
    public since: number,
  ) {
    this.renewer.keep();
  }

  renewal(): Renewal {
    return { effect: { case: "extend", value: { lease: this.lease, leaseMs: BigInt(this.leaseMs) } } };
  }

  granted(sent: number, answered: number = this.answered): void {
    this.answered = Math.max(this.answered, answered);
    this.since = Math.max(this.since, sent);
  }
}
