"""The ops of subject.py that read a value only in part."""

import asyncio
import contextlib

import keelson


def tally_type(r):
    import pydantic  # It would slow the start of every subject.

    config = {"extra": "allow" if r["rest"] else "ignore"}
    inner = pydantic.create_model("Inner", __config__=config, a=(int, ...))
    return pydantic.create_model("Tally", __config__=config, n=(int, ...), inner=(inner, ...))


def bumped(tally):
    tally.n += 1
    tally.inner.a += 1
    return tally


async def bump(client, r):
    tallies = keelson.Keys("", tally_type(r))

    async def code(scope, **condition):
        await tallies.put(scope, r["key"], bumped(await tallies.get(scope, r["key"])), dropping=r["values"] or (), **condition)

    await (client.transact(code) if r["ifVersion"] is None else code(client, if_version=r["ifVersion"]))


async def serve_tally(client, r):
    workflow = keelson.Workflow("tally", tally_type(r), str)

    async def code(run, tally):
        if not tally.n:
            raise workflow.continue_as_new(bumped(tally))
        await run.wait(keelson.Signal("nudge", str))
        return "done"

    (worker := keelson.Worker(client)).handle(workflow, code, version=r["edition"] or 0, dropping=r["values"] or ())
    with contextlib.suppress(asyncio.CancelledError):
        await worker.run()
