import asyncio
import random
import subprocess
import sys

import pytest
from conftest import eventually, refused, running

import keelson
from keelson import _connection
from keelson._link import Link
from keelson._wire import Response

numbers = keelson.Counters("")


@pytest.mark.parametrize(
    "options",
    [{"addr": "localhost"}, {"addr": "http://localhost:1"}, {"addr": ","}, {"namespace": ""}, {"namespace": "a\r\nb"}, {"token": "a\nb"}],
)
def test_a_bad_setting_is_refused_at_once(options):
    with refused("invalid"):
        keelson.connect(**options)


def test_a_file_that_is_no_certificate_is_refused(tmp_path):
    (tmp_path / "empty").touch()
    for name in ("empty", "absent"):
        with refused("invalid", "CA file"):
            keelson.connect(ca=tmp_path / name)


async def test_an_address_that_says_nothing_is_passed_over(keelson_node):
    sockets = []
    async with await asyncio.start_server(lambda _, socket: sockets.append(socket), "127.0.0.1", 0) as mute:
        async with keelson.connect(f"127.0.0.1:{mute.sockets[0].getsockname()[1]}, {keelson_node}") as client:
            assert await numbers.add(client, "k", 1) == 1
        for socket in sockets:
            socket.close()


async def test_writes_apply_once_though_responses_are_lost_and_tasks_canceled(client, proxy):
    rng, jobs = random.Random(1), keelson.Queue("jobs", int)
    proxy.loses = lambda request, response: request.tag and rng.random() < 0.1

    async def write(own, key):
        for i in range(10):
            async with running(numbers.add(own, f"given up {key} {i}", 1)):
                await asyncio.sleep(0)
            assert await numbers.add(own, key, 1) == i + 1
            async with running(numbers.add(own, f"given up later {key} {i}", 1)):
                await jobs.push(own, i)

    async with keelson.connect(proxy.addr) as own:
        await asyncio.gather(*(write(own, f"k{i}") for i in range(10)))
    assert (await jobs.describe(client)).ready == 100
    assert {entry.value async for entry in numbers.scan(client, prefix="given up")} <= {1}
    assert len(proxy.links) > 1


@pytest.mark.parametrize(("time_ms", "loses", "unknown"), [(1, True, False), (1000, False, False), (1000, True, True)])
async def test_a_write_that_is_too_old_begins_again_only_if_no_copy_can_have_applied(proxy, time_ms, loses, unknown):
    answered = []

    def mislead(request, response):
        answered.extend([request.tag] if request.tag else [])
        response.time_ms = response.time_ms if answered else time_ms
        return loses and answered == [request.tag]

    proxy.loses = mislead
    async with keelson.connect(proxy.addr) as own:
        if unknown:
            with refused("too_old", unknown=True):
                await numbers.add(own, "k", 1)
        assert await numbers.add(own, "k", 1) == 1


async def test_a_client_does_not_go_on_in_another_cluster(client, proxy, caplog):
    def pose_as_another(request, response):
        if response.HasField("layout"):
            response.layout.cluster_id = "another"
        return request.tag

    async def is_refused():
        return "another cluster" in own._connection.dial_problem

    async def warnings():
        return caplog.text.count("If yours has been restored")

    async with keelson.connect(proxy.addr) as own:
        proxy.loses = pose_as_another
        read = asyncio.create_task(numbers.get(own, "k"))
        await eventually(is_refused, True)
        await eventually(warnings, 1)
        write = asyncio.create_task(numbers.add(own, "k", 1))
    for request in (read, write):
        with refused("unavailable", "closed"):
            await request
    assert await numbers.get(client, "k") is None


async def test_waits_beyond_the_bound_keep_nothing_out(client, monkeypatch):
    monkeypatch.setattr(_connection, "_MAX_WAITS", 1)
    quiet, busy = await numbers.watch(client, key="quiet"), await numbers.watch(client, key="busy")
    async with running(quiet.__anext__()):
        change = asyncio.ensure_future(anext(busy))
        await numbers.add(client, "busy", 1)
        assert (await change).value == 1


async def test_a_client_is_not_used_from_another_loop(client):
    with refused("invalid", "event loop"):
        await asyncio.to_thread(asyncio.run, numbers.get(client, "k"))
    with refused("invalid", "use await"):
        client.from_thread(numbers.get(client, "k"))


@pytest.mark.filterwarnings("ignore:Unexpected end-group tag")
async def test_a_link_reads_its_bytes_however_they_are_cut_or_spoiled():
    rng = random.Random(1)
    frames = [Response(layout={"cluster_id": "c"}), Response(), Response(tag=7, cursors=["x" * 300])]
    whole = b"HTTP/1.1 101 Switching Protocols\r\n\r\n" + b"".join(f.ByteSize().to_bytes(4) + f.SerializeToString() for f in frames)
    for spoiled in [False, True] * 300:
        link, data = Link("localhost:1", 4), bytearray(whole)
        response = link.send(7, b"", 1)
        if spoiled:
            data[rng.randrange(70)] = rng.randrange(256)
        while data:
            link.data_received(bytes(data[: (cut := rng.randrange(1, 40))]))
            del data[:cut]
        link.connection_lost(None)
        assert response.done() and (spoiled or response.result() == frames[2])


FORKING = """
import asyncio, os, keelson
async def connect():
    return await keelson.connect()
runner, numbers = asyncio.Runner(), keelson.Counters("")
client = runner.run(connect())
runner.run(numbers.add(client, "k", 1))
if os.fork() == 0:
    try:
        runner.run(numbers.add(client, "k", 10))
    except keelson.KeelsonError as error:
        print(error.code, flush=True)
    os._exit(0)
os.wait()
print(runner.run(numbers.add(client, "k", 100)))
"""


def test_a_forked_process_cannot_write_under_the_ids_of_its_parent(keelson_node):
    assert subprocess.check_output([sys.executable, "-c", FORKING], text=True).split() == ["invalid", "101"]


@pytest.mark.parametrize("empty", [{"tags": {}}, {"status": ""}])
async def test_a_bulk_action_does_not_ignore_an_empty_condition(client, empty):
    with refused("invalid", "give it a value"):
        await client.bulks.terminate("b", {"workflow": "flow", **empty})
