import asyncio
from dataclasses import dataclass
from typing import Any

import pytest
from conftest import refused

import keelson

numbers, texts = keelson.Counters("n/"), keelson.Keys("n/", str)


@pytest.mark.parametrize(
    "options",
    [{"ttl": 0}, {"ttl": -1}, {"ttl": float("inf")}, {"ttl": "1s"}, {"if_version": None}, {"if_value": None}, {"idempotency_key": ""}],
)
async def test_an_option_without_a_value_is_not_taken_for_none(client, options):
    with refused("invalid"):
        await texts.put(client, "k", "v", **options)
    assert await texts.get(client, "k") is None


async def test_numbers_and_names_are_not_mended(client):
    assert await numbers.add(client, "k", 2**63 - 1) == await numbers.get(client, "k") == 2**63 - 1
    for delta in (2**63, 1.5, None):
        with refused("invalid"):
            await numbers.add(client, "k", delta)
    for request in (texts.put(client, "\ud800", "v"), texts.get(client, "\ud800"), texts.put(client, "k", "v", idempotency_key="\ud800")):
        with refused("invalid"):
            await request


async def test_a_scan_has_every_page(client):
    await asyncio.gather(*(numbers.put(client, f"{i:04}", i) for i in range(1100)))
    assert [entry.value async for entry in numbers.scan(client, after="0002")] == list(range(3, 1100))


async def test_a_watch_stays_before_a_change_that_it_cannot_decode(client):
    watch = await numbers.watch(client)
    for value in ("1", "two", "3"):
        await texts.put(client, "k", value)
    assert (await anext(watch)).value == 1
    for again in (watch, watch, await numbers.watch(client, cursor=watch.cursor)):
        with pytest.raises(keelson.DecodeError):
            await anext(again)
    watch.skip()
    watch.skip()
    assert (await anext(watch)).value == 3


async def test_a_watch_goes_on_after_a_time_out(client):
    watch = await numbers.watch(client, key="k")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(watch), 0.05)
    await numbers.put(client, "k", 1)
    assert (await anext(watch)).value == 1


async def test_older_code_does_not_erase_a_field(client):
    @dataclass
    class Account:
        points: int

    newer, older = keelson.Keys("", Any), keelson.Keys("", Account)
    version = await newer.put(client, "k", {"points": 10, "frozen": False})

    async def add_point(tx, **options):
        await older.put(tx, "k", Account((await older.get(tx, "k")).points + 1), **options)

    for write in (client.transact(add_point), older.put(client, "k", Account(11), if_version=version)):
        with refused("invalid", 'erase its field "frozen"'):
            await write
    await client.transact(lambda tx: add_point(tx, dropping=["frozen"]))
    assert await newer.get(client, "k") == {"points": 11}


async def test_a_value_with_gos_bytes_is_the_same_value(client):
    value, from_go = (
        {"a": 'Smith & "1e-07"', "b": [0.00005, 1e17, 1e-7]},
        rb'{"a":"Smith \u0026 \"1e-07\"","b":[0.00005,100000000000000000,1e-7]}',
    )
    raw, typed = keelson.Keys("", bytes), keelson.Keys("", dict[str, str | list[float]])
    version = await raw.put(client, "k", from_go, idempotency_key="once")
    assert await typed.put(client, "k", value, idempotency_key="once") == version
    with refused("idempotency_mismatch"):
        await typed.put(client, "k", {"a": "&"}, idempotency_key="once")
    with refused("conflict"):
        await typed.put(client, "k", {}, if_value={"a": "&"})
    await typed.put(client, "k", {}, if_value=value)
    await raw.put(client, "k", b'{"a":null}')
    await client.transact(lambda tx: typed.put(tx, "k", {}, if_value={"a": []}))


async def test_with_a_codec_a_counters_delete_is_like_any_other(keelson_node):
    class Codec:
        encode = decode = digest = bytes

    async with keelson.connect(codec=Codec()) as client:
        await keelson.Keys("", int).delete(client, "k", idempotency_key="once")
        await keelson.Counters("").add(client, "k", 1)
        await keelson.Counters("").delete(client, "k", idempotency_key="once")
        assert await keelson.Counters("").get(client, "k") == 1


async def test_a_keyed_write_of_nothing_repeats_gos(client):
    version = await keelson.Keys("", bytes).put(client, "k", b"{}", idempotency_key="once")
    assert await keelson.Keys("", None).put(client, "k", None, idempotency_key="once") == version
    with refused("idempotency_mismatch"):
        await keelson.Keys("", str).put(client, "k", "", idempotency_key="once")
    job = await keelson.Queue("q", bytes).push(client, b"{}", idempotency_key="push")
    assert await keelson.Queue("q", None).push(client, None, idempotency_key="push") == job
    offset = await keelson.Streams("", bytes).append_all(client, "s", [b"{}"] * 2, idempotency_key="append")
    assert await keelson.Streams("", None).append_all(client, "s", iter([None] * 2), idempotency_key="append") == offset


async def test_a_keyed_swap_of_what_go_has_written_applies_once_and_a_conflict_stays_one(client):
    raw, loads = keelson.Keys("", bytes), keelson.Keys("", dict)
    old, new = {"shipper": "Smith & Sons"}, {"shipper": "Jones & Co"}
    await raw.put(client, "k", rb'{"shipper":"Smith \u0026 Sons"}')
    version = await loads.put(client, "k", new, if_value=old, idempotency_key="first")
    assert await loads.put(client, "k", new, if_value=old, idempotency_key="first") == version
    with refused("conflict"):
        await loads.put(client, "k", new, if_value=old, idempotency_key="second")
    await raw.put(client, "k", rb'{"shipper":"Smith \u0026 Sons"}')
    with refused("conflict"):
        await loads.put(client, "k", new, if_value=old, idempotency_key="second")
    await raw.put(client, "k", b'{ "shipper": "Smith & Sons" }')
    with refused("invalid", "another spelling"):
        await loads.put(client, "k", new, if_value=old, idempotency_key="third")


async def test_a_keyed_swap_that_is_refused_for_its_spelling_gives_advice_that_works(client):
    raw, loads = keelson.Keys("", bytes), keelson.Keys("", dict)
    old, new = {"state": "open"}, {"state": "booked"}
    for key in "ab":
        version = await raw.put(client, key, b'{"state": "open"}')
        with refused("invalid", "take a new one, and use if_version or transact_once"):
            await loads.put(client, key, new, if_value=old, idempotency_key=key)
    await client.transact_once("new{a}", lambda tx: loads.put(tx, "a", new, if_value=old))
    await loads.put(client, "b", new, if_version=version, idempotency_key="new")
    assert [await loads.get(client, key) for key in "ab"] == [new, new]


@pytest.mark.parametrize("first", [b'{"shipper":"Smith & Sons"}', rb'{"shipper":"Smith \u0026 Sons"}'])
async def test_the_repeat_of_a_keyed_swap_gets_the_first_answer_however_the_old_value_has_come_back(client, first):
    raw, loads = keelson.Keys("", bytes), keelson.Keys("", dict)
    old, new = {"shipper": "Smith & Sons"}, {"shipper": "Jones & Co"}
    await raw.put(client, "k", first)
    version = await loads.put(client, "k", new, if_value=old, idempotency_key="book")
    for back in (b'{ "shipper": "Smith & Sons" }', b'{"shipper":"Smith & Sons"}', rb'{"shipper":"Smith \u0026 Sons"}'):
        await raw.put(client, "k", back)
        assert await loads.put(client, "k", new, if_value=old, idempotency_key="book") == version
        assert await loads.get(client, "k") == old
