import asyncio
import json
import pickle
from pathlib import Path

import pytest
from conftest import refused, working
from google.protobuf.json_format import ParseDict

import keelson
from keelson._wire import _message
from keelson.payload import Sealer
from keelson.runs import failure_of

flow = keelson.Workflow("flow", int, int)
VECTORS = json.loads((Path(__file__).parents[2] / "conformance/testdata/vectors.json").read_bytes())


@pytest.mark.parametrize("vector", VECTORS["failures"])
def test_a_failure_has_the_codes_of_the_vectors(vector):
    failure = failure_of(Sealer(None), ParseDict(vector["failure"], _message("Failure")()))
    assert all(map(failure.has, vector.get("is", ()))) and not any(map(failure.has, vector.get("isNot", ())))
    assert failure.code == vector.get("code")


def test_an_error_can_cross_to_another_process():
    assert pickle.loads(pickle.dumps(keelson.KeelsonError("conflict", "no", True))).outcome_unknown


async def test_a_wait_that_is_repeated_keeps_to_its_run(client, proxy):
    has_looked = asyncio.Event()
    proxy.loses = lambda request, response: has_looked.is_set() or (response.reply.HasField("run") and has_looked.set())
    await flow.start(client, "r", 1)
    async with keelson.connect(proxy.addr) as own:
        result = asyncio.create_task(flow.result(own, "r"))
        await has_looked.wait()
        await flow.start(client, "r", 2, if_running="replace")
        proxy.loses = lambda *_: False
        with pytest.raises(keelson.Failure) as caught:
            await result
    assert caught.value.kind == "terminated"


async def test_an_execute_that_has_started_its_run_is_not_called_unapplied(proxy):
    has_started = asyncio.Event()
    proxy.loses = lambda request, response: response.reply.results and has_started.set()
    async with keelson.connect(proxy.addr) as own:
        result = asyncio.create_task(flow.execute(own, "r", 1))
        await has_started.wait()
        await own.runs.describe("r")
    with refused("unavailable", unknown=True):
        await result


async def test_an_empty_argument_removes_or_widens_nothing(client):
    await flow.schedule(client, "s", "@yearly", 1)
    await flow.start(client, "r", 1)
    for request in (flow.schedule(client, "s", "", 1), client.runs.terminate("r", uid=""), flow.start(client, "r", 1, if_running="typo")):
        with refused("invalid"):
            await request
    assert [schedule.name async for schedule in client.runs.schedules()] == ["s"]
    assert [run.status async for run in client.runs.list(workflow="flow")] == ["ready"]


async def test_a_result_that_does_not_decode_says_that_its_run_may_have_applied(client):
    async def greet(run):
        return "hello"

    async with working(client, greet):
        with pytest.raises(keelson.DecodeError) as caught:
            await keelson.Workflow("flow", None, int).execute(client, "r", None)
    assert caught.value.outcome_unknown


class Reversing:
    encode = decode = digest = staticmethod(lambda data: data[::-1])


async def test_a_start_is_known_as_a_repeat_by_a_client_with_a_new_codec(client):
    courier = keelson.Workflow("courier", str, None)
    first = await courier.start(client, "r", "pears")
    async with keelson.connect(codec=Reversing()) as with_key:
        assert await courier.start(with_key, "r", "pears") == keelson.Started(first.uid, False)
        for input, policy in ("plums", None), ("pears", "fail"):
            with refused("already_exists"):
                await courier.start(with_key, "r", input, if_running=policy)


async def test_a_counters_delete_has_no_digest_by_which_an_older_cluster_would_take_it_for_another(proxy):
    requests = []
    proxy.sees = requests.append
    async with keelson.connect(proxy.addr, codec=Reversing()) as client:
        await keelson.Counters("").delete(client, "k", idempotency_key="once")
    assert {request.command.request_digest for request in requests if request.command.idempotency_key} == {b""}
