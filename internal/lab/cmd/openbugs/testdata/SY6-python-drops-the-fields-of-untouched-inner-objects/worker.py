"""Older code, whose items lack `discount`. It never touches them."""

import asyncio
from dataclasses import dataclass, make_dataclass
from datetime import datetime

import keelson
import pydantic


@dataclass(frozen=True)
class Item:
    sku: str


class Model(pydantic.BaseModel):
    sku: str


def handle(worker, name, items):
    flow = keelson.Workflow(name, make_dataclass("Cart", [("items", items), ("n", int)]), int)

    async def code(run, state):
        if state.n:
            return state.n
        state.n += 1
        raise flow.continue_as_new(state)

    worker.handle(flow, code)


async def main() -> None:
    async with keelson.connect() as client:
        worker = keelson.Worker(client)
        for name, items in {"list": list[Item], "set": set[Item], "times": dict[datetime, Item], "root": pydantic.RootModel[list[Model]]}.items():
            handle(worker, name, items)
        await worker.run()


asyncio.run(main())
