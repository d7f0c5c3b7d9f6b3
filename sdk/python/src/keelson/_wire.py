"""The protocol's messages, and its units."""

import math
import types
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from importlib.resources import files
from time import monotonic
from time import time as wall_clock
from typing import Any, TypeAlias

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from .errors import invalid

Message: TypeAlias = Any
Duration: TypeAlias = timedelta | float
"""A number is so many seconds."""

# Protobuf finds its classes and descriptors through a table of bare pointers, and makes them anew when they are missing. If one thread
# takes one from there while another frees it, the process crashes. So all are made here, on one thread, and are never freed.
_classes: dict[str, Any] = {}
_descriptors: list[object] = []


def _keep(messages: Mapping[str, Any], enums: Mapping[str, Any]) -> None:
    for enum in enums.values():
        _descriptors.extend([enum, *enum.values])
    for message in messages.values():
        _classes[message.full_name] = message_factory.GetMessageClass(message)
        _descriptors.extend([message, *message.fields, *message.oneofs])
        _keep(message.nested_types_by_name, message.enum_types_by_name)


# The pool is private, so that the names of its files cannot clash with a program's own.
_pool = descriptor_pool.DescriptorPool()
for _source in descriptor_pb2.FileDescriptorSet.FromString(files(__package__).joinpath("api.binpb").read_bytes()).file:
    _descriptors.append(_file := _pool.AddSerializedFile(_source.SerializeToString()))
    _keep(_file.message_types_by_name, _file.enum_types_by_name)


def _message(name: str) -> Any:
    return _classes[f"keelson.v1.{name}"]


Request, Response, Effect, KeyValue, Refusal = map(_message, ("ThinRequest", "ThinResponse", "Effect", "KeyValue", "Error"))

StepKind = types.SimpleNamespace(
    **{kind.name.removeprefix("STEP_KIND_"): kind.number for kind in _pool.FindEnumTypeByName("keelson.v1.StepKind").values}
)

_EPOCH = datetime.fromtimestamp(0, UTC)
_MILLISECOND = timedelta(milliseconds=1)
_MAX_TIME_MS = 253_402_300_800_000 - 1
MAX_SECONDS = 100 * 365 * 24 * 3600
_wall_clock_lead = wall_clock() - monotonic()


def lease_clock() -> float:
    """Never goes back, and also counts the time for which the machine was suspended."""
    global _wall_clock_lead
    wall, steady = wall_clock(), monotonic()
    _wall_clock_lead = lead = max(_wall_clock_lead, wall - steady)
    return steady + lead


def word(message: Message, field: str, prefix: str) -> Any:
    """An enum's value as the SDKs spell it. A newer node may have values that this SDK lacks."""
    value = message.DESCRIPTOR.fields_by_name[field].enum_type.values_by_number.get(getattr(message, field))
    return value.name.removeprefix(prefix).lower() if value else "unknown"


def millis(name: str, duration: Duration | None, *, zero: bool = False) -> int:
    """Rounds up, since 0 mostly means that there is none."""
    if duration is None:
        return 0
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    if not isinstance(seconds, int | float) or not 0 <= seconds <= MAX_SECONDS or not (seconds or zero):
        raise invalid(f"the {name} is {duration!r}, and must be a timedelta or seconds, {'from' if zero else 'above'} 0 up to 100 years")
    return max(math.ceil(round(seconds * 1000, 3)), int(seconds > 0))


def time_ms(time: datetime | None) -> int:
    if time is None:
        return 0
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise invalid(f"{time!r} must be a datetime with a time zone")
    return min(max(-((_EPOCH - time) // _MILLISECOND), 1), _MAX_TIME_MS)


def time_of(ms: int) -> datetime:
    return _EPOCH + ms * _MILLISECOND


def time_or_none(ms: int) -> datetime | None:
    return time_of(ms) if ms else None


def named(what: str, name: str) -> str:
    """An empty name is mostly a variable that was not set."""
    if not isinstance(name, str) or not name:
        raise invalid(f"the {what} is {name!r}, and must be a string that is not empty")
    return name


def named_if_given(what: str, name: str | None) -> str:
    return "" if name is None else named(what, name)


def build(kind: Any, **fields: Any) -> Message:
    """Fields that are None are left out, and a dict stands for a message."""
    try:
        return kind(**fields)
    except (TypeError, ValueError) as error:
        raise invalid(f"an argument has the wrong type, is out of range, or is not valid Unicode: {error}") from error
