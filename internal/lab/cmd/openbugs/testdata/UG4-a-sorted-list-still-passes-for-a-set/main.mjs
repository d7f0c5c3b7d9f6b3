import { connect, json, keys } from "keelson";
const [client, raw, isControl] = [await connect(), keys(""), !!process.env.CONTROL];

async function edit(key, stored, read, write) {
  const typed = keys("", { decode: (data) => read(json.decode(data)), encode: (value) => json.encode(write(value)) });
  await raw.put(client, key, { n: 1, ...stored });
  await client
    .transact(async (tx) => typed.put(tx, key, { ...(await typed.get(tx, key)), n: 2 }))
    .catch((error) => { if (!/reorders/.test(error.message)) throw error; });
  console.log(key, JSON.stringify(await raw.get(client, key)));
}

await edit("ts-same-name", { stops: ["Oslo", "Bern"], avoid: { stops: [] } },
  (v) => ({ ...v, stops: v.stops.toSorted(), avoid: { stops: isControl ? v.avoid.stops : new Set(v.avoid.stops) } }),
  (v) => ({ ...v, avoid: { stops: [...v.avoid.stops] } }));
// There is no set here, only a Map from a day's number to its stops. The control's keys are strings.
await edit("ts-map-by-number", { days: { 1: ["Oslo", "Bern"] } },
  (v) => ({ ...v, days: new Map(Object.entries(v.days).map(([day, stops]) => [isControl ? day : +day, stops.toSorted()])) }),
  (v) => ({ ...v, days: Object.fromEntries(v.days) }));
await client.close();
