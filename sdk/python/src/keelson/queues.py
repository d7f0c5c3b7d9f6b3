"""Queues."""

import hashlib
from collections.abc import AsyncIterator, Callable
from contextlib import nullcontext
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from ._connection import Connection
from ._consumer import Consumer, await_jobs, confirm, give_back, keep_extending, pop_at, text_of
from ._services import STOP_TIMEOUT, Service
from ._values import Values
from ._wire import Duration, Message, Request, build, millis, named, named_if_given, time_of, word
from .client import Client
from .errors import CodecError, DecodeError, KeelsonError, invalid
from .scope import GivesStr, Scope, Write

if TYPE_CHECKING:
    from typing_extensions import TypeForm

T = TypeVar("T")
A = TypeVar("A")
_LEASE = 30.0
# A pop that does not wait uses up at most so many attempts on leases that run out on their way.
_MAX_LATE_POPS = 2


@dataclass(frozen=True, slots=True)
class Undelivered:
    """Says what a dead letter of the queue `undelivered` was, and why it did not arrive.

    `uid` is that of the run which it was for, or which had taken a start's id. `step` names a compensation's step. Both may be empty.
    """

    reason: str
    kind: str
    target: str
    signal: str
    signal_key: str
    workflow: str
    queue: str
    uid: str = ""
    step: str = ""


@dataclass(slots=True)
class Job(Generic[T]):
    """`attempt` counts from 1. `fencing_token` rises with each lease, so that outside systems can refuse a former holder."""

    id: str
    payload: T
    lease: str
    fencing_token: int
    attempt: int
    pushed_at: datetime
    last_error: str
    undelivered: Undelivered | None = None
    idempotency_key: str = ""
    """Is for outside services. Every attempt has the same, and no job of any namespace shares it."""


@dataclass(frozen=True, slots=True)
class QueueInfo:
    """Counts jobs. Those that are `waiting` are delayed or behind another with their order key, and those that are `held` meet a limit."""

    ready: int
    waiting: int
    leased: int
    dead: int
    held: int


def _job_key(namespace: str, job_id: str, pushed_at_ms: int) -> str:
    """It must never change, and must be the same in every SDK."""
    return hashlib.sha256(f"{namespace}\0{job_id}\0{pushed_at_ms}".encode()).hexdigest()[:32]


def _job(client: Client, job: Message, payload: T) -> Job[T]:
    last_error = client._sealer.show_text(job.last_error)
    made, u = Job(job.id, payload, job.lease, job.fencing_token, job.attempt, time_of(job.pushed_at_ms), last_error), job.undelivered
    made.idempotency_key = _job_key(client.namespace, job.id, job.pushed_at_ms)
    if job.HasField("undelivered"):
        reason = word(u, "reason", "REASON_")
        made.undelivered = Undelivered(reason, u.kind, u.target, u.signal, u.signal_key, u.workflow, u.queue, u.uid, u.step)
    return made


def _lease_of(job: Job[Any] | str) -> str:
    return job.lease if isinstance(job, Job) else job


class Queue(Generic[T]):
    """A queue of jobs with payloads of one type: `Queue("emails", Email)`."""

    def __init__(self, name: str, payload_type: "TypeForm[T]") -> None:
        self.name = named("queue's name", name)
        self._values: Values[T] = Values(payload_type)

    async def push(
        self,
        scope: GivesStr[A],
        payload: T,
        *,
        route: str = "",
        delay: Duration | None = None,
        priority: int = 0,
        order_key: str = "",
        fairness_key: str = "",
        max_attempts: int | None = None,
        run_id: str = "",
        idempotency_key: str | None = None,
    ) -> A:
        """Adds a job, and gives its id. docs/guides/queues.md explains the options."""

        def fill(effect: Message) -> None:
            push = effect.push
            push.queue, push.payload, push.route, push.priority = self.name, self._values.encode(payload), route, priority
            push.order_key, push.fairness_key, push.run_id = order_key, fairness_key, run_id
            if max_attempts == 0:
                raise invalid("max_attempts is 0, and must be 1 or more")
            push.delay_ms, push.max_attempts = millis("delay", delay, zero=True), max_attempts or 0

        job_id: A = await scope._write(Write(fill, lambda result: result.push.job_id, idempotency_key))
        return job_id

    def _pop(self, lease: Duration, route: str | None) -> dict[str, Any]:
        return {"queue": self.name, "lease_ms": millis("lease", lease or 0), "route": named_if_given("route", route)}

    def _decode(self, client: Client, job: Message) -> Job[T]:
        # A letter for a failed write holds an effect that the cluster has encoded.
        holds_effect = job.HasField("undelivered") and job.undelivered.kind not in ("signal", "start", "compensation")
        return _job(client, job, self._values.decode(client._sealer.open(job.payload, or_plain=holds_effect)))

    async def _hand_out(self, client: Client, job: Message, lease_ms: int, since: float) -> Job[T] | None:
        """Keeps the job's lease for as long as the payload codec takes. It gives None if that was lost all the same."""
        keeping = partial(keep_extending, type(job)(lease=job.lease), lease_ms)  # Two threads must not share a message.
        try:
            with nullcontext() if client._sealer.codec is None else client._services.meanwhile(keeping):
                decoded = self._decode(client, job)
        except CodecError:
            give_back(client._connection, [job])
            raise
        except DecodeError as error:
            await self.release(client, job.lease, error=error)
            raise
        return decoded if await confirm(client._connection, [job], lease_ms, since) else None

    async def pop(self, client: Client, *, lease: Duration = _LEASE, route: str | None = None) -> Job[T]:
        """Waits for a job and leases it. The caller must ack, extend or release it in time. A pop that is canceled costs no attempt."""
        while True:
            jobs, since = await await_jobs(client._for_write(), pop := self._pop(lease, route))
            if job := await self._hand_out(client, jobs[0], pop["lease_ms"], since):
                return job

    async def pop_from(self, client: Client, route: str, *, lease: Duration = _LEASE) -> Job[T] | None:
        """Leases a job that was pushed with this route, or gives None if none is ready."""
        for _ in range(_MAX_LATE_POPS):
            if popped := await pop_at(client._for_write(), pop := self._pop(lease, named("route", route)), 0, 0):
                jobs, since = popped
                if not jobs:
                    return None
                if job := await self._hand_out(client, jobs[0], pop["lease_ms"], since):
                    return job
        raise KeelsonError("lease_lost", f'the queue "{self.name}" may have jobs, but their leases were lost on their way here', True)

    async def ack(self, scope: Scope, job: Job[Any] | str) -> None:
        """Ends a job, given that or its lease. It fails as "lease_lost" if the lease is over, and so does a transaction with it."""
        await scope._write(Write(lambda effect: setattr(effect.ack, "lease", _lease_of(job))))

    async def extend(self, scope: Scope, job: Job[Any] | str, lease: Duration) -> None:
        """Makes the lease last at least so long from now."""

        def fill(effect: Message) -> None:
            effect.extend.lease, effect.extend.lease_ms = _lease_of(job), millis("lease", lease)

        await scope._write(Write(fill))

    async def release(self, scope: Scope, job: Job[Any] | str, *, error: BaseException | str = "", delay: Duration | None = None) -> None:
        """Gives a job back for another attempt. By default the delay doubles with each."""

        def fill(effect: Message) -> None:
            effect.release.lease, effect.release.error = _lease_of(job), scope._sealer.seal_text(text_of(error))
            if delay is not None:
                effect.release.delay_ms = millis("delay", delay, zero=True)

        await scope._write(Write(fill))

    async def consume(
        self,
        client: Client,
        handle: Callable[[Job[T]], object],
        *,
        concurrency: int = 16,
        lease: Duration = _LEASE,
        route: str | None = None,
        stop_timeout: Duration = STOP_TIMEOUT,
    ) -> None:
        """Handles jobs until its task is canceled or the client is closed. A job is acked if the handler returns, and else released.

        The handler may be async, or a plain function, which runs on a thread. Its lease is extended for as long as it runs, so `lease`
        is how long a job stays with a consumer that has died. It is canceled if the lease is lost, or `stop_timeout` after the consumer
        was stopped. The latter costs the job no attempt.
        """
        if type(concurrency) is not int or concurrency < 1:
            raise invalid(f"the concurrency is {concurrency!r}, and must be 1 or more")
        client._for_write()
        pop = self._pop(lease, route)

        async def run(connection: Connection, service: Service) -> None:
            await Consumer(connection, service, client._sealer, pop, lambda job: self._decode(client, job), concurrency).run()

        await client._services.serve(run, handle, concurrency, stop_timeout)

    async def describe(self, client: Client) -> QueueInfo:
        """Counts the queue's jobs."""
        info = (await client._for_read().ask(describe_queue={"queue": self.name})).queue
        return QueueInfo(info.ready, info.waiting, info.leased, info.dead, info.held)

    async def dead(self, client: Client) -> AsyncIterator[Job[bytes]]:
        """Yields the dead letters. Their payloads are not decoded, since that may be what has failed."""
        async for stored in client._list("list_dead", "jobs", queue=self.name):
            yield _job(client, stored, client._sealer.show(stored.payload))

    async def redrive(self, client: Client, job_id: str | None = None, *, all: bool = False) -> int:
        """Makes one dead letter ready again, or all of them, with fresh attempts. It gives their number."""
        return await self._redrive(client, job_id, all, discard=False)

    async def discard(self, client: Client, job_id: str | None = None, *, all: bool = False) -> int:
        """Deletes one dead letter, or all of them. It gives their number."""
        return await self._redrive(client, job_id, all, discard=True)

    async def _redrive(self, client: Client, job_id: str | None, every: bool, *, discard: bool) -> int:
        connection, redrive, total = client._for_write(), {"queue": self.name, "discard": discard}, 0
        if bool(every) == (job_id is not None):
            raise invalid("give either a job's id or all=True")
        if job_id is not None:
            return int((await connection.apply(redrive={**redrive, "job_id": named("job's id", job_id)})).redrive.jobs)
        spans = (await connection.call(build(Request, find_dead={"queue": self.name}))).spans
        parts = [(span.slot, span.slot_end, None) for span in spans]
        while parts:
            slot, end, after = parts.pop()
            request = Request(command={"slot": slot, "effects": [{"redrive": {**redrive, "limit": 1000, "slot_end": end, "next": after}}]})
            try:
                page = (await connection.call(request, write=True)).reply.results[0].redrive
            except KeelsonError as error:
                error.outcome_unknown |= total > 0
                raise
            total += page.jobs
            if page.slot_end:  # The partition has been split.
                parts.append((page.slot_end, end, after))
            if page.HasField("next"):
                parts.append((slot, page.slot_end or end, page.next))
        return total


undelivered: Queue[bytes] = Queue("keelson.undelivered", bytes)
"""Its dead letters are the signals and starts that were accepted and could not be delivered."""
