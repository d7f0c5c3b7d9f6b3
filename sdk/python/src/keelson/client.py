"""The client."""

import asyncio
import contextvars
import os
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Generator
from contextlib import suppress
from dataclasses import replace
from typing import Any, Self, TypeVar

from ._branch import between_steps
from ._connection import Connection
from ._link import Credentials, split_addr
from ._services import Services, wait_on_thread
from ._values import spelled_as_go
from ._wire import Effect, Message, Request, build, named
from .bulks import Bulks
from .errors import CodecError, KeelsonError, Misuse, invalid
from .limits import Limits
from .payload import PayloadCodec, Sealer
from .runs import Runs
from .scope import Scope, Started, Write
from .tx import Tx, enclosing, transact

T = TypeVar("T")
_CONNECT_SECONDS = 10


def connect(
    addr: str | None = None,
    *,
    namespace: str | None = None,
    token: str | None = None,
    ca: str | os.PathLike[str] | None = None,
    codec: PayloadCodec | None = None,
    accept_plain: bool = False,
) -> "Client":
    """Gives a client, for `async with` or `await`. Those fail if no node is reached within ten seconds.

    Args:
        addr: A node's host:port, or several with commas between them. The client learns of the others. The default is
            $KEELSON_ADDR, or else localhost:7420.
        namespace: Keeps this client's names apart from those of others. The default is $KEELSON_NAMESPACE, or else "default".
        token: Gives the client its rights. The default is $KEELSON_TOKEN. Without TLS it never leaves the machine.
        ca: The path of a secured cluster's ca.crt, which turns TLS on. The default is $KEELSON_CA.
        codec: Encrypts or compresses all that the client stores.
        accept_plain: Lets a client with a codec also read values that were stored without one. It is off because any writer could
            then plant a value. Turn it on while data from before the codec remains. See journal/bugs/KN47-a-planted-plain-value.md.
    """
    env = os.environ.get
    addrs = (addr or env("KEELSON_ADDR") or "localhost:7420").replace(",", " ").split()
    for each in addrs or [""]:
        split_addr(each)
    namespace = env("KEELSON_NAMESPACE") or "default" if namespace is None else named("namespace", namespace)
    if re.search(r"[\0-\x1f\x7f-\x9f\ud800-\udfff]|^ | $", namespace):
        raise invalid(f"the namespace {namespace!r} must have no control characters, and no space at either end")
    token = (token or env("KEELSON_TOKEN") or "").strip("\ufeff \t\r\n")
    if re.search("[^ -~]", token):
        raise invalid("the token must be one line of ASCII")
    certs = env("KEELSON_CERTS")
    credentials = Credentials(namespace, token, os.fspath(ca or env("KEELSON_CA") or (os.path.join(certs, "ca.crt") if certs else "")))
    credentials.tls()
    return Client(Connection(addrs, credentials), Sealer(codec, accept_plain=accept_plain))


def _as_go(write: Write, own: Message) -> Message:
    """Gives the effect `own` with Go's bytes, or as it is if the caller has changed a value since."""
    with suppress(Misuse):
        if write.into(Effect()) == own:
            context = contextvars.copy_context()
            context.run(spelled_as_go.set, True)
            return context.run(write.into, Effect())
    return own


class Client(Scope):
    """A connection to a cluster, for the tasks of one event loop. Get one from `connect`.

    A request is repeated until it is settled, through whichever node, and a write applies once. To bound that, use
    `asyncio.timeout`. A write that is canceled, as by such a time-out, may or may not apply.
    """

    _int: int
    _str: str
    _bool: bool
    _started: Started

    def __init__(self, connection: Connection, sealer: Sealer) -> None:
        self._connection, self._sealer = connection, sealer
        self._loop: asyncio.AbstractEventLoop | None = None
        self._services = Services(connection)
        self.namespace = connection.credentials.namespace
        self.runs = Runs(self)
        self.bulks = Bulks(self)
        self.limits = Limits(self)

    async def __aenter__(self) -> Self:
        if self._loop:
            return self
        self._loop = asyncio.get_running_loop()
        try:
            await asyncio.wait_for(self._connection.dial(), _CONNECT_SECONDS)
        except BaseException as error:
            await self._connection.close()
            if isinstance(error, TimeoutError):
                raise KeelsonError("unavailable", f"no node could be reached: {self._connection.dial_problem}") from None
            raise
        if self._connection.closed:
            raise self._connection.closed
        return self

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Stops the client's consumers in good order, and then ends every request that is outstanding."""
        if self._connection.is_inherited:  # Its sockets and its jobs are still the parent's.
            return
        try:
            await self._services.close()
        finally:
            await self._connection.close()

    async def transact(self, code: Callable[[Tx], Awaitable[T]]) -> T:
        """Runs a function as a transaction, as often as it takes, and gives what that returns. See `Tx`."""
        return await transact(self._for_write(), self._sealer, code)

    async def transact_once(self, idempotency_key: str, code: Callable[[Tx], Awaitable[object]]) -> bool:
        """Does nothing, and reports false, if a transaction has committed under this key. The key must have the transaction's route."""
        key = "keelson.once/" + named("idempotency key", idempotency_key)

        def mark(effect: Message) -> None:
            effect.put.key, effect.put.ttl_ms = key, self._connection.layout.settings.idempotency_retention_ms

        async def once(tx: Tx) -> bool:
            if await tx._read_key(key, lambda stored: stored.version, versioned=False, stale=False):
                return False
            await tx._write(Write(mark, plain=True))
            await code(tx)
            return True

        return await self.transact(once)

    def from_thread(self, request: Coroutine[Any, Any, T]) -> T:
        """Makes a request from a plain function on another thread, and waits for it: `client.from_thread(stock.get(client, "anvil"))`."""
        if self._connection.is_inherited:
            request.close()
            self._connection.check_process()
        if not self._loop or asyncio._get_running_loop() is self._loop:
            request.close()
            raise invalid("from_thread needs a client that is connected, and another thread than the client's own: use await")
        return wait_on_thread(request, self._loop)

    def _for_read(self) -> Connection:
        if branch := between_steps.get():
            raise branch.refuse(
                "the client was used between a workflow's steps, where each replay would repeat that: use a commit or a call"
            )
        self._connection.check_process()
        if asyncio.get_running_loop() is not self._loop:
            raise invalid("the client is not connected on this event loop: await connect(), or use from_thread")
        return self._connection

    def _for_write(self) -> Connection:
        if tx := enclosing.get():
            tx._refuse_outside_write()
        return self._for_read()

    def _note_read(self, covers: Callable[[str], bool]) -> None:
        if tx := enclosing.get():
            tx._note_outside_read(self.namespace, covers)

    async def _write(self, write: Write) -> Any:
        connection, own = self._for_write(), write.into(Effect())  # The caller's values may change at any await.
        # A conflict is recorded under an idempotency key, so such a swap has one try. A repeat must be able to find its bytes again.
        if write.idempotency_key is None or (stored := await self._other_spelling(write, own)) is None:
            return await self._send_in_either_spelling(connection, write, own, own)
        if (as_go := _as_go(write, own)).put.if_value == stored:
            return await self._send_in_either_spelling(connection, write, own, as_go)
        try:  # Only the cluster knows whether it is the repeat of one that has applied.
            return await self._send_in_either_spelling(connection, write, own, own)
        except KeelsonError as error:
            if error.code != "conflict" or error.outcome_unknown:
                raise
        raise invalid(
            f'the key "{own.put.key}" has that value in another spelling, and the idempotency key now keeps that refusal: '
            "take a new one, and use if_version or transact_once"
        )

    async def _send_in_either_spelling(self, connection: Connection, write: Write, own: Message, first: Message) -> Any:
        try:
            return await self._send(connection, write, first)
        except KeelsonError as error:
            if uid := await self._run_with_input(write, own, error):
                return Started(uid, False)
            if error.outcome_unknown or not (again := await self._respelled(write, own, error.code)):
                raise
            again = own if first is not own else again  # The key's first request may have had either spelling.
        return await self._send(connection, write, again)

    async def _run_with_input(self, write: Write, own: Message, refusal: KeelsonError) -> str | None:
        """Gives the uid of the run that a refused start repeats. The cluster cannot compare an input from before the codec with it."""
        if self._sealer.codec is None or refusal.code != "already_exists" or " that has another input: " not in str(refusal):
            return None
        if not own.HasField("start"):
            return None
        try:
            found = (await self._connection.ask(history={"run_id": own.start.run_id})).history
            is_same = self._sealer.open(found.input, or_plain=True) in (own.start.input, _as_go(write, own).start.input)
        except (KeelsonError, CodecError):
            return None
        return found.run.uid if is_same and found.run.workflow == own.start.workflow and not found.run.generation else None

    async def _respelled(self, write: Write, own: Message, refusal: str) -> Message:
        """The cluster compares bytes. This gives the effect with those of another SDK, if the refusal may be due to only that."""
        if refusal not in ("conflict", "idempotency_mismatch", "already_exists"):
            return None
        if refusal != "conflict":
            return None if (other := _as_go(write, own)) == own else other
        if write.idempotency_key is not None or (stored := await self._other_spelling(write, own)) is None:
            return None
        own.put.if_value = stored
        if write.check_old:
            own.put.value = write.check_old(stored, own.put.value)
        return own

    async def _other_spelling(self, write: Write, own: Message) -> bytes | None:
        """Gives the bytes of the key that a swap is for, if those are the value that it expects in another spelling."""
        if not own.put.HasField("if_value") or write.plain or self._sealer.codec is not None:
            return None
        stored = (await self._connection.ask(get={"key": own.put.key})).key
        is_other = stored.version and stored.value != own.put.if_value and write.is_respelling(stored.value, own.put.if_value)
        return stored.value if is_other else None

    async def _send(self, connection: Connection, write: Write, own: Message) -> Any:
        request = Request()
        (effect := request.command.effects.add()).CopyFrom(own)
        if (key := write.idempotency_key) is not None:
            request.MergeFrom(build(Request, command={"idempotency_key": named("idempotency key", key)}))
        is_sealed = self._sealer.codec is not None and not write.plain
        if is_sealed and key:
            request.command.request_digest = self._sealer.digest(key, effect.SerializeToString())
        if write.check_old and effect.put.if_version:
            old = (await connection.ask(get={"key": effect.put.key})).key
            if old.version == effect.put.if_version:
                kept = write.check_old(self._sealer.open(old.value, or_plain=write.plain), effect.put.value)
                if key and not is_sealed and kept != effect.put.value:  # A repeat would not find the old value, and be another command.
                    kept = _as_go(write, own).put.value  # It does try these bytes, whose whole numbers have no point.
                    if write.check_old(self._sealer.open(old.value, or_plain=write.plain), kept) != kept:
                        raise invalid(
                            f'writing the key "{effect.put.key}" would erase a part of a time that its type cuts, which a swap with an '
                            "idempotency key cannot keep: give the key to a transaction, or name the value in dropping"
                        )
                effect.put.value = kept
        if is_sealed:
            if effect.put.HasField("if_value"):  # Equal values have different bytes, so the node cannot compare them.
                return (await self.transact(lambda tx: tx._write(replace(write, fill=lambda copy: copy.CopyFrom(own))))).value
            self._sealer.seal_effect(effect)
        return write.answer((await connection.call(request, write=True)).reply.results[0])

    def _consistency(self, stale: bool) -> str | None:
        # A consumer has a connection of its own, and a stale read must not be older than what that has seen.
        return "CONSISTENCY_STALE" if stale and not self._services.begun else None

    async def _read_key(self, key: str, convert: Callable[[Message], T], *, versioned: bool, stale: bool) -> T:
        self._note_read(key.__eq__)
        return convert((await self._for_read().ask(get={"key": key}, consistency=self._consistency(stale))).key)

    async def _read_end(self, stream: str, *, stale: bool) -> int:
        return int((await self._for_read().ask(describe_stream={"stream": stream}, consistency=self._consistency(stale))).stream.end)

    async def _list(self, kind: str, items: str, **query: Any) -> AsyncIterator[Message]:
        """Yields the items of every page."""
        query["limit"] = 100
        while True:
            page = getattr(await self._for_read().ask(0, **{kind: query}), kind)
            for item in getattr(page, items):
                yield item
            if not (page.next_page if kind == "list_runs" else page.more):
                return
            query["limit"] = 1000
            if kind == "list_runs":
                query["page"] = page.next_page
            else:
                query["after"] = page.limits[-1].scope if kind == "list_limits" else page.after
