import asyncio
import contextlib
import contextvars
import gc
import threading
import time
import weakref
from dataclasses import dataclass

import pytest
from conftest import await_block, await_status, eventually, execute, flow, working

import keelson
from keelson._branch import Branch

nudge, counts = keelson.Signal("nudge", str), keelson.Counters("")


@dataclass
class Sum:
    total: keelson.Pending[int]


async def add(tx, name="n") -> "Sum":
    return Sum(await counts.add(tx, name, 1))


async def test_a_replay_gives_what_the_first_activation_got_and_logs_nothing(client, caplog):
    seen = []

    async def code(run):
        run.logger.warning("begun")
        got = await run.now(), (await run.random()).random(), (await run.commit("add", add)).total.value
        seen.append((*got, await run.parallel("both", lambda run: run.call("a", lambda key: [key]), lambda run: run.now())))
        return await run.wait(nudge)

    await flow.start(client, "r", None)
    async with working(client, code):
        await await_status(client, "waiting")
    assert "begun" in caplog.text
    caplog.clear()
    await nudge.send(client, "r", "go")
    assert await execute(client, code) == "go"
    assert len(seen) > 1 and all(each == seen[0] for each in seen) and seen[0][2] == 1 and "begun" not in caplog.text


async def gathers(run):
    await asyncio.gather(run.now(), run.now(), return_exceptions=True)


async def forgets(run):
    run.commit("add", add).close()


async def nests(run):
    with contextlib.suppress(Exception):
        await run.call("outer", lambda _: run.commit("add", add))


async def shares(run):
    with contextlib.suppress(Exception):
        await run.parallel("both", lambda _: run.commit("add", add))


async def times_out(run):
    async with asyncio.timeout(1):
        await run.commit("add", add)


async def takes_a_question_for_true(run):
    if run.version_at_least(0):
        await run.commit("add", add)


async def overwrites(tx):
    await counts.put(tx.outbox, "n", await counts.get(tx, "n") or 1)


def unstorable_details(_):
    raise keelson.PermanentError("no", code="odd", details={1})


def catching(step):
    async def code(run):
        with contextlib.suppress(BaseException):
            await step(run)
        await run.commit("add", add)

    return code


@pytest.mark.parametrize(
    ("code", "why"),
    [
        (lambda run: asyncio.sleep(0), "not a step"),
        (gathers, "not a step"),
        (forgets, "without awaiting"),
        (nests, "not its caller's"),
        (shares, "not its caller's"),
        (times_out, "task"),
        (takes_a_question_for_true, "must be awaited"),
        (catching(lambda run: run.commit("c", overwrites)), "outbox"),
        (catching(lambda run: run.call("c", lambda _: {1}, max_attempts=1)), "cannot be stored"),
        (catching(lambda run: run.call("c", lambda key: key.uper(), max_attempts=1)), "uper"),
        (catching(lambda run: run.call("c", unstorable_details)), "cannot be stored"),
        (catching(lambda run: run.call("c", str, retries=1)), "no option 'retries'"),
        (catching(lambda run: run.sleep("s", "1h")), "duration"),
    ],
)
async def test_a_mistake_blocks_the_run_until_the_code_is_mended(client, code, why):
    async def blocked():
        failure = (await client.runs.describe("r")).failure
        if failure is None or failure.kind != "panic":
            return False
        assert why in str(failure)
        return True

    async def mended(run):
        for name in begun:  # Such a call may have had its effect, so the code cannot drop it.
            await run.call(name, str)
        return "mended"

    await flow.start(client, "r", None)
    async with working(client, lambda run: returning(code(run), "")):
        await eventually(blocked, True)
    begun = [step.name for step in (await client.runs.describe("r")).open_steps if step.kind == "call"]
    assert await execute(client, mended) == "mended"
    assert await counts.get(client, "n") is None


async def returning(work, result):
    await work
    return result


async def test_a_failure_keeps_the_codes_of_all_branches_and_compensations(client):
    def fail(_, code):
        raise OSError("wrapped") from keelson.PermanentError("no", code=code, details={"of": code})

    async def code(run):
        run.compensate(lambda run: run.call("undo", fail, "c"))
        await run.parallel("both", lambda run: run.call("a", fail, "a"), lambda run: run.call("b", fail, "b"))

    async with working(client, code):
        with pytest.raises(keelson.Failure) as caught:
            await flow.execute(client, "r", None)
    assert [caught.value.details(code) for code in "abc"] == [{"of": code} for code in "abc"]


async def test_a_failure_with_too_many_codes_keeps_the_first(client):
    async def fail(code):
        raise keelson.PermanentError("no", code=code)

    async with working(client, lambda run: run.parallel("all", *(lambda _, i=i: fail(f"c{i}") for i in range(70)))):
        with pytest.raises(keelson.Failure) as caught:
            await flow.execute(client, "r", None)
    assert caught.value.has("c0") and caught.value.has("c63")


async def test_a_plain_function_has_a_thread_and_the_workflows_context_and_hears_of_its_time_out(client):
    tenant, seen = contextvars.ContextVar("tenant"), set()

    def slow(_):
        try:
            while not seen:
                time.sleep(0.01)
                keelson.check_canceled()
        finally:
            seen.add((tenant.get(), threading.current_thread() is threading.main_thread()))
        return "again"

    async def code(run):
        tenant.set("acme")
        return await run.call("slow", slow, timeout=0.5)

    assert await execute(client, code) == "again" and seen == {("acme", False)}


async def test_a_call_is_canceled_with_its_link_and_made_again_with_its_key(proxy):
    keys, canceled = [], asyncio.Event()

    async def call(key) -> str:
        keys.append(key)
        if len(keys) == 1:
            proxy.loses = lambda request, response: request.HasField("worker")
            try:
                await asyncio.Event().wait()
            finally:
                proxy.loses = lambda request, response: False
                canceled.set()
        return "ok"

    async with keelson.connect(proxy.addr) as client:
        assert await execute(client, lambda run: run.call("c", call, max_attempts=1)) == "ok"
    assert canceled.is_set() and len(keys) > len(set(keys)) == 1


async def test_a_second_cancel_cuts_a_call_short_and_costs_no_attempt(client):
    begun = asyncio.Event()

    async def hang(_) -> str:
        begun.set()
        await asyncio.Event().wait()

    await flow.start(client, "r", None)
    async with working(client, lambda run: run.call("c", hang, max_attempts=1), stop_timeout=3600) as task:
        await begun.wait()
        task.cancel()
        await asyncio.sleep(0)
    assert await execute(client, lambda run: run.call("c", lambda _: "ok", max_attempts=1)) == "ok"


async def test_a_run_that_has_left_keeps_no_memory_though_its_code_swallows_that(client):
    async def code(run):
        await run.parallel("all", lambda run: run.commit("add", add), lambda run: run.call("c", str))
        while True:
            with contextlib.suppress(asyncio.CancelledError):
                await run.wait(nudge)

    async def branches():
        gc.collect()
        return sum(type(each) is Branch and each.dispatcher.client is client for each in gc.get_objects())

    await flow.start(client, "r", None)
    async with working(client, code):
        await await_status(client, "waiting")
        await eventually(branches, 0)


@pytest.mark.parametrize("kind", ["call", "commit"])
async def test_a_program_that_cancels_all_its_tasks_costs_no_attempt(client, kind):
    begun, before = asyncio.Event(), asyncio.all_tasks()

    async def hang_once(scope) -> str:
        if kind == "commit":
            await counts.get(scope, "n")
        if not begun.is_set():
            begun.set()
            await asyncio.Event().wait()
        return "ok"

    def code(run):
        return getattr(run, kind)("c", hang_once, max_attempts=1, timeout=3600)

    await flow.start(client, "r", None)
    async with working(client, code) as worker:
        await begun.wait()
        for task in asyncio.all_tasks() - before:  # as asyncio.run does at its end
            task.cancel()
        await asyncio.wait([worker])
    assert await execute(client, code) == "ok"


async def test_the_old_value_of_a_put_through_the_outbox_never_leaves_the_process(proxy):
    sent = []
    proxy.sees = lambda request: sent.append(request.SerializeToString())

    async def replace(tx):
        await keelson.Keys("", str).put(tx.outbox, "card", "new", if_value="4242" * 4)

    async with keelson.connect(proxy.addr) as client, working(client, lambda run: run.commit("replace", replace)):
        await flow.start(client, "r", None)
        await await_block(client, "condition")
    assert b"replace" in b"".join(sent) and b"4242" * 4 not in b"".join(sent)


async def test_a_failure_excuses_the_steps_that_were_to_be_awaited_next(client):
    async def code(run):
        waits = [run.wait(nudge, 0), run.wait(nudge)]
        with contextlib.closing(waits[1]), contextlib.suppress(keelson.Timeout):
            for wait in waits:
                await wait
        return "late"

    assert await execute(client, code) == "late"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
async def test_a_loop_that_catches_everything_gives_the_thread_back(client):
    caught = []

    async def code(run):
        while len(caught) < 10_000:
            try:
                await run.wait(nudge)
            except BaseException as error:
                caught.append(type(error))

    async def was_closed():
        gc.collect()
        return GeneratorExit in caught

    await flow.start(client, "r", None)
    async with working(client, code):
        await eventually(was_closed, True)
    gc.collect()
    assert len(caught) < 10_000


@pytest.mark.skipif(not hasattr(asyncio, "eager_task_factory"), reason="eager tasks came with Python 3.12")
async def test_an_eager_task_is_not_kept(client):
    async def at_once(_):
        tasks.add(asyncio.current_task())

    async def code(run):
        for _ in range(10):
            await run.call("c", at_once)
        gc.collect()
        return str(len(tasks) < 5)

    tasks = weakref.WeakSet()
    asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    assert await execute(client, code) == "True"
