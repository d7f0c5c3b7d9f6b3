import asyncio
import enum
import json
from dataclasses import dataclass, make_dataclass
from datetime import UTC, datetime
from decimal import Decimal

import pydantic
import pytest
from conftest import refused, running

import keelson
from keelson._values import Values

FINE, OTHER = "2026-01-02T03:04:05.123456789Z", "2026-01-02T03:04:06.000000001+02:00"


class State(enum.Enum):
    OPEN = "open"
    PAID = "paid"

    @classmethod
    def _missing_(cls, value):
        return cls.OPEN


class Bill(pydantic.BaseModel):
    n: int
    at: datetime


@dataclass
class Row:
    n: int
    state: State


def rewritten(hint, stored, edit, dropping=()):
    values, stored = Values(hint), json.dumps(stored).encode()
    edit(value := values.decode(stored))
    kept, lost = values.written_over(stored, values.encode(value), dropping)
    return lost[0].path if lost else json.loads(kept)


def bump(value):
    value.n += 1


def test_a_converted_leaf_keeps_its_stored_form_unless_it_is_changed():
    row, bill = {"n": 1, "state": "refunded"}, {"n": 1, "at": FINE}
    assert rewritten(Row, row, bump) == row | {"n": 2}
    assert rewritten(Row, row, bump, ["state"]) == {"n": 2, "state": "open"}
    assert rewritten(Row, row, lambda row: setattr(row, "state", State.PAID)) == {"n": 1, "state": "paid"}
    assert rewritten(Bill, bill, bump) == bill | {"n": 2}
    assert rewritten(Bill, bill, lambda bill: setattr(bill, "at", datetime(2027, 1, 1, tzinfo=UTC)))["at"] == "2027-01-01T00:00:00Z"


def test_a_fallback_follows_only_an_unchanged_item():
    rows = [{"n": 1, "state": "refunded"}, {"n": 2, "state": "open"}]
    assert rewritten(list[Row], rows, lambda rows: (rows.reverse(), bump(rows[0]))) == [{"n": 3, "state": "open"}, rows[0]]
    assert rewritten(list[Row], rows, lambda rows: rows.pop(0)) == rows[1:]
    assert rewritten(list[Row], rows, lambda rows: setattr(rows[0], "n", 7)) == "state"


def test_a_time_follows_an_edited_item_unless_two_are_read_as_one():
    bills = [{"n": 1, "at": FINE}, {"n": 5, "at": OTHER}]
    assert rewritten(list[Bill], bills, lambda b: (b.reverse(), *map(bump, b))) == [{"n": 6, "at": OTHER}, {"n": 2, "at": FINE}]
    bills[1]["at"] = FINE.replace("789", "788")
    assert rewritten(list[Bill], bills, lambda bills: list(map(bump, bills))) == "at"


def test_leaves_that_are_converted_together_are_not_kept_apart():
    @dataclass
    class Weight:
        n: int
        unit: str

        def __post_init__(self):
            if self.unit == "kg":
                self.n, self.unit = self.n * 1000, "g"

    assert rewritten(Weight, {"n": 2, "unit": "kg"}, lambda _: None) == {"n": 2, "unit": "kg"}
    assert rewritten(Weight, {"n": 2, "unit": "kg"}, bump) == "unit"


async def test_each_write_that_rests_on_a_read_keeps_the_nanoseconds(client):
    bills, raw = keelson.Keys("b/", Bill), keelson.Keys("b/", dict)
    await raw.put(client, "k", {"n": 0, "at": FINE})

    def following(bill):
        return bill.model_copy(update={"n": bill.n + 1})

    async def add(tx):
        await bills.put(tx, "k", following(await bills.get(tx, "k")))

    await asyncio.gather(*(client.transact(add) for _ in range(20)))
    bill = await bills.get(client, "k")
    version = await bills.put(client, "k", bill := following(bill), if_value=await bills.get(client, "k"))
    with refused("invalid"):
        await bills.put(client, "k", following(bill), if_version=version, idempotency_key="once")
    await bills.put(client, "k", following(bill), if_version=version)
    assert await raw.get(client, "k") == {"n": 22, "at": FINE}


async def test_so_does_a_next_input(client):
    loop, raw = keelson.Workflow("loop", Bill, None), keelson.Workflow("loop", dict, None)

    async def code(run, bill):
        if bill.n < 2:
            bump(bill)
            raise loop.continue_as_new(bill)

    (worker := keelson.Worker(client)).handle(loop, code)
    async with running(worker.run()):
        await raw.execute(client, "r", {"n": 0, "at": FINE})
    found = (await client._connection.ask(history={"run_id": "r"})).history
    assert json.loads(found.input) == {"n": 2, "at": FINE}


@pytest.mark.parametrize("number", ["1234567890.12345678901234567", "1.00000000000000000001", "12345678901234567890123.5"])
@pytest.mark.parametrize("paid", [make_dataclass("Paid", [("amount", int)]), pydantic.create_model("Paid", amount=(int, ...))])
def test_a_long_fraction_for_an_int_does_not_make_a_value_the_next_type_of_its_union(paid, number):
    with pytest.raises(keelson.DecodeError):
        Values(paid | make_dataclass("Unpaid", [("note", str, "")])).decode(b'{"amount":%s}' % number.encode())


@pytest.mark.parametrize("number", ["1234567890.12345678901234567", "1.00000000000000000001", "12345678901234567890123.5", "1e30"])
def test_nor_of_a_union_within_a_model(number):
    paid, unpaid = pydantic.create_model("Paid", amount=(int, ...)), pydantic.create_model("Unpaid", note=(str, ""))
    stored = b'{"bills":[{"amount":%s}],"unknown":1}' % number.encode()
    with pytest.raises(keelson.DecodeError, match="cannot hold"):
        Values(pydantic.create_model("Order", bills=(list[paid | unpaid], ...))).decode(stored)
    assert Values(pydantic.create_model("Order", bills=(list[unpaid], ...))).decode(stored).bills == [unpaid()]


def test_a_later_type_of_such_a_union_may_hold_the_fraction():
    paid, exact = pydantic.create_model("Paid", amount=(int, ...)), pydantic.create_model("Exact", amount=(Decimal, ...))
    order = Values(pydantic.create_model("Order", bill=(paid | exact, ...))).decode(b'{"bill":{"amount":1234567890.12345678901234567}}')
    assert order.bill.amount == Decimal("1234567890.12345678901234567")


@dataclass
class Plan:
    n: int
    tags: list[str]
    blob: bytes
    note: str | None = None

    def __post_init__(self):
        self.note = self.note or ""


def test_a_default_does_not_replace_a_stored_null():
    stored, written = {"n": 1, "tags": None, "blob": None, "note": None}, {"n": 2, "tags": [], "blob": "", "note": None}
    assert rewritten(Plan, stored, bump) == written
    assert rewritten(Plan, stored, bump, ["note"]) == written | {"note": ""}
    assert rewritten(Plan, stored, lambda plan: setattr(plan, "note", "x")) == written | {"n": 1, "note": "x"}
    assert rewritten(Plan, {"n": 1}, bump) == written | {"note": ""}
    assert rewritten(list[Plan], [stored], lambda plans: bump(plans[0])) == "note"
    assert rewritten(list[Plan], [stored | {"note": "x"}, stored], lambda p: bump(p[0])) == [written | {"note": "x"}, written | {"n": 1}]
    assert rewritten(list[State], [None, "refunded"], lambda states: states.append(State.PAID)) == [None, "refunded", "paid"]
