"""How an exception is recorded."""

import asyncio
import dataclasses
import itertools
import json
import traceback
from collections.abc import Iterator, Sequence
from typing import Any

from ._values import Values
from .errors import ApplicationError, CodecError, Failure, KeelsonError, Misuse, PermanentError, UnheldNumber
from .payload import Sealer

_MAX_CHAIN = 64
_MAX_CAUSES = 64
# Tells a run's home that a message which it cannot read has the error of a compensation.
_COMPENSATION_FAILED = "keelson.compensation_failed"
_SHOWN_FRAMES = 6
_TYPOS = (NameError, AttributeError, TypeError, ImportError, NotImplementedError)
_ANY: Values[Any] = Values(Any)


def _chain(error: BaseException) -> Iterator[BaseException]:
    """Follows `raise ... from` and groups. An exception that was merely being handled is no cause."""
    ahead = [error]
    for _ in range(_MAX_CHAIN):
        if not ahead:
            return
        yield (link := ahead.pop())
        if link.__cause__ is not None:
            ahead.append(link.__cause__)
        if isinstance(link, BaseExceptionGroup):
            ahead += reversed(link.exceptions)


def _own_causes(error: BaseException) -> dict[str, bytes]:
    if isinstance(error, Failure):
        return dict(error._causes)
    if isinstance(error, KeelsonError):
        details = {"outcomeUnknown": error.outcome_unknown, "offset": error.offset, "epoch": error.epoch, "erased": error.erased}
        return {f"keelson:{error.code}": json.dumps({name: value for name, value in details.items() if value}).encode()}
    if isinstance(error, ApplicationError) and error.code:
        is_typed = dataclasses.is_dataclass(error.details) or hasattr(error.details, "__pydantic_validator__")
        values = Values(type(error.details)) if is_typed else _ANY
        return {error.code: b"" if error.details is None else values.encode(error.details)}
    if isinstance(error, TimeoutError):
        return {"keelson.deadline_exceeded": b""}
    return {"keelson.aborted": b""} if isinstance(error, asyncio.CancelledError) else {}


def as_failure(errors: Sequence[BaseException]) -> Failure:
    """Gives one that has all of their codes."""
    causes: dict[str, bytes] = {}
    for link in (link for error in errors for link in _chain(error)):
        for code, details in _own_causes(link).items():
            causes.setdefault(code, details)
    return Failure("application", "\n".join(map(_text, errors)), causes)


def _text(error: BaseException) -> str:
    if isinstance(error, Failure | ApplicationError | KeelsonError):
        return str(error)
    within = error.exceptions if isinstance(error, BaseExceptionGroup) else ()
    return "\n".join(["".join(traceback.format_exception_only(error)).strip(), *map(_text, within)])


def record(sealer: Sealer, *errors: BaseException) -> dict[str, Any]:
    failure = as_failure(errors)
    causes = [{"code": code, "details": details and sealer.seal(details)} for code, details in failure._causes.items()]
    hides_compensation = sealer.codec is not None and "\ncompensation: " in failure.message
    if hides_compensation and not failure.has(_COMPENSATION_FAILED):
        causes.append({"code": _COMPENSATION_FAILED, "details": b""})
    if len(causes) > _MAX_CAUSES:  # Keelson's own codes stay, and the first of the others.
        causes = sorted(causes, key=lambda cause: not str(cause["code"]).startswith(("keelson.", "keelson:")))[:_MAX_CAUSES]
    return {"message": sealer.seal_text(failure.message, needed=True), "causes": causes}


def describe_bug(error: BaseException) -> str:
    """The message comes first, since the end may be cut off."""
    return f"{_text(error)}\n{''.join(traceback.format_tb(error.__traceback__, -_SHOWN_FRAMES))}"


def stops_the_program(error: BaseException) -> bool:
    """Tells of Ctrl-C, and of an exit from a signal's handler. They strike whichever code is running, and say nothing about it."""
    if not isinstance(error, SystemExit):
        return isinstance(error, KeyboardInterrupt)
    for struck, called in itertools.pairwise(frame for frame, _ in traceback.walk_tb(error.__traceback__)):
        # Only a signal's handler is given the frame that it has interrupted.
        if any(each is struck for value in called.f_locals.values() for each in (value if type(value) is tuple else (value,))):
            return True
    return False


def is_typo(error: BaseException) -> bool:
    return any(map(is_typo, error.exceptions)) if isinstance(error, BaseExceptionGroup) else isinstance(error, _TYPOS)


def needs_other_code(error: BaseException) -> bool:
    """Such an error is never a step's outcome, which would stand for good."""
    if is_typo(error) or not isinstance(error, Exception | asyncio.CancelledError):
        return True
    return any(
        isinstance(e, Misuse | CodecError | UnheldNumber) or (isinstance(e, KeelsonError) and (e.code == "cross_route" or e._needs_format))
        for e in _chain(error)
    )


def is_permanent(error: BaseException, *, in_commit: bool) -> bool:
    final = ("invalid", "too_large", *(("conflict", "not_found", "out_of_bounds") if in_commit else ()))
    return any(isinstance(e, PermanentError) or (isinstance(e, KeelsonError) and e.code in final) for e in _chain(error))
