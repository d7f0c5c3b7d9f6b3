"""Sells an item, and ships it. Run it beside `keelson dev`."""

import asyncio
from dataclasses import dataclass

import keelson


@dataclass
class Sale:
    item: str
    count: int


stock = keelson.Counters("stock/")
sales = keelson.Streams("sales/", Sale)
parcels = keelson.Queue("parcels", Sale)


async def sell(client: keelson.Client, sale: Sale) -> int:
    name = "{" + sale.item + "}"

    async def record(tx: keelson.Tx) -> keelson.Pending[int]:
        await sales.append(tx, name, sale)
        await parcels.push(tx, sale)
        return await stock.add(tx, name, -sale.count, min=0)

    return (await client.transact(record)).value


async def main() -> None:
    async with keelson.connect() as client:
        await stock.put(client, "{anvil}", 10)
        watch = await stock.watch(client)
        await sell(client, Sale("anvil", 3))

        change = await anext(watch)
        print(change.key, "is down to", change.value)
        async for record in sales.read(client, "{anvil}"):
            print(record.offset, record.value)

        shipped = asyncio.Event()

        async def ship(job: keelson.Job[Sale]) -> None:
            print("shipping", job.payload.count, job.payload.item)
            shipped.set()

        async with asyncio.TaskGroup() as tasks:
            consumer = tasks.create_task(parcels.consume(client, ship))
            await shipped.wait()
            consumer.cancel()


if __name__ == "__main__":
    asyncio.run(main())
