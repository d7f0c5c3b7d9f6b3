"""A run's first input may come from newer code, and have fields that this code's type lacks.

It is gone once the run has continued as new, so those fields go into the next input. To block the run would not do, since a caller may
well send more than a workflow reads. Those of inner objects are not passed on: nothing here tells which object has become which.
"""

import json
import re
import uuid
from collections.abc import Container
from typing import Any

from ._values import Values
from .errors import DecodeError, Misuse

# A type that lacks more fields than this, and has renamed one, has none passed on.
_MAX_TRIED_NAMES = 64
# A decimal is kept as a text that begins with this, so that it is not rounded.
_DIGITS = uuid.uuid4().hex


def _write(value: Any) -> bytes:
    text = json.dumps(value, ensure_ascii=False, separators=(",", ":"))
    return re.sub(f'"{_DIGITS}([^"]*)"', r"\1", text).encode(errors="backslashreplace")


def pass_on(inputs: Values[Any], first: bytes, following: bytes) -> bytes | None:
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
    stored, known, fields = objects = [json.loads(data, parse_float=_DIGITS.__add__) for data in (first, kept, following)]
    if not all(isinstance(each, dict) for each in objects):
        return None
    taken = {name.lower() for name in (*known, *fields)}
    unknown = {name: value for name, value in stored.items() if name.lower() not in taken}
    if reads(unknown):  # A field that a model has renamed is not lost, and its old value must not come back.
        unknown = {name: value for name, value in unknown.items() if len(unknown) <= _MAX_TRIED_NAMES and not reads([name])}
    full = _write(fields | unknown)
    return full if unknown and written_back(full) == written_back(following) else None
