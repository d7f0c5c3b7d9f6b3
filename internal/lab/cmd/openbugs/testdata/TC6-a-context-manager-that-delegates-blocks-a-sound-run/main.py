import asyncio, contextlib, os
import keelson

booking = keelson.Workflow("booking", str, str)

def _passing_over(kind):
    try:
        yield
    except kind:
        pass

@contextlib.contextmanager
def optional_part():
    yield from _passing_over(ValueError)

async def note(key) -> None: ...

async def code(run, weight):
    with contextlib.contextmanager(_passing_over)(ValueError) if os.environ["CONTROL"] else optional_part():
        try:
            int(weight)
        finally:
            await run.call("note", note)
    return "booked"

async def main():
    async with keelson.connect() as client:
        worker = keelson.Worker(client)
        worker.handle(booking, code)
        task = asyncio.create_task(worker.run())
        try:
            async with asyncio.timeout(10):
                print(await booking.execute(client, "b1", "heavy"))
        except TimeoutError:
            print("blocked:", str((await client.runs.describe("b1")).failure).splitlines()[0])

asyncio.run(main())
