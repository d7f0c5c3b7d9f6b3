"""Times the steps of one worker against the cluster at $KEELSON_ADDR."""

import asyncio
import time
import uuid

import keelson

flow, counts = keelson.Workflow("steps", tuple[str, int], None), keelson.Counters("")


async def add(tx, name) -> None:
    await counts.add(tx, name, 1)


async def swap(tx, name) -> None:
    await counts.put(tx, name, (await counts.get(tx, name) or 0) + 1)


async def call(key) -> str:
    return key


def call_on_thread(key) -> str:
    return key


async def take_steps(run, plan):
    code = globals()[plan[0]]
    for _ in range(plan[1]):
        await (run.commit("step", code, run.id) if code in (add, swap) else run.call("step", code))


async def main():
    async with keelson.connect(namespace=uuid.uuid4().hex) as client, asyncio.TaskGroup() as tasks:
        worker = keelson.Worker(client)
        worker.handle(flow, take_steps)
        working = tasks.create_task(worker.run())
        for runs, steps in (3000, 5), (1, 500):
            for kind in "add", "swap", "call", "call_on_thread":
                began, cpu = time.perf_counter(), time.process_time()
                ids = iter(range(runs))

                async def execute(kind=kind, ids=ids, steps=steps):
                    for _ in ids:
                        await flow.execute(client, uuid.uuid4().hex, (kind, steps))

                await asyncio.gather(*(execute() for _ in range(200)))
                rate, cost = runs * steps / (time.perf_counter() - began), (time.process_time() - cpu) / runs / steps
                print(f"{runs:4} runs, {kind:14} {rate:6.0f} steps/s {cost * 1e6:4.0f} µs of CPU")
        working.cancel()


asyncio.run(main())
