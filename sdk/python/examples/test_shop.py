import asyncio

import pytest
from shop import Sale, sell, stock

import keelson


def test_nothing_is_sold_twice(keelson_node: str) -> None:
    async def scenario() -> None:
        async with keelson.connect() as client:
            await stock.put(client, "{anvil}", 1)
            assert await sell(client, Sale("anvil", 1)) == 0
            with pytest.raises(keelson.KeelsonError, match="out_of_bounds"):
                await sell(client, Sale("anvil", 1))

    asyncio.run(scenario())
