const { checked, connect, keys } = await import(process.argv[2]);
const [client, isControl] = [await connect(), !!process.env.CONTROL];

async function putAndEdit(key, schema, value) {
  const typed = keys("", checked(schema));
  await typed.put(client, key, value);
  const outcome = await client
    .transact(async (tx) => typed.put(tx, key, { ...(await typed.get(tx, key)), n: 2 }))
    .then(() => "edited", (error) => `refused: ${error.message}`);
  console.log(key, outcome, JSON.stringify(await keys("").get(client, key)));
}

// The schema lowers and sorts tags. The control's are in order.
const tagged = ({ n, tags }) => ({ n, tags: tags.map((tag) => tag.toLowerCase()).sort() });
await putAndEdit("sorted", tagged, { n: 1, tags: isControl ? ["A", "B"] : ["B", "A"] });

// This one sorts items, and gives them a default. The control's have it already.
const filled = ({ n, items }) => ({ n, items: items.map((item) => ({ qty: 1, ...item })).sort((a, b) => a.sku.localeCompare(b.sku)) });
const items = [{ sku: "c", qty: 3 }, isControl ? { sku: "b", qty: 1 } : { sku: "b" }, { sku: "a", qty: 2 }];
await putAndEdit("filled", filled, { n: 1, items });

// This one sorts, trims, and adds the time, so that no two readings agree. The control's list is in order.
const stamped = ({ n, name, stops, at = String(process.hrtime.bigint()) }) => ({ n, name: name.trim(), stops: stops.sort(), at });
await putAndEdit("stamped", stamped, { n: 1, name: " Ada", stops: isControl ? [1, 2] : [2, 1] });
await client.close();
