"""A run's first input may come from newer code, and have fields that this code's type lacks.

It is gone once the run has continued as new, so those fields go into the next input. To block the run would not do, since a caller may
well send more than a workflow reads.
"""

import json
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from ._values import Values
from .errors import DecodeError, Misuse, invalid

# A type that lacks more kinds of fields than this, and has renamed one, has none passed on.
_MAX_TRIED_NAMES = 64


class _Part(NamedTuple):
    """One part of the input: as it is stored, and as the type would write it back. The path has `[]` for any element of a list."""

    stored: Any
    kept: Any
    path: str = ""

    def within(self, name: str | int) -> "_Part":
        def pick(value: Any) -> Any:
            if isinstance(name, int):
                return value[name] if isinstance(value, list) and name < len(value) else None
            if not isinstance(value, dict):
                return None
            return value[name] if name in value else next((value[other] for other in value if other.lower() == name.lower()), None)

        return _Part(pick(self.stored), pick(self.kept), f"{self.path}[]" if isinstance(name, int) else f"{self.path}.{name}")

    def objects(self) -> Iterator["_Part"]:
        if isinstance(self.kept, dict):
            yield self
        for name in self.kept if isinstance(self.kept, dict) else range(len(self.kept)) if isinstance(self.kept, list) else ():
            yield from self.within(name).objects()

    def unknown(self) -> dict[str, Any]:
        if not isinstance(self.stored, dict) or not isinstance(self.kept, dict):
            return {}
        known = {name.lower() for name in self.kept}
        return {name: value for name, value in self.stored.items() if name.lower() not in known}


def _text(value: Any) -> str:
    return json.dumps(value, sort_keys=True)


def _write(value: Any) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode(errors="backslashreplace")


def pass_on(inputs: Values[Any], first: bytes, following: bytes) -> bytes | None:
    """Gives the following input with the fields of the first that the type lacks, or None if it gets none."""

    def written_back(data: bytes) -> bytes | None:
        try:
            return inputs.encode(inputs.decode(data))
        except (DecodeError, Misuse):
            return None

    def without(is_unwanted: Callable[[str], bool]) -> _Part:
        whole = _Part(json.loads(first), json.loads(kept or "null"))
        for part in whole.objects():
            for name in filter(is_unwanted, part.unknown()):
                del part.stored[name]
        return whole

    def reads(is_meant: Callable[[str], bool]) -> bool:
        return written_back(_write(without(is_meant).stored)) != kept

    if not following or not inputs.unknown_fields(first) or not (kept := written_back(first)):
        return None
    # A field that a model has renamed is not lost, and its old value must not come back.
    renamed = {name for part in without(lambda _: False).objects() for name in part.unknown()} if reads(lambda _: True) else set()
    if len(renamed) <= _MAX_TRIED_NAMES:
        renamed = {name for name in renamed if reads(name.__eq__)}
    full = _write(_carry(without(renamed.__contains__), plain := json.loads(following)))
    return full if full != _write(plain) and written_back(full) == written_back(following) else None


def _carry(whole: _Part, following: Any) -> Any:
    """An object keeps its fields if it is the whole input, is unchanged, or has a name and is the only changed one of its shape.

    Content cannot tell any other edit from a replacement, so that is refused.
    """
    staying = {_text(part.kept) for part in _Part(following, following).objects()}
    unchanged, changed = defaultdict[str, deque[_Part]](deque), defaultdict[frozenset[str], list[_Part]](list)
    for part in whole.objects():
        if (text := _text(part.kept)) in staying:
            unchanged[text].append(part)
            unchanged[part.path + text].append(part)
        else:
            changed[frozenset(part.kept)].append(part)
    # The paths and the shapes of the objects whose origins are unknown, and the paths of those that were edited.
    strangers, edited = set[object](), set[str]()

    def origin_of(here: _Part, value: dict[str, Any]) -> _Part | None:
        text = _text(value)
        if here.path and (same := unchanged[here.path + text]):
            return same.popleft()
        if here.path and value and unchanged[text]:
            return unchanged[text][0]
        alike = changed[frozenset(here.kept)] if isinstance(here.kept, dict) and "[]" not in here.path else []
        if not here.path or (len(alike) == 1 and alike[0].kept is here.kept):
            edited.add(here.path)
            return here
        strangers.update((here.path, frozenset(value)))
        return None

    def fill(here: _Part, value: Any) -> Any:
        if isinstance(value, list):
            return [fill(here.within(at), item) for at, item in enumerate(value)]
        if not isinstance(value, dict):
            return value
        origin = origin_of(here, value)
        filled = {name: fill((origin or here).within(name), item) for name, item in value.items()}
        return filled | (origin.unknown() if origin else {}) | filled

    full = fill(whole, following)
    for shape, parts in changed.items():
        for part in parts:
            lost = [name for name, value in part.unknown().items() if value is not None]
            if lost and part.path not in edited and (part.path in strangers or shape in strangers):
                raise invalid(f'continuing as new would erase the field "{lost[0]}" of input{part.path}: deploy code that has that field')
    return full
