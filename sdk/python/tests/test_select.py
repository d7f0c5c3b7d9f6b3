import asyncio

import pytest
from conftest import await_status, execute, flow, refused, working

import keelson

nudge, double, counts = keelson.Signal("nudge", str), keelson.Update("double", int, int), keelson.Counters("")


async def test_a_select_takes_signals_updates_and_children_alike_at_a_replay(client):
    async def code(run):
        if run.id == "kid":
            raise keelson.ApplicationError("no", code="odd")
        kid = await run.start_child("kid", flow, "kid", None)
        with pytest.raises(keelson.Failure, match="no"):
            (await run.select("first", kid)).of(kid)
        with pytest.raises(keelson.Timeout):
            await run.select("nothing", nudge, timeout=0)
        while (first := await run.select("next", nudge, double)).source is double:
            request = first.of(double)
            await (
                request.answer(run, 2 * request.input) if request.input else request.reject(run, keelson.ApplicationError("0", code="zero"))
            )
        return first.of(nudge)

    await flow.start(client, "r", None)
    async with working(client, code):
        assert [await double.ask(client, "r", 4, id="once") for _ in range(2)] == [8, 8]
        with refused("invalid", "int"):
            await keelson.Update("double", str, int).ask(client, "r", "four")
        with pytest.raises(keelson.Failure) as caught:
            await double.ask(client, "r", 0)
        assert caught.value.has("zero")
        await await_status(client, "waiting")
    await nudge.send(client, "r", "done")
    assert await execute(client, code) == "done"
    with refused("run_ended"):
        await double.ask(client, "r", 1)


async def test_the_loser_of_a_race_has_its_call_canceled_and_compensates(client):
    async def hang(_) -> None:
        await nudge.send(client, "r", "quick", key="once")
        await asyncio.Event().wait()

    async def undo(tx) -> None:
        await counts.add(tx, "undone", 1)

    async def slow(run):
        run.compensate(lambda run: run.commit("undo", undo))
        await run.call("hang", hang)

    async def code(run):
        return str(await run.race("race", slow, lambda run: run.wait(nudge)))

    assert await execute(client, code) == "(1, 'quick')" and await counts.get(client, "undone") == 1


async def test_a_parent_with_a_long_history_is_not_replayed_for_each_child(client):
    activations = 0

    async def code(run):
        nonlocal activations
        if run.id != "r":
            return "x"
        activations += 1
        for _ in range(64):
            await run.now()
        children = ""
        for i in range(12):
            kid = await run.start_child("kid", flow, f"kid{i}", None)
            children += await run.result(kid)
        return children

    async with working(client, code):
        assert await flow.execute(client, "r", None) == "x" * 12
    assert activations <= 4  # A starved worker may lose its lease.
