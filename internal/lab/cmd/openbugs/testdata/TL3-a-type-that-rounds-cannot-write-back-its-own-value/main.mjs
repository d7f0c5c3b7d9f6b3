// One program with one schema, which rounds a price to cents.
const { checked, connect, keys } = await import(process.argv[2]);
const schema = checked((quote) => ({ ...quote, at: new Date(quote.at), price: Math.round(quote.price * 100) / 100 }));
const [client, quotes, factor] = [await connect(), keys("quotes/", schema), Number(process.argv[3])];
const edit = (key, change) =>
  client
    .transact(async (tx) => quotes.put(tx, key, change(await quotes.get(tx, key))))
    .then(() => "ok", (error) => error.message);
const [raise, count] = [(quote) => ({ ...quote, price: quote.price * factor }), (quote) => ({ ...quote, views: quote.views + 1 })];
await quotes.put(client, "own", { at: new Date(), price: 19.99, views: 0 });
console.log(await edit("own", raise));
console.log(await edit("own", count));
console.log(await edit("go", raise));
await client.close();
