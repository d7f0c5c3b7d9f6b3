"""Each report has an input of 400 kB, and makes one call."""
import asyncio, os, sys
import keelson

report = keelson.Workflow("report", list[str], int)


async def send(key: str) -> None:
    pass


async def do_report(run: keelson.Run, pages: list[str]) -> int:
    await run.call("send", send)
    return len(pages)


async def main():
    async with keelson.connect() as client:
        if len(sys.argv) > 1:
            for i in range(int(sys.argv[1])):
                await report.start(client, f"r{i}", [os.urandom(200_000).hex()])
            return
        worker = keelson.Worker(client)
        worker.handle(report, do_report)
        await worker.run()


asyncio.run(main())
