"""One execution of a step's code."""

import asyncio
import functools
import gc
import inspect
import sys
import time
import typing
from collections.abc import Callable
from contextvars import Context, ContextVar
from dataclasses import dataclass
from typing import Any

from . import _failures
from ._branch import Branch, between_steps, frame_of
from ._connection import MAX_COMMAND_BYTES, stopwatch
from ._services import NotBegun, is_async, settle
from ._values import Values
from ._wire import Message, word
from ._worker_link import Clearance
from .errors import KeelsonError, invalid
from .scope import answers_in_record
from .tx import Tx, _Contention


@functools.lru_cache(maxsize=4096)
def _values_of(hint: Any, spelling: str) -> Values[Any]:
    """`A | B` equals `B | A`, but is read otherwise, so the spelling is a part of the key."""
    return Values(hint, as_input=True)


_resolved_hints: dict[object, Any] = {}


def _annotations(code: object) -> Any:
    if sys.version_info >= (3, 14):  # They are evaluated now, and some may be only for type checkers.
        import annotationlib

        return annotationlib.get_annotations(code, format=annotationlib.Format.FORWARDREF)
    return getattr(code, "__annotations__", {})


def results_of(code: Callable[..., object], hint: Any) -> Values[Any]:
    """A result is stored as the given type, or else as the one that the function is declared to return."""
    if not callable(code):
        raise invalid(f"a step's code must be a function, and not {code!r}: pass its arguments after it")
    if hint is ...:
        while isinstance(code := inspect.unwrap(code), functools.partial):
            code = code.func
        code = code if inspect.isroutine(code) else type(code).__call__
        if isinstance(hint := _annotations(code).get("return", Any), str):
            if (key := (code.__module__, hint)) not in _resolved_hints:
                holder = type("Result", (), {"__annotations__": {"result": hint}})  # The other hints may be only for type checkers.
                try:
                    _resolved_hints[key] = typing.get_type_hints(holder, code.__globals__)["result"]
                except NameError as error:
                    raise invalid(f"the type of a step's result is unknown when it runs: {error}: import it, or give `returns`") from error
            hint = _resolved_hints[key]
    return _values_of(hint, repr(hint))


@dataclass(slots=True)
class StepCode:
    name: str
    is_commit: bool
    function: Callable[..., Any]
    args: tuple[Any, ...]
    results: Values[Any]


class _StepTx(Tx):
    """The node keeps its conditions and its turns."""

    def __init__(self, attempt: "Attempt", branch: Branch, name: str) -> None:
        super().__init__(branch.dispatcher.client._connection, branch.sealer, _Contention())
        self._attempt, self._step = attempt, name

    def _cut_short(self) -> BaseException:
        return asyncio.CancelledError() if self._attempt._aborted else super()._cut_short()

    async def _fetch(self, key: str) -> Message:
        stored = self._keys[key] = (await self._attempt.read(key=key, versioned=key in self._contention.versioned)).key
        return stored

    async def _fetch_end(self, stream: str) -> int:
        return int((await self._attempt.read(end_of_stream=stream)).stream.end)


# So much of each wait is the price of making a request.
_USUAL_WAIT_SECONDS = 0.01
_WAITS_TOLD_SINCE = 12

_within: ContextVar["Attempt | None"] = ContextVar("keelson_attempt", default=None)


def outside_a_call() -> KeelsonError:
    return invalid("only the function of a run.call can checkpoint, and the tasks and threads that have its context")


def attempt_of(task: asyncio.Task[Any] | None) -> "Attempt | None":
    """Gives the attempt that runs in a task, or has made that. It may be called on any thread."""
    # Before Python 3.12, a task does not tell its context.
    held = [task.get_context()] if task and hasattr(task, "get_context") else gc.get_referents(task)
    attempt = next((each.get(_within) for each in held if isinstance(each, Context)), None)
    return attempt if attempt and not attempt._ended else None


class Attempt:
    def __init__(self, branch: Branch, code: StepCode, clearance: Clearance) -> None:
        self._branch, self._code, self._clearance, self._link = branch, code, clearance, branch.dispatcher.link
        self.dispatcher, self.tag = branch.dispatcher, branch.tag
        """The tag stays the attempt's if the branch moves on."""
        self._started = self._owes_result = self._ended = self._aborted = self._timed_out = self._used_token = self._has_outcome = False
        self._tx: Tx | None = None
        self._reply: asyncio.Future[Message] | None = None
        self._waits, self._last_began, self._waited = 0, 0.0, 0.0
        self._task = asyncio.get_running_loop().create_task(self._run(), context=branch.context.copy())
        branch.dispatcher.tasks[self._task] = branch.main
        self._task.add_done_callback(branch.dispatcher.tasks.pop)

    def abort(self, *, timed_out: bool) -> None:
        if not self._aborted:
            self._aborted, self._timed_out = True, timed_out
            self._clearance.abort(timed_out=timed_out)
            if self._started:  # A task that is canceled before that runs none of its code, and so would send no result.
                self._task.cancel()

    def use_token(self) -> str:
        """It may be called on any thread. The result tells the node, which has rules for an attempt that may have checkpointed."""
        if self._code.is_commit:
            raise outside_a_call()
        self._used_token = True
        if self._has_outcome:
            raise KeelsonError("lease_lost", "the checkpoint's attempt is over: its code has returned")
        if not self._clearance.token:
            raise invalid("the worker's node is of a release without checkpoints: upgrade it, and see `keelson cluster upgrade`")
        return self._clearance.token

    def _send(self, **message: Any) -> None:
        if not self._ended:
            self._link.send(frame_of(self.tag, message))

    async def read(self, **read: Any) -> Message:
        if self._ended or self._reply:  # An answer to a read that was canceled could be taken for this one's.
            raise asyncio.CancelledError
        self._reply = asyncio.get_running_loop().create_future()
        self._send(read=read)
        self._time_wait(begins=True)
        try:
            reply, self._reply = await self._reply, None
        finally:
            if self._time_wait(begins=False):
                self._send_waits()
        if reply.HasField("error"):
            raise KeelsonError(word(reply.error, "code", "CODE_"), reply.error.message)
        return reply

    def answer_read(self, reply: Message) -> None:
        if self._reply and not self._reply.done():
            self._reply.set_result(reply)

    def _time_wait(self, *, begins: bool) -> bool:
        """Measures as the node does, which cannot see the frames' way there and back. It tells whether the sum has grown."""
        now, before = time.monotonic(), self._waited
        if self._waits if begins else self._waits == 1:
            self._waited += max(now - self._last_began - _USUAL_WAIT_SECONDS, 0)
        self._waits, self._last_began = (self._waits + 1, now) if begins else (self._waits - 1, self._last_began)
        return self._waited > before

    def _send_waits(self) -> None:
        waited_us = int(self._waited * 1e6) if self._link.format >= _WAITS_TOLD_SINCE else 0
        self._send(held_up=self._waits > 0, waited_us=waited_us)

    def _count_wait(self, begins: bool) -> None:
        self._time_wait(begins=begins)
        if begins or not self._waits:
            self._send_waits()

    def _clear(self) -> None:
        """Comes just before the code, on its thread."""
        self._owes_result, checked_at = self._clearance.take(), time.time()
        if not (self._owes_result and self._clearance.holds()):
            raise NotBegun
        if self._branch.dispatcher.observe_start(self._branch, self._code, checked_at) and not self._clearance.holds():
            raise NotBegun

    def _call(self) -> Any:
        self._clear()
        return self._code.function(self._clearance.key, *self._code.args)

    async def _call_on_thread(self) -> Any:
        value, was_in_time = await self._link.service.on_thread(lambda: (self._call(), self._clearance.holds()), self._clearance.cancel)
        # A lambda has only made a coroutine, whose code begins here. A function that has taken longer is under way already.
        if inspect.iscoroutine(value):
            if was_in_time and not self._clearance.holds():
                value.close()
                raise NotBegun
            if self._aborted or self._clearance.is_withdrawn():
                value.close()
                raise asyncio.CancelledError
        elif self._aborted and inspect.isawaitable(value):
            self._task.cancel()
        return await settle(value)

    async def _execute(self) -> dict[str, Any]:
        code, result = self._code, {}
        if code.is_commit:
            self._clear()
            tx = self._tx = _StepTx(self, self._branch, code.name)
            value = await tx._draft(lambda tx: code.function(tx, *code.args))
            answers_in_record.set(tx._results)
            result = {"effects": tx._effects, "sent": tx._sent}
        elif is_async(code.function):
            value = await self._call()
        else:
            value = await self._call_on_thread()
        # No result is no bytes, in every SDK.
        data = b"" if value is None and code.results._hint is Any else code.results.encode(value)
        return {**result, "result": self._branch.sealer.seal(data)}

    async def _outcome(self) -> dict[str, Any]:
        """Gives what the code has decided. It raises NotBegun if the code was interrupted, and anything else for a bug."""
        try:
            return await self._execute()
        except (NotBegun, KeyboardInterrupt, SystemExit, GeneratorExit):
            raise
        except BaseException as error:
            for each in (self._tx and self._tx._failed, error):
                if isinstance(each, BaseException) and _failures.needs_other_code(each):
                    raise each from None
            if self._clearance.was_cut_short:
                raise NotBegun from None
            is_cancel = isinstance(error, asyncio.CancelledError)
            outcome = self._failed(TimeoutError("the attempt has used up its time") if is_cancel and self._timed_out else error)
            # A program that ends may cancel all its tasks, as asyncio.run does.
            if not self._aborted and not outcome["permanent"] and (is_cancel or self._task.cancelling()):
                await asyncio.sleep(0)  # The worker's own task has its turn.
                if self._link.service.is_stopping:
                    raise NotBegun from None
            return outcome

    def _failed(self, error: BaseException) -> dict[str, Any]:
        permanent = _failures.is_permanent(error, in_commit=self._code.is_commit)
        return {"failure": _failures.record(self._branch.sealer, error), "permanent": permanent}

    async def _run(self) -> None:
        branch, self._started = self._branch, True
        self._task = typing.cast(asyncio.Task[None], asyncio.current_task())  # An eager task runs before create_task returns.
        _within.set(self)
        between_steps.set(None)
        stopwatch.set(self._count_wait)
        if self._aborted:
            self._task.cancel()
        try:
            outcome, self._has_outcome = await self._outcome(), True
            if self._used_token:
                outcome["used_token"] = True
            if len(frame := frame_of(self.tag, {"result": outcome})) > MAX_COMMAND_BYTES:
                error = KeelsonError("too_large", f"the step has {len(frame)} bytes, and the limit is {MAX_COMMAND_BYTES}")
                if not self._code.is_commit:  # The call has had its effect, and must not seem to have failed.
                    raise error
                frame = frame_of(self.tag, {"result": self._failed(error)})
            self._link.send(frame)
        except NotBegun:
            if self._owes_result:
                self._link.send_late(self.tag, used_token=self._used_token)
        except GeneratorExit:
            raise
        except BaseException as bug:
            if _failures.stops_the_program(bug):
                if self._owes_result:
                    self._link.send_late(self.tag, used_token=self._used_token)
                raise
            why = branch.sealer.seal_text(f'the step "{self._code.name}": {_failures.describe_bug(bug)}')
            self._send(result={"failure": {"kind": "KIND_PANIC", "message": why}})
        finally:
            self._ended, self._has_outcome, self._tx = True, True, None
            _within.set(None)
            stopwatch.set(None)
