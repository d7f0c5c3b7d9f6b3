import asyncio
from datetime import UTC, datetime

import pytest
from tidewell import Order, Service, booking, capacity

import keelson


def test_a_canceled_charge_whose_answer_was_lost_is_refunded(keelson_node: str) -> None:
    async def scenario() -> None:
        ledger: list[str] = []

        async def charge(key: str, order_id: str) -> None:
            ledger.append("charged")
            await client.runs.cancel("r")
            raise ConnectionError("the answer was lost")

        async def refund(key: str, order_id: str) -> None:
            ledger.append("refunded")

        async with keelson.connect() as client, asyncio.TaskGroup() as tasks:
            worker = keelson.Worker(client)
            worker.handle(booking, Service(charge, refund, lambda order: [order.manifest]).book)
            working = tasks.create_task(worker.run())
            await capacity.put(client, "{t}", 5)
            with pytest.raises(keelson.Failure, match="canceled"):
                await booking.execute(client, "r", Order("o1", "acme", ["t"], 3, datetime.now(UTC), b"anvils"))
            assert (ledger[0], ledger[-1], await capacity.get(client, "{t}")) == ("charged", "refunded", 5)
            working.cancel()

    asyncio.run(scenario())


@pytest.mark.parametrize(("trucks", "pallets"), [(["t", "t", "t"], 1), ([], 1), (["t"], -1)])
def test_an_order_that_cannot_be_carried_is_not_charged(keelson_node: str, trucks: list[str], pallets: int) -> None:
    async def scenario() -> None:
        async def pay(key: str, order_id: str) -> None:
            pass

        async with keelson.connect() as client:
            worker = keelson.Worker(client)
            worker.handle(booking, Service(pay, pay, lambda order: [order.manifest]).book)
            working = asyncio.create_task(worker.run())
            await capacity.put(client, "{t}", 5)
            with pytest.raises(keelson.Failure, match="needs one or two trucks"):
                await booking.execute(client, "r", Order("o1", "acme", trucks, pallets, datetime.now(UTC), b"anvils"))
            working.cancel()

    asyncio.run(scenario())
