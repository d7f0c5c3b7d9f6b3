"""One line of a run's steps.

Its code is a coroutine that no task runs. It is resumed only by the node's answers, so it cannot wait for anything that a replay would
not repeat. The node matches every step with the history, also those whose outcomes are taken from the history here.
"""

import asyncio
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator
from contextvars import Context, ContextVar
from typing import TYPE_CHECKING, Any

from ._connection import MAX_COMMAND_BYTES
from ._failures import describe_bug, stops_the_program
from ._unwinding import Exits, exits_within, is_escaping
from ._wire import Message, Request, build
from .errors import CodecError, invalid

if TYPE_CHECKING:
    from ._attempt import Attempt
    from ._worker_link import Clearance
    from .worker import Dispatcher

# Code that goes on taking steps after so many have been refused is left to the garbage collector.
_MAX_REFUSALS = 64

between_steps: ContextVar["Branch | None"] = ContextVar("keelson_branch", default=None)


def frame_of(tag: int, message: dict[str, Any]) -> bytes:
    data: bytes = build(Request, tag=tag, worker=message).SerializeToString()
    return data


class Branch:
    def __init__(self, dispatcher: "Dispatcher", tag: int, begin: Message, context: Context, parent: "Branch | None") -> None:
        self.dispatcher, self.sealer, self.context = dispatcher, dispatcher.client._sealer, context
        self.tag = tag
        self.main: int = parent.main if parent else tag
        self.run_id: str = parent.run_id if parent else begin.run_id
        self.compensating = False
        self.within_compensation: bool = parent is not None and (parent.compensating or parent.within_compensation)
        self.canceled: bool = begin.canceled
        self.recorded: deque[Message] = deque(begin.history)
        self.unawaited: set[object] = set()
        # The step in progress sets those of these that it needs.
        self.new_attempt: Callable[[Clearance], Attempt]
        self.new_arm: Callable[[Branch, int], Coroutine[Any, Any, dict[str, Any]]]
        self.attempt: Attempt | None = None
        self._misuse = ""
        self._gone = False

    def begin(self, code: Coroutine[Any, Any, dict[str, Any]]) -> None:
        """The code gives the fields of its finish."""
        self._code = code
        self.context.run(between_steps.set, self)
        self._resume(None)

    def answer(self, outcome: Message) -> None:
        self.canceled, self.attempt = outcome.canceled, None
        while len(self.recorded) > outcome.recorded:
            self.recorded.popleft()
        self._resume(outcome)

    def move(self, tag: int) -> None:
        """Leaves its tag to the attempt, which has been abandoned."""
        branches, abandoned = self.dispatcher.branches, self.dispatcher.abandoned
        if self.attempt:
            abandoned[self.tag] = self.attempt
        branches[tag], self.tag, self.attempt = branches.pop(self.tag), tag, None

    def _resume(self, value: object) -> None:
        self.dispatcher.driving = self
        try:
            awaited = None if self._misuse else self.context.run(self._code.send, value)
            while awaited is exits_within:
                awaited = self.context.run(self._code.send, exits_within(self._code))
            if awaited is self and not self._gone:
                return
            self.block(self._misuse or _NOT_A_STEP)
        except StopIteration as returned:
            if self.unawaited or self._misuse:
                self.block(self._misuse or "the workflow's code has ended without awaiting one of its steps")
            self.tell(finish=returned.value)
        except BaseException as error:
            if stops_the_program(error):
                raise
            self.block(describe_bug(error))
        finally:
            self.dispatcher.driving = None
        self.evict()

    def evict(self) -> None:
        """Unwinds the code. Each step that it takes meanwhile is canceled too."""
        self._gone, self.dispatcher.driving = True, self
        del self.dispatcher.branches[self.tag]
        self.dispatcher.link.holds.leave(self.tag)
        if self.attempt:
            self.attempt.abort(timed_out=False)
        try:
            for _ in range(_MAX_REFUSALS if getattr(self._code, "cr_frame", None) else 0):
                self.context.run(self._code.throw, asyncio.CancelledError("the run has left this worker"))
        except BaseException as error:  # Nothing that it does now counts.
            if stops_the_program(error):
                raise
        finally:
            self.dispatcher.driving = None
            # Without these cycles, the run's memory is freed at once.
            for name in ("new_attempt", "new_arm", "context", "_code"):
                vars(self).pop(name, None)

    def block(self, why: str, kind: str = "KIND_PANIC") -> BaseException:
        """Has the run wait for other code. It gives what the caller is to raise."""
        self.tell(block={"kind": kind, "message": self.sealer.seal_text(why)})
        self._gone = True
        return asyncio.CancelledError(why)

    def mismatch(self, what: str) -> BaseException:
        return self.block(f"{what}; the run goes on as soon as a worker has code that matches its history", "KIND_MISMATCH")

    def refuse(self, why: str) -> Exception:
        """Is `block` for a caller that may not be the branch's own code. That is blocked when it next goes on."""
        self._misuse = self._misuse or why
        return invalid(why)

    def check_own(self, what: str) -> None:
        if self.dispatcher.driving is not self:
            raise self.refuse(
                f"{what} was given a Run that is not its caller's: a step's code and an asyncio task cannot use one, "
                "and each branch of run.parallel must use the one that it is passed"
            )
        if self._misuse:
            raise self.block(self._misuse)

    @types.coroutine
    def check_caught(self, raised: BaseException) -> Generator[object, Exits, None]:
        """A step on a bug's way out, as in a `finally`, would stand in the history, and mended code could never match that."""
        is_new = self.dispatcher.driving is self and not self.recorded and not self._gone
        if is_new and is_escaping(raised, Branch._resume.__code__, (yield exits_within)):
            raise self.block(describe_bug(raised))

    def tell(self, **message: Any) -> None:
        if not self._gone:
            if len(frame := frame_of(self.tag, message)) > MAX_COMMAND_BYTES:
                self.block(f"a step or the run's end has {len(frame)} bytes, and the limit is {MAX_COMMAND_BYTES}")
            else:
                self.dispatcher.link.send(frame)

    @types.coroutine
    def ask(self, **message: Any) -> Generator["Branch", Message, Message]:
        self.tell(**message)
        return (yield self)

    @types.coroutine
    def halt_if_over(self) -> Generator["Branch", object, None]:
        """A step that only raised would never give the thread back, in a loop that catches everything."""
        if self._misuse and self.dispatcher.driving is self:
            self.block(self._misuse)
        if self._gone:
            yield self

    def peek(self, kind: int, name: str) -> Message:
        """Gives the step's event if the history has it, and else None."""
        self.check_own(f'the step "{name}"')
        # An observer must have heard of the last event before the run goes on, since no later worker would tell of it.
        event = self.recorded[0] if len(self.recorded) > self.dispatcher.is_observed else None
        return event if event and event.kind == kind and event.name == name and not self._gone else None

    def replay(self, **step: Any) -> None:
        event = self.recorded.popleft()
        self.tell(step={"kind": event.kind, "name": event.name, "compensating": self.compensating, "replayed": True, **step})

    async def take(self, kind: int, name: str, **step: Any) -> Message:
        """Gives the event of the node's outcome, or of its offer."""
        return (await self.ask(step={"kind": kind, "name": name, "compensating": self.compensating, **step})).event

    def open(self, stored: bytes) -> bytes:
        """A codec's failure must not decide the run's path."""
        try:
            return self.sealer.open(stored)
        except CodecError as error:
            raise self.mismatch(str(error)) from None


_NOT_A_STEP = (
    "the workflow's code has awaited something that is not a step, and that a replay could not repeat: "
    "use run.sleep and run.parallel in place of asyncio's, and do all else inside run.call"
)
