"""One process has two clients, as it must for two namespaces. One has a worker whose calls compute, and the other a consumer."""
import asyncio, os, sys, time
import keelson

CALLS, LEASE, SECONDS = int(sys.argv[1]), float(sys.argv[2]), 25
report = keelson.Workflow("report", None, None)
mails = keelson.Queue("mails", str)
begun, until = set(), 0

def render(key) -> None:
    begun.add(key)
    while not until:
        time.sleep(0.2)
    while time.monotonic() < until:
        sum(i * i for i in range(1000))

async def send(job):
    print("handling", job.id, job.attempt, flush=True)
    try:
        await asyncio.sleep(SECONDS + 5)
    except asyncio.CancelledError:
        print("LOST", job.id, job.attempt, round(until - time.monotonic()), flush=True)
        raise
    print("done", job.id, job.attempt, flush=True)

async def main():
    global until
    async with keelson.connect() as first, keelson.connect() as second:
        worker = keelson.Worker(first)
        worker.handle(report, lambda run, _: run.call("render", render))
        mailer = first if os.environ.get("CONTROL") else second
        tasks = [asyncio.create_task(worker.run()), asyncio.create_task(mails.consume(mailer, send, lease=LEASE))]
        for i in range(CALLS):
            await report.start(first, f"r{i}", None)
        while len(begun) < CALLS:
            await asyncio.sleep(0.1)
        for i in range(16):
            await mails.push(second, "x")
        await asyncio.sleep(1)
        until = time.monotonic() + SECONDS
        await asyncio.sleep(SECONDS + 6)
        os._exit(0)

asyncio.run(main())
