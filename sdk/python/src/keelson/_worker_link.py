"""A worker's link, on the consumers' thread. Its pings keep the leases alive, whatever the workflows' code does."""

import asyncio
import logging
import random
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, Protocol

from ._brake import interrupt
from ._connection import Backoff, Connection
from ._link import Link
from ._outlived import Hold, Holds, Outlived
from ._services import GRACE_SECONDS, Cancel, Service
from ._wire import Message, Request, lease_clock, word
from .errors import KeelsonError

log = logging.getLogger("keelson")
_PING_MS = 250
# To leave a node costs the leases, so a worker waits as long as those last.
_LEAST_SILENCE_TICKS = 6
# Nothing else stops the calls of a worker that is cut off, and compensations wait only so long for those.
_MOST_SILENCE_TICKS = 16
# So it is if frames keep coming, but an abort may be far behind them.
_OLDEST_NEWS_SECONDS = 8
# A loop that is behind but gets on is said to be blocked for only so long. The node then stops claiming, and hands nothing back.
_BUSY_PINGS = 4
# A run may be what has kept the pings back for so long, and that costs the lease.
_FROZEN_SECONDS = 2
# Code that keeps the loop for so long after the node has given it up is interrupted. Otherwise it would stop one worker after another.
# A step gets longer than the code between steps, since it may still succeed.
_OVERSTAY_PINGS = {"evict": 120, "abort": 1200}


class Clearance:
    """The node's leave for one attempt to begin."""

    def __init__(self, link: "WorkerLink", attempt: Message) -> None:
        self.key: str = attempt.idempotency_key
        self.token: str = attempt.token
        self._link, self._until = link, attempt.begin_by_us / 1e6
        self._taken = threading.Lock()
        self.revoked = self.was_cut_short = False
        self.cancel = Cancel()

    def abort(self, *, timed_out: bool) -> None:
        """A call that is only late may still succeed, and write down what it has done outside."""
        self.cancel.fire(GRACE_SECONDS if timed_out else 0)

    def take(self) -> bool:
        """Reports true to one caller, on whichever thread, and that one must send the attempt's result."""
        return self._taken.acquire(blocking=False)

    def is_withdrawn(self) -> bool:
        return self.revoked or self._link.ended

    def holds(self) -> bool:
        return not self._link.service.is_stopping and not self.is_withdrawn() and bool(lease_clock() < self._until)


class Listener(Protocol):
    """What runs the code, on the client's loop."""

    def hear(self, tag: int, kind: str, content: Any) -> None: ...

    def lose_link(self, returned: Callable[[Hold], None]) -> None:
        """It calls `returned` for each of the link's runs, once none of its code is running any more."""

    def running_now(self) -> int:
        """Gives the tag of the branch whose code has the loop, or 0. It is called on the link's thread."""


class WorkerLink:
    def __init__(self, link: Link, service: Service, listener: Callable[["WorkerLink"], Listener]) -> None:
        self.holds, self._ticked_at = Holds(), lease_clock()
        self.service, self._link = service, link
        self._listener = listener(self)
        self._clearances: dict[int, Clearance] = {}
        self._stopped: asyncio.Future[Message] = asyncio.get_running_loop().create_future()
        self._unanswered_pings = 0
        self._unbegun: set[int] = set()
        self._given_up: dict[int, int] = {}
        """Has the branches whose evictions or aborts wait for the loop, and for how many more pings each may keep that."""
        self._heard_us = 0
        """The node sent its last echo no earlier than this. Nodes of format 13 send none."""
        link.to_worker = self._receive
        link.bound_silence(_LEAST_SILENCE_TICKS, _MOST_SILENCE_TICKS)

    @property
    def ended(self) -> bool:
        return self._link.ended

    @property
    def format(self) -> int:
        """Is that of the cluster."""
        return int(self._link.layout.format)

    def send(self, frame: bytes) -> None:
        """It is for the client's loop."""
        if not self._link.ended:
            self.service._to_consumer.post(partial(self._link.write, frame))

    def send_late(self, tag: int, *, used_token: bool = False) -> None:
        if not self._link.ended:
            self.service._to_consumer.post(partial(self._write_late, tag, used_token=used_token))

    def _write(self, tag: int = 0, **message: Any) -> None:
        self._link.write(Request(tag=tag, worker=message).SerializeToString())

    def _write_late(self, tag: int, *, used_token: bool = False) -> None:
        self._write_ping()  # The last may have been held up, and so have made the clearance too short.
        self._write(tag, result={"late": True, "used_token": used_token})

    def _write_ping(self) -> None:
        blocked = {"blocked_ms": self._unanswered_pings * _PING_MS, "blocked_by": self._listener.running_now()}
        self._write(ping={"clock_us": int(lease_clock() * 1e6), "heard_us": self._heard_us, **blocked})

    def _revoke(self, tag: int) -> None:
        if clearance := self._clearances.pop(tag, None):
            clearance.revoked = True
            if clearance.take():
                self._write_late(tag)

    def _cut_calls_short(self) -> None:
        """Their runs may be with another worker by now. If not, the calls are made again, at no cost of an attempt."""
        for tag, clearance in self._clearances.items():
            if clearance.key and not clearance.cancel.done():
                clearance.was_cut_short = True
                self.service._to_user.post(partial(self._listener.hear, tag, "abort", False))
                clearance.abort(timed_out=False)

    def _note_life(self) -> None:
        if (now := lease_clock()) - self._ticked_at > _FROZEN_SECONDS:
            self.holds.clear()
        self._ticked_at = now

    def _tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(_PING_MS / 1000, self._tick)
        self._note_life()
        for tag, clearance in self._clearances.items():
            if not clearance.holds() and clearance.take():
                self._write_late(tag)
        self._write_ping()
        if self._heard_us and lease_clock() - self._heard_us / 1e6 > _OLDEST_NEWS_SECONDS:
            self._cut_calls_short()
        if self._given_up and (pings := self._given_up.get(tag := self._listener.running_now())):
            self._given_up[tag] = pings - 1 or _OVERSTAY_PINGS["evict"]
            if pings == 1:
                interrupt(self.service.user_thread, lambda: self._listener.running_now() == tag)
        self._unanswered_pings += 1
        self.service._to_user.post(partial(setattr, self, "_unanswered_pings", 0))

    def _receive(self, tag: int, message: Message) -> None:
        if not (kind := message.WhichOneof("kind")):
            return
        if kind == "heard_us":
            self._heard_us = message.heard_us
            return
        content, clearance = getattr(message, kind), self._clearances.get(tag)
        if kind in _OVERSTAY_PINGS:
            self._given_up.setdefault(tag, _OVERSTAY_PINGS["abort" if tag in self._clearances else "evict"])
        if kind == "attempt":
            content = self._clearances[tag] = Clearance(self, content)
        elif kind == "begin":
            self._unbegun.add(tag)
            if content.HasField("hold"):
                self.holds.add(tag, content.hold)
        elif kind in ("outcome", "evict") or (kind == "abort" and not content):
            self._unbegun.discard(tag)
            self._revoke(tag)
        elif kind == "stopped":
            self._stopped.set_result(content)
        self.service._to_user.post(partial(self._pass_on, tag, kind, content))
        if clearance and kind in ("abort", "evict"):
            clearance.abort(timed_out=kind == "abort" and content)

    def _pass_on(self, tag: int, kind: str, content: Any) -> None:
        """It is called on the client's loop."""
        self._unanswered_pings = min(self._unanswered_pings, _BUSY_PINGS)
        if kind in _OVERSTAY_PINGS:
            self._given_up.pop(tag, None)
        if kind == "begin":
            if tag not in self._unbegun or self.ended:
                if not self.ended:
                    self.holds.leave(tag)
                return
            self._unbegun.discard(tag)
        self._listener.hear(tag, kind, content)

    async def serve(self, hello: Message, outlived: Outlived) -> None:
        """Returns when the link has ended, or the worker has stopped."""
        service = self.service

        async def until_over(*others: asyncio.Future[Any], seconds: float | None = None) -> None:
            await asyncio.wait([self._stopped, self._link.closed, *others], timeout=seconds, return_when=asyncio.FIRST_COMPLETED)

        def returned(hold: Hold) -> None:
            if not service.is_stopping:
                service._to_consumer.post(partial(outlived.add, hold))

        self._link.write(hello.SerializeToString())
        self._tick()
        outlived.use(self._link)
        try:
            await until_over(service.stopping, service.hurried)
            self._write(stop={"hurry": False})
            await until_over(service.hurried, seconds=service.stop_seconds)
            self._write(stop={"hurry": True})
            await until_over(seconds=GRACE_SECONDS)
        finally:
            self._timer.cancel()
            self._link.end()
            self._note_life()
            service._to_user.post(partial(self._listener.lose_link, returned))
            for clearance in self._clearances.values():
                clearance.abort(timed_out=False)
        if self._stopped.done() and (refusal := self._stopped.result()).code:
            raise KeelsonError(word(refusal, "code", "CODE_"), refusal.message)


async def work(hello: Message, listener: Callable[[WorkerLink], Listener], shared: Connection, service: Service) -> None:
    """Works through one node after another, until the service is stopped."""
    addrs = random.SystemRandom().sample(shared.addrs, len(shared.addrs))  # Otherwise the first node would serve all workers.
    connection, pause, outlived = Connection(addrs, shared.credentials, shared.layout), Backoff(), Outlived()
    try:
        while not service.is_stopping:
            dialing = asyncio.create_task(connection.dial())
            await asyncio.wait([dialing, service.stopping, service.hurried], return_when=asyncio.FIRST_COMPLETED)
            if dialing.cancel():
                return
            dialing.result()
            if connection.closed:
                raise connection.closed
            if link := connection._link:
                await WorkerLink(link, service, listener).serve(hello, outlived)
                if not service.is_stopping:
                    log.warning("the worker has lost its link to %s, and its runs will be claimed anew", link.addr)
                    await pause.wait()
    finally:
        await connection.close()
