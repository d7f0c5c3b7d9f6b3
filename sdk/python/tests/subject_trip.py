"""The ops of subject.py that write a trip back."""

import contextlib
import functools
from asyncio import CancelledError
from datetime import datetime
from typing import Annotated

import keelson


@functools.cache
def trip_type(keeps_modes):
    from pydantic import AfterValidator, BaseModel, BeforeValidator  # It would slow the start of every subject.

    class Leg(BaseModel):
        n: int
        mode: Annotated[str, AfterValidator(lambda mode: mode if keeps_modes or mode == "road" else "unknown")]
        at: datetime
        rate: float
        note: Annotated[str, AfterValidator(str.strip)]

    legs = Annotated[list[Leg], BeforeValidator(lambda legs: legs or [])]

    class Trip(BaseModel):
        done: legs
        current: Leg
        ahead: legs
        limit: Annotated[int, BeforeValidator(lambda limit: limit or 0)] = 0

    return Trip


def edited(trip, edits):
    trip = trip.model_copy(deep=True)
    for edit in edits.split():
        match edit:
            case "count":
                trip.current.n += 100
            case "copy":
                trip.done.append(trip.current.model_copy())
            case "reverse":
                trip.ahead.reverse()
            case "unknown" | "barge":
                trip.current.mode = edit
            case "stamp":
                trip.current.note = trip.current.model_dump(mode="json")["at"]
            case "relabel":
                trip.current.mode, trip.current.note = trip.current.note, ""
            case "advance" if trip.ahead:
                trip.done.append(trip.current)
                trip.current = trip.ahead.pop(0)
            case "mark" if trip.ahead:
                trip.ahead[0].n += 1000
            case "delay" if trip.ahead:
                trip.current.at = trip.ahead[0].at
    return trip


async def edit_trip(client, r):
    trips = keelson.Keys("", trip_type(False))

    async def code(tx):
        await trips.put(tx, r["key"], edited(await trips.get(tx, r["key"]), r["value"]))

    if r["action"] == "transaction":
        return await client.transact(code)
    old = await trips.lookup(client, r["key"])
    condition = {"if_version": old.version} if r["action"] == "version" else {"if_value": old.value}
    await trips.put(client, r["key"], edited(old.value, r["value"]), **condition)


async def travel(client, r):
    workflow, version = keelson.Workflow("travel", trip_type(not r["edition"]), str), r["edition"] or 0

    async def code(run, trip):
        await run.wait(keelson.Signal("nudge", str))
        raise workflow.continue_as_new(edited(trip, r["value"]))

    (worker := keelson.Worker(client)).handle(workflow, code, version=version, dropping=r["values"] or ())
    with contextlib.suppress(CancelledError):
        await worker.run()
