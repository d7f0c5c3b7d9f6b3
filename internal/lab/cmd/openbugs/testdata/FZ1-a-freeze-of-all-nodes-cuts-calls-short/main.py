"""Has 16 runs make a long call each, and says when one begins or is cut short."""

import asyncio

import keelson

flow = keelson.Workflow("python", str, str)


async def call(_key: str) -> str:
    print("began", flush=True)
    try:
        await asyncio.sleep(15)
    except asyncio.CancelledError:
        print("cut", flush=True)
        raise
    return ""


async def code(run: keelson.Run, _input: str) -> str:
    return await run.call("call", call)


async def main() -> None:
    async with keelson.connect() as client, asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        worker = keelson.Worker(client)
        worker.handle(flow, code)
        working = tasks.create_task(worker.run())
        await asyncio.gather(*(flow.execute(client, f"python{i}", "") for i in range(16)))
        working.cancel()


asyncio.run(main())
