"""Times puts, appends and jobs against the cluster at $KEELSON_ADDR. sdk/typescript/test/bench-client.ts is its twin."""

import asyncio
import os
import time
import uuid

import keelson


async def measure(name, count, work):
    began, cpu = time.perf_counter(), time.process_time()
    await work
    print(f"{name:14} {count / (time.perf_counter() - began):7.0f}/s {(time.process_time() - cpu) / count * 1e6:6.0f} µs of CPU")


async def bench(client, size, count, width):
    keys, streams, jobs, value = keelson.Keys("", bytes), keelson.Streams("", bytes), keelson.Queue("q", bytes), os.urandom(size)

    async def repeat(write):
        async def some(first):
            for i in range(first, count, width):
                await write(i)

        await asyncio.gather(*map(some, range(width)))

    async def handle(job):
        if next(handled) == count - 1:
            consumer.cancel()

    await measure(f"put {size}", count, repeat(lambda i: keys.put(client, f"k{i}", value)))
    await measure(f"append {size}", count, repeat(lambda i: streams.append(client, f"s{i % 64}", value)))
    await measure(f"push {size}", count, repeat(lambda i: jobs.push(client, value)))
    handled, consumer = iter(range(count)), asyncio.create_task(jobs.consume(client, handle, concurrency=width))
    await measure(f"consume {size}", count, asyncio.wait([consumer]))


async def main():
    async with keelson.connect(namespace=uuid.uuid4().hex) as client:
        await bench(client, 100, 20_000, 256)
        await bench(client, 100_000, 400, 16)


asyncio.run(main())
