"""What a client and a transaction have in common: every write, and the reads that a commit can check."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

from ._wire import Message
from .errors import invalid
from .payload import Sealer

T = TypeVar("T")
A_co = TypeVar("A_co", covariant=True)

answers_in_record: ContextVar[list[Message] | None] = ContextVar("keelson_answers", default=None)
"""Is set while a commit's result is stored or read, to what its Pendings point into."""


class Pending(Generic[T]):
    """The answer to a write in a transaction. A commit may return it."""

    def __init__(self, answer: Callable[[Message], T], results: list[Message], index: int) -> None:
        self._answer, self._results, self._index = answer, results, index

    @property
    def value(self) -> T:
        """It is there once the transaction has committed."""
        if not self._results:
            raise invalid("a write has no answer until its transaction has committed")
        return self._answer(self._results[self._index])

    def __bool__(self) -> bool:
        raise invalid("a write in a transaction gives a Pending, which is neither true nor false: use its value after the commit")

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Pending) and other._results is self._results and other._index == self._index

    def __hash__(self) -> int:
        return self._index

    def _dump(self) -> dict[str, int]:
        if self._results is not answers_in_record.get():
            raise TypeError("a Pending can be stored only in the result of the step that made it: store its value")
        return {"resultOfEffect": self._index}

    @staticmethod
    def _load(data: Any) -> "Pending[Any]":
        if (records := answers_in_record.get()) is None or type(index := data.get("resultOfEffect")) is not int:
            raise TypeError("it is not the answer to a write of this step")
        return Pending(_recorded_answer, records, index)


def _recorded_answer(record: Message) -> Any:
    if record.kind == "push":
        return record.jobs[0].id
    answers = {"add": record.number, "signal": record.number == 1, "start": Started(record.uid, record.number == 1)}
    return answers.get(record.kind, record.position)


@dataclass(frozen=True, slots=True)
class Started:
    """The run that a start has created or found. The uid tells it from others that have had its id."""

    uid: str
    created: bool


@dataclass(slots=True)
class Write:
    fill: Callable[[Message], object]
    """Fills in an effect. It is called within the scope, so that a bad value fails a transaction."""
    answer: Callable[[Message], Any] = lambda _: None
    idempotency_key: str | None = None
    plain: bool = False
    """The node must be able to read the value, so it passes the payload codec by."""
    check_old: Callable[[bytes, bytes], bytes] | None = None
    """Is shown the value that a put replaces and the new one, if the put rests on a read. It gives what to store."""
    is_respelling: Callable[[bytes, bytes], bool] = lambda stored, own: False
    """Tells whether a stored value meets a put's `if_value`, though another SDK has given it other bytes."""

    def into(self, effect: Message) -> Message:
        try:
            self.fill(effect)
        except (TypeError, ValueError) as error:
            raise invalid(f"an argument has the wrong type, is out of range, or is not valid Unicode: {error}") from error
        return effect


class Scope(ABC):
    """A Client or a Tx."""

    _sealer: Sealer

    @abstractmethod
    async def _write(self, write: Write) -> Any: ...

    @abstractmethod
    async def _read_key(self, key: str, convert: Callable[[Message], T], *, versioned: bool, stale: bool) -> T: ...

    @abstractmethod
    async def _read_end(self, stream: str, *, stale: bool) -> int: ...


# A write through a client gives its answer, and one through a transaction a Pending. Each of the two declares
# which, in attributes that only type checkers see. That spares every write two overloads.
class Writer(Protocol):
    async def _write(self, write: Write) -> Any: ...


class GivesInt(Writer, Protocol[A_co]):
    @property
    def _int(self) -> A_co: ...


class GivesStr(Writer, Protocol[A_co]):
    @property
    def _str(self) -> A_co: ...


class GivesBool(Writer, Protocol[A_co]):
    @property
    def _bool(self) -> A_co: ...


class GivesStarted(Writer, Protocol[A_co]):
    @property
    def _started(self) -> A_co: ...
