"""An attempt is charged only its own time, and old news permits nothing."""

import asyncio
import socket
import sys
import threading
import time

import pytest
from conftest import execute, flow, running, working

import keelson
from keelson import _brake, _link, _worker_link
from keelson._link import Link
from keelson._wire import Response


@pytest.fixture
def pings(monkeypatch):
    """Has what the worker's pings say. The proxy cannot tell, since it is on the loop that these tests block."""
    said, write = [], _worker_link.WorkerLink._write

    def note(link, tag=0, **message):
        said.extend([message["ping"]] if "ping" in message else [])
        write(link, tag, **message)

    monkeypatch.setattr(_worker_link.WorkerLink, "_write", note)
    return said


def block_for(pings, count):
    until = len(pings) + count
    while len(pings) < until:
        time.sleep(0.005)
    return pings[-1]


async def test_a_ping_names_the_branch_whose_subtask_blocks_the_loop(client, pings):
    async def subtask():
        return block_for(pings, 2)["blocked_by"]

    async def call(_):
        return await asyncio.create_task(subtask())

    async def code(run):
        tags = await run.parallel("both", lambda run: run.call("a", call), lambda run: run.call("b", call))
        return str(len(set(tags) - {0}))

    assert await execute(client, code) == "2"


async def test_a_backlog_is_not_taken_for_a_blocked_loop(client, pings):
    reported = []

    async def code(run):
        before = len(pings)
        ping = block_for(pings, 1)
        reported.append(ping["blocked_ms"] - 250 * (len(pings) - before))
        return "done"

    for i in range(16):
        await flow.start(client, f"{{same}}{i}", None)
    async with working(client, code):
        await asyncio.gather(*(flow.execute(client, f"{{same}}{i}", None) for i in range(16)))
    assert sorted(reported)[-4] <= 1000


async def test_the_coroutine_of_a_lambda_does_not_begin_after_its_clearance(client, pings):
    made, blocked, began, loop = [], threading.Event(), [], asyncio.get_running_loop()

    def block():
        blocked.set()
        block_for(pings, 5)

    async def charge(number):
        began.append(number)

    def make(_):
        made.append(len(made))
        if len(made) == 1:
            loop.call_soon_threadsafe(block)
            blocked.wait()
        return charge(made[-1])

    async def code(run):
        for _ in range(5):  # On a crowded machine the function itself may outlast the clearance, and then counts as under way.
            made.clear(), began.clear(), blocked.clear()
            await run.call("charge", make)
            if began and 0 not in began:
                return "made anew"
        return "began late"

    assert await execute(client, code) == "made anew"


async def test_patience_is_bounded_for_a_worker_and_ends_after_a_calm_minute():
    def ticks_to_leave(link):
        return next(ticks for ticks in range(1000) if link._tick() or link.ended)

    worker, calm = Link("a:1", 64), Link("a:1", 64)
    worker.bound_silence(6, 16)
    calm._upgraded = True
    for _ in range(120):
        calm._tick()
        calm._timer.cancel()
        calm.data_received(bytes(4))
    assert (ticks_to_leave(worker), ticks_to_leave(calm)) == (16, 4)


async def test_a_worker_leaves_a_silent_node_early_only_for_one_that_answers():
    async def ticks_to_leave(another_answers_at):
        link, answers = Link("a:1", 4), asyncio.Event()
        link.bound_silence(6, 16)
        link.await_another = answers.wait
        for ticks in range(1000):
            link._tick()
            link._timer.cancel()
            if link.ended:
                return ticks
            if ticks == another_answers_at:
                answers.set()
            await asyncio.sleep(0)
        return None

    assert [await ticks_to_leave(at) for at in (0, 10, None)] == [6, 12, 16]


async def test_a_call_is_stopped_while_its_news_is_old_and_that_costs_no_attempt(client, monkeypatch):
    attempts = []

    async def charge(key) -> str:
        attempts.append(key)
        if len(attempts) > 1:
            return "again"
        monkeypatch.setattr(_worker_link, "_OLDEST_NEWS_SECONDS", -1)
        try:
            await asyncio.sleep(60)
        finally:
            monkeypatch.undo()
        return "went on"

    assert await execute(client, lambda run: run.call("charge", charge, max_attempts=1)) == "again"


async def test_a_ping_gives_back_the_last_echo(client, pings):
    async def call(_):
        ping = block_for(pings, 2)
        return str(0 < ping["heard_us"] <= ping["clock_us"])

    assert await execute(client, lambda run: run.call("look", call)) == "True"


async def test_a_worker_whose_ticks_are_late_leaves_a_silent_node_by_the_clock():
    worker, client = Link("a:1", 64), Link("a:1", 64)
    worker.bound_silence(6, 16)
    for link in worker, client:
        link._heard_at -= 9
        link._tick()
        link._timer.cancel()
    assert (worker.ended, client.ended) == (True, False)


async def test_a_write_after_a_long_standstill_is_not_dated_by_an_old_frame(proxy, monkeypatch):
    async with keelson.connect(proxy.addr) as client:
        link, clock, losses = client._connection._link, _link.lease_clock, [True]
        proxy.loses = lambda request, _: request.HasField("command") and losses and losses.pop()
        monkeypatch.setattr(_link, "lease_clock", lambda: clock() + 700)
        link._deliver(Response(time_ms=link.time_ms - 700_000))
        assert await keelson.Counters("").add(client, "n", 1) == 1


async def test_a_slow_lookup_outlives_its_dialing(keelson_node, monkeypatch):
    lookups, port = [], keelson_node.split(":")[1]

    async def look_up(*_, **options):
        lookups.append(answer := asyncio.Event())
        await answer.wait()
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", int(port)))]

    async def end_of_round(_):
        lookups[0].set()

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up)
    monkeypatch.setattr(keelson._connection.Backoff, "wait", end_of_round)
    async with keelson.connect(f"localhost:{port}"):
        pass


async def test_a_client_names_its_cluster_when_it_dials_again(proxy):
    async with keelson.connect(proxy.addr) as client:
        client._connection._link.end()
        await keelson.Counters("").get(client, "n")
        assert f"Keelson-Cluster: {client._connection.layout.cluster_id}".encode() in b"".join(proxy.heads)


def compute_beside(pings, spent):
    """It goes by its share of a processor, which a crowded machine does not stretch."""
    for _ in range(20):
        until = time.thread_time() + 0.001
        while time.thread_time() < until:
            sum(range(1000))
        spent.append(len(pings))


NO_HOOK = pytest.mark.xfail(sys.version_info < (3, 12), reason="PT5: no hook reaches a thread that has started")


@pytest.mark.parametrize(("older_than_the_worker", "longest_ms"), [(False, 2000), pytest.param(True, 1000, marks=NO_HOOK)])
async def test_pings_go_on_while_many_threads_compute(client, pings, older_than_the_worker, longest_ms):
    """A node minds a silence of 1 s. On crowded cores a braked one can come near that, so the case that must pass allows twice as much."""
    go, spent = threading.Event(), []

    def start_threads():
        threads = [threading.Thread(target=lambda: go.wait() and compute_beside(pings, spent), daemon=True) for _ in range(200)]
        for thread in threads:
            thread.start()
        return threads

    hook = threading.getprofile()  # An earlier test's worker has left it.
    threading.setprofile(None)
    older = start_threads() if older_than_the_worker else []
    threading.setprofile(hook)

    def call(_) -> str:
        threads = older or start_threads()
        block_for(pings, 3)  # The brake has counted them by then.
        go.set()
        for thread in threads:
            thread.join()
        return ""

    await execute(client, lambda run: run.call("compute", call))
    assert len(set(spent)) > 6, "there were too few pings in 4 s of computing"
    assert max(map(spent.count, set(spent))) < longest_ms, "the threads have computed for too long without a ping"


async def test_pings_go_on_while_many_calls_compute(client, pings):
    runs, begun, all_begun, spent = [str(i) for i in range(200)], set(), threading.Event(), []

    def compute(key) -> str:
        begun.add(key)
        if len(begun) == len(runs):
            all_begun.set()
        all_begun.wait()
        compute_beside(pings, spent)
        return ""

    async with working(client, lambda run: run.call("compute", compute)):
        await asyncio.gather(*(flow.execute(client, run, None) for run in runs))
    assert len(set(spent)) > 6, "there were too few pings in 4 s of computing"


async def test_the_brake_spares_the_threads_of_every_client(client, keelson_node):
    """The consumer's client has no worker."""
    handled, stopped = asyncio.Event(), []

    async def handle(_):
        handled.set()

    async with keelson.connect() as other, working(client, lambda run: run.now()), running(keelson.Queue("q", str).consume(other, handle)):
        await keelson.Queue("q", str).push(other, "job")
        await handled.wait()
        for thread in threading.current_thread(), client._services._thread, other._services._thread:
            stopped += [thread] if _brake.brake._other(thread.ident) else []
        assert not stopped
        assert _brake.brake._other(0), "no thread at all is stopped"


async def test_a_name_is_not_always_dialed_at_its_first_number(client, monkeypatch):
    async def two_numbers(host, port, **_):
        return [(0, 0, 0, "", (f"127.0.0.{last}", port)) for last in (1, 2)]

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", two_numbers)
    assert len({(await client._connection._look_up("nodes:7420"))[0] for _ in range(60)}) == 2


async def test_short_stalls_of_the_link_are_not_charged(proxy):
    """Each read's answer takes 150 ms longer, and the pings show nothing of that."""
    proxy.delays = lambda response: 0.15 * response.worker.HasField("read")

    async def read_all(tx):
        for i in range(24):
            await keelson.Keys("{r}/", str).get(tx, str(i))
        return "read"

    async with keelson.connect(proxy.addr) as client:
        assert await execute(client, lambda run: run.commit("read", read_all, timeout=3, max_attempts=1)) == "read"
