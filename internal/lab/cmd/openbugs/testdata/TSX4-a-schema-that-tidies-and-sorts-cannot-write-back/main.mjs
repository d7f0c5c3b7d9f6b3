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
await client.close();
