"""Taking jobs from a queue, and keeping their leases while they are handled."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

from ._connection import WAIT_MS, Connection, own_ends
from ._failures import stops_the_program
from ._services import GRACE_SECONDS, Handling, NotBegun, Service
from ._wire import Message, Request, build, lease_clock
from .errors import CodecError, KeelsonError
from .payload import Sealer

_JOBS_PER_POP = 128
# A pop gives a partition so long before it turns to the others, and longer each time, or a slow one's jobs would never arrive.
_FIRST_POP_SECONDS, _MAX_POP_SECONDS = 4.0, 32.0
# A job that the codec cannot open is kept for so long, or it would be popped in a tight loop.
_CODEC_PAUSE = 1.0

_log = logging.getLogger("keelson")


def give_back(connection: Connection, jobs: list[Message]) -> None:
    for job in jobs:
        connection.clean_up(connection.apply(release={"lease": job.lease, "unseen": True}))


async def _extend(connection: Connection, job: Message, lease_ms: int) -> bool:
    try:
        await connection.apply(extend={"lease": job.lease, "lease_ms": lease_ms})
    except KeelsonError as error:
        if error.code not in ("lease_lost", "too_old"):
            raise
        return False
    return True


async def pop_at(connection: Connection, pop: dict[str, Any], slot: int, wait_ms: int) -> tuple[list[Message], float] | None:
    """Gives jobs, and a time before which their leases did not begin. None means that all leases were lost on their way."""
    jobs, request = list[Message](), Request()
    while not jobs:  # The repeat of a pop lacks the jobs that have been given back, so only a new one tells that there are none.
        request = build(Request, command={"slot": slot, "effects": [{"pop": pop}]}, wait_ms=wait_ms, timeout_ms=request.timeout_ms)
        since = lease_clock()
        jobs = list((await connection.call(request, write=True)).reply.results[0].pop.jobs)
        if not jobs and not request.in_doubt:
            return [], since
    # A node that has lost this client gives the jobs back, unless they are extended first.
    return await confirm(connection, jobs, pop["lease_ms"], since, is_doubtful=request.in_doubt)


async def confirm(
    connection: Connection, jobs: list[Message], lease_ms: int, since: float, *, is_doubtful: bool = False
) -> tuple[list[Message], float] | None:
    """Extends leases that began no earlier than `since`, unless they are fresh. It gives back the jobs whose leases are lost."""
    trusted_for = 0 if is_doubtful else lease_ms / 2000
    try:
        while jobs and lease_clock() - since >= trusted_for:
            since, trusted_for = lease_clock(), lease_ms / 1000
            kept = await asyncio.gather(*(_extend(connection, job, lease_ms) for job in jobs))
            give_back(connection, [job for job, is_kept in zip(jobs, kept, strict=True) if not is_kept])
            jobs = [job for job, is_kept in zip(jobs, kept, strict=True) if is_kept]
    except BaseException:
        give_back(connection, jobs)
        raise
    return (jobs, since) if jobs else None


async def keep_extending(job: Message, lease_ms: int, connection: Connection) -> None:
    """It is for a lease of which at least half is left."""
    with suppress(KeelsonError):
        while await asyncio.sleep(lease_ms / 6000, True) and await _extend(connection, job, lease_ms):
            pass


async def await_jobs(connection: Connection, pop: dict[str, Any]) -> tuple[list[Message], float]:
    seconds = _FIRST_POP_SECONDS
    while True:
        popped = None
        try:
            if pop["route"]:
                popped = await pop_at(connection, pop, 0, WAIT_MS)
            elif spans := (await connection.call(build(Request, find_jobs=pop, wait_ms=WAIT_MS))).spans:
                async with connection.patience(seconds):
                    popped = await pop_at(connection, pop, spans[0].slot, 0)
        except TimeoutError:
            seconds = min(2 * seconds, _MAX_POP_SECONDS)
        except KeelsonError as error:
            if error.code != "too_old":  # An outage that outlasts the retry window is no reason to stop.
                raise
        if popped and popped[0]:
            return popped


class Consumer:
    def __init__(
        self,
        connection: Connection,
        service: Service,
        sealer: Sealer,
        pop: dict[str, Any],
        decode: Callable[[Message], object],
        places: int,
    ) -> None:
        self._connection, self._service, self._sealer, self._pop, self._decode = connection, service, sealer, pop, decode
        self._lease: float = pop["lease_ms"] / 1000
        self._free, self._freed = places, asyncio.Event()
        self._working: set[asyncio.Task[None]] = set()
        self._handling: set[Handling] = set()
        self._lease_ends: dict[str, float] = {}
        # These leases' handlers have begun, and those of the second set were then cut short for want of an extension.
        self._begun: set[str] = set()
        self._lapsed: set[str] = set()
        self._warned_at = 0.0

    async def run(self) -> None:
        service = self._service
        feeders = [asyncio.create_task(self._feed()) for _ in range(0, self._free, _JOBS_PER_POP)]
        first, _ = await asyncio.wait([service.stopping, *feeders], return_when=asyncio.FIRST_COMPLETED)
        service.is_stopping = True
        for feeder in feeders:
            feeder.cancel()
        await asyncio.gather(*feeders, return_exceptions=True)
        handled: asyncio.Future[Any] = asyncio.gather(*(handling.outcome for handling in self._handling))
        await asyncio.wait([handled, service.hurried], timeout=service.stop_seconds, return_when=asyncio.FIRST_COMPLETED)
        for handling in self._handling:
            handling.cut_short()
        await handled
        if self._working:
            await asyncio.wait(self._working, timeout=GRACE_SECONDS)
        await self._connection.cleaned_up()
        first.pop().result()

    async def _feed(self) -> None:
        while True:
            while not self._free:
                self._freed.clear()
                await self._freed.wait()
            limit = min(self._free, _JOBS_PER_POP)
            self._free -= limit
            jobs, since = await await_jobs(self._connection, {**self._pop, "limit": limit})
            self._vacate(limit - len(jobs))
            for job in jobs:
                self._lease_ends[job.lease] = since + self._lease
                self._working.add(task := asyncio.create_task(self._work(job)))
                task.add_done_callback(self._working.discard)

    def _vacate(self, places: int) -> None:
        self._free += places
        self._freed.set()

    def _prepare(self, job: Message) -> object:
        try:
            decoded = self._decode(job)
        except CodecError as error:
            raise NotBegun from error
        if self._service.is_stopping or lease_clock() >= self._lease_ends[job.lease]:
            raise NotBegun
        self._begun.add(job.lease)
        return decoded

    async def _work(self, job: Message) -> None:
        ends = own_ends[job.lease] = list[Future[bool]]()
        handling = Handling(self._service, lambda: self._prepare(job), lambda: lease_clock() < self._lease_ends[job.lease])
        holding = list[asyncio.Task[None]]()
        self._handling.add(handling)
        timer = asyncio.get_running_loop().call_later(
            self._until_extension(job), lambda: holding.append(asyncio.create_task(self._hold(job, handling, ends)))
        )
        try:
            try:
                error = await handling.outcome
            finally:
                own_ends.pop(job.lease, None)
            if error is None:
                await self._connection.apply(ack={"lease": job.lease})
            else:
                await self._connection.apply(release=await self._release(job, handling, error))
        except KeelsonError as refusal:
            if refusal.code != "lease_lost":  # The handler has acked the job itself, or another consumer has it now.
                self._warn(f"the outcome of job {job.id} was not recorded, so it may run again", refusal)
        finally:
            timer.cancel()
            for task in holding:
                task.cancel()
            self._handling.discard(handling)
            self._begun.discard(job.lease)
            self._lapsed.discard(job.lease)
            del self._lease_ends[job.lease]
            self._vacate(1)

    async def _release(self, job: Message, handling: Handling, error: BaseException) -> dict[str, Any]:
        if isinstance(error, NotBegun) and error.__cause__:
            self._warn(f"job {job.id} is given back, since the payload codec could not open it", error.__cause__)
            await asyncio.wait([self._service.stopping], timeout=_CODEC_PAUSE)
        is_shutdown = stops_the_program(error) or (self._service.is_stopping and handling.was_canceled)
        if job.lease not in self._lapsed and (isinstance(error, NotBegun) or handling.is_cut_short or is_shutdown):
            return {"lease": job.lease, "unseen": True}
        self._warn(f"attempt {job.attempt} at job {job.id} has failed", error)
        # Both an error's text and the codec are the user's code.
        text = await asyncio.to_thread(lambda: self._sealer.seal_text(text_of(error)))
        return {"lease": job.lease, "error": text}

    def _until_extension(self, job: Message) -> float:
        return self._lease_ends[job.lease] - self._lease * 2 / 3 - lease_clock()

    async def _hold(self, job: Message, handling: Handling, ends: list[Future[bool]]) -> None:
        with suppress(KeelsonError, TimeoutError):
            while True:
                sent = lease_clock()
                async with asyncio.timeout(self._lease_ends[job.lease] - sent):
                    if not await _extend(self._connection, job, self._pop["lease_ms"]):
                        break
                self._lease_ends[job.lease] = sent + self._lease
                await asyncio.sleep(self._until_extension(job))
            for applied in list(ends):  # The refusal may have overtaken their answers.
                await asyncio.wrap_future(applied)
        if any(applied.done() and applied.result() for applied in ends):
            return
        if job.lease in self._begun and not handling.is_cut_short:
            self._lapsed.add(job.lease)
        handling.cut_short()

    def _warn(self, what: str, error: BaseException) -> None:
        if lease_clock() - self._warned_at >= 1:
            self._warned_at = lease_clock()
            # A log's handler may block.
            asyncio.get_running_loop().run_in_executor(
                None, lambda: _log.warning('queue "%s": %s', self._pop["queue"], what, exc_info=error)
            )


def text_of(error: object) -> str:
    with suppress(Exception):
        if (text := str(error)) or isinstance(error, str):
            return text
    return type(error).__name__
