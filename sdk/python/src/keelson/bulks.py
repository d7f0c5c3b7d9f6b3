"""Doing one thing to many runs."""

from collections.abc import AsyncIterator, Coroutine
from dataclasses import dataclass
from datetime import datetime
from typing import TYPE_CHECKING, Any, Literal, TypeAlias, TypeVar

from ._connection import Backoff
from ._wire import Message, Request, build, named, time_of, word
from .errors import KeelsonError, invalid
from .search import RunFilter, filter_of

if TYPE_CHECKING:
    from .client import Client
    from .workflows import Signal

T = TypeVar("T")
Beginning: TypeAlias = Coroutine[Any, Any, "BulkInfo"]


@dataclass(frozen=True, slots=True)
class BulkInfo:
    """The progress of a bulk action. `refused` counts the runs that have matched but refused it, and `refusal` says why one did."""

    id: str
    action: Literal["cancel", "terminate", "pause", "resume", "signal", "delete"]
    status: Literal["running", "completed", "stopped"]
    created_at: datetime
    treated: int
    refused: int
    refusal: str


def _info(of: Message) -> BulkInfo:
    action, status = word(of.bulk, "action", "ACTION_"), word(of, "status", "STATUS_")
    return BulkInfo(of.bulk.id, action, status, time_of(of.created_at_ms), of.treated, of.refused, of.refusal)


class Bulks:
    """Is `Client.bulks`. A bulk action does one thing to each unfinished run that a filter finds, at up to `rate` runs a second.

    The cluster carries it out by itself, and treats no run twice. A run must still match in the log entry that treats it, and one
    that is started after the call has returned is left out. The id is your name for the action, and makes the call safe to repeat.
    The filter must not be empty: for all runs, set `unfinished`.
    """

    def __init__(self, client: "Client") -> None:
        self._client = client

    async def _apply(self, **effect: Any) -> BulkInfo:
        response = await self._client._for_write().call(build(Request, command={"effects": [effect]}), write=True)
        return _info(response.reply.list_bulks.bulks[0])

    def _start(self, action: str, bulk_id: str, which: RunFilter, **more: Any) -> Beginning:
        """It reads the filter at once. A coroutine would do that only when it is run, and the caller may have changed it by then."""
        if empty := [name for name, value in which.items() if value in (None, "", {})]:
            raise invalid(f"the condition {empty[0]!r} is {dict(which)[empty[0]]!r}: give it a value, or leave it out")
        return self._apply(bulk={"id": bulk_id, "action": f"ACTION_{action}", "filter": filter_of(which), **more})

    def cancel(self, bulk_id: str, which: RunFilter, *, reason: str = "", rate: int | None = None) -> Beginning:
        """Begins to do `Runs.cancel` to each run."""
        return self._start("CANCEL", bulk_id, which, reason=reason, rate=rate)

    def terminate(self, bulk_id: str, which: RunFilter, *, reason: str = "", rate: int | None = None) -> Beginning:
        """Begins to do `Runs.terminate` to each run."""
        return self._start("TERMINATE", bulk_id, which, reason=reason, rate=rate)

    def pause(self, bulk_id: str, which: RunFilter, *, reason: str = "", rate: int | None = None) -> Beginning:
        """Begins to do `Runs.pause` to each run."""
        return self._start("PAUSE", bulk_id, which, reason=reason, rate=rate)

    def resume(self, bulk_id: str, which: RunFilter, *, rate: int | None = None) -> Beginning:
        """Begins to do `Runs.resume` to each run."""
        return self._start("RESUME", bulk_id, which, rate=rate)

    def delete(self, bulk_id: str, which: RunFilter, *, reason: str = "", rate: int | None = None) -> Beginning:
        """Begins to delete each run that has ended, replaced ones too, and frees its id. See docs/guides/deleting.md.

        It counts as `refused` a run that is live, that a parent or a fork still needs, or that owes a compensation, unless the
        filter asks for those.
        """
        return self._start("DELETE", bulk_id, which, reason=reason, rate=rate)

    def signal(self, bulk_id: str, which: RunFilter, signal: "Signal[T]", payload: T, *, rate: int | None = None) -> Beginning:
        """Begins to send each run a signal, whose payload may have up to 16 KiB."""
        sealer, plain = self._client._sealer, signal._values.encode(payload)
        digest = None if sealer.codec is None else sealer.digest(bulk_id, plain)
        return self._start("SIGNAL", bulk_id, which, signal=signal.name, payload=sealer.seal(plain), payload_digest=digest, rate=rate)

    async def describe(self, bulk_id: str) -> BulkInfo:
        """Fails as "not_found" if there is no such action."""
        for info in (await self._client._for_read().ask(list_bulks={"id": named("bulk action's id", bulk_id)})).list_bulks.bulks:
            return _info(info)
        raise KeelsonError("not_found", f'there is no bulk action "{bulk_id}": it has not begun, or its retention is over')

    async def result(self, bulk_id: str) -> BulkInfo:
        """Is `describe`, once the action has completed or was stopped. A canceled run may still be doing its compensations then."""
        pause = Backoff()
        while (info := await self.describe(bulk_id)).status == "running":
            await pause.wait()
        return info

    async def stop(self, bulk_id: str) -> BulkInfo:
        """Ends an action early, and undoes nothing. Once it has returned, no further run is treated."""
        return await self._apply(stop_bulk={"id": bulk_id})

    async def list(self) -> AsyncIterator[BulkInfo]:
        """Yields all actions in the order of their ids."""
        async for info in self._client._list("list_bulks", "bulks"):
            yield _info(info)
