// A paused node's kernel still accepts connections, so Node would never come to the next address of a name.

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

const MAX_REMEMBERED = 256;

/** The addresses, with their ports, that have accepted a connection and not greeted. The latest is last. */
let silent: string[] = [];

export function noteSilence(address: string, port: number): void {
  const latest = `${address} ${port}`;
  silent = [...silent.filter((each) => each !== latest), latest].slice(-MAX_REMEMBERED);
}

export function lookupSilentLast(port: number): LookupFunction {
  const rank = ({ address }: LookupAddress) => silent.indexOf(`${address} ${port}`);
  return (name, options, done) =>
    dns.lookup(name, options, (error, found, family) =>
      done(error, Array.isArray(found) ? [...found].sort((a, b) => rank(a) - rank(b)) : found, family),
    );
}
