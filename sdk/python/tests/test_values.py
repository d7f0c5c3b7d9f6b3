import copy
import enum
import functools
import json
import random
import sys
import typing
from collections import OrderedDict, namedtuple
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, timedelta, timezone, tzinfo
from decimal import Decimal
from typing import Any, Generic, Literal, NewType, NotRequired, TypedDict, TypeVar
from uuid import UUID

import pydantic
import pytest
from conftest import refused

from keelson import DecodeError
from keelson._attempt import results_of
from keelson._values import Values

T = TypeVar("T")


class Color(enum.StrEnum):
    RED = "red"


@dataclass
class Point:
    x: int
    label: str = field(default="", metadata={"json": "theLabel"})


@dataclass
class Labeled(Point):
    more: int = 0


@dataclass
class Twin:
    x: int


@dataclass(frozen=True, slots=True)
class Tree(Generic[T]):
    value: T
    children: "list[Tree[T]]"


@dataclass
class Doubling:
    x: int

    def __post_init__(self):
        self.x *= 2


@dataclass
class Derived:
    x: int

    def __post_init__(self):
        self.square = self.x**2


class Row(TypedDict):
    a: int
    b: NotRequired[bytes]


class Model(pydantic.BaseModel):
    at: datetime = pydantic.Field(alias="when")


class Login(pydantic.BaseModel):
    password: pydantic.SecretStr


class Reading(pydantic.BaseModel):
    value: float
    note: Any = None


class FineReading(Reading):
    unit: str


def altered(value, **attributes):
    vars(value).update(attributes)
    return value


NOON = datetime(2030, 1, 2, 12, 0, 0, 500000, UTC)
STORED = [
    (str, "größe", "größe".encode()), (str, "123", b"123"), (str, "", b""), (str, '"a"', rb'"\"a\""'), (NewType("Id", str), "a", b"a"),
    (bytes, b"\0\xff", b"\0\xff"), (None, None, b""), (int, 2**70, b"1180591620717411303424"), (bool, True, b"true"),
    (float, 2.0, b"2"), (float, -0.0, b"-0.0"), (float, 0.1, b"0.1"), (int | float, 2.0, b"2.0"), (float | int, 2, b"2"),
    (str | None, None, b"null"), (str | None, "a", b'"a"'), (Color, Color.RED, b'"red"'), (Literal["a", 1], 1, b"1"),
    (Point, Point(1, "<é>"), '{"x":1,"theLabel":"<é>"}'.encode()), (Derived, Derived(3), b'{"x":3}'),
    (Tree[date], Tree(date(2030, 1, 2), [Tree(date(2030, 1, 3), [])]),
     b'{"value":"2030-01-02","children":[{"value":"2030-01-03","children":[]}]}'),
    (Row, {"a": 1}, b'{"a":1}'), (Row, {"b": b"\xff", "a": 1}, b'{"a":1,"b":"/w=="}'),
    (dict[int, str], {2: "b", 1: "a"}, b'{"1":"a","2":"b"}'), (set[str], {"b", "a"}, b'["a","b"]'),
    (tuple[int, str], (1, "a"), b'[1,"a"]'), (datetime, NOON, b'"2030-01-02T12:00:00.5Z"'),
    (datetime, NOON.astimezone(timezone(timedelta(hours=-2))), b'"2030-01-02T10:00:00.5-02:00"'),
    (timedelta, timedelta(seconds=1), b"1000000000"), (Decimal, Decimal("1.10"), b'"1.10"'),
    (UUID, UUID(int=1), b'"00000000-0000-0000-0000-000000000001"'), (Any, {"b": [1.5, None], "a": "x"}, b'{"a":"x","b":[1.5,null]}'),
    (list[Model], [Model(when=NOON)], b'[{"when":"2030-01-02T12:00:00.500000Z"}]'),
]  # fmt: skip


@pytest.mark.parametrize(("hint", "value", "stored"), STORED)
def test_a_value_is_stored_as_in_the_other_sdks_and_comes_back(hint, value, stored):
    values = Values(hint)
    assert values.encode(value) == stored
    assert (values.decode(stored), type(values.decode(stored))) == (value, type(value))


LOOP = []
LOOP.append(LOOP)


@pytest.mark.parametrize(("hint", "value"), [
    (int, True), (int, 1.5), (int, None), (str, b"a"), (str, "\ud800"), (str, Color.RED), (bytes, 5), (bytes, b"\xffKeelson"), (None, 0),
    (float, float("nan")), (float, float("inf")), (float, 2**53 + 1), (datetime, datetime(2030, 1, 2)), (date, NOON), (list[int], (1,)),
    (list[str], "abc"), (tuple[int, int], namedtuple("P", "x y")(1, 2)), (tuple[int], (1, 2)), (dict[str, int], {1: 1}),
    (dict[int | str, int], {1: 1}), (dict, OrderedDict(b=1, a=2)), (Any, (1,)), (Any, {1: 1}), (Any, NOON), (Any, Point(1)), (Any, LOOP),
    (Point, Labeled(1, "", 2)), (Point, Point("1")), (Point, altered(Point(1), y=2)), (Doubling, Doubling(1)),
    (Derived, altered(Derived(3), square=1)), (Twin | Point, Point(1, "lost")), (str | date, date(2030, 1, 2)), (Row, {"a": 1, "c": 2}),
    (Row, {}), (Literal[1], True), (Login, Login(password="secret")), (Reading, Reading(value=float("nan"))),
    (Reading, Reading(value=1, note=NOON)), (Reading, FineReading(value=1, unit="m")),
])  # fmt: skip
def test_a_value_that_would_not_come_back_is_refused(hint, value):
    with refused("invalid"):
        Values(hint).encode(value)


@pytest.mark.parametrize("hint", [Exception, complex, list[range], "Point", 7])
def test_a_type_without_json_is_refused_when_it_is_declared(hint):
    with refused("invalid", "cannot be stored"):
        Values(hint)


@pytest.mark.parametrize(("hint", "stored", "value"), [
    (list[int], b"null", []), (dict[str, int], b"null", {}), (None, b"{}", None), (str, b'"123"', "123"), (int, b"1e3", 1000),
    (Point, b'{"X":1,"TheLabel":"a","new":2}', Point(1, "a")), (float, b"1152921504606847000", 2.0**60),
])  # fmt: skip
def test_what_go_writes_is_read(hint, stored, value):
    assert Values(hint).decode(stored) == value


@pytest.mark.parametrize(("hint", "stored"), [(datetime, b'"2030-01-02T12:00:00.123456789Z"'), (timedelta, b"1234567891")])
def test_nanoseconds_are_written_back(hint, stored):
    values = Values(hint)
    assert values.encode(values.decode(stored)) == stored
    assert values.decode(values.encode(values.decode(stored) + timedelta(1))) == values.decode(stored) + timedelta(1)


@pytest.mark.parametrize(("hint", "stored"), [
    (int, b"1.5"), (int, b'"1"'), (int, b""), (int, b"1e30"), (float, b"9007199254740993"), (float, b"NaN"), (Any, b"1e999"),
    (str, b"\xff"), (Point, b"{}"), (Point, b"[]"), (Color, b'"blue"'), (datetime, b'"2030-01-02"'), (Any, b"[" * 100_000), (Model, b"{}"),
], ids=lambda value: str(value)[:20])  # fmt: skip
def test_what_does_not_fit_is_not_guessed_at(hint, stored):
    with pytest.raises(DecodeError):
        Values(hint).decode(stored)


def test_an_input_that_a_reader_of_json_could_mistake_is_quoted():
    assert [Values(str, as_input=True).encode(text) for text in ("a", "", "123", "NaN")] == [b"a", b'""', b'"123"', b"NaN"]


def test_spoiled_data_is_refused_or_read_as_something_that_can_be_stored():
    rng = random.Random(1)
    for hint, _, stored in STORED:
        values = Values(hint)
        for _ in range(200):
            at = rng.randrange(len(stored) + 1)
            other = rng.choice([json.dumps(rng.choice([None, 1e99, -1, "", [], {}])).encode(), bytes([rng.randrange(256)])])
            try:
                value = values.decode(stored[:at] + other + stored[rng.randrange(at, len(stored) + 1) :])
            except DecodeError:
                continue
            assert values.decode(values.encode(value)) == value


@dataclass
class Tagged:
    balance: int
    tags: Sequence[str] = ()


class Stamped(pydantic.BaseModel):
    balance: int
    note: str = None


@pytest.mark.parametrize("hint", [Tagged, Tagged | Point, Stamped])
@pytest.mark.parametrize("mark", ["", "\ufeff"])
def test_an_unknown_field_is_found_in_all_that_can_be_read(hint, mark):
    assert [part.path for part in Values(hint).unread_parts((mark + '{"balance":5,"frozen":true}').encode())] == ["frozen"]
    assert Values(hint).unread_parts((mark + '{"balance":5}').encode()) == []


def test_what_a_dataclass_holds_beside_its_fields_is_not_dropped():
    @dataclass
    class Order:
        price: int
        status = "new"

        @functools.cached_property
        def double(self):
            return 2 * self.price

    @dataclass
    class Basket(list):
        owner: str

    nothing = enum.Enum("Nothing", {"UNSET": None})
    order, basket = Order(1), Basket("ada")
    assert (order.double, Values(Order).encode(order)) == (2, b'{"price":1}')
    order.status = "paid"
    basket.append("anvil")
    for hint, value in (Order, order), (Basket, basket), (nothing | None, nothing.UNSET):
        with refused("invalid", "read back as something else"):
            Values(hint).encode(value)


def test_a_result_is_read_by_its_own_order_of_a_union():
    for hint in Point | dict, dict | Point:
        assert type(results_of(print, hint).decode(b'{"x":1}')) is hint.__args__[0]


def test_a_deeply_nested_text_is_a_result_like_any_other():
    values = results_of(print, str)
    assert values.decode(values.encode("[" * 100_000)) == "[" * 100_000


def test_only_the_hint_of_a_steps_result_need_be_known():
    scope = {"__name__": "steps"}
    exec(f"def step(key: {'Unknown' if sys.version_info >= (3, 14) else repr('Unknown')}) -> int: ...", scope)
    assert results_of(scope["step"], ...).decode(b"1") == 1


def test_the_marks_of_a_typed_dict_count_in_hints_that_are_strings():
    class Order(TypedDict):
        count: "NotRequired[int]"
        items: "NotRequired[list[str]]"

    assert (Values(Order).decode(b"{}"), Values(Order).encode({})) == ({}, b"{}")


def test_a_time_in_a_repeated_hour_is_stored_with_its_offset():
    class FallingBack(tzinfo):
        def utcoffset(self, time):
            return timedelta(hours=-5 if time.fold else -4)

    time = datetime(2027, 11, 7, 1, 30, tzinfo=FallingBack(), fold=1)
    assert Values(datetime | int).encode(time) == b'"2027-11-07T01:30:00-05:00"'
    model = pydantic.create_model("Pickup", at=(datetime, ...))
    assert Values(model).encode(model(at=time)) == b'{"at":"2027-11-07T01:30:00-05:00"}'


@dataclass
class Wrapped(Generic[T]):
    body: T


@pytest.mark.parametrize(
    ("hint", "value"), [(Model | Stamped, Stamped(balance=1, note="")), (Wrapped[int] | Wrapped[Point], Wrapped(Point(1)))]
)
def test_a_union_knows_the_fields_of_the_type_that_it_is_read_as(hint, value):
    assert Values(hint).unread_parts(Values(hint).encode(value)) == []


def test_a_generic_dataclass_may_be_made_with_its_type():
    item = typing.TypeVar("item")

    @dataclass
    class Listing(typing.Generic[item]):
        items: list[item]

    assert Values(Listing[int]).encode(Listing[int]([1])) == b'{"items":[1]}'


def test_the_lazy_cache_of_a_property_is_not_data():
    @dataclass
    class Cart:
        prices: list[int]
        _total = None

        @property
        def total(self):
            if self._total is None:
                self._total = sum(self.prices)
            return self._total

    cart = Cart([1, 2])
    assert cart.total == 3
    assert Values(Cart).encode(cart) == b'{"prices":[1,2]}'
    cart._total = 2
    with refused("invalid"):
        Values(Cart).encode(cart)


def test_the_lazy_cache_of_a_method_is_refused_since_to_try_the_method_could_repeat_an_effect():
    @dataclass
    class Cart:
        prices: list[int]
        _total = None

        def total(self):
            if self._total is None:
                self._total = sum(self.prices)
            return self._total

    (cart := Cart([1, 2])).total()
    with refused("invalid", "read back as something else"):
        Values(Cart).encode(cart)


@pytest.mark.parametrize("number", [b"0.1234567890123456789012", b"1.00000000000000000001", b"-123456789012345678901234.5E3"])
@pytest.mark.parametrize("hint", [Any, float, int | float, str | float | None])
def test_a_number_that_is_only_passed_on_keeps_its_digits(hint, number):
    read = Values(hint).decode(number)
    assert read == float(number)
    assert Values(dict[str, list[hint]]).encode({"é": [copy.deepcopy(read), 0.5]}) == '{"é":[%s,0.5]}'.encode() % number


def test_a_model_reads_a_decimal_with_all_of_its_digits():
    model = pydantic.create_model("Loan", rates=(list[Decimal], ...))
    assert Values(model).decode(b'{"rates":[0.1234567890123456789012]}').rates == [Decimal("0.1234567890123456789012")]


def test_a_class_and_its_base_may_give_one_variable_different_types():
    @dataclass
    class Dated(Generic[T]):
        at: T

    @dataclass
    class Note(Dated[date], Generic[T]):
        text: T

    assert Values(Note[str]).decode(b'{"at":"2020-01-01","text":"2020-01-01"}') == Note(date(2020, 1, 1), "2020-01-01")


def test_a_base_without_arguments_shares_the_variable_of_its_heir():
    @dataclass
    class Counted(Wrapped, Generic[T]):
        count: int

    values, value = Values(Counted[Point]), Counted(Point(1), 2)
    assert values.decode(values.encode(value)) == value


@pytest.mark.parametrize("head", ["@dataclass\nclass Listing[T]", "class Listing[T](TypedDict)"])
def test_a_hint_that_is_a_string_names_its_class_s_variable_and_not_the_module_s(head):
    scope = dict(globals())
    if sys.version_info >= (3, 12):
        exec(f"{head}:\n    items: 'list[T]'", scope)
    else:  # This is what that syntax makes.
        scope["own"] = own = TypeVar("T")
        exec(
            f"{head.replace('[T](TypedDict)', '(TypedDict, Generic[own])').replace('[T]', '(Generic[own])')}:\n    items: 'list[T]'", scope
        )
        scope["Listing"].__type_params__ = (own,)
    assert Values(scope["Listing"][date]).decode(b'{"items":["2020-01-01"]}') == scope["Listing"](items=[date(2020, 1, 1)])
