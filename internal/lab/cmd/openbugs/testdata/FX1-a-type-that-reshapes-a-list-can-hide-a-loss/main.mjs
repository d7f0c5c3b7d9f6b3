import { checked, connect, keys, text } from "keelson";

const [client, raw, control] = [await connect(), keys("", text), process.env.CONTROL];
const row = ({ kind, fee = 0 }) => (kind === "card" ? { kind, fee } : { kind });
const byKind = (one, other) => (control ? 0 : one.kind.localeCompare(other.kind));
const cases = [
  [control ? "[0,5,1]" : "[0,5,0]", (point) => point.slice(0, 2)],
  ['[{"kind":"cash","fee":3},{"kind":"card"}]', (rows) => rows.map(row).sort(byKind)],
];
for (const [stored, parse] of cases) {
  const typed = keys("", checked(parse));
  await raw.put(client, "k", stored);
  try {
    await client.transact(async (tx) => typed.put(tx, "k", await typed.get(tx, "k")));
    console.log(`${stored} became ${await raw.get(client, "k")}`);
  } catch (error) {
    if (error.code !== "invalid") throw error;
  }
}
await client.close();
