import asyncio
import contextlib
import contextvars

import pytest
from conftest import refused

import keelson

numbers, blobs = keelson.Counters("{t}/"), keelson.Keys("{t}/", bytes)


async def test_swaps_on_a_busy_key_all_count(client):
    async def swap(tx):
        await numbers.put(tx, "k", (await numbers.get(tx, "k") or 0) + 1)

    async def swap_by_version(tx):
        await numbers.get(tx, "k")
        entry = await numbers.lookup(tx, "k")
        await numbers.put(tx, "k", entry.value + 1, if_version=entry.version)
        return entry.version

    await numbers.put(client, "k", 0)
    *_, version = await asyncio.gather(*(client.transact(swap) for _ in range(50)), client.transact(swap_by_version))
    assert await numbers.get(client, "k") == 51
    assert version < 2**53


async def write_through_the_client(client, tx):
    with contextlib.suppress(keelson.KeelsonError):
        await numbers.add(client, "k", 1)


async def write_from_a_thread(client, tx):
    await asyncio.to_thread(lambda: client.from_thread(numbers.add(client, "k", 1)))


async def overwrite_an_unchecked_read(client, tx):
    await numbers.put(tx, "k", await numbers.get(client, "k") or 1)


async def overwrite_an_unchecked_scan(client, tx):
    await numbers.put(tx, "k", len([entry async for entry in numbers.scan(client, prefix="k")]))


async def leave_a_task_behind(client, tx):
    asyncio.create_task(numbers.add(tx, "k", 1)).add_done_callback(asyncio.Task.exception)


async def use_an_answer_early(client, tx):
    return (await numbers.add(tx, "k", 1)).value


async def catch_a_bad_value(client, tx):
    with contextlib.suppress(keelson.KeelsonError):
        await numbers.put(tx, "k", "one")


@pytest.mark.parametrize("mistake", [
    write_through_the_client, write_from_a_thread, overwrite_an_unchecked_read, overwrite_an_unchecked_scan, leave_a_task_behind,
    use_an_answer_early, catch_a_bad_value,
])  # fmt: skip
async def test_a_mistake_fails_the_whole_transaction(client, mistake):
    async def code(tx):
        await numbers.add(tx, "beside", 1)
        await mistake(client, tx)

    with refused("invalid"):
        await client.transact(code)
    assert [entry async for entry in numbers.scan(client)] == []


async def fail(tx):
    raise AssertionError


async def overflow(tx):
    for i in range(5):
        await blobs.put(tx, f"large{i}", bytes(1_000_000))


@pytest.mark.parametrize("ending", [fail, overflow])
async def test_an_ending_that_rests_on_a_stale_read_does_not_count(client, ending):
    has_read, is_spoiled = asyncio.Event(), asyncio.Event()

    async def code(tx):
        if value := await numbers.get(tx, "k"):
            return value
        has_read.set()
        await is_spoiled.wait()
        await ending(tx)

    transaction = asyncio.create_task(client.transact(code))
    await has_read.wait()
    await numbers.put(client, "k", 7)
    is_spoiled.set()
    assert await transaction == 7


async def test_a_transaction_that_is_too_large_is_refused(client):
    with refused("too_large"):
        await client.transact(overflow)


async def test_an_empty_idempotency_key_is_refused(client):
    with refused("invalid"):
        await client.transact_once("", fail)


async def test_a_busy_key_that_was_read_out_of_turn_is_read_again_in_turn(client, proxy):
    wishes = []

    def call_it_busy(request, response):
        if request.query.get.key == "{t}/truck":
            wishes.append(keelson._wire.word(request.query, "turn", "TURN_"))
            response.reply.busy = wishes[-1] == "not_yet"

    async def code(tx):
        await numbers.put(tx, "truck", await numbers.get(tx, "tariff") + (await numbers.get(tx, "truck") or 0))

    proxy.loses = call_it_busy
    await numbers.put(client, "tariff", 3)
    async with keelson.connect(proxy.addr) as own:
        await own.transact(code)
    assert (wishes[0], wishes[-1], await numbers.get(client, "truck")) == ("not_yet", "after_conflict", 3)


async def test_a_put_does_not_round_a_number_that_it_has_read(client):
    accounts = keelson.Keys("{t}/", dict)

    async def visit(tx):
        await accounts.put(tx, "k", await accounts.get(tx, "k") | {"visits": 2})

    await blobs.put(client, "k", b'{"rate":0.1234567890123456789,"fee":1.50,"id":12345678901234567891,"visits":1}')
    await client.transact(visit)
    assert await blobs.get(client, "k") == b'{"fee":1.5,"id":12345678901234567891,"rate":0.1234567890123456789,"visits":2}'


async def test_reads_beyond_what_one_command_can_judge_are_confirmed_too(client):
    for i in range(34):
        await blobs.put(client, str(i), bytes(1_000_000))

    async def read(tx):
        for i in range(34):
            await blobs.get(tx, str(i))
        if (first := await numbers.get(tx, "k")) is None:
            await asyncio.create_task(numbers.put(client, "k", 1), context=contextvars.Context())
        return first

    assert await client.transact(read) == 1
