import asyncio
import threading
from datetime import UTC, datetime, timedelta

import pytest
from conftest import eventually, refused, running

import keelson

events = keelson.Streams("e/", int)


async def trim(client, stream):
    async def is_empty():
        info = await events.describe(client, stream)
        return info.first == info.end

    await events.retain(client, stream, max_age=0.001)
    await eventually(is_empty, True)
    await events.retain(client, stream, max_age=0, max_bytes=0)


async def test_a_handlers_error_ends_the_member_before_its_record(client):
    await events.append_all(client, "s", [1, 0, 2])
    with pytest.raises(ZeroDivisionError):
        await events.consume(client, "g", lambda record: 1 / record.value, streams=["s"], lease=600)
    await eventually(lambda: events.describe_group(client, "g"), [keelson.GroupStream("s", 1, None)])
    with refused("invalid", "lacks the prefix"):
        await keelson.Streams("other/", int).consume(client, "g", print, streams=["s"])


async def test_a_group_that_has_handled_nothing_is_told_of_lost_records(client):
    await events.append(client, "s", 0)
    with pytest.raises(ZeroDivisionError):
        await events.consume(client, "g", lambda record: 1 / record.value, streams=["s"], lease=600)
    await trim(client, "s")
    await events.append(client, "s", 7)
    with refused("truncated"):
        await events.consume(client, "g", print, lease=600)
    handled = asyncio.Queue()
    async with running(events.consume(client, "g", handled.put, skip_truncated=True)):
        assert (await handled.get()).value == 7


async def test_a_member_that_is_stopping_syncs_while_its_handler_blocks_the_loop(client, monkeypatch):
    synced, sync, began = threading.Semaphore(0), keelson._group._Member._sync, asyncio.Event()

    async def counted(member, **change):
        assigned = await sync(member, **change)
        if change.get("stopping"):
            synced.release()
        return assigned

    async def handle(record):
        began.set()
        await asyncio.to_thread(synced.acquire)
        for _ in range(3):
            synced.acquire()

    monkeypatch.setattr(keelson._group._Member, "_sync", counted)
    monkeypatch.setattr(keelson._group, "_MAX_SYNC_GAP", 0.01)
    await events.append_all(client, "s", [1, 2])
    async with running(events.consume(client, "g", handle, streams=["s"], lease=600, stop_timeout=600)):
        await began.wait()
    await eventually(lambda: events.describe_group(client, "g"), [keelson.GroupStream("s", 1, None)])


async def test_members_share_streams_and_hand_them_over_in_order(client):
    seen = {"a": [], "b": []}

    async def handle(record):
        seen[record.stream].append(record.value)

    async def owners():
        for stream in seen:
            await events.append(client, stream, await events.end(client, stream))
        return len({each.owner for each in await events.describe_group(client, "g")} - {None}) if any(seen.values()) else 0

    async def is_caught_up():
        return all([len(values) >= await events.end(client, stream) for stream, values in seen.items()])

    async with running(events.consume(client, "g", handle, streams=list(seen), lease=600)):
        await eventually(owners, 1)
        async with running(events.consume(client, "g", handle, lease=600)):
            await eventually(owners, 2)
        await eventually(is_caught_up, True)
    assert all(values == list(range(len(values))) for values in seen.values())


async def test_a_follower_passes_over_what_comes_before_its_time(client):
    since = datetime.now(UTC) + timedelta(seconds=0.3)
    first = asyncio.ensure_future(anext(events.follow(client, "s", since=since)))
    while not first.done():
        await events.append(client, "s", 0)
        await asyncio.wait([first], timeout=0.05)
    assert first.result().offset == min([record.offset async for record in events.read(client, "s") if record.time >= since])


async def test_a_follower_from_a_time_is_told_that_retention_has_overtaken_it(client, proxy):
    has_looked = asyncio.Event()
    proxy.loses = lambda request, response: has_looked.is_set() or (response.reply.HasField("read") and has_looked.set())
    async with keelson.connect(proxy.addr) as own:
        first = asyncio.ensure_future(anext(events.follow(own, "s", since=datetime.fromtimestamp(1, UTC))))
        await has_looked.wait()
        await events.append(client, "s", 1)
        await trim(client, "s")
        await events.append(client, "s", 2)
        proxy.loses = lambda *_: False
        with refused("truncated"):
            await first


async def test_one_text_is_not_taken_for_a_list(client):
    with refused("invalid"):
        await keelson.Streams("", str).append_all(client, "s", "abc")
    with refused("invalid"):
        await events.consume(client, "g", print, streams="abc")
