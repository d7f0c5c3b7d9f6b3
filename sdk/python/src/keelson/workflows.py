"""Starting, signaling and awaiting the runs of a workflow that a worker serves."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Generic, Literal, TypeAlias, TypedDict, TypeVar, Unpack

from ._connection import WAIT_MS
from ._values import Values
from ._wire import Duration, Message, millis, named, named_if_given, word
from .client import Client
from .errors import DecodeError, KeelsonError, after_applying
from .runs import failure_of
from .scope import GivesBool, GivesStarted, Started, Write
from .search import Tags, tags_of

if TYPE_CHECKING:
    from typing_extensions import TypeForm

In = TypeVar("In")
Out = TypeVar("Out")
T = TypeVar("T")
A = TypeVar("A")

IdPolicy: TypeAlias = Literal["use_existing", "fail", "replace", "replace_if_failed"]
"""What a start does if a run has its id. See docs/guides/run-ids.md."""


class StartOptions(TypedDict, total=False):
    """The options of `Workflow.start`."""

    delay: Duration | None
    fairness_key: str
    tags: Tags | None
    if_running: IdPolicy | None
    if_ended: IdPolicy | None
    idempotency_key: str | None


@dataclass(frozen=True, slots=True)
class NewRun:
    """What a signal starts if its id has no live run. Get one from `Workflow.new_run`."""

    _fill: Callable[[Message], None]


class ContinueAsNew(BaseException):
    """Comes from `Workflow.continue_as_new`. It is no `Exception`, so that a handler of errors lets it pass."""

    def __init__(self, workflow: str, input: bytes) -> None:
        super().__init__("the run continues as new")
        self.workflow, self.input = workflow, input


class Workflow(Generic[In, Out]):
    """A workflow's name, and the types of its input and result: `Workflow("booking", Request, Receipt)`."""

    def __init__(self, name: str, input_type: "TypeForm[In]", result_type: "TypeForm[Out]") -> None:
        self.name = named("workflow's name", name)
        self._inputs: Values[In] = Values(input_type, as_input=True)
        self._results: Values[Out] = Values(result_type, as_input=True)

    def new_run(self, input: In, *, delay: Duration | None = None, fairness_key: str = "", tags: Tags | None = None) -> NewRun:
        """Is for the argument `start` of `Signal.send`."""

        def fill(start: Message) -> None:
            start.workflow, start.input = self.name, self._inputs.encode(input)
            start.delay_ms, start.fairness_key = millis("delay", delay, zero=True), fairness_key
            for tag in tags_of(tags):
                start.tags.add(**tag)

        return NewRun(fill)

    async def start(
        self,
        scope: GivesStarted[A],
        run_id: str,
        input: In,
        *,
        delay: Duration | None = None,
        fairness_key: str = "",
        tags: Tags | None = None,
        if_running: IdPolicy | None = None,
        if_ended: IdPolicy | None = None,
        idempotency_key: str | None = None,
    ) -> A:
        """Begins a run. By default, the same start again gives that run, and another with its id fails as "already_exists"."""
        write = self._start(run_id, self.new_run(input, delay=delay, fairness_key=fairness_key, tags=tags), if_running, if_ended)
        write.idempotency_key = idempotency_key
        started: A = await scope._write(write)
        return started

    def _start(self, run_id: str, run: NewRun, if_running: IdPolicy | None, if_ended: IdPolicy | None) -> Write:
        def fill(effect: Message) -> None:
            start = effect.start
            run._fill(start)
            running, ended = (policy and f"ID_POLICY_{policy}".upper() for policy in (if_running, if_ended))
            start.MergeFrom(type(start)(run_id=run_id, if_running=running, if_ended=ended))

        return Write(fill, lambda result: Started(result.start.uid, result.start.created))

    def continue_as_new(self, input: In) -> ContinueAsNew:
        """Gives what a run raises to begin again with an empty history. It keeps its id and unread signals, and drops its compensations.

        That blocks the run if its present input has a field that the type lacks: see `dropping` in `Worker.handle`.
        """
        return ContinueAsNew(self.name, self._inputs.encode(input))

    async def execute(self, client: Client, run_id: str, input: In, **options: Unpack[StartOptions]) -> Out:
        """Is `start` and then `result`. The run goes on if the task is canceled."""
        return await self.result(client, run_id, uid=(await self.start(client, run_id, input, **options)).uid)

    async def result(self, client: Client, run_id: str, *, uid: str | None = None) -> Out:
        """Waits for a run's end, and raises a `Failure` unless it has completed. Without a uid, it also waits for the run to start."""
        uid = named_if_given("uid", uid)
        # A wait that is repeated might find a later run, so the run is looked for first.
        wait_ms, was_free = WAIT_MS if uid else 0, False
        while True:
            try:
                run = (await client._for_read().ask(wait_ms, describe_run={"run_id": run_id, "uid": uid})).run
            except KeelsonError as error:
                if uid or error.code != "not_found":
                    # The run may go on, so nobody must take this for a start that has not applied.
                    error.outcome_unknown |= bool(uid) and error.code != "invalid"
                    raise
                was_free = True
            else:
                if was_free and run.previous_uid:  # That one has come and gone meanwhile.
                    uid = run.previous_uid
                    continue
                if run.workflow != self.name:
                    raise KeelsonError("invalid", f'the run "{run_id}" is of the workflow "{run.workflow}", and not of "{self.name}"')
                uid, status = run.uid, word(run, "status", "RUN_STATUS_")
                if status == "completed":
                    with after_applying():
                        return self._results.decode(client._sealer.open(run.result))
                if status in ("failed", "canceled", "terminated"):
                    raise failure_of(client._sealer, run.failure)
            wait_ms = WAIT_MS

    async def schedule(
        self, client: Client, name: str, cron: str, input: In, *, zone: str | None = None, only_latest: bool = False
    ) -> None:
        """Starts a run at each time that a cron expression names. It replaces any schedule of that name.

        The times are in UTC, or by the clocks of a `zone` such as "America/Chicago". After an outage or a restore each time that
        was missed gets its run, or with `only_latest` just the last.
        """

        def fill(effect: Message) -> None:
            schedule = effect.schedule
            schedule.name, schedule.cron = name, named("cron expression", cron)
            schedule.workflow, schedule.input = self.name, self._inputs.encode(input)
            schedule.zone, schedule.only_latest = named_if_given("time zone", zone), only_latest

        await client._write(Write(fill))


class Signal(Generic[T]):
    """A signal's name, and the type of its payload: `Signal("accepted", Offer)`."""

    def __init__(self, name: str, payload_type: "TypeForm[T]") -> None:
        self.name = named("signal's name", name)
        self._values: Values[T] = Values(payload_type)

    async def send(
        self,
        scope: GivesBool[A],
        run_id: str,
        payload: T,
        *,
        key: str | None = None,
        before_start: bool = False,
        uid: str | None = None,
        start: NewRun | None = None,
        idempotency_key: str | None = None,
    ) -> A:
        """Sends a signal, and reports false if its `key` shows it to be a duplicate. docs/guides/signals.md explains the options.

        Once a key has got "run_ended", so does every signal with that key and no `start`, for the retention of idempotency keys.
        "not_found" leaves the key free, so another copy may yet apply, and the outcome is unknown.
        """

        def fill(effect: Message) -> None:
            self._fill(effect.signal, run_id, payload, uid, start)
            effect.signal.key, effect.signal.before_start = named_if_given("signal's key", key), before_start

        accepted: A = await scope._write(Write(fill, lambda result: result.signal.accepted, idempotency_key))
        return accepted

    def _fill(self, signal: Message, run_id: str, payload: T, uid: str | None, start: NewRun | None) -> None:
        signal.run_id, signal.name, signal.payload, signal.uid = run_id, self.name, self._values.encode(payload), named_if_given("uid", uid)
        if start is not None:
            start._fill(signal.start)

    def _receive(self, payload: bytes, update_id: str) -> T:
        if update_id:
            raise DecodeError(f"the run takes {self.name} as a signal, and it was sent as an update")
        return self._values.decode(payload)
