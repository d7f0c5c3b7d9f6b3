// The ops of subject.ts that write a trip back.

import { checked, json, keys, signal, text, workflow, type Client, type Run } from "keelson";

const legOf = ({ n, mode, at, rate, note }: any) => ({
  n: n as number,
  mode: mode === "road" ? "road" : "unknown",
  at: new Date(at),
  rate: rate as number,
  note: (note as string).trim(),
});

const tripOf = ({ done, current, ahead, limit }: any) => ({
  done: ((done ?? []) as unknown[]).map(legOf),
  current: legOf(current),
  ahead: ((ahead ?? []) as unknown[]).map(legOf),
  limit: (limit ?? 0) as number,
});

type Trip = ReturnType<typeof tripOf>;

function edited(old: Trip, edits: string): Trip {
  const trip = structuredClone(old);
  for (const edit of edits.split(" ")) {
    const [next] = trip.ahead;
    if (edit === "count") trip.current.n += 100;
    if (edit === "copy") trip.done.push({ ...trip.current });
    if (edit === "reverse") trip.ahead.reverse();
    if (edit === "unknown" || edit === "barge") trip.current.mode = edit;
    if (edit === "stamp") trip.current.note = trip.current.at.toISOString();
    if (edit === "relabel") [trip.current.mode, trip.current.note] = [trip.current.note, ""];
    if (edit === "advance" && next) [trip.done, trip.current] = [[...trip.done, trip.current], trip.ahead.shift()!];
    if (edit === "mark" && next) next.n += 1000;
    if (edit === "delay" && next) trip.current.at = next.at;
  }
  return trip;
}

export async function editTrip(client: Client, key: string, edits: string, way: string): Promise<void> {
  const trips = keys("", checked(tripOf));
  if (way === "transaction")
    return client.transact(async (tx) => void (await trips.put(tx, key, edited((await trips.get(tx, key))!, edits))));
  const { value, version } = (await trips.lookup(client, key))!;
  await trips.put(client, key, edited(value, edits), way === "version" ? { ifVersion: version } : { ifValue: value });
}

export function travel(edits: string, version = 0, dropping?: string[]) {
  const code = async (run: Run<Trip>, trip: Trip) => (await run.wait(signal("nudge", text)), run.continueAsNew(edited(trip, edits)));
  return workflow("travel", code, { input: version ? checked(tripOf) : json, output: text, version, dropping });
}
