// Followers that have come to the same place in one stream share a read. Whichever answer that gets has the records from that place on,
// so it is right for one who joins while the read is under way, once that has had an answer of its own.

import { Bell, type Abort } from "../async.js";
import type { Reply } from "../gen/api/command_pb.js";
import type { Driver } from "./driver.js";

interface SharedRead {
  done: Bell;
  reply?: Reply;
}

/** The reads that each driver's followers have under way, by place. */
const underWay = new WeakMap<Driver, Map<string, SharedRead>>();

/** Calls `read`, unless another follower is doing so. The reply must not be changed. No error is shared, since it may be that one's own. */
export async function readWithOthers(driver: Driver, place: string, read: () => Promise<Reply>, signal?: Abort): Promise<Reply> {
  const byPlace = underWay.get(driver) ?? new Map<string, SharedRead>();
  underWay.set(driver, byPlace);
  for (let first; !signal?.aborted && (first = byPlace.get(place));) {
    await first.done.next(signal);
    if (first.reply) return first.reply;
  }
  if (signal?.aborted) return read(); // which says how it has ended
  const own: SharedRead = { done: new Bell() };
  byPlace.set(place, own);
  try {
    return (own.reply = await read());
  } finally {
    byPlace.delete(place);
    own.done.ring();
  }
}
