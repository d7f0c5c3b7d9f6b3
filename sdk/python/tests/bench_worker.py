"""A worker for `tidewell bench --worker-command`. It does what internal/lab/bench/part does in Go, in lines of JSON."""

import argparse
import asyncio
import contextlib
import json
import os
import sys
import time
import zlib
from pathlib import Path

import keelson

sys.path.append(str(Path(__file__).parent.parent / "examples"))
import tidewell

STEPS = ["take", "reserve", "second_leg", "announce", "accepted", "charge", "give_back_reserve", "give_back_second_leg"]
KINDS = ["starting", "acknowledged", "found", "waiting", "inspected"]
READY, FINISHED = 1, 3
U64, U128 = 2**64 - 1, 2**128 - 1


def number_of(name):
    return int(name.rpartition("b")[2])


def scramble(x):
    x = (x + 0x9E3779B97F4A7C15) & U64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & U64
    x = (x ^ x >> 27) * 0x94D049BB133111EB & U64
    return x ^ x >> 31


def events_of(booking, workload):
    """The audit compares each record with Workload.EventsOf, so these are the same draws: Go's PCG, seeded by SplitMix64."""
    state = scramble(workload["seed"] ^ 3 << 56) << 64 | scramble(booking)

    def draw():
        nonlocal state
        state = (state * 0x2360ED051FC65DA44385DF649FCCF645 + 0x5851F42D4C957F2D14057B7EF767814F) & U128
        high = (state >> 64 ^ state >> 96) * 0xDA942042E4DD58B5 & U64
        return (high ^ high >> 48) * (state & U64 | 1) & U64

    def whole(least, most):
        return least + int((draw() >> 11) / 2**53 * (most - least + 1))

    def record(place):
        size = whole(*workload["event_bytes"])
        return (booking.to_bytes(4) + bytes([place]) + b"".join(draw().to_bytes(8, "little") for _ in range(0, size, 8))[5:])[:size]

    return [record(place) for place in range(whole(*workload["events"]))]


class Gateway:
    def __init__(self, addr):
        self.addr, self.idle = addr, []

    async def charge(self, key, reference) -> None:
        await self.post("charge", key, reference)

    async def refund(self, key, reference) -> None:
        await self.post("refund", key, reference)

    async def post(self, what, key, reference) -> None:
        async with asyncio.timeout(30):
            reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(*self.addr.rsplit(":", 1))
            with contextlib.ExitStack() as unless_answered:
                unless_answered.callback(writer.close)
                head = f"POST /{what}s HTTP/1.1\r\nHost: {self.addr}\r\nIdempotency-Key: {key}\r\nContent-Length: {len(reference)}"
                writer.write(f"{head}\r\n\r\n{reference}".encode())
                answer = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(answer.lower().partition(b"content-length:")[2].split()[0]))
                unless_answered.pop_all()
        self.idle.append((reader, writer))
        if (status := int(answer.split()[1])) == 402:
            raise keelson.PermanentError("the charge was declined", code="declined")
        if status != 200:
            raise ConnectionError(f"{what}: {status}")


async def work(assignment, name, observations, ready):
    def observe(event):
        micros = int((event.lease_checked_at or time.time()) * 1e6) + 1
        which = {"Kind": KINDS.index(event.phase), "Step": STEPS.index(event.name), "Number": number_of(event.run_id)}
        observations.append({**which, "Failed": event.failure is not None, "Micros": micros})

    def book(run, order):
        observations.append({"Kind": KINDS.index("inspected"), "Number": number_of(order.id), "Checksum": zlib.crc32(order.manifest)})
        return service.book(run, order)

    gateway = Gateway(assignment["Gateway"])
    service = tidewell.Service(gateway.charge, gateway.refund, lambda order: events_of(number_of(order.id), assignment["Workload"]))
    async with keelson.connect(",".join(assignment["Addrs"]), namespace=assignment["Namespace"]) as client:
        worker = keelson.Worker(client, name=name, observe=observe)
        worker.handle(tidewell.booking, book, queue=tidewell.orders)
        ready.set()
        await worker.run()


async def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--bench")
    parser.add_argument("--name")
    args = parser.parse_args()
    orders, reports = await asyncio.open_connection(*args.bench.rsplit(":", 1))

    def report(**line):
        reports.write(json.dumps(line).encode() + b"\n")

    async def obey():
        while not (order := json.loads(await orders.readline() or os._exit(0)))["Finish"]:
            if order["Clock"]:
                now = time.time_ns() // 1000
                report(Stage=READY * ready.is_set(), CPU=time.process_time_ns(), Clock={"Asked": order["Clock"], "Heard": now, "Sent": now})
        working.cancel()

    report(Role="worker", Name=args.name, PID=os.getpid())
    observations, ready = [], asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        working = tasks.create_task(work(json.loads(await orders.readline()), args.name, observations, ready))
        tasks.create_task(obey())
        while not working.done():
            await asyncio.sleep(0.01)  # This bounds what a killed worker takes with it.
            report(Stage=FINISHED if working.done() else READY * ready.is_set(), CPU=time.process_time_ns(), Observations=observations)
            observations.clear()
    await orders.read()


asyncio.run(main())
