"""Requests to runs, which those answer."""

import uuid
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from . import _failures
from ._connection import WAIT_MS
from ._values import Values
from ._wire import Message, named, named_if_given, word
from .client import Client
from .errors import DecodeError, KeelsonError, after_applying
from .runs import failure_of
from .scope import Write
from .tx import Tx
from .workflows import NewRun, Signal

if TYPE_CHECKING:
    from typing_extensions import TypeForm

    from .run import Run

In = TypeVar("In")
Out = TypeVar("Out")


class Update(Generic[In, Out]):
    """A signal with a place for its answer: `Update("add item", Item, Total)`. Its name must not be that of a signal."""

    def __init__(self, name: str, input_type: "TypeForm[In]", answer_type: "TypeForm[Out]") -> None:
        self.name = named("update's name", name)
        self._signal: Signal[In] = Signal(name, input_type)
        self._answers: Values[Out] = Values(answer_type)

    async def ask(
        self, client: Client, run_id: str, input: In, *, id: str | None = None, uid: str | None = None, start: NewRun | None = None
    ) -> Out:
        """Gives a run the update, and waits for its answer. It raises a `Failure` if the run rejects it.

        A repeat with the same `id` gets the first one's outcome. If the task is canceled, the update stays with the run. If the run
        ends without an answer, the error is "run_ended", and its outcome is unknown if the run had taken the update.
        """
        update_id = named_if_given("update's id", id) or uuid.uuid4().hex

        def fill(effect: Message) -> None:
            self._signal._fill(effect.signal, run_id, input, uid, start)
            effect.signal.update_id = update_id

        try:
            await client._write(Write(fill))
        except KeelsonError as error:
            if id is None and error._key_unbound:  # No other request has a random id.
                raise KeelsonError(error.code, error.message) from None
            raise
        while True:
            try:
                question = {"run_id": run_id, "name": self.name, "update_id": update_id}
                outcome = (await client._for_read().ask(WAIT_MS, await_update=question)).update
            except KeelsonError as error:
                unseen = f'the run was not seen to answer the update, which can be repeated with the id "{update_id}": {error.message}'
                raise KeelsonError(error.code, unseen, outcome_unknown=True) from None
            if (refusal := outcome.error).code:
                raise KeelsonError(word(refusal, "code", "CODE_"), client._sealer.show_text(refusal.message), refusal.outcome_unknown)
            if outcome.HasField("failure"):
                raise failure_of(client._sealer, outcome.failure)
            if outcome.status == outcome.STATUS_ANSWERED:
                with after_applying():
                    return self._answers.decode(client._sealer.open(outcome.result))

    def _receive(self, payload: bytes, update_id: str) -> "Request[In, Out]":
        if not update_id:
            raise DecodeError(f"the run takes {self.name} as an update, and it was sent as a signal")
        return Request(update_id, self._signal._values.decode(payload), self)


@dataclass(frozen=True, slots=True)
class Request(Generic[In, Out]):
    """An update that a run has taken. Its caller waits until the run answers or rejects it, and only the first answer counts.

    Through the `Tx` of a commit, the caller gets the answer if and only if that step's writes apply. Through a `Run`, the answer is
    a commit of its own, whose name is "answer", a space, and the update's name.
    """

    id: str
    input: In
    _update: Update[In, Out]

    async def answer(self, through: "Tx | Run", answer: Out) -> None:
        """Has the caller's `ask` give the answer."""
        if not isinstance(through, Tx):
            return await through.commit(f"answer {self._update.name}", self.answer, answer)
        await through.outbox._write(Write(lambda effect: self._fill(effect, result=self._update._answers.encode(answer))))

    async def reject(self, through: "Tx | Run", why: Exception) -> None:
        """Has it raise a `Failure` with the codes of an error, such as an `ApplicationError`."""
        if not isinstance(through, Tx):
            return await through.commit(f"answer {self._update.name}", self.reject, why)
        await through.outbox._write(Write(lambda effect: self._fill(effect, failure=_failures.record(through._sealer, why))))

    def _fill(self, effect: Message, **outcome: Any) -> None:
        effect.answer_update.MergeFrom(type(effect.answer_update)(name=self._update.name, update_id=self.id, **outcome))
