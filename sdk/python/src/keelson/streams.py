"""Streams and consumer groups."""

from collections.abc import AsyncIterator, Callable, Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cache, partial
from types import EllipsisType
from typing import TYPE_CHECKING, Generic, TypedDict, TypeVar, Unpack

from ._group import Group, pages
from ._services import STOP_TIMEOUT
from ._values import Values
from ._wire import Duration, Message, Request, build, millis, named, time_ms, time_of
from .client import Client
from .errors import invalid
from .scope import GivesInt, Scope, Write

if TYPE_CHECKING:
    from typing_extensions import TypeForm

T = TypeVar("T")
A = TypeVar("A")
_MAX_HANDLER_THREADS = 256


@dataclass(slots=True)
class Record(Generic[T]):
    """To go on after a record, keep its `epoch` and `provenance` along with the next offset."""

    stream: str
    offset: int
    epoch: int
    provenance: str
    time: datetime
    value: T


@dataclass(frozen=True, slots=True)
class StreamInfo:
    """The records from `first` up to `end` are kept. A bound of 0 is none."""

    first: int
    end: int
    epoch: int
    provenance: str
    bytes: int
    max_age: timedelta
    max_bytes: int


@dataclass(frozen=True, slots=True)
class GroupStream:
    """The offset that a group will read next in a stream, and the member that has the stream."""

    stream: str
    next: int
    owner: str | None


class ReadOptions(TypedDict, total=False):
    """Where a read begins: at an offset with its epoch and provenance, at a time, or else at the first record kept."""

    offset: int | None
    epoch: int | None
    provenance: str | None
    since: datetime | None


def _several(what: str, items: Iterable[T]) -> Iterable[T]:
    if isinstance(items, str | bytes | dict):
        raise invalid(f"the {what} must be a list, and not one {type(items).__name__}")
    return items


class Streams(Generic[T]):
    """The streams whose names begin with a prefix, and whose records have one type: `Streams("sales/", Sale)`."""

    def __init__(self, prefix: str, record_type: "TypeForm[T]") -> None:
        self.prefix = prefix
        self._values: Values[T] = Values(record_type)

    def _name(self, stream: str) -> str:
        return self.prefix + named("stream", stream)

    async def append(
        self, scope: GivesInt[A], stream: str, value: T, *, if_end: int | EllipsisType = ..., idempotency_key: str | None = None
    ) -> A:
        """Adds a record, and gives its offset. With `if_end`, it fails as "conflict" unless that is the offset."""
        return await self.append_all(scope, stream, [value], if_end=if_end, idempotency_key=idempotency_key)

    async def append_all(
        self, scope: GivesInt[A], stream: str, values: Iterable[T], *, if_end: int | EllipsisType = ..., idempotency_key: str | None = None
    ) -> A:
        """Adds all of the records or none, and gives the offset of the first."""
        listed = cache(lambda: list(_several("values", values)))  # A write may be filled in twice.

        def fill(effect: Message) -> None:
            append = effect.append
            append.stream = self._name(stream)
            append.records.extend([self._values.encode(value) for value in listed()])
            if if_end is not ...:
                append.if_end = if_end

        offset: A = await scope._write(Write(fill, lambda result: result.append.first_offset, idempotency_key))
        return offset

    async def end(self, scope: Scope, stream: str, *, stale: bool = False) -> int:
        """Gives the offset that the next record will have."""
        return await scope._read_end(self._name(stream), stale=stale)

    def read(self, client: Client, stream: str, **start: Unpack[ReadOptions]) -> AsyncIterator[Record[T]]:
        """Yields records up to the stream's end. It fails as "truncated" rather than skip any."""
        return self._records(client, stream, False, **start)

    def follow(self, client: Client, stream: str, **start: Unpack[ReadOptions]) -> AsyncIterator[Record[T]]:
        """Is `read`, but goes on to wait for new records."""
        return self._records(client, stream, True, **start)

    async def _records(
        self,
        client: Client,
        stream: str,
        follow: bool,
        offset: int | None = None,
        epoch: int | None = None,
        provenance: str | None = None,
        since: datetime | None = None,
    ) -> AsyncIterator[Record[T]]:
        if offset is not None and since is not None:
            raise invalid("a read begins at an offset or at a time, and not both")
        stream = self._name(stream)
        read = {"stream": stream, "offset": offset, "epoch": epoch, "provenance": provenance, "time_ms": time_ms(since) or None}
        async for page in pages(client._for_read(), read, follow=follow):
            for record in page.records:
                yield self._record(client, stream, page, record)

    def _record(self, client: Client, stream: str, page: Message, record: Message) -> Record[T]:
        value = self._values.decode(client._sealer.open(record.data))
        return Record(stream[len(self.prefix) :], record.offset, page.epoch, page.provenance, time_of(record.time_ms), value)

    async def consume(
        self,
        client: Client,
        group: str,
        handle: Callable[[Record[T]], object],
        *,
        streams: Iterable[str] = (),
        lease: Duration = 10.0,
        skip_truncated: bool = False,
        stop_timeout: Duration = STOP_TIMEOUT,
    ) -> None:
        """Handles records as a member of a group, until its task is canceled, the client is closed, or a handler raises.

        Each stream's records are handled in order, by one member at a time, and at least once. `streams` are added to the group if it
        lacks them. Handlers run, keep their lease and are stopped as in `Queue.consume`.

        `skip_truncated` goes on at the first record kept if retention has overtaken the group. It is off because the records in between
        are lost without a word, so turn it on only where they may be. See journal/bugs/T5-new-group-skips-lost-records.md.
        """
        client._for_write()
        names, lease_ms = [self._name(stream) for stream in _several("streams", streams)], millis("lease", lease or 0)
        member = Group(named("group", group), self.prefix, names, lease_ms, skip_truncated, partial(self._record, client))
        await client._services.serve(member.consume, handle, _MAX_HANDLER_THREADS, stop_timeout)

    async def describe_group(self, client: Client, group: str) -> list[GroupStream]:
        """Says how far a group has read."""
        info = (await client._for_read().ask(describe_group={"group": group})).group
        return [GroupStream(each.stream.removeprefix(self.prefix), each.offset, each.owner or None) for each in info.streams]

    async def describe(self, client: Client, stream: str) -> StreamInfo:
        """Says what a stream holds, and how much it keeps."""
        s = (await client._for_read().ask(describe_stream={"stream": self._name(stream)})).stream
        return StreamInfo(s.first_offset, s.end, s.epoch, s.provenance, s.bytes, timedelta(milliseconds=s.max_age_ms), s.max_bytes)

    async def retain(self, client: Client, stream: str, *, max_age: Duration | None = None, max_bytes: int | None = None) -> None:
        """Sets how much of a stream is kept. A bound of 0 is none, and one that is left out stays. At least one must be given."""
        age_ms = None if max_age is None else millis("max_age", max_age, zero=True)
        change = {"stream": self._name(stream), "max_age_ms": age_ms, "max_bytes": max_bytes}
        await client._for_write().call(build(Request, retain=change), write=True)

    async def erase(self, client: Client, stream: str, before: int, epoch: int) -> None:
        """Deletes the records below an offset, which must not be beyond the stream's end, or it fails as "conflict". Offsets go on.

        The epoch is that of the record or description which the offset comes from. With it, no record of a later epoch is erased.
        Consumer groups pass over those records. Any other read of one fails as "truncated", with `erased`.
        """
        effect = {"erase": {"stream": self._name(stream), "before": before, "epoch": epoch}}
        await client._for_write().call(build(Request, command={"effects": [effect]}), write=True)
