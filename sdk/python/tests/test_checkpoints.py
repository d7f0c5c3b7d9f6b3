import asyncio

from conftest import execute, refused

import keelson

pages = keelson.Counters("pages/")


def count(tx):
    return pages.add(tx, "{r}", 1)


async def test_a_plain_function_checkpoints_from_its_thread(client):
    def scan(_key) -> str:
        return str([client.from_thread(keelson.checkpoint(count)).value for _ in range(2)])

    assert await execute(client, lambda run: run.call("scan", scan)) == "[1, 2]"


async def test_only_a_call_that_is_under_way_can_checkpoint(client):
    with refused("invalid", "only the function of a run.call"):
        await keelson.checkpoint(count)
    returned, left_behind = asyncio.Event(), []

    async def later():
        await returned.wait()
        with refused("lease_lost", "has returned"):
            await keelson.checkpoint(count)

    async def scan(_key) -> None:
        left_behind.append(asyncio.create_task(later()))

    async def note(_tx) -> str:
        with refused("invalid", "only the function of a run.call"):
            keelson.attempt_token()
        return "refused"

    async def code(run):
        await run.call("scan", scan)
        return await run.commit("note", note)

    assert await execute(client, code) == "refused"
    returned.set()
    await left_behind[0]
    assert not await pages.get(client, "{r}")


async def test_a_checkpoint_that_only_reads_keeps_to_the_route_too(client):
    async def scan(_key) -> str:
        with refused("cross_route", "must keep to the run's"):
            await keelson.checkpoint(lambda tx: pages.get(tx, "{other}"))
        return "refused"

    assert await execute(client, lambda run: run.call("scan", scan, max_attempts=1)) == "refused"
