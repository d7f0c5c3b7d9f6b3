const { checked, connect, keys } = await import(process.argv[2]);
const dated = (part) => ({ ...part, updatedAt: new Date(part.updatedAt) });
const [client, orders] = [await connect(), keys("orders/", checked((order) => ({ ...dated(order), payment: dated(order.payment) })))];
await client
  .transact(async (tx) => {
    const order = await orders.get(tx, "o");
    order.payment.state = "paid";
    order.updatedAt = new Date();
    await orders.put(tx, "o", order);
  })
  .then(() => console.log("ok"), (error) => console.log(error.message));
await client.close();
