"""The errors that the SDK raises."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any, Literal, TypeAlias

from ._json import from_json

ErrorCode: TypeAlias = Literal[
    "invalid", "too_large", "cross_route", "not_found", "conflict", "out_of_bounds", "lease_lost", "truncated", "idempotency_mismatch",
    "wrong_status", "too_old", "overloaded", "unavailable", "internal", "unauthenticated", "denied", "already_exists", "run_ended",
    "unknown",
]  # fmt: skip
FailureKind: TypeAlias = Literal["application", "timeout", "canceled", "terminated", "refused", "panic", "mismatch", "crashed", "unknown"]


class KeelsonError(Exception):
    """The error of a request. docs/errors.md says what to do about each code.

    If `outcome_unknown` is false, the request has changed nothing, and never will. Otherwise repeat it only if it is harmless
    twice, or has an idempotency key. `offset` is a stream's end after a conflict. After "truncated" it is, with `epoch`, where to go on.
    """

    def __init__(self, code: ErrorCode, message: str, outcome_unknown: bool = False, offset: int = 0, epoch: int = 0) -> None:
        super().__init__(code, message, outcome_unknown, offset, epoch)
        self.code: ErrorCode = code
        self.message, self.outcome_unknown, self.offset, self.epoch = message, outcome_unknown, offset, epoch
        self.key = ""
        """The key that a conflict or a bound was about."""
        self.erased = False
        """Says, after "truncated", that all records below `offset` were erased on purpose."""
        self._needs_format = self._key_unbound = False

    def __str__(self) -> str:
        return f"{self.message} ({self.code}, {'outcome unknown' if self.outcome_unknown else 'not applied'})"


class Misuse(KeelsonError):
    """A mistake in the calling code that the SDK has found by itself. In a workflow it blocks the run."""


def invalid(message: str) -> KeelsonError:
    return Misuse("invalid", message)


class ApplicationError(Exception):
    """An error of your own that ends a run if the workflow's code raises it. From a step's code it leads to another attempt.

    It is recorded with its code and its details, which `Failure.has` and `Failure.details` give back in any language. Live runs depend
    on the code, so it must never change. The details are plain JSON, a dataclass or a pydantic model.
    """

    def __init__(self, message: str, *, code: str | None = None, details: Any = None) -> None:
        if code is not None and (not isinstance(code, str) or not code or code.startswith(("keelson.", "keelson:"))):
            raise invalid(f'an error\'s code is {code!r}, and must be a string that is not empty, and does not begin with "keelson"')
        super().__init__(message)
        self.code, self.details = code, details


class PermanentError(ApplicationError):
    """Is recorded as the outcome of the step whose code raises it, with no further attempt."""


class DecodeError(ValueError):
    """A stored value does not fit the type that it is read as."""

    outcome_unknown = False
    """Is true if the value is the answer to an update or the result of a run, which have applied."""


class UnheldNumber(ValueError):
    """A sound value has a number that only other code can read. So it blocks a run, and is never the outcome of a step."""


class CodecError(Exception):
    """The payload codec has failed, or the data was stored with one while the client has none, or the reverse."""

    outcome_unknown = False
    """Is as in `DecodeError`."""


@contextmanager
def after_applying() -> Iterator[None]:
    """Is for reading an answer. If that fails, the caller must not take its request for unapplied."""
    try:
        yield
    except (DecodeError, CodecError) as error:
        error.outcome_unknown = True
        raise


class Failure(Exception):
    """How a run or a step has failed. Recognise it by its codes, and never by its message."""

    def __init__(self, kind: FailureKind, message: str, causes: Mapping[str, bytes]) -> None:
        super().__init__(kind, message, causes)
        self.kind: FailureKind = kind
        self.message, self._causes = message, causes

    def __str__(self) -> str:
        return self.message or self.kind

    @property
    def code(self) -> str | None:
        """The code of the request's error that it comes from, if there was one."""
        return next((code.removeprefix("keelson:") for code in self._causes if code.startswith("keelson:")), None)

    def has(self, code: str) -> bool:
        """Tells whether the original error, or one of its causes, had a code such as "declined" or "keelson.canceled"."""
        return code in self._causes

    def details(self, code: str) -> Any:
        """The JSON that was recorded with that code, or None. It raises CodecError if that could not be opened."""
        if self._causes.get(code) == b"" and isinstance(self.__cause__, CodecError):
            raise self.__cause__
        return from_json((self._causes.get(code) or b"null").decode())


class Timeout(Failure):
    """The timer of a wait has come first."""
