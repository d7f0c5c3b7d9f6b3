// The cluster's limits that a client has to know. docs/limits.md has them all.

export const SLOTS = 16384;
export const MAX_NAME_BYTES = 512;
export const MAX_VALUE_BYTES = 1 << 20;
export const MAX_TEXT_BYTES = 4 << 10;
export const MAX_TRACE_BYTES = 640;
export const MAX_COMMAND_BYTES = 4 << 20;
export const MAX_MESSAGE_BYTES = 16 << 20;
export const MAX_PAGE = 1000;
export const MAX_BRANCHES = 256;
export const PROBATIONS_AT_ONCE = 8;
export const MAX_ABANDONED_ATTEMPTS = 512;
export const MAX_PREFETCHES = 64;
export const MAX_PREFETCHED_KEYS = 4;
export const MAX_PREFETCHED_BYTES = 4 << 10;
export const TURN_MS = 250;
export const MAX_WAIT_MS = 30_000;
export const MAX_DURATION_MS = 100 * 365 * 24 * 3600 * 1000;
/** The end of the year 9999. */
export const MAX_TIME_MS = 253_402_300_800_000 - 1;
export const DEFAULT_JOB_LEASE_MS = 30_000;
export const DEFAULT_GROUP_LEASE_MS = 10_000;

/** Cuts a text to what can be stored, between two characters. */
export function storable(text: string): string {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(MAX_TEXT_BYTES)).read);
}
