"""Tells whether a read has overlooked a field or rounded a number."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from decimal import ROUND_HALF_DOWN, ROUND_HALF_UP, Context, Decimal
from itertools import product
from typing import Any

OPAQUE = "\0opaque"
"""Stands for a part that the type has read, and cannot write."""
_LONG_NUMBER = re.compile(r"[\d.]{16}|\d[eE]-\d{3}")
NUMBER = re.compile(r"-?\d+(\.\d+)?([eE][-+]?\d{1,9})?", re.ASCII)


def missing(old: Any, kept: Any, path: str = "") -> Iterator[str]:
    """Yields the paths of what `old` has and `kept` lacks. A null is nothing."""
    if isinstance(old, dict):
        kept = kept if isinstance(kept, dict) else {}
        respelled = {meaning_of(name): name for name in kept if name not in old}
        for name, part in old.items():
            at = f"{path}.{name}" if path else name
            if (label := name if name in kept else respelled.pop(meaning_of(name), None)) is not None:
                yield from missing(part, kept[label], at)
            elif part is not None:
                yield at
    elif isinstance(old, list):
        changed, others = _changed_items(old, [kept] * len(old) if kept is OPAQUE else kept if isinstance(kept, list) else [kept])
        for part, other in _pairs(changed, others):
            yield from missing(part, other, path)
        if len(changed) > len(others):
            yield path
    elif old and kept is None:  # Many types take an empty text for none.
        yield path


def _changed_items(old: list[Any], kept: list[Any]) -> tuple[list[Any], list[Any]]:
    """A type may sort a list. So each item that comes back whole is left out with its copy."""
    before, after = dict(enumerate(map(form_of, old))), dict(enumerate(map(form_of, kept)))
    return [old[at] for at in unmatched(before, after)], [kept[at] for at in unmatched(after, before)]


def unmatched(forms: dict[int, object], others: dict[int, object]) -> Iterator[int]:
    """Yields the places of the items for which the other list has no copy left, in their place or elsewhere."""
    spare = Counter(form for at, form in others.items() if form != forms.get(at))
    for at, form in forms.items():
        if form is not None and form != others.get(at):
            spare[form] -= 1
            if spare[form] < 0:
                yield at


def _pairs(old: list[Any], kept: list[Any]) -> Iterator[tuple[Any, Any]]:
    """Pairs changed items in order. If they have changed places too, nothing says which is which, and each must fit into all."""
    own = [_values_in(item) for item in kept]
    every: set[object] = set().union(*own)
    if any((_values_in(item) - values) & every for item, values in zip(old, own, strict=False)):
        shapes = {frozenset(path for path, _ in _leaves(item)): item for item in kept}
        return product(old, shapes.values())
    return zip(old, kept, strict=False)


def _values_in(item: Any) -> set[object]:
    """The order within an inner list tells nothing, since that may be sorted too."""
    return {(tuple(name for name in path if isinstance(name, str)), value) for path, value in _leaves(item)}


def _leaves(data: Any, path: tuple[object, ...] = ()) -> Iterator[tuple[tuple[object, ...], object]]:
    if isinstance(data, dict | list):
        for name, part in data.items() if isinstance(data, dict) else enumerate(data):
            yield from _leaves(part, (*path, name))
    elif data is not None:
        yield path, data


def meaning_of(name: str) -> object:
    """The case of a name does not matter, and other SDKs spell a time otherwise."""
    if name[:4].isdigit():
        with suppress(ValueError):
            return datetime.fromisoformat(name)
    return name.lower()


def form_of(data: Any) -> object:
    if isinstance(data, dict):
        return frozenset((name, form_of(part)) for name, part in data.items() if part is not None)
    return tuple(map(form_of, data)) if isinstance(data, list) else data


def is_spelling_of_float(text: str) -> bool:
    """That is its shortest form, its exact value, or with a point or an exponent, its value rounded to any number of digits."""
    number, nearest = Decimal(text), float(text)
    if number in (Decimal(repr(nearest)), exact := Decimal.from_float(nearest)):
        return True
    if text.lstrip("-").isdigit():
        return False
    digits = len(bytes(number.as_tuple().digits).rstrip(b"\0"))
    return any(Context(digits, halves).plus(exact) == number for halves in (ROUND_HALF_UP, ROUND_HALF_DOWN))


def may_have_long_number(text: str) -> bool:
    """A float holds any 15 digits, unless they lie at the low end of its range."""
    return bool(_LONG_NUMBER.search(text))


class _Digits(str):
    """A number as JSON has it."""


def _numbers(text: str) -> Iterator[tuple[str, str]]:
    """Yields the path and the digits of each number, also of one in quotes, as a Decimal is written."""
    parts = [("", json.loads(text, parse_float=_Digits, parse_int=_Digits))]
    while parts:
        path, part = parts.pop()
        if isinstance(part, str) and NUMBER.fullmatch(part):
            yield path, part
        elif isinstance(part, dict):
            parts += ((f"{path}.{name}" if path else name, item) for name, item in part.items())
        elif isinstance(part, list):
            parts += ((path, item) for item in part)


def rounded(old: str, kept: str) -> dict[str, str]:
    """Gives by their paths the numbers of `old` that are no spelling of a float, and for which `kept` has the nearest float."""
    before = list(_numbers(old))
    if not (long := [(path, text) for path, text in before if isinstance(text, _Digits) and not is_spelling_of_float(text)]):
        return {}
    was, now = (Counter((path, Decimal(text)) for path, text in numbers) for numbers in (before, _numbers(kept)))
    gained_at = {(path, float(number)) for path, number in now - was}  # A skipped field elsewhere may have had the same number.
    gone, new = (Counter(number for _, number in numbers.elements()) for numbers in (was - now, now - was))
    lost, gained = gone - new, {float(number) for number in new - gone}
    return {path: text for path, text in long if Decimal(text) in lost and (float(text) in gained or (path, float(text)) in gained_at)}
