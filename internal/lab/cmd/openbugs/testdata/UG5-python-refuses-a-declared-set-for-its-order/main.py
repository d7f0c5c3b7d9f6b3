import asyncio, json, os
from dataclasses import dataclass
import keelson


@dataclass(frozen=True)
class Lane:
    stops: tuple[str, ...]


@dataclass
class Carrier:
    n: int
    lanes: set[Lane]


@dataclass(frozen=True)
class Item:
    sku: str
    qty: int = 1


@dataclass
class Cart:
    n: int
    items: set[Item]


async def main():
    is_control = bool(os.environ["CONTROL"])
    lanes = [{"stops": ["Oslo", "Rome" if is_control else "Bern"]}, {"stops": ["Bern", "Oslo"]}]
    items = [{"sku": "c", "qty": 3}, {"sku": "b", "qty": 1} if is_control else {"sku": "b"}, {"sku": "a", "qty": 2}]
    async with keelson.connect() as client:
        for key, model, stored in ("there-and-back", Carrier, {"lanes": lanes}), ("a-default", Cart, {"items": items}):
            await keelson.Keys("", dict).put(client, key, {"n": 1, **stored})

            async def edit(tx):
                value = await keelson.Keys("", model).get(tx, key)
                value.n += 1
                await keelson.Keys("", model).put(tx, key, value)

            try:
                await client.transact(edit)
                print(key, "edited")
            except keelson.KeelsonError as error:
                print(key, "refused:", error)


asyncio.run(main())
