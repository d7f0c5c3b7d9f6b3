import asyncio, os
from typing import Annotated
import keelson
from pydantic import AfterValidator, BaseModel, Field

Sorted, Tags = Annotated[list[str], AfterValidator(sorted)], list[str] if os.environ["CONTROL"] else set[str]


class Aliased(BaseModel):
    n: int
    tags: Tags
    route: Sorted = Field(alias="stops")


class Avoid(BaseModel):
    stops: Tags


class SameName(BaseModel):
    n: int
    stops: Sorted
    avoid: Avoid


async def main():
    raw = keelson.Keys("", bytes)
    async with keelson.connect() as client:
        for key, model, rest in ("python-alias", Aliased, '"tags":[]'), ("python-same-name", SameName, '"avoid":{"stops":[]}'):
            await raw.put(client, key, ('{"n":1,"stops":["Oslo","Bern"],%s}' % rest).encode())

            async def edit(tx):
                trip = await keelson.Keys("", model).get(tx, key)
                trip.n += 1
                await keelson.Keys("", model).put(tx, key, trip)

            try:
                await client.transact(edit)
            except keelson.KeelsonError as error:
                assert "reorders" in str(error), error
            print(key, (await raw.get(client, key)).decode())


asyncio.run(main())
