"""The worker of the tutorial, docs/tutorial-python.md."""

import asyncio
from dataclasses import dataclass
from datetime import timedelta

import keelson


@dataclass
class Basket:
    item: str
    count: int


order = keelson.Workflow("order", Basket, str)
paid = keelson.Signal("paid", str)
stock = keelson.Keys("stock/", int)
ledger = keelson.Streams("ledger/", str)


async def fulfil(run: keelson.Run, basket: Basket) -> str:
    await run.commit("reserve", change_stock, basket.item, -basket.count, run.id)
    run.compensate(lambda run: run.commit("give back", change_stock, basket.item, basket.count, run.id))
    payer = await run.wait(paid, timedelta(days=1))
    run.compensate(lambda run: run.call("recall", recall, run.id))  # A call that is canceled may have had its effect.
    return await run.call("ship", ship, basket, payer)


async def change_stock(tx: keelson.Tx, item: str, change: int, order_id: str) -> int:
    name = "{" + item + "}"
    left = (await stock.get(tx, name) or 0) + change
    if left < 0:
        raise keelson.PermanentError("sold out", code="sold_out")
    await stock.put(tx, name, left)
    await ledger.append(tx, name, f"{change:+} for {order_id}")
    return left


def ship(key: str, basket: Basket, payer: str) -> str:
    # A real shop would call its carrier here, with key as the idempotency key.
    return f"{basket.count} {basket.item} shipped to {payer}"


def recall(key: str, order_id: str) -> None:
    """A real shop would have its carrier stop this order's parcel, if there is one."""


async def main() -> None:
    async with keelson.connect() as client:
        worker = keelson.Worker(client)
        worker.handle(order, fulfil)
        await worker.run()


if __name__ == "__main__":
    asyncio.run(main())
