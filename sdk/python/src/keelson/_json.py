"""JSON whose numbers keep their digits."""

import json
import math
import sys
from decimal import Decimal
from typing import Any


def finite(text: str) -> float:
    if not math.isfinite(number := float(text)):
        raise ValueError(f"{text} is not a finite number")
    return number


class FineFloat(float):
    """A number may have more digits than a float holds. One that is passed on unchanged keeps them."""

    stored: str
    is_in_use = False


def _read_float(text: str) -> float:
    number = finite(text)
    if (len(text) > sys.float_info.dig or abs(number) < sys.float_info.min) and repr(number) != text and not _is_exact(Decimal(text)):
        number = FineFloat(number)
        number.stored, FineFloat.is_in_use = text, True
    return number


def _is_exact(number: Decimal) -> bool:
    """Tells whether it is a float, in the shortest spelling or in that with 17 digits."""
    return number in (Decimal(repr(float(number))), Decimal(f"{float(number):.17g}"))


write_json = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), check_circular=False).encode
from_json = json.JSONDecoder(parse_constant=finite, parse_float=_read_float).decode


def to_json(data: Any) -> str:
    """The module json cannot be told how to spell a number."""
    if FineFloat.is_in_use:
        if type(data) is FineFloat:
            return data.stored
        if type(data) is list:
            return "[" + ",".join(map(to_json, data)) + "]"
        if type(data) is dict:
            return "{" + ",".join(map("{}:{}".format, map(write_json, data), map(to_json, data.values()))) + "}"
    return write_json(data)
