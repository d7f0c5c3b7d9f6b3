from conftest import eventually, flow, refused, working

import keelson

nudge = keelson.Signal("nudge", str)


async def test_runs_are_found_by_their_tags_and_treated_in_bulk(client):
    async def code(run):
        await run.commit("tag", lambda tx: tx.tag("stage", "open"))
        return await run.wait(nudge)

    for number in range(6):
        await flow.start(client, f"r{number}", None, tags={"half": str(number % 2)})
    async with working(client, code):
        await eventually(lambda: client.runs.count(tags={"stage": "open"}, awaited_signal="nudge"), 6)
        assert [run.tags async for run in client.runs.list(id_prefix="r1")] == [{"half": "1", "stage": "open"}]
        with refused("invalid", "'tag'"):
            await client.bulks.terminate("typo", {"unfinished": True, "tag": {"half": "0"}})
        await client.bulks.terminate("end", {"tags": {"half": "0"}})
        await client.bulks.signal("wake", {"tags": {"half": "1"}}, nudge, "go")
        assert [(await client.bulks.result(name)).treated for name in ("end", "wake")] == [3, 3]
        assert await flow.result(client, "r5") == "go" and await client.runs.count(status="terminated") == 3
    assert (await client.bulks.stop("end")).status == "completed"
    assert [(bulk.id, bulk.action) async for bulk in client.bulks.list()] == [("end", "terminate"), ("wake", "signal")]


async def test_a_deletion_keeps_the_filter_that_it_was_called_with(client):
    await keelson.Workflow("booking", None, None).start(client, "b", None, tags={"shipper": "globex"})
    await client.runs.terminate("b")
    tags = {"shipper": "acme"}
    deleting = client.bulks.delete("d", {"tags": tags})
    tags["shipper"] = "globex"
    await deleting
    assert (await client.bulks.result("d")).treated == 0
