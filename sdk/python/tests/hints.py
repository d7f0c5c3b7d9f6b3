"""What a type checker must conclude. It is never run."""

from typing import assert_type

import keelson
from keelson import Client, Pending, Started, Tx

names, jobs, flow = keelson.Keys("", list[str]), keelson.Queue("q", int), keelson.Workflow("w", int, str)


async def answers(client: Client, tx: Tx) -> None:
    assert_type(await names.get(tx, "k"), list[str] | None)
    assert_type(await names.put(client, "k", ["a"]), int)
    assert_type(await names.put(tx, "k", ["a"]), Pending[int])
    assert_type(await jobs.push(tx, 1), Pending[str])
    assert_type((await jobs.pop(client)).payload, int)
    assert_type(await flow.start(client, "r", 1), Started)
    assert_type(await flow.execute(client, "r", 1), str)
    assert_type(await keelson.Signal("s", int).send(client, "r", 1), bool)
    await names.put(client, "k", 7)  # type: ignore[arg-type]


def plain(key: str, count: int) -> str:
    return key * count


async def pushing(tx: Tx, count: int) -> Pending[str]:
    assert_type(await jobs.push(tx.outbox, 1), None)
    return await jobs.push(tx, count)


async def outside(key: str) -> int:
    return len(key)


async def steps(run: keelson.Run) -> None:
    assert_type(await run.call("c", plain, 1, timeout=3), str)
    assert_type(await run.call("c", outside), int)
    assert_type(await run.commit("c", pushing, 1), Pending[str])
    assert_type(await run.result(await run.start_child("c", flow, "id", 1)), str)
    assert_type(await run.wait(keelson.Signal("s", int)), int)
    await run.commit("c", pushing, "one")  # type: ignore[arg-type]
