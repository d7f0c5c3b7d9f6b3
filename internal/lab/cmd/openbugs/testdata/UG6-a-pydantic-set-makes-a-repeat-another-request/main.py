import asyncio, os
from dataclasses import dataclass
import keelson, pydantic


class Model(pydantic.BaseModel):
    tags: set[str]


@dataclass
class Plain:
    tags: set[str]


async def main():
    Load = Plain if os.environ["CONTROL"] else Model
    load = Load(tags={"cold", "urgent", "fragile", "hazmat"})
    async with keelson.connect() as client:
        for way, write in {
            "start": lambda: keelson.Workflow("book", Load, None).start(client, "b1", load),
            "keyed-put": lambda: keelson.Keys("", Load).put(client, "load", load, idempotency_key="k"),
        }.items():
            try:
                await write()
            except keelson.KeelsonError as error:
                print(way, error)


asyncio.run(main())
