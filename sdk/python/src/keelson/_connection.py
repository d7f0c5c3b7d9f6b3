"""Requests that outlive a node: they are repeated, through another one if need be, and writes apply once."""

import asyncio
import ipaddress
import itertools
import logging
import os
import random
import socket
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import Future
from contextlib import asynccontextmanager, suppress
from contextvars import ContextVar
from typing import Any

from ._link import FIRST_SILENCE_TICKS, MAX_SILENCE_TICKS, Credentials, Link, split_addr
from ._wire import Message, Request, build, word
from .errors import KeelsonError, invalid

# A request that waits is asked again after this long, which is how a node that is cut off comes to light.
WAIT_MS = 5000
MAX_COMMAND_BYTES = 4 << 20
# These bound the node's memory for one client. Further requests stay here, and further waits poll.
_MAX_OUTSTANDING = 1024
_MAX_WAITS = 1024
_FIRST_TIMEOUT_MS, _MAX_TIMEOUT_MS = 2000, 32_000
# A node through which one request has failed for so long is left, even if others work.
_LEAVE_AFTER_MS = 8000
_DIAL_GAP = 0.2
_GAPS_PER_DIALING = 15
# A node that is sent a token refuses in these words too.
_ANOTHER_CLUSTER = "belongs to another cluster"
_STRANGER_WARNING_GAP = 60
# A job that nobody wants gets its attempt back even after its lease, so this many efforts to give one back outlast an outage.
_MAX_PATIENT_CLEAN_UPS, _PATIENT_CLEAN_UP_SECONDS = 256, 600
_CLEAN_UP_SECONDS = 5


class Backoff:
    def __init__(self) -> None:
        self._bound = 0.002

    async def wait(self) -> None:
        self._bound = min(2 * self._bound, 0.25)
        await asyncio.sleep(_random.uniform(0, self._bound))


_random = random.SystemRandom()  # A program may have seeded the module's own.
_unavailable: ContextVar[asyncio.Event | None] = ContextVar("unavailable", default=None)
_tags = itertools.count(1)

stopwatch: ContextVar[Callable[[bool], None] | None] = ContextVar("keelson_stopwatch", default=None)
"""Is told when a request of a step's code begins and ends, since a wait for the cluster does not count toward its time-out."""

own_ends: dict[str, list[Future[bool]]] = {}
"""Tells for each lease whose job is being handled whether this process's own acks and releases of it have applied."""


def _begin_own_ends(request: Message) -> Future[bool] | None:
    applied = None
    for effect in request.command.effects or request.transaction.effects:
        if (ends := own_ends.get(effect.ack.lease or effect.release.lease)) is not None:
            if not applied:
                (applied := Future[bool]()).set_running_or_notify_cancel()  # Nobody who waits for it can cancel it now.
            ends.append(applied)
    return applied


async def _poll_instead(request: Message) -> None:
    """It is for a wait that finds no room."""
    await asyncio.sleep(_random.uniform(1, 3))
    request.wait_ms = 0


class Connection:
    """It is for the event loop on which it is used first."""

    def __init__(self, addrs: list[str], credentials: Credentials, layout: Message = None) -> None:
        self.addrs, self.credentials = addrs, credentials
        self.closed: KeelsonError | None = None
        self.dial_problem = "none has answered"
        self._layout, self._pid = layout, os.getpid()
        self._link: Link | None = None
        self._dialing: asyncio.Task[None] | None = None
        self._silence_ticks = FIRST_SILENCE_TICKS
        self._quiet_until = 0.0
        self._looked_up: set[str] = set()
        self._lookups: dict[str, asyncio.Future[Any]] = {}
        self._room = asyncio.Semaphore(_MAX_OUTSTANDING)
        self._waits = 0
        self._leave_after_ms = _FIRST_TIMEOUT_MS
        self._idle_sessions: list[tuple[bytes, int]] = []
        self._cleaning: set[asyncio.Task[None]] = set()

    @property
    def layout(self) -> Message:
        return self._link.layout if self._link and self._link.layout.version >= self._layout.version else self._layout

    @property
    def is_inherited(self) -> bool:
        return os.getpid() != self._pid

    def check_process(self) -> None:
        """A forked process shares the socket, and its writes would have the ids of others and be taken for their repeats."""
        if self.is_inherited:
            raise invalid("the client belongs to the process from which this one was forked: connect in each process")

    async def ask(self, wait_ms: int = 0, **query: Any) -> Message:
        return (await self.call(build(Request, query=query, wait_ms=wait_ms))).reply

    async def apply(self, **effect: Any) -> Message:
        return (await self.call(build(Request, command={"effects": [effect]}), write=True)).reply.results[0]

    async def call(self, request: Message, *, write: bool = False) -> Message:
        """Repeats a request until it is settled or its task is canceled. It leaves `in_doubt` set if a copy has gone unanswered."""
        request.timeout_ms = request.timeout_ms or _FIRST_TIMEOUT_MS
        pause, own_end, applied = Backoff(), _begin_own_ends(request) if write and own_ends else None, False
        if count_wait := None if request.wait_ms else stopwatch.get():
            count_wait(True)
        try:
            while True:
                link, successes, response = await self._attempt(request, write)
                if response is None:
                    continue
                if not response.reply.HasField("error"):
                    if write or not request.query.consistency:  # A node that is cut off still answers stale reads.
                        link.successes += 1
                    applied = True
                    return response
                refusal = response.reply.error
                code = word(refusal, "code", "CODE_")
                if code == "too_old" and not refusal.outcome_unknown:
                    request.id.number += 1
                    request.id.first_sent_ms, request.in_doubt = link.time_ms, False
                elif code in ("unavailable", "overloaded"):
                    request.in_doubt |= write and refusal.outcome_unknown
                    if code == "unavailable" and not refusal.clocks_disagree and len(self.layout.nodes) > 1:
                        self._leave_if_cut_off(link, request.timeout_ms, link.successes > successes)
                    if code == "unavailable" and (refused := _unavailable.get()):
                        refused.set()
                    if code == "overloaded" and request.wait_ms and not write:
                        await _poll_instead(request)
                    request.timeout_ms = min(2 * request.timeout_ms, _MAX_TIMEOUT_MS)
                else:
                    error = KeelsonError(code, refusal.message, refusal.outcome_unknown, refusal.offset, refusal.epoch)
                    error.key, error._needs_format = refusal.current.key, bool(refusal.needs_format)
                    error._key_unbound, error.erased = refusal.key_unbound, refusal.erased
                    raise error
                await pause.wait()
        except asyncio.CancelledError:
            if request.in_doubt and any(effect.HasField("pop") for effect in request.command.effects) and not request.command.abandoned:
                request.command.abandoned, write = True, False  # That call frees the session.
                self.clean_up(self.call(request, write=True))
            raise
        finally:
            if own_end:
                own_end.set_result(applied)
            if count_wait:
                count_wait(False)
            if write and (number := request.id.number):
                self._idle_sessions.append((request.id.session, number))

    def _leave_if_cut_off(self, link: Link, failed_for_ms: int, others_work: bool) -> None:
        if not link.ended and failed_for_ms >= max(self._leave_after_ms, _LEAVE_AFTER_MS * others_work):
            # While moving does not help, it waits longer. Otherwise nothing would ever finish in a cluster that is merely slow.
            self._leave_after_ms = _FIRST_TIMEOUT_MS if link.successes else min(2 * self._leave_after_ms, _MAX_TIMEOUT_MS)
            link.end()

    async def _attempt(self, request: Message, write: bool) -> tuple[Link, int, Message]:
        """Gives the link, its successes beforehand, and the response, which is None if it was lost."""
        self.check_process()
        if request.wait_ms and self._waits >= _MAX_WAITS and not write:
            await _poll_instead(request)
        if wait_ms := request.wait_ms:
            self._waits += 1
        else:
            await self._room.acquire()
        try:
            needs_id = write and not request.HasField("id")
            while not (link := self._link) or link.ended or not link.writable.is_set() or (needs_id and not link.knows_the_time()):
                if self.closed:
                    raise KeelsonError(self.closed.code, self.closed.message, request.in_doubt)
                if not link or link.ended:
                    await self.dial()
                elif not link.writable.is_set():
                    await link.writable.wait()
                else:  # The node refuses this at once, and so tells the time.
                    probe = Request(tag=next(_tags), query={"get": {"key": ""}})
                    await link.send(probe.tag, probe.SerializeToString(), 0)
            if needs_id:
                own = request.id
                own.session, number = self._idle_sessions.pop() if self._idle_sessions else (os.urandom(16), 0)
                own.number, own.first_sent_ms = number + 1, link.time_ms
            request.tag = tag = next(_tags)
            data = request.SerializeToString()
            if len(data) > MAX_COMMAND_BYTES and not request.in_doubt:
                raise KeelsonError("too_large", f"the request has {len(data)} bytes, and the limit is {MAX_COMMAND_BYTES}: split it up")
            successes, response = link.successes, None
            try:
                response = await link.send(tag, data, (wait_ms + request.timeout_ms) / 1000)
            finally:
                if response is None:
                    request.in_doubt = write
                    link.write(Request(tag=tag).SerializeToString())
            return link, successes, response
        finally:
            if wait_ms:
                self._waits -= 1
            else:
                self._room.release()

    async def dial(self) -> None:
        """Returns once there is a new link, or the connection is closed."""
        if not self._dialing or self._dialing.done():
            self._dialing = asyncio.create_task(self._find_node())
        await asyncio.wait([dialing := self._dialing])
        if not dialing.cancelled():
            dialing.result()

    async def _find_node(self) -> None:
        last, self._layout = self._link, self.layout
        if last:  # The network may be one that stands still for a while.
            self._silence_ticks = min(last.silence_ticks * (2 if last.fell_silent else 1), MAX_SILENCE_TICKS)
        members = [node.addr for node in self._layout.nodes] if self._layout else []
        pause, was_refused = Backoff(), False
        while True:
            addrs = list(dict.fromkeys(self.addrs + members))
            if last:
                addrs.sort(key=lambda addr: (addr == last.addr, _random.random()))
            if isinstance(found := await self._try_each(addrs), Link):
                self._link, self._layout = found, self._layout or found.layout
                found.await_another = self._await_any_node
                return
            refusals = found
            # One node's refusal may come from its wrong clock. An address that is no member's is a load balancer's.
            refusing = [link for link in refusals if link.refuses_token or not members]
            by_members = sum(link.addr in members for link in refusing)
            is_refused = not by_members and any(not link.clock_is_ahead for link in refusing)
            if 2 * by_members > len(members) or (is_refused and was_refused) or (refusing and not members):
                self.closed = refusals[refusing[0]]
                return
            was_refused = is_refused
            await pause.wait()

    async def _await_any_node(self) -> None:
        members = [node.addr for node in self.layout.nodes] if self.layout else []
        pause = Backoff()
        while not isinstance(found := await self._try_each(list(dict.fromkeys(self.addrs + members))), Link):
            await pause.wait()
        found.end()

    async def _try_each(self, addrs: list[str]) -> Link | dict[Link, KeelsonError]:
        """Gives a link, or else the refusals. It begins with the next address when one has failed or is slow."""
        opening: dict[asyncio.Task[Exception | None], Link] = {}
        refusals: dict[Link, KeelsonError] = {}
        stranger = ""
        cluster = self._layout.cluster_id if self._layout else ""
        try:
            tls = self.credentials.tls()
        except KeelsonError as error:  # The file may be in the middle of being replaced.
            self.dial_problem = error.message
            return refusals
        try:
            for addr in addrs + [""] * (_GAPS_PER_DIALING + len(addrs)):
                if addr:
                    link = Link(addr, self._silence_ticks)
                    opening[asyncio.create_task(link.open(self.credentials, tls, self._look_up, cluster))] = link
                elif not opening:
                    break
                for task in (await asyncio.wait(opening, timeout=_DIAL_GAP, return_when=asyncio.FIRST_COMPLETED))[0]:
                    link = opening.pop(task)
                    if not (problem := task.result() or self._stray(link)):
                        return link
                    link.end()
                    self.dial_problem = str(problem)
                    if _ANOTHER_CLUSTER in self.dial_problem:
                        stranger = self.dial_problem
                    if isinstance(problem, KeelsonError):
                        refusals[link] = problem
            self._warn_of(stranger)
            return refusals
        finally:
            for task, link in opening.items():
                task.cancel()
                link.end()

    def _warn_of(self, stranger: str) -> None:
        """The client goes on trying, since its own cluster may come back."""
        if stranger and (now := asyncio.get_running_loop().time()) >= self._quiet_until:
            self._quiet_until = now + _STRANGER_WARNING_GAP
            logging.getLogger("keelson").warning(
                "another cluster answers in place of this client's. If yours has been restored, restart this program: %s", stranger
            )

    async def _look_up(self, addr: str) -> list[str]:
        """A lookup outlives the dialing that began it, or a slow one would never be of use."""
        with suppress(ValueError):  # A number needs none of the loop's threads, which may all be busy.
            return [str(ipaddress.ip_address(split_addr(addr)[0]))]
        if addr not in self._lookups:
            lookup = asyncio.get_running_loop().getaddrinfo(*split_addr(addr), type=socket.SOCK_STREAM)
            self._lookups[addr] = asyncio.gather(lookup, return_exceptions=True)
        (found,) = await asyncio.shield(self._lookups[addr])
        self._lookups.pop(addr, None)
        if isinstance(found, BaseException):
            raise OSError(str(found))
        numbers = [socket.getnameinfo(each[4], socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0] for each in found]
        # A frozen node accepts connections, so only a name's first dialing keeps the order.
        if addr in self._looked_up:
            random.SystemRandom().shuffle(numbers)
        self._looked_up.add(addr)
        return numbers

    def _stray(self, link: Link) -> Exception | None:
        ours, its = self._layout, link.layout
        if ours is None:
            return None
        from_before_growth = len(its.nodes) == 1 and its.last_node < ours.last_node and its.recovered <= ours.recovered
        if its.cluster_id != ours.cluster_id:
            return ConnectionError(f"{link.addr} {_ANOTHER_CLUSTER}, {its.cluster_id}, and not to {ours.cluster_id}")
        if its.version < ours.recovered or from_before_growth:
            return ConnectionError(f"{link.addr} belongs to an abandoned past of this cluster")
        return None

    @asynccontextmanager
    async def patience(self, seconds: float) -> AsyncIterator[None]:
        """Times out once so long has passed with no slow response arriving. To give up on one would not take it off its link.

        Responses no longer count once a request within has been refused as unavailable, since they are then taken for another's.
        """
        loop, refused = asyncio.get_running_loop(), asyncio.Event()

        def progress() -> int:
            return self._link.slow_ticks if self._link else 0

        timer: asyncio.TimerHandle

        def look(before: int) -> None:
            nonlocal timer
            if progress() > before and not refused.is_set():
                timer = loop.call_later(seconds, look, progress())
            else:
                timeout.reschedule(loop.time())

        async with asyncio.timeout(None) as timeout:
            timer = loop.call_later(seconds, look, progress())
            token = _unavailable.set(refused)
            try:
                yield
            finally:
                _unavailable.reset(token)
                timer.cancel()

    def clean_up(self, work: Coroutine[Any, Any, object]) -> None:
        """Does work for a caller who has given up. If that fails, a lease runs out."""
        seconds = _PATIENT_CLEAN_UP_SECONDS if len(self._cleaning) < _MAX_PATIENT_CLEAN_UPS else _CLEAN_UP_SECONDS

        async def keep_trying() -> None:
            await asyncio.gather(asyncio.wait_for(working, seconds), return_exceptions=True)

        working = asyncio.create_task(work)
        self._cleaning.add(task := asyncio.create_task(keep_trying()))
        task.add_done_callback(self._cleaning.discard)

    async def cleaned_up(self) -> None:
        if self._cleaning:
            await asyncio.wait(self._cleaning, timeout=1)

    async def close(self) -> None:
        try:
            await asyncio.sleep(0)  # A task that has just been canceled may have something to give back.
            await self.cleaned_up()
        finally:
            self.closed = self.closed or KeelsonError("unavailable", "the client is closed")
            if self._link:
                self._link.end()
            if self._dialing:
                self._dialing.cancel()
            for lookup in self._lookups.values():
                lookup.cancel()
        if self._dialing:
            await asyncio.wait([self._dialing, *self._cleaning])
