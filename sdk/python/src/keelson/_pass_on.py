"""A run's first input may come from newer code, and have fields that this code's type lacks.

It is gone once the run has continued as new, so those fields go into the next input. To block the run would not do, since a caller may
well send more than a workflow reads. Those of an inner object go wherever the code has put that very object. One that the code has
made gets none, since nothing tells whether it stands for an old one.
"""

import dataclasses
import enum
import json
import re
import uuid
import zlib
from collections.abc import Container, Iterator
from datetime import datetime
from typing import Any, NamedTuple

from ._values import Values
from .errors import DecodeError, Misuse

# A type that lacks more fields than this, and has renamed one, has none passed on.
_MAX_TRIED_NAMES = 64
# A decimal is kept as a text that begins with this, so that it is not rounded.
_DIGITS = uuid.uuid4().hex
_MAX_NAMES_BYTES = 4096
# A type may link objects into a long chain, which their JSON does not have.
_MAX_DEPTH = 64
_PLAIN = (str, int, bool)


def _write(value: Any) -> bytes:
    text = json.dumps(value, ensure_ascii=False, separators=(",", ":"))
    return re.sub(f'"{_DIGITS}([^"]*)"', r"\1", text).encode(errors="backslashreplace")


class Place(NamedTuple):
    """Where an inner object should be in its input's JSON, and the fields that it had then."""

    value: object
    path: tuple[str | int, ...]
    fields: dict[Any, Any]


def _fields_of(value: Any) -> dict[Any, Any] | None:
    if type(value) is dict:
        return {str(name.value if isinstance(name, enum.Enum) else name): part for name, part in value.items()}
    if dataclasses.is_dataclass(value):
        return {field.metadata.get("json", field.name): getattr(value, field.name, None) for field in dataclasses.fields(value)}
    if hasattr(type(value), "__pydantic_validator__"):
        return {field.serialization_alias or name: vars(value).get(name) for name, field in type(value).model_fields.items()}
    return None


def places_in(input: Any) -> list[Place]:
    """Lists the inner objects as they are now, since the code may move them later."""
    places: list[Place] = []
    visits: dict[int, int] = {}
    ahead: list[tuple[Any, tuple[str | int, ...], tuple[int, ...]]] = [(input, (), ())]
    while ahead:
        value, path, around = ahead.pop()
        if id(value) in around:  # A field that is not stored may lead back.
            continue
        if type(value) in (list, tuple):
            parts = dict(enumerate(value))
        elif (parts := _fields_of(value) or {}) and path:
            places.append(Place(value, path, parts))
        visits[id(value)] = visits.get(id(value), 0) + 1
        if visits[id(value)] > 2 or len(path) >= _MAX_DEPTH:  # Twice shows that its parts are shared too.
            continue
        ahead += ((part, (*path, name), (*around, id(value))) for name, part in parts.items() if type(part) not in _PLAIN)
    return places


def _object_at(data: Any, path: tuple[str | int, ...]) -> dict[str, Any] | None:
    try:
        for step in path:
            data = data[step] if type(step) is int or step in data else _by_lower_name(data)[str(step).lower()]
    except (LookupError, TypeError, AttributeError):
        return None
    return data if isinstance(data, dict) else None


def _written(data: Any, place: Place) -> dict[str, Any] | None:
    """Gives nothing if a model's serializer has put something else there."""
    found = _object_at(data, place.path)
    return found if found and all(found.get(name, part) == part for name, part in place.fields.items() if type(part) in _PLAIN) else None


def _by_lower_name(data: dict[str, Any]) -> dict[str, Any]:
    return {name.lower(): part for name, part in data.items()}


def _agrees(stored: Any, known: Any) -> bool:
    """Tells whether reading has left everything where it was. A type's own code may sort or filter what it is given."""
    if isinstance(stored, dict) and isinstance(known, dict):
        lower = _by_lower_name(stored)
        return all(_agrees(stored.get(name, lower.get(name.lower())), part) for name, part in known.items())
    if isinstance(stored, list) and isinstance(known, list):
        return len(stored) == len(known) and all(map(_agrees, stored, known))
    return stored is None or stored == known or _meaning(stored) == _meaning(known)


def _meaning(data: Any) -> object:
    """Other SDKs spell numbers and times otherwise."""
    try:
        return float(data[len(_DIGITS) :]) if data.startswith(_DIGITS) else datetime.fromisoformat(data)
    except (AttributeError, ValueError):
        return data


def _read(data: bytes) -> Any:
    return json.loads(data, parse_float=_DIGITS.__add__)


def _moves(before: list[Place], after: list[Place]) -> Iterator[tuple[Place, Place]]:
    origins: dict[int, Place | None] = {}
    for place in before:  # One object for several stored ones is none of them.
        origins[id(place.value)] = None if id(place.value) in origins else place
    return ((origin, place) for place in after if (origin := origins.get(id(place.value))))


def _move_inner(first: bytes, kept: bytes, following: bytes, moves: Iterator[tuple[Place, Place]]) -> tuple[bytes, bytes] | None:
    """Gives the first input without the unknown fields of its inner objects, and the following one with them."""
    stored, rest, known, full = map(_read, (first, first, kept, following))
    # The fields at the top are judged one by one, so that one which the type rewrites does not cost the others theirs.
    names = {name for name in known if _agrees(stored, {name: known[name]})} if isinstance(known, dict) else None
    if names is None and not _agrees(stored, known):
        return None
    has_moved = False
    for origin, place in moves:
        old, read, new = _object_at(stored, origin.path), _written(known, origin), _written(full, place)
        if old and read and new and (names is None or origin.path[0] in names):
            taken = _by_lower_name(read | new)
            for name in (name for name in old if name.lower() not in taken):
                new[name], has_moved = old[name], True
                (_object_at(rest, origin.path) or {}).pop(name, None)
    return (_write(rest), _write(full)) if has_moved else None


def pass_on(inputs: Values[Any], first: bytes, following: bytes, before: list[Place], after: list[Place]) -> bytes | None:
    """Gives the following input with the fields of the first that the type lacks, or None if it gets none."""

    def written_back(data: bytes) -> bytes | None:
        try:
            return inputs.encode(inputs.decode(data))
        except (DecodeError, Misuse):
            return None

    def reads(names: Container[str]) -> bool:
        return written_back(_write({name: value for name, value in stored.items() if name not in names})) != kept

    if not following or not inputs.unknown_fields(first) or not (kept := written_back(first)):
        return None
    moved = _move_inner(first, kept, following, _moves(before, after))
    inner = moved[1] if moved and written_back(moved[0]) == kept and written_back(moved[1]) == written_back(following) else None
    stored, known, fields = objects = [_read(data) for data in (first, kept, inner or following)]
    if not all(isinstance(each, dict) for each in objects):
        return inner
    taken = {name.lower() for name in (*known, *fields)}
    unknown = {name: value for name, value in stored.items() if name.lower() not in taken}
    if reads(unknown):  # A field that a model has renamed is not lost, and its old value must not come back.
        unknown = {name: value for name, value in unknown.items() if len(unknown) <= _MAX_TRIED_NAMES and not reads([name])}
    full = _write(fields | unknown)
    return full if unknown and written_back(full) == written_back(following) else inner


def _extra_fields(full: Any, own: Any, path: int = 0) -> Iterator[tuple[dict[str, Any], str, int]]:
    """Yields the outermost fields that `full` has and `own` lacks, each with its object and the sum of its path."""
    if isinstance(full, dict) and isinstance(own, dict):
        for name, part in list(full.items()):
            inner = _sum_of(f"/{name}", path)
            yield from _extra_fields(part, own[name], inner) if name in own else [(full, name, inner)]
    elif isinstance(full, list) and isinstance(own, list):
        for index, (part, known) in enumerate(zip(full, own, strict=False)):
            yield from _extra_fields(part, known, _sum_of(f"/{index}", path))


def _sum_of(text: str, before: int = 0) -> int:
    return zlib.crc32(text.encode(errors="replace"), before)


def passed_on(full: bytes, own: bytes) -> bytes:
    """Gives `Finish.passed_on` for an input that the code has made as `own`."""
    fields = list(_extra_fields(_read(full), _read(own)))
    sums = {path for _, _, path in fields}
    if 4 * len(sums) > _MAX_NAMES_BYTES:  # A field that is left out would block the run.
        sums = {_sum_of(name) for _, name, _ in fields}
    return b"".join(each.to_bytes(4) for each in sorted(sums))[:_MAX_NAMES_BYTES]


def without_passed_on(inputs: Values[Any], data: bytes, names: bytes) -> bytes:
    """Takes the fields that the type lacks out of an input, if its maker had only passed them on."""
    if not (sums := {int.from_bytes(names[at : at + 4]) for at in range(0, len(names), 4)}):
        return data
    try:
        stored, known = _read(data), _read(inputs.encode(inputs.decode(data)))
    except (DecodeError, Misuse, ValueError):
        return data
    for holder, name, path in _extra_fields(stored, known):
        if path in sums or _sum_of(name) in sums:
            del holder[name]
    return _write(stored)
