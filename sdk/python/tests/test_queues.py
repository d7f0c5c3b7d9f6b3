import asyncio
import threading
import time

import pytest
from conftest import eventually, refused, running

import keelson
from keelson import QueueInfo, _wire

jobs, numbers = keelson.Queue("jobs", int), keelson.Counters("")
EMPTY, ONE_READY = QueueInfo(0, 0, 0, 0, 0), QueueInfo(1, 0, 0, 0, 0)


@pytest.fixture
def extensions(monkeypatch):
    """Gets a token for each extension that a node has granted."""
    granted, extend = threading.Semaphore(0), keelson._consumer._extend

    async def counted(*arguments):
        if kept := await extend(*arguments):
            granted.release()
        return kept

    monkeypatch.setattr(keelson._consumer, "_extend", counted)
    monkeypatch.setattr(keelson._consumer.Consumer, "_until_extension", lambda *_: 0.01)
    return granted


@pytest.mark.parametrize("way", ["blocks the loop", "computes on the loop", "computes on a thread", "is in its codec"])
async def test_a_lease_is_extended_while_a_handler(keelson_node, extensions, way):
    def outlast_extensions(data=b""):
        for _ in range(3):
            while not extensions.acquire(blocking="computes" not in way):
                sum(range(1000))
        return data

    async def on_the_loop(job):
        if "loop" in way:
            outlast_extensions()

    class Slow:
        encode = digest = staticmethod(bytes)
        decode = staticmethod(outlast_extensions)

    async with keelson.connect(codec=Slow() if "codec" in way else None) as client:
        await jobs.push(client, 1, max_attempts=1)
        async with running(jobs.consume(client, outlast_extensions if "thread" in way else on_the_loop, lease=600)):
            await eventually(lambda: jobs.describe(client), EMPTY)


async def test_plain_handlers_run_side_by_side_and_can_use_the_client(client):
    together = threading.Barrier(3)

    def handle(job):
        together.wait()
        client.from_thread(numbers.add(client, "sum", job.payload))

    for payload in (1, 2, 4):
        await jobs.push(client, payload)
    async with running(jobs.consume(client, handle, lease=600)):
        await eventually(lambda: numbers.get(client, "sum"), 7)


async def test_a_coroutine_that_a_plain_handler_returns_is_awaited(client):
    await jobs.push(client, 5)
    async with running(jobs.consume(client, lambda job: numbers.add(client, "sum", job.payload), lease=600)):
        await eventually(lambda: jobs.describe(client), EMPTY)
        assert await numbers.get(client, "sum") == 5


class Unprintable(Exception):
    def __str__(self):
        raise TypeError

    def __bool__(self):
        return False


@pytest.mark.parametrize(
    ("error", "text"),
    [(ValueError("\ud800" + "é" * 9000), "?éé"), (Unprintable(), "Unprintable"), (asyncio.CancelledError(), "CancelledError")],
    ids=["long", "unprintable", "canceled"],
)
async def test_any_error_fails_the_attempt(client, error, text):
    def handle(job):
        raise error

    await jobs.push(client, 1, max_attempts=1)
    async with running(jobs.consume(client, handle, lease=600)):
        await eventually(lambda: jobs.describe(client), QueueInfo(0, 0, 0, 1, 0))
    assert [job.last_error[: len(text)] async for job in jobs.dead(client)] == [text]
    for which in ({}, {"job_id": ""}, {"job_id": "1@a", "all": True}):
        with refused("invalid"):
            await jobs.discard(client, **which)


@pytest.mark.parametrize("way", ["a time-out", "a second cancel", "a close"])
async def test_a_thread_that_is_cut_short_costs_no_attempt(keelson_node, client, way):
    began = threading.Event()

    def handle(job):
        began.set()
        while True:
            keelson.check_canceled()
            time.sleep(0.01)

    await jobs.push(client, 1, max_attempts=1)
    async with keelson.connect() as own:
        consumer = asyncio.create_task(jobs.consume(own, handle, lease=600, stop_timeout=600 if "second" in way else 0))
        await asyncio.to_thread(began.wait)
        while way != "a close" and consumer.cancel():
            await asyncio.wait([consumer], timeout=0.01 if "second" in way else None)
        if way != "a close":
            await eventually(lambda: jobs.describe(client), ONE_READY)
    assert consumer.cancelled() == (way != "a close")
    assert (await jobs.pop(client, lease=600)).attempt == 1


async def test_a_handler_that_is_cut_short_by_its_lease_uses_an_attempt(client, extensions, monkeypatch):
    attempts = []

    async def extend_until_it_begins(*_):
        return not attempts

    async def handle(job):
        attempts.append(job.attempt)
        if len(attempts) == 1:
            await asyncio.Event().wait()

    async def is_settled():
        return await jobs.describe(client) in (EMPTY, QueueInfo(0, 0, 0, 1, 0))

    monkeypatch.setattr(keelson._consumer, "_extend", extend_until_it_begins)
    await jobs.push(client, 1, max_attempts=1)
    async with running(jobs.consume(client, handle, lease=600)):
        await eventually(is_settled, True)
    assert attempts == [1]


async def test_a_job_that_the_codec_cannot_open_loses_no_attempt(keelson_node):
    class Flaky:
        encode = digest = staticmethod(bytes)
        failures = 2

        def decode(self, data):
            self.failures -= 1
            return data if self.failures < 0 else {}["the key"]

    async with keelson.connect(codec=Flaky()) as client:
        await jobs.push(client, 1, max_attempts=1)
        with pytest.raises(keelson.CodecError):
            await jobs.pop(client, lease=600)
        handled = asyncio.Queue()
        async with running(jobs.consume(client, handled.put, lease=600)):
            assert (await handled.get()).attempt == 1


async def test_a_job_whose_lease_was_lost_on_its_way_is_not_handed_out(client, proxy, monkeypatch):
    leases = []

    def suspend_the_machine(request, response):
        popped = [job for result in response.reply.results for job in result.pop.jobs]
        if popped and not leases:
            leases.append(popped[0].lease)
            popped[0].lease = "1:" + popped[0].id
            monkeypatch.setattr(_wire, "_wall_clock_lead", _wire._wall_clock_lead + 3600)

    proxy.loses = suspend_the_machine
    for payload in (1, 2):
        await jobs.push(client, payload, route="r")
    async with keelson.connect(proxy.addr) as own:
        assert (await jobs.pop_from(own, "r", lease=600)).payload == 2
        assert await jobs.pop_from(own, "r") is None


async def test_a_consumer_with_a_mistake_fails_at_once(client):
    for options in ({"concurrency": 0}, {"lease": 0}, {"route": ""}, {"route": "a\n"}):
        with refused("invalid"):
            await jobs.consume(client, print, **options)
    with refused("invalid"):
        await keelson.Queue("a\n", int).consume(client, print)


async def test_a_job_is_not_acked_before_the_coroutine_that_its_handler_returns_has_run(client):
    handled = asyncio.Queue()

    async def wrapper(job):
        return handled.put(job.payload)

    await jobs.push(client, 1)
    async with running(jobs.consume(client, wrapper)):
        await eventually(lambda: jobs.describe(client), keelson.QueueInfo(0, 0, 0, 0, 0))
    assert handled.get_nowait() == 1


async def test_an_undelivered_message_that_is_popped_says_what_it_was(client):
    await keelson.Workflow("flow", None, str).start(client, "r", None)
    await keelson.Signal("paid", int).send(client, "r", 500)
    await client.runs.terminate("r")
    await eventually(lambda: keelson.undelivered.redrive(client, all=True), 1)
    assert (await keelson.undelivered.pop(client)).undelivered.signal == "paid"


async def test_an_empty_queue_is_empty_however_often_the_link_breaks(proxy):
    losses = [False, True] * 3
    proxy.loses = lambda request, _: request.HasField("command") and losses and losses.pop()
    async with keelson.connect(proxy.addr) as client:
        assert await jobs.pop_from(client, "r") is None


async def test_a_handler_that_waits_in_from_thread_is_cut_short(client):
    begun, cleaned_up = asyncio.Event(), []

    async def hang():
        begun.set()
        await asyncio.sleep(60)

    def handle(_):
        try:
            client.from_thread(hang())
        except asyncio.CancelledError:
            cleaned_up.append(client.from_thread(jobs.describe(client)))
            raise

    await jobs.push(client, 1)
    async with running(jobs.consume(client, handle, stop_timeout=0)):
        await begun.wait()
    assert cleaned_up and (await jobs.pop(client)).attempt == 1


async def test_a_job_whose_lease_runs_out_on_its_way_keeps_its_attempt(client, monkeypatch):
    extend, late = keelson._consumer._extend, [True]

    async def once_after_the_lease(connection, job, _):
        if late and late.pop():
            await eventually(lambda: jobs.describe(client), QueueInfo(0, 0, 0, 1, 0))
        return await extend(connection, job, 600_000)

    times = iter([0, 1])
    monkeypatch.setattr(keelson._consumer, "lease_clock", lambda: next(times, 1))
    monkeypatch.setattr(keelson._consumer, "_extend", once_after_the_lease)
    await jobs.push(client, 1, route="r", max_attempts=1)
    async with asyncio.timeout(60):
        assert (await jobs.pop(client, route="r", lease=0.1)).attempt == 1


async def test_an_unseen_job_gets_its_attempt_back_after_an_outage(client, proxy, monkeypatch):
    monkeypatch.setattr(keelson._connection, "_CLEAN_UP_SECONDS", 0)
    await jobs.push(client, 1, max_attempts=1)
    async with keelson.connect(proxy.addr) as own, asyncio.timeout(60):
        job = await jobs.pop(own, lease=600)
        own._connection._link.end()
        keelson._consumer.give_back(own._connection, [job])
        assert (await jobs.pop(client)).attempt == 1
