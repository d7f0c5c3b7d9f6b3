import asyncio, contextlib, keelson

def reject():
    raise keelson.PermanentError("the order was rolled back")

class Reservation:
    def __init__(self, run):
        self.run = run
    async def __aenter__(self):
        await self.run.call("reserve", lambda key: None)
    async def __aexit__(self, kind, error, traceback):
        if kind is not None:
            await self.run.call("release", lambda key: None)
            reject()

async def rolls_back(run, text):
    async with Reservation(run):
        return int(text)

class Rejecting:
    def __enter__(self):
        pass
    def __exit__(self, kind, error, traceback):
        if error:
            reject()

async def rejects(run, text):
    with Rejecting():
        try:
            return int(text)
        finally:
            await run.call("audit", lambda key: None)

async def main():
    async with keelson.connect() as client:
        worker, flows = keelson.Worker(client), []
        for code in rolls_back, rejects:
            flows.append(keelson.Workflow(code.__name__, str, int))
            worker.handle(flows[-1], code)
        task = asyncio.create_task(worker.run())
        for flow in flows:
            try:
                await asyncio.wait_for(flow.execute(client, flow.name, "ten"), 4)
            except keelson.Failure:
                pass
            except TimeoutError:
                print(f"{flow.name} is blocked:", str((await client.runs.describe(flow.name)).failure).splitlines()[0], end="; ")

asyncio.run(main())
