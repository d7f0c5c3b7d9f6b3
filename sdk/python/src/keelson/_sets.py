"""A list's order is part of its value, and a set's is not. JSON spells both alike, so the value that a type has read decides."""

import dataclasses
from collections import deque
from collections.abc import Callable, Mapping, Set
from typing import Any


def _in_any_style(name: object) -> str:
    return str(name).lower().replace("_", "")


def sets_in(value: Any) -> Callable[[str], bool]:
    """Tells by a member's name whether its list may be a set. A field may have an alias, so in a value that holds a set, all may be but
    those that it holds only as lists."""
    sets: set[str] = set()
    lists: set[str] = set()
    seen: set[int] = set()
    waiting: list[tuple[object, Any]] = [("", value)]
    while waiting:
        name, part = waiting.pop()
        if id(part) in seen:
            continue
        seen.add(id(part))
        if isinstance(part, Set | list | tuple | deque):
            (sets if isinstance(part, Set) else lists).add(_in_any_style(name))
            waiting += ((name, item) for item in part)
        elif isinstance(part, Mapping):
            waiting += part.items()
        elif dataclasses.is_dataclass(part):
            waiting += ((field.metadata.get("json", field.name), getattr(part, field.name, None)) for field in dataclasses.fields(part))
        elif hasattr(part, "__pydantic_validator__"):
            waiting += vars(part).items()
    return lambda name: _in_any_style(name) in sets or (bool(sets) and _in_any_style(name) not in lists)
