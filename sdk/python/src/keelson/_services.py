"""Where consumers and workers run.

A consumer's own logic has a thread, an event loop and a connection that no code of the user's runs on. So its leases are
renewed whatever the handlers do. Only the handlers run on the client's loop, and those that are plain functions on threads of their own.
"""

import asyncio
import contextvars
import copy
import inspect
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, InvalidStateError, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, TypeVar, cast

from ._brake import brake
from ._connection import Connection
from ._wire import Duration, millis
from .errors import KeelsonError, invalid

T = TypeVar("T")
STOP_TIMEOUT = 25.0
# A consumer that has stopped waits so long for the answers to its last reports.
GRACE_SECONDS = 3
_SLICE_SECONDS = 0.02
_NO_THREAD_SECONDS = 0.5
_COVER_SECONDS = 0.25


class Cancel(Future[float]):
    """Is done once the code on a thread is to stop. Its result is for how long the code's requests may still go on.

    The consumers' thread fires it, since other code may be blocking the client's loop. It first posts the same news to that loop,
    which so knows why the code has ended.
    """

    was_raised = False
    _noticed_at = 0.0

    def fire(self, grace: float = 0) -> None:
        with suppress(InvalidStateError):  # The first reason counts.
            self.set_result(grace)

    def grace_left(self) -> float:
        self._noticed_at = self._noticed_at or time.monotonic()
        return max(self._noticed_at + self.result() - time.monotonic(), 0)


_cut_short: contextvars.ContextVar[Cancel] = contextvars.ContextVar("keelson_cut_short")


def check_canceled() -> None:
    """Raises CancelledError in a plain handler where an async one would have been canceled. A thread cannot be stopped otherwise."""
    if (cancel := _cut_short.get(None)) and cancel.done():
        cancel.was_raised = True
        raise asyncio.CancelledError


def wait_on_thread(request: Coroutine[Any, Any, T], loop: asyncio.AbstractEventLoop) -> T:
    """As in a task, a cancel is raised once, and requests that clean up after it go through."""
    if not (cancel := _cut_short.get(None)) or cancel.was_raised:
        cancel = Cancel()
    if cancel.done() and not cancel.grace_left():
        request.close()
    else:
        over: Future[Any] = Future()  # `wait` can overlook a future that is canceled.

        async def unless_given_up() -> T:
            """A loop that was blocked would otherwise send the request before it hears of the cancel."""
            if over.done():
                request.close()
                raise asyncio.CancelledError
            return await request

        running: Future[Any] = asyncio.run_coroutine_threadsafe(unless_given_up(), loop)
        running.add_done_callback(lambda _: over.set_result(None))
        wait([over, cancel], return_when=FIRST_COMPLETED)
        if cancel.done():
            wait([over], cancel.grace_left())
        if not running.cancel():
            return cast(T, running.result())
    cancel.was_raised = cancel.done()
    raise asyncio.CancelledError


def is_async(code: Callable[..., object]) -> bool:
    return inspect.iscoroutinefunction(code) or inspect.iscoroutinefunction(type(code).__call__)


async def settle(result: object) -> object:
    """Finishes what a function has returned."""
    if inspect.isawaitable(result):
        result = await result
    while inspect.iscoroutine(result):  # A wrapper has returned the real function's.
        result = await result
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise invalid("the function is a generator, so none of its code has run")
    return result


class NotBegun(Exception):
    """The handler was not called, since the consumer is stopping, the lease is over, or there was no thread for it."""


class _Mailbox:
    """Is call_soon_threadsafe, with one wake-up for all that come together."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._calls: deque[Callable[[], object]] = deque()
        self._woken = False

    def post(self, call: Callable[[], object]) -> None:
        self._calls.append(call)
        if not self._woken:
            self._woken = True
            self.loop.call_soon_threadsafe(self._drain)

    def _drain(self) -> None:
        self._woken = False
        until = time.monotonic() + _SLICE_SECONDS
        try:
            for _ in range(len(self._calls)):  # Those that come meanwhile must not keep the loop from its other work.
                self._calls.popleft()()
                if time.monotonic() > until:
                    self._woken = True
                    self.loop.call_soon(self._drain)
                    return
        except BaseException:
            self.loop.call_soon(self._drain)
            raise


class Service:
    """One consumer's handler, and its state of stopping."""

    def __init__(self, handle: Callable[[Any], object], threads: int, stop_timeout: Duration, own_loop: asyncio.AbstractEventLoop) -> None:
        if not callable(handle):
            raise invalid(f"the handler is {handle!r}, and must be a function")
        self.stop_seconds = millis("stop_timeout", stop_timeout, zero=True) / 1000
        # This is set at once, and the futures on the consumer's loop a moment later.
        self.is_stopping = False
        self.stopping: asyncio.Future[None] = own_loop.create_future()
        self.hurried: asyncio.Future[None] = own_loop.create_future()
        self.user_thread = threading.get_ident()
        self._handle = handle
        self._is_async = is_async(handle)
        self._threads = ThreadPoolExecutor(threads, "keelson-handler")
        self._context = contextvars.copy_context()
        self._to_user, self._to_consumer = _Mailbox(asyncio.get_running_loop()), _Mailbox(own_loop)

    def stop(self, *, hurry: bool) -> None:
        self.is_stopping = True
        future = self.hurried if hurry else self.stopping
        self._to_consumer.post(lambda: None if future.done() else future.set_result(None))

    async def on_thread(self, code: Callable[[], T], cancel: Cancel) -> T:
        """A cancel only shows in `check_canceled`, and the code is still waited for."""
        _cut_short.set(cancel)
        running, context = Future[T](), contextvars.copy_context()

        def run() -> None:
            if running.set_running_or_notify_cancel():
                try:
                    running.set_result(context.run(brake.run, code))
                except BaseException as error:
                    running.set_exception(error)

        try:
            self._threads.submit(run)
        except RuntimeError:  # There can be no more threads, which is not the code's failure. It is in the pool's line all the same.
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(_NO_THREAD_SECONDS)
            if running.cancel():
                raise NotBegun from None
            if (task := asyncio.current_task()) and task.cancelling():
                cancel.fire()
        ended = asyncio.Event()
        running.add_done_callback(lambda _: self._to_user.post(ended.set))
        while not ended.is_set():
            try:
                await ended.wait()
            except asyncio.CancelledError:
                cancel.fire()
        if (error := running.exception()) is not None:  # result() overlooks an exception that is falsy.
            raise error
        return running.result()

    async def _invoke(self, prepare: Callable[[], object], has_lease: Callable[[], bool], cancel: Cancel) -> None:
        result = self._handle(prepare()) if self._is_async else await self.on_thread(lambda: self._handle(prepare()), cancel)
        if not self._is_async and inspect.iscoroutine(result):  # A lambda has only made it, and its code begins here.
            if cancel.done():
                result.close()
                raise asyncio.CancelledError
            if not has_lease():
                result.close()
                raise NotBegun
        await settle(result)


class Handling:
    """One call of a handler, as the consumer's loop sees it. `prepare` gives its argument, on its thread and just before it begins."""

    def __init__(self, service: Service, prepare: Callable[[], object], has_lease: Callable[[], bool]) -> None:
        self.outcome: asyncio.Future[BaseException | None] = service._to_consumer.loop.create_future()
        self.is_cut_short = self.was_canceled = False
        self._service, self._cancel = service, Cancel()
        service._to_user.post(partial(self._begin, prepare, has_lease))

    def _begin(self, prepare: Callable[[], object], has_lease: Callable[[], bool]) -> None:
        service = self._service
        invoking = service._invoke(prepare, has_lease, self._cancel)
        self._task = service._to_user.loop.create_task(invoking, context=service._context.copy())
        self._task.add_done_callback(self._end)

    def _end(self, task: asyncio.Task[None]) -> None:
        error = asyncio.CancelledError() if task.cancelled() else task.exception()
        self.was_canceled = task.cancelled() or task.cancelling() > 0
        self._service._to_consumer.post(partial(self.outcome.set_result, error))

    def cut_short(self) -> None:
        if not self.is_cut_short and not self.outcome.done():
            self.is_cut_short = True
            self._service._to_user.post(lambda: self._task.cancel())
            self._cancel.fire()


class Services:
    """A client's consumers. Their thread begins with the first."""

    def __init__(self, main: Connection) -> None:
        self.begun = False
        self._main = main
        self._closing = False
        self._running: dict[Service, asyncio.Future[None]] = {}

    def _begin(self) -> None:
        async def live() -> None:
            while not self._closed.is_set():
                if self._running:
                    brake.cover_all_threads()
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._closed.wait(), _COVER_SECONDS)
            await self._connection.close()

        def run() -> None:
            with brake.sparing(), asyncio.Runner(loop_factory=lambda: self._loop) as runner:
                runner.run(live())

        self.begun, self._loop, self._closed = True, asyncio.new_event_loop(), asyncio.Event()
        # Two threads must not reach into one message, since protobuf makes the objects for its parts without a lock.
        self._connection = Connection(self._main.addrs, self._main.credentials, copy.deepcopy(self._main.layout))
        self._thread = threading.Thread(target=run, name="keelson-consumers", daemon=True)
        self._thread.start()

    @contextmanager
    def meanwhile(self, work: Callable[[Connection], Coroutine[Any, Any, None]]) -> Iterator[None]:
        """Has the consumers' thread do some work, for as long as the caller blocks its own loop."""
        if not self.begun and not self._closing:
            self._begin()
        working = None if self._closing else asyncio.run_coroutine_threadsafe(work(self._connection), self._loop)
        try:
            yield
        finally:
            if working:
                working.cancel()

    async def serve(
        self,
        consume: Callable[[Connection, Service], Coroutine[Any, Any, None]],
        handle: Callable[[Any], object],
        threads: int,
        stop_timeout: Duration,
    ) -> None:
        """A cancel stops the consumer in good order, and a second one cuts its handlers short."""
        if self._closing:
            raise KeelsonError("unavailable", "the client is closed")
        if not self.begun:
            self._begin()
        service, canceled = Service(handle, threads, stop_timeout, self._loop), None
        ended = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(consume(self._connection, service), self._loop))
        self._running[service] = ended
        with brake.sparing():
            brake.cover_all_threads()
            while not ended.done():
                try:
                    await asyncio.wait([ended])
                except asyncio.CancelledError as error:
                    service.stop(hurry=canceled is not None)
                    canceled = error
        del self._running[service]
        service._threads.shutdown(wait=False)
        failure = ended.exception()
        if reason := canceled or failure:
            raise reason

    async def close(self) -> None:
        """Each of several calls waits for the handlers, since its caller goes on to close their connection."""
        self._closing, canceled = True, None
        while running := {service: ended for service, ended in self._running.items() if not ended.done()}:
            for service in running:
                service.stop(hurry=canceled is not None)
            try:
                await asyncio.wait(running.values())
            except asyncio.CancelledError as error:
                canceled = error
        if self.begun:
            with suppress(RuntimeError):  # Another call has closed the loop.
                self._loop.call_soon_threadsafe(self._closed.set)
            await asyncio.to_thread(self._thread.join)
        if canceled:
            raise canceled
