"""Looking at runs and schedules, and steering them, whatever their workflow."""

import contextlib
import json
import re
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, fields
from datetime import datetime
from operator import index
from typing import TYPE_CHECKING, Any, TypeVar, Unpack

from ._wire import Message, Refusal, named_if_given, time_of, time_or_none, word
from .errors import CodecError, Failure, Timeout
from .limits import Limit, limit_of
from .payload import Sealer
from .search import OwedCompensation, RunFilter, RunStatus, filter_of

if TYPE_CHECKING:
    from .client import Client

T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class OpenStep:
    """A step that has begun and has no outcome yet. `attempts` counts those that have failed. The two lists are for a select."""

    place: str
    name: str
    kind: str
    signal: str
    child_id: str
    signals: list[str]
    child_ids: list[str]
    wake_at: datetime | None
    attempts: int
    last_error: str


@dataclass(frozen=True, slots=True)
class RunInfo:
    """A run. `failure` says why it has ended, was paused or is blocked. The message of this name in api/runs.proto explains the rest."""

    id: str
    uid: str
    previous_uid: str
    workflow: str
    status: RunStatus
    created_at: datetime
    ended_at: datetime | None
    wake_at: datetime | None
    failure: Failure | None
    open_steps: list[OpenStep]
    unread_signals: list[str]
    undelivered_signals: int
    repeated_starts: int
    lost_leases: int
    steps: int
    generation: int
    version: int
    needs_version: int
    cancel_requested: bool
    worker: str
    served: bool
    parent_id: str
    unfinished_children: int
    unfinished_child_ids: list[str]
    awaits_children: bool
    fairness_key: str
    held_by: Limit | None
    unanswered_updates: int
    tags: dict[str, str]
    owed_compensation: OwedCompensation | None = None
    disk_full: str = ""


@dataclass(frozen=True, slots=True)
class StepRecord:
    """A step's outcome. A result that did not fit into the history is omitted."""

    place: str
    name: str
    kind: str
    time: datetime
    result: bytes
    result_omitted: bool
    failure: Failure | None
    compensating: bool


@dataclass(frozen=True, slots=True)
class History:
    """All that a run has recorded."""

    run: RunInfo
    input: bytes
    steps: list[StepRecord]


@dataclass(frozen=True, slots=True)
class Schedule:
    """Starts a run at each time that a cron expression names, in its zone or else in UTC."""

    name: str
    cron: str
    workflow: str
    next_at: datetime | None
    zone: str | None = None
    only_latest: bool = False


def scheduled_at(run_id: str) -> datetime | None:
    """Reads the time in an id such as a schedule gives its runs: a name with a route in braces, "@", and whole seconds in UTC."""
    if found := re.fullmatch(r"[^{]*\{[^}]+\}.*@(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ)", run_id, re.ASCII | re.DOTALL):
        with contextlib.suppress(ValueError):
            at = datetime.strptime(found[1], "%Y-%m-%dT%H:%M:%S%z")
            return at if at.timestamp() >= 0 else None
    return None


def failure_of(sealer: Sealer, failure: Message) -> Failure:
    """If the codec cannot open a part of it, that error is its `__cause__`."""
    problems: list[CodecError] = []

    def opened(open: Callable[[T], T], stored: T, otherwise: T) -> T:
        try:
            return open(stored)
        except CodecError as error:
            problems.append(error)
            return otherwise

    kind = word(failure, "kind", "KIND_")
    causes = {} if kind == "application" else {f"keelson.{kind}": b""}
    if kind == "refused" and (refusal := Refusal.FromString(failure.details)).code:
        details = {"outcomeUnknown": refusal.outcome_unknown, "offset": refusal.offset}
        causes["keelson:" + word(refusal, "code", "CODE_")] = json.dumps(details).encode()
    for cause in failure.causes:
        causes.setdefault(cause.code, opened(sealer.open, cause.details, b""))
    made = (Timeout if kind == "timeout" else Failure)(kind, opened(sealer.open_text, failure.message, failure.message), causes)
    if problems:
        made.__cause__ = problems[0]
    return made


def _copy(kind: type[T], message: Message, /, **special: Any) -> T:
    """Takes the other fields from the message's of the same names."""
    return kind(**special, **{f.name: getattr(message, f.name) for f in fields(kind) if f.name not in special})  # type: ignore[arg-type]


def _identity(step: Message) -> dict[str, str]:
    return {"place": f"{step.place.branch}{step.place.number}", "kind": word(step, "kind", "STEP_KIND_")}


class Runs:
    """Is `Client.runs`. Where a method takes a uid, that keeps it from a later run with the same id."""

    def __init__(self, client: "Client") -> None:
        self._client, self._sealer = client, client._sealer

    def _failure(self, holder: Message) -> Failure | None:
        return failure_of(self._sealer, holder.failure) if holder.HasField("failure") else None

    def _open_step(self, step: Message) -> OpenStep:
        wake_at, last_error = time_or_none(step.wake_at_ms), self._sealer.show_text(step.last_error)
        sources = {
            "signals": [source.signal for source in step.sources if source.signal],
            "child_ids": [source.child_run_id for source in step.sources if source.child_run_id],
        }
        return _copy(OpenStep, step, **_identity(step), **sources, child_id=step.child_run_id, wake_at=wake_at, last_error=last_error)

    def _step(self, event: Message) -> StepRecord:
        outcome = {"result": self._sealer.show(event.result), "result_omitted": event.result_apart > 0, "failure": self._failure(event)}
        return _copy(StepRecord, event, **_identity(event), **outcome, time=time_of(event.time_ms))

    def _info(self, run: Message) -> RunInfo:
        return _copy(
            RunInfo,
            run,
            id=run.run_id,
            status=word(run, "status", "RUN_STATUS_"),
            created_at=time_of(run.created_at_ms),
            ended_at=time_or_none(run.ended_at_ms),
            wake_at=time_or_none(run.wake_at_ms),
            failure=self._failure(run),
            open_steps=[self._open_step(step) for step in run.open_steps],
            unread_signals=list(run.unread_signals),
            owed_compensation=word(run, "owed_compensation", "OWED_COMPENSATION_") if run.owed_compensation else None,
            parent_id=run.parent_run_id,
            tags={tag.name: tag.value for tag in run.tags},
            unfinished_child_ids=list(run.unfinished_child_ids),
            held_by=limit_of(run.held_by) if run.HasField("held_by") else None,
        )

    async def describe(self, run_id: str, *, uid: str | None = None) -> RunInfo:
        """Fails as "not_found" if there is no such run."""
        return self._info((await self._client._for_read().ask(describe_run={"run_id": run_id, "uid": named_if_given("uid", uid)})).run)

    async def history(self, run_id: str, *, uid: str | None = None) -> History:
        """Gives the run's input and the outcomes of its steps."""
        history = (await self._client._for_read().ask(history={"run_id": run_id, "uid": named_if_given("uid", uid)})).history
        return History(self._info(history.run), self._sealer.show(history.input), [self._step(event) for event in history.events])

    async def list(self, **which: Unpack[RunFilter]) -> AsyncIterator[RunInfo]:
        """Yields runs, the newest first, or by their ids if `id_prefix` is what finds them. See docs/guides/search.md."""
        async for run in self._client._list("list_runs", "runs", **filter_of(which)):
            yield self._info(run)

    async def count(self, **which: Unpack[RunFilter]) -> int:
        """Counts what `list` would yield. With `unfinished`, that is what a bulk action with the filter would come to now."""
        total, query = 0, {**filter_of(which), "count_only": True}
        while True:
            page = (await self._client._for_read().ask(list_runs=query)).list_runs
            total, query["page"] = total + int(page.count), page.next_page
            if not page.next_page:
                return int(total)

    async def _control(self, action: str, run_id: str, uid: str | None, reason: str = "") -> None:
        control = {"run_id": run_id, "uid": named_if_given("uid", uid), "action": f"ACTION_{action}", "reason": reason}
        await self._client._for_write().apply(control=control)

    async def cancel(self, run_id: str, *, reason: str = "", uid: str | None = None) -> None:
        """Has the run's waits and further steps fail, and its children's. Its compensations still run."""
        await self._control("CANCEL", run_id, uid, reason)

    async def terminate(self, run_id: str, *, reason: str = "", uid: str | None = None) -> None:
        """Ends the run and its children, without running any more of their code."""
        await self._control("TERMINATE", run_id, uid, reason)

    async def pause(self, run_id: str, *, reason: str = "", uid: str | None = None) -> None:
        """Keeps the run from its workers until it is resumed."""
        await self._control("PAUSE", run_id, uid, reason)

    async def resume(self, run_id: str, *, uid: str | None = None) -> None:
        """Lets a paused run go on."""
        await self._control("RESUME", run_id, uid)

    async def stop_waiting(self, run_id: str, *, uid: str | None = None) -> None:
        """Lets the run's compensations go ahead of the children that they wait for."""
        await self._control("STOP_WAITING", run_id, uid)

    async def fork(self, run_id: str, new_run_id: str, from_step: int) -> None:
        """Starts a run with a stopped run's input and its history before a step. The two ids must share a route."""
        await self._client._for_write().apply(fork={"run_id": run_id, "new_run_id": new_run_id, "from_step": index(from_step)})

    async def schedules(self) -> AsyncIterator[Schedule]:
        """Yields the schedules by name."""
        async for entry in self._client._list("list_schedules", "schedules"):
            yield _copy(Schedule, entry.schedule, next_at=time_or_none(entry.next_at_ms), zone=entry.schedule.zone or None)

    async def unschedule(self, name: str) -> None:
        """Removes a schedule. The runs that it has started go on."""
        await self._client._for_write().apply(schedule={"name": name})
