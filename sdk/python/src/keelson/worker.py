"""Executing workflows in this process."""

import asyncio
import json
import logging
import os
import socket
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass
from functools import partial
from operator import call
from typing import Any, Literal, TypeVar

from ._attempt import Attempt, StepCode, attempt_of
from ._branch import Branch
from ._outlived import Hold
from ._services import STOP_TIMEOUT
from ._wire import Duration, Message, Request, build, millis, word
from ._worker_link import WorkerLink, log, work
from .client import Client
from .errors import Failure, invalid
from .queues import Queue
from .run import Run
from .runs import failure_of
from .workflows import Workflow

In = TypeVar("In")
Out = TypeVar("Out")


@dataclass(frozen=True, slots=True)
class StepEvent:
    """What has happened to a step, or to the "take" of a run."""

    phase: Literal["starting", "waiting", "acknowledged", "found"]
    """A step is "acknowledged" once it is recorded. It is "found" in the history if the last worker may not have seen that."""
    run_id: str
    kind: str
    name: str
    failure: Failure | None = None
    lease_checked_at: float = 0
    """For "starting": a `time.time()` at which the worker surely had its lease."""


class Worker:
    """Executes workflows. Give it their code with `handle`, and then await `run`.

    Any number of workers, in any language, can serve the same workflows. If one dies or freezes, or the node does that it works
    through, its runs are taken over within about five seconds.

    Args:
        client: Gives the cluster, the namespace, the token and the codec.
        name: Is shown with the runs that the worker holds. The default is host/pid.
        max_runs: Bounds the runs that it has in memory from each partition, apart from those in a call.
        max_calls: Bounds the calls in progress, and so the threads. Those of one step name get at most half.
        stop_timeout: Is how long steps in progress may go on once the worker is told to stop.
        observe: Hears of steps, for metrics. For "starting" it is called on the thread of the step's code.
    """

    def __init__(
        self,
        client: Client,
        *,
        name: str | None = None,
        max_runs: int = 256,
        max_calls: int = 1024,
        stop_timeout: Duration = STOP_TIMEOUT,
        observe: Callable[[StepEvent], object] | None = None,
    ) -> None:
        if max_runs < 1 or max_calls < 1:
            raise invalid(f"max_runs is {max_runs} and max_calls is {max_calls}, and both must be 1 or more")
        self._client, self._stop_timeout, self._observe = client, stop_timeout, observe
        self._code: dict[str, tuple[Workflow[Any, Any], Callable[[Run, Any], Awaitable[Any]], int, Collection[str]]] = {}
        self._started = False
        hello = {"name": name or f"{socket.gethostname()}/{os.getpid()}", "max_runs": max_runs, "max_calls": max_calls}
        hello |= {"stop_timeout_ms": millis("stop_timeout", stop_timeout, zero=True), "observe": observe is not None}
        self._hello = build(Request, worker={"hello": hello})

    def handle(
        self,
        workflow: Workflow[In, Out],
        code: Callable[[Run, In], Awaitable[Out]],
        *,
        queue: Queue[In] | None = None,
        version: int = 0,
        dropping: Collection[str] = (),
    ) -> None:
        """Has the worker execute a workflow's runs with an async function. With a queue, each of its jobs becomes a run too.

        If the function raises a `Failure` or an `ApplicationError`, the run's compensations are done, and it fails for good. Any other
        exception blocks the run, which goes on by itself when mended code is deployed. Raise the version with each change to the
        steps, and put the change behind `Run.version_at_least`.

        A run that continues as new is blocked if its input has a field that the type lacks, unless code of a lower version has made
        that input. `dropping` names those that may go, as in `Keys.put`, such as the ones that callers send and the code ignores.
        """
        if self._started or workflow.name in self._code or not callable(code):
            raise invalid(f'the workflow "{workflow.name}" needs a function, and must be given to a worker once, before that runs')
        source = {"workflow": workflow.name, "queue": queue.name if queue else "", "version": version}
        self._hello.MergeFrom(build(Request, worker={"hello": {"sources": [source]}}))
        self._code[workflow.name] = workflow, code, version, dropping

    async def run(self) -> None:
        """Works until its task is canceled or the client is closed, and rides out any failure of the cluster.

        It then begins no further step, gives those in progress `stop_timeout`, and hands its runs over. A second cancel cuts them
        short. It raises an error if the worker can never work, as with too low a right.
        """
        self._client._for_write()
        if not self._code:
            raise invalid("the worker has no workflows: call handle before run")
        self._started = True
        threads = 2 * self._hello.worker.hello.max_calls  # Calls that began under a lost link may still have theirs.
        await self._client._services.serve(partial(work, self._hello, partial(Dispatcher, self)), call, threads, self._stop_timeout)


class Dispatcher:
    """Has the branches that one link has brought, on the client's loop."""

    def __init__(self, worker: Worker, link: WorkerLink) -> None:
        self.client, self.link, self._worker = worker._client, link, worker
        self.is_observed = worker._observe is not None
        self.branches: dict[int, Branch] = {}
        self.abandoned: dict[int, Attempt] = {}
        self.driving: Branch | None = None
        """The branch whose code between steps is running."""
        self.tasks: dict[asyncio.Task[None], int] = {}
        """Has those of attempts, with the tags of their main lines. The loop alone would not keep them from the garbage collector."""

    def running_now(self) -> int:
        code = self.driving or attempt_of(asyncio.current_task(self.client._loop))
        return code.tag if code and code.dispatcher is self else 0

    def lose_link(self, returned: Callable[[Hold], None]) -> None:
        holds, running = self.link.holds.all(), defaultdict[int, list[asyncio.Task[None]]](list)
        for branch in reversed(list(self.branches.values())):
            branch.evict()
        for task, main in self.tasks.items():
            running[main].append(task)
        for main, hold in holds.items():
            asyncio.gather(*running[main], return_exceptions=True).add_done_callback(partial(lambda hold, _: returned(hold), hold))

    def hear(self, tag: int, kind: str, content: Any) -> None:
        if kind == "observation":
            self._observe_record(content)
        elif kind == "log":
            fields = json.loads(content)
            level, text = logging.getLevelNamesMapping().get(fields.pop("level"), logging.INFO), fields.pop("msg")
            log.log(level, "%s: %s", text, ", ".join(f"{name} {value}" for name, value in fields.items() if name != "time"))
        elif kind == "begin":
            self._begin(tag, content)
        elif branch := self.branches.get(tag):
            self._pass_on(branch, kind, content)
        elif kind == "read" and tag in self.abandoned:
            self.abandoned[tag].answer_read(content)
        elif kind == "evict":
            self.abandoned.pop(tag, None)

    def _pass_on(self, branch: Branch, kind: str, content: Any) -> None:
        if kind in ("outcome", "offer"):
            branch.answer(content)
        elif kind == "attempt":
            branch.attempt = branch.new_attempt(content)
        elif kind == "evict":
            branch.evict()
        elif kind == "move":
            branch.move(content)
        elif kind == "read" and branch.attempt:
            branch.attempt.answer_read(content)
        elif kind == "abort" and branch.attempt:
            branch.attempt.abort(timed_out=content)

    def _begin(self, tag: int, begin: Message) -> None:
        parent = self.branches[begin.parent] if begin.parent else None
        branch = self.branches[tag] = Branch(self, tag, begin, (parent.context if parent else self.link.service._context).copy(), parent)
        branch.begin(parent.new_arm(branch, begin.index) if parent else Run(branch)._play(*self._worker._code[begin.workflow], begin))

    def observe_start(self, branch: Branch, code: StepCode, checked_at: float) -> bool:
        """Tells whether there is an observer, which may have taken long."""
        if self.is_observed:
            self._tell(StepEvent("starting", branch.run_id, "commit" if code.is_commit else "call", code.name, None, checked_at))
        return self.is_observed

    def _observe_record(self, seen: Message) -> None:
        failure = failure_of(self.client._sealer, seen.failure) if seen.HasField("failure") else None
        kind = word(seen, "kind", "STEP_KIND_") if seen.kind else "take"
        self._tell(StepEvent(word(seen, "phase", "PHASE_"), seen.run_id, kind, seen.name, failure))

    def _tell(self, event: StepEvent) -> None:
        try:
            if observe := self._worker._observe:
                observe(event)
        except Exception:
            log.exception("the worker's observer has failed")
