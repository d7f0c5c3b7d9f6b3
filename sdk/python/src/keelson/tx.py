"""Transactions."""

import asyncio
import inspect
import re
import time
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any, TypeVar

from ._connection import MAX_COMMAND_BYTES, Backoff, Connection
from ._wire import Effect, KeyValue, Message, Request
from .errors import KeelsonError, invalid
from .payload import Sealer
from .scope import Pending, Scope, Started, Write

T = TypeVar("T")
_UNCOMMITTED = 2**64 - 1
_EAGER_RERUNS = 4
_MAX_NOTED_READS = 4096
# The node adds at most so much to a command.
_ENVELOPE_BYTES = 256 << 10
_BRACED = re.compile(r"[^{]*\{([^}]+)\}")

enclosing: ContextVar["Tx | None"] = ContextVar("keelson_tx", default=None)


class _Contention:
    """What one run of a transaction's function knows of those before it."""

    def __init__(self) -> None:
        self.lost_on = ""
        self.takes_turns = True
        # A value that comes with a turn may have no version yet, so these keys are read without one.
        self.versioned: set[str] = set()


class Tx(Scope):
    """One transaction: all of its writes apply, or none does. Its names must share a route, as `{truck-7}/load` and `{truck-7}/log` do.

    Writes are collected. Reads see those, and become conditions of the commit. If something that was read has changed, the
    function runs again, so it must do nothing but use the Tx. An operation that fails does so for the whole transaction, even if
    the function catches the error. So does a write through the client, or overwriting a key that was read only through the client.
    """

    _int: Pending[int]
    _str: Pending[str]
    _bool: Pending[bool]
    _started: Pending[Started]

    _step = ""

    def __init__(self, connection: Connection, sealer: Sealer, contention: _Contention) -> None:
        self._connection, self._sealer, self._contention = connection, sealer, contention
        self._keys: dict[str, Message] = {}
        self._ends: dict[str, int] = {}
        self._conditions: list[dict[str, Any]] = []
        self._effects: list[Message] = []
        self._sent: list[Message] = []
        self._results: list[Message] = []
        self._unchecked: list[Callable[[str], bool]] = []
        self._turn, self._turn_key, self._chose_turn = 0, "", False
        self._out_of_turn: set[str] = set()
        self._in_order = asyncio.Lock()
        self._under_way = 0
        self._failed: Exception | None = None
        self._over = self._was_cut_short = False

    @property
    def outbox(self) -> "Outbox":
        """Takes a commit's writes to other routes."""
        if not self._step:
            raise self._fail(invalid("only a workflow's step has an outbox: a transaction keeps to one route"))
        return Outbox(self)

    async def tag(self, name: str, value: str) -> None:
        """Sets a tag of the step's own run, in the log entry that records the step. An empty value removes it."""
        if not self._step:
            raise self._fail(invalid("only a workflow's step can set a tag, since that is for its own run"))

        def fill(effect: Message) -> None:
            effect.tag.name, effect.tag.value = name, value

        await self.outbox._write(Write(fill))

    async def _operate(self, operation: Callable[[], Awaitable[T]]) -> T:
        if self._over:
            raise self._used_late()
        self._under_way += 1
        try:
            async with self._in_order:
                return await operation()
        except Exception as error:
            self._fail(error)
            raise
        except BaseException:  # Whatever has caused that is the outcome, unless the function goes on as if nothing had happened.
            self._was_cut_short = True
            raise
        finally:
            self._under_way -= 1

    def _fail(self, error: Exception) -> Exception:
        self._failed = self._failed or error
        return error

    def _cut_short(self) -> BaseException:
        return invalid("an operation of the transaction was canceled")

    def _used_late(self) -> Exception:
        return self._fail(invalid("a Tx was used after its function had returned: await each operation"))

    def _refuse_outside_write(self) -> None:
        if not self._over:
            where = f'the step "{self._step}"' if self._step else "a transaction"
            raise self._fail(invalid(f"a write through the client inside {where} would apply again at each attempt: pass the Tx"))

    def _note_outside_read(self, namespace: str, covers: Callable[[str], bool]) -> None:
        if not self._over and namespace == self._connection.credentials.namespace and len(self._unchecked) <= _MAX_NOTED_READS:
            self._unchecked.append(covers if len(self._unchecked) < _MAX_NOTED_READS else lambda _: True)

    async def _write(self, write: Write) -> Any:
        async def collect() -> Pending[Any]:
            effect = _effect_of(write)
            await self._judge(write, effect)
            if write.check_old and effect.put.key in self._keys and (old := await self._key(effect.put.key, versioned=False)).version:
                effect.put.value = write.check_old(self._sealer.open(old.value, or_plain=write.plain), effect.put.value)
            self._effects.append(self._sealed(write, effect))
            return Pending(write.answer, self._results, len(self._effects) - 1)

        return await self._operate(collect)

    def _sealed(self, write: Write, effect: Message) -> Message:
        if self._sealer.codec is not None and not write.plain:
            self._sealer.seal_effect(effect)
        return effect

    async def _judge(self, write: Write, effect: Message) -> None:
        """Checks a write's own condition by a read, and takes it off. A conflict at the commit then means that a read was stale."""
        kind = effect.WhichOneof("kind")
        part = getattr(effect, kind)
        if kind == "append" and part.HasField("if_end"):
            if (end := await self._end(part.stream)) != part.if_end:
                raise KeelsonError("conflict", f'the stream "{part.stream}" ends at {end}, not {part.if_end}', offset=end)
            part.ClearField("if_end")
        holds = True
        if kind in ("put", "delete") and part.HasField("if_version"):
            holds = (await self._key(part.key, versioned=part.if_version > 0)).version == part.if_version
            part.ClearField("if_version")
        if kind == "put" and part.HasField("if_value"):
            now = await self._key(part.key, versioned=False)
            stored = self._sealer.open(now.value, or_plain=write.plain)
            holds = holds and now.version and (stored == part.if_value or write.is_respelling(stored, part.if_value))
            part.ClearField("if_value")
        if not holds:
            raise KeelsonError("conflict", f'the key "{part.key}" is not as expected')

    async def _read_key(self, key: str, convert: Callable[[Message], T], *, versioned: bool, stale: bool) -> T:
        async def read() -> T:
            return convert(await self._key(key, versioned=versioned))

        return await self._operate(read)

    async def _read_end(self, stream: str, *, stale: bool) -> int:
        return await self._operate(lambda: self._end(stream))

    async def _key(self, key: str, *, versioned: bool, effects: int | None = None) -> Message:
        """A key as the first so many effects will leave it. It is read only if they do not decide that."""
        for index, effect in reversed(list(enumerate(self._effects[:effects]))):
            kind = effect.WhichOneof("kind")
            if kind not in ("put", "delete", "add") or (part := getattr(effect, kind)).key != key:
                continue
            if kind == "delete":
                return KeyValue(key=key)
            expiry = part.ttl_ms and int(time.time() * 1000) + part.ttl_ms
            if kind == "put":
                return KeyValue(key=key, value=part.value, version=_UNCOMMITTED, expires_at_ms=expiry)
            before = await self._key(key, versioned=False, effects=index)
            try:
                total = (int(before.value) if before.version else 0) + part.delta
            except ValueError:
                raise KeelsonError("out_of_bounds", f'the key "{key}" holds no number') from None
            return KeyValue(key=key, value=b"%d" % total, version=_UNCOMMITTED, expires_at_ms=expiry or before.expires_at_ms)
        if versioned:
            self._contention.versioned.add(key)
        known = self._keys.get(key)
        return known if known and not (versioned and known.version == _UNCOMMITTED) else await self._fetch(key)

    async def _fetch(self, key: str) -> Message:
        """One read takes a turn: that of the key which was last lost on, or else the first that finds something."""
        past = self._contention
        wants_turn = past.takes_turns and not self._chose_turn and key not in past.versioned and past.lost_on in ("", key)
        turn = ("TURN_AFTER_CONFLICT" if past.lost_on else "TURN_IF_BUSY") if wants_turn else "TURN_NOT_YET"
        reply = await self._connection.ask(get={"key": key}, consistency="CONSISTENCY_HINT", turn=turn)
        stored = self._keys[key] = reply.key
        if reply.busy:
            self._out_of_turn.add(key)
        if wants_turn:
            self._turn_key = key
            self._turn, self._chose_turn = reply.turn, bool(reply.turn or stored.version)
        unchanged = {"value": stored.value} if stored.version == _UNCOMMITTED else {"version": stored.version}
        self._conditions.append({"key": {"key": key, **unchanged}})
        return stored

    async def _fetch_end(self, stream: str) -> int:
        end: int = (await self._connection.ask(describe_stream={"stream": stream}, consistency="CONSISTENCY_HINT")).stream.end
        self._conditions.append({"stream": {"stream": stream, "end": end}})
        return end

    async def _end(self, stream: str) -> int:
        if stream not in self._ends:
            self._ends[stream] = await self._fetch_end(stream)
        return self._ends[stream] + sum(len(effect.append.records) for effect in self._effects if effect.append.stream == stream)

    async def _draft(self, code: Callable[["Tx"], Awaitable[T]]) -> T:
        token = enclosing.set(self)
        try:
            if not inspect.isawaitable(running := code(self)):
                raise invalid("a transaction's function must be async")
            value = await running
            while inspect.iscoroutine(value):  # A wrapper has returned the real function's.
                value = await value
        finally:
            self._over = True
            enclosing.reset(token)
        if self._under_way:
            self._used_late()
        await asyncio.sleep(0)  # A task that the function has made, and not awaited, shows itself now.
        if self._failed:
            raise self._failed
        if self._was_cut_short:
            raise self._cut_short()
        for effect in self._effects if self._unchecked else ():
            key = effect.put.key or effect.delete.key
            if key and key not in self._keys and any(covers(key) for covers in self._unchecked):
                raise invalid(f'a transaction overwrote the key "{key}" after a read through the client: read it through the Tx')
        for effect in self._sent:
            if (key := effect.put.key or effect.delete.key) and (key in self._keys or any(covers(key) for covers in self._unchecked)):
                raise invalid(f'a step read the key "{key}" and overwrote it through its outbox, which could undo the write of another')
        return value

    def _gives_way(self) -> bool:
        """A write to a busy key that was read out of turn could beat a slow holder of that turn every time. So it runs again in turn."""
        written = {effect.put.key or effect.delete.key or effect.add.key for effect in self._effects}
        keys = (self._out_of_turn & written) - self._contention.versioned
        if not keys or (self._turn and self._turn_key in written):
            return False
        self._contention.lost_on = min(keys)
        return True

    async def _commit(self, effects: list[Message]) -> bool:
        """Reports false if the function must run again. Without effects, it only confirms the reads."""
        if not effects and not self._conditions:
            return True
        request = Request(transaction={"conditions": self._conditions, "effects": effects}, turn=self._turn)
        try:
            self._results += (await self._connection.call(request, write=True)).reply.results
        except KeelsonError as error:
            if error.outcome_unknown:  # An earlier copy may have applied, and itself have made the reads stale.
                raise
            if error.code == "conflict":
                self._contention.lost_on = "" if error.key in self._contention.versioned else error.key
            elif error.code != "too_large" or request.ByteSize() < MAX_COMMAND_BYTES - _ENVELOPE_BYTES or not effects:
                raise
            elif self._turn:  # The value that came with it counts toward the size.
                self._contention.takes_turns = False
            elif await self._commit([]):
                raise
            return False
        return True

    async def _check_routes(self) -> None:
        """Without effects, the node takes the reads for those of an attempt that has failed, and confirms them route by route."""
        if not self._effects and not _BRACED.match(self._connection.credentials.namespace):
            by_route = {_route(each["key"]["key"] if "key" in each else each["stream"]["stream"]): each for each in self._conditions}
            if len(by_route) > 1:  # As a command they are refused, in the same words as a write.
                await self._connection.call(Request(command={"conditions": list(by_route.values())[:2]}), write=True)


def _route(name: str) -> str:
    return braced[1] if (braced := _BRACED.match(name)) else name


class Outbox(Scope):
    """Takes writes that are decided with a step, and arrive exactly once, but later.

    So they can have no condition, bound or answer. One that fails all the same goes to `undelivered`.
    """

    _int: None
    _str: None
    _bool: None
    _started: None

    def __init__(self, tx: Tx) -> None:
        self._tx, self._sealer = tx, tx._sealer

    async def _write(self, write: Write) -> None:
        async def collect() -> None:
            effect = _effect_of(write)
            if effect.put.HasField("if_value"):  # The node would refuse it too, but must not see a value that no codec has sealed.
                raise invalid(f'the write to "{effect.put.key}" through the outbox can have no condition, since it arrives after the step')
            self._tx._sent.append(self._tx._sealed(write, effect))

        await self._tx._operate(collect)

    async def _read_key(self, key: str, convert: Callable[[Message], T], *, versioned: bool, stale: bool) -> T:
        raise self._tx._fail(invalid(f'an outbox cannot read the key "{key}"'))

    async def _read_end(self, stream: str, *, stale: bool) -> int:
        raise self._tx._fail(invalid(f'an outbox cannot read the stream "{stream}"'))


def _effect_of(write: Write) -> Message:
    if write.idempotency_key is not None:
        raise invalid("a write in a transaction takes no idempotency key: use transact_once")
    return write.into(Effect())


async def transact(connection: Connection, sealer: Sealer, code: Callable[[Tx], Awaitable[T]], token: str = "") -> T:
    """With the token of an attempt, it is a checkpoint."""
    contention, pause, losses = _Contention(), Backoff(), 0
    while True:
        tx = Tx(connection, sealer, contention)
        if token:
            tx._conditions.append({"attempt": token})
        try:
            value = await tx._draft(code)
        except Exception:
            if await tx._commit([]):  # An error counts only if what led to it was true.
                raise
        else:
            if losses < _EAGER_RERUNS and tx._gives_way():
                if tx._turn:
                    await tx._commit([])  # This passes the turn on.
            elif await tx._commit(tx._effects):
                if not token:  # The node has checked those of a checkpoint.
                    await tx._check_routes()
                return value
        if (losses := losses + 1) > _EAGER_RERUNS:
            await pause.wait()
