"""What a workflow's code takes its steps with."""

import contextlib
import functools
import logging
import os
import sys
from collections.abc import Awaitable, Callable, Collection, Coroutine, Generator, Mapping, MutableMapping
from dataclasses import dataclass
from datetime import datetime, timedelta
from random import Random
from typing import TYPE_CHECKING, Any, Generic, ParamSpec, TypeAlias, TypedDict, TypeVar, TypeVarTuple, Unpack, overload

from . import _failures
from ._attempt import Attempt, StepCode, results_of
from ._branch import Branch
from ._given import Origin
from ._values import Values
from ._wire import MAX_SECONDS, Duration, Effect, Message, StepKind, millis, time_ms, time_of
from .errors import ApplicationError, DecodeError, Failure, KeelsonError, invalid
from .runs import failure_of, scheduled_at
from .scope import answers_in_record
from .tx import Tx
from .updates import Request, Update
from .workflows import ContinueAsNew, IdPolicy, Signal, Workflow

if TYPE_CHECKING:
    from typing_extensions import TypeForm

T = TypeVar("T")
In = TypeVar("In")
Args = TypeVarTuple("Args")
P = ParamSpec("P")
_UNDO_ERRORS_SINCE = _MOVES_SINCE = 14
_GIVEN_NAMES_SINCE = 14
_MAX_VALUE_BYTES = 1 << 20
# These end a run. Any other exception is taken for a bug, and blocks it.
_FAILURES = (Failure, ApplicationError)


class StepOptions(TypedDict, total=False):
    """How a commit or a call is tried. By default an exception leads to another attempt, without end."""

    timeout: Duration | None
    """Cancels each attempt. By default a call's first gets five minutes, a commit's 30 seconds, and later ones more.
    After the default, a call's code is waited for. Only a time-out that is set here abandons a call that ignores its cancel."""
    max_attempts: int | None
    """Makes the exception of that attempt the step's outcome. Conflicts and lost workers are not counted."""
    first_delay: Duration | None
    max_delay: Duration | None
    """The delay between attempts doubles from the one to the other, by default from 100 ms to a minute."""
    cancelable: bool
    """Has a cancel of the run cancel a call's attempt, within about a second. The code is still waited for, and its success is recorded.
    Any exception after that becomes the cancel's `Failure`, though the call may have had its effect, so register its compensation
    first. A compensation is never interrupted. A cancel stops a commit with or without this."""
    returns: "TypeForm[Any]"
    """The type of the result, for a function that does not declare it. Without either, the result must be plain JSON."""


@dataclass(frozen=True, slots=True)
class Child(Generic[T]):
    """A run that another has started. Pass it to `Run.result`."""

    id: str
    _name: str
    _uid: str
    _results: Values[T]


Deadline: TypeAlias = Duration | datetime | None
Source: TypeAlias = Signal[Any] | Update[Any, Any] | Child[Any]


@dataclass(frozen=True, slots=True)
class Selected:
    """What has ended a select: `if first.source is paid: payer = first.of(paid)`."""

    source: Source
    _value: Any

    @overload
    def of(self, source: Signal[T] | Child[T]) -> T: ...

    @overload
    def of(self, source: Update[In, T]) -> Request[In, T]: ...

    def of(self, source: Source) -> Any:
        """Gives what a wait for that source would have, or raises the failure of a child."""
        if source is not self.source:
            raise invalid("the select was ended by another source: look at its `source` first")
        if isinstance(self._value, Failure):
            raise self._value
        return self._value


class _Question:
    """An answer that cannot be mistaken for true before it is awaited."""

    def __init__(self, ask: Callable[[], Awaitable[bool]]) -> None:
        self._ask = ask

    def __await__(self) -> Generator[Any, None, bool]:
        return self._ask().__await__()

    def __bool__(self) -> bool:
        raise invalid("run.version_at_least must be awaited")


class _UnlessReplaying(logging.LoggerAdapter[logging.Logger]):
    branch: Branch

    def isEnabledFor(self, level: int) -> bool:
        return not self.branch.recorded and super().isEnabledFor(level)

    def process(self, msg: Any, kwargs: MutableMapping[str, Any]) -> tuple[Any, MutableMapping[str, Any]]:
        return msg, {**kwargs, "extra": {"run_id": self.branch.run_id, **(kwargs.get("extra") or {})}}


def _step(method: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    """Has a step block its run if it is never awaited, or raises what is not its outcome. Code that caught that could take a wrong path."""

    async def take(branch: Branch, step: Callable[[], Awaitable[T]]) -> T:
        branch.unawaited.discard(step)
        await branch.halt_if_over()
        if (raised := sys.exception()) is not None and not isinstance(raised, (*_FAILURES, ContinueAsNew)):
            await branch.check_caught(raised)
        try:
            return await step()
        except (*_FAILURES, ContinueAsNew):
            branch.unawaited.clear()  # The code may have meant to await those next.
            raise
        except Exception as error:
            raise branch.refuse(_failures.describe_bug(error)) from error

    @functools.wraps(method)
    def counted(*args: P.args, **kwargs: P.kwargs) -> Coroutine[Any, Any, T]:
        branch: Branch = args[0]._branch  # type: ignore[attr-defined]
        branch.unawaited.add(step := lambda: method(*args, **kwargs))
        return take(branch, step)

    return counted


class Run:
    """Is given to a workflow's function, and to each branch of a parallel step.

    That function is run again from the top whenever the run comes to a worker, and each step that has been recorded then gives its
    record. So between steps it must depend only on its input and on what steps have given. It can await nothing but steps, and
    cannot use a client. Use `now`, `random` and `parallel` in place of the clock, random numbers and tasks, and do not let the order
    of a set decide anything.

    A step that has failed raises a `Failure`. When the run leaves the worker's memory, the step that it is in raises
    `asyncio.CancelledError`, and so does any step in a `finally`. So undo with `compensate`.
    """

    def __init__(self, branch: Branch) -> None:
        self.id = branch.run_id
        """In a fork it is the fork's, also while the steps that were copied are replayed."""
        self._branch = branch
        self._undo: list[Callable[[Run], Awaitable[object]]] = []

    @property
    def scheduled_at(self) -> datetime | None:
        """Is the time for which a schedule has started the run, in UTC, however late it runs.

        It is no step, but reads the run's id, such as "{nightly}@2027-03-14T08:00:00Z". So any run with another id has None, even a fork.
        """
        return scheduled_at(self.id)

    @property
    def logger(self) -> logging.LoggerAdapter[logging.Logger]:
        """Is the logger "keelson.run", but silent while the code is being replayed. Its records have a `run_id`."""
        logger = _UnlessReplaying(logging.getLogger("keelson.run"))
        logger.branch = self._branch
        return logger

    def _checked(self, event: Message) -> Message:
        if not event.HasField("failure"):
            return event
        failure = failure_of(self._branch.sealer, event.failure)
        if failure.__cause__:  # A codec's failure must not decide the run's path.
            raise self._branch.mismatch(str(failure.__cause__))
        raise failure

    async def _event(self, kind: int, name: str, **step: Any) -> Message:
        if event := self._branch.peek(kind, name):
            self._branch.replay(**step)
        return self._checked(event or await self._branch.take(kind, name, **step))

    def _decode(self, results: Values[T], name: str, event: Message, *, own: bool) -> T:
        """The code gets what is read back, also the first time, so that a replay can see no difference."""
        data, token = self._branch.open(event.result), answers_in_record.set([each for each in event.effects if not each.sent])
        try:
            value = results.decode(data)
            if own and not data and value is not None and value != b"":
                raise DecodeError("the step had no result")
        except DecodeError as error:
            raise self._branch.mismatch(f'the result of "{name}" in its history does not fit the code: {error}') from None
        finally:
            answers_in_record.reset(token)
        return value

    @_step
    async def _attempt(self, kind: int, name: str, function: Callable[..., Any], args: tuple[Any, ...], options: StepOptions) -> Any:
        branch, results = self._branch, results_of(function, options.get("returns", ...))
        if unknown := options.keys() - StepOptions.__optional_keys__:
            raise invalid(f'the step "{name}" has no option {min(unknown)!r}: pass the arguments of its function by position')
        if event := branch.peek(kind, name):
            branch.replay()
        else:
            policy: dict[str, Any] = {"max_attempts": options.get("max_attempts")}
            for option in ("timeout", "first_delay", "max_delay") if options else ():
                policy[f"{option}_ms"] = millis(option, options.get(option))  # type: ignore[arg-type]
            if (cancelable := options.get("cancelable", False)) is not False:
                if cancelable is not True:
                    raise invalid(f'the option "cancelable" of the step "{name}" is {cancelable!r}, and must be True or False')
                policy["cancelable"] = True
            if branch.dispatcher.link.format >= _MOVES_SINCE:
                policy["movable"] = True
            branch.new_attempt = functools.partial(Attempt, branch, StepCode(name, kind == StepKind.COMMIT, function, args, results))
            event = await branch.take(kind, name, **policy)
        return self._decode(results, name, self._checked(event), own=True)

    def commit(
        self, name: str, function: Callable[[Tx, *Args], Awaitable[T]], /, *args: *Args, **options: Unpack[StepOptions]
    ) -> Coroutine[Any, Any, T]:
        """Is a step whose result and writes are recorded together, so they apply exactly once. It awaits `function(tx, *args)`.

        The function runs again after a conflict or a crash, and not at all at a replay. So it must do nothing but use the `Tx`, and
        must hand everything back through its result. That may hold the `Pending` answers of its writes.
        """
        return self._attempt(StepKind.COMMIT, name, function, args, options)

    @overload
    def call(
        self, name: str, function: Callable[[str, *Args], Awaitable[T]], /, *args: *Args, **options: Unpack[StepOptions]
    ) -> Coroutine[Any, Any, T]: ...

    @overload
    def call(
        self, name: str, function: Callable[[str, *Args], T], /, *args: *Args, **options: Unpack[StepOptions]
    ) -> Coroutine[Any, Any, T]: ...

    def call(self, name: str, function: Any, /, *args: Any, **options: Unpack[StepOptions]) -> Any:  # type: ignore[misc]
        """Is a step that acts outside of Keelson. It runs `function(key, *args)`, on a thread unless that is async.

        The function may run again until its result is recorded, even after it has succeeded, but always with the same key. No other
        step has that key, so pass it on as the idempotency key of the service that you call. Raise `PermanentError` for a failure
        that is not worth another attempt. An attempt is canceled at its time-out, and soon after the worker has lost the run.
        A long one can save its progress with `keelson.checkpoint`, and be `cancelable`.
        """
        return self._attempt(StepKind.CALL, name, function, args, options)

    @_step
    async def now(self) -> datetime:
        """Is a step that records the cluster's time."""
        return time_of((await self._event(StepKind.VALUE, "now")).time_ms)

    @_step
    async def random(self) -> Random:
        """Is a step that records a seed. Keep the generator in one branch, and out of steps' code."""
        return Random(
            self._branch.open((await self._event(StepKind.VALUE, "rand", result=self._branch.sealer.seal(os.urandom(32)))).result)
        )

    @_step
    async def sleep(self, name: str, time: Duration | datetime) -> None:
        """Is a step that ends after a duration or at a time, by the cluster's clock. It fails only if the run is canceled."""
        try:
            await self._event(StepKind.WAIT, name, wait=_timer(time or 0))
        except Failure as failure:
            if failure.kind != "timeout":
                raise

    @overload
    def wait(self, kind: Signal[T], timeout: Deadline = None) -> Coroutine[Any, Any, T]: ...

    @overload
    def wait(self, kind: Update[In, T], timeout: Deadline = None) -> Coroutine[Any, Any, Request[In, T]]: ...

    @_step
    async def wait(self, kind: Signal[Any] | Update[Any, Any], timeout: Deadline = None) -> Any:  # noqa: ASYNC109
        """Is a step that gives the run's next signal or update of a kind, or raises `Timeout` after a duration or at a time.

        Exactly one of the two is recorded, and a signal that loses is kept for the next wait. One whose payload does not fit goes to
        `undelivered`, such an update fails for its caller, and the wait goes on.
        """
        wait = {"signal": kind.name, **_timer(timeout)}
        return await self._receive(
            kind.name, wait, lambda event: kind._receive(self._branch.open(self._checked(event).result), event.update_id)
        )

    @_step
    async def select(self, name: str, *sources: Source, timeout: Deadline = None) -> Selected:  # noqa: ASYNC109
        """Is a step that waits for the first of some signals, updates and children, or raises `Timeout` as `wait` does.

        Only that one is consumed. A child that has ended stays ready, so leave it out of the next select. New code may reorder and add
        sources, but a run that is already waiting keeps the old ones for that wait.
        """
        by_id = {("", each.id, each._uid) if isinstance(each, Child) else (each.name, "", ""): each for each in sources}
        if not sources or len(by_id) < len(sources):
            raise invalid(f'the select "{name}" needs at least one source, and none twice')

        def receive(event: Message) -> Selected:
            came = event.source if event.HasField("source") else self._checked(event).source
            if not (source := by_id.get((came.signal, came.child_run_id, came.child_uid))):
                what = came.signal or came.child_run_id
                raise self._branch.mismatch(f'the select "{name}" was ended by "{what}", for which the code has no case')
            if not isinstance(source, Child):
                return Selected(source, source._receive(self._branch.open(event.result), event.update_id))
            try:
                return Selected(source, self._decode(source._results, name, self._checked(event), own=False))
            except Failure as failure:
                return Selected(source, failure)

        wanted = [{"signal": signal, "child_run_id": child, "child_uid": uid} for signal, child, uid in by_id]
        return await self._receive(name, {"sources": wanted, **_timer(timeout)}, receive)

    async def _receive(self, name: str, wait: dict[str, Any], decode: Callable[[Message], T]) -> T:
        """Takes a wait until `decode` accepts what ends it."""
        branch = self._branch
        event = branch.peek(StepKind.WAIT, name)
        if event and not _is_offered(event):
            branch.replay(wait=wait)
            return decode(event)
        if event and not (len(branch.recorded) > 1 and branch.recorded[1].kind == StepKind.SET_ASIDE):
            with contextlib.suppress(DecodeError):  # The node knows whether that sets the signal aside, or blocks the run.
                value = decode(event)
                branch.replay(wait=wait)
                return value
        event = await branch.take(StepKind.WAIT, name, wait=wait)
        while _is_offered(event):
            try:
                value = decode(event)
            except DecodeError as error:
                why = ApplicationError(f"{error}; it begins with {branch.open(event.result)[:64]!r}")
                event = (await branch.ask(result={"failure": _failures.record(branch.sealer, why)})).event
            else:
                branch.tell(result={})
                return value
        return decode(event)

    @_step
    async def start_child(
        self,
        name: str,
        workflow: Workflow[In, T],
        run_id: str,
        input: In,
        *,
        delay: Duration | None = None,
        fairness_key: str = "",
        tags: Mapping[str, str] | None = None,
        if_running: IdPolicy | None = None,
        if_ended: IdPolicy | None = None,
        detached: bool = False,
    ) -> Child[T]:
        """Is a step that starts a run, exactly once. Unless that is detached, it is canceled if this one is canceled or fails."""
        if run_id == self.id and if_running == "use_existing":
            raise invalid(f'the step "{name}" would make the run its own child: give the child another id')
        effect = Effect()
        if not self._branch.peek(StepKind.CHILD, name):
            child = workflow.new_run(input, delay=delay, fairness_key=fairness_key, tags=tags)
            workflow._start(run_id, child, if_running, if_ended).into(effect)
            if self._branch.sealer.codec is not None:
                self._branch.sealer.seal_effect(effect)
        effect.start.detached = detached
        started = (await self._event(StepKind.CHILD, name, start=effect.start)).effects[0]
        return Child(started.name, name, started.uid, workflow._results)

    @_step
    async def result(self, child: Child[T]) -> T:
        """Is a step that gives a child's result, or raises its failure. That has the code "already_exists" if its id was taken."""
        event = await self._event(StepKind.WAIT, child._name, wait={"child_run_id": child.id, "child_uid": child._uid})
        return self._decode(child._results, child._name, event, own=False)

    @_step
    async def parallel(self, name: str, *branches: Callable[["Run"], Awaitable[T]]) -> list[T]:
        """Runs up to 256 functions at the same time, each with a Run of its own, and gives their results once all have ended.

        They must share nothing that they change. If several fail, it raises one `Failure` that has all of their codes.
        """
        results: list[Any] = [None] * len(branches)
        errors: list[list[BaseException]] = [[] for _ in branches]

        async def play(arm: Run, index: int) -> dict[str, Any]:
            results[index], errors[index] = await arm._catch(branches[index])
            return {}

        await self._fork(name, len(branches), play, race=False)
        _raise_any(name, errors)
        return results

    @_step
    async def race(self, name: str, *branches: Callable[["Run"], Awaitable[T]]) -> tuple[int, T]:
        """Is a `parallel` that the first branch to end wins. It gives that one's index and result, or raises its failure.

        The others are canceled, with their calls and children, and it waits until each has done its own compensations. A loser gives
        back only signals that it has not acted on. To read only the first of several, use `select`.

        A branch that has read a signal must use it before it waits or sleeps again: a call, a commit or a start must succeed in between,
        or the run is blocked.
        """
        won: list[tuple[int, T]] = []
        losses: dict[int, BaseException] = {}
        errors: list[list[BaseException]] = [[] for _ in branches]
        ended: set[int] = set()

        async def play(arm: Run, index: int) -> dict[str, Any]:
            result, errors[index] = await arm._catch(branches[index])
            try:
                await arm._event(StepKind.WIN, name)
                won.append((index, result))
            except Failure as loss:
                losses[index] = loss
                # Within a compensation every step of a loser is canceled, so its own have to wait for the join.
                errors[index] = [] if arm._branch.within_compensation else await arm._undo_all()
            ended.add(index)
            return arm._undo_report([error for lost in sorted(losses) for error in errors[lost]]) if len(ended) == len(branches) else {}

        if not branches:
            raise invalid(f'the race "{name}" has no branches')
        await self._fork(name, len(branches), play, race=True)
        _raise_any(name, errors if won else [*errors, [losses[0]]])
        return won[0]

    async def _catch(self, code: Callable[["Run"], Awaitable[Any]]) -> tuple[Any, list[BaseException]]:
        try:
            return await code(self), []
        except (*_FAILURES, ContinueAsNew) as error:
            return None, [error]

    async def _fork(self, name: str, count: int, play: Callable[["Run", int], Awaitable[dict[str, Any]]], *, race: bool) -> None:
        arms: dict[int, Run] = {}

        async def new_arm(branch: Branch, index: int) -> dict[str, Any]:
            arms[index] = Run(branch)
            return await play(arms[index], index)

        self._branch.check_own(f'the step "{name}"')
        self._branch.new_arm = new_arm
        self._checked(await self._branch.take(StepKind.JOIN, name, arms=count, race=race))
        for index in sorted(arms):
            self._undo += arms[index]._undo

    def compensate(self, undo: Callable[["Run"], Awaitable[object]]) -> None:
        """Registers steps that undo earlier ones. If the run fails or is canceled, they are done, the last first.

        A call that is canceled or gives up may still have had its effect, so register its compensation before it.
        """
        self._branch.check_own("compensate")
        self._undo.append(undo)

    def version_at_least(self, version: int) -> Awaitable[bool]:
        """Tells whether the run takes the path that a version of the code has added here. See docs/guides/changing-code.md."""

        async def ask() -> bool:
            await self._branch.halt_if_over()
            self._branch.check_own("version_at_least")
            return bool((await self._branch.ask(version_at_least=version)).yes)

        return _Question(ask)

    async def _play(
        self, workflow: Workflow[In, T], code: Callable[["Run", In], Awaitable[T]], version: int, dropping: Collection[str], begin: Message
    ) -> Any:
        """Runs a main line, and gives the fields of its finish."""
        branch = self._branch
        stored, origin, given_names = branch.open(begin.input), Origin.of(begin), b""
        # Only a higher version tells a field that this code has given up from one that newer code has added.
        if origin.maker is not None and origin.maker >= version:
            for part in workflow._inputs.unread_parts(stored, dropping):
                raise branch.mismatch(f"version {origin.maker} has made its input, of which this code would drop {part.path}: {part}")
        input = self._input(workflow._inputs, stored)
        try:
            try:
                field, data = "result", workflow._results.encode(await code(self, input))
            except ContinueAsNew as again:
                if again.workflow != workflow.name:
                    raise invalid(f'a run of "{workflow.name}" cannot continue as "{again.workflow}": start that as a child') from None
                if self._undo and branch.canceled:  # The next generation could no longer undo the steps of this one.
                    raise Failure("canceled", "the run was canceled", {"keelson.canceled": b""}) from None
                # A caller may send more than a run reads, which loses nothing while the input stays.
                data, lost = workflow._inputs.written_over(stored, again.input, dropping, lambda loss: origin.guards(loss, version))
                for part in lost:
                    raise branch.mismatch(f'continuing as new would erase "{part.path}" of its input: {part}') from None
                field = "continue_as_new"
                if branch.dispatcher.link.format >= _GIVEN_NAMES_SINCE:
                    given_names = origin.names_in(stored, data)
            if len(data := branch.sealer.seal(data)) > _MAX_VALUE_BYTES:
                why = f"the run's result or next input has {len(data)} bytes, and the limit is {_MAX_VALUE_BYTES}: keep it in keys"
                raise _failures.as_failure([KeelsonError("too_large", why)])
        except _FAILURES as error:
            return await self._fail(error)
        return {field: data, "has_compensations": field != "result" and bool(self._undo), "given_names": given_names}

    def _input(self, inputs: Values[In], data: bytes) -> In:
        try:
            return inputs.decode(data)
        except DecodeError as error:
            raise self._branch.mismatch(f"its input does not fit the code: {error}") from None

    async def _undo_all(self) -> list[BaseException]:
        errors: list[BaseException] = []
        self._branch.compensating = True
        while self._undo:
            try:
                await self._undo.pop()(self)
            except _FAILURES as error:
                errors.append(Failure("application", f"compensation: {error}", _failures.as_failure([error])._causes))
        return errors

    def _undo_report(self, errors: list[BaseException]) -> dict[str, Any]:
        """Gives the field of a finish that tells what compensations have raised."""
        if self._branch.dispatcher.link.format < _UNDO_ERRORS_SINCE:
            return {}
        return {"undo_error": self._branch.sealer.seal_text("\n".join(map(str, errors)), needed=True)}

    async def _fail(self, cause: Exception) -> dict[str, Any]:
        errors = await self._undo_all()
        is_canceled = self._branch.canceled and _failures.as_failure([cause]).has("keelson.canceled")
        failure = {**_failures.record(self._branch.sealer, cause, *errors), "kind": "KIND_CANCELED" if is_canceled else None}
        return {"failure": failure, **self._undo_report(errors)}


def _raise_any(step: str, errors_by_arm: list[list[BaseException]]) -> None:
    """A failure comes before a wish to continue as new, which would lose it."""
    errors = [error for some in errors_by_arm for error in some]
    failures = [error for error in errors if not isinstance(error, ContinueAsNew)]
    if len(failures) > 1:
        raise _failures.as_failure(failures)
    if len(errors) > 1 and not failures:
        raise invalid(f'{len(errors)} branches of "{step}" continue as new, and only one may')
    if errors:
        raise (failures or errors)[0]


def _is_offered(event: Message) -> bool:
    """Tells whether a wait has ended with a signal or an update, which the code may refuse."""
    return not event.HasField("failure") and not event.source.child_run_id


def _timer(time: Deadline) -> dict[str, Any]:
    if isinstance(time, datetime):
        return {"until_ms": time_ms(time)}
    seconds = time.total_seconds() if isinstance(time, timedelta) else time
    if isinstance(seconds, int | float):
        seconds = min(max(seconds, 0), MAX_SECONDS)
    return {} if seconds is None else {"for_ms": millis("duration", seconds, zero=True)}
