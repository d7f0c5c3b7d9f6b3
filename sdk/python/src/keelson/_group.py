"""Reading a stream, alone or as a member of a consumer group."""

import asyncio
import uuid
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

from ._connection import WAIT_MS, Connection
from ._services import GRACE_SECONDS, Handling, NotBegun, Service
from ._wire import Message, Request, build, lease_clock
from .errors import KeelsonError, invalid

# This bounds how much is handled twice after a crash.
_MAX_SYNC_GAP = 1.0


async def pages(connection: Connection, read: dict[str, Any], *, follow: bool) -> AsyncIterator[Message]:
    since_ms, wait_ms = read.get("time_ms"), 0
    while True:
        page = (await connection.call(build(Request, query={"read": read}, since_ms=since_ms, wait_ms=wait_ms))).reply.read
        if page.records:
            since_ms = None
            yield page
        if not follow and page.next_offset >= page.end:
            return
        # It waits only once it has an offset and an epoch, or retention or a recovery could overtake it unnoticed.
        read = {"stream": read["stream"], "offset": page.next_offset, "epoch": page.epoch, "provenance": page.provenance, "limit": 1000}
        wait_ms = WAIT_MS if follow else 0


@dataclass(frozen=True)
class Group:
    name: str
    prefix: str
    streams: list[str]
    lease_ms: int
    skip_truncated: bool
    decode: Callable[[str, Message, Message], object]

    def check_prefix(self, positions: Iterable[Message]) -> None:
        """Another handle's records would be decoded as this one's, and the consumer that they are for would never see them."""
        for stream in (position.stream for position in positions):
            if not stream.startswith(self.prefix):
                raise invalid(
                    f'the group "{self.name}" has the stream "{stream}", which lacks the prefix "{self.prefix}": use another group'
                )

    async def consume(self, connection: Connection, service: Service) -> None:
        checking = asyncio.create_task(self._check(connection))
        await asyncio.wait([checking, service.stopping], return_when=asyncio.FIRST_COMPLETED)
        if not checking.cancel():
            checking.result()
        while not service.is_stopping:
            await _Member(self, connection, service).live()

    async def _check(self, connection: Connection) -> None:
        """It comes before the join, which would add the streams to the group for good."""
        try:
            known = (await connection.ask(describe_group={"group": self.name})).group.streams
        except KeelsonError as error:
            if error.code != "not_found":
                raise
            known = []
        if not known and not self.streams:
            raise invalid(f'the group "{self.name}" has no streams: name them in the argument streams')
        self.check_prefix(known)


class _Reader:
    """The member holds a stream until its reader's task has ended."""

    task: asyncio.Task[None]

    def __init__(self, position: Message) -> None:
        self.stream: str = position.stream
        self.at: tuple[int, int, str] = position.offset, position.epoch, position.provenance
        # Once it has begun, records that are missing are lost. Once that is saved, the group knows so.
        self.begun: bool = position.begun or position.offset > 0
        self.saved = asyncio.Event()
        if self.begun:
            self.saved.set()
        self.is_stopping = False
        self.handling: Handling | None = None

    def read(self) -> dict[str, Any]:
        return {"stream": self.stream, "offset": self.at[0], "epoch": self.at[1], "provenance": self.at[2]}

    def stop(self, seconds: float) -> None:
        """A handler has so long to finish its record."""
        if not self.handling:
            self.task.cancel()
        elif not self.is_stopping or not seconds:
            asyncio.get_running_loop().call_later(seconds, self.handling.cut_short)
        self.is_stopping = True


class _Member:
    """One life in a group. Past its lease it does not know what it owns, so it stops every reader, and another life begins."""

    def __init__(self, group: Group, connection: Connection, service: Service) -> None:
        self._group, self._connection, self._service = group, connection, service
        self._name = str(uuid.uuid4())
        self._lease = group.lease_ms / 1000
        self._lease_end = lease_clock() + self._lease
        self._readers: dict[str, _Reader] = {}
        self._error: BaseException | None = None
        self._sync_soon = asyncio.Event()
        self._ending: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def _end(self, error: BaseException | None = None) -> None:
        self._error = self._error if self._error is not None else error
        if not self._ending.done():
            self._ending.set_result(None)

    async def live(self) -> None:
        service, syncing = self._service, asyncio.create_task(self._keep_syncing())
        await asyncio.wait([self._ending, service.stopping, syncing], return_when=asyncio.FIRST_COMPLETED)
        self._end()
        readers = list(self._readers.values())
        stopped: asyncio.Future[Any] = asyncio.gather(*(reader.task for reader in readers), return_exceptions=True)
        for reader in readers:
            reader.stop(service.stop_seconds)
        await asyncio.wait([stopped, service.hurried, syncing], return_when=asyncio.FIRST_COMPLETED)
        for reader in readers:
            reader.stop(0)
        await stopped
        self._sync_soon.set()
        await asyncio.wait([syncing], timeout=GRACE_SECONDS)
        if self._error is not None:
            raise self._error

    async def _keep_syncing(self) -> None:
        """Sends one sync at a time, since one that arrived after the leave would join anew. It ends with the membership."""
        joining = self._group.streams
        try:
            while not self._ending.done() or not all(reader.task.done() for reader in self._readers.values()):
                self._sync_soon.clear()
                sent = lease_clock()
                assigned = await self._sync(add_streams=joining, stopping=self._ending.done())
                if lease_clock() >= self._lease_end:
                    break
                self._lease_end, joining = sent + self._lease, []
                if not self._ending.done():
                    self._follow(assigned)
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._sync_soon.wait(), min(self._lease / 4, _MAX_SYNC_GAP))
        except TimeoutError:
            pass
        except KeelsonError as error:
            self._end(error)
        # If it does not leave, the lease ends the membership, and the last records are handled again.
        if all(reader.task.done() for reader in self._readers.values()):
            self._lease_end = lease_clock() + self._lease
            with suppress(TimeoutError, KeelsonError):
                await self._sync(leave=True)

    async def _sync(self, **change: Any) -> list[Message]:
        """Reports every reader's position, and gives up the streams of those that have stopped."""
        holding, releasing = (
            [{**r.read(), "begun": r.begun} for r in self._readers.values() if r.task.done() == stopped] for stopped in (False, True)
        )
        sync = {
            "group": self._group.name,
            "member": self._name,
            "lease_ms": self._group.lease_ms,
            "holding": holding,
            "releasing": releasing,
        }
        if (left := self._lease_end - lease_clock()) <= 0:
            raise TimeoutError
        async with asyncio.timeout(left):
            result = await self._connection.apply(sync_group=sync | change)
        for position in holding:
            if position["begun"]:
                self._readers[position["stream"]].saved.set()
        for position in releasing:
            del self._readers[position["stream"]]
        return list(result.sync_group.assigned)

    def _follow(self, assigned: list[Message]) -> None:
        self._group.check_prefix(assigned)
        for position in assigned:
            if position.stream not in self._readers:
                reader = self._readers[position.stream] = _Reader(position)
                reader.task = asyncio.create_task(self._read(reader))
                reader.task.add_done_callback(self._note_stop)
        for stream in self._readers.keys() - {position.stream for position in assigned}:
            self._readers[stream].stop(self._service.stop_seconds)

    def _note_stop(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and task.exception() is not None:
            self._end(task.exception())

    async def _read(self, reader: _Reader) -> None:
        # While retention trims a stream, its first offset is out of date as soon as it is known. So a read from there names none.
        from_first = False
        if not reader.begun:
            info = (await self._connection.ask(describe_stream={"stream": reader.stream})).stream
            reader.at, reader.begun, from_first = (info.first_offset, info.epoch, info.provenance), True, info.first_offset < info.end
            self._sync_soon.set()
        # These are the place that it has had to leave, until it gets a record, and an offset that it was sent back to in vain.
        left, missed = None, -1
        while True:
            try:
                async for page in pages(self._connection, {"stream": reader.stream} if from_first else reader.read(), follow=True):
                    left, missed = None, -1
                    reader.at = page.records[0].offset, page.epoch, page.provenance
                    await reader.saved.wait()  # Otherwise a handler that kills its process would let the stream begin anew each time.
                    for record in page.records:
                        if not await self._handle(reader, page, record):
                            return
            except KeelsonError as error:
                if error.code != "truncated":
                    raise
                if error.offset < reader.at[0]:  # To go back, as after a recovery, skips nothing.
                    left = reader.at if error.offset > missed else None
                elif not self._group.skip_truncated and not error.erased:
                    if not left:
                        raise
                    # Retention has removed that record since. Only the stream knows whether the group needs it.
                    missed, reader.at, left = reader.at[0], left, None
                    continue
                from_first = self._group.skip_truncated and error.offset > reader.at[0]
                reader.at = error.offset, error.epoch, ""

    def _prepare(self, reader: _Reader, page: Message, record: Message) -> object:
        decoded = self._group.decode(reader.stream, page, record)
        if reader.is_stopping or self._service.is_stopping or lease_clock() >= self._lease_end:
            raise NotBegun
        return decoded

    async def _handle(self, reader: _Reader, page: Message, record: Message) -> bool:
        """Reports whether the reader goes on."""
        handling = reader.handling = Handling(
            self._service, partial(self._prepare, reader, page, record), lambda: lease_clock() < self._lease_end
        )
        error, reader.handling = await handling.outcome, None
        if error is None:
            reader.at = record.offset + 1, page.epoch, page.provenance
        elif isinstance(error, NotBegun) or handling.is_cut_short or (self._service.is_stopping and not isinstance(error, Exception)):
            if not reader.is_stopping:
                self._end()
        else:
            self._end(error if isinstance(error, Exception) else RuntimeError(f"a handler was ended by {error!r}"))
        return error is None and not reader.is_stopping
