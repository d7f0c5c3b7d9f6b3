"""The workflow of subject.py, whose input is the list of steps to take. sdk/conformance/gosubject/script.go explains them."""

import asyncio
import contextlib
import contextvars
import os
import signal
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial

from subject_ops import Boom, apply, name_of, numbers, orders, say, script, seconds, streams

import keelson

nudge, deposit = keelson.Signal("nudge", str), keelson.Update("deposit", int, str)


@dataclass
class Counted:
    count: int = field(metadata={"json": "Count"})


def fields(op):
    return defaultdict(lambda: None, op)


async def add(tx, step) -> keelson.Pending[int]:
    return await apply(tx, step)


async def ignore_cancels(step):
    while step["deaf"] and not os.path.exists(step["key"] or ""):  # noqa: ASYNC240
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(0.25)


async def commit(tx, step) -> str:
    await ignore_cancels(step)
    sums = ""
    for op in map(fields, step["steps"] or ()):
        try:
            answer = await apply(tx, op)
            sums += str(answer) if op["op"] == "swap" and not op["catch"] else ""
        except Exception as error:
            if not op["catch"]:
                raise keelson.PermanentError(str(error)) from error
    for branch in step["branches"] or ():
        await apply(tx.outbox, fields(branch[0]))
    return sums


def decline(_key, reason):
    if not reason:
        raise keelson.PermanentError("boom")
    raise keelson.PermanentError("charge: boom", code="declined", details={"reason": reason})


async def book(run, step, taken):
    async def add_and_answer(tx) -> None:
        await apply(tx, fields(step | {"op": "add", "by": taken.input}))
        await taken.answer(tx, f"{step['value'] or ''}{taken.input}")

    if not step["key"]:
        return "ignored"
    try:
        await run.commit("book", add_and_answer)
    except keelson.Failure as failure:
        if failure.code != "out_of_bounds":
            raise
        await taken.reject(run, keelson.ApplicationError("boom", code="declined", details={"reason": step["value"] or ""}))
        return "rejected"
    return "booked"


async def choose(run, step):
    children = [await run.start_child("child", script, f"{step['run']}{i}", steps) for i, steps in enumerate(step["branches"] or ())]
    try:
        first = await run.select(step["name"], nudge, deposit, *children, timeout=seconds(step["ms"]))
    except keelson.Timeout:
        return "late"
    if first.source is deposit:
        return await book(run, step, first.of(deposit))
    try:
        return first.of(nudge) if first.source is nudge else f"{first.source.id}:{first.of(first.source)}"
    except keelson.Failure as failure:
        return f"{first.source.id}:{name_of(failure)}"


class Scripts:
    def __init__(self, client, request):
        self.client, self.request, self.edition, self.attempts = client, request, request["edition"] or 0, Counter()

    async def work(self):
        def observe(event):
            self.reach(f"{event.phase if event.phase in ('starting', 'waiting') else 'recorded'} {event.name}")

        worker = keelson.Worker(self.client, stop_timeout=seconds(self.request["ms"] or 1000), observe=observe)
        worker.handle(script, self.play, queue=orders, version=self.edition)
        with contextlib.suppress(asyncio.CancelledError):
            await worker.run()

    def reach(self, point, key=""):
        say(event=point, key=key, worker=self.request["id"])
        if point == self.request["name"]:
            self.request["name"] = None
            signal.pthread_kill(threading.get_ident(), {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}[self.request["stop"]])

    async def play(self, run, steps):
        answers = []
        for step in map(fields, steps or ()):
            try:
                answers.append((step["edition"] or 0) <= self.edition and await self.take(run, step))
            except (keelson.Failure, Boom) as error:
                if not step["catch"]:
                    raise
                answers.append("caught:" + name_of(error))
        return " ".join(filter(None, answers))

    async def take(self, run, step):
        name, attempts = step["name"], step["maxAttempts"]
        match step["op"]:
            case "add":
                return str((await run.commit(name, add, step)).value)
            case "commit":
                return await run.commit(name, commit, step, max_attempts=attempts, timeout=seconds(step["timeoutMs"]))
            case "call" | "pages":
                times = {"first_delay": seconds(step["ms"] or 1), "timeout": seconds(step["timeoutMs"])}
                code = self.call if step["op"] == "call" else self.pages
                return await run.call(name, code, step, max_attempts=attempts, cancelable=bool(step["cancelable"]), **times)
            case "echo":
                return f"<{await run.call(name, lambda _: step['value'] or '', returns=str)}>"
            case "grow":
                result = None if self.edition != 1 else Counted(step["count"]) if step["count"] else "text"
                await run.call(name, lambda _: result, returns=type(result))
            case "quit":
                await run.call(name, lambda _: self.client.runs.cancel(run.id))
            case "decline":
                await run.call(name, decline, step["value"])
            case "export":
                return await self.export(run, name)
            case "between" if not self.edition:
                await self.stray(None, step)
            case "stray" | "between":
                await run.commit(name, self.stray, step)
            case "flawed":
                await (run.commit if step["value"] == "commit" else run.call)(name, self.flawed, step, max_attempts=1)
            case "meddle":
                await run.commit(name, self.meddle, step["key"], run.id, [])
            case _:
                return await self.take_without_code(run, step)
        return None

    async def take_without_code(self, run, step):
        name = step["name"]
        match step["op"]:
            case "sleep":
                return await run.sleep(name, seconds(step["ms"]) or 0)
            case "wait" | "amount":
                kind = nudge if step["op"] == "wait" else keelson.Signal("amount", str if self.edition else int)
                try:
                    return str(await run.wait(kind, seconds(step["ms"])))
                except keelson.Timeout:
                    return "late"
            case "deposit":
                return await book(run, step, await run.wait(deposit))
            case "select":
                return await choose(run, step)
            case "race":
                return (await run.race(name, *(partial(self.play, steps=steps) for steps in step["branches"])))[1]
            case "twins":
                return await self.twins(run, step)
            case "scheduledAt":
                return run.scheduled_at.isoformat().replace("+00:00", "Z") if run.scheduled_at else "unscheduled"
            case "now":
                return str((await run.now()).year > 2000).lower()
            case "change":
                return await self.change(run, step)
            case "parallel":
                return f"({'|'.join(await run.parallel(name, *(partial(self.play, steps=steps) for steps in step['branches'] or ())))})"
            case "child":
                return await run.result(await self.spawn(run, step))
            case "spawn":
                return await self.spawn(run, step) and None
            case "compensate":
                return run.compensate(partial(self.play, steps=step["steps"]))
            case "again":
                raise script.continue_as_new(step["steps"])
            case "large":
                return "x" * step["count"]
            case "bug":
                assert self.edition, "a bug"
                return "mended"
        raise Boom("it went boom")

    async def spawn(self, run, step):
        options = {"if_running": step["ifRunning"], "if_ended": step["ifEnded"], "detached": bool(step["detached"])}
        return await run.start_child(step["name"], script, step["run"].replace("SELF", run.id), step["steps"], **options)

    async def twins(self, run, step):
        first = await run.start_child("first", script, step["run"], step["steps"])
        second, failure = await run.start_child("second", script, step["run"], step["old"]), None
        try:
            await run.result(second)
        except keelson.Failure as error:
            failure = error
        return f"{await run.result(first)} {name_of(failure)}"

    async def change(self, run, step):
        if self.edition >= step["count"] and (0 < (step["target"] or 0) <= self.edition or await run.version_at_least(step["count"])):
            return f"new({await self.play(run, step['steps'])})"
        return f"old({await self.play(run, step['old'])})"

    async def export(self, run, stream):
        try:
            await run.call("export", lambda _: anext(streams.read(self.client, stream, offset=0)), max_attempts=1)
        except keelson.Failure as failure:
            if (gone := failure.details("keelson:truncated")).get("erased"):
                return f"erased below {gone['offset']}"
        return "not erased"

    async def flawed(self, _, step) -> float:
        return 1 if self.edition else float("nan") if step["value"] == "result" else step.count

    async def stray(self, tx, step):
        with contextlib.suppress(keelson.KeelsonError):
            await numbers.add(tx if self.edition else self.client, step["key"], 1)

    async def meddle(self, tx, key, run_id, attempts):
        await apply(tx, fields({"op": "swap", "key": key}))
        attempts.append(tx)
        outside = numbers.add(self.client, key, 1) if len(attempts) == 1 else self.client.runs.cancel(run_id)
        await asyncio.create_task(outside, context=contextvars.Context())  # It stands for another client.

    async def pages(self, key, step) -> str:
        self.attempts[key] += 1
        attempt, fails, done, out = self.attempts[key], step["fails"] or 0, step["key"] + "/done", step["key"] + "/out"
        self.reach("token", keelson.attempt_token())

        async def mark(tx):
            await streams.append(tx, out, "begin")
            return await numbers.get(tx, done) or 0

        async def write(page, tx):
            await streams.append(tx, out, str(page))
            await numbers.put(tx, done, page + 1)

        async def write_from(first):
            for page in range(first, step["count"]):
                self.reach(f"page {page}", "")
                while attempt == fails + 1 and step["value"] and page == step["target"] and not os.path.exists(step["value"]):  # noqa: ASYNC110, ASYNC240
                    await asyncio.sleep(0.02)
                try:
                    await keelson.checkpoint(partial(write, page))
                except keelson.KeelsonError as error:
                    if error.code == "lease_lost":
                        self.reach("fenced", "")
                        if step["deaf"]:
                            return "late"
                    raise
            return "ok"

        first = await keelson.checkpoint(mark)
        if attempt <= fails:
            raise Boom("boom")
        writing = asyncio.create_task(write_from(first))
        while not writing.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([writing])
        return writing.result()

    async def call(self, key, step) -> str:
        self.attempts[key] += 1
        label = step["value"] or step["name"]
        self.reach("called " + label, key)
        if step["crash"] and not self.edition:
            os._exit(1)
        time.sleep(seconds(step["blocksMs"]) or 0)  # noqa: ASYNC251
        await ignore_cancels(step)
        if step["hang"] or label == self.request["value"]:
            try:
                await asyncio.Event().wait()
            finally:
                self.reach("aborted " + step["name"], key)
        await asyncio.sleep(seconds(step["takesMs"]) or 0)
        if step["permanent"]:
            raise keelson.PermanentError("it went boom", code="boom")
        if self.attempts[key] <= (step["fails"] or 0):
            raise Boom("boom")
        return "ok"
