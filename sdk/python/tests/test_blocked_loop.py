"""Code on a thread is told to stop though other code blocks the client's loop."""

import asyncio
import os
import subprocess
import threading
import time

import pytest
from conftest import flow, running, working

import keelson

jobs, numbers = keelson.Queue("jobs", int), keelson.Counters("")


class Heeder:
    """Is code on a thread that asks often whether it must stop."""

    def __init__(self):
        self.begun, self.stopped = threading.Event(), threading.Event()

    def heed(self, _) -> None:
        self.begun.set()
        try:
            while not self.stopped.wait(0.01):
                keelson.check_canceled()
        finally:
            self.stopped.set()

    async def is_stopped_by(self, *command, by=lambda: None):
        """The loop is blocked from before the command until the code has stopped."""
        await asyncio.to_thread(self.begun.wait)
        if command:
            subprocess.run([os.environ.get("KEELSON_PROGRAM") or "keelson", *command], check=True, capture_output=True)  # noqa: ASYNC221
        by()
        try:
            return self.stopped.wait(25)
        finally:
            self.stopped.set()


@pytest.mark.parametrize("order", [("cancel",), ("terminate", "--force")])
async def test_a_call_hears_of_an_order(client, order):
    code = Heeder()
    async with working(client, lambda run: run.call("charge", code.heed, cancelable=True)):
        await flow.start(client, "r", None)
        assert await code.is_stopped_by("workflow", *order, "r")


async def test_a_call_hears_of_the_loss_of_its_link(client, monkeypatch):
    code, links, serve = Heeder(), [], keelson._worker_link.WorkerLink.serve
    monkeypatch.setattr(keelson._worker_link.WorkerLink, "serve", lambda link, *rest: links.append(link) or serve(link, *rest))
    async with working(client, lambda run: run.call("charge", code.heed)):
        await flow.start(client, "r", None)
        assert await code.is_stopped_by(by=lambda: links[-1].service._to_consumer.post(links[-1]._link.end))


async def test_a_handler_hears_of_the_loss_of_its_lease(client):
    code = Heeder()
    async with running(jobs.consume(client, code.heed, lease=3)):
        await jobs.push(client, 1)
        assert await code.is_stopped_by("queue", "end-lease", "jobs", "--all")


async def test_a_request_that_was_given_up_is_not_sent_once_the_loop_is_free(client):
    code, blocked = Heeder(), threading.Event()

    def charge(_) -> None:
        code.begun.set()
        blocked.wait()
        try:
            client.from_thread(numbers.add(client, "charged", 1))
        finally:
            code.stopped.set()

    async with working(client, lambda run: run.call("charge", charge)):
        await flow.start(client, "r", None)
        await asyncio.to_thread(code.begun.wait)
        blocked.set()
        time.sleep(0.1)  # noqa: ASYNC251
        subprocess.run([os.environ.get("KEELSON_PROGRAM") or "keelson", "workflow", "pause", "r"], check=True, capture_output=True)  # noqa: ASYNC221
        assert code.stopped.wait(25)
        await asyncio.sleep(0.05)
        assert await numbers.add(client, "charged", 0) == 0
